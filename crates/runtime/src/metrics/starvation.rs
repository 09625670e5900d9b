//! Notices that this machine keeps the workers from running when they have something to do.
//!
//! A quota, busy neighbours, a paused VM and stop signals all look alike: a worker is awake, or has been
//! woken, and yet uses no processor time. A host that merely has the hot LPs uses all that it asks for.

use std::time::{Duration, Instant};

use crate::procfs::ran_and_waited;
use crate::shared::Region;

/// The period is not a round number, so that samples do not fall in step with the period of a CPU quota.
const SAMPLE_EVERY: Duration = Duration::from_micros(9700);
/// Workers that wait for a core this many times as long as they run are sampled this many times less often. Samples take cores too.
const CROWDED: u32 = 8;
/// If a sample comes later than this, the whole host may have been stopped, and one worker at least counts as having
/// wanted to run. To count all would blame a host whose workers mostly wait for one core that was late.
const LATE: Duration = Duration::from_millis(20);
/// Samples are added up over windows of this length.
const WINDOW: Duration = Duration::from_millis(200);
/// Workers are starved if they run for less than this share of the time that they want to.
const STARVED_BELOW: f64 = 0.5;
/// Starvation is counted as lost time if it costs at least this share of a window.
const LOST_TIME_THRESHOLD: f64 = 1.0 / 3.0;
/// If it costs this smaller share, the host is reported as short of cores for [`SHORTAGE_WINDOWS`]. That tells the
/// leader that another host's starvation is no exception.
const SHORTAGE_THRESHOLD: f64 = 0.1;
const SHORTAGE_WINDOWS: u8 = 5;
/// The most lost time that one window can add, so that a single pause, however long, is not taken for starvation.
const MOST_PER_WINDOW: Duration = Duration::from_millis(250);
/// Lost time decays in good windows, and is reset to zero once it is below this.
const NEGLIGIBLE: Duration = Duration::from_millis(100);

/// How far the machine has lately kept the workers from running.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Starvation {
    /// The wall time that it has cost the run.
    pub lost_time: Duration,
    /// For how many more windows it counts as short of cores.
    shortage: u8,
}

impl Starvation {
    /// Whether the workers have been starved, if only a little.
    pub fn is_short_of_cores(self) -> bool {
        self.shortage > 0
    }
}

/// What the workers wanted and got in some span of time.
#[derive(Clone, Copy, Debug, Default)]
struct Window {
    span: Duration,
    /// The time in which any of them was awake, so that no round could close.
    held: Duration,
    /// The time for which they were awake, and for which they ran, added up.
    wanted: Duration,
    ran: Duration,
    /// The time for which the kernel had no core for them. Unlike samples, it is exact.
    waited: Duration,
}

impl Window {
    fn apply_to(self, Starvation { lost_time, shortage }: Starvation) -> Starvation {
        let speed = self.ran.div_duration_f64(self.wanted.max(Duration::from_nanos(1))).min(1.0);
        let lost = if speed < STARVED_BELOW { self.held.mul_f64(1.0 - speed) } else { Duration::ZERO };
        let queued = if self.waited > self.ran { self.waited } else { Duration::ZERO };
        let is_short_of_cores = lost.max(queued) >= self.span.mul_f64(SHORTAGE_THRESHOLD);
        let lost_time = match lost >= self.span.mul_f64(LOST_TIME_THRESHOLD) {
            true => lost_time + lost.min(MOST_PER_WINDOW),
            false => Some(lost_time * 3 / 4).filter(|&rest| rest >= NEGLIGIBLE).unwrap_or_default(),
        };
        Starvation {
            lost_time,
            shortage: if is_short_of_cores { SHORTAGE_WINDOWS } else { shortage.saturating_sub(1) },
        }
    }
}

/// Samples the workers until `is_over`, and reports each change.
pub(crate) fn monitor(region: &Region, pids: &[u32], is_over: impl Fn() -> bool, emit: impl Fn(Starvation)) {
    let (mut window, mut state) = (Window::default(), Starvation::default());
    let Some((mut ran_before, mut waited_before)) = ran_and_waited(pids) else { return };
    let (mut last, mut pause) = (Instant::now(), SAMPLE_EVERY);
    while !is_over() {
        std::thread::sleep(pause);
        let before = std::mem::replace(&mut last, Instant::now());
        let span = last - before;
        let awake = (0..region.workers()).filter(|&seat| !region.futex(seat).is_asleep()).count();
        let awake = awake.max((span > LATE).into());
        window.span += span;
        window.held += span * awake.min(1) as u32;
        window.wanted += span * awake as u32;
        if window.span >= WINDOW {
            let Some((ran, waited)) = ran_and_waited(pids) else { return };
            window.ran = ran.saturating_sub(std::mem::replace(&mut ran_before, ran));
            window.waited = waited.saturating_sub(std::mem::replace(&mut waited_before, waited));
            pause = SAMPLE_EVERY * if window.waited > window.ran * CROWDED { CROWDED } else { 1 };
            let next = std::mem::take(&mut window).apply_to(state);
            if std::mem::replace(&mut state, next) != next {
                emit(state);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The state after these windows, each as `[span, held, wanted, ran]` in milliseconds.
    fn after(windows: &[[u64; 4]]) -> Starvation {
        let window = |[span, held, wanted, ran]: [Duration; 4]| Window {
            span,
            held,
            wanted,
            ran,
            waited: wanted - ran,
        };
        let windows = windows.iter().map(|times| window(times.map(Duration::from_millis)));
        windows.fold(Starvation::default(), |state, window| window.apply_to(state))
    }

    fn lost_time_after(windows: &[[u64; 4]]) -> u128 {
        after(windows).lost_time.as_millis()
    }

    #[test]
    fn a_host_that_waits_for_cores_says_so_for_a_while_even_if_it_holds_nobody_up() {
        let (crowded, calm) = ([200, 20, 40, 5], [200, 50, 300, 290]);
        assert!(after(&[crowded, calm, calm]).is_short_of_cores() && lost_time_after(&[crowded; 50]) == 0);
        assert!(!after(&[crowded, calm, calm, calm, calm, calm]).is_short_of_cores());
    }

    #[test]
    fn a_quarter_of_the_speed_costs_three_quarters_of_the_time() {
        assert_eq!(lost_time_after(&[[200, 200, 1600, 400]; 4]), 600);
    }

    #[test]
    fn hot_lps_and_mild_crowding_and_delays_that_hold_nobody_up_cost_nothing() {
        for window in [[200, 200, 1600, 1590], [200, 200, 1600, 900], [200, 30, 100, 10], [200, 0, 0, 0]] {
            assert_eq!(lost_time_after(&[window; 50]), 0);
        }
    }

    #[test]
    fn one_long_pause_counts_for_little_and_is_soon_forgotten() {
        let (pause, calm) = ([5000, 5000, 40_000, 10], [200, 50, 300, 290]);
        assert_eq!(lost_time_after(&[pause]), 250);
        assert_eq!(lost_time_after(&[pause, calm, calm, calm, calm]), 0);
    }
}
