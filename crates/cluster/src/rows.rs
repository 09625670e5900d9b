//! The rows of tables: from the workers into durable pieces, and from there to the host that publishes.
//!
//! ```text
//! workers ──► collect into pieces ──► sort, compress, store ──► checkpoints and the ending, each with
//!             of up to 32 MiB         and copy each piece       the pieces that came before it
//! ```
//!
//! Each stage waits for the next, so a slow disk slows the workers and does not fill memory.

use std::sync::Arc;

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde_bytes::ByteBuf;
use tokio::sync::mpsc;
use warpsim_model::Rows;
use warpsim_recovery::{HostId, PieceId, PieceLocation, PieceRange, Plan, Trouble};
use warpsim_rows::{CELLS_IN_A_PIECE, Sorter};
use warpsim_runtime::RowBatch;
use warpsim_store::{Error, Piece, Store};

use crate::bulk::{self, Request};
use crate::context::{Context, Event, offload};

/// How many pieces the publishing host fetches at once.
const FETCHES: usize = 4;

/// What a host's workers produce, in order.
pub(crate) enum Entry<M> {
    Rows(RowBatch),
    /// A checkpoint or the ending, which must wait until all earlier rows are durable.
    Marker(M),
}

/// Writes the log of the host with this rank. Each marker is passed on with the pieces that precede it.
pub(crate) async fn write_log<M>(
    context: &Context,
    plan: &Plan,
    rank: u32,
    entries: mpsc::UnboundedReceiver<Entry<M>>,
    mut pass_on: impl FnMut(M, PieceRange),
) -> Result<(), Trouble> {
    let (collected, mut to_store) = mpsc::channel::<(Rows, Option<M>)>(1);
    let store_all = async {
        let mut log = PieceRange::empty(plan.round, rank);
        while let Some((rows, marker)) = to_store.recv().await {
            if rows.cell_count() > 0 {
                let (id, rows) = (log.next(), pack(context, rows).await);
                let piece = offload(move || Piece::new(id, rows)).await;
                store(context, &piece, &first_holders(context, plan, context.me)).await?;
                log.end += 1;
            }
            marker.into_iter().for_each(|marker| pass_on(marker, log));
        }
        Ok(())
    };
    tokio::try_join!(collect(entries, collected), store_all).map(drop)
}

/// Puts batches together, until there are enough for a piece or a marker comes.
async fn collect<M>(
    mut entries: mpsc::UnboundedReceiver<Entry<M>>,
    collected: mpsc::Sender<(Rows, Option<M>)>,
) -> Result<(), Trouble> {
    let mut rows = Rows::default();
    while let Some(entry) = entries.recv().await {
        let marker = match entry {
            Entry::Rows(batch) => {
                rows.extend(&batch.rows);
                None
            }
            Entry::Marker(marker) => Some(marker),
        };
        if marker.is_some() || rows.cell_count() >= CELLS_IN_A_PIECE {
            _ = collected.send((std::mem::take(&mut rows), marker)).await;
        }
    }
    Ok(())
}

/// Sorts and compresses rows.
pub(crate) async fn pack(context: &Context, rows: Rows) -> Vec<u8> {
    let tables = context.simulation.tables();
    offload(move || warpsim_rows::pack(&tables, &rows)).await
}

/// The disks on which a host puts its new pieces. There are none if the run has a shared store.
pub(crate) fn first_holders(context: &Context, plan: &Plan, writer: HostId) -> Vec<HostId> {
    if context.shared.is_some() { Vec::new() } else { [vec![writer], plan.replicas(writer)].concat() }
}

/// Returns once the piece is synced to the shared store, or else to the disks of these hosts.
async fn store(context: &Context, piece: &Piece, holders: &[HostId]) -> Result<(), Trouble> {
    let put =
        async |store: &Store| context.check_write(store.put_piece(piece).await).map_err(Trouble::Mishap);
    if let Some(shared) = &context.shared {
        return put(shared).await;
    }
    let copy = async |holder: HostId| match holder == context.me {
        true => put(&context.disk).await,
        false => bulk::ask(context, holder, Request::KeepPiece(piece.id()), piece.file()).await.map(drop),
    };
    try_join_all(holders.iter().copied().map(copy)).await.map(drop)
}

/// Makes lost copies of inherited pieces again. No checkpoint of this epoch is durable until that is done.
pub(crate) async fn repair(context: &Context, plan: &Plan) -> Result<(), Trouble> {
    for location in plan.rows_to_repair(context.me) {
        let (new_holders, has_enough) = match context.shared {
            Some(_) => (Vec::new(), location.is_in_store),
            None => {
                let new_holders = plan.further_holders(&location.holders);
                let has_enough = new_holders.is_empty();
                (new_holders, has_enough)
            }
        };
        for id in location.pieces.ids().filter(|_| !has_enough) {
            store(context, &fetch(context, id, &location.holders).await?, &new_holders).await?;
        }
    }
    Ok(())
}

/// Fails if this host's disk has lost a piece. That ends the epoch, and the next one makes the copy again.
pub(crate) async fn check_disk(context: &Context) -> Result<(), String> {
    match context.disk.has_lost_pieces().await {
        Ok(false) => Ok(()),
        Ok(true) => Err("stored rows have vanished from its disk".into()),
        Err(error) => Err(error.to_string()),
    }
}

/// Collects all of a run's rows: the stored pieces, and the packed rows that the hosts held at the end.
pub(crate) async fn gather(
    context: &Arc<Context>,
    locations: &[PieceLocation],
    last_rows: Vec<ByteBuf>,
) -> Result<Sorter, Trouble> {
    let out = context.settings.out.clone();
    // As with any disk that can't be written to, this host stops and the others go on without it.
    let fatal = |error| {
        let why = format!("collecting the rows of tables in {}: {error}", out.display());
        context.raise(Event::Fatal(crate::Error::Other(why.clone())));
        Trouble::Fault(why)
    };
    let (tables, folder) = (context.simulation.tables(), out.clone());
    let start = move || {
        warpsim_store::make_folder(&folder)?;
        let mut sorter = Sorter::new(tables, &folder)?;
        last_rows.iter().try_for_each(|piece| sorter.add_piece(piece)).map(|()| sorter)
    };
    let mut sorter = offload(start).await.map_err(fatal)?;
    for location in locations {
        let fetches = location.pieces.ids().map(|id| fetch(context, id, &location.holders));
        let mut pieces = stream::iter(fetches).buffer_unordered(FETCHES).boxed();
        while let Some(piece) = pieces.try_next().await? {
            sorter = offload(move || sorter.add_piece(piece.rows()).map(|()| sorter)).await.map_err(fatal)?;
        }
    }
    Ok(sorter)
}

/// Tries this host's disk, then each other holder's, then the shared store.
async fn fetch(context: &Context, id: PieceId, holders: &[HostId]) -> Result<Piece, Trouble> {
    let (here, others): (Vec<HostId>, Vec<HostId>) =
        holders.iter().partition(|&&holder| holder == context.me);
    let mut piece = Err(Trouble::Mishap("stored rows are on no disk".into()));
    if !here.is_empty() {
        piece = read(context, &context.disk, id).await.map_err(Trouble::Mishap);
    }
    for holder in others {
        if piece.is_err() {
            let garbled = |error| Trouble::Fault(format!("rows from {holder}: {error}"));
            let file = bulk::ask(context, holder, Request::FetchPiece(id), &[]).await;
            piece = file.and_then(|file| Piece::check(id, file.into()).map_err(garbled));
        }
    }
    match &context.shared {
        Some(shared) if piece.is_err() => read(context, shared, id).await.map_err(Trouble::Fault),
        _ => piece,
    }
}

/// Reads a piece. A damaged one is removed, so that the next epoch does not count on it.
pub(crate) async fn read(context: &Context, store: &Store, id: PieceId) -> Result<Piece, String> {
    let piece = store.get_piece(id).await;
    // A shared store that fails in another way may only be out of reach.
    if let Err(error) = &piece
        && (matches!(error, Error::Damaged(_)) || std::ptr::eq(store, &context.disk))
    {
        context
            .notice(format!("{error}; another copy of those rows is used, or else they are computed again"));
        store.remove_piece(id).await;
    }
    piece.map_err(|error| error.to_string())
}
