//! Taking an output through a *calm* stretch, in which its link is sound, one class has data, and all of that has room. Nearly
//! all are such.
//!
//! Data then leaves in the order in which it came, each packet as soon as it has come and the link is free, and only a control
//! packet that comes before then can delay it. So there is no need to take the two kinds in turn. A packet joins the queue only
//! if it is still there at the end, and the queue's length is worked out only where it may be a record or bring a mark.
//!
//! A control packet that may have to wait or be dropped ends the stretch. It goes to the [output](super::output), like all after it.

use std::hint::{cold_path, select_unpredictable};

use warpsim_model::{Header, Outbox, Packets, Time};
use warpsim_net_design::Network;
use warpsim_net_design::switch::Limits;
use warpsim_net_design::transit::{Transit, UsualTransits};
use warpsim_net_design::wire::frame::{Frame, Kind};

use super::control::is_turn_of_data;
use super::queues::{Queue, Totals};
use crate::port::{Draw, Port};

/// What applies to the outputs that have one kind of link, in one call.
pub struct Terms<'a> {
    pub through: Time,
    pub limits: &'a Limits,
    pub usual: &'a UsualTransits,
    pub network: &'a Network,
}

/// What is to be recorded after a stretch.
pub struct Tally {
    /// The last time of the interval of the time series in which the stretch begins.
    pub interval: Time,
    /// A queue of so many bytes is no record, either of its port or of that interval.
    pub known: u32,
    /// The most bytes above that which have waited, in that interval and in the next.
    pub peaks: [u32; 2],
    pub marked: u32,
}

/// How far the queue's length has been followed.
struct Gauge<'a, 'p> {
    terms: &'a Terms<'p>,
    data: &'a Packets<'p>,
    tally: &'a mut Tally,
    /// How many of the data packets are known to have come, and their bytes together with those that waited at the start.
    seen: usize,
    come: u32,
}

/// How far the data has got.
struct Progress<'a, 'p> {
    data: &'a Packets<'p>,
    /// That of a full packet, and the bytes of a packet's header.
    full: Transit,
    header: u32,
    /// How many of the new packets have left, and the bytes of all data that has.
    left: usize,
    gone: u32,
    /// While no more than so many of the new packets have come, the queue is too short for a record or a mark.
    quiet: isize,
}

/// Takes the `control` packets of an output that has no data, as far as it is calm, and says how many that is.
#[inline(always)]
pub fn pass_control(port: &mut Port, control: &Packets, terms: &Terms, outbox: &mut Outbox) -> usize {
    control.iter().take_while(|&(time, _, header)| book(port, (header, time), false, terms, outbox)).count()
}

/// Takes an output's `data` of this `class` and its `control` packets, and sends what begins to leave. It stops at the first that is not calm,
/// and says how many of each it has taken.
#[inline(never)]
pub fn run<'p>(
    port: &mut Port,
    (queue, totals, class): (&mut Queue, &mut Totals, u8),
    [data, control]: &[Packets<'p>; 2],
    terms: &Terms<'p>,
    tally: &mut Tally,
    outbox: &mut Outbox,
) -> [usize; 2] {
    let (full, least) = (terms.usual.full.bytes, terms.limits.marking.least().min(tally.known));
    let quiet = match least.checked_sub(port.waiting) {
        Some(room) if room >= data.len() as u32 * full => data.len() as isize,
        Some(room) => (room / full) as isize,
        None => -((port.waiting - least).div_ceil(full) as isize),
    };
    let (mut it, gauge) = (
        Progress {
            data,
            full: terms.usual.full,
            header: terms.network.transport.header,
            left: 0,
            gone: 0,
            quiet,
        },
        &mut Gauge { terms, data, tally, seen: 0, come: port.waiting },
    );
    // Whether data has waited during all of the port's run of control packets.
    let (mut booked, mut taken, mut is_counting) = (0, data.len(), port.waiting > 0);
    loop {
        let (limit, rank) = (control.time_of(booked).unwrap_or(terms.through), control.rank_of(booked));
        if port.free_at <= limit {
            it.send((port, queue, totals), (limit, |nth| data.rank_of(nth) < rank), class, gauge, outbox);
        }
        let Some((time, _, header)) = control.get(booked) else { break };
        let data_waits = (queue.bytes() > 0) | (data.rank_of(it.left) < rank);
        port.control_run = select_unpredictable(data_waits & !is_counting, 0, port.control_run);
        is_counting = data_waits;
        if !book(port, (header, time), data_waits, terms, outbox) {
            taken = (it.left..data.len()).find(|&nth| rank < data.rank_of(nth)).unwrap_or(data.len());
            break;
        }
        booked += 1;
    }
    if it.left < taken {
        port.control_run = select_unpredictable(!is_counting & (queue.bytes() == 0), 0, port.control_run);
        if it.quiet < taken as isize {
            gauge.follow([it.left, taken], Time::MAX, it.gone);
        }
        let kept = data.among(it.left..taken).map(|(_, input, header)| (input, header));
        queue.extend(kept, totals, terms.network.transport.header);
    }
    (port.waiting, port.backlogged) = (queue.bytes(), u8::from(queue.bytes() > 0) << class);
    port.bytes_sent += u64::from(it.gone);
    [taken, booked]
}

impl Progress<'_, '_> {
    /// Sends the data that begins to leave by the time `limit`, at which the link is free. Of the new packets it sends only
    /// those that `have_come` by then.
    #[inline(always)]
    fn send(
        &mut self,
        (port, queue, totals): (&mut Port, &mut Queue, &mut Totals),
        (limit, have_come): (Time, impl Fn(usize) -> bool),
        class: u8,
        gauge: &mut Gauge,
        outbox: &mut Outbox,
    ) {
        let (mut free_at, mut last_bytes, data) = (port.free_at, 0, self.data);
        if queue.bytes() > 0 {
            let (mut count, before) = (0, self.gone);
            for frame in queue.iter() {
                (free_at, last_bytes) = self.depart(port, (frame.header_bytes(), free_at), gauge, outbox);
                count += 1;
                if free_at > limit {
                    break;
                }
            }
            queue.pop_some(count, self.gone - before, totals);
        }
        while free_at <= limit
            && let Some((time, _, header)) = data.get(self.left)
            && have_come(self.left)
        {
            (free_at, last_bytes) = self.depart(port, (header, free_at.max(time)), gauge, outbox);
            self.left += 1;
        }
        if last_bytes > 0 {
            port.note_data(last_bytes, class);
            (port.free_at, port.data_gone_at, port.control_run) = (free_at, free_at, 0);
        }
    }

    /// Sends a data packet from `start` on, and returns when it will have left, and its size.
    #[inline(always)]
    fn depart(
        &mut self,
        port: &Port,
        (header, start): (&Header, Time),
        gauge: &mut Gauge,
        outbox: &mut Outbox,
    ) -> (Time, u32) {
        let may_be_long = self.quiet < self.data.len() as isize
            && self.data.time_of(self.quiet as usize).is_none_or(|time| time < start);
        let is_marked = may_be_long && {
            cold_path();
            gauge.marks(port, self.left, start, self.gone)
        };
        let (bytes, mut transit) = (Frame::read(0, header).payload() + self.header, self.full);
        if bytes != transit.bytes {
            cold_path();
            (transit, self.quiet) =
                (port.transit(bytes, &gauge.terms.usual.full, gauge.terms.network), self.quiet - 1);
        }
        outbox.send(Time(start.0 + transit.flight.0), header, Frame::through_switch(header, is_marked));
        (self.gone, self.quiet) = (self.gone + bytes, self.quiet + 1);
        (Time(start.0 + transit.length.0), bytes)
    }
}

/// Sends a control packet that comes at a `time` when data waits or does not, unless it ends the stretch.
#[inline(always)]
fn book(
    port: &mut Port,
    (header, time): (&Header, Time),
    data_waits: bool,
    terms: &Terms,
    outbox: &mut Outbox,
) -> bool {
    let Terms { usual, network, limits, .. } = *terms;
    let weight = || network.ethernet().switch.control_weight;
    if data_waits
        && is_turn_of_data(port.control_run, port.data_bytes.into(), weight(), network.transport.header)
        || port.control_backlog(time) >= limits.control_backlog
        || Frame::read(0, header).kind() == Kind::Trimmed
    {
        cold_path();
        return false;
    }
    let start = port.free_at.max(time);
    outbox.send(Time(start.0 + usual.ack.flight.0), header, Frame::through_switch(header, false));
    (port.free_at, port.control_run) =
        (Time(start.0 + usual.ack.length.0), port.control_run.saturating_add(1));
    port.bytes_sent += u64::from(usual.ack.bytes);
    true
}

impl Gauge<'_, '_> {
    /// Whether to mark the packet that begins to leave at `start`, after so many of the new packets have `left` and so many bytes are `gone`.
    #[inline(never)]
    fn marks(&mut self, port: &Port, left: usize, start: Time, gone: u32) -> bool {
        self.follow([left, self.data.len()], start, gone);
        let Terms { limits, network, .. } = *self.terms;
        let is_marked = limits.marking.marks(self.come - gone, || port.random(Draw::Mark, start.0, network));
        self.tally.marked += u32::from(is_marked);
        is_marked
    }

    /// Counts those of the new packets up to the `end` that come `before` some time, and find the link busy.
    #[inline(always)]
    fn follow(&mut self, [left, end]: [usize; 2], before: Time, gone: u32) {
        let Self { terms, data, ref mut tally, mut seen, mut come } = *self;
        // Once a new packet has left, all that came before it have gone too.
        if seen < left {
            (seen, come) = (left, gone);
        }
        for (time, _, header) in data.among(seen..end).take_while(|&(time, ..)| time < before) {
            (seen, come) =
                (seen + 1, come + Frame::read(0, header).payload() + terms.network.transport.header);
            if come - gone > tally.known {
                cold_path();
                let peak = &mut tally.peaks[usize::from(time > tally.interval)];
                *peak = (come - gone).max(*peak);
                tally.known = if terms.through <= tally.interval { come - gone } else { 0 };
            }
        }
        (self.seen, self.come) = (seen, come);
    }
}
