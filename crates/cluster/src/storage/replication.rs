//! Putting checkpoint files and pieces on the disks that are to hold them, and getting them back from any.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use warpsim_engine::worker::Checkpoint;
use warpsim_recovery::{Failure, HostId, Input, Origin, Plan, timeouts};
use warpsim_store::{Damaged, DataFile, Error, FileId, Store};

use crate::bulk;
use crate::bulk::Request;
use crate::context::{Context, offload};
use crate::storage::hangs;
use crate::storage::shared_store::persist;

/// How many files a host fetches at once.
pub(crate) const FETCHES: usize = 4;
/// From how many checkpoint files it gathers shards at once. It needs only a small part of each.
const LOADS: usize = 16;

pub(crate) const LOST_PIECES: &str = "stored rows have vanished from its disk";

/// The disks on which a host puts its new files. There are none if the run has a shared store.
pub(crate) fn holders_for(context: &Context, plan: &Plan, writer: HostId) -> Vec<HostId> {
    let member = plan.member(writer).filter(|_| context.shared.is_none());
    member.map_or(Vec::new(), |member| [&[writer][..], &member.replicas].concat())
}

/// Names the storing of these `files`, for a user who is kept waiting.
pub(crate) fn describe(context: &Context, files: &str, holders: &[HostId]) -> String {
    let names = Vec::from_iter(holders.iter().map(HostId::to_string));
    let place = if names.is_empty() { "in --store".into() } else { format!("on {}", names.join(", ")) };
    format!("{} to store {files} {place}", context.me)
}

/// Returns once the file is synced to the disks of these hosts, or with none, to the shared store.
pub(crate) async fn replicate(context: &Context, file: &DataFile, holders: &[HostId]) -> Result<(), Failure> {
    let copy = async |holder: HostId| {
        match context.shared.as_ref().filter(|_| holders.is_empty()) {
            Some(shared) => write(context, shared, file, persist(context, || shared.put(file))).await?,
            None if holder == context.me => put(context, file).await?,
            None => _ = bulk::ask(context, holder, Request::Put(file.id()), file.bytes()).await?,
        }
        if let FileId::Checkpoint(id) = file.id()
            && (holder != context.me || holders.len() < 2)
        {
            context.tell(Input::Copied(id.checkpoint, holder));
        }
        Ok(())
    };
    let targets = if holders.is_empty() { &[context.me][..] } else { holders };
    try_join_all(targets.iter().copied().map(copy)).await.map(drop)
}

/// Syncs a file to this host's disk. A checkpoint counts on the pieces before it, so it fails if any has vanished.
pub(crate) async fn put(context: &Context, file: &DataFile) -> Result<(), Failure> {
    write(context, &context.disk, file, context.disk.put(file)).await?;
    if let FileId::Checkpoint(_) = file.id() {
        let look = hangs::limit(context, "list its rows", 0, context.disk.has_lost_pieces());
        let has_lost = look.await.map_err(|hung| hung.blame(context))?;
        if has_lost.map_err(|error| Failure::Transient(error.to_string()))? {
            return Err(Failure::Transient(LOST_PIECES.into()));
        }
    }
    Ok(())
}

/// Waits for the `call` that writes a file to a store.
pub(crate) async fn write(
    context: &Context,
    store: &Store,
    file: &DataFile,
    call: impl Future<Output = Result<(), Error>>,
) -> Result<(), Failure> {
    write_bytes(context, (&store.name_of(file.id()), file.bytes().len()), call).await
}

/// Likewise for any file, given its name and its size.
pub(crate) async fn write_bytes(
    context: &Context,
    (name, bytes): (&str, usize),
    call: impl Future<Output = Result<(), Error>>,
) -> Result<(), Failure> {
    // A host that has just woken may have lost its folder to another run.
    let call = async { if context.keeps_folder().await { Some(call.await) } else { None } };
    let written = hangs::limit(context, &format!("write {name}"), bytes as u64, call).await;
    let written = written.map_err(|hung| hung.blame(context))?;
    context.check_write(written.ok_or_else(|| Failure::Transient("it has lost its folder".into()))?)
}

/// Reads a file, and passes it over if it is damaged or stays unreadable.
pub(crate) async fn get(context: &Context, store: &Store, id: FileId) -> Result<DataFile, Failure> {
    read(context, store, id).await?.map_err(|error| pass_over(context, store, id, &error))
}

/// Only the inner error may be the file's fault.
async fn read(context: &Context, store: &Store, id: FileId) -> Result<Result<DataFile, Error>, Failure> {
    let is_own_disk = std::ptr::eq(store, &context.disk);
    let read = || hangs::get(context, store, id);
    match if is_own_disk { read().await } else { persist(context, read).await } {
        Err(error @ Error::Other(..)) if !is_own_disk => Err(context.fail(error)),
        Err(error @ Error::TooManyFiles(_)) => Err(context.fail(error)),
        file => Ok(file),
    }
}

/// The next view change does not count on the file, unless it [can be read again](super::retries) by then.
pub(crate) fn pass_over(context: &Context, store: &Store, id: FileId, error: &Error) -> Failure {
    if store.pass_over(id, error) {
        context.notice(format!("{error}; another copy is used, or else it is computed again"));
    }
    Failure::Transient(error.to_string())
}

/// Likewise from this host's disk. Other hosts may want parts of a file that `is_being_loaded`, so they share one read.
pub(crate) async fn get_own(
    context: &Context,
    id: FileId,
    is_being_loaded: bool,
) -> Result<DataFile, Failure> {
    let read = get(context, &context.disk, id);
    if is_being_loaded && context.network.is_some() {
        context.recent_reads.get_or_read(id, read).await
    } else {
        read.await
    }
}

/// Tries this host's disk, then each other holder's, then the shared store. With `lps`, only their shards may come.
///
/// A holder that could not be reached is tried last from then on, or each of a run's files would wait for it in vain.
/// So is this host's disk, once a file has been slow. Members come before hosts that sit out, which may be sick.
pub(crate) async fn fetch(
    context: &Context,
    plan: &Plan,
    id: FileId,
    holders: &[HostId],
    lps: Option<Vec<Range<u32>>>,
) -> Result<DataFile, Failure> {
    let mut file = Err(Failure::Transient("a file is on no disk".into()));
    let (is_here, is_suspect) = (holders.contains(&context.me), context.disk.hangs().has_been_slow());
    if is_here && !is_suspect {
        file = get_own(context, id, lps.is_some()).await;
    }
    let unreachable = || context.unreachable_holders();
    let mut others = Vec::from_iter(holders.iter().copied().filter(|&holder| holder != context.me));
    // Each host begins with another holder, so that they share the sending.
    let first = context.me.index().checked_rem(others.len()).unwrap_or(0);
    others.rotate_left(first);
    others.sort_by_cached_key(|&holder| {
        (unreachable().contains(&holder), plan.member(holder).is_none(), plan.evicted.contains(&holder))
    });
    for holder in others {
        if file.is_err() {
            let garbled = |error| Failure::Crashed(format!("a file from {holder}: {error}"));
            let request = Request::Get(id, lps.clone());
            let bytes = match plan.member(holder) {
                Some(_) => bulk::ask(context, holder, request, &[]).await,
                None => ask_outsider(context, holder, request).await,
            };
            match bytes {
                Ok(_) => unreachable().remove(&holder),
                Err(_) => unreachable().insert(holder),
            };
            file = match bytes {
                Ok(bytes) => offload(move || DataFile::check(id, bytes.into())).await.map_err(garbled),
                Err(failure) => Err(failure),
            };
        }
    }
    if is_here && is_suspect && file.is_err() {
        file = get(context, &context.disk, id).await;
    }
    let Some(shared) = context.shared.as_ref().filter(|_| file.is_err()) else { return file };
    let error = match read(context, shared, id).await? {
        Ok(file) => return Ok(file),
        Err(error) => error,
    };
    // If a second host sees no fault, this one has it. Only the leader lists the store, so it must be one of the two.
    let second = match plan.leader {
        leader if leader != context.me => Some(leader),
        _ => plan.witness().filter(|_| !matches!(error, Error::Missing(_))),
    };
    if let Some(second) = second {
        match bulk::ask(context, second, Request::Check(id), &[]).await {
            Ok(_) => return Err(Failure::Crashed(error.to_string())),
            Err(failure) if second == plan.leader => return Err(failure),
            Err(_) => {}
        }
    }
    Err(pass_over(context, shared, id, &error))
}

/// The epoch does not end if a host that sits out falls silent, so the wait for one has a limit. That doubles each time
/// that it is met, since the host may be merely slow.
async fn ask_outsider(context: &Context, holder: HostId, request: Request) -> Result<Vec<u8>, Failure> {
    let (doublings, began) = (context.outsiders_doublings.load(Relaxed), Instant::now());
    let silence = timeouts::for_file(0) * (1 << doublings);
    let answer = bulk::ask_unless_silent(context, holder, request, &[], silence).await;
    if answer.is_err() && began.elapsed() >= silence {
        context.outsiders_doublings.fetch_max(doublings + 1, Relaxed);
    }
    answer
}

/// Gathers the shards of these LPs.
pub(crate) async fn load(
    context: &Context,
    plan: &Plan,
    origin: &Origin,
    lps: &[Range<u32>],
) -> Result<Checkpoint, Failure> {
    let garbled = |error| Failure::Crashed(format!("a checkpoint file: {error}"));
    let fetch_file = async |rank: usize| {
        let (id, holders) = origin.files.get(rank).ok_or(garbled(Damaged))?;
        fetch(context, plan, FileId::Checkpoint(*id), holders, Some(lps.to_vec())).await
    };
    // Any file says which others are needed. One on this host's disk is the quickest to read.
    let first_rank = origin.files.iter().position(|(_, holders)| holders.contains(&context.me));
    let first_rank = first_rank.unwrap_or(context.me.index() % origin.files.len().max(1));
    let first = fetch_file(first_rank).await?;
    let load_file = async |rank: usize| {
        let (file, lps) =
            (if rank == first_rank { first.clone() } else { fetch_file(rank).await? }, lps.to_vec());
        offload(move || file.shards(&lps)).await.map_err(garbled)
    };
    let loads = Vec::from_iter(first.owners().map_err(garbled)?.ranks_with(lps).into_iter().map(load_file));
    Ok(Checkpoint {
        time: origin.commit.time(),
        shards: stream::iter(loads).buffer_unordered(LOADS).try_concat().await?,
    })
}
