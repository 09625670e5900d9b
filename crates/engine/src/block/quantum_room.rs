//! The lists that a worker uses again for each [quantum](super::quantum).

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use warpsim_model::Credit;
use warpsim_model::kernel::{Envelope, Key};

use super::calendar::sorting::Sorter;

/// An event that was not there when its quantum was sorted: its group, its key, and its place among the quantum's events.
pub(super) type Late = Reverse<(u32, Key, u32)>;

/// A worker's memory for its quanta.
pub(super) struct QuantumRoom<E> {
    pub events: Vec<Envelope<E>>,
    pub sorter: Sorter,
    pub late: BinaryHeap<Late>,
    /// The sends that were not routine, and are not late.
    pub unusual: Vec<Envelope<E>>,
    /// The events and the credits that stay in the block, and that their handlers did not file.
    pub staying: (Vec<Envelope<E>>, Vec<Envelope<Credit>>),
}

impl<E> Default for QuantumRoom<E> {
    fn default() -> Self {
        Self {
            events: Vec::new(),
            sorter: Sorter::default(),
            late: BinaryHeap::new(),
            unusual: Vec::new(),
            staying: Default::default(),
        }
    }
}
