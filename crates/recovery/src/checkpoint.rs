//! The names of checkpoints and of their parts.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use warpsim_engine::Totals;
use warpsim_model::Time;

use crate::{PieceRange, Round};

/// One checkpoint. Two of the same time hold the same state, but may divide it differently, so the
/// parcels of different rounds are never mixed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CheckpointId {
    /// It covers the events earlier than this.
    pub time: Time,
    /// The round that cut it.
    pub round: Round,
}

/// The record that a checkpoint was stored whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// Which checkpoint.
    pub checkpoint: CheckpointId,
    /// The events that it covers.
    pub totals: Totals,
    /// The run's first round, which tells it from other runs of the same scenario.
    pub run: Round,
    /// The pieces that hold the rows of tables that those events have produced.
    pub rows: Vec<PieceRange>,
}

impl Commit {
    /// It covers the events earlier than this.
    pub fn time(&self) -> Time {
        self.checkpoint.time
    }
}

/// The name of a parcel: one host's shards of one checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Label {
    /// Which checkpoint.
    pub checkpoint: CheckpointId,
    /// Which of its parcels.
    pub rank: u32,
    /// How many parcels it has.
    pub of: u32,
    /// The first LP inside.
    pub first_lp: u32,
    /// One past the last.
    pub end_lp: u32,
}

impl Label {
    /// Whether the parcel holds any of these LPs.
    pub fn overlaps(&self, lps: &Range<u32>) -> bool {
        self.first_lp.max(lps.start) < self.end_lp.min(lps.end)
    }
}

/// What a disk holds. Nobody keeps track of where parcels are: each roll call asks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stock {
    /// Its parcels.
    pub parcels: Vec<Label>,
    /// Its pieces.
    pub rows: Vec<PieceRange>,
    /// Its commit records.
    pub commits: Vec<Commit>,
    /// The latest time that a record is named for, even one that can't be read.
    pub recorded: Time,
    /// Whether its host has ever worked in the run, though perhaps not as far as a checkpoint.
    pub has_joined: bool,
}

impl Stock {
    /// Whether its host has had a part in the run, if only as a keeper of copies.
    pub(crate) fn took_part(&self) -> bool {
        self.has_joined || !self.parcels.is_empty() || self.recorded > Time::ZERO
    }
}

/// Which checkpoints are still wanted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// All from this time on.
    pub from: Time,
    /// And these, to fall back on.
    pub spare: Vec<CheckpointId>,
}

impl Retention {
    /// Whether the checkpoint's parcels must stay.
    pub fn keeps(&self, checkpoint: CheckpointId) -> bool {
        checkpoint.time >= self.from || self.spare.contains(&checkpoint)
    }
}
