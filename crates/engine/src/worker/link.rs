//! The task that stands for a [channel](Grid) to another host: it turns mail into frames, and frames into mail.

use std::collections::VecDeque;

use rustc_hash::FxHashSet;
use warpsim_model::kernel::{Arrival, Envelope, Key, Narrow, Refund};
use warpsim_model::{Event, Model, Time};

use super::export::Coders;
use super::transport::{Transport, send_frame};
use crate::gvt::{Grid, Report};
use crate::round::mailbox::{AntiMessage, Mailbox, Mailed};
use crate::round::options::Tuning;
use crate::round::plan::{RoundOutput, RoundPlan};
use crate::wire::{Codec, Dictionary, Entry, Lane, Malformed, Packer, Parcel};

/// A frame does not wait for its report once it is this long, so that the network works while the workers do.
const FRAME_BYTES: usize = 128 << 10;

pub(super) struct Link {
    channel: usize,
    /// The step of a round between hosts in which the peer is sent a report, if there is one.
    step: Option<usize>,
    /// Reports add up, so only a peer's first channel carries them. The others carry empty ones in their place.
    is_first: bool,
    /// The step in which the peer sends reports, if it does.
    source_step: Option<usize>,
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
            source_step: grid.step_between(peer, me),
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
        mail: impl Iterator<Item = &'a Mailbox<E>> + Clone,
        plan: &RoundPlan,
        coders: &mut Coders,
        transport: &mut impl Transport,
    ) -> usize {
        let mut bytes = 0;
        for mailbox in mail.clone() {
            if self.outgoing.len() >= FRAME_BYTES {
                bytes += self.send_frame(None, transport);
            }
            self.encode(mailbox, &mut coders.codec);
        }
        coders.codec.finish(&mut self.sent, &mut self.outgoing);
        mail.clone().for_each(|mailbox| self.outgoing.extend_from_slice(&mailbox.parcels));
        coders.pack(mail.map(|mailbox| &mailbox.narrow), (&plan.routes, plan.mail_base), &mut self.outgoing);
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
    fn encode<E: Event>(&mut self, mailbox: &Mailbox<E>, codec: &mut Codec) {
        let (dictionary, frame) = (&mut *self.sent, &mut self.outgoing);
        let mut in_this_batch = FxHashSet::default();
        for (events, anti_message) in mailbox.contents().runs() {
            events.iter().for_each(|&envelope| codec.push(Entry::Event(envelope), dictionary, frame));
            let Some(AntiMessage { to, key, identity }) = anti_message else { continue };
            in_this_batch.extend(events.iter().map(|envelope| envelope.key));
            // An anti-message comes first in its batch, and so would overtake its own event.
            if in_this_batch.contains(&key) {
                codec.finish(dictionary, frame);
                in_this_batch.clear();
            }
            codec.push::<E>(Entry::AntiMessage(Envelope { key, to, event: identity }), dictionary, frame);
        }
    }

    fn send_frame(&mut self, report: Option<&Report>, transport: &mut impl Transport) -> usize {
        send_frame(self.channel, &mut self.outgoing, report, transport)
    }

    /// Turns the frames that have come into mail, for this host's blocks or for the links that relay it.
    #[inline(never)]
    pub fn import<M: Model>(
        &mut self,
        mut inbound: Inbound<M>,
        coders: &mut Coders,
        transport: &mut impl Transport,
    ) -> Result<(), Malformed> {
        while let Some(mut frame) = self.next_frame(inbound.plan, transport) {
            let (&length, rest) = frame.split_last().ok_or(Malformed::Framing)?;
            let (mut contents, report) =
                rest.split_at(rest.len().checked_sub(length.into()).ok_or(Malformed::Framing)?);
            while !contents.is_empty() {
                match Parcel::take(&mut contents)? {
                    Some(parcel) => inbound.post_parcel(&parcel, &mut coders.packer)?,
                    None => coders.codec.read_one(
                        &mut contents,
                        &mut self.received,
                        #[inline(always)]
                        |entry| inbound.post(entry),
                    )?,
                }
            }
            if !report.is_empty() {
                let report = postcard::from_bytes(report).ok().filter(|_| self.source_step.is_some());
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

    /// Its channel, if the round is to wait for a report that has yet to come by it.
    pub fn awaited(&self, plan: &RoundPlan) -> Option<usize> {
        let is_due = plan.listens_for.is_some() && plan.listens_for == self.source_step;
        (is_due && self.reports <= plan.gvt_rounds).then_some(self.channel)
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
    pub model: &'a M,
    pub link_task: usize,
    pub plan: &'a RoundPlan,
    pub tuning: &'a Tuning,
    pub output: &'a mut RoundOutput<M>,
}

impl<M: Model> Inbound<'_, M> {
    #[inline(always)]
    fn post(&mut self, entry: Entry<M::Event>) -> Result<(), Malformed> {
        let (Envelope { key, to, .. }, routes, output) =
            (entry.address(), &self.plan.routes, &mut *self.output);
        let task = routes.exists(to).then(|| routes.task_of(to));
        let owner = key.owner(self.model);
        let is_foreign = if key.is_on_link() { owner == to } else { !routes.is_here(owner) };
        let task = task.filter(|&task| task != self.link_task && is_foreign);
        let task = task.ok_or(Malformed::Route(key))?;
        let mailbox = output.mail.to(task, routes);
        // What is only relayed is covered by its sender's report, which follows it on the same route.
        let own_key = if routes.is_link(task) { Key::MAX } else { key };
        if own_key < self.plan.safe_horizon() || key.time() == Time::MAX {
            return Err(Malformed::Time(key));
        }
        match entry {
            Entry::Event(envelope) => mailbox.push_event(&envelope),
            Entry::AntiMessage(Envelope { event: identity, .. }) => {
                mailbox.push_anti_message(AntiMessage { to, key, identity })
            }
        }
        output.has_mail = true;
        output.report.floor = output.report.floor.min(own_key);
        Ok(())
    }

    fn post_parcel(&mut self, parcel: &Parcel, packer: &mut Packer) -> Result<(), Malformed> {
        let (routes, to, base) = (&self.plan.routes, parcel.label.to, parcel.label.base);
        let task = routes.exists(to).then(|| routes.task_of(to)).filter(|&task| task != self.link_task);
        let task = task.ok_or(Malformed::Route(Key::at(base)))?;
        warpsim_model::note_fast_path!("parcels");
        self.output.has_mail = true;
        if routes.is_link(task) {
            self.output.mail.to(task, routes).parcels.extend_from_slice(parcel.whole);
            return Ok(());
        }
        match parcel.label.lane {
            Lane::Packets => self.post_lane(packer.open(parcel)?, base, |it: &Arrival| {
                M::Event::from_packet(it.address().port(), &it.header).is_some()
            }),
            Lane::Credits => self.post_lane(packer.open(parcel)?, base, |it: &Refund| {
                M::Event::from_credit(it.credit()).is_some()
            }),
        }
    }

    #[inline(never)]
    fn post_lane<T: Mailed>(
        &mut self,
        events: &[T],
        base: Time,
        is_valid: impl Fn(&T) -> bool,
    ) -> Result<(), Malformed> {
        let (plan, mut floor) = (self.plan, self.output.report.floor);
        let for_blocks = self.output.mail.to(plan.routes.links(), &plan.routes);
        let (routes, task_of, horizon) = (&**plan.routes, plan.routes.finder(), plan.safe_horizon());
        for event in events {
            let (to, time) = (event.address().to(), event.address().time(base));
            if !routes.exists(to) || routes.is_link(task_of(to)) {
                return Err(Malformed::Route(event.key(base)));
            }
            if !is_valid(event) {
                return Err(Malformed::Event(event.key(base)));
            }
            if time <= floor.time().max(horizon.time()) || time == Time::MAX {
                std::hint::cold_path();
                let key = event.key(base);
                if key < horizon || time == Time::MAX {
                    return Err(Malformed::Time(key));
                }
                floor = floor.min(key);
            }
            for_blocks.push_narrow(event, time, plan.base);
        }
        self.output.report.floor = floor;
        self.output.mail.sort(self.tuning.full_mailbox * plan.tasks, plan.tasks, routes);
        Ok(())
    }
}
