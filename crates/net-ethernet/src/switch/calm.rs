//! Taking an output through a *calm* stretch, in which its link is sound, one class has data, and all of that has room. Nearly
//! all are such.
//!
//! Data then leaves in the order in which it came, each packet as soon as it has come and the link is free, and only a control
//! packet that comes before then can delay it. So there is no need to take the two kinds in turn. A packet joins the queue only
//! if it is still there at the end, and the queue's length is worked out only where it may be a record or bring a mark.
//!
//! A control packet that may have to wait or be dropped ends the stretch. It goes to the [output](super::output), like all after it.

use std::hint::{cold_path, select_unpredictable};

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
    /// The bytes of a packet's header.
    pub header: u32,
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

/// How far the queue's length has been followed.
struct Gauge {
    /// How many of the data packets are known to have come, and their bytes together with those that waited at the start.
    seen: usize,
    come: u32,
}

struct Stretch<'a, 'p, S> {
    port: &'a mut Port,
    terms: &'a Terms<'p>,
    data: &'a Packets<'p>,
    send: S,
    /// How many of the `data` have left, and the bytes of all data that has.
    left: usize,
    gone: u32,
    /// Once so many bytes have gone, the rest are too few for a record or a mark.
    watched: u32,
    gauge: &'a mut Gauge,
    tally: &'a mut Tally,
}

/// Takes an output's `data` and `control` packets, and sends what begins to leave. It leaves those from the first that is not calm on,
/// and says whether there is none.
#[inline(always)]
pub fn run<'p>(
    (port, queue, totals): (&mut Port, &mut Queue, &mut Totals),
    [data, control]: &mut [Packets<'p>; 2],
    (terms, tally): (&Terms<'p>, &mut Tally),
    send: impl Send,
) -> bool {
    let at_most = port.waiting + data.len() as u32 * terms.usual.full.bytes;
    let watched = at_most.saturating_sub(terms.limits.marking.least().min(tally.known));
    // Whether data has waited during all of the port's run of control packets.
    let (gauge, mut is_counting) = (&mut Gauge { seen: 0, come: port.waiting }, port.waiting > 0);
    let mut it = Stretch { port, terms, data, send, left: 0, gone: 0, watched, gauge, tally };
    let (mut booked, mut taken) = (0, data.len());
    loop {
        let (limit, rank) = (control.time_of(booked).unwrap_or(terms.through), control.rank_of(booked));
        if at_most > 0 && it.port.free_at <= limit {
            it.send_data((queue, totals), limit, |nth| data.rank_of(nth) < rank);
        }
        let Some((time, _, header)) = control.get(booked) else { break };
        let data_waits = (queue.bytes() > 0) | (data.rank_of(it.left) < rank);
        it.port.control_run = select_unpredictable(data_waits & !is_counting, 0, it.port.control_run);
        is_counting = data_waits;
        if !it.book(header, time, data_waits) {
            cold_path();
            taken = (it.left..data.len()).find(|&nth| rank < data.rank_of(nth)).unwrap_or(data.len());
            break;
        }
        booked += 1;
    }
    let Stretch { port, left, gone, gauge, tally, .. } = it;
    if left < taken {
        port.control_run = select_unpredictable(!is_counting & (queue.bytes() == 0), 0, port.control_run);
        if gone < watched {
            gauge.follow(data, [left, taken], Time::MAX, gone, (terms, tally));
        }
        let kept = data.iter().take(taken).skip(left).map(|(_, input, header)| Frame::read(input, header));
        queue.extend(kept, totals, terms.header);
    }
    (port.waiting, port.backlogged) = (queue.bytes(), u8::from(queue.bytes() > 0) << terms.class);
    port.bytes_sent += u64::from(gone) + booked as u64 * u64::from(terms.usual.ack.bytes);
    data.skip_first(taken);
    control.skip_first(booked);
    control.is_empty()
}

impl<S: Send> Stretch<'_, '_, S> {
    /// Sends the data that begins to leave by the time `limit`, at which the link is free. Of the new packets it sends only
    /// those that `have_come` by then.
    #[inline(always)]
    fn send_data(
        &mut self,
        (queue, totals): (&mut Queue, &mut Totals),
        limit: Time,
        have_come: impl Fn(usize) -> bool,
    ) {
        let (mut free_at, mut last_bytes) = (self.port.free_at, 0);
        if queue.bytes() > 0 {
            let (mut count, before) = (0, self.gone);
            for frame in queue.iter() {
                (free_at, last_bytes) = self.depart(frame.header_bytes(), free_at);
                count += 1;
                if free_at > limit {
                    break;
                }
            }
            queue.pop_some(count, self.gone - before, totals);
        }
        while free_at <= limit
            && let Some((time, _, header)) = self.data.get(self.left)
            && have_come(self.left)
        {
            (free_at, last_bytes) = self.depart(header, free_at.max(time));
            self.left += 1;
        }
        if last_bytes > 0 {
            self.port.note_data(last_bytes, self.terms.class);
            (self.port.free_at, self.port.data_gone_at, self.port.control_run) = (free_at, free_at, 0);
        }
    }

    /// Sends a data packet from `start` on, and returns when it will have left, and its size.
    #[inline(always)]
    fn depart(&mut self, header: &Header, start: Time) -> (Time, u32) {
        let (mut is_marked, terms) = (false, self.terms);
        if self.gone < self.watched {
            cold_path();
            is_marked =
                self.gauge.marks((self.data, self.left), start, self.gone, self.port, (terms, self.tally));
        }
        let bytes = Frame::read(0, header).payload() + terms.header;
        let transit = self.port.transit(bytes, &terms.usual.full, terms.network);
        (self.send)(header, is_marked, start, transit.flight);
        self.gone += bytes;
        (Time(start.0 + transit.length.0), bytes)
    }

    /// Sends a control packet that comes at a `time` when data waits or does not, unless it ends the stretch.
    #[inline(always)]
    fn book(&mut self, header: &Header, time: Time, data_waits: bool) -> bool {
        let (Terms { usual, network, limits, .. }, port) = (self.terms, &mut *self.port);
        let weight = network.ethernet().switch.control_weight;
        if data_waits && is_turn_of_data(port.control_run, port.data_bytes.into(), weight, self.terms.header)
            || port.control_backlog(time) >= limits.control_backlog
            || Frame::read(0, header).kind() == Kind::Trimmed
        {
            return false;
        }
        let start = port.free_at.max(time);
        (self.send)(header, false, start, usual.ack.flight);
        (port.free_at, port.control_run) =
            (Time(start.0 + usual.ack.length.0), port.control_run.saturating_add(1));
        true
    }
}

impl Gauge {
    /// Whether to mark the packet that begins to leave at `start`, after so many of the `data` have `left` and so many bytes are `gone`.
    #[inline(never)]
    fn marks(
        &mut self,
        (data, left): (&Packets, usize),
        start: Time,
        gone: u32,
        port: &Port,
        (terms, tally): (&Terms, &mut Tally),
    ) -> bool {
        self.follow(data, [left, data.len()], start, gone, (terms, tally));
        let is_marked =
            terms.limits.marking.marks(self.come - gone, || port.random(Draw::Mark, start.0, terms.network));
        tally.marked += u32::from(is_marked);
        is_marked
    }

    /// Counts those of the `data` up to the `end` that come `before` some time, and find the link busy.
    #[inline(always)]
    fn follow(
        &mut self,
        data: &Packets,
        [left, end]: [usize; 2],
        before: Time,
        gone: u32,
        (terms, tally): (&Terms, &mut Tally),
    ) {
        // One that has left unseen has found the link free, so all that had come has gone.
        if self.seen < left {
            (self.seen, self.come) = (left, gone);
        }
        while self.seen < end
            && let Some((time, _, header)) = data.get(self.seen).filter(|&(time, ..)| time < before)
        {
            (self.seen, self.come) =
                (self.seen + 1, self.come + Frame::read(0, header).payload() + terms.header);
            if self.come - gone > tally.known {
                cold_path();
                let peak = &mut tally.peaks[usize::from(time > tally.interval)];
                *peak = (self.come - gone).max(*peak);
                tally.known = if terms.through <= tally.interval { self.come - gone } else { 0 };
            }
        }
    }
}
