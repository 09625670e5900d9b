//! Which files of checkpoints a host or its launcher has, and how they ask each other for those.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use warpsim_catalog::Commit;
use warpsim_model::Time;
use warpsim_store::FileId;

use super::place::Places;
use crate::records::Stores;

/// What a host and its launcher say about a checkpoint's files, whichever way those go.
#[derive(Serialize, Deserialize)]
pub(super) enum Transfer {
    Offer(Offer),
    /// A machine that is recalled answers an empty one with a new offer.
    Want(Vec<FileId>),
    /// With its bytes, unless it can't be read.
    File(FileId, Option<ByteBuf>),
    /// A host that is starting has these, and waits to be [dealt](super::leftovers) more or none.
    Has(Vec<FileId>),
    Deal(Vec<FileId>),
}

impl Transfer {
    /// The first sound copy of a file in these places.
    pub fn of_file(id: FileId, places: &[Stores]) -> Self {
        Self::File(id, places.iter().find_map(|place| Some(place.get(id).ok()?.bytes().to_vec().into())))
    }
}

/// What a machine has of some checkpoints.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Offer {
    pub commits: Vec<Commit>,
    pub files: BTreeSet<FileId>,
    /// The time of its last record, whether or not it has files of that.
    pub recorded: Time,
    /// Where the run has gone on, if the launcher may not know of that.
    pub moved_to: Places,
    /// Whether it has synced the note that it was left.
    pub has_note: bool,
}

impl Offer {
    /// What these places have, `from` a time on. One that can't be listed has nothing.
    pub fn of(places: &[Stores], from: Time) -> Self {
        let mut offer = Self::default();
        for place in places {
            let mut states = place.listing().unwrap_or_default();
            states.retain(|file| file.checkpoint.time >= from);
            let last = place.last_commit().ok().flatten();
            let mut checkpoints = BTreeSet::from_iter(states.iter().map(|file| file.checkpoint));
            checkpoints.extend(last.filter(|last| last.time >= from));
            offer.commits.extend(checkpoints.into_iter().filter_map(|id| place.commit(id).ok()));
            offer.files.extend(states.into_iter().map(FileId::Checkpoint));
            offer.files.extend(place.pieces().into_iter().flatten().map(FileId::Piece));
            offer.recorded = offer.recorded.max(last.map_or(Time::ZERO, |last| last.time));
        }
        offer
    }
}

/// A checkpoint's record, and all its files and pieces.
#[derive(Serialize, Deserialize)]
pub struct Holdings {
    pub commit: Commit,
    pub files: BTreeSet<FileId>,
}

impl Holdings {
    /// The latest checkpoint that is whole in this place.
    pub fn latest_in(place: &Stores) -> Option<Self> {
        let offer = Offer::of(std::slice::from_ref(place), Time::ZERO);
        Self::choose(&offer.commits, &offer.files, Time::MAX)
    }

    /// Of the checkpoints whose files are all `available`, the one of the `preferred` time, or else the latest.
    pub(super) fn choose<'c>(
        commits: impl IntoIterator<Item = &'c Commit>,
        available: &BTreeSet<FileId>,
        preferred: Time,
    ) -> Option<Self> {
        let ranked = commits.into_iter().map(|it| ((it.time() != preferred, Reverse(it.checkpoint)), it));
        BTreeMap::from_iter(ranked).into_values().find_map(|commit| Self::if_whole(commit, available))
    }

    fn if_whole(commit: &Commit, available: &BTreeSet<FileId>) -> Option<Self> {
        let states = available.iter().map_while(|id| match id {
            FileId::Checkpoint(file) => Some(*file),
            FileId::Piece(_) => None,
        });
        let states = Vec::from_iter(states.filter(|file| file.checkpoint == commit.checkpoint));
        states.first().filter(|first| first.of as usize == states.len())?;
        let pieces = commit.rows.iter().flat_map(|pieces| pieces.ids()).map(FileId::Piece);
        let files = BTreeSet::from_iter(states.into_iter().map(FileId::Checkpoint).chain(pieces));
        files.is_subset(available).then(|| Self { commit: commit.clone(), files })
    }
}
