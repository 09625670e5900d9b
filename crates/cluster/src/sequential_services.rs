//! What a sequential run asks of its `--store` and its `--etcd`. It has no host, and commits only when a signal stops it.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use tokio::time::sleep;
use warpsim_catalog::{CheckpointId, CommitDelta, RunId};
use warpsim_model::Time;
use warpsim_recovery::timeouts::{
    ETCD_ALLOWANCE, ETCD_LEASE, LEASE, PRINTING, STORE_BACKOFF, STORE_LEASE, WAIT_NOTICE,
};
use warpsim_recovery::{HostId, Proposal, RunState};
use warpsim_store::Store;

use crate::authority::Etcd;
use crate::storage::other_names::last_commits;
use crate::storage::shared_store::open_store;
use crate::{Error, Settings, existing_store};

/// For how long a failure is waited out. A run that is stopping has a minute in all.
const PATIENCE: Duration = Duration::from_secs(15);

/// The store and the etcd of these settings, if they name any.
pub struct SequentialServices(pub Settings);

impl SequentialServices {
    /// The last commit that either has.
    pub async fn last_commit(&self) -> Result<Time, Error> {
        let in_store = async || match self.used_store()? {
            Some(store) => self.last_commit_in(&store).await.map(Some),
            None => Ok(None),
        };
        let in_etcd = self.propose(Proposal::Read).await?.and_then(|state| Some(state.commit?.time()));
        Ok(persist(in_store).await?.max(in_etcd).unwrap_or_default())
    }

    /// That of the run's `own` part, and of any other that shares an id with it.
    async fn last_commit_in(&self, own: &Store) -> Result<Time, Error> {
        let read = async |part: &Store| {
            let last = part.checkpoints().await?.pop_last().map_or(Time::ZERO, |last| last.time);
            Ok::<_, warpsim_store::Error>((part.run_ids().await?, last))
        };
        let ((ids, last), mut parts) = (read(own).await.map_err(failed)?, Vec::new());
        if let Some(url) = self.0.store.as_ref().filter(|_| !self.0.has_run_name && !ids.is_empty()) {
            for part in open_store(url, &self.0.job)?.runs().await.map_err(failed)? {
                match read(&part).await {
                    Err(error) if error.may_pass() => return Err(failed(error)),
                    // One that is refused is another user's.
                    found => parts.extend(found),
                }
            }
        }
        let joined = last_commits(&parts);
        Ok(ids.iter().filter_map(|id| joined.get(id).copied()).fold(last, Time::max))
    }

    /// The ids that the run has in them.
    pub async fn run_ids(&self) -> Result<BTreeSet<RunId>, Error> {
        let in_store = async || match self.used_store()? {
            Some(store) => store.run_ids().await.map_err(failed),
            None => Ok(BTreeSet::new()),
        };
        let in_etcd = self.propose(Proposal::Read).await?.filter(|state| state.number > 0);
        Ok(persist(in_store).await?.into_iter().chain(in_etcd.map(|state| state.run)).collect())
    }

    /// The store, with the checkpoints in it at which a signal has stopped the run, the latest first.
    pub async fn interruptions(&self, is_what_if: bool) -> Result<Vec<(Store, CheckpointId)>, Error> {
        let list = async || {
            let Some(store) = self.used_store()? else { return Ok(Vec::new()) };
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

    /// Gives the store such a checkpoint from the `disk`. Any later run in that folder may prune it.
    pub async fn upload(
        &self,
        disk: &Store,
        checkpoint: CheckpointId,
        is_what_if: bool,
    ) -> Result<(), Error> {
        let Some(store) = persist(async || self.0.own_store()).await? else { return Ok(()) };
        disk.claim(checkpoint.epoch).await.map_err(failed)?;
        Self::copy(disk, &store, checkpoint, is_what_if, false).await
    }

    /// Commits one that has been uploaded. If it is the last commit, so that its line may be printed, the run's id is returned.
    pub async fn commit(&self, disk: &Store, checkpoint: CheckpointId) -> Result<Option<RunId>, Error> {
        if self.last_commit().await? > checkpoint.time {
            return Ok(None);
        }
        let store = persist(async || self.0.own_store()).await?;
        let in_store = persist(async || {
            let Some(store) = &store else { return Ok(None) };
            let id = store.run_ids().await.map_err(failed)?.pop_first().unwrap_or(RunId(checkpoint.epoch.0));
            store.add_run_id(id).await.map(|()| Some(id)).map_err(failed)
        });
        let in_store = in_store.await?;
        let commit = disk.commit(checkpoint).await.map_err(failed)?;
        let pieces = commit.rows.iter().filter(|rows| rows.epoch == checkpoint.epoch).map(|rows| rows.end);
        let commit = CommitDelta::new(checkpoint, commit.totals, pieces.collect());
        let marks = async || match &store {
            Some(store) => store.announce(checkpoint.time, checkpoint.epoch.0).await.map_err(failed),
            None => Ok(Default::default()),
        };
        let started = self.propose(Proposal::StartEpoch(checkpoint.epoch, vec![HostId(0)])).await?;
        let etcds_lease =
            started.filter(|it| it.number > 1).map(|it| ETCD_LEASE + it.allowance.min(ETCD_ALLOWANCE));
        // Another start of the run may be about to print an earlier time.
        if let Some(lease) = etcds_lease.max((persist(marks).await?.len() > 1).then_some(STORE_LEASE)) {
            sleep(lease + LEASE + 2 * PRINTING).await;
        }
        let taken =
            self.propose(Proposal::Commit(commit.clone(), vec![vec![HostId(0)]], Duration::ZERO)).await?;
        let run = taken.as_ref().map(|state| state.run).or(in_store);
        let is_last = taken
            .is_none_or(|state| state.epoch == checkpoint.epoch && state.commit == Some(commit))
            && persist(marks).await?.last().is_none_or(|&(latest, _)| latest <= checkpoint.time);
        Ok(run.filter(|_| is_last))
    }

    /// Nothing is made in a store that the job has never used.
    fn used_store(&self) -> Result<Option<Store>, Error> {
        let user = rustix::process::geteuid().as_raw();
        match &self.0.store {
            Some(url) if existing_store(url, &self.0.job, user)?.is_some() => self.0.own_store(),
            _ => Ok(None),
        }
    }

    async fn propose(&self, proposal: Proposal) -> Result<Option<RunState>, Error> {
        if self.0.etcd.is_empty() {
            return Ok(None);
        }
        let etcd = Etcd::new(&self.0)?;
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
