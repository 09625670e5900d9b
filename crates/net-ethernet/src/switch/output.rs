//! One output of a switch: all that happens to a frame there, as far as it concerns no other port.

use std::hint::select_unpredictable;

use warpsim_model::{Packet, Random, Time, Track};
use warpsim_net_base::ids::PortId;
use warpsim_net_design::Network;
use warpsim_net_design::switch::Limits;
use warpsim_net_design::transit::UsualTransits;
use warpsim_net_design::wire::frame::{Flag, Frame, Kind};
use warpsim_net_design::wire::signal::Loss;
use warpsim_net_device::link_layer::link_end::Far;
use warpsim_net_figures::observation::{Observation, Rival};
use warpsim_net_topology::topology::slicing::Slicing;
use zerocopy::FromZeros;

use super::Switch;
use super::control::ControlQueues;
use super::queues::{Queue, Totals};
use super::records::{Records, SHORT_QUEUE};
use crate::model::Context;
use crate::port::{Draw, Port, report_loss};

/// Its parts of the switch and of the design, which are looked up once.
pub struct Output<'a> {
    id: PortId,
    /// Those of its switch.
    input_bits: &'a Option<u8>,
    pub port: &'a mut Port,
    /// By class.
    queues: &'a mut [Queue],
    totals: &'a mut Totals,
    control: &'a mut ControlQueues,
    records: &'a mut Records,
    limits: &'a Limits,
    usual: &'a UsualTransits,
    network: &'a Network,
}

/// A data packet that has left its queue.
pub struct Departure {
    pub input: PortId,
    pub class: u8,
    pub bytes: u32,
}

impl Switch {
    #[inline(always)]
    pub(super) fn output<'a>(&'a mut self, id: PortId, network: &'a Network) -> Output<'a> {
        let Self { ports, queues, control, records, input_bits, .. } = self;
        let (port, (queues, totals)) = (&mut ports[id.index()], queues.of_output(id));
        let (limits, usual) = (network.ethernet().switch.limits(port.link), port.usual(network));
        Output { id, input_bits, port, queues, totals, control, records, limits, usual, network }
    }
}

impl Output<'_> {
    /// Takes some data and control packets, each in order, and sends what begins to leave up to the time `through`.
    #[inline(never)]
    pub fn advance(mut self, mut frames: [Track; 2], through: Time, cx: &mut Context) {
        let frame = &mut Frame::new_zeroed();
        while let Some((time, port, header)) = take_first(&mut frames) {
            self.take(frame.refill((port, header)), time, cx);
        }
        self.advance_to(through, cx);
    }

    /// The same with no packets.
    #[inline(always)]
    pub fn advance_to(mut self, through: Time, cx: &mut Context) {
        self.depart_through(through, cx);
        self.queues.iter_mut().for_each(Queue::release_spare);
    }

    /// Takes any frame that comes at this `time`, at a switch whose queues have buffers of their own.
    #[inline(always)]
    pub fn take(&mut self, frame: &Frame, time: Time, cx: &mut Context) {
        self.depart_through(time, cx);
        cx.set_time(time);
        if !self.pass(frame, cx) {
            self.admit(frame, self.private_room(frame, time), cx);
        }
    }

    /// Takes a control packet, or a data packet that can leave at once. Returns false for any other.
    #[inline(always)]
    pub fn pass(&mut self, frame: &Frame, cx: &mut Context) -> bool {
        if frame.kind() != Kind::Data {
            self.control.send(frame, (self.id, self.port), (self.limits, self.usual), self.network, cx);
        } else if self.port.free_at <= cx.now() && !self.port.is_paused(frame.class()) {
            if self.network.transport.has_telemetry {
                self.reborrow().add_telemetry(cx.now(), *frame, cx);
            }
            self.port.send_data_from::<false>(cx.now(), frame, self.usual, self.network, cx);
        } else {
            return false;
        }
        true
    }

    /// The bytes that are free in a data packet's queue, if that has a buffer of its own.
    #[inline(always)]
    pub fn private_room(&self, frame: &Frame, now: Time) -> u32 {
        let class = frame.class();
        let taken = self.queues[usize::from(class)].bytes() + self.port.leaving_bytes_of(class, now);
        self.limits.queue.saturating_sub(taken)
    }

    /// Takes a data packet that must wait, and for which there is so much `room`.
    #[inline(always)]
    pub fn admit(&mut self, frame: &Frame, room: u32, cx: &mut Context) {
        let (class, bytes, port) = (frame.class(), self.bytes_of(frame), &mut *self.port);
        if bytes > room {
            return self.reborrow().overflow(frame, room, cx);
        }
        // Control packets count against their weight only while data waits.
        port.control_run = select_unpredictable(port.waiting > 0, port.control_run, 0);
        port.backlogged |= 1 << class;
        self.records.report_paused((self.id, port), cx);
        port.waiting += bytes;
        let waiting = port.waiting;
        port.peak_queue = port.peak_queue.max(waiting);
        self.queues[usize::from(class)].push(frame, bytes, self.totals);
        self.records.report_queue(waiting, self.network, cx);
        if self.limits.marking_on_arrival.may_mark(waiting) {
            self.reborrow().mark_newcomer(frame, cx.now());
        }
    }

    /// It may mark the packet that has just joined its queue.
    #[cold]
    #[inline(never)]
    fn mark_newcomer(self, frame: &Frame, now: Time) {
        let class = usize::from(frame.class());
        if self
            .limits
            .marking_on_arrival
            .marks(self.queues[class].bytes(), || self.random(Draw::Mark, frame, now))
        {
            self.queues[class].mark_last();
            self.records.counters_mut(self.id).marked += 1;
        }
    }

    /// For a frame that arrives `now`.
    fn random(&self, draw: Draw, frame: &Frame, now: Time) -> Random {
        let input = self.input_bits.map_or(frame.input, |bits| Slicing::split(frame.input, bits.into())[1]);
        self.port.random(draw, now.0.rotate_left(u16::BITS) ^ u64::from(input.0), self.network)
    }

    /// Drops or trims a packet for which there is too little `room`, or the one before it.
    #[cold]
    #[inline(never)]
    fn overflow(self, frame: &Frame, room: u32, cx: &mut Context) {
        let (network, bytes, mut victim) = (self.network, self.bytes_of(frame), *frame);
        let last = self.queues[usize::from(frame.class())].last().map(|last| (*last, self.bytes_of(last)));
        let mut coin = self.random(Draw::Victim, frame, cx.now());
        let (design, port) = (&network.ethernet().switch, self.port);
        // If it were always the newcomer, a sender whose packets come just as room is made would never lose one.
        // Under PFC it is the newcomer's input that is full, and not the queue.
        if !design.is_lossless()
            && let Some((last, last_bytes)) = last.filter(|(_, last_bytes)| bytes <= room + last_bytes)
            && coin.chance(0.5)
        {
            let queue = &mut self.queues[usize::from(frame.class())];
            queue.evict_last(last_bytes, self.totals);
            queue.push(frame, bytes, self.totals);
            (victim, port.waiting) = (last, port.waiting - last_bytes + bytes);
        }
        if !design.trims {
            self.records.counters_mut(self.id).dropped += 1;
            return port.tail_drop(&victim, network, cx);
        }
        report_loss(&victim, Loss::Congestion, network, cx);
        let behind = if design.scheduler.is_none() && port.data_class > victim.class() {
            Rival::HigherClass(port.data_class)
        } else if !self.control.is_empty_at(self.id)
            || port.control_backlog(cx.now()) > self.usual.full.length
        {
            Rival::Control
        } else {
            Rival::Data
        };
        cx.observe(Observation::Overflowed { class: victim.class(), behind });
        victim.trim();
        victim.set(Flag::TrimmedAtLastHop, port.far == Far::Endpoint);
        self.records.counters_mut(self.id).trimmed += 1;
        self.control.send(&victim, (self.id, port), (self.limits, self.usual), network, cx);
    }

    /// Sends the packets that begin to leave by some `time`, at a switch that charges no input for them.
    #[inline(always)]
    pub fn depart_through(&mut self, time: Time, cx: &mut Context) {
        while let Some(start) = self.port.departure().filter(|&start| start <= time) {
            cx.set_time(start);
            self.send_next(cx);
        }
    }

    /// Sends the packet whose turn it is, if there is one. The link must be free.
    #[inline(always)]
    pub fn send_next(&mut self, cx: &mut Context) -> Option<Departure> {
        let (mut class, start) = (self.port.next_class()?, cx.now());
        if let Some(scheduler) = self.network.ethernet().switch.scheduler.as_deref() {
            let (ready, header) = (self.port.backlogged & !self.port.paused, self.network.transport.header);
            class = self.totals.schedule(scheduler, (self.id, self.queues), (start, ready), header);
        }
        let (network, port) = (self.network, &mut *self.port);
        let queue = &mut self.queues[usize::from(class)];
        let (queued, frame) = (queue.bytes(), queue.first_mut());
        let (input, bytes) = (frame.input, self.usual.data_bytes::<false>(frame, network.transport.header));
        self.records.report_paused((self.id, port), cx);
        if port.waiting > SHORT_QUEUE * self.usual.full.bytes {
            self.records.report_queue(port.waiting, network, cx);
        }
        port.waiting -= bytes;
        port.backlogged ^= u8::from(queued == bytes) << class;
        if self.limits.marking.marks(queued, || port.random(Draw::Mark, start.0, network)) {
            frame.set(Flag::Marked, true);
            self.records.counters_mut(self.id).marked += 1;
        }
        if network.transport.has_telemetry {
            let frame = *frame;
            self.reborrow().add_telemetry(start, frame, cx);
        }
        let (port, queue) = (&mut *self.port, &mut self.queues[usize::from(class)]);
        port.send_data_from::<false>(start, queue.first(), self.usual, network, cx);
        queue.pop(bytes, self.totals);
        self.control.after_data(self.id, port, network, cx);
        Some(Departure { input, class, bytes })
    }

    /// Where priority is strict, what lower classes use of the link is free for a packet's own.
    #[cold]
    #[inline(never)]
    fn add_telemetry(self, start: Time, frame: Frame, cx: &mut Context) {
        let is_strict = self.network.ethernet().switch.scheduler.is_none();
        let class = if is_strict { frame.class() } else { 0 };
        let lower_waiting = self.queues[..class.into()].iter().map(Queue::bytes).sum();
        let lower_sent = self.records.count_sent(self.id, class, self.bytes_of(&frame));
        if !frame.has(Flag::Retransmitted) {
            self.port.add_telemetry((start, &frame), [lower_sent, lower_waiting], self.network, cx);
        }
    }

    #[inline(always)]
    fn bytes_of(&self, data: &Frame) -> u32 {
        self.usual.data_bytes::<false>(data, self.network.transport.header)
    }

    /// A copy for a function that is out of line. The original can then stay in registers.
    #[inline(always)]
    fn reborrow(&mut self) -> Output<'_> {
        let Self { port, queues, totals, control, records, .. } = self;
        Output {
            port,
            queues,
            totals,
            control,
            records,
            id: self.id,
            input_bits: self.input_bits,
            limits: self.limits,
            usual: self.usual,
            network: self.network,
        }
    }
}

/// The earlier of the first of each of a lane's tracks.
#[inline(always)]
pub fn take_first<'a>([one, other]: &mut [Track<'a>; 2]) -> Option<Packet<'a>> {
    if one.rank_of(0) < other.rank_of(0) { one.next() } else { other.next() }
}
