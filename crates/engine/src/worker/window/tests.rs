//! The window against made-up runs, whose best width is known.

use super::*;
use crate::gvt::Pace;

const LOOKAHEAD: u64 = 1000;

/// A made-up run on one worker. Times are in nanoseconds of wall time.
#[derive(Clone, Copy)]
struct Workload {
    events_in_a_lookahead: u64,
    round_time: u64,
    /// GVT moves no further in a round, and what runs beyond is undone.
    longest_stride: u64,
}

const THIN: Workload = Workload { events_in_a_lookahead: 4, round_time: 20_000, longest_stride: 100_000 };
const DENSE: Workload = Workload { events_in_a_lookahead: 1000, round_time: 200_000, longest_stride: 1000 };

impl Workload {
    /// Adds a round with a window of `width` to `run`.
    fn run_round(&self, width: u64, run: &mut Report) {
        let stride = (LOOKAHEAD + width).min(self.longest_stride);
        let [committed, processed] =
            [stride, LOOKAHEAD + width].map(|span| span * self.events_in_a_lookahead / LOOKAHEAD);
        run.floor = Key::at(run.floor.time() + Time(stride));
        (run.committed, run.pace.busiest) = (run.committed + committed, committed);
        run.rolled_back += processed - committed;
        run.pace.waited += self.round_time;
        run.pace.elapsed += self.round_time + processed * if width == 0 { 100 } else { 200 };
    }

    /// Events a nanosecond with a fixed window.
    fn rate_at(&self, width: u64) -> f64 {
        let mut run = no_rounds();
        self.run_round(width, &mut run);
        run.committed as f64 / run.pace.elapsed as f64
    }
}

fn no_rounds() -> Report {
    Report { floor: Key::ZERO, pace: Pace { workers: 1, ..Pace::default() }, ..Report::EMPTY }
}

fn run_rounds(workload: &Workload, rounds: usize, window: &mut Window, run: &mut Report) {
    for _ in 0..rounds {
        workload.run_round(window.limit(Key::ZERO, Key::ZERO).time().0, run);
        window.adapt(run, Time(LOOKAHEAD), true);
    }
}

/// Runs each workload for two seconds, and checks that the last went nearly as fast as with the best fixed window.
fn assert_nearly_best(workloads: &[Workload]) {
    let (mut window, mut run) = (Window::new(Optimism::Auto, &Tuning::default(), true), no_rounds());
    let mut share = 0.0;
    for workload in workloads {
        let start = run;
        while run.pace.elapsed < start.pace.elapsed + 2_000_000_000 {
            run_rounds(workload, 1, &mut window, &mut run);
        }
        let rate = (run.committed - start.committed) as f64 / 2e9;
        share = rate / workload.rate_at(0).max(workload.rate_at(workload.longest_stride - LOOKAHEAD));
    }
    assert!(share > 0.85, "it ran at {share} of the best rate");
}

#[test]
fn it_opens_as_far_as_pays_when_rounds_are_thin() {
    assert_nearly_best(&[THIN]);
}

#[test]
fn it_stays_shut_when_speculation_is_undone_however_long_the_workers_wait() {
    assert_nearly_best(&[DENSE]);
}

#[test]
fn it_follows_a_workload_that_changes() {
    assert_nearly_best(&[DENSE, THIN]);
    assert_nearly_best(&[THIN, DENSE]);
}

/// A large job on a cluster, and its tail. Its workers wait for nearly all of the time in both.
const CLUSTER: Workload =
    Workload { events_in_a_lookahead: 6000, round_time: 15_000_000, longest_stride: 1000 };
const TAIL: Workload = Workload { events_in_a_lookahead: 50, round_time: 5_000_000, longest_stride: 8000 };

#[test]
fn a_dense_phase_never_speculates_and_its_tail_does_within_a_few_rounds() {
    let (mut window, mut run) = (Window::new(Optimism::Auto, &Tuning::default(), true), no_rounds());
    run_rounds(&CLUSTER, 400, &mut window, &mut run);
    assert_eq!(run.rolled_back, 0);
    let start = run.floor.time();
    run_rounds(&TAIL, 100, &mut window, &mut run);
    let strides = (run.floor.time() - start).0 / TAIL.longest_stride;
    assert!(strides >= 55, "a hundred rounds covered only {strides} of the longest strides");
}

#[test]
fn a_gap_in_the_traffic_neither_opens_the_window_nor_widens_it() {
    let (mut window, mut run) = (Window::new(Optimism::Auto, &Tuning::default(), true), no_rounds());
    for _ in 0..200 {
        run_rounds(&DENSE, 50, &mut window, &mut run);
        run.floor = Key::at(run.floor.time() + Time(100_000 * LOOKAHEAD));
    }
    let share = run.committed as f64 / run.pace.elapsed as f64 / DENSE.rate_at(0);
    assert!(share > 0.9, "it ran at {share} of the rate with no window");
}

#[test]
fn a_lone_host_does_not_speculate_in_full_rounds_however_long_its_workers_wait() {
    let (mut window, mut run) = (Window::new(Optimism::Auto, &Tuning::default(), false), no_rounds());
    run_rounds(&DENSE, 1000, &mut window, &mut run);
    assert_eq!(run.rolled_back, 0);
}

#[test]
fn a_lone_hosts_window_shuts_within_two_rounds_of_a_burst() {
    let (mut window, mut run) = (Window::new(Optimism::Auto, &Tuning::default(), false), no_rounds());
    run_rounds(&THIN, 100, &mut window, &mut run);
    assert!(window.is_open());
    run_rounds(&DENSE, 2, &mut window, &mut run);
    assert!(!window.is_open());
}

#[test]
fn so_does_a_clusters_on_a_fast_network_but_not_on_a_slow_one() {
    let stays_open = |compresses| {
        let tuning = Tuning { compresses, ..Tuning::default() };
        let (mut window, mut run) = (Window::new(Optimism::Auto, &tuning, true), no_rounds());
        run_rounds(&THIN, 100, &mut window, &mut run);
        assert!(window.is_open());
        run_rounds(&DENSE, 2, &mut window, &mut run);
        window.is_open()
    };
    assert_eq!([false, true].map(stays_open), [false, true]);
}
