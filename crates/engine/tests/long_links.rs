//! However long the lookahead, a checkpoint that is asked for comes after a bounded amount of work.

use serde::{Deserialize, Serialize};
use warpsim_engine::gvt::Grid;
use warpsim_engine::partition::{ClusterShape, Partition};
use warpsim_engine::worker::{NoPeers, Optimism, Options, Outcome, Pool, Step, Tuning, Worker};
use warpsim_model::{Context, Event, Impossible, LpId, Model, Portable, Segment, Time};

const BUSY_TICKS: u64 = 2_000_000;
const ROUND_WORK: u64 = 10_000;
const BETWEEN_SITES: Time = Time::from_ns(5_000_000);

/// Two sites whose clocks tick slowly. From `busy_from` on, that of the second ticks fast.
struct Sites {
    least_delay: Time,
    busy_from: Time,
    fast: Time,
}

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
struct Tick;

impl Event for Tick {}

impl Model for Sites {
    type Lp = ();
    type Event = Tick;
    type Observation = ();
    type Statistics = ();

    fn seed(&self) -> u64 {
        1
    }

    fn layout(&self) -> Vec<Segment> {
        vec![Segment { lps: 1, weight: 1, lookahead: BETWEEN_SITES }; 2]
    }

    fn least_delay(&self) -> Time {
        self.least_delay
    }

    fn start(&self, cx: &mut Context<Self>) {
        cx.schedule(Time(1), Tick);
    }

    fn handle(&self, (): &mut (), _: &Tick, cx: &mut Context<Self>) -> Result<(), Impossible> {
        let is_busy = cx.me() == LpId(1) && cx.now() >= self.busy_from;
        if cx.now() < self.busy_from + self.fast * BUSY_TICKS {
            cx.schedule(if is_busy { self.fast } else { Time::from_ns(20_000) }, Tick);
        }
        Ok(())
    }
}

/// The most events between two checkpoints, if one is always wanted.
fn longest_unsaved_stretch(model: &Sites) -> u64 {
    let tuning = Tuning { round_work: ROUND_WORK, ..Tuning::default() };
    let options = Options { optimism: Optimism::None, tuning, ..Options::default() };
    let plan = Partition::new(&model.layout(), &ClusterShape::even(1, 1)).plan(0, 1);
    let pool = Pool::new(&model.layout(), &plan, Grid::new(1), &options, Time::ZERO);
    let (mut worker, mut saved, mut longest) = (Worker::new(model, &pool, 0, None), 0, 0);
    loop {
        worker.request_cut();
        if let Step::Outcome(outcome) = worker.step(&mut NoPeers, false).unwrap() {
            let processed = worker.activity().processed;
            longest = longest.max(processed - std::mem::replace(&mut saved, processed));
            if !matches!(outcome, Outcome::Cut(_)) {
                assert!(processed >= BUSY_TICKS / 2);
                return longest;
            }
        }
    }
}

#[test]
fn a_busy_run_is_cut_within_its_lookahead() {
    let model = Sites { least_delay: Time::ZERO, busy_from: Time::ZERO, fast: Time::from_ns(1) };
    let longest = longest_unsaved_stretch(&model);
    assert!(longest <= 4 * ROUND_WORK, "{longest}");
}

#[test]
fn so_is_a_burst_after_a_quiet_spell() {
    let fast = Time::from_ns(1);
    let model = Sites { least_delay: fast * 10, busy_from: BETWEEN_SITES * 20 + fast * 1000, fast };
    let longest = longest_unsaved_stretch(&model);
    assert!(longest <= 4 * ROUND_WORK, "{longest}");
}

/// This is still open. With no least delay and no short seam, a quiet spell lets the stride grow to the whole lookahead.
#[test]
#[should_panic(expected = "events went unsaved")]
fn so_is_a_burst_in_a_model_that_declares_no_least_delay() {
    let fast = Time::from_ns(1);
    let model = Sites { least_delay: Time::ZERO, busy_from: BETWEEN_SITES * 20 + fast * 1000, fast };
    let longest = longest_unsaved_stretch(&model);
    assert!(longest <= 4 * ROUND_WORK, "{longest} events went unsaved");
}
