//! The data that waits for one output of a switch, in one class.

use std::fmt;

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time, Track, prefetch_at};
use warpsim_net_base::ids::PortId;
use warpsim_net_base::state::AnyState;
use warpsim_net_design::scheduling::{AnyScheduler, Backlog, Waiting};
use warpsim_net_design::wire::frame::{Flag, Frame};

use super::ring::Ring;
use crate::port::Port;

/// All of a switch's queues.
#[derive(Serialize, Deserialize, Portable)]
pub struct Queues {
    /// By output, and then by class.
    queues: Vec<Queue>,
    classes: u32,
    pub totals: Totals,
}

#[derive(Serialize, Deserialize, Portable)]
pub struct Totals {
    pub bytes: u64,
    /// What a scheduler remembers of each output, if there is one.
    schedules: Vec<AnyState>,
}

impl Totals {
    /// Has the `scheduler` pick one of the `ready` classes, which are bits, among an `output`'s queues.
    #[inline(never)]
    pub fn schedule(
        &mut self,
        scheduler: &dyn AnyScheduler,
        (output, queues): (PortId, &[Queue]),
        (now, ready): (Time, u8),
        header: u32,
    ) -> u8 {
        let backlog = |class| {
            let queue = &queues[usize::from(class)];
            Backlog { bytes: queue.bytes, first_bytes: queue.first().payload() + header }
        };
        scheduler.choose(&mut self.schedules[output.index()], &Waiting::new(now, ready, &backlog))
    }
}

#[derive(Clone, Default, Serialize, Deserialize, Portable)]
pub struct Queue {
    frames: Ring,
    bytes: u32,
}

impl Queues {
    pub fn new(ports: usize, classes: u8, scheduler: Option<&dyn AnyScheduler>) -> Self {
        let schedules = scheduler.iter().flat_map(|it| (0..ports).map(|_| it.start())).collect();
        let queues = vec![Queue::default(); ports * usize::from(classes)];
        Self { queues, classes: classes.into(), totals: Totals { bytes: 0, schedules } }
    }

    #[inline(always)]
    pub fn get(&self, output: PortId, class: u8) -> &Queue {
        &self.queues[output.index() * self.classes as usize + usize::from(class)]
    }

    /// An output's queues by class, and the totals that they count in.
    #[inline(always)]
    pub fn of_output(&mut self, output: PortId) -> (&mut [Queue], &mut Totals) {
        let (first, classes) = (output.index() * self.classes as usize, self.classes as usize);
        (&mut self.queues[first..first + classes], &mut self.totals)
    }

    /// Prefetches the queue that an output sends from next, if any.
    #[inline(always)]
    pub fn prefetch_next(&self, output: PortId, ports: &[Port]) {
        if let Some(class) = ports[output.index()].next_class() {
            self.get(output, class).prefetch();
        }
    }

    /// Brings all but the packets into the cache.
    pub fn warm_up(&self) {
        warpsim_model::touch(&self.queues);
    }

    /// The same for the first so many `outputs`, without waiting for them.
    #[inline(always)]
    pub fn prefetch(&self, outputs: usize) {
        let (start, bytes) = (self.queues.as_ptr(), outputs * self.classes as usize * size_of::<Queue>());
        (0..bytes + 63).step_by(64).for_each(|offset| prefetch_at(start.wrapping_byte_add(offset)));
    }

    /// Each packet, with the output that it waits for.
    pub fn iter(&self) -> impl Iterator<Item = (PortId, &Frame)> {
        (0..).zip(&self.queues).flat_map(|(place, queue): (u32, _)| {
            std::iter::repeat(PortId((place / self.classes) as u16)).zip(queue.frames.iter())
        })
    }
}

impl Queue {
    #[inline(always)]
    pub fn bytes(&self) -> u32 {
        self.bytes
    }

    /// Adds a packet of so many `bytes`.
    #[inline(always)]
    pub fn push(&mut self, frame: &Frame, bytes: u32, totals: &mut Totals) {
        self.bytes += bytes;
        totals.bytes += u64::from(bytes);
        self.frames.push(frame);
    }

    /// Adds some packets, each of which has a `header` of so many bytes.
    #[inline(always)]
    pub fn extend(&mut self, frames: Track, totals: &mut Totals, header: u32) {
        let bytes = header * frames.len() as u32 + self.frames.extend(frames);
        self.bytes += bytes;
        totals.bytes += u64::from(bytes);
    }

    /// How many packets it has.
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.frames.len() as usize
    }

    /// Frees the memory of one that is empty.
    pub fn release(&mut self) {
        self.frames = Ring::default();
    }

    #[inline(always)]
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Frame> {
        self.frames.iter()
    }

    /// Removes the first so many packets, which have so many `bytes` together.
    #[inline(always)]
    pub fn pop_some(&mut self, count: u32, bytes: u32, totals: &mut Totals) {
        self.frames.remove_some(count);
        self.bytes -= bytes;
        totals.bytes -= u64::from(bytes);
    }

    /// Of a queue that has a packet.
    #[inline(always)]
    pub fn first(&self) -> &Frame {
        self.frames.first()
    }

    #[inline(always)]
    pub fn first_mut(&mut self) -> &mut Frame {
        self.frames.first_mut()
    }

    /// Removes the first packet, which has so many `bytes`.
    #[inline(always)]
    pub fn pop(&mut self, bytes: u32, totals: &mut Totals) {
        self.frames.remove_first();
        self.bytes -= bytes;
        totals.bytes -= u64::from(bytes);
    }

    /// How many packets it has.
    pub fn packets(&self) -> usize {
        self.frames.len() as usize
    }

    pub fn last(&self) -> Option<&Frame> {
        (self.bytes > 0).then(|| self.frames.last())
    }

    pub fn mark_last(&mut self) {
        let mut frame = *self.frames.last();
        frame.set(Flag::Marked, true);
        self.frames.remove_last();
        self.frames.push(&frame);
    }

    /// Removes the last packet, which has so many `bytes`, for another to take its place.
    pub fn evict_last(&mut self, bytes: u32, totals: &mut Totals) {
        self.frames.remove_last();
        self.bytes -= bytes;
        totals.bytes -= u64::from(bytes);
    }

    #[inline(always)]
    pub fn release_spare(&mut self) {
        self.frames.release_spare();
    }

    /// Prefetches a quantum's worth of packets from its first on, and room for as many.
    #[inline(always)]
    pub fn prefetch(&self) {
        self.frames.prefetch();
    }
}

impl fmt::Debug for Queues {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}
