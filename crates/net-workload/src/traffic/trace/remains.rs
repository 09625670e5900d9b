//! What ranks and the network are left with when nothing more can happen.

use std::collections::BTreeSet;

use warpsim_model::Time;

use super::operation::OpId;
use crate::traffic::tally::{Tally, Totals};

/// The number of the tally's maximum that has the end, and of its sum that counts the operations that started.
const END: u8 = 0;
const STARTED: u8 = 0;

/// The numbers of its sets, each named for a field of [`Remains`].
#[derive(Clone, Copy)]
pub enum Unsettled {
    Waiting,
    Lost,
    HeldBack,
    Unreceived,
}

pub fn note(tally: &mut Tally, set: Unsettled, operations: impl IntoIterator<Item = OpId>) {
    tally.sets.at(set as u8).extend(operations.into_iter().map(|op| op.0));
}

pub fn note_end(tally: &mut Tally, end: Time, started: u32) {
    *tally.sums.at(STARTED) += u64::from(started);
    tally.maxima.at(END).record(end.0);
}

pub struct Remains {
    /// When the last operation finished or message arrived.
    pub end: Time,
    /// How many operations started, besides triggers.
    pub started: u64,
    /// Receives without a message, and flows without all their acknowledgements.
    pub waiting: BTreeSet<OpId>,
    /// Messages that never arrived.
    pub lost: BTreeSet<OpId>,
    /// Messages that arrived behind one of those.
    pub held_back: BTreeSet<OpId>,
    /// Messages that no receive took.
    pub unreceived: BTreeSet<OpId>,
}

impl Remains {
    pub fn new(totals: &Totals) -> Self {
        let set =
            |set: Unsettled| totals.sets.get(&(set as u8)).into_iter().flatten().copied().map(OpId).collect();
        Self {
            end: Time(totals.maxima.get(&END).copied().unwrap_or(0)),
            started: totals.sums.get(&STARTED).copied().unwrap_or(0),
            waiting: set(Unsettled::Waiting),
            lost: set(Unsettled::Lost),
            held_back: set(Unsettled::HeldBack),
            unreceived: set(Unsettled::Unreceived),
        }
    }

    pub fn is_empty(&self) -> bool {
        [&self.waiting, &self.lost, &self.held_back, &self.unreceived].iter().all(|set| set.is_empty())
    }

    /// Whether a message is still on its way to a receive.
    pub fn holds(&self, send: OpId) -> bool {
        [&self.lost, &self.held_back, &self.unreceived].iter().any(|messages| messages.contains(&send))
    }
}
