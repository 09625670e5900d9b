//! Each host fetches a fixed share of a [gathered](super::gathered) checkpoint as it starts, and all that have a file in their shares
//! may be down. So hosts begin only once every file is on one of them, and the files that are left over are dealt to those that wait.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use warpsim_recovery::HostId;
use warpsim_store::FileId;

/// How long no host must have fetched anything, before files count as left over. It doubles with each deal, since one may be on its way.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Leftovers {
    /// The files that no host has said it has, each with the hosts that it has been dealt to.
    files: BTreeMap<FileId, BTreeSet<HostId>>,
    waiting: BTreeSet<HostId>,
    last_news: Option<Instant>,
    deals: u32,
}

impl Leftovers {
    pub fn of(files: impl IntoIterator<Item = FileId>) -> Self {
        Self { files: files.into_iter().map(|id| (id, BTreeSet::new())).collect(), ..Self::default() }
    }

    /// Nobody waits for a file that the launcher can't read.
    pub fn note_request(&mut self, id: FileId, is_readable: bool, now: Instant) {
        self.last_news = Some(now);
        if !is_readable {
            self.files.remove(&id);
        }
    }

    pub fn note_waiting(&mut self, host: HostId, has: &[FileId], now: Instant) {
        has.iter().for_each(|id| _ = self.files.remove(id));
        self.waiting.insert(host);
        self.last_news = Some(now);
    }

    pub fn note_ended(&mut self, host: HostId) {
        self.waiting.remove(&host);
    }

    pub fn note_commit(&mut self) {
        self.files.clear();
    }

    /// What hosts that wait are to fetch next. One that is given nothing begins, as does one that has tried each file in vain.
    pub fn deal(&mut self, now: Instant) -> BTreeMap<HostId, Vec<FileId>> {
        let done = self.waiting.extract_if(.., |host| self.files.values().all(|tried| tried.contains(host)));
        let mut orders = BTreeMap::from_iter(done.map(|host| (host, Vec::new())));
        let is_due = self.last_news.is_some_and(|at| now - at >= PATIENCE * (1 << self.deals.min(5)));
        if is_due && !self.waiting.is_empty() {
            let mut turns = self.waiting.iter().copied().cycle();
            for (&id, tried) in &mut self.files {
                if let Some(host) = turns.by_ref().take(self.waiting.len()).find(|&host| tried.insert(host)) {
                    orders.entry(host).or_default().push(id);
                }
            }
            self.waiting.retain(|host| !orders.contains_key(host));
            (self.last_news, self.deals) = (Some(now), self.deals + 1);
        }
        orders
    }
}

#[cfg(test)]
mod tests {
    use warpsim_catalog::{EpochId, PieceRange};

    use super::*;

    #[test]
    fn a_file_that_a_host_fails_to_store_goes_to_the_next_and_nobody_waits_for_ever() {
        let (file, start) = (FileId::Piece(PieceRange::empty(EpochId(1), 0).next()), Instant::now());
        let (mut leftovers, hosts) = (Leftovers::of([file]), [0, 1].map(HostId));
        hosts.into_iter().for_each(|host| leftovers.note_waiting(host, &[], start));
        assert!(leftovers.deal(start).is_empty());
        for (host, now) in hosts.into_iter().zip([start + PATIENCE, start + PATIENCE * 3]) {
            assert_eq!(leftovers.deal(now), [(host, vec![file])].into());
            leftovers.note_waiting(host, &[], now);
            assert_eq!(leftovers.deal(now), [(host, Vec::new())].into());
        }
    }
}
