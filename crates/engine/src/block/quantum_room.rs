//! What a worker and a block keep from one [quantum](super::quantum) to the next.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use warpsim_model::kernel::{Contents, Envelope, Key};

use super::calendar::sorting::Sorter;
use super::lineup::Lineup;
use super::turns::Turns;

/// In one quantum of so many, no send is filed by its handler, so that the calendar's census sees them all. The gap is
/// longer after a quantum that has given it a fair sample.
const CENSUS_GAPS: [u32; 2] = [32, 256];
const FAIR_SAMPLE: usize = 32;

/// An event that was not there when its quantum was sorted: its rank, its key and its place.
pub(super) type Late = Reverse<(u32, Key, u32)>;

/// What a quantum's packets are to do in their hops.
#[derive(Default)]
pub(super) struct Ways {
    /// By place: what the model's chart gives.
    pub charted: Vec<u64>,
    /// By ticket.
    pub routed: Vec<Routed>,
}

/// An event whose turn is near.
#[derive(Clone, Copy, Default)]
pub(super) struct Routed {
    pub way: u64,
    /// That of its packet, or `u32::MAX` if it can't hop.
    pub place: u32,
    /// Its switch, among the block's LPs.
    pub lp: u32,
}

/// A worker's memory for its quanta.
pub(super) struct QuantumRoom<E> {
    /// What is due in the stage in hand.
    pub due: Contents<E>,
    pub sorter: Sorter,
    pub turns: Turns,
    pub lineup: Lineup,
    pub ways: Ways,
    pub notes: Vec<u32>,
    pub late: BinaryHeap<Late>,
    /// The sends that were not routine, and are not late.
    pub unusual: Vec<Envelope<E>>,
    /// The sends that stay in the block, and that their handlers did not file.
    pub staying: Contents<E>,
}

impl<E> Default for QuantumRoom<E> {
    fn default() -> Self {
        let (due, sorter, turns, lineup, ways, notes, late, unusual, staying) = Default::default();
        Self { due, sorter, turns, lineup, ways, notes, late, unusual, staying }
    }
}

/// How much the LPs of one stage have to do.
#[derive(Clone, Copy, Default)]
pub(super) struct Warmth {
    /// How many events they have had in this turn.
    pub events: usize,
    /// Whether they were all brought into the cache for this turn, so that their events need not fetch ahead.
    pub is_warm: bool,
}

impl Warmth {
    /// Counts so many events, and says whether their LPs are warm.
    #[inline(always)]
    pub fn note(&mut self, events: usize) -> bool {
        self.events += events;
        self.is_warm
    }
}

/// When a block's calendar is next shown all that a quantum sends.
#[derive(Clone, Copy)]
pub(super) struct CensusClock {
    gap: u32,
    quanta: u32,
}

impl Default for CensusClock {
    fn default() -> Self {
        Self { gap: CENSUS_GAPS[0], quanta: 0 }
    }
}

impl CensusClock {
    /// Begins a quantum, and says for how many each of its sends stands in the census, if for any.
    #[inline(always)]
    pub fn tick(&mut self) -> u32 {
        self.quanta += 1;
        if self.quanta >= self.gap { std::mem::take(self).gap } else { 0 }
    }

    /// Takes note of how many events a quantum of the census has.
    #[inline(always)]
    pub fn note_sample(&mut self, events: usize) {
        if events >= FAIR_SAMPLE {
            self.gap = CENSUS_GAPS[1];
        }
    }
}
