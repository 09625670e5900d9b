//! Advancing a switch output by output. Each output's state is then looked up once, and only its own few frames are sorted.
//!
//! That takes outputs that are *independent*: they share no buffer, and no frame's route depends on their loads. They must
//! also send nothing but narrow frames, since any other event is numbered in the order in which its LP sent it.

use std::hint::cold_path;

use warpsim_model::{Header, Impossible, Lanes, Packet, Packets, Time, prefetch_at, prefetch_one};
use warpsim_net_base::ids::PortId;
use warpsim_net_base::link::LinkKind;
use warpsim_net_design::Network;
use warpsim_net_design::switch::Buffer;
use warpsim_net_design::wire::frame::{Frame, Kind};
use warpsim_net_device::link_layer::link_end::Far;
use warpsim_net_topology::packet::Leg;
use warpsim_net_topology::topology::slicing::Slicing;
use warpsim_net_topology::with_homes;

use super::Switch;
use super::calm::{self, Tally, Terms};
use super::derived::needs_care;
use super::output::take_first;
use crate::model::Context;
use crate::port::Port;
use crate::routes::Chooser;
use crate::slices::foresight;

/// An output's queue is fetched so many outputs ahead.
const AHEAD: usize = 3;
/// With more outputs than this for each frame, it is quicker to route the frames twice than to fetch all outputs.
const FEW_FRAMES: usize = 2;

/// Packets take no longer than this on a link whose output is calm, so sums of their times can't overflow.
const LONGEST_CALM: Time = Time(1 << 36);

/// What is worked out once in a call for the outputs that have one kind of link.
struct Alike<'a> {
    link: (LinkKind, Far),
    terms: Terms<'a>,
    /// The longest that a packet keeps the link, and its longest flight.
    length: u64,
    flight: u64,
    may_be_calm: bool,
}

impl<'a> Alike<'a> {
    #[inline(always)]
    fn new(port: &Port, [interval, through]: [Time; 2], network: &'a Network) -> Self {
        let (limits, usual) = (network.ethernet().switch.limits(port.link), port.usual(network));
        let (length, flight) =
            (usual.full.length.max(usual.ack.length), usual.full.flight.max(usual.ack.flight));
        let may_be_calm = length.max(flight) <= LONGEST_CALM
            && through.saturating_sub(interval) <= network.recording.sample_every;
        let terms = Terms { through, limits, usual, network };
        Self { link: (port.link, port.far), terms, length: length.0, flight: flight.0, may_be_calm }
    }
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
        if self.may_go_by_output(frames.len(), through - cx.now(), network) {
            let interval = self.records.interval_from(cx.now(), network);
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

    /// For a call with so many `frames` that lasts for this `span`.
    #[inline(always)]
    fn may_go_by_output(&mut self, frames: usize, span: Time, network: &Network) -> bool {
        let least_span = self.derived.least_span.unwrap_or_else(|| self.least_span(network));
        self.derived.least_span = Some(least_span);
        span >= least_span && (self.derived.is_carefree || self.look_for_care(frames))
    }

    /// A shorter call has too few packets for each output to pay for finding them. It is never if the outputs are not independent.
    #[cold]
    fn least_span(&self, network: &Network) -> Time {
        let quickest = self.ports().map(|(_, port, _)| port.usual(network).full.length).min();
        let tenths: u64 = std::env::var("K").map_or(20, |v| v.parse().unwrap());
        quickest
            .filter(|_| self.is_independent(network))
            .map_or(Time::MAX, |length| Time(length.0.saturating_mul(tenths) / 10))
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
        let outputs = self.ports.len();
        match self.input_bits {
            Some(bits) => frames.deal(
                outputs,
                #[inline(always)]
                |(_, port, header)| lane(Slicing::split(PortId(port), bits.into())[0], header),
            ),
            None if let Some((fork, chooser)) = self.fork.zip(Chooser::of(network)) => {
                let (id, twin, first_endpoint_port) = (self.id, self.twin, self.first_endpoint_port);
                with_homes!(network.placement.numbering, |home| frames.deal(
                    outputs,
                    #[inline(always)]
                    |(_, _, header)| {
                        let frame = || Frame::read(0, header);
                        let (leaf, place) = home(frame().destination());
                        if leaf == twin {
                            return lane(PortId(first_endpoint_port + place as u16), header);
                        }
                        let ports =
                            Some(fork.ports_towards(leaf)).filter(|_| frame().leg() == Leg::Direct)?;
                        lane(
                            PortId((ports.start + chooser.choose(ports.end - ports.start, id, frame)) as u16),
                            header,
                        )
                    }
                ))
            }
            None => frames.deal(
                outputs,
                #[inline(always)]
                |(_, port, header)| {
                    lane(self.output_by_destination(|| Frame::read(port, header), network)?, header)
                },
            ),
        }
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
        let (mut due, mut alike) = (Time::MAX, None::<Alike>);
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
                let (frames, port) = (&mut lanes.packets(id.index()), &self.ports[id.index()]);
                if port.free_at > through && frames.iter().all(Packets::is_empty) {
                    cold_path();
                    (due, listed) = (due.min(port.departure().unwrap_or(Time::MAX)), listed | bit);
                    continue;
                }
                let was_draining = frames[0].is_empty() & (port.waiting > 0);
                let alike = match &mut alike {
                    Some(alike) if alike.link == (port.link, port.far) => alike,
                    other => other.insert(Alike::new(port, [interval, through], network)),
                };
                if asks_rule {
                    cold_path();
                    self.take_routed(id, frames, network, cx);
                }
                if !self.advance_calmly(id, frames, interval, alike, cx) {
                    cold_path();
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
        interval: Time,
        alike: &Alike<'a>,
        cx: &mut Context,
    ) -> bool {
        let (terms @ &Terms { through, limits, usual, network }, port, [data, control]) =
            (&alike.terms, &mut self.ports[id.index()], &*frames);
        let booked_until = port
            .free_at
            .max(through)
            .saturating_add(Time(alike.length.wrapping_mul(control.len() as u64 + 1)));
        if !alike.may_be_calm
            || port.fragile
            || !self.control.is_empty_at(id)
            || booked_until > network.recording.window.edge(port.edges_passed)
        {
            return false;
        }
        let (peer, peer_port, parent) = port.way(network);
        let (way, times) =
            ((peer, peer_port.0), [usual.least_flight, booked_until.saturating_add(Time(alike.flight))]);
        let (sent, taken);
        if data.is_empty() && port.waiting == 0 {
            let Some(mut outbox) = cx.outbox(way, control.len(), times) else { return false };
            taken = [0, calm::pass_control(port, control, terms, &mut outbox)];
            sent = outbox.close();
        } else {
            let design = &network.ethernet().switch;
            let class = if design.classes == 1 {
                Some(0)
            } else {
                sole_class(port, data).filter(|_| design.class_weights.is_none())
            };
            let has_room = u64::from(port.waiting) + data.len() as u64 * u64::from(usual.full.bytes)
                <= limits.calm.into();
            let Some(class) = class.filter(|_| has_room) else { return false };
            let (queues, totals) = self.queues.of_output(id);
            let queue = &mut queues[usize::from(class)];
            let Some(mut outbox) = cx.outbox(way, queue.iter().len() + data.len() + control.len(), times)
            else {
                return false;
            };
            let known = if through <= interval {
                self.records.longest_through(interval, network).min(port.peak_queue)
            } else {
                0
            };
            let tally = &mut Tally { interval, known, peaks: [0; 2], marked: 0 };
            taken = calm::run(port, (queue, totals, class), frames, terms, tally, &mut outbox);
            sent = outbox.close();
            queue.release_spare();
            if tally.peaks != [0; 2] || tally.marked > 0 {
                self.record(id, tally, through, network, cx);
            }
        }
        if let Some(parent) = parent {
            foresight::divert(sent, (parent, peer_port), network, cx);
        }
        let is_through = taken[1] == control.len();
        if !is_through {
            frames.iter_mut().zip(taken).for_each(|(frames, taken)| frames.skip_first(taken));
        }
        is_through
    }

    #[inline(never)]
    fn record(&mut self, output: PortId, tally: &Tally, through: Time, network: &Network, cx: &mut Context) {
        for (peak, time) in tally.peaks.into_iter().zip([tally.interval.min(through), through]) {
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
        }
        outputs & outputs.wrapping_sub(1)
    }

    /// How many of its first ports are outputs of its own. The others are in slices.
    #[inline(always)]
    fn own_outputs(&self, network: &Network) -> usize {
        let is_parent = network.placement.slicing.is_some() && self.input_bits.is_none();
        self.fork
            .and_then(|fork| fork.first_port_to_child())
            .filter(|_| is_parent)
            .map_or(self.ports.len(), |port| port.index())
    }

    /// Prefetches all its outputs, if its `frames` will use many of them.
    #[inline(always)]
    pub fn fetch_early(&self, frames: &Packets, network: &Network) {
        prefetch_at(self.derived.listed().as_ptr());
        let outputs = self.own_outputs(network);
        if FEW_FRAMES * frames.len() >= outputs {
            self.ports[..outputs].iter().for_each(prefetch_one);
            self.queues.prefetch(outputs);
        }
    }

    /// Then it prefetches the first queues, and otherwise the outputs of those frames.
    #[inline(always)]
    pub fn fetch_late(&self, frames: &Packets, network: &Network) {
        if FEW_FRAMES * frames.len() < self.own_outputs(network) {
            for (_, port, header) in frames.iter() {
                self.prefetch_output_of(&Frame::read(port, header), network);
            }
        } else if let Some(&listed) = self.derived.listed().first() {
            (0..AHEAD).fold(listed, |ahead, _| {
                self.prefetch_next(ahead, |bits| PortId(bits.trailing_zeros() as u16))
            });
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
