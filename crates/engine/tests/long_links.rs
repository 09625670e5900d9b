//! However long the lookahead, a checkpoint that is asked for comes after a bounded amount of work.

#[expect(dead_code, reason = "here both hosts are real, and none is played")]
mod peer;

use std::time::Duration;

use peer::Peer;
use serde::{Deserialize, Serialize};
use warpsim_engine::gvt::Grid;
use warpsim_engine::partition::{ClusterShape, Partition};
use warpsim_engine::worker::{Activity, NoPeers, Optimism, Options, Outcome, Pool, Step, Tuning, Worker};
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

fn undeclared_burst() -> Sites {
    let fast = Time::from_ns(1);
    Sites { least_delay: Time::ZERO, busy_from: BETWEEN_SITES * 20 + fast * 1000, fast }
}

#[test]
fn so_is_a_burst_in_a_model_that_declares_no_least_delay() {
    let longest = longest_unsaved_stretch(&undeclared_burst());
    assert!(longest <= 4 * ROUND_WORK, "{longest} events went unsaved");
}

#[test]
fn so_is_such_a_burst_on_two_hosts() {
    let longest = on_two_hosts(&undeclared_burst(), [Optimism::Auto; 2], true).longest_unsaved;
    assert!(longest <= 4 * ROUND_WORK, "{longest} events went unsaved");
}

#[test]
fn so_is_such_a_burst_on_hosts_that_may_not_speculate() {
    let longest = on_two_hosts(&undeclared_burst(), [Optimism::None; 2], true).longest_unsaved;
    assert!(longest <= 4 * ROUND_WORK, "{longest} events went unsaved");
}

#[test]
fn hosts_that_differ_in_optimism_cut_at_the_same_times() {
    let cuts = on_two_hosts(&undeclared_burst(), [Optimism::None, Optimism::Auto], true).cuts;
    assert!(cuts[0].len() > 1 && cuts[0] == cuts[1]);
}

#[test]
fn a_sparse_run_on_two_hosts_takes_few_rounds() {
    let model = Sites { least_delay: Time::ZERO, busy_from: Time::ZERO, fast: Time::from_ns(20_000) };
    for optimism in [Optimism::Auto, Optimism::None] {
        let rounds = on_two_hosts(&model, [optimism; 2], false).rounds;
        assert!(rounds <= BUSY_TICKS / 50, "{rounds} rounds with {optimism:?}");
    }
}

#[derive(Default)]
struct Course {
    /// The most events that a host ran between two checkpoints.
    longest_unsaved: u64,
    cuts: [Vec<Time>; 2],
    rounds: u64,
}

/// Runs each site on a host of its own.
fn on_two_hosts(model: &Sites, optimism: [Optimism; 2], wants_cuts: bool) -> Course {
    let tuning = Tuning { round_work: ROUND_WORK, ..Tuning::default() };
    let options = optimism.map(|optimism| Options { optimism, tuning, ..Options::default() });
    let pools = [0, 1].map(|rank| peer::pool(model, rank, &options[rank]));
    let mut workers = pools.each_ref().map(|pool| Worker::new(model, pool, 0, None));
    let (mut peers, mut saved, mut has_ended) = (<[Peer; 2]>::default(), [0; 2], [false; 2]);
    let mut course = Course::default();
    while has_ended != [true; 2] {
        for (rank, worker) in workers.iter_mut().enumerate() {
            if has_ended[rank] {
                continue;
            }
            if wants_cuts {
                worker.request_cut();
            }
            let step = worker.step(&mut peers[rank], false).unwrap();
            let frames = std::mem::take(&mut peers[rank].sent);
            peers[1 - rank].inbox.extend(frames);
            match step {
                Step::AwaitsFrames => worker.note_wait(Duration::from_micros(50)),
                Step::Outcome(outcome) => {
                    let Activity { processed, gvt_rounds, .. } = worker.activity();
                    let unsaved = processed - std::mem::replace(&mut saved[rank], processed);
                    (course.longest_unsaved, course.rounds) =
                        (course.longest_unsaved.max(unsaved), gvt_rounds);
                    match outcome {
                        Outcome::Cut(checkpoint) => course.cuts[rank].push(checkpoint.time),
                        _ => has_ended[rank] = true,
                    }
                }
                _ => {}
            }
        }
    }
    assert!(saved[1] >= BUSY_TICKS / 2);
    course
}
