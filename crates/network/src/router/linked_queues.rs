//! A queue for each virtual channel of each port, all linked through one pool of cells, as in a switch's shared memory.
//!
//! Most queues are empty and the rest are short-lived, so a queue that had its own allocation would mostly be paying
//! for that. The cell that was freed last is used next, since it is still in the cache.

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;

use super::per_channel::PerChannel;
use crate::ids::{Channel, PortId};

/// The place of no cell.
const NONE: u32 = u32::MAX;

#[derive(Serialize, Deserialize, Portable)]
pub struct LinkedQueues<T> {
    ends: PerChannel<Ends>,
    cells: Vec<Cell<T>>,
    /// The first of a chain of cells that are not in use.
    free: u32,
    /// The items in all queues.
    count: u32,
}

#[derive(Clone, Copy, Serialize, Deserialize, Portable)]
struct Ends {
    first: u32,
    /// It means nothing in an empty queue.
    last: u32,
}

impl Default for Ends {
    fn default() -> Self {
        Self { first: NONE, last: NONE }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize, Portable)]
struct Cell<T> {
    item: T,
    next: u32,
}

impl<T: Copy> LinkedQueues<T> {
    pub fn new(ports: usize) -> Self {
        Self { ends: PerChannel::new(ports), cells: Vec::new(), free: NONE, count: 0 }
    }

    #[inline(always)]
    pub fn first(&self, port: PortId, channel: Channel) -> Option<&T> {
        Some(&self.cells.get(self.ends.get(port, channel)?.first as usize)?.item)
    }

    /// Adds an item to a queue. It is made only once its cell is found, so that it is written straight there.
    #[inline(always)]
    pub fn push(&mut self, port: PortId, channel: Channel, item: impl Fn() -> T) {
        let (ends, cell) = (self.ends.at(port, channel), || Cell { item: item(), next: NONE });
        let place = self.free.min(self.cells.len() as u32);
        match self.cells.get_mut(place as usize) {
            Some(free) => self.free = std::mem::replace(free, cell()).next,
            None => self.cells.extend(std::iter::once_with(cell)),
        }
        if ends.first == NONE {
            ends.first = place;
        } else {
            self.cells[ends.last as usize].next = place;
        }
        ends.last = place;
        self.count += 1;
    }

    /// Drops the [first](Self::first) item of a queue, which must have one.
    #[inline(always)]
    pub fn pop(&mut self, port: PortId, channel: Channel) {
        let first = &mut self.ends.at(port, channel).first;
        let next = std::mem::replace(&mut self.cells[*first as usize].next, self.free);
        self.free = std::mem::replace(first, next);
        self.count -= 1;
        // A cell for each port may always be kept, which pays for looking at every queue.
        if self.count as usize <= self.cells.len() / 4 && self.cells.len() > self.ends.ports() {
            self.compact();
        }
    }

    /// Gives back the memory that a burst took.
    #[cold]
    #[inline(never)]
    fn compact(&mut self) {
        let mut kept = Vec::with_capacity((2 * self.count as usize).next_power_of_two().max(4));
        for ends in self.ends.values_mut().filter(|ends| ends.first != NONE) {
            let first = kept.len() as u32;
            kept.extend(
                chain(&self.cells, ends.first).zip(first + 1..).map(|(&item, next)| Cell { item, next }),
            );
            *ends = Ends { first, last: kept.len() as u32 - 1 };
            kept[ends.last as usize].next = NONE;
        }
        (self.cells, self.free) = (kept, NONE);
    }

    /// By channel, then by port, and then from first to last.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.ends.values().flat_map(|ends| chain(&self.cells, ends.first))
    }
}

fn chain<T>(cells: &[Cell<T>], first: u32) -> impl Iterator<Item = &T> {
    std::iter::successors(cells.get(first as usize), |cell| cells.get(cell.next as usize))
        .map(|cell| &cell.item)
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use warpsim_model::Random;

    use super::*;

    #[test]
    fn queues_keep_their_order_through_bursts_and_give_back_their_cells() {
        let (mut queues, mut plain, mut random) =
            (LinkedQueues::new(3), vec![VecDeque::new(); 6], Random::new(1, 0));
        for item in 0..6000 {
            let which = random.below(6) as usize;
            let (port, channel) = (PortId(which as u16 % 3), Channel(which as u8 / 3));
            if random.chance(if item % 1000 < 300 { 0.8 } else { 0.2 }) {
                queues.push(port, channel, || item);
                plain[which].push_back(item);
            } else if plain[which].pop_front().is_some() {
                queues.pop(port, channel);
            }
            assert_eq!(queues.first(port, channel), plain[which].front());
            assert!(queues.iter().eq(plain.iter().flatten()));
            assert!(queues.cells.capacity() <= 8 * (queues.count as usize + 1));
        }
    }
}
