//! The task that stands for another host: it turns mail into frames, and frames into mail.
//!
//! A *frame* is a compressed batch, then perhaps a GVT report, then that report's length in one byte.

use warpsim_model::{Event, Key, Model, Time};

use super::mail::{AntiMessage, Mailbox};
use super::pool::Routes;
use super::round::{RoundOutput, RoundPlan};
use crate::gvt::{Grid, Report};
use crate::wire::{self, Codec, Entry, Malformed, Word};

/// A batch does not wait for its report once it is this long, so that the network works while the workers do.
const FRAME_BYTES: usize = 128 << 10;

/// Carries frames between hosts, each pair's in order. Hosts are named by their ranks.
pub trait Transport {
    /// Sends a frame.
    fn send(&mut self, peer: usize, frame: &[u8]);

    /// Appends what has come of the peer's next frame to `frame`. Returns true if that completes it.
    fn receive(&mut self, peer: usize, frame: &mut Vec<u8>) -> bool;

    /// Whether there is anything to receive from any peer.
    fn has_input(&self) -> bool;
}

/// The transport of a run that has only one host.
pub struct NoPeers;

impl Transport for NoPeers {
    fn send(&mut self, peer: usize, _: &[u8]) {
        unreachable!("a lone host sent a frame to host {peer}")
    }

    fn receive(&mut self, _: usize, _: &mut Vec<u8>) -> bool {
        false
    }

    fn has_input(&self) -> bool {
        false
    }
}

pub(super) struct Link {
    peer: usize,
    /// The step of a round between hosts in which the peer is sent a report, if there is one.
    step: Option<usize>,
    /// Whether the peer sends reports.
    is_source: bool,
    /// The batch for the next frame, and what has come of the peer's next.
    outgoing: Vec<u8>,
    incoming: Vec<u8>,
}

/// A worker's room for encoding and decoding.
#[derive(Default)]
pub(super) struct Buffers {
    codec: Codec,
    frame: Vec<u8>,
    batch: Vec<Word>,
}

impl Link {
    pub fn new(grid: &Grid, me: usize, peer: usize) -> Self {
        let (step, is_source) = (grid.step_between(me, peer), grid.step_between(peer, me).is_some());
        Self { peer, step, is_source, outgoing: Vec::new(), incoming: Vec::new() }
    }

    /// Sends the peer its mail, and then the host's report if one is due.
    pub fn export<'a, E: Event>(
        &mut self,
        mail: impl Iterator<Item = &'a Mailbox<E>>,
        plan: &RoundPlan,
        buffers: &mut Buffers,
        transport: &mut impl Transport,
    ) {
        for mailbox in mail {
            for (events, anti_message) in mailbox.runs() {
                for envelope in events {
                    wire::push_event(&mut self.outgoing, envelope);
                    self.send_if_full(buffers, transport);
                }
                if let Some(AntiMessage { to, key }) = anti_message {
                    wire::push_anti_message(&mut self.outgoing, to, key);
                    self.send_if_full(buffers, transport);
                }
            }
            for passive in mailbox.passive_events() {
                wire::push_event(&mut self.outgoing, &passive.map(E::from_passive));
                self.send_if_full(buffers, transport);
            }
        }
        if let Some((_, report)) = plan.reports.iter().find(|&&(step, _)| Some(step) == self.step) {
            self.send_frame(Some(report), buffers, transport);
        }
    }

    #[inline]
    fn send_if_full(&mut self, buffers: &mut Buffers, transport: &mut impl Transport) {
        if self.outgoing.len() >= FRAME_BYTES {
            self.send_frame(None, buffers, transport);
        }
    }

    fn send_frame(&mut self, report: Option<&Report>, buffers: &mut Buffers, transport: &mut impl Transport) {
        let Buffers { codec, frame, .. } = buffers;
        frame.clear();
        if !self.outgoing.is_empty() {
            codec.compress(&self.outgoing, frame);
            self.outgoing.clear();
        }
        let compressed = frame.len();
        report.inspect(|report| wire::append(report, frame));
        frame.push(u8::try_from(frame.len() - compressed).expect("a report's length fits in a byte"));
        transport.send(self.peer, frame);
    }

    /// Turns the frames that have come into mail, for this host's blocks or for the links that relay it.
    pub fn import<M: Model>(
        &mut self,
        own_task: usize,
        routes: &Routes,
        horizon: Key,
        output: &mut RoundOutput<M>,
        buffers: &mut Buffers,
        transport: &mut impl Transport,
    ) -> Result<(), Malformed> {
        while transport.receive(self.peer, &mut self.incoming) {
            let (&length, rest) = self.incoming.split_last().ok_or(Malformed::Framing)?;
            let (compressed, report) =
                rest.split_at(rest.len().checked_sub(length.into()).ok_or(Malformed::Framing)?);
            if !compressed.is_empty() {
                buffers.codec.expand(compressed, &mut buffers.batch)?;
                import_batch(buffers.batch.as_flattened(), own_task, routes, horizon, output)?;
            }
            if !report.is_empty() {
                let report = postcard::from_bytes(report).ok().filter(|_| self.is_source);
                output.received.push((self.peer, report.ok_or(Malformed::Framing)?));
            }
            self.incoming.clear();
        }
        Ok(())
    }
}

fn import_batch<M: Model>(
    mut batch: &[u8],
    own_task: usize,
    routes: &Routes,
    horizon: Key,
    output: &mut RoundOutput<M>,
) -> Result<(), Malformed> {
    while !batch.is_empty() {
        let entry @ Entry { key, to, .. } = wire::take_entry(&mut batch)?;
        let is_relayed = !routes.host.holds(to);
        if to.0 >= routes.all_lps || routes.host.holds(key.sender()) || routes.task_of(to) == own_task {
            return Err(Malformed::Route(key));
        }
        if (key < horizon && !is_relayed) || key.time() == Time::MAX {
            return Err(Malformed::Time(key));
        }
        let mailbox = &mut output.mail[routes.task_of(to)];
        match entry.open()? {
            Some(envelope) => mailbox.push_event(&envelope),
            None => mailbox.push_anti_message(AntiMessage { to, key }),
        }
        output.has_mail = true;
        // What is only relayed is covered by its sender's report, which follows it on the same route.
        if !is_relayed {
            output.report.floor = output.report.floor.min(key);
        }
    }
    Ok(())
}
