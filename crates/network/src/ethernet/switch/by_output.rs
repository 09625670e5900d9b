//! Advancing a switch output by output. Each output's state is then looked up once, and only its own few frames are sorted.
//!
//! That takes outputs that are *independent*: they share no buffer, and no frame's route depends on their loads. They must
//! also send nothing but narrow frames, since any other event is numbered in the order in which its LP sent it.

use warpsim_model::{Impossible, Lanes, Packet, Packets, Time, prefetch_one};

use super::Switch;
use super::derived::needs_care;
use super::design::Buffer;
use crate::Network;
use crate::ethernet::Context;
use crate::ethernet::frame::Frame;
use crate::ids::PortId;

/// An output's queue is fetched so many outputs ahead.
const AHEAD: usize = 3;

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
        let interval = self.records.interval_from(cx.now(), network);
        if self.may_go_by_output(frames.len(), network)
            && let Some((lanes, asks_rule)) = self.deal(frames, network, cx)
        {
            self.advance_by_output(lanes, asks_rule, [interval, through], network, cx);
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
        let has_dead_ports =
            *self.derived.has_dead_ports.get_or_insert_with(|| self.ports.iter().any(|port| port.dead));
        let mut asks_rule = false;
        let lanes = frames.deal(
            self.ports.len(),
            #[inline(always)]
            |(time, port, header)| {
                let frame = &Frame::read(port, header);
                let output = self.plain_output(frame, network);
                match output.filter(|output| !(has_dead_ports && self.ports[output.index()].dead)) {
                    _ if needs_care(frame) => None,
                    Some(output) => Some(output.0),
                    None => {
                        asks_rule = true;
                        self.reroute((time, port, header), network, cx).map(|(output, _)| output.0)
                    }
                }
            },
        )?;
        Some((lanes, asks_rule))
    }

    /// The output that the routing rule gives a frame, and the frame as it leaves that.
    #[cold]
    #[inline(never)]
    fn reroute(
        &mut self,
        (time, port, header): Packet,
        network: &Network,
        cx: &mut Context,
    ) -> Option<(PortId, Frame)> {
        let mut frame = Frame::read(port, header);
        cx.set_time(time);
        Some((self.ask_rule(&mut frame, network, cx)?, frame))
    }

    /// The interval of the time series in which the call begins lasts `through` the first of two times, and the call the second.
    #[inline(never)]
    fn advance_by_output(
        &mut self,
        mut lanes: Lanes,
        asks_rule: bool,
        [interval, through]: [Time; 2],
        network: &Network,
        cx: &mut Context,
    ) {
        let mut due = Time::MAX;
        for nth in 0..lanes.used().len() {
            let (mut busy, mut listed) =
                (lanes.used()[nth] | self.derived.agenda(&self.ports).words_mut()[nth], 0);
            let (port_at, mut ahead) =
                (|bits: u64| PortId(64 * nth as u16 + bits.trailing_zeros() as u16), busy);
            for _ in 0..AHEAD {
                ahead = self.prefetch_next(ahead, port_at);
            }
            while busy != 0 {
                let (bit, id) = (busy & busy.wrapping_neg(), port_at(busy));
                (busy, ahead) = (busy ^ bit, self.prefetch_next(ahead, port_at));
                let frames = &mut lanes.packets(id.index());
                if asks_rule {
                    self.take_routed(id, frames, network, cx);
                }
                let mut output = self.output(id, network);
                if !output.advance_calmly(frames, [interval, through], cx) {
                    output.advance(frames, through, cx);
                }
                let departure = output.port.departure().unwrap_or(Time::MAX);
                (due, listed) = (due.min(departure), listed | (bit * u64::from(departure < Time::MAX)));
            }
            self.derived.agenda(&self.ports).words_mut()[nth] = listed;
        }
        self.due = due;
    }

    /// Gives an output its frames, as far as the last for which the routing rule was asked, since that may begin a new leg.
    #[inline(never)]
    fn take_routed(&mut self, output: PortId, frames: &mut Packets, network: &Network, cx: &mut Context) {
        let is_plain = |switch: &Self, (_, port, header): Packet| {
            switch.live_plain_output(&Frame::read(port, header), network).is_some()
        };
        let count = frames
            .iter()
            .enumerate()
            .filter(|&(_, packet)| !is_plain(self, packet))
            .last()
            .map_or(0, |(nth, _)| nth + 1);
        for packet @ (time, port, header) in frames.take(count) {
            let routed = if is_plain(self, packet) { None } else { self.reroute(packet, network, cx) };
            let frame = routed.map_or(Frame::read(port, header), |(_, frame)| frame);
            self.output(output, network).take(&frame, time, cx);
        }
    }

    /// Prefetches the queue of the first of some `outputs`, which are bits, and returns the others.
    #[inline(always)]
    fn prefetch_next(&self, outputs: u64, port_at: impl Fn(u64) -> PortId) -> u64 {
        if outputs != 0
            && let port = &self.ports[port_at(outputs).index()]
            && let Some(class) = port.next_class()
        {
            self.queues.get(port_at(outputs), class).prefetch();
            self.records.prefetch(port_at(outputs));
        }
        outputs & outputs.wrapping_sub(1)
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
                self.prefetch_output_of(&Frame::read(port, header), network);
            }
        }
    }
}
