//! Holding a host's calls to [the deadline for one file](warpsim_store::Hangs).

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use warpsim_recovery::{Failure, timeouts};
use warpsim_store::{DataFile, Error, FileId, Store};

use crate::context::Context;

/// A process that is busy for longer may be so with something else.
const MOST_COMPUTING: Duration = Duration::from_secs(900);

/// Says which call was given up. Its thread can't be stopped, so it may yet take effect.
#[derive(Debug, thiserror::Error)]
#[error("{why}")]
pub(crate) struct Hung {
    waited: Duration,
    why: String,
}

impl Hung {
    /// The failure to end this host's epoch with.
    pub fn blame(self, context: &Context) -> Failure {
        Failure::Hung(context.me, self.waited, self.why)
    }
}

/// Waits for a `call` that has so many bytes to move. It fails once that is overdue.
pub(crate) async fn limit<T>(
    context: &Context,
    task: &str,
    bytes: u64,
    call: impl Future<Output = T>,
) -> Result<T, Hung> {
    limit_unless(context, task, bytes, call, || false).await
}

/// Likewise for a call that also has any amount to compute. No second counts in which this process keeps half a core busy, up to [`MOST_COMPUTING`].
pub(crate) async fn limit_waiting<T>(
    context: &Context,
    task: &str,
    bytes: u64,
    call: impl Future<Output = T>,
) -> Result<T, Hung> {
    let used = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    let (mut last, mut seconds) = (used(), 0..MOST_COMPUTING.as_secs());
    let has_computed = move || {
        std::mem::replace(&mut last, used()) + timeouts::DISK_PROBE / 2 <= last && seconds.next().is_some()
    };
    limit_unless(context, task, bytes, call, has_computed).await
}

async fn limit_unless<T>(
    context: &Context,
    task: &str,
    bytes: u64,
    call: impl Future<Output = T>,
    has_computed: impl FnMut() -> bool,
) -> Result<T, Hung> {
    let me = context.me;
    let overdue = async {
        let on_slow = || context.notice(format!("waiting for {me} to {task}"));
        let (waited, why) = context.disk.hangs().overdue(task, bytes, on_slow, has_computed).await;
        Hung { waited, why: format!("{me} {why}") }
    };
    tokio::select! {
        biased;
        done = call => Ok(done),
        hung = overdue => Err(hung),
    }
}

/// Reads a file. One that hangs is unreadable.
pub(crate) async fn get(context: &Context, store: &Store, id: FileId) -> Result<DataFile, Error> {
    let (file, task) = (store.name_of(id), format!("read {}", store.name_of(id)));
    let read = async {
        let size = limit(context, &task, 0, store.size_of(id)).await?;
        limit(context, &task, size, store.get(id)).await
    };
    read.await.unwrap_or_else(|hung| Err(Error::Unreadable(file, hung.into())))
}
