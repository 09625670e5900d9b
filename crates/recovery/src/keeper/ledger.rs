//! What must survive, and where it is.

use std::collections::{BTreeMap, BTreeSet};

use warpsim_catalog::{
    CheckpointFileId, CheckpointId, EpochId, Inventory, PieceLocation, PieceRange, Unread, find_rows,
};
use warpsim_model::Time;

use super::presence::{Listing, Presence};
use crate::batch::{Files, Purpose};
use crate::followers::Followers;
use crate::message::Activity;
use crate::sickness::eviction::Evictions;
use crate::{Config, HostId, Plan};

#[derive(Default)]
pub(super) struct Ledger {
    /// The shared store has no host.
    places: BTreeMap<Option<HostId>, Holdings>,
    pub listings: BTreeMap<HostId, Listing>,
    /// The checkpoint that the epoch began with, until it has recorded a later one.
    pub origin: Option<CheckpointId>,
    /// The latest time that has been recorded before the epoch, or beside it.
    pub latest_record: Time,
    kept_epochs: BTreeSet<EpochId>,
    /// Those epochs' checkpoints, if some place has a whole record.
    kept: BTreeSet<CheckpointId>,
    /// How many pieces of each epoch's and rank's log the kept checkpoints list.
    kept_logs: BTreeMap<(EpochId, u32), u32>,
}

/// What a place has listed, and what has been copied there since.
#[derive(Default)]
struct Holdings {
    files: BTreeSet<CheckpointFileId>,
    rows: Vec<PieceRange>,
    /// The checkpoints that it never prunes, and has whole records of.
    kept: BTreeSet<CheckpointId>,
    unread: Unread,
}

/// Something that must survive.
pub(super) struct Item {
    pub purpose: Purpose,
    pub files: Files,
    /// The places that it can be had from. The shared store has no host.
    pub holders: Vec<Option<HostId>>,
    /// Those of them that will keep it for as long as it is wanted.
    pub copies: Vec<Option<HostId>>,
}

impl Ledger {
    pub fn new(plan: &Plan, store: &Inventory, config: &Config) -> Self {
        let origin = plan.origin.as_ref().map(|origin| origin.commit.checkpoint);
        let kept_epochs = origin.iter().filter(|_| config.keeps_checkpoints).map(|it| it.epoch).collect();
        let mut ledger = Self { origin, latest_record: plan.floor, kept_epochs, ..Self::default() };
        ledger.enter(&[(None, store)]);
        ledger
    }

    /// Returns the hosts whose listings are new. That of a quarantined host is read again once it is back.
    pub fn read_listings(
        &mut self,
        epoch: EpochId,
        followers: &Followers,
        evictions: &Evictions,
    ) -> Vec<HostId> {
        let mut new = Vec::new();
        for (&host, follower) in followers {
            let listing = Listing {
                incarnation: follower.incarnation,
                receipt: follower.report.receipt(),
                is_quarantined: evictions.is_quarantined(host),
            };
            if matches!(follower.status.activity, Activity::Listed(of, ..) if of == epoch)
                && let Some(report) = follower.report.value()
                && self.listings.insert(host, listing) != Some(listing)
            {
                new.push((Some(host), &report.inventory));
            }
        }
        self.enter(&new);
        new.into_iter().filter_map(|(host, _)| host).collect()
    }

    fn enter(&mut self, inventories: &[(Option<HostId>, &Inventory)]) {
        self.kept_epochs.extend(inventories.iter().flat_map(|(_, inventory)| &inventory.kept));
        for &(place, Inventory { files, kept, rows, commits, recorded, unread, .. }) in inventories {
            self.latest_record = self.latest_record.max(*recorded);
            let (files, marked) = (files.iter().copied().collect(), BTreeSet::from_iter(kept));
            let mut holdings =
                Holdings { files, rows: rows.clone(), unread: unread.clone(), kept: [].into() };
            for commit in commits.iter().filter(|commit| !commit.is_abridged()) {
                let checkpoint = commit.checkpoint;
                holdings.kept.extend(marked.contains(&checkpoint.epoch).then_some(checkpoint));
                if self.kept_epochs.contains(&checkpoint.epoch) && self.kept.insert(checkpoint) {
                    for rows in &commit.rows {
                        let end = self.kept_logs.entry((rows.epoch, rows.rank)).or_default();
                        *end = rows.end.max(*end);
                    }
                }
            }
            self.places.insert(place, holdings);
        }
    }

    /// Takes note of a copy on a host's disk, or in the store.
    pub fn add(&mut self, place: Option<HostId>, purpose: Purpose, files: Files) {
        let holdings = self.places.entry(place).or_default();
        match files {
            Files::Rows(rows) => holdings.rows.push(rows),
            Files::Checkpoint(file) => {
                holdings.files.insert(file);
                holdings.kept.extend((purpose == Purpose::Kept).then_some(file.checkpoint));
            }
        }
    }

    fn present<'s>(&'s self, presence: &'s Presence) -> impl Iterator<Item = (Option<HostId>, &'s Holdings)> {
        let places = self.places.iter().map(|(&place, holdings)| (place, holdings));
        places.filter(|(place, _)| place.is_none_or(|host| presence.known.contains(&host)))
    }

    fn find(&self, rows: &[PieceRange], presence: &Presence) -> Vec<PieceLocation> {
        let places = self.present(presence).map(|(place, holdings)| (place, &holdings.rows[..]));
        let mut found = find_rows(rows, &Vec::from_iter(places));
        found.iter_mut().for_each(|at| at.holders.dedup());
        found
    }

    /// Where the rows are that the epoch has inherited.
    pub fn inherited_rows(&self, plan: &Plan, presence: &Presence) -> Vec<PieceLocation> {
        self.find(plan.origin.as_ref().map_or(&[], |origin| &origin.commit.rows), presence)
    }

    /// All that must survive, but for what the epoch has written itself.
    pub fn items(&self, plan: &Plan, presence: &Presence, config: &Config) -> Vec<Item> {
        let of_rows = |purpose, at: &PieceLocation| {
            let hosts = at.holders.iter().copied().map(Some);
            let holders = Vec::from_iter(hosts.chain(at.is_in_store.then_some(None)));
            Item { purpose, files: Files::Rows(at.pieces), copies: holders.clone(), holders }
        };
        let inherited = self.inherited_rows(plan, presence);
        let mut items = Vec::from_iter(inherited.iter().map(|at| of_rows(Purpose::Rows, at)));
        items.extend(inherited.iter().filter(|_| config.shared_store).map(|at| of_rows(Purpose::Spare, at)));
        let mut files = BTreeMap::new();
        for (place, holdings) in self.present(presence) {
            for &file in holdings.files.iter().chain(&holdings.unread.files) {
                let purpose = match file.checkpoint {
                    checkpoint if self.kept.contains(&checkpoint) => Purpose::Kept,
                    checkpoint if self.origin == Some(checkpoint) => Purpose::Origin,
                    _ => continue,
                };
                let new = Item { purpose, files: Files::Checkpoint(file), holders: vec![], copies: vec![] };
                let item = files.entry(file).or_insert(new);
                if holdings.files.contains(&file) && !item.holders.contains(&place) {
                    let stays = purpose == Purpose::Origin || holdings.kept.contains(&file.checkpoint);
                    item.holders.push(place);
                    item.copies.extend(stays.then_some(place));
                }
            }
        }
        // The latest are the likeliest to be used.
        items.extend(files.into_values().rev());
        // A run that has gone back has other rows than the checkpoints that it kept before.
        let ends = inherited.iter().map(|at| ((at.pieces.epoch, at.pieces.rank), at.pieces.end));
        let ends = BTreeMap::from_iter(ends);
        let others = self.kept_logs.iter().map(|(log @ &(epoch, rank), &end)| PieceRange {
            epoch,
            rank,
            first: ends.get(log).copied().unwrap_or(0),
            end,
        });
        let others = self.find(&Vec::from_iter(others.filter(|rows| !rows.is_empty())), presence);
        items.extend(others.iter().map(|at| of_rows(Purpose::Kept, at)));
        items
    }

    /// Whether a host has any of these items, if only in a file that it can't read for now. So it may, if it has the record of
    /// a kept checkpoint that nobody can read.
    pub fn may_have(&self, host: HostId, items: &[Item]) -> bool {
        let Some(Holdings { unread, .. }) = self.places.get(&Some(host)) else { return true };
        let is_unread = |files| match files {
            Files::Checkpoint(file) => unread.files.contains(&file),
            Files::Rows(rows) => unread.rows.iter().any(|its| its.overlaps(rows)),
        };
        items.iter().any(|item| item.holders.contains(&Some(host)) || is_unread(item.files))
            || unread.records.iter().any(|it| self.kept_epochs.contains(&it.epoch) && !self.kept.contains(it))
    }
}
