//! What a sequential run asks of its `--store` and its `--etcd`. It has no host, and commits only when a signal stops it.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use tokio::time::sleep;
use warpsim_catalog::{CheckpointId, CommitDelta, RunId};
use warpsim_model::Time;
use warpsim_recovery::timeouts::{LEASE, PRINTING, STORE_BACKOFF, STORE_LEASE, WAIT_NOTICE};
use warpsim_recovery::{HostId, Proposal, RunState};
use warpsim_runtime::Simulation;
use warpsim_store::{SharedStore, Store};

use crate::authority::Etcd;
use crate::remembered::remembered_alone;
use crate::storage::former_ids::{FormerIds, Listing};
use crate::storage::shared_store::{check_settings, open_store};
use crate::{Error, Settings, existing_store};

/// For how long a failure is waited out. A run that is stopping has a minute in all.
const PATIENCE: Duration = Duration::from_secs(15);

/// The store and the etcd of a run, if it has any.
pub struct SequentialServices {
    /// What names them.
    pub settings: Settings,
    /// The ids that its folder remembers from stores.
    former_ids: BTreeSet<RunId>,
    /// Likewise from etcds.
    ids_in_etcds: BTreeSet<RunId>,
}

impl SequentialServices {
    /// Reads the run's folder, and asks nothing of them yet.
    pub fn new(settings: Settings, simulation: &dyn Simulation) -> Result<Self, Error> {
        let memory = remembered_alone(&settings, simulation)?;
        Ok(Self { former_ids: memory.ids_in_stores(), ids_in_etcds: memory.ids_in_etcds(), settings })
    }

    /// Fails, as a host does, if a bucket refuses the run's settings.
    pub async fn check_bucket(&self, notify: impl Fn(String)) -> Result<(), Error> {
        match self.used_store() {
            Ok(Some((_, own))) if own.is_bucket() => check_settings(&own, notify).await.map(drop),
            _ => Ok(()),
        }
    }

    /// The last commit that either has, and the ids whose commits that allows for.
    pub async fn last_commit(&self) -> Result<(Time, BTreeSet<RunId>), Error> {
        let in_etcd = self.propose(Proposal::Read).await?.filter(|state| state.number > 0);
        let (in_store, listing) = persist(async || self.search_store().await).await?;
        let ids = listing.last_commits().into_keys().chain(in_etcd.as_ref().map(|state| state.run)).collect();
        Ok((in_etcd.map_or(in_store, |state| in_store.max(state.last_commit())), ids))
    }

    /// The last commit under the run's name, or under any that its ids lead to.
    async fn search_store(&self) -> Result<(Time, Listing), Error> {
        let Some((all, own)) = self.used_store()? else { return Ok(Default::default()) };
        let mut ids = own.run_ids().await.map_err(failed)?;
        let last = own.checkpoints().await.map_err(failed)?.pop_last().map_or(Time::ZERO, |last| last.time);
        ids.extend(&self.former_ids);
        if ids.is_empty() {
            return Ok((last, Listing::default()));
        }
        let mut listing = self.former_ids_in(&all).look_for().await.map_err(failed)?;
        let found = listing.last_commits();
        let needs_all = !self.settings.has_run_name || ids.iter().any(|id| !found.contains_key(id));
        // One that is refused is another user's.
        if let Some((_, error)) = listing.unread.drain(..).find(|(_, error)| needs_all && error.may_pass()) {
            return Err(failed(error));
        }
        Ok((ids.iter().filter_map(|id| found.get(id).copied()).fold(last, Time::max), listing))
    }

    fn former_ids_in<'a>(&'a self, all: &'a SharedStore) -> FormerIds<'a> {
        FormerIds { ids: &self.former_ids, all, settings: &self.settings, host: None }
    }

    /// The store, with the checkpoints in it at which a signal has stopped the run, the latest first.
    pub async fn interruptions(&self, is_what_if: bool) -> Result<Vec<(Store, CheckpointId)>, Error> {
        let list = async || {
            let Some((_, store)) = self.used_store()? else { return Ok(Vec::new()) };
            let noted = store.interruptions(is_what_if).await.map_err(failed)?;
            let stored =
                store.checkpoint_files().await.map_err(failed)?.into_iter().rev().map(|it| it.checkpoint);
            Ok(stored.filter(|it| noted.contains(it)).map(|it| (store.clone(), it)).collect())
        };
        persist(list).await
    }

    /// Copies such a checkpoint. If it `mends`, it reads what is there already, for which a run that is stopping has no time.
    pub async fn copy(
        from: &Store,
        to: &Store,
        checkpoint: CheckpointId,
        is_what_if: bool,
        mends: bool,
    ) -> Result<(), Error> {
        let copy = async || {
            from.copy_checkpoint(checkpoint, to, mends).await.map_err(failed)?;
            to.note_interruption(checkpoint, is_what_if).await.map_err(failed)
        };
        persist(copy).await
    }

    /// Gives the store such a checkpoint from the `disk`.
    pub async fn upload(
        &self,
        disk: &Store,
        checkpoint: CheckpointId,
        is_what_if: bool,
    ) -> Result<(), Error> {
        let Some(store) = persist(async || self.settings.own_store()).await? else { return Ok(()) };
        disk.claim(checkpoint.epoch).await.map_err(failed)?;
        Self::copy(disk, &store, checkpoint, is_what_if, false).await
    }

    /// Commits one that has been uploaded, and has the folder `remember` the run's ids in etcd and the store. Returns whether it is the last commit even
    /// then, so that its line may be printed.
    pub async fn commit(
        &self,
        disk: &Store,
        checkpoint: CheckpointId,
        remember: impl FnOnce([Option<RunId>; 2]) -> Result<(), Error>,
    ) -> Result<bool, Error> {
        let in_etcd = self.propose(Proposal::Read).await?.map(|state| state.last_commit());
        let (last, listing) = persist(async || self.search_store().await).await?;
        if in_etcd.max(Some(last)) > Some(checkpoint.time) {
            return Ok(false);
        }
        let store = persist(async || self.store()).await?;
        let in_store = persist(async || {
            let Some((all, store)) = &store else { return Ok(None) };
            self.former_ids_in(all).take_along(store, &listing).await.map_err(failed)?;
            let id = store.run_ids().await.map_err(failed)?.pop_first().unwrap_or(RunId(checkpoint.epoch.0));
            store.add_run_id(id).await.map(|()| Some(id)).map_err(failed)
        });
        let in_store = in_store.await?;
        let commit = disk.commit(checkpoint).await.map_err(failed)?;
        let pieces = commit.rows.iter().filter(|rows| rows.epoch == checkpoint.epoch).map(|rows| rows.end);
        let commit = CommitDelta::new(checkpoint, commit.totals, pieces.collect());
        let marks = async || {
            let Some((all, store)) = &store else { return Ok(Default::default()) };
            let marks = all.marks_of(&store.run_ids().await.map_err(failed)?).map_err(failed)?;
            marks.announce(checkpoint.time, checkpoint.epoch.0).await.map_err(failed)
        };
        let started = self
            .propose(Proposal::StartEpoch(checkpoint.epoch, vec![HostId(0)], self.ids_in_etcds.clone()))
            .await?;
        let etcds_lease = started.filter(|it| it.number > 1).map(|it| it.longest_lease());
        // Another start of the run may be about to print an earlier time.
        if let Some(lease) = etcds_lease.max((persist(marks).await?.len() > 1).then_some(STORE_LEASE)) {
            sleep(lease + LEASE + 2 * PRINTING).await;
        }
        let taken = self
            .propose(Proposal::Commit(
                commit.clone(),
                vec![vec![HostId(0)]],
                Duration::ZERO,
                self.ids_in_etcds.clone(),
            ))
            .await?;
        let is_last = async |in_etcd: Option<RunState>| -> Result<bool, Error> {
            Ok(in_etcd.is_none_or(|it| it.epoch == checkpoint.epoch && it.commit.as_ref() == Some(&commit))
                && persist(marks).await?.last().is_none_or(|&(latest, _)| latest <= checkpoint.time))
        };
        let ids = [taken.as_ref().map(|state| state.run), in_store];
        if !is_last(taken).await? {
            return Ok(false);
        }
        remember(ids)?;
        // The disk may have taken any time.
        is_last(self.propose(Proposal::Read).await?).await
    }

    /// All runs' parts of the store, and this one's.
    fn store(&self) -> Result<Option<(SharedStore, Store)>, Error> {
        let all = self.settings.store.as_ref().map(|url| open_store(url, &self.settings.job)).transpose()?;
        Ok(all.zip(self.settings.own_store()?))
    }

    /// Likewise, but nothing is made in a store that the job has never used.
    fn used_store(&self) -> Result<Option<(SharedStore, Store)>, Error> {
        let user = rustix::process::geteuid().as_raw();
        match &self.settings.store {
            Some(url) if existing_store(url, &self.settings.job, user)?.is_some() => self.store(),
            _ => Ok(None),
        }
    }

    async fn propose(&self, proposal: Proposal) -> Result<Option<RunState>, Error> {
        if self.settings.etcd.is_empty() {
            return Ok(None);
        }
        let etcd = Etcd::new(&self.settings)?;
        etcd.remember(&self.ids_in_etcds);
        let propose = async || {
            let answer = etcd.propose(&proposal, WAIT_NOTICE).await;
            etcd.check_access(&answer)?;
            answer.map_err(|why| Error::Other(format!("can't use --etcd: {why}")))
        };
        persist(propose).await.map(Some)
    }
}

fn failed(error: warpsim_store::Error) -> Error {
    if error.may_pass() { Error::other(error) } else { Error::BadInput(error.to_string()) }
}

async fn persist<T>(request: impl AsyncFn() -> Result<T, Error>) -> Result<T, Error> {
    let (began, [mut pause, longest]) = (Instant::now(), STORE_BACKOFF);
    loop {
        match request().await {
            Err(Error::Other(_)) if began.elapsed() < PATIENCE => sleep(pause).await,
            answer => return answer,
        }
        pause = longest.min(2 * pause);
    }
}
