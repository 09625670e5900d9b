//! Carries out the protocol's actions on the disk and the shared store, one at a time and in order.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use tokio::sync::mpsc;
use warpsim_catalog::{Commit, Retention, RunId};
use warpsim_model::Time;
use warpsim_recovery::{Action, Failure, Input, Plan};
use warpsim_store::{Error, LineMarks, Store};

use crate::context::{Context, offload};
use crate::storage::shared_store::{self, persist};
use crate::storage::{idle_folders, other_names};

/// How often the run's id is written again, if the folder is removed in the middle of that.
const MOST_TRIES: u32 = 10;

/// Works until the sender is dropped. Each action comes with whether it is for the shared store too.
pub(crate) async fn serve(
    context: Arc<Context>,
    folder: PathBuf,
    mut actions: mpsc::UnboundedReceiver<(Action, bool)>,
) {
    let (context, mut plan, mut search) = (&context, None, other_names::Search::default());
    let (mut is_complete, mut run, mut marks) = (false, RunId::default(), LineMarks::default());
    // A damaged file would be linked again and again, so idle folders are looked into only once.
    let mut may_salvage = context.shared.is_none();
    let mut former_folders = None;
    let notice = |error: Error| context.notice(error);
    let (mut again, mut tries, mut could_prune) = (None, 0, true);
    while let Some((action, is_shared)) = if again.is_some() { again.take() } else { actions.recv().await } {
        if !context.keeps_folder().await {
            continue;
        }
        if matches!(action, Action::Record(_) | Action::Remember(_)) {
            let folder_lock = context.folder_lock.clone();
            match offload(move || folder_lock.retake()).await {
                // If it is still being removed, the write fails too, or is removed in its turn.
                Err(error) if error.kind() != io::ErrorKind::NotFound => {
                    context.fail(format!("can't make {} again: {error}", folder.display()));
                    continue;
                }
                _ => {}
            }
        }
        let store = context.shared.as_ref().filter(|_| is_shared);
        let answer = match (action, &context.shared) {
            (Action::ListDisk(epoch), _) => {
                // A store that fails is reported by whatever needs it.
                is_complete = is_complete || complete_record(context).await.is_ok();
                let listed = context.disk.inventory(notice).await;
                listed.map_err(|error| context.fail(error)).ok().map(|disk| Input::DiskListed(epoch, disk))
            }
            (Action::ListStore(epoch, former), Some(shared)) => {
                search.update(context, shared, epoch, former).await;
                let list = async {
                    let own = shared_store::own_ids(context, shared).await?;
                    marks = shared_store::marks_of(context, &own).await?;
                    run = own.first().copied().unwrap_or_default();
                    let mut store = persist(context, || shared.inventory(notice)).await?;
                    store.recorded = own
                        .iter()
                        .filter_map(|id| search.found.get(id).copied())
                        .fold(store.recorded, Time::max);
                    let mut found = search.found.clone();
                    found.extend(own.into_iter().map(|id| (id, Time::ZERO)));
                    Ok(Input::StoreListed(epoch, store, run, found))
                };
                list.await.map_err(|error: Error| context.fail(error)).ok()
            }
            (Action::MarkStore(mark), Some(shared)) => {
                Some(match shared_store::mark(context, (shared, &marks), run, mark).await {
                    Ok(found) => {
                        if found.latest > mark.time {
                            search.note_overtaken();
                        }
                        Input::StoreMarked(mark, found)
                    }
                    Err(failure) => Input::Failed(mark.epoch, failure),
                })
            }
            (Action::Start(started, _), shared) => {
                if shared.is_some() {
                    context.disk.claim(started.epoch).await.unwrap_or_else(notice);
                }
                if let Some(shared) = shared.as_ref().filter(|_| started.leader == context.me) {
                    keep_origin(context, shared, &started).await.unwrap_or_else(notice);
                }
                let started = plan.insert(started);
                let has_more = started.lost().is_some()
                    && std::mem::take(&mut may_salvage)
                    && idle_folders::salvage(context, started).await;
                let why = "it has found checkpoint files in other hosts' folders on its disk";
                has_more.then(|| Input::Failed(started.epoch, Failure::Transient(why.into())))
            }
            (Action::Record(commit), _) => {
                let (written, id) =
                    (record(context, store, plan.as_deref(), &commit).await, commit.checkpoint);
                let answer =
                    written.map_or_else(|failure| Input::Failed(id.epoch, failure), |()| Input::Recorded(id));
                context.keeps_folder().await.then_some(answer)
            }
            (Action::Prune(retention), _) => {
                let pruned = prune(context, store.zip(plan.as_deref()), &retention).await;
                if retention.committed.is_some() && !context.settings.keeps_checkpoints {
                    let found = match former_folders.take() {
                        Some(found) => found,
                        None => idle_folders::FormerFolders::find(context).await,
                    };
                    former_folders.insert(found).prune(context, &retention).await;
                }
                if std::mem::replace(&mut could_prune, pruned.is_ok())
                    && let Err(error) = pruned
                {
                    let how = if context.settings.keeps_checkpoints { "marked as kept" } else { "removed" };
                    context.notice(format!("old checkpoints can't be {how}: {error}"));
                }
                None
            }
            (Action::Remember(note), _) => {
                let writer = context.clone();
                match offload(move || writer.memory.remember(note)).await {
                    Ok(()) => {
                        tries = 0;
                        Some(Input::Remembered(note.run))
                    }
                    Err(error) if error.kind() == io::ErrorKind::NotFound && tries < MOST_TRIES => {
                        (again, tries) = (Some((Action::Remember(note), is_shared)), tries + 1);
                        None
                    }
                    Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                        _ = context.check_write(Err(Error::Full(format!("a note in {}", folder.display()))));
                        None
                    }
                    Err(error) => {
                        context.fail(format!("can't write in {}: {error}", folder.display()));
                        None
                    }
                }
            }
            (action, _) => unreachable!("{action:?} is not for a disk"),
        };
        answer.into_iter().for_each(|input| context.tell(input));
    }
}

/// Syncs a commit's record to the disk, and first to the `shared` store if that is this host's task.
async fn record(
    context: &Context,
    shared: Option<&Store>,
    plan: Option<&Plan>,
    commit: &Commit,
) -> Result<(), Failure> {
    let epoch = commit.checkpoint.epoch;
    if let Some((store, plan)) = context.shared.as_ref().zip(plan.filter(|plan| plan.epoch == epoch)) {
        shared_store::confirm(context, store, plan, commit).await?;
    }
    let write = async |store: &Store| match context.settings.keeps_checkpoints {
        // The disk then has only spares, which may go.
        true if context.shared.is_some() && !store.is_shared() => store.keep_and_record(commit).await,
        true => store.record_as_kept(commit).await,
        false => store.record(commit).await,
    };
    if let Some(shared) = shared {
        context.check_write(persist(context, || write(shared)).await)?;
    }
    let note_holdings = async {
        // Only `verify` reads them, and only where the other hosts' files are out of its reach.
        if context.hands_on_files && context.shared.is_none() {
            _ = context.disk.note_holdings(commit).await;
        }
    };
    let (written, ()) = tokio::join!(write(&context.disk), note_holdings);
    context.check_write(written).inspect(|()| context.disk.hangs().note_record())
}

/// Gives the store the record of a checkpoint that is to be kept, if its leader failed once only others had recorded it.
async fn keep_origin(context: &Context, shared: &Store, plan: &Plan) -> Result<(), Error> {
    if let Some(commit) =
        plan.origin.as_ref().map(|origin| &origin.commit).filter(|_| context.settings.keeps_checkpoints)
        && !persist(context, || shared.checkpoints()).await?.contains(&commit.checkpoint)
    {
        persist(context, || shared.keep(commit.checkpoint.epoch)).await?;
        persist(context, || shared.record(commit)).await?;
    }
    Ok(())
}

/// Gives the disk the store's latest record, if a crash came between the two writes. A commit past `--until` that no
/// disk knows of would be taken for another run's. Every host looks, since the leader may have had no part in it.
async fn complete_record(context: &Context) -> Result<(), Error> {
    if let Some((shared, until)) = context.shared.as_ref().zip(context.config.until)
        && let Some(&latest) = shared.checkpoints().await?.last()
        && until < latest.time
        && context.disk.has_claimed(latest.epoch).await?
        && let Err(Error::Missing(_)) = context.disk.commit(latest).await
    {
        context.disk.record(&shared.commit(latest).await?).await?;
    }
    Ok(())
}

/// A run that keeps its checkpoints removes none, and makes sure that the one it began with is kept too.
async fn prune(
    context: &Context,
    shared: Option<(&Store, &Plan)>,
    retention: &Retention,
) -> Result<(), Error> {
    if context.settings.keeps_checkpoints {
        let Some(previous) = retention.last_two[0] else { return Ok(()) };
        for store in [&context.disk].into_iter().chain(shared.map(|(store, _)| store)) {
            store.keep(previous.epoch).await?;
        }
        return Ok(());
    }
    context.disk.prune(retention).await?;
    // Until the epoch has recorded a checkpoint, only disks have anything to remove.
    let Some((shared, plan)) = shared.filter(|_| retention.last_two[1].is_some()) else { return Ok(()) };
    shared.prune_shared(retention, |checkpoint| plan.token.covers(checkpoint)).await
}
