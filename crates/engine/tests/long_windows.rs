//! Long windows save nearly all rounds where events cross seldom or at long notice, and cost little where they don't.

use serde::{Deserialize, Serialize};
use warpsim_engine::gvt::Grid;
use warpsim_engine::partition::{ClusterShape, Partition};
use warpsim_engine::sequential;
use warpsim_engine::worker::{Activity, NoPeers, Options, Outcome, Pool, Step, Tuning, Worker};
use warpsim_model::{Bytes, Context, Event, Impossible, LpId, Model, Portable, Segment, Time};

const LOOKAHEAD: Time = Time::from_ns(100);
const TICKS: u64 = 100_000;

/// Two LPs tick once in each lookahead. Every so many ticks, the second sends the first a letter that takes so many.
struct PenFriends {
    every: u64,
    notice: u64,
}

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
enum Post {
    Tick,
    Letter,
}

impl Event for Post {}

impl Model for PenFriends {
    type Lp = u64;
    type Event = Post;
    type Observation = ();
    type Statistics = ();

    fn seed(&self) -> u64 {
        1
    }

    fn layout(&self) -> Vec<Segment> {
        vec![Segment { lps: 1, weight: 1, lookahead: LOOKAHEAD }; 2]
    }

    fn least_delay(&self) -> Time {
        LOOKAHEAD
    }

    fn start(&self, cx: &mut Context<Self>) -> u64 {
        cx.schedule(LOOKAHEAD, Post::Tick);
        0
    }

    fn handle(&self, ticks: &mut u64, post: &Post, cx: &mut Context<Self>) -> Result<(), Impossible> {
        if matches!(post, Post::Tick) && *ticks < TICKS {
            *ticks += 1;
            cx.schedule(LOOKAHEAD, Post::Tick);
            if cx.me() == LpId(1) && ticks.is_multiple_of(self.every) {
                cx.send(LpId(0), LOOKAHEAD * self.notice, Post::Letter);
            }
        }
        Ok(())
    }
}

/// Runs the LPs as two blocks, with no speculation but long windows, and checks the result.
fn run(model: &PenFriends, memory: Bytes) -> Activity {
    let plan = Partition::new(&model.layout(), &ClusterShape::even(1, 1)).plan(0, 1);
    let tuning = Tuning { shortest_period: std::time::Duration::MAX, ..Tuning::default() };
    let options = Options { memory, tuning, ..Options::default() };
    let pool = Pool::new(&model.layout(), &plan, Grid::new(1), &options, Time::ZERO);
    let mut worker = Worker::new(model, &pool, 0, None);
    loop {
        if let Step::Outcome(Outcome::Ended(ledger)) = worker.step(&mut NoPeers, false).unwrap() {
            assert_eq!(ledger.totals, sequential::simulate(model).unwrap().totals);
            return worker.activity();
        }
    }
}

const ROOMY: Bytes = Bytes(1 << 20);

#[test]
fn windows_are_as_long_as_the_notice_of_what_crosses_and_none_is_undone() {
    let activity = run(&PenFriends { every: 1, notice: 100 }, ROOMY);
    assert!(activity.gvt_rounds < TICKS / 90, "{activity:?}");
    assert_eq!(activity.rolled_back, 0);
}

#[test]
fn rare_letters_at_short_notice_undo_windows_that_still_save_most_rounds() {
    let activity = run(&PenFriends { every: 5000, notice: 1 }, ROOMY);
    assert!(activity.gvt_rounds < TICKS / 20, "{activity:?}");
    assert!((1..activity.processed / 5).contains(&activity.rolled_back), "{activity:?}");
}

#[test]
fn frequent_letters_at_short_notice_have_little_undone() {
    let activity = run(&PenFriends { every: 7, notice: 1 }, ROOMY);
    assert!(activity.rolled_back < activity.processed / 50, "{activity:?}");
}

#[test]
fn a_block_whose_copy_exceeds_the_memory_limit_runs_nothing_ahead() {
    let activity = run(&PenFriends { every: 1, notice: 100 }, Bytes(64));
    assert!(activity.speculated == 0 && activity.memory_stalls > 0, "{activity:?}");
}
