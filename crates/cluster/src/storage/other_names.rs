//! The parts of a shared store that have other names than the run has now. They are other runs', or its own from before it was
//! moved or gained a launcher.
//!
//! Hosts that were started by hand may be started again without having heard of a launcher, and the other way round. So a run that goes
//! to or from their empty name takes its id along, and parts that share an id have one last commit.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::task::JoinSet;
use warpsim_catalog::{CheckpointFileId, CheckpointId, Commit, EpochId, Inventory, RunId};
use warpsim_model::Time;
use warpsim_recovery::{AuthorityKind, Failure, FormerNames, Input};
use warpsim_store::{Error, FileId, SharedStore, Store};

use crate::context::{Context, offload};
use crate::storage::hangs;
use crate::storage::shared_store::{persist, pieces_of, run_key};

/// How many of another run's files are copied at once.
const COPIES_AT_ONCE: usize = 8;
/// How many parts are listed at once. A store may have thousands, and each listing waits for a round trip.
const LISTINGS_AT_ONCE: usize = 16;
/// For how long in all a search waits for parts that are refused.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(30);
/// How often a part that is still refused after that is tried again.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// What a host has found in those parts so far.
#[derive(Default)]
pub(crate) struct Search {
    /// Their [ids].
    pub found: BTreeMap<RunId, Time>,
    /// What it last looked for.
    sought: Option<FormerNames>,
    /// The parts that could not be read, if one of them may be the run's own.
    unread: Vec<Store>,
    /// Whether that one has answered since.
    has_news: Arc<AtomicBool>,
    retries: JoinSet<()>,
}

impl Search {
    /// Looks before an epoch is planned. It does so again only if there is news of the run's past, since a recovery must be quick.
    pub async fn update(
        &mut self,
        context: &Arc<Context>,
        own: &Store,
        epoch: EpochId,
        former: Option<FormerNames>,
    ) {
        self.retries = JoinSet::new();
        let former = former.or(match &self.sought {
            None => Some(remembered(context)),
            Some(sought) => self.has_news.swap(false, Relaxed).then(|| sought.clone()),
        });
        if let Some((all, former)) = context.all_runs.as_ref().zip(former) {
            let (found, unread) = ids(context, all, &former).await;
            self.found.extend(found);
            let kept = keep_ids(context, all, own, (&former, &self.found)).await;
            _ = context.check_write(kept);
            let adopted = adopt(context, all, own, (&former, &self.found)).await;
            adopted.unwrap_or_else(|error| context.notice(error));
            (self.sought, self.unread) = (Some(former), unread);
        }
        let sought = self.sought.iter().flat_map(|former| former.ids.iter().copied());
        let missing = Vec::from_iter(sought.filter(|id| !self.found.contains_key(id)));
        if !missing.is_empty() && !self.unread.is_empty() && !context.settings.takes_over {
            self.retries.spawn(retry(
                context.clone(),
                epoch,
                self.unread.clone(),
                missing,
                self.has_news.clone(),
            ));
        }
    }
}

/// Ends the epoch, which can commit nothing, once one of these parts shows an id that is `missing`.
async fn retry(
    context: Arc<Context>,
    epoch: EpochId,
    parts: Vec<Store>,
    missing: Vec<RunId>,
    has_news: Arc<AtomicBool>,
) {
    loop {
        tokio::time::sleep(RETRY_INTERVAL).await;
        let listings = side_by_side(parts.iter().map(Store::run_ids).collect()).await;
        if listings.into_iter().flatten().flatten().any(|id| missing.contains(&id)) {
            has_news.store(true, Relaxed);
            let why = "the run's former part of the store answers again";
            context.tell(Input::Failed(epoch, Failure::Transient(why.into())));
        }
    }
}

/// What this host's own disk knows.
fn remembered(Context { config, .. }: &Context) -> FormerNames {
    FormerNames {
        ids: config.memory.run_under(AuthorityKind::Store).into_iter().collect(),
        floor: config.floor,
    }
}

async fn side_by_side<F: Future>(requests: Vec<F>) -> Vec<F::Output> {
    stream::iter(requests).buffered(LISTINGS_AT_ONCE).collect().await
}

/// [Repeats](persist) a request if this run `needs` what it had under a former name. Otherwise one try is enough.
/// A part of a bucket that is refused may well be another user's, so that is waited out only until the `deadline`.
async fn ask_other_part<T, F>(
    context: &Context,
    needs: bool,
    deadline: Instant,
    request: impl Fn() -> F,
) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let may_be_let_in = || context.shared.as_ref().is_some_and(Store::is_bucket) && Instant::now() < deadline;
    let ask = || async {
        match request().await {
            Err(error) if needs && (error.may_pass() || may_be_let_in()) => Err(error),
            answer => Ok(answer),
        }
    };
    persist(context, ask).await?
}

/// The ids in all parts that can be read, each with its part's last commit. A run whose disks remember one of them has not lost
/// its store, and announces nothing below that commit. But a `--run-name` of its own makes it another run from here on.
/// It also returns the parts that stay unread.
async fn ids(
    context: &Context,
    all: &SharedStore,
    former: &FormerNames,
) -> (BTreeMap<RunId, Time>, Vec<Store>) {
    let (mut read, mut failed) = (Vec::new(), Vec::new());
    let parts = persist(context, || all.runs()).await.unwrap_or_default();
    let listings = side_by_side(parts.iter().map(|part| ids_in(context, part)).collect()).await;
    for (part, listed) in parts.into_iter().zip(listings) {
        match listed {
            Ok(found) => read.push(found),
            Err(_) => failed.push(part),
        }
    }
    let deadline = Instant::now() + REFUSAL_TIMEOUT;
    let mut unread = Vec::new();
    for part in failed {
        let needs = former.ids.iter().any(|id| read.iter().all(|(ids, _)| !ids.contains(id)));
        match ask_other_part(context, needs, deadline, || ids_in(context, &part)).await {
            Ok(found) => read.push(found),
            Err(_) => unread.push(part),
        }
    }
    (last_commits(&read), unread)
}

async fn ids_in(context: &Context, part: &Store) -> Result<(BTreeSet<RunId>, Time), Error> {
    let last = if context.settings.has_run_name { None } else { part.checkpoints().await?.pop_last() };
    Ok((part.run_ids().await?, last.map_or(Time::ZERO, |last| last.time)))
}

/// For each id, the last commit in any part that it leads to, through ids that parts share.
pub(crate) fn last_commits(parts: &[(BTreeSet<RunId>, Time)]) -> BTreeMap<RunId, Time> {
    let (mut times, mut has_changed) = (BTreeMap::new(), true);
    while std::mem::take(&mut has_changed) {
        for (ids, last) in parts {
            let latest = ids.iter().filter_map(|id| times.get(id).copied()).fold(*last, Time::max);
            ids.iter().for_each(|&id| has_changed |= times.insert(id, latest) != Some(latest));
        }
    }
    times
}

/// Adds the run's former ids to its `own` part, if either part has the empty name.
async fn keep_ids(
    context: &Context,
    all: &SharedStore,
    own: &Store,
    (names, found): (&FormerNames, &BTreeMap<RunId, Time>),
) -> Result<(), Error> {
    let mut former = BTreeSet::from_iter(names.ids.iter().copied().filter(|id| found.contains_key(id)));
    if former.is_empty() || context.settings.has_run_name {
        return Ok(());
    }
    let nameless = run_key(&context.settings.job, "");
    if context.settings.etcd_key != nameless {
        let part = all.to_read(&nameless);
        former = &former
            & &ask_other_part(context, true, Instant::now(), || part.run_ids()).await.unwrap_or_default();
        // An id that another path has already taken may have come in a copy of that folder, which is a run of its own.
        if !former.is_empty() {
            let parts = persist(context, || all.runs()).await?;
            let listings = side_by_side(parts.iter().map(Store::run_ids).collect()).await;
            former.retain(|id| listings.iter().flatten().filter(|ids| ids.contains(id)).count() <= 1);
        }
    }
    for &id in former.difference(&persist(context, || own.run_ids()).await?) {
        persist(context, || own.add_run_id(id)).await?;
    }
    Ok(())
}

/// Gives the run a copy of the latest checkpoint up to where it is to stop that another run has in the store, unless it has come
/// as far itself, or would skip a checkpoint that it was asked to take. The other run may prune its own at any time. What can't be read there is only computed again.
async fn adopt(
    context: &Context,
    all: &SharedStore,
    own: &Store,
    (names, ids): (&FormerNames, &BTreeMap<RunId, Time>),
) -> Result<(), Error> {
    let former = names.ids.iter().filter_map(|id| ids.get(id).copied()).max();
    let floor = names.floor.max(former.unwrap_or_default());
    let recorded = persist(context, || own.checkpoints()).await?.last().map_or(Time::ZERO, |last| last.time);
    let (cuts, passed) = (&context.settings.options.cut_at, recorded.max(floor));
    let next_cut = cuts.iter().copied().filter(|&cut| cut > passed).min().unwrap_or(Time::MAX);
    let is_of_use = |commit: &Commit| {
        recorded < commit.time()
            && commit.time() < next_cut
            && commit.time() <= context.config.until.unwrap_or(Time::MAX).max(names.floor)
    };
    let mut offers = Vec::new();
    let others = persist(context, || all.runs()).await?;
    // Another user could have forged theirs.
    let others = offload(move || Vec::from_iter(others.into_iter().filter(Store::is_own))).await;
    let inventories =
        side_by_side(others.iter().map(|other| inventory_past(other, recorded)).collect()).await;
    let deadline = Instant::now() + REFUSAL_TIMEOUT;
    for (other, mut inventory) in others.into_iter().zip(inventories) {
        let best =
            offers.iter().map(|(_, commit, _): &(_, Commit, _)| commit.time()).fold(recorded, Time::max);
        if inventory.is_err() && best < floor && former.is_some() {
            inventory = ask_other_part(context, true, deadline, || other.inventory(drop)).await;
        }
        match inventory {
            Ok(Inventory { files, commits, .. }) => {
                for commit in commits.into_iter().filter(is_of_use) {
                    let its =
                        Vec::from_iter(files.iter().copied().filter(|it| it.checkpoint == commit.checkpoint));
                    if its.first().is_some_and(|file| file.of as usize == its.len()) {
                        offers.push((other.clone(), commit, its));
                    }
                }
            }
            Err(error) => context.notice(format!("another run's checkpoints are passed over: {error}")),
        }
    }
    offers.sort_by_key(|(_, commit, _)| commit.checkpoint);
    for (other, commit, files) in offers.iter().rev() {
        match copy(context, other.clone(), own, commit.checkpoint, files).await {
            Ok(()) => break,
            Err(error) => context.notice(format!("another run's checkpoint is passed over: {error}")),
        }
    }
    Ok(())
}

/// It is empty, at the cost of one listing, if the part has no checkpoint later than this.
async fn inventory_past(part: &Store, time: Time) -> Result<Inventory, Error> {
    let has_later = part.checkpoint_files().await?.last().is_some_and(|file| file.checkpoint.time > time);
    if has_later { part.inventory(drop).await } else { Ok(Inventory::default()) }
}

/// The record is written last, so a copy that is cut short counts for nothing.
async fn copy(
    context: &Context,
    from: Store,
    to: &Store,
    checkpoint: CheckpointId,
    files: &[CheckpointFileId],
) -> Result<(), Error> {
    // Another user may have put theirs in its place since it was listed.
    let from = &offload(move || from.held()).await?;
    let commit = &persist(context, || from.commit(checkpoint)).await?;
    context.disk.claim_copy(commit.checkpoint.epoch).await?;
    let copy = async |id| {
        let file = persist(context, || hangs::get(context, from, id)).await?;
        let (task, put) = (format!("write {}", to.name_of(id)), persist(context, || to.put(&file)));
        let written = hangs::limit(context, &task, file.bytes().len() as u64, put).await;
        written.map_err(|hung| Error::Other(to.name_of(id), hung.into()))?
    };
    let ids = files.iter().copied().map(FileId::Checkpoint).chain(pieces_of(commit).map(FileId::Piece));
    stream::iter(Vec::from_iter(ids.map(copy))).buffer_unordered(COPIES_AT_ONCE).try_collect::<()>().await?;
    persist(context, || to.record(commit)).await
}
