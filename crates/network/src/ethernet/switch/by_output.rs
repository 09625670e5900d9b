//! A busy switch takes all the frames of a visit output by output. Each output's state is then looked up once, and only
//! its own few frames are sorted. `journal/visits.md` has the figures.
//!
//! That is exact while the switch is [steady](super::sweeps) and all is plain, since an output then sends nothing but
//! frames, and sets no timer. The visit's sweeps run afterwards, and find their work done.

use warpsim_model::{Batch, Lanes};
use zerocopy::FromZeros;

use super::Switch;
use crate::Network;
use crate::ethernet::Context;
use crate::ethernet::frame::Frame;
use crate::ids::PortId;

/// A batch must have a frame for every so many outputs.
const SPARSEST: usize = 4;
/// So many packets of an output's queue are fetched, so many outputs ahead.
const FETCHED: u32 = 6;
const AHEAD: usize = 2;

impl Switch {
    /// Prefetches the ends of the queues that it will serve first: all that wait, unless it is steady.
    #[inline(always)]
    pub fn prefetch_waiting(&self) {
        self.prefetch_queues(if self.sweeps.is_steady() { AHEAD } else { usize::MAX });
    }

    /// The same for so many of the `outputs` that its sweeps serve.
    #[inline(always)]
    fn prefetch_queues(&self, outputs: usize) {
        let queues = self.sweeps.ports.iter().take(outputs).map(|&output| self.queues.get(output, 0));
        queues.filter(|queue| queue.bytes() > 0).for_each(|queue| queue.prefetch(FETCHED));
    }

    /// Whether so many frames are enough for a batch.
    #[inline(always)]
    pub(super) fn is_dense(&self, frames: usize) -> bool {
        frames * SPARSEST >= self.ports.len()
    }

    #[inline(always)]
    pub fn may_take(&self, batch: &Batch, network: &Network) -> bool {
        self.sweeps.is_steady_at(batch.end(), network)
            && self.is_dense(batch.count())
            && self.queues.totals.unusual == 0
            && self.control.is_empty()
            && !self.lags.are_possible()
            && self.records.is_in_interval(batch.end())
    }

    /// Takes a batch that it [may](Self::may_take), unless a frame needs care, or a port that has one to send.
    #[inline(never)]
    pub fn take_by_output(&mut self, batch: Batch, network: &Network, cx: &mut Context) -> bool {
        let (count, last_sweep) = (batch.count(), self.sweeps.last_before(batch.end()));
        let Some(mut lanes) = self.deal(batch, network) else {
            self.prefetch_queues(usize::MAX);
            return false;
        };
        self.sweeps.count(count, lanes.last_time());
        self.sweeps.done_until = last_sweep.unwrap_or(self.sweeps.done_until);
        // Whatever leaves could have been sent at the next sweep, and still in time.
        let (next_sweep, swept, frame) =
            (self.sweeps.next(), self.sweeps.done_until, &mut Frame::new_zeroed());
        for nth in 0.. {
            let Some(lane) = lanes.selected(nth) else { break };
            if let Some(ahead) = lanes.selected(nth + AHEAD).filter(|&ahead| self.ports[ahead].waiting > 0) {
                self.queues.get(PortId(ahead as u16), 0).prefetch(FETCHED);
                self.records.prefetch(PortId(ahead as u16));
            }
            let (mut output, mut packets) =
                (self.output(PortId(lane as u16), network).known_to_be_plain(), lanes.packets(lane));
            loop {
                let next = packets.next();
                Lanes::set_time(cx, next_sweep);
                output.catch_up(next.map_or(swept, |(time, _)| time), cx);
                let Some((time, packet)) = next else { break };
                Lanes::set_time(cx, time);
                let frame = frame.refill(packet);
                if !output.pass(frame, cx) {
                    output.admit(frame, output.private_room(frame, time), cx);
                }
            }
            output.release_spare();
        }
        true
    }

    #[inline(never)]
    fn deal<'a>(&self, batch: Batch<'a>, network: &Network) -> Option<Lanes<'a>> {
        if network.ethernet().switch.classes > 1 {
            return None;
        }
        let (ports, mtu) = (&self.ports[..], network.transport.mtu);
        let mut lanes = batch.deal(
            ports.len(),
            #[inline(always)]
            |packet| {
                let frame = &mut Frame::new_zeroed();
                let frame = Some(frame.refill(packet)).filter(|frame| frame.is_plain(mtu))?;
                Some(self.plain_output(frame, network)?.index())
            },
        )?;
        let mut needs_care = false;
        lanes.select(|lane, has_packets| {
            let port = &ports[lane];
            let has_work = has_packets | (port.waiting > 0);
            if port.dead || !port.is_plain() {
                std::hint::cold_path();
                needs_care |= has_work;
            }
            has_work
        });
        (!needs_care).then_some(lanes)
    }
}
