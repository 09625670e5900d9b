//! The task that stands for a [channel](Grid) to another host: it turns mail into frames, and frames into mail.
//!
//! A *frame* is any number of [batches](crate::wire), then perhaps a GVT report, then that report's length in one byte.

use std::collections::VecDeque;

use rustc_hash::FxHashSet;
use warpsim_model::kernel::{Envelope, Key, Narrow, Refund};
use warpsim_model::{Event, Model, Time};

use crate::gvt::{Grid, Report};
use crate::round::mail::{AntiMessage, Mailbox, NarrowMail};
use crate::round::plan::{RoundOutput, RoundPlan};
use crate::wire::{self, Codec, Dictionary, Entry, Malformed};

/// A frame does not wait for its report once it is this long, so that the network works while the workers do.
const FRAME_BYTES: usize = 128 << 10;

/// Carries frames between hosts, those of each [channel](Grid::channels) in order.
pub trait Transport {
    /// Sends a frame.
    fn send(&mut self, channel: usize, frame: &[u8]);

    /// Appends what has come of the channel's next frame to `frame`. Returns true if that completes it.
    fn receive(&mut self, channel: usize, frame: &mut Vec<u8>) -> bool;

    /// Whether there is anything to receive from the channel.
    fn has_input(&self, channel: usize) -> bool;
}

/// The transport of a run that has only one host.
pub struct NoPeers;

impl Transport for NoPeers {
    fn send(&mut self, channel: usize, _: &[u8]) {
        unreachable!("a lone host sent a frame by channel {channel}")
    }

    fn receive(&mut self, _: usize, _: &mut Vec<u8>) -> bool {
        false
    }

    fn has_input(&self, _: usize) -> bool {
        false
    }
}

pub(super) struct Link {
    channel: usize,
    /// The step of a round between hosts in which the peer is sent a report, if there is one.
    step: Option<usize>,
    /// Reports add up, so only a peer's first channel carries them. The others carry empty ones in their place.
    is_first: bool,
    /// Whether the peer sends reports.
    is_source: bool,
    /// The next frame so far, and what has come of the peer's next.
    outgoing: Vec<u8>,
    incoming: Vec<u8>,
    /// How many reports it has read, and the frames that it [holds](RoundPlan::holds_frames) after the last of them.
    reports: u64,
    held: VecDeque<Vec<u8>>,
    sent: Box<Dictionary>,
    received: Box<Dictionary>,
}

impl Link {
    pub fn new(grid: &Grid, me: usize, channel: usize) -> Self {
        let (peer, place) = grid.peer_of(channel);
        Self {
            channel,
            is_first: place == 0,
            step: grid.step_between(me, peer),
            is_source: grid.step_between(peer, me).is_some(),
            outgoing: Vec::new(),
            incoming: Vec::new(),
            reports: 0,
            held: VecDeque::new(),
            sent: Box::new(Dictionary::new(grid.hosts())),
            received: Box::new(Dictionary::new(grid.hosts())),
        }
    }

    /// Sends the peer its mail, and then the host's reports that are due. Returns how many bytes that took.
    pub fn export<'a, E: Event>(
        &mut self,
        mail: impl Iterator<Item = &'a Mailbox<E>>,
        plan: &RoundPlan,
        codec: &mut Codec,
        transport: &mut impl Transport,
    ) -> usize {
        let mut bytes = 0;
        for mailbox in mail {
            if self.outgoing.len() >= FRAME_BYTES {
                bytes += self.send_frame(None, transport);
            }
            self.encode(mailbox, plan.mail_base, codec);
        }
        codec.finish(&mut self.sent, &mut self.outgoing);
        let own_step = self.step;
        for (_, report) in plan.reports.iter().filter(|&&(step, _)| Some(step) == own_step) {
            bytes += self.send_frame(Some(if self.is_first { report } else { &Report::EMPTY }), transport);
        }
        if self.outgoing.len() >= FRAME_BYTES {
            bytes += self.send_frame(None, transport);
        }
        bytes
    }

    #[inline(never)]
    fn encode<E: Event>(&mut self, mailbox: &Mailbox<E>, base: Time, codec: &mut Codec) {
        let (dictionary, frame) = (&mut *self.sent, &mut self.outgoing);
        let mut in_this_batch = FxHashSet::default();
        for (events, anti_message) in mailbox.runs() {
            events.iter().for_each(|&envelope| codec.push(Entry::Event(envelope), dictionary, frame));
            let Some(AntiMessage { to, key }) = anti_message else { continue };
            in_this_batch.extend(events.iter().map(|envelope| envelope.key));
            // An anti-message comes first in its batch, and so would overtake its own event.
            if in_this_batch.contains(&key) {
                codec.finish(dictionary, frame);
                in_this_batch.clear();
            }
            codec.push::<E>(Entry::AntiMessage(Envelope { key, to, event: () }), dictionary, frame);
        }
        let NarrowMail { arrivals, refunds } = &mailbox.narrow;
        for arrival in arrivals {
            codec.push::<E>(Entry::Event(arrival.widen(base)), dictionary, frame);
        }
        for refund in refunds {
            let credit =
                Envelope { key: refund.key(base), to: refund.address().to(), event: refund.credit() };
            codec.push::<E>(Entry::Credit(credit), dictionary, frame);
        }
    }

    fn send_frame(&mut self, report: Option<&Report>, transport: &mut impl Transport) -> usize {
        let (batches, frame) = (self.outgoing.len(), &mut self.outgoing);
        report.inspect(|report| wire::append(report, frame));
        frame.push(u8::try_from(frame.len() - batches).expect("a report's length fits in a byte"));
        transport.send(self.channel, frame);
        frame.drain(..).len()
    }

    /// Turns the frames that have come into mail, for this host's blocks or for the links that relay it.
    #[inline(never)]
    pub fn import<M: Model>(
        &mut self,
        mut inbound: Inbound<M>,
        codec: &mut Codec,
        transport: &mut impl Transport,
    ) -> Result<(), Malformed> {
        while let Some(mut frame) = self.next_frame(inbound.plan, transport) {
            let (&length, rest) = frame.split_last().ok_or(Malformed::Framing)?;
            let (batches, report) =
                rest.split_at(rest.len().checked_sub(length.into()).ok_or(Malformed::Framing)?);
            codec.read(
                batches,
                &mut self.received,
                #[inline(always)]
                |entry| inbound.post(entry),
            )?;
            if !report.is_empty() {
                let report = postcard::from_bytes(report).ok().filter(|_| self.is_source);
                inbound.output.received.push((self.channel, report.ok_or(Malformed::Framing)?));
                self.reports += 1;
            }
            if self.incoming.is_empty() {
                frame.clear();
                self.incoming = frame;
            }
        }
        Ok(())
    }

    /// The next frame that may be read. Later ones are taken in all the same, so that the peer is never held up.
    fn next_frame(&mut self, plan: &RoundPlan, transport: &mut impl Transport) -> Option<Vec<u8>> {
        let must_wait = plan.holds_frames && self.reports > plan.gvt_rounds;
        while (must_wait || self.held.is_empty()) && transport.receive(self.channel, &mut self.incoming) {
            self.held.push_back(std::mem::take(&mut self.incoming));
        }
        self.held.pop_front_if(|_| !must_wait)
    }
}

/// Checks the entries that a link receives, and puts them in the mail.
pub(super) struct Inbound<'a, M: Model> {
    pub link_task: usize,
    pub plan: &'a RoundPlan,
    pub output: &'a mut RoundOutput<M>,
}

impl<M: Model> Inbound<'_, M> {
    #[inline(always)]
    fn post(&mut self, entry: Entry<M::Event>) -> Result<(), Malformed> {
        let (Envelope { key, to, .. }, routes, output) =
            (entry.address(), &self.plan.routes, &mut *self.output);
        let task = routes.exists(to).then(|| routes.task_of(to));
        let is_foreign = if key.is_on_link() { key.owner() == to } else { !routes.is_here(key.owner()) };
        let task = task.filter(|&task| task != self.link_task && is_foreign);
        let task = task.ok_or(Malformed::Route(key))?;
        let mailbox = &mut output.mail[task];
        // What is only relayed is covered by its sender's report, which follows it on the same route.
        let own_key = if routes.is_link(task) { Key::MAX } else { key };
        if own_key < self.plan.safe_horizon() || key.time() == Time::MAX {
            return Err(Malformed::Time(key));
        }
        match entry {
            Entry::Event(envelope) => mailbox.push_event(&envelope),
            Entry::Credit(envelope) => {
                let refund = M::Event::from_credit(envelope.event).and(Refund::of_credit(&envelope));
                mailbox.push_narrow(&refund.ok_or(Malformed::Event(key))?, key.time(), self.plan.base)
            }
            Entry::AntiMessage(_) => mailbox.push_anti_message(AntiMessage { to, key }),
        }
        output.has_mail = true;
        output.report.floor = output.report.floor.min(own_key);
        Ok(())
    }
}
