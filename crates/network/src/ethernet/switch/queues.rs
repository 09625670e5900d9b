//! A switch's data queues: one for each class of each output, all linked through one list of cells.
//!
//! The cell that was freed last is used next, so the few that are in use stay in the processor's cache.

use std::fmt;

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, prefetch_one};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::ethernet::frame::Frame;
use crate::ids::PortId;

/// An empty switch keeps room for so many packets.
const SPARE_CELLS: usize = 64;

#[derive(Serialize, Deserialize, Portable)]
pub struct Queues {
    #[serde(with = "warpsim_model::in_bulk")]
    queues: Vec<Queue>,
    #[serde(with = "warpsim_model::in_bulk")]
    cells: Vec<Cell>,
    /// The first of the free cells, or the number of cells if none is.
    free: u32,
    classes: u32,
    /// In all the queues.
    bytes: u64,
}

/// Its ends mean nothing while it has no bytes.
#[derive(Clone, Copy, Default, Serialize, Deserialize, Portable, IntoBytes, FromBytes, Immutable)]
#[repr(C)]
struct Queue {
    head: u32,
    tail: u32,
    bytes: u32,
}

#[derive(Clone, Copy, Serialize, Deserialize, Portable, IntoBytes, FromBytes, Immutable)]
#[repr(C)]
struct Cell {
    frame: Frame,
    bytes: u32,
    next: u32,
}

impl Queues {
    pub fn new(ports: usize, classes: u8) -> Self {
        let queues = vec![Queue::default(); ports * usize::from(classes)];
        Self { queues, cells: Vec::new(), free: 0, classes: classes.into(), bytes: 0 }
    }

    #[inline(always)]
    fn place(&self, output: PortId, class: u8) -> usize {
        output.index() * self.classes as usize + usize::from(class)
    }

    #[inline(always)]
    pub fn total_bytes(&self) -> u64 {
        self.bytes
    }

    #[inline(always)]
    pub fn bytes(&self, output: PortId, class: u8) -> u32 {
        self.queues[self.place(output, class)].bytes
    }

    #[inline(always)]
    pub fn push(&mut self, output: PortId, frame: &Frame, bytes: u32) {
        let (place, number) = (self.place(output, frame.class()), self.free);
        let cell = Cell { frame: *frame, bytes, next: number };
        if let Some(free) = self.cells.get_mut(number as usize) {
            self.free = std::mem::replace(free, cell).next;
        } else {
            self.cells.push(cell);
            self.free += 1;
        }
        let queue = &mut self.queues[place];
        if queue.bytes == 0 {
            queue.head = number;
        } else {
            self.cells[queue.tail as usize].next = number;
        }
        queue.tail = number;
        queue.bytes += bytes;
        self.bytes += u64::from(bytes);
    }

    /// Takes the first packet of a queue that has one. It also gives its size, and that of the queue with it.
    #[inline(always)]
    pub fn pop(&mut self, output: PortId, class: u8) -> (&mut Frame, [u32; 2]) {
        let place = self.place(output, class);
        let queue = &mut self.queues[place];
        let (Queue { head, bytes: queued, .. }, free) = (*queue, self.free);
        let Cell { bytes, next, .. } = self.cells[head as usize];
        self.cells.get(next as usize).into_iter().for_each(prefetch_one);
        (self.free, queue.head, queue.bytes) = (head, next, queued - bytes);
        self.bytes -= u64::from(bytes);
        let cell = &mut self.cells[head as usize];
        cell.next = free;
        (&mut cell.frame, [bytes, queued])
    }

    /// Frees its cells if it is empty and has many.
    #[inline(always)]
    pub fn release_spare(&mut self) {
        if self.bytes == 0 && self.cells.len() > SPARE_CELLS {
            (self.cells, self.free) = (Vec::new(), 0);
        }
    }

    /// The size of the first packet of a queue that has one.
    #[inline(always)]
    pub fn first_bytes(&self, output: PortId, class: u8) -> u32 {
        self.cells[self.queues[self.place(output, class)].head as usize].bytes
    }

    /// The size of a queue's last packet, if it has any.
    pub fn last_bytes(&self, output: PortId, class: u8) -> Option<u32> {
        let queue = &self.queues[self.place(output, class)];
        (queue.bytes > 0).then(|| self.cells[queue.tail as usize].bytes)
    }

    /// The last packet of a queue that has one.
    pub fn last(&mut self, output: PortId, class: u8) -> &mut Frame {
        let tail = self.queues[self.place(output, class)].tail;
        &mut self.cells[tail as usize].frame
    }

    /// Puts a packet in the place of the last one of its queue, and returns that one.
    pub fn replace_last(&mut self, output: PortId, frame: &Frame, bytes: u32) -> Frame {
        let place = self.place(output, frame.class());
        let queue = &mut self.queues[place];
        let cell = &mut self.cells[queue.tail as usize];
        queue.bytes = queue.bytes - cell.bytes + bytes;
        self.bytes = self.bytes - u64::from(cell.bytes) + u64::from(bytes);
        cell.bytes = bytes;
        std::mem::replace(&mut cell.frame, *frame)
    }

    /// Prefetches the first of an output's queues.
    #[inline(always)]
    pub fn prefetch(&self, output: PortId) {
        self.queues.get(self.place(output, 0)).into_iter().for_each(prefetch_one);
    }

    /// Brings all of it into the cache.
    pub fn warm_up(&self) {
        warpsim_model::touch(&self.queues);
        warpsim_model::touch(&self.cells);
    }

    /// Each packet, with the output that it waits for.
    pub fn iter(&self) -> impl Iterator<Item = (PortId, &Frame)> {
        let filled = (0..).zip(&self.queues).filter(|(_, queue)| queue.bytes > 0);
        filled.flat_map(move |(place, queue): (u32, _)| {
            let next = |&number: &u32| (number != queue.tail).then(|| self.cells[number as usize].next);
            let output = PortId((place / self.classes) as u16);
            std::iter::successors(Some(queue.head), next)
                .map(move |number| (output, &self.cells[number as usize].frame))
        })
    }
}

impl fmt::Debug for Queues {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}
