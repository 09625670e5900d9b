//! The order in which a quantum takes a block's LPs: first its [switches](Model::is_switch), and then the rest.

use std::ops::Range;

use super::STAGES;
use crate::{LpId, Model, touch};

/// A position has so many bits.
const POSITION_BITS: u32 = u16::BITS - 1;

/// The stage of the switches. No other LP is offered a [hop](crate::FastPaths::hop).
pub const SWITCHES: usize = 0;

/// The stage in which an LP runs.
#[inline(always)]
pub fn stage_of(model: &impl Model, lp: LpId) -> usize {
    usize::from(!model.is_switch(lp))
}

/// Each of a block's LPs has a stage, and a *position* among the LPs of that stage.
#[derive(Default)]
pub struct Places {
    first: u32,
    /// By LP: its position in the top bits, and its stage in the lowest.
    places: Box<[u16]>,
    /// How many LPs each stage has.
    counts: [usize; STAGES],
    /// The [bits](Self::bits) of each.
    bits: [u32; STAGES],
}

impl Places {
    /// For a block of these LPs.
    pub fn new(model: &impl Model, lps: Range<u32>) -> Self {
        let stages = Vec::from_iter(lps.clone().map(|lp| stage_of(model, LpId(lp))));
        let counts = std::array::from_fn(|stage| stages.iter().filter(|&&own| own == stage).count());
        let bits = counts.map(|count: usize| count.next_power_of_two().ilog2().min(POSITION_BITS));
        let mut next = [0; STAGES];
        let place = |&stage: &usize| {
            next[stage] += 1;
            (((next[stage] - 1) << POSITION_BITS) / counts[stage].next_power_of_two() * 2 + stage) as u16
        };
        Self { first: lps.start, places: stages.iter().map(place).collect(), counts, bits }
    }

    /// Brings them into the cache.
    #[inline]
    pub fn warm_up(&self) {
        touch(&self.places);
    }

    /// The stage of one of the block's LPs.
    #[inline(always)]
    pub fn stage(&self, lp: LpId) -> usize {
        self.stages()(lp)
    }

    /// The same for a loop.
    #[inline(always)]
    pub fn stages(&self) -> impl Fn(LpId) -> usize + Copy {
        let (first, places) = (self.first, &self.places[..]);
        move |lp| places.get(lp.0.wrapping_sub(first) as usize).map_or(0, |place| usize::from(place % 2))
    }

    /// Gives an LP's position, in the [top bits](Self::bits) of a word. The other bits mean nothing.
    #[inline(always)]
    pub fn positions(&self) -> impl Fn(LpId) -> u64 + Copy {
        let (first, places) = (self.first, &self.places[..]);
        move |lp| u64::from(places[lp.0.wrapping_sub(first) as usize]) << (u64::BITS - u16::BITS)
    }

    /// How many bits the positions of a stage have.
    #[inline]
    pub fn bits(&self, stage: usize) -> u32 {
        self.bits[stage]
    }

    /// The LPs of a stage, by their places in the block.
    #[inline]
    pub fn members(&self, stage: usize) -> impl Iterator<Item = usize> {
        (0..self.places.len()).filter(move |&lp| usize::from(self.places[lp] % 2) == stage)
    }

    /// How many those are.
    #[inline]
    pub fn count(&self, stage: usize) -> usize {
        self.counts[stage]
    }
}
