//! The deadline for one file, which may hang on a disk that answers all else.
//!
//! It is counted in answers to the disk's probe, which come a second apart at least. So it does not pass while the host is paused, or
//! while its whole disk or the shared store is silent: nothing is wrong with the file then. Where nobody probes, each second counts.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::Notify;
use warpsim_recovery::timeouts;

/// This many doublings of the deadline are never taken back.
const KEPT_DOUBLINGS: u32 = 3;

/// What the deadline for one file goes by.
#[derive(Default)]
pub struct Hangs {
    is_probed: AtomicBool,
    answers: Notify,
    /// Each call that takes half of its time doubles the deadline of later ones, since the disk may be merely slow.
    doublings: AtomicU32,
}

impl Hangs {
    /// Says that the disk is probed from now on.
    pub fn note_probing(&self) {
        self.is_probed.store(true, Relaxed);
    }

    /// Says that it has answered a probe.
    pub fn note_answer(&self) {
        self.answers.notify_waiters();
    }

    /// Whether any call has been slow.
    pub fn has_been_slow(&self) -> bool {
        self.doublings.load(Relaxed) > 0
    }

    /// Takes a doubling back, or each of a long run's hangs would cost twice as much as the last. If the disk is still as
    /// slow, the next call has time enough to earn it again.
    pub fn note_record(&self) {
        _ = self
            .doublings
            .fetch_update(Relaxed, Relaxed, |count| (count > KEPT_DOUBLINGS).then(|| count - 1));
    }

    /// Returns once a `task` that has so many bytes to move is overdue: the time that it was allowed, and what to say of its host.
    pub async fn overdue(
        &self,
        task: &str,
        bytes: u64,
        on_slow: impl Fn(),
        mut has_computed: impl FnMut() -> bool,
    ) -> (Duration, String) {
        let doublings = self.doublings.load(Relaxed);
        let allowed = timeouts::for_file(bytes) * (1 << doublings);
        for waited in (1..).map(|count| timeouts::DISK_PROBE * count).take_while(|&it| it <= allowed) {
            match self.is_probed.load(Relaxed) {
                true => self.answers.notified().await,
                false => tokio::time::sleep(timeouts::DISK_PROBE).await,
            }
            if waited == timeouts::WAIT_NOTICE {
                on_slow();
            }
            while has_computed() && waited >= timeouts::WAIT_NOTICE {
                self.answers.notified().await;
            }
            // On a slow store the first host to give up ends all others' calls, and they must learn from it too.
            if waited * 2 >= allowed {
                self.doublings.fetch_max(doublings + 1, Relaxed);
            }
        }
        (
            allowed,
            format!("has taken over {} s to {task}, on a disk that answers all else", allowed.as_secs()),
        )
    }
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
        hangs.note_probing();
        let mut deadline = pin!(hangs.overdue("", 0, || {}, || computing.next().is_some()));
        (0..=answers).any(|_| {
            hangs.note_answer();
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
