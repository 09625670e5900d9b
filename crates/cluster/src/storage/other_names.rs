//! The parts of a shared store that have other names than the run has now. They are other runs', or its own from before it was
//! moved or gained a launcher.

use std::collections::BTreeMap;

use futures_util::{StreamExt, TryStreamExt, stream};
use warpsim_catalog::{CheckpointFileId, CheckpointId, Commit, Inventory, RunId};
use warpsim_model::Time;
use warpsim_recovery::AuthorityKind;
use warpsim_store::{Error, FileId, SharedStore, Store};

use crate::context::{Context, offload};
use crate::storage::hangs;
use crate::storage::shared_store::{persist, pieces_of};

/// How many of another run's files are copied at once.
const COPIES_AT_ONCE: usize = 8;

/// [Repeats](persist) a request if this run `needs` what it had under a former name. Otherwise one try is enough.
async fn ask_other_part<T, F>(context: &Context, needs: bool, request: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let ask = || async {
        match request().await {
            Err(error) if needs && error.may_pass() => Err(error),
            answer => Ok(answer),
        }
    };
    persist(context, ask).await?
}

/// The ids in all parts that can be read, each with its part's last commit. A run whose disks remember one of them has not lost
/// its store, and announces nothing below that commit. But a `--run-name` of its own makes it another run from here on.
pub(crate) async fn ids(context: &Context, all: &SharedStore) -> BTreeMap<RunId, Time> {
    let (mut ids, mut failed, memory) = (BTreeMap::new(), Vec::new(), &context.config.memory);
    for part in persist(context, || all.runs()).await.unwrap_or_default() {
        match ids_in(context, &part).await {
            Ok(found) => ids.extend(found),
            Err(_) => failed.push(part),
        }
    }
    for part in failed {
        let needs = memory.run_under(AuthorityKind::Store).is_some_and(|id| !ids.contains_key(&id));
        ids.extend(ask_other_part(context, needs, || ids_in(context, &part)).await.unwrap_or_default());
    }
    ids
}

async fn ids_in(context: &Context, part: &Store) -> Result<Vec<(RunId, Time)>, Error> {
    let last = if context.settings.has_run_name { None } else { part.checkpoints().await?.pop_last() };
    Ok(part.run_ids().await?.into_iter().map(|id| (id, last.map_or(Time::ZERO, |last| last.time))).collect())
}

/// Gives the run a copy of the latest checkpoint up to where it is to stop that another run has in the store, unless it has come
/// as far itself, or would skip a checkpoint that it was asked to take. The other run may prune its own at any time. What can't be read there is only computed again.
pub(crate) async fn adopt(
    context: &Context,
    all: &SharedStore,
    own: &Store,
    ids: &BTreeMap<RunId, Time>,
) -> Result<(), Error> {
    let former = context.config.memory.run_under(AuthorityKind::Store).and_then(|id| ids.get(&id).copied());
    let floor = context.config.floor.max(former.unwrap_or_default());
    let recorded = persist(context, || own.checkpoints()).await?.last().map_or(Time::ZERO, |last| last.time);
    let (cuts, passed) = (&context.settings.options.cut_at, recorded.max(floor));
    let next_cut = cuts.iter().copied().filter(|&cut| cut > passed).min().unwrap_or(Time::MAX);
    let is_of_use = |commit: &Commit| {
        recorded < commit.time()
            && commit.time() < next_cut
            && commit.time() <= context.config.until.unwrap_or(Time::MAX).max(context.config.floor)
    };
    let mut offers = Vec::new();
    let others = persist(context, || all.runs()).await?;
    // Another user could have forged theirs.
    for other in offload(move || Vec::from_iter(others.into_iter().filter(Store::is_own))).await {
        let needs =
            offers.iter().map(|(_, commit, _): &(_, Commit, _)| commit.time()).fold(recorded, Time::max)
                < floor
                && former.is_some();
        match ask_other_part(context, needs, || other.inventory(drop)).await {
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
