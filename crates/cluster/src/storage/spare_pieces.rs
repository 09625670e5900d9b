//! Every later checkpoint lists a piece, so the loss of one would send a run back to zero. A shared store has only one copy.
//! Its writer therefore keeps a spare on its own disk, from which the [scrub](super::scrub) or the keeper replaces it.
//! Once that host is gone, another [makes a new one](renew).

use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;

use warpsim_recovery::{Failure, Plan};
use warpsim_store::{DataFile, Error, FileId, Store};

use crate::Folder;
use crate::context::{Context, offload};
use crate::storage::{full_disk, hangs, replication};

/// Spares leave this many times their own size free, for the tables and their scratch files.
const ROOM_FACTOR: u64 = 8;

/// Keeps a spare if the run has a shared store, and the disk has room. Only a disk that hangs is a failure.
pub(crate) async fn keep(context: &Context, piece: &DataFile) -> Result<(), Failure> {
    if context.shared.is_none() {
        return Ok(());
    }
    let (health, out, bytes) =
        (&context.store_health, context.settings.out.clone(), piece.bytes().len() as u64);
    let write = async {
        let kept =
            health.spare_bytes.get_or_init(|| async { size_of_spares(&context.disk).await.into() }).await;
        let wanted = (kept.fetch_add(bytes, Relaxed) + bytes) * ROOM_FACTOR;
        if offload(move || share_of_room(&out)).await.is_some_and(|room| room < wanted) {
            return Err("its disk has too little room".into());
        }
        context.disk.put(piece).await.map_err(|error| error.to_string())
    };
    let task = format!("write {}", context.disk.name_of(piece.id()));
    if let Err(why) = hangs::limit(context, &task, bytes, write).await.map_err(|hung| hung.blame(context))?
        && !health.lacks_spares.swap(true, Relaxed)
    {
        context.notice(format!("some rows of {} have no copy but the one in --store: {why}", context.me));
    }
    Ok(())
}

/// Makes a spare of a piece that the store has. Returns whether that is settled. The run does not need the piece yet, so a read that fails is no
/// reason to give it up.
pub(crate) async fn renew(context: &Context, plan: &Plan, id: FileId) -> Result<bool, Failure> {
    let Some(shared) = context.shared.as_ref().filter(|_| !context.store_health.lacks_spares.load(Relaxed))
    else {
        return Ok(true);
    };
    let piece = match hangs::get(context, shared, id).await {
        Ok(piece) => piece,
        // That ends the epoch, while a host that is leaving may still have a spare to mend the store with.
        Err(Error::Damaged(_)) => replication::fetch(context, plan, id, &[], None).await?,
        Err(_) => return Ok(false),
    };
    keep(context, &piece).await.map(|()| true)
}

/// The bytes of those that earlier starts have left.
async fn size_of_spares(disk: &Store) -> u64 {
    let mut bytes = 0;
    for piece in disk.pieces().await.unwrap_or_default() {
        bytes += disk.size_of(FileId::Piece(piece)).await;
    }
    bytes
}

/// The disk's free bytes, divided among the hosts that have their folders there.
fn share_of_room(out: &Path) -> Option<u64> {
    Some(full_disk::free_bytes(out)? / Folder::all(out).map_or(1, |all| all.len().max(1)) as u64)
}

#[cfg(test)]
mod tests {
    use warpsim_catalog::{EpochId, PieceRange};

    use super::*;

    #[tokio::test]
    async fn the_spares_of_earlier_starts_are_counted() {
        let folder = tempfile::tempdir().unwrap();
        let piece =
            DataFile::of_rows(Default::default(), PieceRange::empty(EpochId(1), 0).next(), vec![0; 100]);
        Store::folder(folder.path()).unwrap().put(&piece).await.unwrap();
        assert_eq!(size_of_spares(&Store::folder(folder.path()).unwrap()).await, piece.bytes().len() as u64);
    }
}
