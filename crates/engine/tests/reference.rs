//! Where events are crowded, the reference runs them LP by LP. That must change nothing.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use serde::{Deserialize, Serialize};
use warpsim_engine::Totals;
use warpsim_engine::sequential::{Pause, Sequential};
use warpsim_model::{Context, Event, Impossible, LpId, Model, Portable, Segment, Time, ensure};

const LPS: u32 = 1500;
const DELAY: Time = Time::from_ns(10);
const END: Time = Time::from_ns(205);

/// Rumours go round until [`END`], and every LP ticks for ever. All times are on a coarse grid, so that many tie.
#[derive(Default)]
struct Gossip {
    seed: u64,
    /// From when on one event in a hundred fails.
    fails_from: Option<Time>,
    /// The time of the last event, and how many have come after a later one.
    last: AtomicU64,
    out_of_order: AtomicU64,
}

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
enum Word {
    Rumour(u64),
    Echo(u64),
    Tick,
}

impl Event for Word {
    fn is_maintenance(&self) -> bool {
        matches!(self, Self::Tick)
    }
}

impl Model for Gossip {
    type Lp = u64;
    type Event = Word;
    type Observation = ();
    type Statistics = ();

    fn seed(&self) -> u64 {
        self.seed
    }

    fn layout(&self) -> Vec<Segment> {
        vec![Segment { lps: LPS, weight: 1, lookahead: DELAY }]
    }

    fn least_delay(&self) -> Time {
        DELAY
    }

    fn start(&self, cx: &mut Context<Self>) -> u64 {
        cx.schedule(Time(1000), Word::Rumour(cx.me().0.into()));
        cx.schedule(Time(500), Word::Tick);
        0
    }

    fn handle(&self, heard: &mut u64, word: &Word, cx: &mut Context<Self>) -> Result<(), Impossible> {
        self.out_of_order.fetch_add((self.last.swap(cx.now().0, Relaxed) > cx.now().0).into(), Relaxed);
        let (step, to) = (Time(500 * cx.random().below(8)), LpId(cx.random().below(LPS.into()) as u32));
        ensure!(
            self.fails_from.is_none_or(|from| cx.now() < from) || to.0 % 100 != 0,
            "it has heard {heard}"
        );
        match *word {
            Word::Rumour(said) if cx.now() < END => {
                cx.schedule(step, Word::Echo(said));
                cx.send(to, DELAY + step, Word::Rumour(*heard));
            }
            Word::Rumour(said) | Word::Echo(said) => *heard = heard.wrapping_mul(31) ^ said,
            Word::Tick => cx.schedule(Time(6500) + step, Word::Tick),
        }
        *heard = heard.wrapping_mul(33).wrapping_add(cx.sender().0.into());
        Ok(())
    }
}

/// How a run stands at each of some times and at its end, or its failure. It pauses after each `budget` of events.
fn history(model: &Gossip, budget: u64) -> Result<Vec<(Totals, Vec<u128>)>, String> {
    let (mut run, mut history) = (Sequential::new(model), Vec::new());
    for until in [Time(50_001), Time(102_400), Time(103_000), Time::MAX] {
        while let Pause::BudgetSpent(_) = run.run(until, budget).map_err(|bug| format!("{bug:?}"))? {}
        history.push((run.totals(), run.fingerprints()));
    }
    Ok(history)
}

/// Compares a run with one that pauses after each event, and so keeps to the order of the keys.
fn compare(seed: u64, fails_from: Option<Time>) {
    let [in_order, crowded] = [(); 2].map(|()| Gossip { seed, fails_from, ..Gossip::default() });
    let expected = history(&in_order, 1);
    assert_eq!(expected.is_err(), fails_from.is_some());
    assert!(history(&crowded, 1024) == expected, "seed {seed}");
    assert_eq!(in_order.out_of_order.into_inner(), 0);
    assert!(crowded.out_of_order.into_inner() > 1000);
}

#[test]
fn a_crowded_run_stops_and_ends_as_one_in_order_does() {
    (0..4).for_each(|seed| compare(seed, None));
}

#[test]
fn a_crowded_run_tells_of_the_earliest_of_many_failures() {
    (0..4).for_each(|seed| compare(seed, Some(Time::from_ns(70 + 3 * seed))));
}
