//! Long windows save nearly all rounds where events cross seldom or at long notice, and cost little where they don't.

#[expect(dead_code, reason = "both hosts are real ones here")]
mod peer;

use serde::{Deserialize, Serialize};
use warpsim_engine::gvt::Grid;
use warpsim_engine::partition::{ClusterShape, Partition};
use warpsim_engine::worker::{Activity, NoPeers, Options, Outcome, Pool, Step, Tuning, Worker};
use warpsim_engine::{Totals, sequential};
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

/// Runs the LPs on two hosts, each of which gets a frame only when it waits, and checks the result. Returns how many of its own
/// rounds the first host took for each round of GVT.
fn rounds_in_an_exchange(model: &PenFriends, tuning: Tuning) -> f64 {
    let options = Options {
        tuning: Tuning { shortest_period: std::time::Duration::MAX, ..tuning },
        ..Options::default()
    };
    let pools = [0, 1].map(|rank| peer::pool(model, rank, &options));
    let mut workers = pools.each_ref().map(|pool| Some(Worker::new(model, pool, 0, None)));
    let (mut peers, mut totals) = (<[peer::Peer; 2]>::default(), Totals::default());
    let (mut rounds, mut exchanges) = (0, 0);
    while workers.iter().any(Option::is_some) {
        for rank in 0..2 {
            while let Some(worker) = &mut workers[rank] {
                match worker.step(&mut peers[rank], false).unwrap() {
                    Step::AwaitsFrames => break,
                    Step::Closed(run) if rank == 0 => {
                        (rounds, exchanges) = (rounds + 1, exchanges + u32::from(run.is_some()));
                    }
                    Step::Outcome(Outcome::Ended(ledger)) => {
                        totals.merge(ledger.totals);
                        workers[rank] = None;
                    }
                    _ => {}
                }
            }
            if !peers[1 - rank].sent.is_empty() {
                let frame = peers[1 - rank].sent.remove(0);
                peers[rank].inbox.push_back(frame);
            }
        }
    }
    assert_eq!(totals, sequential::simulate(model).unwrap().totals);
    f64::from(rounds) / f64::from(exchanges)
}

#[test]
fn a_host_takes_one_round_for_its_events_and_one_for_the_exchange() {
    let rounds = rounds_in_an_exchange(&PenFriends { every: 1, notice: 1 }, Tuning::default());
    assert!(rounds <= 2.0, "{rounds}");
}

#[test]
fn so_it_does_in_a_window_whose_blocks_keep_apart_but_only_on_a_fast_network() {
    let [fast, slow] = [false, true].map(|compresses| {
        rounds_in_an_exchange(
            &PenFriends { every: 1, notice: 100 },
            Tuning { compresses, ..Tuning::default() },
        )
    });
    assert!(fast < 2.2 && slow > 50.0, "{fast} and {slow}");
}
