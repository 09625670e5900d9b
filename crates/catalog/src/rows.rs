//! The rows of tables that belong to a checkpoint.
//!
//! In each epoch, each host appends the rows that its workers commit to a log of immutable files, called
//! pieces. A checkpoint does not hold rows. It lists pieces: those that its epoch's origin listed, and those
//! that were written since. It can be loaded only if every one of them is somewhere.

use std::collections::{BTreeMap, BTreeSet};

use crate::HostId;
use serde::{Deserialize, Serialize};

use crate::EpochId;

/// The name of a piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PieceId {
    /// The epoch that wrote it.
    pub epoch: EpochId,
    /// The rank of the host that wrote it.
    pub rank: u32,
    /// How many pieces that host had written before, in that epoch.
    pub index: u32,
}

/// Consecutive pieces of one log. Lists of these grow with the number of epochs, and not with that of pieces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceRange {
    /// The epoch that wrote them.
    pub epoch: EpochId,
    /// The rank of the host that wrote them.
    pub rank: u32,
    /// The index of the first.
    pub first: u32,
    /// One past the index of the last.
    pub end: u32,
}

/// Where some pieces are.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceLocation {
    /// The pieces.
    pub pieces: PieceRange,
    /// The hosts that have all of them on their disks.
    pub holders: Vec<HostId>,
    /// Whether the shared store has them.
    pub is_in_store: bool,
}

impl PieceRange {
    /// A host's log at the start of an epoch.
    pub fn empty(epoch: EpochId, rank: u32) -> Self {
        Self { epoch, rank, first: 0, end: 0 }
    }

    /// The fewest ranges that hold exactly these pieces.
    pub fn covering(pieces: &BTreeSet<PieceId>) -> Vec<Self> {
        let mut ranges: Vec<Self> = Vec::new();
        for &piece in pieces {
            let PieceId { epoch, rank, index } = piece;
            match ranges.last_mut() {
                Some(last) if last.next() == piece => last.end = index.saturating_add(1),
                _ => ranges.push(Self { epoch, rank, first: index, end: index.saturating_add(1) }),
            }
        }
        ranges
    }

    /// Whether it has no piece.
    pub fn is_empty(&self) -> bool {
        self.first >= self.end
    }

    /// Whether the two have a piece in common.
    pub fn overlaps(&self, other: Self) -> bool {
        (self.epoch, self.rank) == (other.epoch, other.rank)
            && self.first.max(other.first) < self.end.min(other.end)
    }

    /// The piece that follows its last.
    pub fn next(&self) -> PieceId {
        PieceId { epoch: self.epoch, rank: self.rank, index: self.end }
    }

    /// Its pieces.
    pub fn ids(self) -> impl Iterator<Item = PieceId> {
        (self.first..self.end).map(move |index| PieceId { index, ..self.next() })
    }
}

/// Finds the `wanted` pieces on the hosts' disks and in the shared store, which is the inventory with no
/// host. Returns nothing if any piece is nowhere.
pub fn locate_rows(
    wanted: &[PieceRange],
    inventories: &[(Option<HostId>, &[PieceRange])],
) -> Option<Vec<PieceLocation>> {
    Some(find_rows(wanted, inventories))
        .filter(|all| all.iter().all(|at| at.is_in_store || !at.holders.is_empty()))
}

/// Likewise, but pieces that are nowhere are listed too.
pub fn find_rows(
    wanted: &[PieceRange],
    inventories: &[(Option<HostId>, &[PieceRange])],
) -> Vec<PieceLocation> {
    let (mut locations, mut logs) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for &(owner, ranges) in inventories {
        ranges.iter().for_each(|held| logs.entry((held.epoch, held.rank)).or_default().push((owner, held)));
    }
    for range in wanted {
        let held = logs.get(&(range.epoch, range.rank)).map_or(&[][..], Vec::as_slice);
        // Between two neighbouring boundaries, all pieces have the same owners.
        let inner = held.iter().flat_map(|(_, held)| [held.first, held.end]);
        let inner = inner.filter(|index| (range.first..range.end).contains(index));
        let boundaries = BTreeSet::from_iter(inner.chain([range.first, range.end]));
        for (&first, &end) in boundaries.iter().zip(boundaries.iter().skip(1)) {
            let owners = held.iter().filter(|(_, held)| (held.first..held.end).contains(&first));
            let is_in_store = owners.clone().any(|(owner, _)| owner.is_none());
            let holders = Vec::from_iter(owners.filter_map(|&(owner, _)| owner));
            locations.push(PieceLocation {
                pieces: PieceRange { first, end, ..*range },
                holders,
                is_in_store,
            });
        }
    }
    locations
}

#[cfg(test)]
mod tests {
    use super::*;

    fn range(first: u32, end: u32) -> PieceRange {
        PieceRange { epoch: EpochId(1), rank: 0, first, end }
    }

    #[test]
    fn a_log_is_whole_if_each_piece_is_on_some_disk() {
        let (with_a_gap, middle) = ([range(0, 2), range(3, 9)], [range(1, 4)]);
        let disks = [(Some(HostId(0)), &with_a_gap[..]), (Some(HostId(1)), &middle[..])];
        let found = locate_rows(&[range(0, 5)], &disks).unwrap();
        let found = Vec::from_iter(found.iter().map(|at| (at.pieces.first, at.pieces.end, at.holders.len())));
        assert_eq!(found, [(0, 1, 1), (1, 2, 2), (2, 3, 1), (3, 4, 2), (4, 5, 1)]);
        assert_eq!(locate_rows(&[range(0, 5)], &disks[..1]), None);
        assert_eq!(locate_rows(&[range(0, 10)], &disks), None);
    }

    #[test]
    fn the_pieces_of_another_epoch_or_host_do_not_stand_in() {
        let others = [PieceRange { epoch: EpochId(2), ..range(0, 1) }, PieceRange { rank: 1, ..range(0, 1) }];
        assert_eq!(locate_rows(&[range(0, 1)], &[(None, &others)]), None);
    }

    #[test]
    fn an_inventory_shows_the_gaps_in_a_log() {
        let pieces = range(0, 2).ids().chain(range(3, 5).ids()).collect();
        assert_eq!(PieceRange::covering(&pieces), [range(0, 2), range(3, 5)]);
    }
}
