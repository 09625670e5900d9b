//! Notices when a disk or the store is no longer as an epoch's plan took it to be. The next checkpoint may be far off, and a spare
//! may never be sent one.

use tokio::time::timeout;
use warpsim_catalog::CheckpointFileId;
use warpsim_recovery::{Failure, Input, Plan, timeouts};
use warpsim_store::{Error, Store};

use crate::context::Context;
use crate::storage::hangs;
use crate::storage::replication::LOST_PIECES;

/// Returns only if a piece is lost, which no later checkpoint can do without, and which has other copies to be made again from.
/// For any other change the epoch first takes a checkpoint, since the workers may have the only sound copy of the state.
pub(crate) async fn run(context: &Context, plan: &Plan) -> Failure {
    let has_other_copies = plan.members.len() > 1 && context.shared.is_none()
        || plan.member(context.me).is_none_or(|me| me.workers == 0);
    let store = context.shared.iter().filter(|_| plan.leader == context.me);
    let mut places = Vec::from_iter(store.map(|it| (it, "--store".into())));
    places.push((&context.disk, format!("the disk of {}", context.me)));
    loop {
        _ = timeout(timeouts::SCRUB, context.scrub.has_passed_over.notified()).await;
        if has_other_copies
            && let Ok(Ok(true)) =
                hangs::limit(context, "list its rows", 0, context.disk.has_lost_pieces()).await
        {
            return Failure::Transient(LOST_PIECES.into());
        }
        for (store, name) in std::mem::take(&mut places) {
            if let Ok(Ok(Some(change))) =
                hangs::limit(context, "list its files", 0, change_in(store, plan)).await
            {
                context.notice(format!("a file of a checkpoint has {change} {name}"));
                context.tell(Input::ListingOutdated);
            } else {
                places.push((store, name));
            }
        }
    }
}

/// A listing may have been wrong, as when a gateway answers for a bucket with a page of its own.
async fn change_in(store: &Store, plan: &Plan) -> Result<Option<&'static str>, Error> {
    let would_save_work = |&CheckpointFileId { checkpoint, .. }: &_| {
        checkpoint.epoch != plan.epoch && plan.start() < checkpoint.time && checkpoint.time <= plan.floor
    };
    Ok(if store.has_lost_checkpoint().await? {
        Some("vanished from")
    } else if plan.lost().is_some() && store.gained_files().await?.iter().any(would_save_work) {
        Some("come back to")
    } else {
        None
    })
}
