//! Which hosts the run is better off without: those that are slow, keep pausing, or make epochs fail.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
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
    /// How many of those have had it evicted.
    evictions: u32,
    penalty: Option<Penalty>,
    /// When the penalty ends, or else when the last offence was.
    until: Duration,
    /// The epoch that it made fail, if that was the last offence.
    blamed_for: Option<EpochId>,
    /// The term that it has been given since the last checkpoint. It begins again whenever an epoch is blamed on any
    /// host, or sick hosts might return as fast as others are found.
    term: Option<Duration>,
    /// Whether its quarantine rests on commits not needing it.
    is_dispensable: bool,
    /// How many such quarantines it has served to their end.
    served: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Penalty {
    /// It is slow, so it gets no work, and keeps copies only if commits need it.
    Evicted,
    /// It makes epochs fail, or its disk hangs, so it takes no part at all.
    Quarantined,
    /// It is to leave, so it only serves its files until others have them.
    Leaving,
}

/// A host, and its incarnation.
pub(crate) type Offender = (HostId, u64);

/// The most hosts that can be singled out. If more than this are slow, the cause is common to all, and evicting them
/// would not help.
pub(crate) fn max_outliers(hosts: usize) -> usize {
    (hosts / 4).max(1)
}

impl Evictions {
    pub fn penalty(&self, host: HostId) -> Option<Penalty> {
        self.0.get(&host)?.penalty
    }

    /// Tells these from any others.
    pub fn digest(&self) -> u64 {
        BuildHasherDefault::<DefaultHasher>::default()
            .hash_one(postcard::to_stdvec(self).expect("it is plain data"))
    }

    /// Whether they are too few to be worth leaving out of any heartbeat.
    pub fn are_few(&self) -> bool {
        self.0.len() <= 16
    }

    /// Whether no host has offended lately.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, host: HostId) -> bool {
        self.penalty(host).is_some()
    }

    /// How unfit a host is to lead: whether it has a penalty, and how often it has offended lately.
    pub fn leadership_penalty(&self, host: HostId) -> (bool, u32) {
        self.0.get(&host).map_or((false, 0), |record| (record.penalty.is_some(), record.offences))
    }

    pub fn evicted(&self) -> Vec<HostId> {
        self.with(Penalty::Evicted).collect()
    }

    pub fn with(&self, penalty: Penalty) -> impl Iterator<Item = HostId> {
        self.0.iter().filter(move |(_, record)| record.penalty == Some(penalty)).map(|(&host, _)| host)
    }

    pub fn forgive(&mut self, host: HostId) {
        self.0.remove(&host);
    }

    /// Ends the penalties that are over, and forgets old offences.
    pub fn expire(&mut self, age: Duration, incarnation_of: impl Fn(HostId) -> Option<u64>) {
        self.0.retain(|host, record| {
            if record.penalty.take_if(|_| age >= record.until).is_some() && record.is_dispensable {
                record.served = record.served.saturating_add(record.term.is_none().into());
            }
            (record.term.is_some() || age.saturating_sub(record.until) < timeouts::EVICTION)
                && incarnation_of(*host).is_none_or(|incarnation| incarnation == record.incarnation)
        });
    }

    /// Returns the host's record, with one more offence.
    fn offend(&mut self, (host, incarnation): Offender, age: Duration) -> &mut Record {
        let record = self.0.entry(host).or_default();
        let last = if record.incarnation == incarnation { *record } else { Record::default() };
        let (offences, Record { evictions, served, .. }) = (last.offences.saturating_add(1), last);
        *record = Record { incarnation, offences, evictions, until: age, served, ..Record::default() };
        record
    }

    /// Whether one more host may be evicted while this many are `working`. Only a few are left out at once.
    pub fn has_room(&self, working: usize) -> bool {
        self.has_room_for(1, working + self.evicted().len())
    }

    /// Whether this many more may be evicted, where so many hosts are `present`.
    pub fn has_room_for(&self, more: usize, present: usize) -> bool {
        self.evicted().len() + more <= max_outliers(present)
    }

    /// Leaves a host out, for twice as long as the last time. Returns what to tell the user.
    #[must_use]
    pub fn evict(&mut self, offender: Offender, why: &str, age: Duration) -> Announcement {
        let record = self.offend(offender, age);
        record.punish(Penalty::Evicted, timeouts::EVICTION * (1 << record.evictions.min(5)));
        record.evictions = record.evictions.saturating_add(1);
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

    pub fn note_leaving(&mut self, offender: Offender, age: Duration) {
        if self.penalty(offender.0).is_none_or(|penalty| penalty == Penalty::Evicted) {
            self.offend(offender, age).punish(Penalty::Leaving, timeouts::HAND_OVER);
        }
    }

    /// Keeps a host out of the run for a while, unless it is out already.
    pub fn quarantine(&mut self, offender: Offender, age: Duration) {
        if !self.is_quarantined(offender.0) {
            self.offend(offender, age).punish(Penalty::Quarantined, timeouts::QUARANTINE);
        }
    }

    /// Notes that some of these hosts have made the epoch fail. Those that were left out before it stay out.
    pub fn blame(&mut self, suspects: impl Iterator<Item = Offender>, epoch: EpochId, age: Duration) {
        suspects.for_each(|suspect| self.offend(suspect, age).blamed_for = Some(epoch));
        for record in self.0.values_mut() {
            if let Some(term) = record.term {
                (record.penalty, record.until) = (Some(Penalty::Quarantined), age.saturating_add(term));
            }
        }
    }

    /// The hosts that are left can work together, so from now on terms run out.
    pub fn note_checkpoint(&mut self) {
        self.0.values_mut().for_each(|record| record.term = None);
    }

    /// Quarantines a host that has just been blamed for a file that hung. It stays out for as long as the run has `waited`
    /// for it, so that work goes on for half of the time even if all its files hang.
    pub fn quarantine_after_hang(&mut self, host: HostId, waited: Duration, age: Duration) {
        self.0.entry(host).and_modify(|record| record.sentence(waited, false, age));
    }

    /// Quarantines a host that is to blame, if two epochs `in_a_row` have failed or it keeps offending. Each try with
    /// it may cost seconds, so it gets a long term, and twice that the next time.
    ///
    /// If commits need the host, they stop for as long as it is out. It then takes three failures, and terms begin short.
    pub fn consider_quarantine(
        &mut self,
        (host, incarnation): Offender,
        in_a_row: u32,
        do_commits_need_it: bool,
        age: Duration,
    ) {
        let record = self.0.entry(host).or_insert(Record {
            incarnation,
            offences: 1,
            until: age,
            ..Record::default()
        });
        if do_commits_need_it && in_a_row > 2 {
            record.offences = record.offences.saturating_sub(1).max(1);
            record.sentence(timeouts::QUARANTINE * (1 << (record.offences - 1).min(3)), false, age);
        } else if !do_commits_need_it && (in_a_row > 1 || record.offences > 2 || record.served > 0) {
            record.sentence(timeouts::QUARANTINE * (8 << record.served.min(3)), true, age);
        }
    }

    pub fn is_quarantined(&self, host: HostId) -> bool {
        self.penalty(host) == Some(Penalty::Quarantined)
    }

    pub fn is_leaving(&self, host: HostId) -> bool {
        self.penalty(host) == Some(Penalty::Leaving)
    }

    /// Whether the host is quarantined on the understanding that commits can do without it.
    pub fn is_dispensable(&self, host: HostId) -> bool {
        self.is_quarantined(host) && self.0[&host].is_dispensable
    }

    /// Ends a host's quarantine early. Its offences are remembered.
    pub fn release(&mut self, host: HostId, age: Duration) {
        if let Some(record) = self.0.get_mut(&host).filter(|it| it.penalty == Some(Penalty::Quarantined)) {
            (record.penalty, record.term, record.until) = (None, None, age);
        }
    }
}

impl Record {
    fn sentence(&mut self, term: Duration, is_dispensable: bool, age: Duration) {
        (self.penalty, self.until) = (Some(Penalty::Quarantined), age.saturating_add(term));
        (self.term, self.is_dispensable) = (Some(term), is_dispensable);
    }

    fn punish(&mut self, penalty: Penalty, term: Duration) {
        (self.penalty, self.until) = (Some(penalty), self.until.saturating_add(term));
    }
}
