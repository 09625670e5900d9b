//! Advancing a switch output by output. Each output's state is then looked up once, and only its own few frames are sorted.
//!
//! That takes outputs that are *independent*: they share no buffer, and no frame's route depends on their loads. They must
//! also send nothing but narrow frames, since any other event is numbered in the order in which its LP sent it.

use warpsim_model::{Header, Impossible, Lanes, Packet, Packets, Time, prefetch_one};
use warpsim_net_base::ids::PortId;
use warpsim_net_design::Network;
use warpsim_net_design::switch::Buffer;
use warpsim_net_design::wire::frame::{Frame, Kind};

use super::Switch;
use super::calm::{self, Tally, Terms};
use super::derived::needs_care;
use super::output::take_first;
use crate::model::Context;
use crate::port::Port;
use crate::slices::foresight;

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
        if self.may_go_by_output(frames.len(), network) {
            let is_sound =
                !*self.derived.has_dead_ports.get_or_insert_with(|| self.ports.iter().any(|port| port.dead));
            if is_sound && let Some(lanes) = self.deal_plainly(frames, network) {
                self.advance_by_output(lanes, false, [interval, through], network, cx);
                return Ok(());
            } else if let Some(lanes) = self.deal_by_rule(frames, network, cx) {
                self.advance_by_output(lanes, true, [interval, through], network, cx);
                return Ok(());
            }
        }
        self.advance_in_order(frames, through, network, cx)
    }

    #[inline(always)]
    pub(super) fn may_go_by_output(&mut self, frames: usize, network: &Network) -> bool {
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

    /// Deals frames out to their outputs, the data apart from the control, unless one needs care or the routing rule.
    #[inline(never)]
    fn deal_plainly<'a>(&self, frames: &'a mut Packets, network: &Network) -> Option<Lanes<'a>> {
        frames.deal(
            self.ports.len(),
            #[inline(always)]
            |(_, port, header)| lane(self.output_by_fields(|| Frame::read(port, header), network)?, header),
        )
    }

    /// The same, unless one needs care or has no path.
    #[inline(never)]
    fn deal_by_rule<'a>(
        &mut self,
        frames: &'a mut Packets,
        network: &Network,
        cx: &mut Context,
    ) -> Option<Lanes<'a>> {
        frames.deal(self.ports.len(), |packet @ (_, port, header)| {
            let output = self.live_plain_output(&Frame::read(port, header), network);
            lane(output.or_else(|| Some(self.reroute(packet, network, cx)?.0))?, header)
        })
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
                let was_draining = frames[0].is_empty() && self.ports[id.index()].waiting > 0;
                if asks_rule {
                    self.take_routed(id, frames, network, cx);
                }
                if !self.advance_calmly(id, frames, [interval, through], network, cx) {
                    self.output(id, network).advance(frames, through, cx);
                }
                let departure = self.ports[id.index()].departure().unwrap_or(Time::MAX);
                if was_draining && departure == Time::MAX {
                    self.queues.release(id);
                }
                (due, listed) = (due.min(departure), listed | (bit * u64::from(departure < Time::MAX)));
            }
            self.derived.agenda(&self.ports).words_mut()[nth] = listed;
        }
        self.due = due;
    }

    /// Takes an output's frames as far as it is [calm], and says whether that was through the call's end.
    #[inline(always)]
    fn advance_calmly<'a>(
        &mut self,
        id: PortId,
        frames: &mut [Packets<'a>; 2],
        [interval, through]: [Time; 2],
        network: &'a Network,
        cx: &mut Context,
    ) -> bool {
        let (design, port, [data, control]) =
            (&network.ethernet().switch, &mut self.ports[id.index()], &*frames);
        let (limits, usual) = (design.limits(port.link), port.usual(network));
        let class = if design.classes == 1 {
            Some(0)
        } else {
            sole_class(port, data).filter(|_| design.scheduler.is_none())
        };
        let longest = usual.full.length.max(usual.ack.length);
        let booked_until = port
            .free_at
            .max(through)
            .saturating_add(Time(longest.0.saturating_mul(control.len() as u64 + 1)));
        let is_calm = !port.fragile
            && u64::from(port.waiting) + data.len() as u64 * u64::from(usual.full.bytes)
                <= limits.calm.into()
            && self.control.is_empty_at(id)
            && booked_until <= network.recording.window.edge(port.edges_passed)
            && through.saturating_sub(interval) <= network.recording.sample_every;
        let Some(class) = class.filter(|_| is_calm) else { return false };
        let known = if through <= interval {
            self.records.longest_through(interval, network).min(port.peak_queue)
        } else {
            0
        };
        let tally = Tally { interval, known, peaks: [0; 2], marked: 0 };
        let terms = &mut Terms { class, through, limits, usual, network, tally };
        let (way @ (peer, peer_port, parent), (queues, totals)) =
            (port.way(network), self.queues.of_output(id));
        let (queue, latest) = (
            &mut queues[usize::from(class)],
            booked_until.saturating_add(usual.full.flight.max(usual.ack.flight)),
        );
        let is_through = if parent.is_none()
            && let Some(mut outlet) = cx.outlet(peer, peer_port.0, usual.least_flight, latest)
        {
            calm::run(
                (port, queue, totals),
                frames,
                terms,
                #[inline(always)]
                move |header: &Header, is_marked, start: Time, flight: Time| {
                    outlet.send(Time(start.0 + flight.0), header, Frame::through_switch(header, is_marked));
                },
            )
        } else {
            calm::run(
                (port, queue, totals),
                frames,
                terms,
                #[inline(always)]
                |header: &Header, is_marked, start, flight| {
                    cx.set_time(start);
                    foresight::send(&way, header, is_marked, flight, network, cx);
                },
            )
        };
        queue.release_spare();
        if terms.tally.peaks != [0; 2] || terms.tally.marked > 0 {
            self.record(id, terms, cx);
        }
        is_through
    }

    #[inline(never)]
    fn record(&mut self, output: PortId, Terms { tally, through, network, .. }: &Terms, cx: &mut Context) {
        for (peak, time) in tally.peaks.into_iter().zip([tally.interval.min(*through), *through]) {
            if peak > 0 {
                let port = &mut self.ports[output.index()];
                port.peak_queue = port.peak_queue.max(peak);
                cx.set_time(time);
                self.records.report_queue(peak, network, cx);
            }
        }
        if tally.marked > 0 {
            self.records.counters_mut(output).marked += u64::from(tally.marked);
        }
    }

    /// Gives an output its frames, as far as the last for which the routing rule was asked, since that may begin a new leg.
    #[inline(never)]
    fn take_routed(
        &mut self,
        output: PortId,
        frames: &mut [Packets; 2],
        network: &Network,
        cx: &mut Context,
    ) {
        let is_plain = |switch: &Self, (_, port, header): Packet| {
            switch.live_plain_output(&Frame::read(port, header), network).is_some()
        };
        let mut routed =
            frames.iter().flat_map(Packets::iter).filter(|&packet| !is_plain(self, packet)).count();
        while routed > 0
            && let Some(packet @ (time, port, header)) = take_first(frames)
        {
            let rerouted = if is_plain(self, packet) { None } else { self.reroute(packet, network, cx) };
            routed -= usize::from(rerouted.is_some());
            self.output(output, network).take(
                &rerouted.map_or(Frame::read(port, header), |(_, frame)| frame),
                time,
                cx,
            );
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

/// The lane and the track of the frame that has this `header`, unless it needs care.
#[inline(always)]
fn lane(output: PortId, header: &Header) -> Option<(u16, bool)> {
    let frame = &Frame::read(0, header);
    (!needs_care(frame)).then_some((output.0, frame.kind() != Kind::Data))
}

/// The class of all that waits at a port and of the `data` that comes to it, if that is one.
#[inline(never)]
fn sole_class(port: &Port, data: &Packets) -> Option<u8> {
    let classes = data
        .iter()
        .fold(port.backlogged, |classes, (_, _, header)| classes | 1 << Frame::read(0, header).class());
    (classes.count_ones() <= 1).then(|| classes.checked_ilog2().unwrap_or(0) as u8)
}
