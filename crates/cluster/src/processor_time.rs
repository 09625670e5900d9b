//! The processor time that this host and its children have used, for `cpu_s`. Workers that are running count their own.

use std::sync::Arc;
use std::time::Duration;

use warpsim_recovery::Input;
use warpsim_runtime::Usage;

use crate::context::{Context, Event, Status, offload};

const REPORT_EVERY: Duration = Duration::from_millis(250);
/// A launcher may have a thousand hosts, so it is told only once this much more has been used.
const LAUNCHERS_GRAIN: Duration = Duration::from_millis(500);

/// Keeps the leader and the launcher told, since a host sends no result if it has no work, or is lost.
pub(crate) async fn report(context: Arc<Context>) {
    let mut told = Duration::ZERO;
    loop {
        let used = offload(|| Usage::own_cpu() + Usage::of_past_children()).await;
        context.tell(Input::Used(used));
        if context.config.is_launched && used >= told + LAUNCHERS_GRAIN {
            context.raise(Event::Show(Status::Used(context.config.incarnation, used)));
            told = used;
        }
        tokio::time::sleep(REPORT_EVERY).await;
    }
}
