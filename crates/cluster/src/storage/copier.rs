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
use crate::storage::shared_store::persist;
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
    let are_rows_for_disk = context.shared.is_none() && matches!(purpose, Purpose::Rows | Purpose::Kept);
    if are_rows_for_disk {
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
    if is_last && are_rows_for_disk {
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
    let (file, mut record) = (replication::fetch(context, plan, id, from, None).await?, None);
    if let FileId::Checkpoint(id) = id
        && (purpose == Purpose::Kept || context.shared.is_some())
    {
        record = whole_record(context, plan, id.checkpoint, from).await;
        if record.is_none() {
            return Ok(false);
        }
    }
    let place = context.shared.as_ref().unwrap_or(&context.disk);
    // A listing that shows the file must mean that it is safe from pruning, and can be loaded.
    let write = || async {
        match &record {
            Some(commit) if purpose == Purpose::Kept => place.record_as_kept(commit).await?,
            Some(commit) => place.record(commit).await?,
            None => {}
        }
        place.put(&file).await
    };
    let write = async { if place.is_shared() { persist(context, write).await } else { write().await } };
    replication::write(context, place, &file, write).await.map(|()| true)
}

/// Looks on this host's disk and in the store, then on those of the checkpoint's `holders`, and then on all others.
async fn whole_record(
    context: &Context,
    plan: &Plan,
    id: CheckpointId,
    holders: &[HostId],
) -> Option<Commit> {
    let mut found = None;
    for place in [Some(&context.disk), context.shared.as_ref()] {
        if let Some(place) = place.filter(|_| found.as_ref().is_none_or(Commit::is_abridged)) {
            found =
                hangs::limit(context, "read a record", 0, place.commit(id)).await.ok().and_then(Result::ok);
        }
    }
    let hosts = holders.iter().copied().chain(plan.members.iter().map(|member| member.host));
    for host in Vec::from_iter(hosts.filter(|&host| host != context.me)) {
        if found.as_ref().is_none_or(Commit::is_abridged) {
            let asked = tokio::time::timeout(timeouts::for_file(0), record_transfer::ask(context, host, id));
            found = asked.await.ok().and_then(Result::ok).flatten();
        }
    }
    found.filter(|commit| !commit.is_abridged())
}
