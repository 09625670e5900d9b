//! The order in which a stage's weights are gathered, and its gradients reduced.
//!
//! They move a [unit](Unit) at a time. All units of a kind are alike, so a stream need only count them.

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;

use super::recipe::{Recipe, Sharding};
use super::schedule::{Pass, Phase, Pipeline, Turn};

#[derive(Clone, Copy, PartialEq)]
pub enum Unit {
    Layer,
    /// The embeddings, or the output layer.
    Table,
}

/// A number for each [`Unit`].
pub type Counts = [u64; 2];

/// All that a stream moves in an iteration.
#[derive(Default)]
pub struct Sequence {
    layers: u64,
    /// How many of those come before each table.
    tables: Vec<u64>,
}

/// How far a stream has got.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, Portable)]
pub struct Stream {
    /// The units that passes have asked for, or handed over.
    pub due: Counts,
    pub moved: Counts,
    /// The collectives of the next that have finished.
    pub part: u8,
}

pub fn needs_weights(pass: Pass, pipeline: &Pipeline, sharding: Sharding) -> bool {
    match sharding {
        Sharding::Full => pass.phase != Phase::WeightGradient,
        _ => pass.phase == Phase::Forward && pass.micro_batch.is_multiple_of(pipeline.per_direction()),
    }
}

pub fn ends_gradients(pass: Pass, pipeline: &Pipeline, sharding: Sharding) -> bool {
    matches!(pass.phase, Phase::Backward | Phase::WeightGradient)
        && (sharding == Sharding::Full || (pass.micro_batch + 1).is_multiple_of(pipeline.per_direction()))
}

impl Sequence {
    /// Those of a stage's weights and of its gradients.
    pub fn of(turns: &[Turn], pipeline: &Pipeline, recipe: &Recipe) -> [Self; 2] {
        [needs_weights, ends_gradients].map(|counts| {
            let mut all = Self::default();
            for turn in turns {
                let before = all.layers;
                for &pass in turn.iter().flatten().filter(|&&pass| counts(pass, pipeline, recipe.sharding)) {
                    let layers = u64::from(pipeline.layers_of(pass.virtual_stage));
                    let ends = [before, before + layers].into_iter().zip(pipeline.tables_on(pass));
                    all.tables.extend(ends.filter(|&(_, has)| has && recipe.table > 0.0).map(|(at, _)| at));
                    all.layers += layers;
                }
            }
            all.tables.sort_unstable();
            all
        })
    }

    pub fn counts(&self) -> Counts {
        [self.layers, self.tables.len() as u64]
    }

    /// What comes after those that have moved.
    pub fn next(&self, [layers, tables]: Counts) -> Option<Unit> {
        match self.tables.get(tables as usize) {
            Some(&before) if before == layers => Some(Unit::Table),
            _ => (layers < self.layers).then_some(Unit::Layer),
        }
    }
}

impl Stream {
    pub fn owes(&self, unit: Unit) -> bool {
        self.moved[unit as usize] < self.due[unit as usize]
    }

    /// One of the so many collectives of a unit has finished.
    pub fn finish(&mut self, unit: Unit, parts: usize) {
        self.part = (self.part + 1) % parts as u8;
        self.moved[unit as usize] += u64::from(self.part == 0);
    }
}
