//! Which checkpoint to gather, of those that hosts have offered, and whom to ask for each of its files.

use std::collections::{BTreeMap, BTreeSet};

use warpsim_catalog::Commit;
use warpsim_model::Time;
use warpsim_recovery::HostId;
use warpsim_store::FileId;

use super::holdings::{Holdings, Offer};

#[derive(Default)]
pub(super) struct Collection {
    /// What each host has offered, and not failed to send.
    offers: BTreeMap<HostId, Offer>,
    have_offers_changed: bool,
    target: Option<Holdings>,
    /// The files that are on their way, and from whom.
    asked: BTreeMap<FileId, HostId>,
    received: BTreeSet<FileId>,
}

impl Collection {
    pub fn note_offer(&mut self, host: HostId, offer: Offer) {
        self.offers.insert(host, offer);
        self.have_offers_changed = true;
    }

    pub fn note_lost(&mut self, is_lost: impl Fn(HostId) -> bool) {
        self.have_offers_changed |= self.offers.extract_if(.., |&host, _| is_lost(host)).count() > 0;
    }

    /// Takes the hosts that still owe files for lost.
    pub fn give_up_on_senders(&mut self) {
        let senders = BTreeSet::from_iter(self.asked.values().copied());
        self.note_lost(|host| senders.contains(&host));
    }

    pub fn note_unreadable(&mut self, host: HostId, id: FileId) {
        self.offers.entry(host).and_modify(|offer| _ = offer.files.remove(&id));
        self.have_offers_changed = true;
    }

    pub fn note_received(&mut self, id: FileId) {
        self.asked.remove(&id);
        self.received.insert(id);
    }

    /// The files to ask each host for, of those that nobody has sent or is sending. They are of the checkpoint at this time, or
    /// of a later one once that can't be had whole.
    pub fn requests(&mut self, time: Time) -> BTreeMap<HostId, Vec<FileId>> {
        let mut requests = BTreeMap::<_, Vec<_>>::new();
        if !std::mem::take(&mut self.have_offers_changed) {
            return requests;
        }
        let Self { offers, target, asked, received, .. } = self;
        let available = offers.values().flat_map(|offer| &offer.files).chain(&*received).copied().collect();
        if target.as_ref().is_none_or(|target| !target.files.is_subset(&available)) {
            let commits = offers.values().flat_map(|offer| &offer.commits);
            *target = Holdings::choose(commits.filter(|commit| commit.time() >= time), &available, time);
        }
        let Some(Holdings { files, .. }) = target else { return requests };
        asked.retain(|id, host| {
            files.contains(id) && offers.get(host).is_some_and(|it| it.files.contains(id))
        });
        for (&host, offer) in &*offers {
            for &id in offer.files.intersection(files).filter(|id| !received.contains(id)) {
                asked.entry(id).or_insert_with(|| {
                    requests.entry(host).or_default().push(id);
                    host
                });
            }
        }
        requests
    }

    /// The time of the latest checkpoint that the offers make up, of those hosts that count.
    pub fn latest_on(&self, counts: impl Fn(HostId) -> bool) -> Time {
        let offers =
            Vec::from_iter(self.offers.iter().filter(|(host, _)| counts(**host)).map(|(_, offer)| offer));
        let available = offers.iter().flat_map(|offer| &offer.files).copied().collect();
        let found = Holdings::choose(offers.iter().flat_map(|offer| &offer.commits), &available, Time::MAX);
        found.map_or(Time::ZERO, |found| found.commit.time())
    }

    pub fn offerers(&self) -> BTreeSet<HostId> {
        self.offers.keys().copied().collect()
    }

    pub fn has_files_on(&self, counts: impl Fn(HostId) -> bool) -> bool {
        self.offers.iter().any(|(&host, offer)| counts(host) && !offer.files.is_empty())
    }

    /// The latest that any host has offered, with or without its files.
    pub fn last_commit(&self) -> Option<&Commit> {
        self.offers.values().flat_map(|offer| &offer.commits).max_by_key(|commit| commit.time())
    }

    /// Whether a host has yet to make its offer, or may yet be asked for a file.
    pub fn awaits(&self, host: HostId) -> bool {
        !self.offers.contains_key(&host) || self.has_target()
    }

    /// Whether the offers made up a checkpoint, when [requests](Self::requests) were last made.
    pub fn has_target(&self) -> bool {
        self.target.is_some()
    }

    /// The checkpoint whose files have all come.
    pub fn complete(&self) -> Option<&Commit> {
        let target = self.target.as_ref()?;
        (self.asked.is_empty() && target.files.is_subset(&self.received)).then_some(&target.commit)
    }
}

#[cfg(test)]
mod tests {
    use warpsim_catalog::{CheckpointFileId, CheckpointId, EpochId};

    use super::*;

    fn checkpoint(time: u64) -> CheckpointId {
        CheckpointId { time: Time(time), epoch: EpochId(1) }
    }

    fn file((time, rank): (u64, u32)) -> FileId {
        let checkpoint = checkpoint(time);
        FileId::Checkpoint(CheckpointFileId { checkpoint, rank, of: 2, first_lp: rank, end_lp: rank + 1 })
    }

    /// Each file has its time and its rank.
    fn offer(files: &[(u64, u32)]) -> Offer {
        let commit = |time| Commit { checkpoint: checkpoint(time), totals: Default::default(), rows: vec![] };
        let commits = files.iter().map(|&(time, _)| commit(time)).collect();
        Offer { commits, files: files.iter().copied().map(file).collect(), ..Offer::default() }
    }

    fn deliver(collection: &mut Collection) -> Option<Time> {
        collection.requests(Time(1)).into_values().flatten().for_each(|id| collection.note_received(id));
        collection.complete().map(Commit::time)
    }

    #[test]
    fn a_later_checkpoint_is_gathered_only_if_the_first_that_was_offered_is_not_whole() {
        for (second, gathered) in [(&[(1, 1), (2, 1)][..], 1), (&[(2, 1)], 2)] {
            let mut collection = Collection::default();
            collection.note_offer(HostId(0), offer(&[(1, 0), (2, 0)]));
            assert_eq!(deliver(&mut collection), None);
            collection.note_offer(HostId(1), offer(second));
            assert_eq!(deliver(&mut collection), Some(Time(gathered)));
        }
    }

    #[test]
    fn a_later_checkpoint_is_gathered_once_no_copy_of_a_file_can_be_read() {
        let mut collection = Collection::default();
        collection.note_offer(HostId(0), offer(&[(1, 0), (1, 1), (2, 0), (2, 1)]));
        assert_eq!(collection.requests(Time(1))[&HostId(0)], [(1, 0), (1, 1)].map(file));
        collection.note_received(file((1, 0)));
        collection.note_unreadable(HostId(0), file((1, 1)));
        assert_eq!(deliver(&mut collection), Some(Time(2)));
    }
}
