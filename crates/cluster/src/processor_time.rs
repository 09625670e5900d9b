//! The processor time that this host and its children have used, for `cpu_s`. Workers that are running count their own.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use warpsim_recovery::Input;
use warpsim_runtime::Usage;

use crate::context::{Context, offload};

const REPORT_EVERY: Duration = Duration::from_millis(250);

/// That of this host's etcd member, and of all its children that are gone.
pub(crate) fn of_children(context: &Context) -> Duration {
    // In this order, a member that is reaped meanwhile does not count twice.
    let past = Usage::of_past_children();
    past + Usage::of_child(context.etcd_pid.load(SeqCst))
}

/// Keeps the leader told, since a host sends no result if it has no work, or is lost.
pub(crate) async fn report(context: Arc<Context>) {
    loop {
        let host = context.clone();
        context.tell(Input::Used(offload(move || Usage::own_cpu() + of_children(&host)).await));
        tokio::time::sleep(REPORT_EVERY).await;
    }
}
