//! A switch fails in a staged quantum, in which endpoints that have speculated still have earlier events to run.

use serde::{Deserialize, Serialize};
use warpsim_engine::Diagnostic;
use warpsim_engine::gvt::Grid;
use warpsim_engine::partition::{ClusterShape, Partition};
use warpsim_engine::sequential::simulate;
use warpsim_engine::worker::{NoPeers, Optimism, Options, Outcome, Pool, Step, Worker};
use warpsim_model::{Context, Event, Impossible, LpId, Model, Portable, Segment, Time, ensure};

const GROUPS: u32 = 2;
const GROUP: u32 = 16;
const DELAY: Time = Time(3000);
/// A run that halts takes a few thousand.
const MOST_STEPS: usize = 200_000;

/// Endpoints pass balls to each other. After a while one may hit a switch, which is the bug.
struct Yard {
    seed: u64,
}

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
struct Ball;

impl Event for Ball {}

impl Model for Yard {
    type Lp = ();
    type Event = Ball;
    type Observation = ();
    type Statistics = ();

    fn seed(&self) -> u64 {
        self.seed
    }

    fn layout(&self) -> Vec<Segment> {
        vec![Segment { lps: GROUP, weight: 1, lookahead: DELAY }; GROUPS as usize]
    }

    fn is_switch(&self, lp: LpId) -> bool {
        lp.0.is_multiple_of(GROUP)
    }

    fn least_delay(&self) -> Time {
        DELAY
    }

    fn start(&self, cx: &mut Context<Self>) {
        if !self.is_switch(cx.me()) {
            (0..4).for_each(|_| cx.schedule(DELAY, Ball));
        }
    }

    fn handle(&self, (): &mut (), _: &Ball, cx: &mut Context<Self>) -> Result<(), Impossible> {
        ensure!(!self.is_switch(cx.me()), "a ball has hit a switch");
        let to = LpId(cx.random().below((GROUPS * GROUP).into()) as u32);
        let is_spared = self.is_switch(to) && cx.now() < DELAY * 100;
        let delay = DELAY + Time(cx.random().below(DELAY.0));
        cx.send(LpId(to.0 + u32::from(is_spared)), delay, Ball);
        Ok(())
    }
}

fn halt(model: &Yard, optimism: Optimism) -> Option<Diagnostic> {
    let (layout, count) = (model.layout(), GROUPS as usize);
    let plan = Partition::new(&layout, &ClusterShape::even(1, count)).plan(0, 1);
    let pool =
        Pool::new(&layout, &plan, Grid::new(1), &Options { optimism, ..Options::default() }, Time::ZERO);
    let mut workers = Vec::from_iter((0..count).map(|me| Worker::new(model, &pool, me, None)));
    (0..MOST_STEPS).find_map(|turn| match workers[turn % count].step(&mut NoPeers, false).unwrap() {
        Step::Outcome(Outcome::Halted(diagnostic)) => diagnostic,
        _ => None,
    })
}

#[test]
fn a_run_halts_at_a_switchs_failure_though_its_endpoints_must_go_back_for_earlier_events() {
    for seed in 0..100 {
        let model = Yard { seed };
        let expected = simulate(&model).err().map(|bug| *bug);
        assert!(expected.is_some());
        for optimism in [Optimism::Within(DELAY * 2), Optimism::Unbounded] {
            assert_eq!(halt(&model, optimism), expected, "seed {seed}, {optimism:?}");
        }
    }
}
