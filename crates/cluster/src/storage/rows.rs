//! The rows of tables: from the workers into durable pieces, and from there to the host that publishes.
//!
//! ```text
//! workers ──► collect into pieces ──► sort, compress, store ──► checkpoints and the ending, each with
//!             of up to 32 MiB         and copy each piece       the pieces that came before it
//! ```
//!
//! Each stage waits for the next, so a slow disk slows the workers and does not fill memory.

use std::collections::BTreeSet;
use std::io;

use futures_util::{StreamExt, TryStreamExt, stream};
use serde_bytes::ByteBuf;
use tokio::sync::mpsc;
use warpsim_catalog::PieceRange;
use warpsim_model::kernel::Rows;
use warpsim_recovery::{Failure, HostId, Plan};
use warpsim_rows::{CELLS_IN_A_PIECE, Sorter};
use warpsim_runtime::RowBatch;
use warpsim_store::{DataFile, FileId};

use crate::context::{Context, offload};
use crate::storage::replication::{self, FETCHES};
use crate::storage::{hangs, packs, spare_pieces};

/// The leader holds the rows that come with the hosts' results in memory, packed. They have at most this many cells.
const CELLS_WITH_RESULTS: usize = 64 << 20;

/// What a host's workers produce, in order.
pub(crate) enum Entry<M> {
    Rows(RowBatch),
    /// A checkpoint, which must wait until all earlier rows are durable.
    Marker(M),
    /// The ending. The last rows go with it straight to the leader and not to three disks, unless they are many.
    Ending(M),
}

/// Writes this host's `log`. Each marker is passed on with the pieces that precede it, and the ending also with
/// the rows that are in none.
pub(crate) async fn write_log<M>(
    context: &Context,
    plan: &Plan,
    mut log: PieceRange,
    mut entries: mpsc::UnboundedReceiver<Entry<M>>,
    mut pass_on: impl FnMut(M, PieceRange, Rows),
) -> Result<(), Failure> {
    let (collected, mut to_store) = mpsc::channel::<(Rows, Option<(M, Rows)>)>(1);
    let collect = async move {
        let mut rows = Rows::default();
        while let Some(entry) = entries.recv().await {
            let marker = match entry {
                Entry::Rows(batch) => {
                    rows.extend(&batch.rows);
                    None
                }
                Entry::Ending(marker) if rows.cell_count() * plan.working().count() <= CELLS_WITH_RESULTS => {
                    Some((marker, std::mem::take(&mut rows)))
                }
                Entry::Marker(marker) | Entry::Ending(marker) => Some((marker, Rows::default())),
            };
            if marker.is_some() || rows.cell_count() >= CELLS_IN_A_PIECE {
                _ = collected.send((std::mem::take(&mut rows), marker)).await;
            }
        }
        Ok(())
    };
    let store = async {
        while let Some((rows, marker)) = to_store.recv().await {
            if let Some(packed) = pack(context, rows).await {
                let job = crate::build::job_mark(&context.settings.job);
                let piece = offload(move || DataFile::of_rows(job, log.next(), packed.into_vec())).await;
                let holders = replication::holders_for(context, plan, context.me);
                let what = replication::describe(context, "its rows", &holders);
                let replicate = context.say_if_slow(what, replication::replicate(context, &piece, &holders));
                tokio::try_join!(replicate, spare_pieces::keep(context, &piece))?;
                log.end += 1;
            }
            marker.into_iter().for_each(|(marker, last_rows)| pass_on(marker, log, last_rows));
        }
        Ok(())
    };
    tokio::try_join!(collect, store).map(drop)
}

/// Sorts and compresses rows, if there are any.
pub(crate) async fn pack(context: &Context, rows: Rows) -> Option<ByteBuf> {
    let tables = (rows.cell_count() > 0).then(|| context.simulation.tables())?;
    let pack = move || {
        warpsim_runtime::start_rayon();
        warpsim_rows::pack(&tables, &rows)
    };
    Some(offload(pack).await.into())
}

/// Collects all of a run's rows: the pieces on these hosts, and the packed rows that the hosts held at the end.
pub(crate) async fn gather(
    context: &Context,
    plan: &Plan,
    stored: Vec<(PieceRange, Vec<HostId>)>,
    last_rows: Vec<ByteBuf>,
) -> Result<Sorter, Failure> {
    let (tables, out) = (context.simulation.tables(), context.settings.out.clone());
    let fatal = |error| {
        context.fail(format!("collecting the rows of tables in {}: {error}", context.settings.out.display()))
    };
    let task = format!("sort rows in {}", out.display());
    let last_bytes = last_rows.iter().map(|piece| piece.len() as u64).sum();
    let start = move || {
        warpsim_store::held::renew_if_removed(&out);
        warpsim_store::make_folder(&out)?;
        warpsim_runtime::start_rayon();
        let mut sorter = Sorter::new(tables, &out)?;
        last_rows.iter().try_for_each(|piece| sorter.add_piece(piece)).map(|()| sorter)
    };
    let started = hangs::limit(context, &task, last_bytes, offload(start)).await;
    let mut sorter = started.map_err(|hung| hung.blame(context))?.map_err(fatal)?;
    let add = async |mut sorter: Sorter, pieces: Vec<DataFile>| {
        let bytes = pieces.iter().map(|piece| piece.bytes().len() as u64).sum();
        let add_all = move || {
            let add = |piece: &DataFile| sorter.add_piece(piece.rows().map_err(io::Error::other)?);
            pieces.iter().try_for_each(add).map(|()| sorter)
        };
        let added = hangs::limit(context, &task, bytes, offload(add_all)).await;
        added.map_err(|hung| hung.blame(context))?.map_err(fatal)
    };
    let wanted = Vec::from_iter(stored.iter().map(|(range, holders)| (*range, &holders[..])));
    let (mut small, mut added) = (packs::fetch(context, plan, &wanted), BTreeSet::new());
    while let Some(pieces) = small.next().await {
        added.extend(pieces.iter().map(DataFile::id));
        sorter = add(sorter, pieces).await?;
    }
    let fetches = Vec::from_iter(stored.iter().flat_map(|(range, holders)| {
        let rest = range.ids().map(FileId::Piece).filter(|id| !added.contains(id));
        rest.map(|id| replication::fetch(context, plan, id, holders, None))
    }));
    let mut pieces = stream::iter(fetches).buffer_unordered(FETCHES).boxed();
    while let Some(piece) = pieces.try_next().await? {
        sorter = add(sorter, vec![piece]).await?;
    }
    Ok(sorter)
}
