//! Taking an output through a *calm* stretch, in which its link is sound, one class has data, and all of that has room. Nearly
//! all are such.
//!
//! Data then leaves in the order in which it came, each packet as soon as it has come and the link is free, and only a control
//! packet that comes before then can delay it. So there is no need to take the two kinds in turn. A packet joins the queue only
//! if it is still there at the end, and the queue's length is worked out only where it may be a record or bring a mark.
//!
//! A control packet that may have to wait or be dropped ends the stretch. It goes to the [output](super::output), like all after it.

use std::hint::{cold_path, select_unpredictable};

use warpsim_model::{Batch, Header, Time, Track};
use warpsim_net_design::Network;
use warpsim_net_design::switch::Limits;
use warpsim_net_design::transit::{Transit, UsualTransits};
use warpsim_net_design::wire::frame::{Frame, Kind};

use super::control::is_turn_of_data;
use super::queues::{Queue, Totals};
use super::records::SHORT_QUEUE;
use crate::port::{Draw, Port};
use crate::slices::foresight::Onward;

/// What applies to the outputs that have one kind of link, in one call.
#[derive(Clone, Copy)]
pub struct Terms<'a> {
    pub through: Time,
    pub limits: &'a Limits,
    pub usual: &'a UsualTransits,
    /// That of a full packet, and the bytes of a packet's header.
    pub full: Transit,
    pub header: u32,
    pub network: &'a Network,
}

/// Follows the length of one queue after another, where that matters.
pub struct Gauge<'a> {
    terms: Terms<'a>,
    /// The last time of the interval of the time series in which the call begins.
    interval: Time,
    /// A queue of so many bytes is no record of that interval.
    longest: u32,
    /// The most bytes above that which have waited at any output, in that interval and in the next.
    pub peaks: [u32; 2],
    /// How many packets it has marked since this was last taken.
    pub marked: u32,
    /// How many of the output's new packets are known to have come, and their bytes together with those that waited at the start.
    seen: usize,
    come: u32,
}

/// An output's link, for one stretch.
pub struct Link<'a> {
    pub port: &'a mut Port,
    pub batch: Batch<'a>,
    pub onward: Onward<'a>,
}

/// How far the data has got.
struct Progress<'a> {
    data: Track<'a>,
    /// How many of the new packets have left, and the bytes of all data that has.
    left: usize,
    gone: u32,
    /// While no more than so many of the new packets have come, the queue is too short for a record or a mark.
    quiet: isize,
}

impl Link<'_> {
    /// Takes the `control` packets of an output that has no data, as far as it is calm, and says how many that is.
    #[inline(always)]
    pub fn pass_control(&mut self, control: Track, terms: &Terms) -> usize {
        let mut booked = 0;
        while let Some((time, _, header)) = control.get(booked)
            && self.book(header, time, false, terms)
        {
            booked += 1;
        }
        booked
    }

    /// Takes an output's `data` of this `class` and its `control` packets, and sends what begins to leave. It stops at the first that is
    /// not calm, and says how many of each it has taken.
    #[inline(always)]
    pub fn run(
        &mut self,
        (queue, totals, class): (&mut Queue, &mut Totals, u8),
        [data, control]: [Track; 2],
        terms: &Terms,
        gauge: &mut Gauge,
    ) -> [usize; 2] {
        let it = &mut Progress { data, left: 0, gone: 0, quiet: gauge.begin(self.port, data.len(), terms) };
        // Whether data has waited during all of the port's run of control packets.
        let (mut booked, mut taken, mut is_counting) = (0, data.len(), self.port.waiting > 0);
        loop {
            let (limit, rank) = (control.time_of(booked).unwrap_or(terms.through), control.rank_of(booked));
            if self.port.free_at <= limit {
                self.send_data(
                    it,
                    (queue, totals, class),
                    (limit, |nth| data.rank_of(nth) < rank),
                    terms,
                    gauge,
                );
            }
            let Some((time, _, header)) = control.get(booked) else { break };
            let data_waits = (queue.bytes() > 0) | (data.rank_of(it.left) < rank);
            self.port.control_run = select_unpredictable(data_waits & !is_counting, 0, self.port.control_run);
            is_counting = data_waits;
            if !self.book(header, time, data_waits, terms) {
                taken = (it.left..data.len()).find(|&nth| rank < data.rank_of(nth)).unwrap_or(data.len());
                break;
            }
            booked += 1;
        }
        let port = &mut *self.port;
        if it.left < taken {
            port.control_run = select_unpredictable(!is_counting & (queue.bytes() == 0), 0, port.control_run);
            if it.quiet < taken as isize {
                cold_path();
                gauge.follow(port, (data.among(0..taken), it.left), Time::MAX, it.gone);
            }
            queue.extend(data.among(it.left..taken), totals, terms.header);
        }
        (port.waiting, port.backlogged) = (queue.bytes(), u8::from(queue.bytes() > 0) << class);
        port.bytes_sent += u64::from(it.gone);
        [taken, booked]
    }

    /// Sends the data that begins to leave by the time `limit`, at which the link is free. Of the new packets it sends only
    /// those that `have_come` by then.
    #[inline(always)]
    fn send_data(
        &mut self,
        it: &mut Progress,
        (queue, totals, class): (&mut Queue, &mut Totals, u8),
        (limit, have_come): (Time, impl Fn(usize) -> bool),
        terms: &Terms,
        gauge: &mut Gauge,
    ) {
        let (mut free_at, mut last_bytes) = (self.port.free_at, 0);
        if queue.bytes() > 0 {
            let (mut count, before) = (0, it.gone);
            for frame in queue.iter() {
                (free_at, last_bytes) = self.depart(it, frame.header_bytes(), free_at, terms, gauge);
                count += 1;
                if free_at > limit {
                    break;
                }
            }
            queue.pop_some(count, it.gone - before, totals);
        }
        while free_at <= limit
            && let Some((time, _, header)) = it.data.get(it.left)
            && have_come(it.left)
        {
            (free_at, last_bytes) = self.depart(it, header, free_at.max(time), terms, gauge);
            it.left += 1;
        }
        if last_bytes > 0 {
            self.port.note_data(last_bytes, class);
            (self.port.free_at, self.port.data_gone_at, self.port.control_run) = (free_at, free_at, 0);
        }
    }

    /// Sends a data packet from `start` on, and returns when it will have left, and its size.
    #[inline(always)]
    fn depart(
        &mut self,
        it: &mut Progress,
        header: &Header,
        start: Time,
        terms: &Terms,
        gauge: &mut Gauge,
    ) -> (Time, u32) {
        let may_be_long = it.quiet < it.data.len() as isize
            && it.data.time_of(it.quiet as usize).is_none_or(|time| time < start);
        let is_marked = may_be_long && {
            cold_path();
            gauge.marks(self.port, (it.data, it.left), start, it.gone)
        };
        let (bytes, mut transit) = (Frame::read(0, header).payload() + terms.header, terms.full);
        if bytes != transit.bytes {
            cold_path();
            (transit, it.quiet) = (self.port.transit(bytes, &terms.usual.full, terms.network), it.quiet - 1);
        }
        self.send(header, is_marked, Time(start.0 + transit.flight.0), terms);
        (it.gone, it.quiet) = (it.gone + bytes, it.quiet + 1);
        (Time(start.0 + transit.length.0), bytes)
    }

    /// Sends a control packet that comes at a `time` when data waits or does not, unless it ends the stretch.
    #[inline(always)]
    fn book(&mut self, header: &Header, time: Time, data_waits: bool, terms: &Terms) -> bool {
        let (Terms { usual, network, limits, .. }, port) = (*terms, &mut *self.port);
        if data_waits && is_turn_of_data(port.control_run, port.data_bytes.into(), network.ethernet())
            || port.control_backlog(time) >= limits.control_backlog
            || Frame::read(0, header).kind() == Kind::Trimmed
        {
            cold_path();
            return false;
        }
        let start = port.free_at.max(time);
        (port.free_at, port.control_run) =
            (Time(start.0 + usual.ack.length.0), port.control_run.saturating_add(1));
        port.bytes_sent += u64::from(usual.ack.bytes);
        self.send(header, false, Time(start.0 + usual.ack.flight.0), terms);
        true
    }

    /// Has a frame come to the far end at this `time`.
    #[inline(always)]
    fn send(&mut self, header: &Header, is_marked: bool, time: Time, terms: &Terms) {
        let (through_switch, onward) = (Frame::through_switch(header, is_marked), self.onward);
        self.batch.send(
            time,
            header,
            #[inline(always)]
            |copy| {
                through_switch(copy);
                onward.slice_for(header, copy, time, terms.network)
            },
        );
    }
}

impl<'a> Gauge<'a> {
    /// For a call that begins in the interval that ends at this time, and whose `longest` queue so far has so many bytes.
    #[inline(always)]
    pub fn new(terms: Terms<'a>, interval: Time, longest: u32) -> Self {
        let longest = if terms.through <= interval { longest } else { 0 };
        Self { terms, interval, longest, peaks: [0; 2], marked: 0, seen: 0, come: 0 }
    }

    /// Turns to an output that gets so many `new` packets, and says how many of those can come while it is [quiet](Progress::quiet).
    #[inline(always)]
    fn begin(&mut self, port: &Port, new: usize, terms: &Terms) -> isize {
        (self.seen, self.come) = (0, port.waiting);
        let (full, least) =
            (terms.full.bytes, terms.limits.marking.least().min(self.longest).min(port.peak_queue));
        if port.waiting + new as u32 * full <= least {
            return new as isize;
        }
        let quotient = (port.waiting.abs_diff(least) / full) as isize;
        select_unpredictable(port.waiting <= least, quotient, -quotient - 1)
    }

    /// Whether to mark the packet that begins to leave at `start`, after so many of the new `data` have left and so many bytes are `gone`.
    #[inline(never)]
    fn marks(&mut self, port: &mut Port, data: (Track, usize), start: Time, gone: u32) -> bool {
        self.follow(port, data, start, gone);
        if self.come - gone > SHORT_QUEUE * self.terms.full.bytes {
            self.note(self.come - gone, start);
        }
        let Terms { limits, network, .. } = self.terms;
        let is_marked = limits.marking.marks(self.come - gone, || port.random(Draw::Mark, start.0, network));
        self.marked += u32::from(is_marked);
        is_marked
    }

    /// Counts those of the new `data` that come `before` some time, and find the link busy.
    #[inline]
    fn follow(&mut self, port: &mut Port, (data, left): (Track, usize), before: Time, gone: u32) {
        // Once a new packet has left, all that came before it have gone too.
        let (mut seen, mut come) = if self.seen < left { (left, gone) } else { (self.seen, self.come) };
        while let Some((time, _, header)) = data.get(seen).filter(|&(time, ..)| time < before) {
            (seen, come) = (seen + 1, come + Frame::read(0, header).payload() + self.terms.header);
            port.peak_queue = port.peak_queue.max(come - gone);
            self.note(come - gone, time);
        }
        (self.seen, self.come) = (seen, come);
    }

    /// Notes that so many `bytes` wait at some `time`.
    #[inline(always)]
    fn note(&mut self, bytes: u32, time: Time) {
        if bytes > self.longest {
            cold_path();
            let peak = &mut self.peaks[usize::from(time > self.interval)];
            *peak = bytes.max(*peak);
            self.longest = if self.terms.through <= self.interval { bytes } else { 0 };
        }
    }
}
