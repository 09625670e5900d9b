//! The outputs that lead to the NICs of a [group](crate::group). A frame comes, waits and leaves in its slot of a track.
//!
//! That takes an output with full packets of one class and room for them all, and control packets that need not wait for data.
//! Its queue is then the first of its track's frames, and the switch's own is empty. At other times the [output](super::output)
//! takes the track's frames, and has the queue.

use std::hint::{cold_path, select_unpredictable};

use warpsim_model::{Header, Inlet, Kept, Packets, Portable, Time};

use super::Switch;
use super::control::is_turn_of_data;
use super::derived::needs_care;
use crate::group::Shared;
use crate::group::payoff::Patience;
use crate::group::track::{Slot, Track};
use crate::model::Context;
use crate::port::Draw;
use warpsim_net_base::ids::PortId;
use warpsim_net_base::link::LinkKind;
use warpsim_net_design::Network;
use warpsim_net_design::switch::Limits;
use warpsim_net_design::transit::UsualTransits;
use warpsim_net_design::wire::frame::{Flag, Frame, Kind};

/// With more frames from outside than this, they are sorted before they join their tracks.
const FEW_FRAMES: usize = 64;
/// A longer queue is not moved to a track.
const LONGEST_QUEUE: usize = 64;
/// The time of a frame that has been moved there.
const LONG_AGO: Time = Time::ZERO;

#[derive(Portable)]
pub struct Downlinks {
    links: Vec<Downlink>,
    /// All frames before this time have come.
    clock: Time,
}

#[derive(Portable)]
struct Downlink {
    /// The NIC's port.
    inlet: Inlet,
    /// The class of its data, unless it never uses its tracks.
    class: Option<u8>,
    /// Whether a frame has come in this call that is not plain.
    has_odd_frame: bool,
    /// Whether data has waited during all of the port's run of control packets.
    is_counting: bool,
    /// A queue of so many packets brings no mark, and is no record of its port.
    quiet: usize,
}

/// What applies to all downlinks in one call.
struct Terms<'a> {
    from: Time,
    through: Time,
    /// The last time of the interval of the time series in which the call begins.
    interval: Time,
    /// A queue of so many packets is no record of that interval.
    quiet: usize,
    limits: &'a Limits,
    usual: &'a UsualTransits,
    network: &'a Network,
}

impl Switch {
    pub fn patience(&mut self) -> &mut Patience {
        &mut self.derived.patience
    }

    /// Whether its `frames` show that a group would pay.
    #[inline(never)]
    pub fn is_worth_gathering(&mut self, frames: &Packets, network: &Network) -> bool {
        let (first, mtu) = (self.first_endpoint_port, network.transport.mtu);
        let is_routine = |frame: Frame| {
            frame.input.0 >= first
                && frame.is_routine([frame.source(), frame.destination()], mtu)
                && network.placement.home(frame.destination()).0 == self.id
        };
        let nics = self.nics();
        let looked_at = frames.iter().take(nics);
        let routine = looked_at.filter(|&(_, port, header)| is_routine(Frame::read(port, header))).count();
        self.derived.patience.look([routine, frames.len().min(nics)], nics)
    }

    fn nics(&self) -> usize {
        if self.input_bits.is_some() { 0 } else { self.ports.len() - usize::from(self.first_endpoint_port) }
    }
}

impl Downlinks {
    /// Those of a `switch`, if it can be in a group; with its port to the first NIC, and the kind of their links.
    pub fn new(switch: &mut Switch, network: &Network) -> Option<(Self, PortId, LinkKind)> {
        let design = &network.ethernet().switch;
        if switch.nics() == 0
            || !switch.may_go_by_output(usize::MAX, network)
            || design.class_weights.is_some()
        {
            return None;
        }
        let ports = &switch.ports[switch.first_endpoint_port.into()..];
        let link = ports[0].link;
        let links = ports.iter().map(|port| Downlink {
            inlet: Inlet::new(port.peer.lp(), port.peer_port.0),
            class: (port.is_plain() && !port.dead && port.link == link).then_some(port.data_class),
            has_odd_frame: false,
            is_counting: false,
            quiet: 0,
        });
        Some((
            Self { links: links.collect(), clock: LONG_AGO + Time(1) },
            PortId(switch.first_endpoint_port),
            link,
        ))
    }

    /// Whether outputs can take a frame in any order.
    #[inline]
    pub fn admit(header: &Header) -> bool {
        !needs_care(&Frame::read(0, header))
    }

    /// The class of each one's data, if it uses its tracks.
    pub fn classes(&self) -> impl Iterator<Item = Option<u8>> {
        self.links.iter().map(|link| link.class)
    }

    pub fn clock(&self) -> Time {
        self.clock
    }

    /// Takes those of the `frames` that are for them, and sends all that begins to leave up to the time `through`.
    #[inline(never)]
    pub fn advance(
        &mut self,
        (switch, group): (&mut Switch, &mut Shared),
        frames: &mut Packets,
        through: Time,
        network: &Network,
        cx: &mut Context,
    ) {
        self.take_in(group, frames, network);
        let (from, limits) = (self.clock.max(cx.now()), network.ethernet().switch.limits(group.link));
        let (interval, usual) =
            (switch.records.interval_from(from, network), network.transits.usual(group.link, false));
        let terms = &mut Terms { from, through, interval, quiet: 0, limits, usual, network };
        terms.note_records(switch);
        let tracks = group.tracks.data.iter_mut().zip(&mut group.tracks.control);
        for ((link, (data, control)), id) in self.links.iter_mut().zip(tracks).zip(group.first_port.0..) {
            if data.left == data.sent && control.left == control.sent {
                continue;
            }
            let is_plain = link.is_plain((switch, PortId(id)), [data, control], terms);
            let (output, tracks) = ((&mut *switch, PortId(id)), [data, control]);
            if is_plain {
                link.advance_plainly(output, tracks, &mut group.kept, terms, cx);
            } else {
                group.payoff.general_steps +=
                    link.advance_generally(output, tracks, &mut group.kept, terms, cx);
            }
        }
        self.clock = through + Time(1);
        cx.set_time(from);
    }

    #[inline(always)]
    fn take_in(&mut self, group: &mut Shared, frames: &mut Packets, network: &Network) {
        if frames.len() > FEW_FRAMES {
            frames.sort();
        }
        frames.take_if(|(time, input, header)| {
            let frame = Frame::read(input, header);
            let (leaf, nth) = network.placement.home(frame.destination());
            let link =
                self.links.get_mut(nth as usize).filter(|it| leaf == group.router && it.class.is_some());
            let Some(link) = link else { return false };
            let is_data = frame.kind() == Kind::Data;
            link.has_odd_frame |= frame.kind() == Kind::Trimmed || is_data && !link.is_usual(&frame, network);
            group.tracks.of(nth as usize)[usize::from(!is_data)].insert_at_switch(Slot {
                header: *header,
                time,
                input,
            });
            true
        });
    }

    /// Puts the frames that wait into the switch's queues, and sends it those that have yet to come.
    pub fn give_back(
        &mut self,
        (switch, group): (&mut Switch, &mut Shared),
        network: &Network,
        cx: &mut Context,
    ) {
        let (me, Shared { tracks, kept, .. }) = (cx.link_to(cx.me()), group);
        for (nth, link) in self.links.iter().enumerate() {
            let (id, [data, control]) = (PortId(switch.first_endpoint_port + nth as u16), tracks.of(nth));
            link.restore_queue((switch, id), data, self.clock, kept, network);
            switch.plan_departure(id);
            for track in [data, control] {
                for &Slot { ref header, time, input } in
                    (track.left..track.sent).map(|number| track.at(number))
                {
                    kept.remove(Inlet::new(cx.me(), input).fingerprint(time, header));
                    cx.send_packet(me, input, time - cx.now(), header, |_| {});
                }
            }
        }
    }
}

impl Terms<'_> {
    #[inline]
    fn note_records(&mut self, switch: &Switch) {
        let longest = switch.records.longest_through(self.interval, self.network);
        self.quiet =
            if self.through <= self.interval { (longest / self.usual.full.bytes) as usize } else { 0 };
    }
}

impl Downlink {
    #[inline(always)]
    fn is_usual(&self, data: &Frame, network: &Network) -> bool {
        data.payload() == network.transport.mtu && Some(data.class()) == self.class
    }

    /// Whether it will be, whichever of its tracks' frames come in this call. Its track then has its queue.
    #[inline(always)]
    fn is_plain(
        &mut self,
        (switch, id): (&mut Switch, PortId),
        [data, control]: [&mut Track; 2],
        terms: &Terms,
    ) -> bool {
        let (port, Terms { limits, usual, network, .. }) = (&switch.ports[id.index()], terms);
        let (packets, controls) = ((data.sent - data.left) as u64, (control.sent - control.left) as u64);
        let bytes = u64::from(port.waiting) + packets * u64::from(usual.full.bytes);
        let control_time = controls.saturating_mul(usual.ack.length.0);
        let booked = port
            .free_at
            .max(terms.through)
            .saturating_add(Time(usual.full.length.0.saturating_add(control_time)));
        let (run, weight) =
            (port.control_run.saturating_add(controls as u32), network.ethernet().switch.control_weight);
        let is_plain = !self.has_odd_frame
            && bytes <= limits.calm.into()
            && booked <= network.recording.window.edge(port.edges_passed)
            && port.control_backlog(terms.from).0.saturating_add(control_time) < limits.control_backlog.0
            && (bytes == 0
                || !is_turn_of_data(run, port.data_bytes.into(), weight, network.transport.header));
        is_plain && (port.waiting == 0 || self.take_queue((switch, id), data, terms))
    }

    /// Moves the output's queue to its track, if it can. Says whether it has.
    #[cold]
    fn take_queue(&mut self, (switch, id): (&mut Switch, PortId), data: &mut Track, terms: &Terms) -> bool {
        let (port, (queues, totals)) = (&mut switch.ports[id.index()], switch.queues.of_output(id));
        let (queue, bytes) = (&mut queues[usize::from(self.class.unwrap_or(0))], terms.usual.full.bytes);
        let count = queue.packets();
        let is_usual =
            queue.bytes() == port.waiting && count as u64 * u64::from(bytes) == u64::from(port.waiting);
        if !is_usual || count > LONGEST_QUEUE || !switch.control.is_empty_at(id) {
            return false;
        }
        for place in data.left..data.left + count {
            let frame = queue.first();
            data.insert(place, Slot { header: *frame.header_bytes(), time: LONG_AGO, input: frame.input.0 });
            queue.pop(bytes, totals);
        }
        (port.waiting, port.backlogged, self.is_counting) = (0, 0, true);
        true
    }

    /// The reverse, for the frames that have come before the `clock`.
    fn restore_queue(
        &self,
        (switch, id): (&mut Switch, PortId),
        data: &mut Track,
        clock: Time,
        kept: &mut Kept,
        network: &Network,
    ) {
        let (port, (queues, totals)) = (&mut switch.ports[id.index()], switch.queues.of_output(id));
        let (bytes, mut count) = (port.usual(network).full.bytes, 0);
        for slot in (data.left..data.sent).map(|number| data.at(number)).take_while(|slot| slot.time < clock)
        {
            let frame = slot.frame();
            queues[usize::from(frame.class())].push(&frame, bytes, totals);
            (port.waiting, port.backlogged) = (port.waiting + bytes, 1 << frame.class());
            (kept.last, count) = (kept.last.max(slot.time), count + 1);
        }
        if count > 0 && !self.is_counting {
            port.control_run = 0;
        }
        data.remove_at_switch(count);
    }

    /// Gives the output the frames that come in this call, and returns their number.
    #[inline(never)]
    fn advance_generally(
        &mut self,
        (switch, id): (&mut Switch, PortId),
        [data, control]: [&mut Track; 2],
        kept: &mut Kept,
        terms: &mut Terms,
        cx: &mut Context,
    ) -> u64 {
        self.restore_queue((switch, id), data, terms.from, kept, terms.network);
        let (mut output, mut counts) = (switch.output(id, terms.network), [0; 2]);
        loop {
            let next = |track: &Track, count: usize| {
                Some(*track.at(track.left + count))
                    .filter(|it| track.left + count < track.sent && it.time <= terms.through)
            };
            let (nth, slot) = match (next(data, counts[0]), next(control, counts[1])) {
                (Some(one), other) if other.is_none_or(|other| one.precedes(&other)) => (0, one),
                (_, Some(other)) => (1, other),
                _ => break,
            };
            output.take(&slot.frame(), slot.time, cx);
            (counts[nth], kept.last) = (counts[nth] + 1, kept.last.max(slot.time));
        }
        output.depart_through(terms.through, cx);
        switch.plan_departure(id);
        data.remove_at_switch(counts[0]);
        control.remove_at_switch(counts[1]);
        (self.has_odd_frame, self.is_counting) = (false, false);
        (counts[0] + counts[1]) as u64
    }

    /// Data leaves in the order in which it came, as soon as the link is free, and only a control packet that comes before then
    /// can delay it.
    #[inline(always)]
    fn advance_plainly(
        &mut self,
        (switch, id): (&mut Switch, PortId),
        [data, control]: [&mut Track; 2],
        kept: &mut Kept,
        terms: &mut Terms,
        cx: &mut Context,
    ) {
        let (port, UsualTransits { full, ack, .. }) = (&switch.ports[id.index()], terms.usual);
        let (mut free_at, mut gone_at, mut run) = (port.free_at, port.data_gone_at, port.control_run);
        let ([mut left, sent], [mut booked, controls]) =
            ([data.left, data.sent], [control.left, control.sent]);
        let (end, mut quiet) = (Time(terms.through.0 + 1), self.quiet.min(terms.quiet));
        let (mut digest, mut last, inlet) = (0_u128, kept.last, self.inlet);
        let mut leave = |slot: &mut Slot, arrival: Time| {
            let header = slot.header;
            Frame::through_switch(&header, false)(&mut slot.header);
            (last, slot.time) = (last.max(slot.time), arrival);
            digest = digest.wrapping_add(inlet.fingerprint(arrival, &slot.header));
        };
        let (mut packets, mut others) = (data.slots(), control.slots());
        loop {
            let next = others.time(booked, controls).min(end);
            let comes = packets.time(left, sent);
            let start = free_at.max(comes);
            let mut has_come = comes < next;
            if comes == next {
                cold_path();
                has_come = next < end && packets.at(left).precedes(others.at(booked));
            }
            let is_turn_of_packet = start < next || start == next && has_come && next < end;
            if packets.time(left + quiet, sent) < start.min(end) && (is_turn_of_packet || next == end) {
                cold_path();
                let waiting = (left..sent).map(|number| packets.at(number).time);
                let bytes =
                    self.note_queue((switch, id), waiting.take_while(|&it| it < start.min(end)), terms, cx);
                let port = &switch.ports[id.index()];
                if is_turn_of_packet
                    && terms.limits.marking.marks(bytes, || port.random(Draw::Mark, start.0, terms.network))
                {
                    let mut frame = packets.at(left).frame();
                    frame.set(Flag::Marked, true);
                    packets.at(left).header = frame.narrow();
                    switch.records.counters_mut(id).marked += 1;
                }
                quiet = self.quiet.min(terms.quiet);
            }
            if is_turn_of_packet {
                leave(packets.at(left), Time(start.0 + full.flight.0));
                free_at = Time(start.0 + full.length.0);
                (left, gone_at, run) = (left + 1, free_at, 0);
            } else if next < end {
                let start = free_at.max(next);
                leave(others.at(booked), Time(start.0 + ack.flight.0));
                // Control packets count against their weight only while data waits.
                run = select_unpredictable(has_come && !self.is_counting, 0, run).saturating_add(1);
                (booked, free_at, self.is_counting) = (booked + 1, Time(start.0 + ack.length.0), has_come);
            } else {
                break;
            }
        }
        let (packets, controls) = ((left - data.left) as u64, (booked - control.left) as u64);
        let port = &mut switch.ports[id.index()];
        (port.free_at, port.data_gone_at, port.control_run) = (free_at, gone_at, run);
        port.bytes_sent += packets * u64::from(full.bytes) + controls * u64::from(ack.bytes);
        if packets > 0 {
            port.note_data(full.bytes, self.class.unwrap_or(0));
        }
        (data.left, control.left, kept.last) = (left, booked, last);
        kept.add(packets + controls, digest);
    }

    /// Records a queue whose packets came at these `times`, and returns its bytes.
    #[cold]
    #[inline(never)]
    fn note_queue(
        &mut self,
        (switch, id): (&mut Switch, PortId),
        times: impl Iterator<Item = Time>,
        terms: &mut Terms,
        cx: &mut Context,
    ) -> u32 {
        let (port, full, mut bytes) = (&mut switch.ports[id.index()], terms.usual.full.bytes, 0);
        for time in times {
            bytes += full;
            if time >= terms.from {
                cx.set_time(time);
                switch.records.report_queue(bytes, terms.network, cx);
            }
        }
        port.peak_queue = port.peak_queue.max(bytes);
        self.quiet = (port.peak_queue.min(terms.limits.marking.least()) / full) as usize;
        terms.note_records(switch);
        bytes
    }
}
