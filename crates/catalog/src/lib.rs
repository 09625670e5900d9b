//! What the engine, the recovery protocol and the store have in common: the names of hosts, of checkpoints and of their
//! files, who owns which LPs, and the totals of events.

mod epoch;
mod host_id;
mod owners;
mod rows;
mod totals;

pub use epoch::EpochId;
pub use host_id::HostId;
pub use owners::{Owners, at_places, count_lps};
pub use rows::{PieceId, PieceLocation, PieceRange, find_rows, locate_rows};
use serde::{Deserialize, Serialize};
pub use totals::{Digest, Totals};
use warpsim_model::Time;

/// Names a run under one authority. It is drawn at the first start, and the authority and every host's disk keep it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RunId(pub u64);

impl RunId {
    /// The bits that a launcher's folder hands down to its copies, and those to theirs.
    const INHERITED: u64 = u64::MAX << 32;

    /// Makes it the id of a copy of the folder that has the `original`.
    pub fn as_copy_of(self, original: Self) -> Self {
        Self(original.0 & Self::INHERITED | self.0 & !Self::INHERITED)
    }

    /// Whether two launchers' folders go back to one.
    pub fn is_related_to(self, other: Self) -> bool {
        self.as_copy_of(other) == self
    }
}

/// Names a checkpoint. Two of the same time hold the same state, but may divide it differently among
/// their files, so the files of different epochs are never mixed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CheckpointId {
    /// It covers the events earlier than this.
    pub time: Time,
    /// The epoch that took it.
    pub epoch: EpochId,
}

/// The record that all files of a checkpoint were stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// Which checkpoint.
    pub checkpoint: CheckpointId,
    /// The events that it covers.
    pub totals: Totals,
    /// The pieces that hold the table rows which those events produced.
    pub rows: Vec<PieceRange>,
}

/// What an abridged record lists. No host writes this piece, so such a record can't be taken for a whole one.
const ABRIDGED: PieceRange = PieceRange { epoch: EpochId(0), rank: u32::MAX, first: 0, end: 1 };

impl Commit {
    /// A record that says what was committed, but not which rows belong to it. No checkpoint can be loaded by it.
    pub fn abridged(checkpoint: CheckpointId, totals: Totals) -> Self {
        Self { checkpoint, totals, rows: vec![ABRIDGED] }
    }

    /// Whether it is [such a record](Self::abridged).
    pub fn is_abridged(&self) -> bool {
        self.rows == [ABRIDGED]
    }

    /// It covers the events earlier than this.
    pub fn time(&self) -> Time {
        self.checkpoint.time
    }
}

/// A [`Commit`] without the rows that its epoch has inherited, which every member of the epoch knows already. Unlike a
/// commit, it does not grow with the number of epochs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitDelta {
    /// Which checkpoint.
    pub checkpoint: CheckpointId,
    /// The events that it covers.
    pub totals: Totals,
    /// How many pieces each host had written in its epoch, by rank. Zeroes at the end may be left out.
    #[serde(default)]
    pub pieces: Vec<u32>,
}

impl CommitDelta {
    /// The shortest one for these `pieces`. Every member is sent it, so with no pieces it must not grow with the hosts.
    pub fn new(checkpoint: CheckpointId, totals: Totals, mut pieces: Vec<u32>) -> Self {
        while pieces.pop_if(|count| *count == 0).is_some() {}
        Self { checkpoint, totals, pieces }
    }

    /// It covers the events earlier than this.
    pub fn time(&self) -> Time {
        self.checkpoint.time
    }

    /// The whole record, given the commit that its epoch began from.
    pub fn after(&self, origin: Option<&Commit>) -> Commit {
        let Self { checkpoint, totals, .. } = *self;
        let log = |(rank, &end)| PieceRange { epoch: checkpoint.epoch, rank, first: 0, end };
        let own = (0..).zip(&self.pieces).map(log).filter(|log| !log.is_empty());
        let inherited = origin.into_iter().flat_map(|origin| origin.rows.iter().copied());
        Commit { checkpoint, totals, rows: inherited.chain(own).collect() }
    }
}

/// Names a checkpoint file, which holds the state of one host's LPs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CheckpointFileId {
    /// Which checkpoint.
    pub checkpoint: CheckpointId,
    /// Which of its files.
    pub rank: u32,
    /// How many files it has.
    pub of: u32,
    /// The position of its first LP in a list of all files' LPs, in the order of the files' ranks. Every file says
    /// which LPs those are.
    pub first_lp: u32,
    /// One past the place of its last.
    pub end_lp: u32,
}

/// What a disk or a shared store holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    /// Its checkpoint files.
    pub files: Vec<CheckpointFileId>,
    /// The epochs of those files whose checkpoints are never pruned.
    pub kept: Vec<EpochId>,
    /// Its pieces of table rows.
    pub rows: Vec<PieceRange>,
    /// Its latest commit record, and those of its checkpoint files.
    pub commits: Vec<Commit>,
    /// The latest time that a record is named for, even one that is damaged.
    pub recorded: Time,
    /// Whether this disk's host has ever worked in the run, even if it never stored a checkpoint.
    pub has_joined: bool,
    /// What it has, and leaves out above because that can't be read for now.
    pub unread: Unread,
    /// The [`Retention::uncommitted_after`] by which it was last pruned.
    pub uncommitted_after: Option<Time>,
}

/// Files that have failed to be read. They may yet be sound, and the only copies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unread {
    /// Checkpoint files.
    pub files: Vec<CheckpointFileId>,
    /// Pieces of rows.
    pub rows: Vec<PieceRange>,
    /// The records of checkpoints of which it has files.
    pub records: Vec<CheckpointId>,
}

/// Which checkpoints an epoch still wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// Which epoch.
    pub epoch: EpochId,
    /// It wants all from this time on.
    pub from: Time,
    /// But not other epochs' that are later than this. Nobody has recorded those, so they were cut short.
    pub latest_record: Time,
    /// It also wants the last two that were recorded.
    pub last_two: [Option<CheckpointId>; 2],
    /// And the last that it has committed.
    pub committed: Option<CheckpointId>,
    /// Until it has committed one, any other epoch's up to this time may be the run's last commit.
    pub may_be_committed: Time,
}

impl Retention {
    /// The same for a shared store, in which other hosts may have recorded later checkpoints meanwhile.
    pub fn in_shared_store(self) -> Self {
        Self { latest_record: Time::MAX, ..self }
    }

    /// The time after which checkpoints have been recorded that could not be committed, if any have.
    pub fn uncommitted_after(&self) -> Option<Time> {
        let has_passed_it = self.may_be_committed < self.from.max(self.latest_record);
        (self.committed.is_none() && has_passed_it).then_some(self.may_be_committed)
    }

    /// Whether the checkpoint's files must stay.
    pub fn keeps(&self, checkpoint: CheckpointId) -> bool {
        let (time, is_own) = (checkpoint.time, checkpoint.epoch == self.epoch);
        let may_be_last_commit = match self.committed {
            Some(committed) => checkpoint == committed,
            None => !is_own && time <= self.may_be_committed,
        };
        time >= self.from && (is_own || time <= self.latest_record)
            || self.last_two.contains(&Some(checkpoint))
            || may_be_last_commit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delta_leaves_out_the_last_hosts_that_have_no_pieces_and_gives_the_same_record() {
        let (checkpoint, totals) = (CheckpointId { time: Time(5), epoch: EpochId(1) }, Totals::default());
        for (pieces, length) in [(vec![0; 1000], 0), (vec![0, 2, 0, 1, 0, 0], 4)] {
            let short = CommitDelta::new(checkpoint, totals, pieces.clone());
            assert_eq!(short.pieces.len(), length);
            assert_eq!(short.after(None), CommitDelta { checkpoint, totals, pieces }.after(None));
        }
    }
}
