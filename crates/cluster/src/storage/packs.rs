//! Small pieces of rows are kept and sent in packs, so that a run's age costs only its bytes.
//!
//! Nothing depends on it. A piece that does not come this way is [fetched](super::replication::fetch) by itself, which tries
//! every copy and says what is wrong.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::stream::{self, BoxStream, StreamExt, TryStreamExt};
use serde_bytes::{ByteBuf, Bytes};
use tokio::time::{sleep, timeout};
use warpsim_catalog::{PieceId, PieceRange};
use warpsim_recovery::{Failure, HostId, Plan, timeouts};
use warpsim_store::{DataFile, FileId, Merging, PIECES_IN_A_PACK};

use crate::bulk;
use crate::bulk::Request;
use crate::context::{Context, offload};
use crate::storage::replication::{self, FETCHES};

/// Fewer pieces than this are not worth a pack.
const FEWEST: usize = 32;

/// Merges this disk's pieces, for as long as the host works. With a shared store it has only spares, which may go one by one.
pub(crate) async fn merge(context: &Context) {
    let mut merging = Merging::default();
    while context.shared.is_none() {
        sleep(timeouts::SCRUB).await;
        if context.keeps_folder().await
            && let Err(error) = context.disk.merge_pieces(&mut merging).await
        {
            tracing::info!("pieces are not merged: {error}");
        }
    }
}

/// The answer to [`Request::GetPieces`].
pub(crate) fn encode(pieces: &[DataFile]) -> Vec<u8> {
    let all = Vec::from_iter(pieces.iter().map(|piece| (piece.id(), Bytes::new(piece.bytes()))));
    postcard::to_stdvec(&all).expect("it is plain data")
}

/// Some of these pieces, in their order.
async fn ask(context: &Context, holder: HostId, ids: &[PieceId]) -> Option<Vec<DataFile>> {
    if holder == context.me {
        return timeout(timeouts::TRANSFER, context.disk.small_pieces(ids)).await.ok();
    }
    let request = Request::GetPieces(ids.into());
    let answer = bulk::ask_unless_silent(context, holder, request, &[], timeouts::TRANSFER).await;
    let answer = answer.inspect_err(|_| _ = context.unreachable_holders().insert(holder)).ok()?;
    let decode = move || {
        let all: Vec<(FileId, ByteBuf)> = postcard::from_bytes(&answer).ok()?;
        all.into_iter().map(|(id, bytes)| DataFile::check(id, bytes.into_vec().into()).ok()).collect()
    };
    offload(decode).await
}

/// Fetches the small ones of the `wanted` pieces from the members that hold them, a pack at a time.
pub(crate) fn fetch<'a>(
    context: &'a Context,
    plan: &'a Plan,
    wanted: &[(PieceRange, &'a [HostId])],
) -> BoxStream<'a, Vec<DataFile>> {
    let mut by_holders = BTreeMap::<_, BTreeSet<_>>::new();
    wanted.iter().for_each(|&(range, holders)| by_holders.entry(holders).or_default().extend(range.ids()));
    let mut streams = Vec::new();
    for (holders, ids) in by_holders.into_iter().filter(|(_, ids)| ids.len() >= FEWEST) {
        for ids in Vec::from_iter(ids).chunks(PIECES_IN_A_PACK) {
            let turn = streams.len() + context.me.index();
            let next = move |mut rest: Vec<PieceId>| async move {
                let is_sound =
                    |it: &HostId| plan.member(*it).is_some() && !context.unreachable_holders().contains(it);
                let sound = Vec::from_iter(holders.iter().copied().filter(is_sound));
                let other = sound.get(turn.checked_rem(sound.len()).filter(|_| !rest.is_empty())?)?;
                let holder = if sound.contains(&context.me) { context.me } else { *other };
                let pieces = ask(context, holder, &rest).await?;
                let last = pieces.last()?.id().piece()?;
                rest.retain(|&id| id > last);
                Some((pieces, rest))
            };
            streams.push(stream::unfold(ids.to_vec(), next).boxed());
        }
    }
    stream::iter(streams).flatten_unordered(FETCHES).boxed()
}

/// Syncs those to this host's disk. Returns which they were.
pub(crate) async fn copy(
    context: &Context,
    plan: &Plan,
    wanted: Vec<(PieceRange, &[HostId])>,
) -> Result<BTreeSet<FileId>, Failure> {
    let write = |pieces: Vec<DataFile>| async move {
        let bytes = pieces.iter().map(|piece| piece.bytes().len()).sum();
        replication::write_bytes(context, ("a pack of rows", bytes), context.disk.put_pack(&pieces)).await?;
        Ok(BTreeSet::from_iter(pieces.iter().map(DataFile::id)))
    };
    fetch(context, plan, &wanted).map(write).buffer_unordered(FETCHES).boxed().try_concat().await
}
