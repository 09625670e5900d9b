//! The deadline for one file, which may hang on a disk that answers all else.
//!
//! It is counted in answers to the [disk's probe](crate::disk_probe), which come a second apart at least. So it does not
//! pass while this host is paused, or while its whole disk or the shared store is silent: nothing is wrong with the file then.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use warpsim_recovery::{Failure, timeouts};
use warpsim_store::{DataFile, Error, FileId, Store};

use crate::context::Context;

/// How often the deadline is doubled at most.
const MOST_DOUBLINGS: u32 = 3;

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
    let (Context { me, hangs, .. }, doublings) = (context, context.hangs.doublings.load(Relaxed));
    let allowed = timeouts::for_file(bytes) * (1 << doublings);
    let overdue = async {
        for waited in (1..).map(|count| timeouts::DISK_PROBE * count).take_while(|&it| it <= allowed) {
            hangs.probe_answers.notified().await;
            if waited == timeouts::WAIT_NOTICE {
                context.notice(format!("waiting for {me} to {task}"));
            }
        }
        hangs.doublings.fetch_max(MOST_DOUBLINGS.min(doublings + 1), Relaxed);
        let why =
            format!("{me} has taken over {} s to {task}, on a disk that answers all else", allowed.as_secs());
        Hung { waited: allowed, why }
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
