//! Taking an output through a *calm* stretch, in which its link is sound, one class has data, and all of that has room. Nearly
//! all are such.
//!
//! Data then leaves in the order in which it came, each packet as soon as it has come and the link is free, and only a control
//! packet that comes before then can delay it. So there is no need to take the two kinds in turn. A packet joins the queue only
//! if it is still there at the end, and the queue's length is worked out only where it may be a record or bring a mark.
//!
//! A control packet that may have to wait or be dropped ends the stretch. It goes to the [output](super::output), like all after it.

use std::hint::cold_path;

use warpsim_model::{Header, Packets, Time};
use warpsim_net_design::Network;
use warpsim_net_design::switch::Limits;
use warpsim_net_design::transit::UsualTransits;
use warpsim_net_design::wire::frame::{Frame, Kind};

use super::control::is_turn_of_data;
use super::queues::{Queue, Totals};
use crate::port::{Draw, Port};

/// What applies to an output.
pub struct Terms<'a> {
    pub class: u8,
    pub through: Time,
    pub limits: &'a Limits,
    pub usual: &'a UsualTransits,
    pub network: &'a Network,
    pub tally: Tally,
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

/// Puts a frame on the link, given its header, whether it is to be marked, when it begins to leave, and how long it then takes
/// to arrive.
pub trait Send: FnMut(&Header, bool, Time, Time) {}

impl<F: FnMut(&Header, bool, Time, Time)> Send for F {}

struct Stretch<'a, 'p, S> {
    port: &'a mut Port,
    terms: &'a mut Terms<'p>,
    data: &'a Packets<'p>,
    control: &'a Packets<'p>,
    send: S,
    free_at: Time,
    /// How many of the `data` have left, and how many are known to have come. How many of the `control` packets have left.
    left: usize,
    seen: usize,
    booked: usize,
    /// No data may begin to leave from this time on, until the next control packet or the stretch's end is seen to.
    limit: Time,
    /// The bytes that have been seen to come and have not left; and those of all that has not left, if all of the `data` are full.
    waiting: u32,
    at_most: u32,
    /// While no more than this waits, it need not be known how much does.
    quiet: u32,
    /// Whether data has waited during all of the port's run of control packets.
    is_counting: bool,
}

/// Why a packet has not left.
#[derive(PartialEq)]
enum Stop {
    Through,
    NotCalm,
}

/// Takes an output's `data` and `control` packets, and sends what begins to leave. It leaves those from the first that is not calm on.
#[inline(never)]
pub fn run<'p>(
    (port, queue, totals): (&mut Port, &mut Queue, &mut Totals),
    [data, control]: &mut [Packets<'p>; 2],
    terms: &mut Terms<'p>,
    send: impl Send,
) -> bool {
    let at_most = port.waiting + data.len() as u32 * terms.usual.full.bytes;
    let (free_at, waiting, quiet) =
        (port.free_at, port.waiting, terms.limits.marking.least().min(terms.tally.known));
    let (left, seen, booked, limit, is_counting) = (0, 0, 0, Time::ZERO, waiting > 0);
    let mut it = Stretch {
        port,
        terms,
        data,
        control,
        send,
        free_at,
        left,
        seen,
        booked,
        limit,
        waiting,
        at_most,
        quiet,
        is_counting,
    };
    it.look_at_control();
    let stop = it.send_all(queue, totals).err();
    let is_calm = stop != Some(Stop::NotCalm);
    let taken = if is_calm {
        data.len()
    } else {
        (it.left..data.len()).find(|&nth| control.precedes(it.booked, data, nth)).unwrap_or(data.len())
    };
    if it.left < taken {
        it.keep(taken, queue, totals);
    }
    let Stretch { port, terms, free_at, booked, at_most: rest, .. } = it;
    (port.free_at, port.waiting, port.backlogged) =
        (free_at, queue.bytes(), u8::from(queue.bytes() > 0) << terms.class);
    port.bytes_sent += u64::from(at_most - rest) + booked as u64 * u64::from(terms.usual.ack.bytes);
    data.skip_first(taken);
    control.skip_first(booked);
    is_calm
}

impl<S: Send> Stretch<'_, '_, S> {
    #[inline(always)]
    fn send_all(&mut self, queue: &mut Queue, totals: &mut Totals) -> Result<(), Stop> {
        while queue.bytes() > 0 {
            let bytes = self.depart(queue.first().header_bytes(), None)?;
            queue.pop(bytes, totals);
            self.waiting = self.waiting.wrapping_sub(bytes);
        }
        while let Some((time, _, header)) = self.data.get(self.left) {
            let bytes = self.depart(header, Some(time))?;
            self.left += 1;
            // One that has not been seen has found the link free, or else nothing more need be seen.
            self.waiting = self.waiting.saturating_sub(bytes);
            self.seen = self.seen.max(self.left);
        }
        while self.booked < self.control.len() {
            self.book(false)?;
        }
        Ok(())
    }

    /// Sends the first data packet, which comes at this `time` unless it is in the queue, and returns its size.
    #[inline(always)]
    fn depart(&mut self, header: &Header, time: Option<Time>) -> Result<u32, Stop> {
        let start = loop {
            let start = time.map_or(self.free_at, |time| self.free_at.max(time));
            if start < self.limit {
                break start;
            } else if self.booked == self.control.len() {
                return Err(Stop::Through);
            }
            let next = self.limit;
            let has_come = time.is_none_or(|time| {
                time < next || time == next && !self.control.precedes(self.booked, self.data, self.left)
            });
            if has_come && start == next {
                break start;
            }
            self.book(has_come)?;
        };
        let Terms { usual, network, limits, .. } = *self.terms;
        let mut is_marked = false;
        if self.at_most > self.quiet {
            self.see_before(start);
            is_marked = limits.marking.marks(self.waiting, || self.port.random(Draw::Mark, start.0, network));
            if is_marked {
                self.terms.tally.marked += 1;
            }
        }
        let bytes = Frame::read(0, header).payload() + network.transport.header;
        let transit = self.port.transit(bytes, &usual.full, network);
        (self.send)(header, is_marked, start, transit.flight);
        (self.free_at, self.at_most) = (Time(start.0 + transit.length.0), self.at_most - bytes);
        self.port.note_data(bytes, self.terms.class);
        (self.port.data_gone_at, self.port.control_run) = (self.free_at, 0);
        Ok(bytes)
    }

    /// Counts the data that comes before some time, and finds the link busy.
    #[inline(always)]
    fn see_before(&mut self, end: Time) {
        while self.data.time_of(self.seen).is_some_and(|time| time < end) {
            self.see_next();
        }
    }

    #[inline(always)]
    fn see_next(&mut self) {
        let Some((time, _, header)) = self.data.get(self.seen) else { return };
        (self.seen, self.waiting) = (
            self.seen + 1,
            self.waiting + Frame::read(0, header).payload() + self.terms.network.transport.header,
        );
        if self.waiting > self.terms.tally.known {
            cold_path();
            let Terms { tally, through, .. } = self.terms;
            let peak = &mut tally.peaks[usize::from(time > tally.interval)];
            *peak = self.waiting.max(*peak);
            tally.known = if *through <= tally.interval { self.waiting } else { 0 };
        }
    }

    /// Sends the next control packet, at a time when data waits or does not.
    #[inline(always)]
    fn book(&mut self, data_waits: bool) -> Result<(), Stop> {
        let (time, _, header) = self.control.get(self.booked).ok_or(Stop::Through)?;
        let (Terms { usual, network, limits, .. }, port) = (&*self.terms, &mut *self.port);
        if data_waits && !self.is_counting {
            port.control_run = 0;
        }
        self.is_counting = data_waits;
        let weight = network.ethernet().switch.control_weight;
        if data_waits
            && is_turn_of_data(port.control_run, port.data_bytes.into(), weight, network.transport.header)
            || self.free_at.saturating_sub(port.data_gone_at.max(time)) >= limits.control_backlog
            || Frame::read(0, header).kind() == Kind::Trimmed
        {
            cold_path();
            return Err(Stop::NotCalm);
        }
        let start = self.free_at.max(time);
        (self.send)(header, false, start, usual.ack.flight);
        (self.free_at, port.control_run) =
            (Time(start.0 + usual.ack.length.0), port.control_run.saturating_add(1));
        self.booked += 1;
        self.look_at_control();
        Ok(())
    }

    #[inline(always)]
    fn look_at_control(&mut self) {
        self.limit = self.control.time_of(self.booked).unwrap_or(Time(self.terms.through.0 + 1));
    }

    /// Puts the data that has not left, up to the `end`, in the queue.
    #[inline(always)]
    fn keep(&mut self, end: usize, queue: &mut Queue, totals: &mut Totals) {
        if !self.is_counting && queue.bytes() == 0 {
            self.port.control_run = 0;
        }
        while self.at_most > self.quiet && self.seen < end {
            self.see_next();
        }
        for (_, input, header) in (self.left..end).filter_map(|nth| self.data.get(nth)) {
            let frame = Frame::read(input, header);
            queue.push(&frame, frame.payload() + self.terms.network.transport.header, totals);
        }
    }
}
