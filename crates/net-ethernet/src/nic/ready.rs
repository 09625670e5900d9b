//! The connections that wait only for their turn at a link.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, prefetch_at};
use warpsim_net_base::containers::capacity::ReleaseSpare;
use warpsim_net_design::nic::Shape;

use super::handle::Handle;

/// All of a NIC's queues, by their [numbers](Shape::queue).
#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Ready {
    /// In all of them, with any that has ended while it waited.
    pub flows: u32,
    first: RoundRobin,
    others: Box<[RoundRobin]>,
}

impl Ready {
    pub fn new(shape: Shape) -> Self {
        let last = shape.queue(usize::from(shape.planes) - 1, shape.classes - 1);
        Self { flows: 0, first: RoundRobin::default(), others: vec![RoundRobin::default(); last].into() }
    }

    #[inline(always)]
    fn queue(&mut self, queue: usize) -> &mut RoundRobin {
        if queue == 0 { &mut self.first } else { &mut self.others[queue - 1] }
    }

    /// The connection whose turn it is.
    #[inline(always)]
    pub fn front(&self, queue: usize) -> Option<Handle> {
        if queue == 0 { self.first.front } else { self.others[queue - 1].front }
    }

    #[inline(always)]
    pub fn queues(&self) -> usize {
        1 + self.others.len()
    }

    /// The one whose turn comes so many later.
    #[inline(always)]
    pub fn behind_front(&self, queue: usize, turns: usize) -> Option<Handle> {
        if queue == 0 { &self.first } else { &self.others[queue - 1] }.rest.get(turns - 1).copied()
    }

    /// The first, if there is only one queue.
    #[inline(always)]
    pub fn front_of_only_queue(&self) -> Option<Handle> {
        self.first.front.filter(|_| self.others.is_empty())
    }

    /// The first of any queue.
    #[inline(always)]
    pub fn only(&self) -> Option<Handle> {
        self.first.front.or_else(|| self.others.iter().find_map(|queue| queue.front))
    }

    /// Prefetches its other queues, and the ends of its first.
    #[inline(always)]
    pub fn prefetch(&self) {
        self.others.first().inspect(|&second| warpsim_model::prefetch_one(second));
        let rest = &self.first.rest;
        if let (Some(front), Some(back)) = (rest.front(), rest.back()) {
            [front, back].into_iter().for_each(|end| {
                (0..2).for_each(|line| prefetch_at(std::ptr::from_ref(end).wrapping_byte_add(64 * line)))
            });
        }
    }

    /// How many of its flows are of this `class` or a higher one.
    pub fn flows_from(&self, class: u8, shape: Shape) -> u32 {
        let queues = std::iter::once(&self.first).chain(&self.others).zip((0..shape.classes).cycle());
        let length = |queue: &RoundRobin| u32::from(queue.front.is_some()) + queue.rest.len() as u32;
        queues.filter(|&(_, other)| other >= class).map(|(queue, _)| length(queue)).sum()
    }

    #[inline(always)]
    pub fn push(&mut self, queue: usize, handle: Handle) {
        self.flows += 1;
        match self.queue(queue) {
            RoundRobin { front: front @ None, .. } => *front = Some(handle),
            RoundRobin { rest, .. } => rest.push_back(handle),
        }
    }

    /// The one at the front has a new `handle`.
    #[inline(always)]
    pub fn rename_front(&mut self, queue: usize, handle: Handle) {
        self.queue(queue).front = Some(handle);
    }

    /// The one at the front leaves.
    #[inline(always)]
    pub fn pop(&mut self, queue: usize) {
        self.flows -= 1;
        let RoundRobin { front, rest } = self.queue(queue);
        *front = rest.pop_front();
        rest.release_spare();
    }

    /// The one at the front goes to the back.
    #[inline(always)]
    pub fn rotate(&mut self, queue: usize) {
        let RoundRobin { front, rest } = self.queue(queue);
        if let Some(next) = rest.pop_front()
            && let Some(served) = front.replace(next)
        {
            rest.push_back(served);
        }
    }
}

/// Most often a queue has one connection, and taking a turn then changes nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize, Portable)]
struct RoundRobin {
    front: Option<Handle>,
    rest: VecDeque<Handle>,
}
