//! A host whose disk is full can still be read from, and equal disks fill up together. So it hands its files over before it exits.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use crate::Error;
use crate::context::{Context, Event, offload};

/// With so many bytes free, the host may do better to be started again.
const ROOM: u64 = 1 << 20;
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Whether the run has other machines, which may need this one's files.
pub(crate) fn is_worth_staying(context: &Context) -> bool {
    let config = context.current_config();
    let machine = config.locations[&context.me].machine;
    context.shared.is_none() && config.locations.values().any(|at| at.machine != machine)
}

/// Stops the host with this error, unless it has handed over before there is room again.
pub(crate) async fn stop_once_there_is_room(context: Arc<Context>, error: Error) {
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let out = context.settings.out.clone();
        if offload(move || free_bytes(&out)).await.is_none_or(|free| free >= ROOM) {
            return context.raise(Event::Fatal(error));
        }
    }
}

pub(crate) fn free_bytes(folder: &Path) -> Option<u64> {
    rustix::fs::statvfs(folder).ok().map(|disk| disk.f_bavail.saturating_mul(disk.f_frsize))
}
