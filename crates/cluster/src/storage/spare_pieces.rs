//! Every later checkpoint lists a piece, so the loss of one would send a run back to zero. A shared store has only one copy.
//! Its writer therefore keeps a spare on its own disk, from which the [scrub](super::scrub) or the next epoch replaces it.

use std::sync::atomic::Ordering::Relaxed;

use warpsim_recovery::Failure;
use warpsim_store::DataFile;

use crate::context::{Context, offload};
use crate::storage::hangs;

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
        let wanted = (health.spare_bytes.fetch_add(bytes, Relaxed) + bytes) * ROOM_FACTOR;
        match offload(move || rustix::fs::statvfs(&out)).await {
            Ok(disk) if disk.f_bavail.saturating_mul(disk.f_frsize) < wanted => {
                Err("its disk has too little room".into())
            }
            _ => context.disk.put(piece).await.map_err(|error| error.to_string()),
        }
    };
    let task = format!("write {}", context.disk.name_of(piece.id()));
    if let Err(why) = hangs::limit(context, &task, bytes, write).await.map_err(|hung| hung.blame(context))?
        && !health.lacks_spares.swap(true, Relaxed)
    {
        context.notice(format!("some rows of {} have no copy but the one in --store: {why}", context.me));
    }
    Ok(())
}
