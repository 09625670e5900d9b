//! Which hosts the run is better off without: those that are slow, keep pausing, or make epochs fail.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use warpsim_catalog::EpochId;

use crate::{Announcement, HostId, Move, timeouts};

/// The hosts that have lately *offended*: they were slow, fell silent or made an epoch fail. Heartbeats carry this
/// list, so that it survives a change of leader. Its times are therefore ages of the run, and not readings of one
/// host's clock. A host that restarts has a clean record.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Evictions(BTreeMap<HostId, Record>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Record {
    incarnation: u64,
    offences: u32,
    penalty: Option<Penalty>,
    /// When the penalty ends, or else when the last offence was.
    until: Duration,
    /// The epoch that it made fail, if that was the last offence.
    blamed_for: Option<EpochId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Penalty {
    /// It is slow, so it gets no work, and keeps copies only if commits need it.
    Evicted,
    /// It makes epochs fail, or its disk hangs, so it takes no part at all.
    Quarantined,
}

/// A host, and its incarnation.
type Offender = (HostId, u64);

/// The most hosts that can be singled out. If more than this are slow, the cause is common to all, and evicting them
/// would not help.
pub(crate) fn max_outliers(hosts: usize) -> usize {
    (hosts / 4).max(1)
}

impl Evictions {
    pub fn penalty(&self, host: HostId) -> Option<Penalty> {
        self.0.get(&host)?.penalty
    }

    pub fn contains(&self, host: HostId) -> bool {
        self.penalty(host).is_some()
    }

    /// How unfit a host is to lead: whether it has a penalty, and how often it has offended lately.
    pub fn leadership_penalty(&self, host: HostId) -> (bool, u32) {
        self.0.get(&host).map_or((false, 0), |record| (record.penalty.is_some(), record.offences))
    }

    pub fn evicted(&self) -> Vec<HostId> {
        self.0.keys().copied().filter(|&host| self.penalty(host) == Some(Penalty::Evicted)).collect()
    }

    pub fn forgive(&mut self, host: HostId) {
        self.0.remove(&host);
    }

    /// Ends the penalties that are over, and forgets old offences.
    pub fn expire(&mut self, age: Duration, incarnation_of: impl Fn(HostId) -> Option<u64>) {
        self.0.retain(|host, record| {
            record.penalty.take_if(|_| age >= record.until);
            age.saturating_sub(record.until) < timeouts::EVICTION
                && incarnation_of(*host).is_none_or(|incarnation| incarnation == record.incarnation)
        });
    }

    /// Returns the host's record, with one more offence.
    fn offend(&mut self, (host, incarnation): Offender, age: Duration) -> &mut Record {
        let record = self.0.entry(host).or_default();
        let offences = if record.incarnation == incarnation { record.offences.saturating_add(1) } else { 1 };
        *record = Record { incarnation, offences, penalty: None, until: age, blamed_for: None };
        record
    }

    /// Whether one more host may be evicted while this many are `working`. Only a few are left out at once.
    pub fn has_room(&self, working: usize) -> bool {
        self.evicted().len() < max_outliers(working + self.evicted().len())
    }

    /// Leaves a host out, for twice as long as the last time. Returns what to tell the user.
    #[must_use]
    pub fn evict(&mut self, offender: Offender, why: &str, age: Duration) -> Announcement {
        self.offend(offender, age).punish(Penalty::Evicted, timeouts::EVICTION, 5);
        Announcement::Moving(Move::Evict(offender.0, why.into()))
    }

    /// Notes that a member of this epoch has fallen silent. If it has offended before, it is evicted.
    #[must_use]
    pub fn note_silence(
        &mut self,
        offender: Offender,
        epoch: EpochId,
        working: usize,
        age: Duration,
    ) -> Option<Announcement> {
        match self.0.get(&offender.0).filter(|record| record.incarnation == offender.1) {
            // A host that dies breaks its links first, and that is one failure.
            Some(record) if record.blamed_for == Some(epoch) => {}
            Some(_) if self.has_room(working) => {
                return Some(self.evict(offender, "it keeps falling silent", age));
            }
            _ => _ = self.offend(offender, age),
        }
        None
    }

    /// Keeps a host out of the run for a while, unless it is out already.
    pub fn quarantine(&mut self, offender: Offender, age: Duration) {
        if self.penalty(offender.0) != Some(Penalty::Quarantined) {
            self.offend(offender, age).punish(Penalty::Quarantined, timeouts::QUARANTINE, 0);
        }
    }

    /// Notes that one of these hosts has made the epoch fail. Returns the one that has offended most.
    pub fn blame(
        &mut self,
        suspects: impl Iterator<Item = Offender>,
        epoch: EpochId,
        age: Duration,
    ) -> Option<HostId> {
        let offences = suspects.map(|suspect| {
            let record = self.offend(suspect, age);
            record.blamed_for = Some(epoch);
            (record.offences, suspect.0)
        });
        offences.max_by_key(|(count, _)| *count).map(|(_, host)| host)
    }

    /// Quarantines a host that has just been blamed for a file that hung. It stays out for as long as the run has `waited`
    /// for it, so that work goes on for half of the time even if all its files hang.
    pub fn quarantine_after_hang(&mut self, host: HostId, waited: Duration) {
        self.0.entry(host).and_modify(|record| record.punish(Penalty::Quarantined, waited, 0));
    }

    /// Quarantines a host that has just been blamed, if two epochs `in_a_row` have failed or this is its third offence
    /// of late. Each try with it may cost seconds, so it gets the longest term.
    ///
    /// If commits need the host, they stop for as long as it is out. It then takes three failures, and terms begin short.
    pub fn consider_quarantine(&mut self, host: HostId, in_a_row: u32, do_commits_need_it: bool) {
        let Some(record) = self.0.get_mut(&host) else { return };
        if do_commits_need_it && in_a_row > 2 {
            record.offences = record.offences.saturating_sub(1).max(1);
            record.punish(Penalty::Quarantined, timeouts::QUARANTINE, 3);
        } else if !do_commits_need_it && (in_a_row > 1 || record.offences > 2) {
            record.punish(Penalty::Quarantined, timeouts::QUARANTINE * 8, 0);
        }
    }
}

impl Record {
    fn punish(&mut self, penalty: Penalty, first_term: Duration, most_doublings: u32) {
        let term = first_term * (1 << (self.offences - 1).min(most_doublings));
        (self.penalty, self.until) = (Some(penalty), self.until.saturating_add(term));
    }
}
