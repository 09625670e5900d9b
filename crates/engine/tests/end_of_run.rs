//! The reference's rule for the end of a run: it is over as soon as no real event is pending.

use serde::{Deserialize, Serialize};
use warpsim_engine::sequential::{self, Pause, Sequential};
use warpsim_model::{Context, Event, Impossible, Model, Portable, Segment, Time, impossible};

/// One LP, and the events that it schedules at the start, each at its picosecond.
struct Agenda(&'static [(u64, Item)]);

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
enum Item {
    /// The only real event.
    Work,
    /// Comes again every 10 ps.
    KeepAlive,
    /// Schedules work for this many picoseconds later.
    Reminder(u64),
    Bug,
}

use Item::{Bug, KeepAlive, Reminder, Work};

impl Event for Item {
    fn is_maintenance(&self) -> bool {
        !matches!(self, Work)
    }
}

impl Model for Agenda {
    type Lp = ();
    type Event = Item;
    type Observation = ();
    type Statistics = ();

    fn seed(&self) -> u64 {
        1
    }

    fn layout(&self) -> Vec<Segment> {
        vec![Segment { lps: 1, weight: 1, lookahead: Time::ZERO }]
    }

    fn start(&self, cx: &mut Context<Self>) {
        self.0.iter().for_each(|&(time, item)| cx.schedule(Time(time), item));
    }

    fn handle(&self, (): &mut (), &item: &Item, cx: &mut Context<Self>) -> Result<(), Impossible> {
        match item {
            Work => {}
            KeepAlive => cx.schedule(Time(10), KeepAlive),
            Reminder(delay) => cx.schedule(Time(delay), Work),
            Bug => return Err(impossible!("a bug")),
        }
        Ok(())
    }
}

/// How many real and maintenance events happen, and the picosecond of the end.
fn run(items: &'static [(u64, Item)]) -> (u64, u64, u64) {
    let totals = sequential::simulate(&Agenda(items)).unwrap().totals;
    (totals.real, totals.maintenance, totals.end.0)
}

#[test]
fn keep_alives_stop_with_the_last_real_event() {
    assert_eq!(run(&[(10, KeepAlive), (35, Work)]), (1, 3, 35));
}

#[test]
fn a_run_with_no_real_events_ends_before_it_begins() {
    assert_eq!(run(&[(0, KeepAlive), (0, Reminder(1))]), (0, 0, 0));
}

#[test]
fn a_maintenance_event_within_the_run_can_prolong_it() {
    assert_eq!(run(&[(5, Reminder(20)), (6, Work), (24, Reminder(20))]), (3, 2, 44));
}

#[test]
fn a_maintenance_event_after_the_end_cannot_revive_the_run() {
    assert_eq!(run(&[(5, Work), (6, Reminder(20))]), (1, 0, 5));
}

#[test]
fn the_end_falls_between_events_of_the_same_picosecond() {
    assert_eq!(run(&[(5, KeepAlive), (5, Work), (5, Reminder(20))]), (1, 1, 5));
}

#[test]
fn a_bug_counts_only_before_the_last_real_event() {
    assert_eq!(run(&[(5, Work), (6, Bug)]), (1, 0, 5));
    let bug = sequential::simulate(&Agenda(&[(4, Bug), (5, Work)])).err();
    assert_eq!(bug.map(|bug| bug.time_ps), Some(4));
}

#[test]
fn a_pause_comes_before_the_events_of_its_own_picosecond() {
    let agenda = Agenda(&[(1, KeepAlive), (5, Work)]);
    let mut run = Sequential::new(&agenda);
    assert_eq!((run.run(Time(5), u64::MAX), run.totals().events()), (Ok(Pause::Reached), 1));
    assert_eq!((run.run(Time(6), u64::MAX), run.totals().events()), (Ok(Pause::Ended), 2));
}
