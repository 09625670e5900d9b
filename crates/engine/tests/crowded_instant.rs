//! Very many events at one instant, each of which sends another within the same quantum.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use warpsim_engine::gvt::Grid;
use warpsim_engine::partition::{ClusterShape, Partition};
use warpsim_engine::worker::{NoPeers, Optimism, Options, Outcome, Pool, Step, Worker};
use warpsim_model::{Context, Event, Impossible, Model, Portable, Segment, Time, ensure};

const CROWD: u64 = 1_000_000;
/// They take a fraction of a second. If each looked at all the others, they would take many minutes.
const DEADLINE: Duration = Duration::from_secs(60);

struct Crowd {
    began: Instant,
}

/// Whether it has an echo.
#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
struct Shout(bool);

impl Event for Shout {}

impl Model for Crowd {
    type Lp = ();
    type Event = Shout;
    type Observation = ();
    type Statistics = ();

    fn seed(&self) -> u64 {
        1
    }

    fn layout(&self) -> Vec<Segment> {
        vec![Segment { lps: 1, weight: 1, lookahead: Time::from_ns(100) }; 2]
    }

    fn start(&self, cx: &mut Context<Self>) {
        (0..CROWD / 2).for_each(|_| cx.schedule(Time(1), Shout(true)));
        cx.schedule(Time::from_ns(1000), Shout(false));
    }

    fn handle(&self, (): &mut (), &Shout(echoes): &Shout, cx: &mut Context<Self>) -> Result<(), Impossible> {
        ensure!(self.began.elapsed() < DEADLINE, "the instant takes too long");
        if echoes {
            cx.schedule(Time::ZERO, Shout(false));
        }
        Ok(())
    }
}

#[test]
fn a_crowded_instant_does_not_take_quadratic_time() {
    let model = Crowd { began: Instant::now() };
    let plan = Partition::new(&model.layout(), &ClusterShape::even(1, 1)).plan(0, 1);
    let options = Options { optimism: Optimism::None, ..Options::default() };
    let pool = Pool::new(&model.layout(), &plan, Grid::new(1), &options, Time::ZERO);
    let mut worker = Worker::new(&model, &pool, 0, None);
    loop {
        match worker.step(&mut NoPeers, false).unwrap() {
            Step::Outcome(Outcome::Ended(ledger)) => return assert_eq!(ledger.totals.real, 2 * CROWD + 2),
            Step::Outcome(Outcome::Halted(bug)) => panic!("{bug:?}"),
            _ => {}
        }
    }
}
