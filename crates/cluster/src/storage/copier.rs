//! Makes the copies that the protocol's keeper orders. They belong to the host and not to an epoch, so that failures which come faster
//! than a file can be copied don't keep it from being copied.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use futures_util::{StreamExt, stream};
use tokio::task::JoinHandle;
use warpsim_catalog::{CheckpointId, Commit};
use warpsim_recovery::{Batch, Failure, Files, HostId, Input, Plan, Purpose, Transfer, timeouts};
use warpsim_store::FileId;

use crate::context::Context;
use crate::storage::{hangs, packs, record_transfer, replication, spare_pieces};

/// How many pieces are copied at once. Each spends most of its time waiting for a sync.
const PIECES_AT_ONCE: usize = 8;
/// Likewise for the files of checkpoints, which take far more memory.
const CHECKPOINT_FILES_AT_ONCE: usize = 2;

/// For each purpose, the latest batch, and at most one that is older. That one may be about to finish, or may wait for a host that is gone.
#[derive(Default)]
pub(crate) struct Copier(BTreeMap<Purpose, Vec<Task>>);

struct Task {
    began: Instant,
    handle: JoinHandle<()>,
}

impl Drop for Task {
    fn drop(&mut self) {
        self.handle.abort();
    }
}

impl Copier {
    pub fn begin(&mut self, context: &Arc<Context>, plan: Arc<Plan>, batch: Batch) {
        let tasks = self.0.entry(batch.purpose).or_default();
        tasks.retain(|task| !task.handle.is_finished() && task.began.elapsed() < timeouts::for_file(0));
        tasks.truncate(1);
        tasks.push(Task {
            began: Instant::now(),
            handle: context.spawn(copy_all(context.clone(), plan, batch)),
        });
    }
}

async fn copy_all(context: Arc<Context>, plan: Arc<Plan>, batch: Batch) {
    let (context, plan, Batch { epoch, number, purpose, transfers, is_last }) = (&*context, &*plan, batch);
    if !context.keeps_folder().await {
        return;
    }
    let mut packed = BTreeSet::new();
    if matches!(purpose, Purpose::Rows | Purpose::Kept) {
        let rows = transfers.iter().filter_map(|transfer| match transfer.files {
            Files::Rows(range) => Some((range, &transfer.from[..])),
            Files::Checkpoint(_) => None,
        });
        match packs::copy(context, plan, rows.collect()).await {
            Ok(copied) => packed = copied,
            Err(failure) => return context.tell(Input::Failed(epoch, failure)),
        }
    }
    let (mut files, mut pieces, mut failed) = (Vec::new(), Vec::new(), BTreeSet::new());
    for (place, Transfer { files: which, from }) in transfers.iter().enumerate() {
        let copy = move |id| async move { (place, copy(context, plan, purpose, id, from).await) };
        match *which {
            Files::Checkpoint(id) => files.push(copy(FileId::Checkpoint(id))),
            Files::Rows(range) => {
                pieces.extend(range.ids().map(FileId::Piece).filter(|id| !packed.contains(id)).map(copy))
            }
        }
    }
    let files = stream::iter(files).buffer_unordered(CHECKPOINT_FILES_AT_ONCE).boxed();
    let mut outcomes = stream::select(files, stream::iter(pieces).buffer_unordered(PIECES_AT_ONCE).boxed());
    while let Some((place, outcome)) = outcomes.next().await {
        match outcome {
            Ok(true) => {}
            Err(failure) if purpose.is_vital() || purpose == Purpose::Spare => {
                return context.tell(Input::Failed(epoch, failure));
            }
            _ => _ = failed.insert(place),
        }
    }
    tracing::info!(?purpose, transfers = transfers.len(), failed = failed.len(), "made copies");
    context.tell(Input::BatchDone(epoch, purpose, number, failed.into_iter().collect()));
    if is_last && matches!(purpose, Purpose::Rows | Purpose::Kept) {
        _ = hangs::limit(context, "note which files it has", 0, context.disk.renew_kept_holdings()).await;
    }
}

/// Returns whether the copy is made.
async fn copy(
    context: &Context,
    plan: &Plan,
    purpose: Purpose,
    id: FileId,
    from: &[HostId],
) -> Result<bool, Failure> {
    if purpose == Purpose::Spare {
        return spare_pieces::renew(context, plan, id).await;
    }
    let (disk, file) = (&context.disk, replication::fetch(context, plan, id, from, None).await?);
    match (purpose, id) {
        (Purpose::Upload, _) => replication::replicate(context, &file, &[]).await?,
        (Purpose::Kept, FileId::Checkpoint(id)) => {
            let Some(commit) = whole_record(context, plan, id.checkpoint, from).await else {
                return Ok(false);
            };
            // A listing that shows the file must mean that it is safe from pruning, and can be loaded.
            let write = async {
                disk.record_as_kept(&commit).await?;
                disk.put(&file).await
            };
            replication::write(context, disk, &file, write).await?
        }
        _ => replication::write(context, disk, &file, disk.put(&file)).await?,
    }
    Ok(true)
}

/// Looks on this host's disk, then on those of the checkpoint's `holders`, and then on all others.
async fn whole_record(
    context: &Context,
    plan: &Plan,
    id: CheckpointId,
    holders: &[HostId],
) -> Option<Commit> {
    let own = hangs::limit(context, "read a record", 0, context.disk.commit(id)).await;
    let mut found = own.ok().and_then(Result::ok);
    let hosts = holders.iter().copied().chain(plan.members.iter().map(|member| member.host));
    for host in Vec::from_iter(hosts.filter(|&host| host != context.me)) {
        if found.as_ref().is_none_or(Commit::is_abridged) {
            let asked = tokio::time::timeout(timeouts::for_file(0), record_transfer::ask(context, host, id));
            found = asked.await.ok().and_then(Result::ok).flatten();
        }
    }
    found.filter(|commit| !commit.is_abridged())
}
