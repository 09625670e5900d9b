//! The deadline for one file, which may hang on a disk that answers all else.
//!
//! It is counted in answers to the [disk's probe](crate::storage::disk_probe), which come a second apart at least. So it does not
//! pass while this host is paused, or while its whole disk or the shared store is silent: nothing is wrong with the file then.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use warpsim_recovery::{Failure, timeouts};
use warpsim_store::{DataFile, Error, FileId, Store};

use crate::context::{Context, Hangs};

/// This many doublings of the deadline are never taken back.
const KEPT_DOUBLINGS: u32 = 3;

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

impl Hangs {
    /// Takes a doubling back, or each of a long run's hangs would cost twice as much as the last. If the disk is still as
    /// slow, the next call has time enough to earn it again.
    pub fn note_record(&self) {
        _ = self
            .doublings
            .fetch_update(Relaxed, Relaxed, |count| (count > KEPT_DOUBLINGS).then(|| count - 1));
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
        let allowed = await_deadline(&context.hangs, bytes, on_slow, has_computed).await;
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

/// Returns once a call is overdue, with the time that it was allowed.
async fn await_deadline(
    hangs: &Hangs,
    bytes: u64,
    on_slow: impl Fn(),
    mut has_computed: impl FnMut() -> bool,
) -> Duration {
    let doublings = hangs.doublings.load(Relaxed);
    let allowed = timeouts::for_file(bytes) * (1 << doublings);
    for waited in (1..).map(|count| timeouts::DISK_PROBE * count).take_while(|&it| it <= allowed) {
        hangs.probe_answers.notified().await;
        if waited == timeouts::WAIT_NOTICE {
            on_slow();
        }
        while has_computed() && waited >= timeouts::WAIT_NOTICE {
            hangs.probe_answers.notified().await;
        }
        // On a slow store the first host to give up ends all others' calls, and they must learn from it too.
        if waited * 2 >= allowed {
            hangs.doublings.fetch_max(doublings + 1, Relaxed);
        }
    }
    allowed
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

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;

    use super::*;

    /// Whether a call is given up by the time that the probe has been answered so often.
    fn is_overdue(hangs: &Hangs, answers: u32) -> bool {
        is_overdue_after_computing(hangs, 0, answers)
    }

    fn is_overdue_after_computing(hangs: &Hangs, seconds: u32, answers: u32) -> bool {
        let mut computing = 0..seconds;
        let mut deadline = pin!(await_deadline(hangs, 0, || {}, || computing.next().is_some()));
        (0..=answers).any(|_| {
            hangs.probe_answers.notify_waiters();
            deadline.as_mut().now_or_never().is_some()
        })
    }

    #[test]
    fn a_call_is_not_overdue_for_the_time_in_which_it_computes() {
        let are_overdue =
            [110, 140].map(|answers| is_overdue_after_computing(&Hangs::default(), 100, answers));
        assert_eq!(are_overdue, [false, true]);
    }

    #[test]
    fn a_slow_call_that_is_cut_short_leaves_the_next_more_time_and_a_quick_one_does_not() {
        for (first, is_next_overdue) in [(10, true), (28, false)] {
            let hangs = Hangs::default();
            assert!(!is_overdue(&hangs, first));
            assert_eq!(is_overdue(&hangs, 40), is_next_overdue);
        }
    }

    #[test]
    fn the_deadline_grows_until_the_slowest_call_fits_and_stays_so() {
        let hangs = Hangs::default();
        assert!((0..10).any(|_| !is_overdue(&hangs, 5000)));
        for _ in 0..10 {
            hangs.note_record();
            assert!(!is_overdue(&hangs, 5000));
        }
    }

    #[test]
    fn hangs_with_records_between_do_not_put_the_deadline_off_for_ever() {
        let hangs = Hangs::default();
        for _ in 0..20 {
            assert!(is_overdue(&hangs, 241));
            hangs.note_record();
        }
    }
}
