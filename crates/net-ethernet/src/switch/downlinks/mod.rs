//! For speed only: the outputs that lead to the NICs of a [group](crate::group), which take their [steps](step) together.
//!
//! A downlink is *loaded* while it has full packets of one class, of which few wait, and acknowledgements that need not wait for
//! them. It then has its output's queue and the changing parts of its port. At anything else it is unloaded, and the
//! [output](super::output) takes its frames for the rest of the call.

mod step;

use std::ops::Range;

use warpsim_model::{Header, Inlet, Packets, Portable, Time};
use warpsim_net_base::containers::port_set::bits;
use warpsim_net_base::ids::PortId;
use warpsim_net_base::link::LinkKind;
use warpsim_net_design::Network;
use warpsim_net_design::wire::frame::Frame;

use self::step::{Chunk, Outcome, Places, Terms};
use super::Switch;
use super::control::longest_run;
use super::derived::needs_care;
use crate::group::Shared;
use crate::group::clock::{Clock, NEVER};
use crate::group::payoff::Patience;
use crate::group::rows::{ACKS, DATA};
use crate::group::ticket::Tickets;
use crate::group::vector::{self, Column, Vector, WIDTH, Work};
use crate::model::Context;

/// A loaded downlink is never booked more than so many steps ahead.
const STEPS_AHEAD: u64 = 3;

/// A switch, and what it shares with its NICs.
type Member<'a> = (&'a mut Switch, &'a mut Shared);

#[derive(Portable)]
pub struct Downlinks {
    chunks: Vec<Chunk>,
    is_loaded: Vec<bool>,
    /// The frames of this call that are for outputs: their NICs, and their times.
    others: Vec<(usize, Time, Frame)>,
    /// All frames before this time have come.
    reached: Time,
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

    /// If it can be in a group: its port to the first NIC, that one's kind of link, and the [classes](Shared::classes) of all.
    pub fn downlinks(&mut self, network: &Network) -> Option<(PortId, LinkKind, Vec<Option<u8>>)> {
        let is_strict = network.ethernet().switch.scheduler.is_none();
        if self.nics() == 0 || !is_strict || !self.may_go_by_output(usize::MAX, network) {
            return None;
        }
        let ports = &self.ports[self.first_endpoint_port.into()..];
        let link = ports[0].link;
        let classes =
            ports.iter().map(|it| (it.is_plain() && !it.dead && it.link == link).then_some(it.data_class));
        Some((PortId(self.first_endpoint_port), link, classes.collect()))
    }
}

impl Downlinks {
    pub fn new(nics: usize, now: Time) -> Self {
        let chunks = vec![Chunk::STOPPED; nics.div_ceil(WIDTH)];
        Self { chunks, is_loaded: vec![false; nics], others: Vec::new(), reached: now }
    }

    /// Whether outputs can take such a frame in any order.
    #[inline]
    pub fn admit(header: &Header) -> bool {
        !needs_care(&Frame::read(0, header))
    }

    /// Takes those of the `frames` that are for them, and sends all that begins to leave up to the time `through`.
    #[inline(never)]
    pub fn advance(
        &mut self,
        (switch, group): Member,
        frames: &mut Packets,
        through: Time,
        network: &Network,
        cx: &mut Context,
    ) {
        let times = std::mem::replace(&mut self.reached, through + Time(1))..through + Time(1);
        frames
            .take_if(|(time, input, header)| self.take_in(group, time, &Frame::read(input, header), network));
        let is_plain = group.is_plain;
        vector::run(
            &mut Steps { chunks: &mut self.chunks, switch, group, times: &times, network, cx },
            is_plain,
        );
        let end = group.clock.read(times.end);
        self.others.sort_unstable_by_key(|&(nth, ..)| std::cmp::Reverse(nth));
        for number in 0..self.chunks.len() {
            let until = self.chunks[number].until;
            if until.iter().fold(false, |is_any, &until| is_any | (until < end)) {
                for nth in (0..WIDTH).filter(|&nth| until[nth] < end).map(|nth| number * WIDTH + nth) {
                    if group.classes.get(nth).is_some_and(Option::is_some) {
                        self.advance_generally((switch, group), nth, &times, network, cx);
                    }
                }
            }
        }
        cx.set_time(times.start);
    }

    /// Takes a frame that the engine has counted, if it is for one of them.
    #[inline(always)]
    fn take_in(&mut self, group: &mut Shared, time: Time, frame: &Frame, network: &Network) -> bool {
        let (leaf, nth) = network.placement.home(frame.destination());
        let (nth, at) = (nth as usize, group.clock.read(time));
        if leaf != group.router || group.classes[nth].is_none() {
            return false;
        }
        match group.ticket_for(frame, (nth, at), network) {
            Some((kind, ticket)) if group.post((kind, Some(nth as u32)), ticket) => {
                group.note_entry(kind, ticket, frame)
            }
            _ => {
                self.others.push((nth, time, *frame));
                self.chunks[nth / WIDTH].until[nth % WIDTH] = 0;
            }
        }
        true
    }

    /// Has the output take the rest of these `times`.
    #[inline(never)]
    fn advance_generally(
        &mut self,
        (switch, group): Member,
        nth: usize,
        times: &Range<Time>,
        network: &Network,
        cx: &mut Context,
    ) {
        self.unload((switch, group), nth, network);
        let (first, id) =
            (self.others.partition_point(|other| other.0 > nth), PortId(group.first_port.0 + nth as u16));
        for step in group.clock.steps(times) {
            for kind in [DATA, ACKS] {
                let row = group.at_switch[kind].of(step.number, nth);
                if row.time_of(nth) < step.end {
                    let ticket = row.take(nth);
                    self.others.push((
                        nth,
                        group.clock.time(ticket.at),
                        group.redeem((kind, nth), ticket, network),
                    ));
                }
            }
        }
        self.others[first..]
            .sort_unstable_by_key(|&(_, time, frame)| (time, Inlet::turn(time, frame.input.0)));
        group.payoff.general_frames += (self.others.len() - first) as u64;
        let mut output = switch.output(id, network);
        for (_, time, frame) in self.others.drain(first..) {
            output.take(&frame, time, cx);
            group.kept.last = group.kept.last.max(time);
        }
        output.depart_through(times.end - Time(1), cx);
        self.load((switch, group), nth, times.end, network);
        switch.plan_departure(id);
    }

    /// For one that has done all before `now`.
    fn load(&mut self, (switch, group): Member, nth: usize, now: Time, network: &Network) {
        let id = PortId(group.first_port.0 + nth as u16);
        let (port, (queues, totals)) = (&mut switch.ports[id.index()], switch.queues.of_output(id));
        let (queue, full) =
            (&mut queues[usize::from(group.classes[nth].unwrap_or(0))], port.usual(network).full);
        let (count, ahead) = (queue.packets(), full.length * STEPS_AHEAD);
        let is_plain = count <= most_waiting(group.link, network).min(1)
            && [queue.bytes(), port.waiting] == [count as u32 * full.bytes; 2]
            && switch.control.is_empty_at(id)
            && port.free_at <= now + ahead
            && port.control_run < 1 << 30;
        if !is_plain {
            return;
        }
        let (chunk, lane, clock) = (&mut self.chunks[nth / WIDTH], nth % WIDTH, group.clock);
        if count > 0 {
            let Some((kind, ticket)) = group.ticket_for(queue.first(), (nth, -1), network) else { return };
            group.note_entry(kind, ticket, queue.first());
            chunk.queue.put(nth, ticket);
            queue.pop(full.bytes, totals);
        }
        (port.waiting, port.backlogged, self.is_loaded[nth]) = (0, 0, true);
        chunk.until[lane] =
            clock.read(network.recording.window.edge(port.edges_passed).saturating_sub(ahead));
        (chunk.free_at[lane], chunk.data_gone_at[lane]) =
            (clock.read(port.free_at), clock.read(port.data_gone_at));
        (chunk.control_run[lane], chunk.longest_run[lane]) =
            (port.control_run as i32, run_after(port.data_bytes.into(), network));
        (chunk.peak[lane], chunk.packets[lane], chunk.acks[lane]) =
            ((port.peak_queue / full.bytes) as i32, 0, 0);
    }

    fn unload(&mut self, (switch, group): Member, nth: usize, network: &Network) {
        let (chunk, lane, id) =
            (&mut self.chunks[nth / WIDTH], nth % WIDTH, PortId(group.first_port.0 + nth as u16));
        chunk.until[lane] = 0;
        if !std::mem::take(&mut self.is_loaded[nth]) {
            return;
        }
        let (port, (queues, totals)) = (&mut switch.ports[id.index()], switch.queues.of_output(id));
        let ([packets, acks], class, usual) = (
            [chunk.packets[lane], chunk.acks[lane]].map(|count| count as u64),
            group.classes[nth].unwrap_or(0),
            port.usual(network),
        );
        port.bytes_sent += packets * u64::from(usual.full.bytes) + acks * u64::from(usual.ack.bytes);
        port.control_run = chunk.control_run[lane] as u32;
        if packets + acks > 0 {
            port.free_at = group.clock.time(chunk.free_at[lane]);
        }
        if packets > 0 {
            port.data_gone_at = group.clock.time(chunk.data_gone_at[lane]);
            port.note_data(usual.full.bytes, class);
        }
        if chunk.queue.time_of(nth) != NEVER {
            let ticket = chunk.queue.take(nth);
            queues[usize::from(class)].push(
                &group.redeem((DATA, nth), ticket, network),
                usual.full.bytes,
                totals,
            );
            (port.waiting, port.backlogged) = (port.waiting + usual.full.bytes, 1 << class);
        }
    }

    /// Unloads them all, and sends the switch the frames that have yet to come.
    pub fn give_back(&mut self, (switch, group): Member, network: &Network, cx: &mut Context) {
        let me = cx.link_to(cx.me());
        for nth in 0..group.classes.len() {
            self.unload((switch, group), nth, network);
            switch.plan_departure(PortId(group.first_port.0 + nth as u16));
            for kind in [DATA, ACKS] {
                for ticket in group.at_switch[kind].drain(nth) {
                    let (time, frame) =
                        (group.clock.time(ticket.at), group.redeem((kind, nth), ticket, network));
                    group.kept.remove(ticket.at_switch(cx.me(), time, &frame));
                    cx.send_packet(me, ticket.input(), time - cx.now(), &frame.narrow(), |_| {});
                }
            }
        }
    }
}

/// See [`Terms::most_waiting`].
#[inline]
fn most_waiting(link: LinkKind, network: &Network) -> usize {
    let limits = network.ethernet().switch.limits(link);
    (limits.calm.min(limits.marking.least()) / network.transits.usual(link, false).full.bytes) as usize
}

/// The longest run of control packets after so many `bytes` of data.
#[inline]
fn run_after(bytes: u32, network: &Network) -> i32 {
    longest_run(bytes, network.ethernet()).min(1 << 30) as i32
}

/// The steps of one call.
struct Steps<'a, 'cx> {
    chunks: &'a mut [Chunk],
    switch: &'a mut Switch,
    group: &'a mut Shared,
    times: &'a Range<Time>,
    network: &'a Network,
    cx: &'a mut Context<'cx>,
}

impl Work for Steps<'_, '_> {
    type Output = ();

    #[inline(always)]
    fn run<V: Vector>(&mut self) {
        let Self { chunks, switch, group, times, network, cx } = self;
        let (link, first_port) = (group.link, group.first_port);
        let Shared {
            at_switch: [packets_in, acks_in], at_nics: [packets_out, acks_out], clock, kept, ..
        } = &mut **group;
        let (usual, limits) = (network.transits.usual(link, false), network.ethernet().switch.limits(link));
        let (interval, length) = (switch.records.interval_from(times.start, network), clock.step_length());
        let quiet = |switch: &Switch| match times.end.0 - 1 <= interval.0 {
            true => (switch.records.longest_through(interval, network) / usual.full.bytes) as i32,
            false => 0,
        };
        let flights = [usual.full.flight.0 as i32, usual.ack.flight.0 as i32];
        let terms = &mut Terms {
            lengths: [length, usual.ack.length.0 as i32],
            flights,
            second_rows: [0; 2],
            most_waiting: most_waiting(link, network).min(2) as i32,
            quiet: quiet(switch),
            longest_run: run_after(usual.full.bytes, network),
            control_backlog: limits.control_backlog.min(Clock::LIFE).0 as i32,
        };
        let (ahead, mut last) = (flights.map(|flight| clock.step_of(flight)), V::all(0));
        for step in clock.steps(times) {
            terms.second_rows = ahead.map(|steps| step.start + (steps as i32 + 1) * length);
            let (packets, acks) = (packets_in.row(step.number), acks_in.row(step.number));
            let [early, late] = packets_out.rows(step.number + ahead[DATA]);
            let [first, second, third] = acks_out.rows(step.number + ahead[ACKS]);
            for (nth, chunk) in chunks.iter_mut().enumerate() {
                let places = Places {
                    packets_in: &mut packets[nth],
                    acks_in: &mut acks[nth],
                    packets_out: [&mut early[nth], &mut late[nth]],
                    acks_out: [&mut first[nth], &mut second[nth], &mut third[nth]],
                };
                let settle = |ties, rows: [&Tickets; 2]| settle(ties, rows, *clock);
                let Outcome { last: latest, records, record_times, record_lengths } =
                    chunk.step::<V>(places, (step, terms), settle);
                last = last.max(latest);
                if records != 0 {
                    std::hint::cold_path();
                    for lane in bits(records.into()).map(|lane| lane as usize % WIDTH) {
                        let (count, id) =
                            (record_lengths.column()[lane], usize::from(first_port.0) + nth * WIDTH + lane);
                        let (port, bytes) = (&mut switch.ports[id], count as u32 * usual.full.bytes);
                        (port.peak_queue, chunk.peak[lane]) =
                            (port.peak_queue.max(bytes), chunk.peak[lane].max(count));
                        cx.set_time(clock.time(record_times.column()[lane]));
                        switch.records.report_queue(bytes, network, cx);
                    }
                    terms.quiet = quiet(switch);
                }
            }
        }
        if let Some(last @ 1..) = last.column().into_iter().max() {
            kept.last = kept.last.max(clock.time(last));
        }
    }
}

/// See [`Chunk::step`].
#[cold]
#[inline(never)]
fn settle(ties: u8, [packets, acks]: [&Tickets; 2], clock: Clock) -> Column {
    let mut mask = [0; WIDTH];
    for lane in bits(ties.into()).map(|lane| lane as usize) {
        let turn = |row: &Tickets| Inlet::turn(clock.time(row.time_of(lane)), row.get(lane).input());
        mask[lane] = -i32::from(turn(packets) < turn(acks));
    }
    mask
}
