//! Which of a run's etcds came after which.
//!
//! Numbers alone don't tell. A run that goes on from a record need not meet the former machines, so it may count
//! generations afresh. And an earlier etcd may have as high a floor, if it made no commit or one that the record lacks.
//! So each etcd also names those that it takes over from. No name is ever forgotten, since any machine may come back.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use warpsim_model::Time;

/// How many hosts files are named in heartbeats and statuses. Disks keep all, and pass them on in view changes.
const MOST: usize = 32;

/// An etcd's place among those that the run has had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Founding {
    pub(crate) generation: u32,
    pub(super) floor: Time,
    pub(super) epoch: u64,
}

impl Founding {
    pub(super) fn is_after(self, other: Self) -> bool {
        self.generation > other.generation && self.floor >= other.floor
    }

    pub(super) fn raise_to(&mut self, other: Self) {
        (self.generation, self.floor) = (self.generation.max(other.generation), self.floor.max(other.floor));
        self.epoch = self.epoch.max(other.epoch);
    }
}

/// Hosts files, each with the last etcd that was known of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Predecessors(Vec<(u64, Founding)>);

impl Predecessors {
    pub(super) fn add(&mut self, id: u64, etcd: Founding) {
        match self.0.iter_mut().find(|(known, _)| *known == id) {
            Some((_, last)) => last.raise_to(etcd),
            None => self.0.push((id, etcd)),
        }
    }

    pub(super) fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|&(id, etcd)| self.add(id, etcd));
    }

    /// Leaves as many as a message that is sent often may carry.
    pub(super) fn keep_latest(&mut self) {
        self.keep_latest_and(&BTreeSet::new());
    }

    pub(super) fn keep_latest_and(&mut self, wanted: &BTreeSet<u64>) {
        self.0.sort_unstable_by_key(|&(id, etcd)| (Reverse(etcd), id));
        let older = self.0.split_off(self.0.len().min(MOST));
        self.0.extend(older.into_iter().filter(|(id, _)| wanted.contains(id)));
    }

    pub(super) fn contains_all(&self, other: &Self) -> bool {
        other.0.iter().all(|&(id, etcd)| self.contains(id, etcd))
    }

    fn contains(&self, id: u64, former: Founding) -> bool {
        let named = self.0.iter().find(|(known, _)| *known == id).map(|(_, etcd)| *etcd).unwrap_or_default();
        named.generation >= former.generation && named.epoch >= former.epoch
    }
}

/// The last etcd that is known to have been agreed on, and those from which it or an earlier one took over.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    pub(super) last: Founding,
    pub(crate) predecessors: Predecessors,
}

impl Succession {
    pub(super) fn merge(&mut self, other: &Self) {
        self.last = self.last.max(other.last);
        self.predecessors.merge(&other.predecessors);
    }

    pub(super) fn has_taken_over_from(&self, id: u64, former: Founding) -> bool {
        self.last.is_after(former) && self.predecessors.contains(id, former)
    }
}
