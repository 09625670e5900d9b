//! Advancing a switch output by output. Each output's state is then looked up once, and only its own few frames are sorted.
//!
//! That takes outputs that are *independent*: they share no buffer, and no frame's route depends on their loads. They must
//! also send nothing but narrow frames, since any other event is numbered in the order in which its LP sent it.

use warpsim_model::{Impossible, Lanes, Packets, Portable, Time, prefetch_one};
use zerocopy::FromZeros;

use super::Switch;
use super::agenda::Agenda;
use super::design::Buffer;
use crate::Network;
use crate::containers::port_set::bits;
use crate::ethernet::Context;
use crate::ethernet::frame::{Flag, Frame};
use crate::ethernet::port::Port;
use crate::ids::PortId;

/// So many packets of an output's queue are fetched.
const FETCHED: u32 = 6;

/// What follows from the rest of a switch, and is worked out when it is first needed.
#[derive(Default, Portable)]
pub struct Derived {
    agenda: Option<Agenda>,
    is_independent: Option<bool>,
    /// Whether no frame that waits [needs care](needs_care). If that is not known, it is looked into after so many more frames.
    is_carefree: bool,
    frames_until_look: usize,
}

impl Derived {
    #[inline(always)]
    pub fn agenda(&mut self, ports: &[Port]) -> &mut Agenda {
        self.agenda.get_or_insert_with(|| Agenda::of(ports))
    }

    /// For a frame that is taken in the order of time.
    #[inline(always)]
    pub fn note(&mut self, frame: &Frame) {
        self.is_carefree &= !needs_care(frame);
    }
}

impl std::fmt::Debug for Derived {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("…")
    }
}

/// Whether it may make its output send an event that is not narrow.
#[inline(always)]
fn needs_care(frame: &Frame) -> bool {
    frame.has(Flag::Watched) || frame.header_on_link::<false>(1).is_none()
}

impl Switch {
    /// Takes some `frames`, and sends all that begins to leave up to the time `through`.
    #[inline(never)]
    pub fn advance(
        &mut self,
        frames: &mut Packets,
        through: Time,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        if frames.is_empty() && self.due > through {
            return Ok(());
        }
        if self.may_go_by_output(frames.len(), network)
            && let Some((lanes, asks_rule)) = self.deal(frames, network, cx)
        {
            self.advance_by_output(lanes, asks_rule, through, network, cx);
            return Ok(());
        }
        self.advance_in_order(frames, through, network, cx)
    }

    #[inline(always)]
    fn may_go_by_output(&mut self, frames: usize, network: &Network) -> bool {
        let is_independent = self.derived.is_independent.unwrap_or_else(|| self.is_independent(network));
        self.derived.is_independent = Some(is_independent);
        is_independent && (self.derived.is_carefree || self.look_for_care(frames))
    }

    #[cold]
    fn is_independent(&self, network: &Network) -> bool {
        network.ethernet().is_hashed
            && matches!(network.ethernet().switch.buffer, Buffer::Private)
            && !(network.transport.has_telemetry || self.lags.are_possible() || self.occupancy.is_some())
            && self.ports().all(|(_, port, _)| port.has_narrow_lane(network))
    }

    /// Says whether it has found that no frame which waits needs care. The look is paid for by as many `frames` as wait.
    #[cold]
    fn look_for_care(&mut self, frames: usize) -> bool {
        let derived = &mut self.derived;
        derived.frames_until_look = derived.frames_until_look.saturating_sub(frames.max(1));
        if derived.frames_until_look == 0 {
            let waiting = || self.queues.iter().map(|(_, frame)| frame).chain(self.control.iter());
            (derived.is_carefree, derived.frames_until_look) =
                (!waiting().any(needs_care), waiting().count());
        }
        derived.is_carefree
    }

    /// Deals frames out, unless one needs care or has no path. It also says whether the routing rule was asked about any.
    #[inline(never)]
    fn deal<'a>(
        &mut self,
        frames: &'a mut Packets,
        network: &Network,
        cx: &mut Context,
    ) -> Option<(Lanes<'a>, bool)> {
        let mut asks_rule = false;
        let lanes = frames.deal(
            self.ports.len(),
            #[inline(always)]
            |(time, port, header)| {
                let frame = &mut Frame::new_zeroed();
                frame.refill((port, header));
                if needs_care(frame) {
                    return None;
                }
                let output = self.live_plain_output(frame, network).or_else(|| {
                    std::hint::cold_path();
                    asks_rule = true;
                    cx.set_time(time);
                    self.ask_rule(&mut { *frame }, network, cx)
                });
                Some(output?.0)
            },
        )?;
        Some((lanes, asks_rule))
    }

    #[inline(never)]
    fn advance_by_output(
        &mut self,
        mut lanes: Lanes,
        asks_rule: bool,
        through: Time,
        network: &Network,
        cx: &mut Context,
    ) {
        let (mut due, frame) = (Time::MAX, &mut Frame::new_zeroed());
        for nth in 0..lanes.used().len() {
            let (mut busy, mut listed) =
                (lanes.used()[nth] | self.derived.agenda(&self.ports).words_mut()[nth], 0);
            while busy != 0 {
                let (bit, id) =
                    (busy & busy.wrapping_neg(), PortId(64 * nth as u16 + busy.trailing_zeros() as u16));
                busy ^= bit;
                if let Some(ahead) = bits(busy).nth(1) {
                    self.prefetch_queue(PortId(64 * nth as u16 + ahead as u16));
                }
                if asks_rule {
                    self.take_routed(id, &mut lanes, network, cx);
                }
                let mut output = self.output(id, network);
                if !asks_rule {
                    for (time, port, header) in lanes.packets(id.index()) {
                        output.take(frame.refill((port, header)), time, cx);
                    }
                }
                output.depart_through(through, cx);
                output.release_spare();
                let departure = output.port.departure().unwrap_or(Time::MAX);
                (due, listed) = (due.min(departure), listed | (bit * u64::from(departure < Time::MAX)));
            }
            self.derived.agenda(&self.ports).words_mut()[nth] = listed;
        }
        self.due = due;
    }

    /// Gives an output its frames, of which the routing rule may begin a new leg for some.
    #[inline(never)]
    fn take_routed(&mut self, output: PortId, lanes: &mut Lanes, network: &Network, cx: &mut Context) {
        for (time, port, header) in lanes.packets(output.index()) {
            let frame = &mut Frame::new_zeroed();
            if self.live_plain_output(frame.refill((port, header)), network).is_none() {
                cx.set_time(time);
                self.ask_rule(frame, network, cx);
            }
            self.output(output, network).take(frame, time, cx);
        }
    }

    /// Prefetches all its ports, if its `frames` will use most of them.
    #[inline(always)]
    pub fn fetch_early(&self, frames: &Packets) {
        if 2 * frames.len() >= self.ports.len() {
            self.ports.iter().for_each(prefetch_one);
            self.queues.prefetch();
        }
    }

    /// Otherwise it prefetches only theirs.
    #[inline(always)]
    pub fn fetch_late(&self, frames: &Packets, network: &Network) {
        if 2 * frames.len() < self.ports.len() {
            for (_, port, header) in frames.iter() {
                self.prefetch_output_of(Frame::new_zeroed().refill((port, header)), network);
            }
        }
    }

    #[inline(always)]
    fn prefetch_queue(&self, output: PortId) {
        if self.ports[output.index()].waiting > 0 {
            self.queues.get(output, 0).prefetch(FETCHED);
            self.records.prefetch(output);
        }
    }
}
