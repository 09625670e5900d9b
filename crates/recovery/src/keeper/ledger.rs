//! What must survive, where it is, and where it is lacking.

use std::collections::{BTreeMap, BTreeSet};

use warpsim_catalog::{CheckpointFileId, CheckpointId, EpochId, Inventory, PieceRange, find_rows};

use crate::attendance::Attendance;
use crate::batch::{Files, Purpose, Transfer};
use crate::followers::Followers;
use crate::message::Activity;
use crate::parts::Receipt;
use crate::replicas::Placement;
use crate::sickness::eviction::Evictions;
use crate::{Config, HostId, Member, Plan};

/// A transfer names no more sources than this.
const MOST_SOURCES: usize = 5;

pub(super) struct Ledger {
    disks: BTreeMap<HostId, Disk>,
    rows_in_store: Vec<PieceRange>,
    /// The checkpoint that the epoch began with, until it has recorded a later one.
    pub origin: Option<CheckpointId>,
    kept_epochs: BTreeSet<EpochId>,
    /// Those epochs' checkpoints, if some disk has a whole record.
    kept: BTreeSet<CheckpointId>,
    /// How many pieces of each epoch's and rank's log the kept checkpoints list.
    kept_logs: BTreeMap<(EpochId, u32), u32>,
}

/// What a host has listed, and what it has copied since.
struct Disk {
    incarnation: u64,
    listing: Receipt,
    files: Vec<CheckpointFileId>,
    rows: Vec<PieceRange>,
}

/// The hosts that are there now.
#[derive(PartialEq)]
pub(super) struct Presence {
    /// Those whose copies count, where the roster now says that they are. The epoch notices if one is lost.
    members: Vec<Member>,
    /// Those that can be asked for files. They include hosts that are leaving, or left out.
    pub sources: BTreeSet<HostId>,
}

/// Rows that the epoch has inherited are on no host that answers.
pub(crate) struct RowsAreGone;

impl Presence {
    pub fn counts(&self, host: HostId) -> bool {
        self.members.binary_search_by_key(&host, |member| member.host).is_ok()
    }
}

impl Ledger {
    pub fn new(plan: &Plan, store: &Inventory, config: &Config) -> Self {
        let origin = plan.origin.as_ref().map(|origin| origin.commit.checkpoint);
        Self {
            disks: BTreeMap::new(),
            rows_in_store: store.rows.clone(),
            origin,
            kept_epochs: origin.iter().filter(|_| config.keeps_checkpoints).map(|it| it.epoch).collect(),
            kept: BTreeSet::new(),
            kept_logs: BTreeMap::new(),
        }
    }

    /// Returns whether any was new.
    pub fn read_listings(&mut self, epoch: EpochId, followers: &Followers, evictions: &Evictions) -> bool {
        let mut new = Vec::new();
        for (&host, follower) in followers {
            let listing = follower.report.receipt();
            if matches!(follower.status.activity, Activity::Listed(of, ..) if of == epoch)
                && let Some(inventory) = follower.report.value().map(|report| &report.inventory)
                && self.disks.get(&host).is_none_or(|known| known.listing != listing)
                && !evictions.is_quarantined(host)
            {
                let (files, rows) = (inventory.files.clone(), inventory.rows.clone());
                self.disks.insert(host, Disk { incarnation: follower.incarnation, listing, files, rows });
                self.kept_epochs.extend(&inventory.kept);
                new.push(inventory);
            }
        }
        for commit in new.iter().flat_map(|inventory| &inventory.commits) {
            if self.kept_epochs.contains(&commit.checkpoint.epoch)
                && !commit.is_abridged()
                && self.kept.insert(commit.checkpoint)
            {
                for rows in &commit.rows {
                    let end = self.kept_logs.entry((rows.epoch, rows.rank)).or_default();
                    *end = rows.end.max(*end);
                }
            }
        }
        !new.is_empty()
    }

    /// Takes note of a copy on a host's disk, or in the store.
    pub fn add(&mut self, host: Option<HostId>, files: Files) {
        match (host.map(|host| self.disks.get_mut(&host)), files) {
            (Some(Some(disk)), Files::Checkpoint(file)) => disk.files.push(file),
            (Some(Some(disk)), Files::Rows(rows)) => disk.rows.push(rows),
            (None, Files::Rows(rows)) => self.rows_in_store.push(rows),
            _ => {}
        }
    }

    pub fn presence(
        &self,
        plan: &Plan,
        attendance: &Attendance,
        followers: &Followers,
        evictions: &Evictions,
        config: &Config,
    ) -> Presence {
        let (mut members, mut sources) = (Vec::new(), BTreeSet::new());
        for (&host, &Disk { incarnation, .. }) in &self.disks {
            if followers.get(&host).is_none_or(|follower| follower.incarnation != incarnation) {
                continue;
            }
            // The members know the addresses only of the guests that the plan names.
            if !config.guests.contains_key(&host) || plan.guests.contains_key(&host) {
                sources.insert(host);
            }
            let is_needed = plan.needs(host);
            if attendance.counts(host) && (is_needed || !evictions.is_leaving(host)) {
                members.push(Member {
                    host,
                    incarnation,
                    location: config.locations[&host],
                    is_listed: config.is_voter(host),
                    workers: plan.member(host).map_or(0, |member| member.workers),
                    stolen: 0,
                    replicas: Vec::new(),
                    is_needed,
                });
            }
        }
        Presence { members, sources }
    }

    /// Every copy that is lacking, with the host that is to make it.
    pub fn shortfalls(
        &self,
        plan: &Plan,
        presence: &Presence,
        config: &Config,
    ) -> Result<Vec<(Purpose, HostId, Transfer)>, RowsAreGone> {
        let (placement, mut placed) = (Placement::among(&presence.members), BTreeMap::new());
        let mut workers = plan.working().map(|member| member.host).cycle();
        let mut shortfalls = Vec::new();
        for (purpose, files, mut holders) in self.wanted(plan, presence, config) {
            holders.dedup();
            let counted = Vec::from_iter(holders.iter().copied().filter(|&host| presence.counts(host)));
            let targets = match purpose {
                Purpose::Upload => vec![counted.first().copied().unwrap_or(plan.leader)],
                Purpose::Spare => Vec::from_iter(counted.is_empty().then(|| workers.next()).flatten()),
                _ => placed.entry(counted).or_insert_with_key(|it| placement.further_holders(it)).clone(),
            };
            holders.retain(|host| presence.sources.contains(host));
            holders.sort_by_key(|&host| !presence.counts(host));
            holders.truncate(MOST_SOURCES);
            for host in targets {
                if !holders.is_empty() || purpose == Purpose::Spare {
                    shortfalls.push((purpose, host, Transfer { files, from: holders.clone() }));
                } else if purpose.is_vital() {
                    return Err(RowsAreGone);
                }
            }
        }
        Ok(shortfalls)
    }

    /// All that must survive, with the hosts that have it.
    fn wanted(
        &self,
        plan: &Plan,
        presence: &Presence,
        config: &Config,
    ) -> Vec<(Purpose, Files, Vec<HostId>)> {
        let is_there = |host: HostId| presence.sources.contains(&host) || presence.counts(host);
        let disks = self.disks.iter().filter(|(host, _)| is_there(**host));
        let places = disks.clone().map(|(&host, disk)| (Some(host), &disk.rows[..]));
        let places = Vec::from_iter(places.chain([(None, &self.rows_in_store[..])]));
        let inherited = plan.origin.as_ref().map_or(&[][..], |origin| &origin.commit.rows);
        let mut wanted = Vec::new();
        for at in find_rows(inherited, &places) {
            let purposes: &[_] = match (config.shared_store, at.is_in_store) {
                (false, _) => &[Purpose::Rows],
                (true, true) => &[Purpose::Spare],
                (true, false) => &[Purpose::Upload, Purpose::Spare],
            };
            wanted.extend(purposes.iter().map(|&it| (it, Files::Rows(at.pieces), at.holders.clone())));
        }
        if config.shared_store {
            return wanted;
        }
        let mut files = BTreeMap::<_, Vec<_>>::new();
        for (&host, disk) in disks {
            disk.files.iter().for_each(|&file| files.entry(file).or_default().push(host));
        }
        // The latest are the likeliest to be used.
        for (file, holders) in files.into_iter().rev() {
            if self.kept.contains(&file.checkpoint) {
                wanted.push((Purpose::Kept, Files::Checkpoint(file), holders));
            } else if self.origin == Some(file.checkpoint) {
                wanted.push((Purpose::Origin, Files::Checkpoint(file), holders));
            }
        }
        // A run that has gone back has other rows than the checkpoints that it kept before.
        let ends = BTreeMap::from_iter(inherited.iter().map(|rows| ((rows.epoch, rows.rank), rows.end)));
        let others = self.kept_logs.iter().map(|(log @ &(epoch, rank), &end)| PieceRange {
            epoch,
            rank,
            first: ends.get(log).copied().unwrap_or(0),
            end,
        });
        let others = find_rows(&Vec::from_iter(others.filter(|rows| !rows.is_empty())), &places);
        wanted.extend(others.into_iter().map(|at| (Purpose::Kept, Files::Rows(at.pieces), at.holders)));
        wanted
    }
}
