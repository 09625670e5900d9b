//! Files that have failed to be read. The fault may be the reader's, or may pass, and the file may be the only copy. So it stays
//! where it is, and is only left out of this process's listings, until it can be read or is written again.

use std::collections::BTreeSet;

use warpsim_catalog::{CheckpointId, PieceRange, Unread};

use super::{Flaw, Store, lock};
use crate::{Entry, Error, FileId};

impl Store {
    /// Passes a file over, if it is to blame for this error. Returns whether that is news.
    pub fn pass_over(&self, entry: impl Into<Entry>, error: &Error) -> bool {
        let flaw = match error {
            Error::Damaged(_) => Flaw::Damaged,
            Error::Unreadable(..) => Flaw::Unreadable,
            _ => return false,
        };
        lock(&self.passed_over).insert(entry.into(), flaw).is_none()
    }

    /// Stops passing it over. Returns whether it was.
    pub fn readmit(&self, entry: impl Into<Entry>) -> bool {
        lock(&self.passed_over).remove(&entry.into()).is_some()
    }

    /// Whether it is passed over.
    pub fn passes_over(&self, entry: Entry) -> bool {
        lock(&self.passed_over).contains_key(&entry)
    }

    /// All that is passed over. The latest checkpoints come first.
    pub fn passed_over(&self) -> Vec<Entry> {
        lock(&self.passed_over).keys().rev().copied().collect()
    }

    pub(super) fn usable<T: Copy + Ord>(&self, mut listed: BTreeSet<T>, id: fn(T) -> FileId) -> BTreeSet<T> {
        let passed_over = lock(&self.passed_over);
        listed.retain(|&file| !passed_over.contains_key(&id(file).into()));
        listed
    }

    /// Leaves out only the files that can't be read at all.
    pub(crate) fn readable<T: Copy + Ord>(
        &self,
        mut listed: BTreeSet<T>,
        id: fn(T) -> FileId,
    ) -> BTreeSet<T> {
        let passed_over = lock(&self.passed_over);
        listed.retain(|&file| passed_over.get(&id(file).into()) != Some(&Flaw::Unreadable));
        listed
    }

    /// What a listing leaves out, if it has files of these checkpoints.
    pub(super) fn unread(&self, checkpoints: &BTreeSet<CheckpointId>) -> Unread {
        let (mut unread, mut pieces) = (Unread::default(), BTreeSet::new());
        for entry in self.passed_over() {
            match entry {
                Entry::File(FileId::Checkpoint(file)) => unread.files.push(file),
                Entry::File(FileId::Piece(piece)) => _ = pieces.insert(piece),
                Entry::Record(id) => unread.records.extend(checkpoints.get(&id)),
            }
        }
        Unread { rows: PieceRange::covering(&pieces), ..unread }
    }
}
