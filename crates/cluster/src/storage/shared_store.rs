//! A run's dealings with a `--store`, which other runs may use too, which may fail for a while, and which a machine
//! may have failed to mount.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use tokio::time::{sleep, timeout};
use warpsim_catalog::{Commit, PieceId, PieceRange, RunId};
use warpsim_recovery::{Failure, Input, Mark, Marks, Plan, timeouts};
use warpsim_runtime::Job;
use warpsim_store::{Error, LineMarks, SharedStore, Store};

use crate::context::{Context, Event, offload};
use crate::{Settings, build_hash};

/// What all runs of a job by this build have in the store at `url`.
pub(crate) fn open_store(url: &str, job: &Job) -> Result<SharedStore, crate::Error> {
    SharedStore::open(url, &job.fingerprint(), build_hash().map_err(crate::Error::other)?).map_err(unusable)
}

/// The same of any `user`, for a reader, which makes nothing there.
pub fn existing_store(url: &str, job: &Job, user: u32) -> Result<Option<SharedStore>, crate::Error> {
    SharedStore::existing(url, &job.fingerprint(), build_hash().map_err(crate::Error::other)?, user)
        .map_err(unusable)
}

/// What a run of this name is called in etcd and in a store.
pub fn run_key(job: &Job, name: &str) -> String {
    format!("/warpsim/{}/{name}", job.fingerprint())
}

fn unusable(error: Error) -> crate::Error {
    if error.is_bad_input() { crate::Error::BadInput(error.to_string()) } else { crate::Error::other(error) }
}

impl Settings {
    /// Whether the run can go on elsewhere without meeting any of these hosts.
    pub fn can_be_overtaken(&self) -> bool {
        self.store.is_some() || !self.etcd.is_empty()
    }

    /// Refuses a shared store that can't be opened. It comes before anything is written in the run's folder.
    pub fn require_store(&self) -> Result<(), crate::Error> {
        self.store.iter().try_for_each(|url| open_store(url, &self.job).map(drop))
    }

    /// This run's own part of its shared store, if it has one. The run has the same name there as in etcd.
    pub fn own_store(&self) -> Result<Option<Store>, crate::Error> {
        let open = |url: &String| open_store(url, &self.job)?.of_run(&self.etcd_key).map_err(unusable);
        self.store.as_ref().map(open).transpose()
    }
}

fn blame_setting(error: &Error) -> Option<crate::Error> {
    error.wrong_setting().map(|setting| crate::Error::BadInput(format!("check {setting}: {error}")))
}

/// Fails if a bucket refuses this host's settings. It asks before it joins the others, since each exit from their epoch costs a
/// recovery, and a launcher starts it again and again. Returns whether the bucket has answered, so that later refusals are waited out.
pub(crate) async fn check_settings(store: &Store, notify: impl Fn(String)) -> Result<bool, crate::Error> {
    let is_set = |variable| std::env::var_os(variable).is_some_and(|value| !value.is_empty());
    if is_set("AWS_PROFILE") && !is_set("AWS_ACCESS_KEY_ID") {
        notify("AWS_PROFILE is not read: to use its keys, run `eval $(aws configure export-credentials --format env)`".into());
    }
    match timeout(timeouts::WAIT_NOTICE, store.run_ids()).await {
        Ok(Err(error)) => blame_setting(&error).map_or(Ok(false), Err),
        answer => Ok(answer.is_ok()),
    }
}

/// Repeats a request to the store until it is answered, or its outage has lasted too long.
pub(crate) async fn persist<T, F>(context: &Context, request: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let (health, began, [least, most]) = (&context.store_health, Instant::now(), timeouts::STORE_BACKOFF);
    let mut pause = least;
    loop {
        let answer = request().await;
        // A store that has never worked is more likely to be wrongly named.
        let has_worked = health.has_ever_worked.fetch_or(answer.is_ok(), Relaxed);
        let limit = if has_worked { timeouts::STORE_OUTAGE } else { timeouts::GIVE_UP };
        if let Some(refusal) = answer.as_ref().err().and_then(blame_setting).filter(|_| !has_worked) {
            context.raise(Event::Fatal(refusal));
            return answer;
        }
        match answer {
            Err(error @ Error::Other(..)) if began.elapsed() < limit => {
                if !health.is_failing.swap(true, Relaxed) && pause == least {
                    context.notice(format!("waiting for the shared store: {error}"));
                }
            }
            answer => return answer,
        }
        sleep(pause).await;
        pause = most.min(pause * 2);
    }
}

/// Returns once the store answers. One that fails counts as silent until it can be written to and listed, so that the
/// other hosts go on without this one if the fault is its alone.
pub(crate) async fn probe(context: &Context, store: &Store) {
    if context.store_health.is_failing.load(Relaxed) {
        let write_and_list = || async {
            store.probe_by_writing().await?;
            store.checkpoint_files().await.map(drop)
        };
        _ = context.check_write(persist(context, write_and_list).await);
        context.store_health.is_failing.store(false, Relaxed);
    }
    store.probe(warpsim_transport::random()).await;
}

/// The run's ids in its part of the store, which gets one if it has none. Two first starts at once may leave two, and one
/// of them then sees both.
pub(crate) async fn own_ids(context: &Context, store: &Store) -> Result<BTreeSet<RunId>, Error> {
    let (ids, new) = (persist(context, || store.run_ids()).await?, RunId(warpsim_transport::random()));
    if !ids.is_empty() {
        return Ok(ids);
    }
    persist(context, || store.add_run_id(new)).await?;
    Ok(&persist(context, || store.run_ids()).await? | &[new].into())
}

/// Where the run marks its lines while it has these ids.
pub(crate) async fn marks_of(context: &Context, ids: &BTreeSet<RunId>) -> Result<LineMarks, Error> {
    let open = || {
        let (all, ids) = (context.all_runs.clone(), ids.clone());
        offload(move || all.map_or(Ok(LineMarks::default()), |all| all.marks_of(&ids)))
    };
    persist(context, open).await
}

/// Marks the time of a line that is to be printed, and tells what other leaders have marked. The store had this id when it was listed.
pub(crate) async fn mark(
    context: &Context,
    (store, marks): (&Store, &LineMarks),
    run: RunId,
    Mark { time, author, .. }: Mark,
) -> Result<Marks, Failure> {
    let mut all = BTreeSet::new();
    context
        .check_write(persist(context, || marks.announce(time, author)).await.map(|listed| all = listed))?;
    // A bare mount point has the store's path, and none of its marks.
    if !persist(context, || store.has_run_id(run)).await.map_err(|error| context.fail(error))? {
        return Err(Failure::Transient("the run's id has vanished from the shared store".into()));
    }
    let latest = all.last().map_or(time, |&(latest, _)| latest);
    Ok(Marks { latest, overtaken: all.range(..(time, 0)).copied().collect(), is_first: all.len() == 1 })
}

/// Checks, before a commit is recorded, that the store has its checkpoint. That each writer says so is not enough, since
/// one that lacks the mount has written to its own disk. So the leader looks, and so does a host on another machine.
pub(crate) async fn confirm(
    context: &Context,
    store: &Store,
    plan: &Plan,
    commit: &Commit,
) -> Result<(), Failure> {
    if context.me != plan.leader && plan.witness() != Some(context.me) {
        return Ok(());
    }
    let began = Instant::now();
    loop {
        let is_last_look = began.elapsed() >= timeouts::STORE_LAG;
        match look_for(context, store, plan, commit, is_last_look).await {
            Err(Failure::Unshared(_)) if !is_last_look => {}
            found => return found,
        }
        sleep(timeouts::STORE_BACKOFF[0]).await;
    }
}

async fn look_for(
    context: &Context,
    store: &Store,
    plan: &Plan,
    commit: &Commit,
    is_last_look: bool,
) -> Result<(), Failure> {
    let files = persist(context, || store.checkpoint_files()).await.map_err(|error| context.fail(error))?;
    let files = files.iter().filter(|file| file.checkpoint == commit.checkpoint);
    store.expect(files.clone().copied().filter(|_| plan.leader == context.me));
    let (ranks, writers) = (BTreeSet::from_iter(files.map(|file| file.rank)), plan.working().zip(0..));
    let unseen = Vec::from_iter(writers.filter(|(_, rank)| !ranks.contains(rank)).map(|(it, _)| it.host));
    let others = plan.working().filter(|member| member.host != context.me).count();
    match unseen[..] {
        [] => {}
        _ if unseen.contains(&context.me) => {
            return Err(Failure::Transient("a checkpoint has vanished from the shared store".into()));
        }
        [_, _, ..] if unseen.len() == others => return Err(Failure::Unshared(context.me)),
        [writer, ..] => {
            // With every such writer, the leader can leave them all out at once.
            for &writer in unseen.iter().filter(|_| is_last_look) {
                context.tell(Input::Failed(plan.epoch, Failure::Unshared(writer)));
            }
            return Err(Failure::Unshared(writer));
        }
    }
    if !commit.rows.is_empty() {
        let pieces = persist(context, || store.pieces()).await.map_err(|error| context.fail(error))?;
        if !pieces_of(commit).all(|piece| pieces.contains(&piece)) {
            return Err(Failure::Transient("stored rows have vanished from the shared store".into()));
        }
    }
    Ok(())
}

pub(crate) fn pieces_of(commit: &Commit) -> impl Iterator<Item = PieceId> {
    commit.rows.iter().copied().flat_map(PieceRange::ids)
}
