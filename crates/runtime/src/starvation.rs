//! Notices that this machine keeps the workers from running when they have something to do.
//!
//! A quota, busy neighbours, a paused VM and stop signals all look alike: a worker is awake, or has been
//! woken, and yet uses no processor time. A host that merely has the hot LPs uses all that it asks for.

use std::time::{Duration, Instant};

use crate::procfs::ran_and_waited;
use crate::shared::Region;

/// Odd, so as not to keep step with a quota's period.
const SAMPLE_EVERY: Duration = Duration::from_micros(9700);
/// A sample that is later than this has found the whole host stopped.
const LATE: Duration = Duration::from_millis(20);
const WINDOW: Duration = Duration::from_millis(200);
/// Workers starve if they run for less than this share of the time that they want to.
const STARVED: f64 = 0.5;
/// And it matters if that costs this share of the wall time.
const COSTLY: f64 = 1.0 / 3.0;
/// Starvation that costs only this share is no debt. But it shows that this host is not much better off than one
/// that has a debt, so it is told for some windows to come.
const NOTICEABLE: f64 = 0.1;
const STRAIN_LASTS: u8 = 5;
/// What one window can add, so that a single pause, however long, is no starvation.
const MOST_AT_ONCE: Duration = Duration::from_millis(250);
/// A debt below this is forgiven.
const TRIFLE: Duration = Duration::from_millis(100);

/// How a machine has treated its workers lately.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Starvation {
    /// The wall time that it has cost the run.
    pub debt: Duration,
    /// For how many more windows it counts as short of cores.
    strain: u8,
}

impl Starvation {
    /// Whether the workers have been starved, if only a little.
    pub fn is_strained(self) -> bool {
        self.strain > 0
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
    fn settle(self, Starvation { debt, strain }: Starvation) -> Starvation {
        let speed = self.ran.div_duration_f64(self.wanted.max(Duration::from_nanos(1))).min(1.0);
        let lost = if speed < STARVED { self.held.mul_f64(1.0 - speed) } else { Duration::ZERO };
        let queued = if self.waited > self.ran { self.waited } else { Duration::ZERO };
        let is_strained = lost.max(queued) >= self.span.mul_f64(NOTICEABLE);
        let debt = match lost >= self.span.mul_f64(COSTLY) {
            true => debt + lost.min(MOST_AT_ONCE),
            false => Some(debt * 3 / 4).filter(|&rest| rest >= TRIFLE).unwrap_or_default(),
        };
        Starvation { debt, strain: if is_strained { STRAIN_LASTS } else { strain.saturating_sub(1) } }
    }
}

/// Samples the workers until `is_over`, and tells of each change.
pub(crate) fn monitor(region: &Region, pids: &[u32], is_over: impl Fn() -> bool, tell: impl Fn(Starvation)) {
    let (mut window, mut state) = (Window::default(), Starvation::default());
    let Some((mut ran_before, mut waited_before)) = ran_and_waited(pids) else { return };
    let mut last = Instant::now();
    while !is_over() {
        std::thread::sleep(SAMPLE_EVERY);
        let before = std::mem::replace(&mut last, Instant::now());
        let span = last - before;
        let awake =
            (0..pids.len()).filter(|&worker| span > LATE || !region.futex(worker).is_asleep()).count();
        window.span += span;
        window.held += span * awake.min(1) as u32;
        window.wanted += span * awake as u32;
        if window.span >= WINDOW {
            let Some((ran, waited)) = ran_and_waited(pids) else { return };
            window.ran = ran.saturating_sub(std::mem::replace(&mut ran_before, ran));
            window.waited = waited.saturating_sub(std::mem::replace(&mut waited_before, waited));
            let settled = std::mem::take(&mut window).settle(state);
            if std::mem::replace(&mut state, settled) != settled {
                tell(state);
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
        windows.fold(Starvation::default(), |state, window| window.settle(state))
    }

    fn debt_after(windows: &[[u64; 4]]) -> u128 {
        after(windows).debt.as_millis()
    }

    #[test]
    fn a_host_that_waits_for_cores_says_so_for_a_while_even_if_it_holds_nobody_up() {
        let (crowded, calm) = ([200, 20, 40, 5], [200, 50, 300, 290]);
        assert!(after(&[crowded, calm, calm]).is_strained() && debt_after(&[crowded; 50]) == 0);
        assert!(!after(&[crowded, calm, calm, calm, calm, calm]).is_strained());
    }

    #[test]
    fn a_quarter_of_the_speed_costs_three_quarters_of_the_time() {
        assert_eq!(debt_after(&[[200, 200, 1600, 400]; 4]), 600);
    }

    #[test]
    fn hot_lps_and_mild_crowding_and_delays_that_hold_nobody_up_cost_nothing() {
        for window in [[200, 200, 1600, 1590], [200, 200, 1600, 900], [200, 30, 100, 10], [200, 0, 0, 0]] {
            assert_eq!(debt_after(&[window; 50]), 0);
        }
    }

    #[test]
    fn one_long_pause_counts_for_little_and_is_soon_forgotten() {
        let (pause, calm) = ([5000, 5000, 40_000, 10], [200, 50, 300, 290]);
        assert_eq!(debt_after(&[pause]), 250);
        assert_eq!(debt_after(&[pause, calm, calm, calm, calm]), 0);
    }
}
