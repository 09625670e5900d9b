//! The parts of a shared store that have other names than the run has now. They are other runs', or its own from before it was
//! moved or gained a launcher.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::task::JoinSet;
use warpsim_catalog::{CheckpointFileId, CheckpointId, Commit, EpochId, Inventory, RunId};
use warpsim_model::Time;
use warpsim_recovery::{Failure, FormerNames, Input};
use warpsim_store::{Error, FileId, SharedStore, Store};

use crate::context::{Context, offload};
use crate::storage::former_ids::{FormerIds, REFUSAL_TIMEOUT, ask_other_part, side_by_side};
use crate::storage::hangs;
use crate::storage::shared_store::{persist, pieces_of};

/// How many of another run's files are copied at once.
const COPIES_AT_ONCE: usize = 8;
/// How often a part that is still refused after that is tried again.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// What a host has found in those parts so far.
#[derive(Default)]
pub(crate) struct Search {
    /// Their ids, each with its [last commit](super::former_ids::Listing::last_commits).
    pub found: BTreeMap<RunId, Time>,
    /// What it last looked for.
    sought: Option<FormerNames>,
    /// The parts that could not be read, if one of them may be the run's own.
    unread: Vec<Store>,
    /// Whether that one has answered since, or another start has passed this one.
    has_news: Arc<AtomicBool>,
    retries: JoinSet<()>,
}

impl Search {
    /// A start under another name may have the later checkpoint.
    pub fn note_overtaken(&self) {
        self.has_news.store(true, Relaxed);
    }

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
            let ids = FormerIds { ids: &former.ids, all, settings: &context.settings, host: Some(context) };
            let listing = ids.look_for().await.unwrap_or_default();
            self.found.extend(listing.last_commits());
            _ = context.check_write(ids.take_along(own, &listing).await);
            let adopted = adopt(context, all, own, (&former, &self.found)).await;
            adopted.unwrap_or_else(|error| context.notice(error));
            (self.sought, self.unread) =
                (Some(former), listing.unread.into_iter().map(|(part, _)| part).collect());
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
    FormerNames { ids: config.memory.ids_in_stores(), floor: config.floor }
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
            inventory = ask_other_part(Some(context), true, deadline, || other.inventory(drop)).await;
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
