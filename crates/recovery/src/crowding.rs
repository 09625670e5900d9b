//! How many workers a run on one machine should have, when other programs keep some of its cores busy.
//!
//! Every round waits for a worker that shares its core, so a few busy programs cost more than the cores that
//! they take. As with an uneven load, a change is made once doing without it has cost what it will.

use std::time::Duration;

/// How much longer a run takes if any of its workers shares a core, as measured.
const SHARING: f64 = 1.5;

#[derive(Default)]
pub(crate) struct Crowding {
    reviewed: Option<Duration>,
    /// Since the present number of workers was last the best: the cores that were free, and the time that one
    /// worker for each would have saved.
    free_core_seconds: f64,
    seconds: f64,
    regret: f64,
}

impl Crowding {
    /// Returns a better number of workers than `workers`, if that is now worth `price`.
    pub fn review(&mut self, now: Duration, workers: u32, free: u32, price: Duration) -> Option<u32> {
        let span = (now - self.reviewed.replace(now)?).as_secs_f64();
        let gain = |free: u32| {
            1.0 - f64::from(workers) / f64::from(free) / if free < workers { SHARING } else { 1.0 }
        };
        if gain(free) <= 0.0 {
            *self = Self { reviewed: Some(now), ..Self::default() };
            return None;
        }
        self.free_core_seconds += f64::from(free) * span;
        self.seconds += span;
        self.regret += gain(free) * span;
        let usual = (self.free_core_seconds / self.seconds).round() as u32;
        (self.regret >= price.as_secs_f64() && gain(usual) > 0.0).then_some(usual)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first verdict on so many `workers`, and the second in which it comes, given the free cores in each.
    fn verdict(workers: u32, free: impl Fn(u64) -> u32) -> Option<(u32, u64)> {
        let (mut crowding, seconds) = (Crowding::default(), Duration::from_secs);
        (0..100).find_map(|now| Some((crowding.review(seconds(now), workers, free(now), seconds(1))?, now)))
    }

    #[test]
    fn workers_make_way_for_a_few_busy_programs_and_come_back_more_slowly() {
        assert_eq!(verdict(32, |_| 28), Some((28, 5)));
        assert_eq!(verdict(29, |_| 32), Some((32, 11)));
    }

    #[test]
    fn but_not_for_brief_ones_or_for_so_many_that_sharing_is_better() {
        assert_eq!(verdict(32, |now| if now % 3 == 0 { 32 } else { 28 }), None);
        assert_eq!(verdict(32, |_| 16), None);
        assert_eq!(verdict(32, |_| 0), None);
    }
}
