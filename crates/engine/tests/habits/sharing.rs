//! What a model keeps outside its LPs, and code of its that only a parallel run calls.

use std::collections::HashMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};
use warpsim_engine::check::{self, Failure};
use warpsim_engine::{catch_hook_panics, sequential};
use warpsim_model::{
    Cell, Column, Context, Event, FastPaths, Impossible, LpId, Model, Output, Packed, Portable, Segment, Sum,
    Summary, Table, TableId, Time, ensure,
};

const LPS: u32 = 50;
const TICKS: u32 = 100;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Habit {
    /// It remembers what it has worked out, and observes and records in the order of a hash map. Nothing shows that.
    Harmless,
    /// One LP raises a flag, and the others read it.
    Signals,
    /// They fail when they see it.
    SignalsAndFails,
    CountsForFinish,
    CountsForConclude,
    NumbersRows,
    HashesInLayout,
    HashesInStart,
    HashesInHandler,
    HashesInConclude,
    PacksWithLargeForm,
    PanicsInWarmUp,
}

struct Clocks {
    habit: Habit,
    shared: AtomicU64,
    squares: Mutex<HashMap<u32, u64>>,
    map: HashMap<u64, u64>,
}

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
struct Tick {
    number: u32,
    form: u8,
}

impl Event for Tick {
    fn pack(&self) -> Option<Packed> {
        Some(Packed::new(self.form, [self.number]))
    }

    fn unpack(packed: &Packed) -> Option<Self> {
        Some(Self { number: packed.fields[0], form: packed.form })
    }
}

impl Clocks {
    fn new(habit: Habit) -> Self {
        let map = (0..32).map(|key| (key, key)).collect();
        Self { habit, shared: AtomicU64::new(0), squares: Mutex::default(), map }
    }

    /// With this habit, a number that depends on the map's order.
    fn order(&self, habit: Habit) -> u64 {
        let keys = self.map.keys().filter(|_| self.habit == habit);
        keys.fold(0, |hash: u64, key| hash.wrapping_mul(37).wrapping_add(*key))
    }

    fn shared(&self, habit: Habit) -> u64 {
        if self.habit == habit { self.shared.load(Relaxed) } else { 0 }
    }
}

impl Model for Clocks {
    type Lp = u64;
    type Event = Tick;
    type Observation = u64;
    type Statistics = Sum;

    fn seed(&self) -> u64 {
        1
    }

    fn layout(&self) -> Vec<Segment> {
        vec![Segment { lps: LPS / 2, weight: 1, lookahead: Time(self.order(Habit::HashesInLayout)) }; 2]
    }

    fn tables(&self) -> Vec<Table> {
        vec![Table { name: "ticks", columns: vec![Column::integer("number")] }]
    }

    fn start(&self, cx: &mut Context<Self>) -> u64 {
        cx.schedule(Time(1), Tick { number: 0, form: 0 });
        self.order(Habit::HashesInStart)
    }

    fn handle(
        &self,
        sum: &mut u64,
        &Tick { number, .. }: &Tick,
        cx: &mut Context<Self>,
    ) -> Result<(), Impossible> {
        match self.habit {
            Habit::Signals | Habit::SignalsAndFails if (cx.me(), number) == (LpId(0), 70) => {
                self.shared.store(1, Relaxed);
            }
            Habit::CountsForFinish | Habit::CountsForConclude => {
                _ = self.shared.fetch_max(number.into(), Relaxed)
            }
            _ => {}
        }
        ensure!(cx.me() == LpId(0) || self.shared(Habit::SignalsAndFails) == 0, "the flag is up");
        *sum += *self.squares.lock().unwrap().entry(number).or_insert(u64::from(number * number));
        *sum ^= self.shared(Habit::Signals) ^ self.order(Habit::HashesInHandler);
        self.map.values().filter(|_| number == 5).for_each(|&value| cx.observe(value));
        if number < TICKS {
            let form = if self.habit == Habit::PacksWithLargeForm { Packed::FORMS } else { 0 };
            cx.schedule(Time(10), Tick { number: number + 1, form });
        }
        Ok(())
    }

    fn tally(&self, value: u64, output: &mut Output<Sum>) {
        let number = if self.habit == Habit::NumbersRows { self.shared.fetch_add(1, Relaxed) } else { value };
        output.record(TableId(0), &[Cell(number)]);
    }

    fn finish(&self, _: LpId, &sum: &u64, _: Time, output: &mut Output<Sum>) {
        output.statistics += sum + self.shared(Habit::CountsForFinish);
        self.map.values().for_each(|&value| output.record(TableId(0), &[Cell(value)]));
    }

    fn conclude(&self, _: Time, output: &mut Output<u64>) -> Summary {
        self.map.values().for_each(|&value| output.record(TableId(0), &[Cell(value)]));
        let score =
            output.statistics ^ self.shared(Habit::CountsForConclude) ^ self.order(Habit::HashesInConclude);
        Summary { json: [("score".to_owned(), score.into())].into_iter().collect(), ..Summary::default() }
    }

    #[inline(always)]
    fn fast_paths(&self) -> &impl FastPaths<Self> {
        self
    }
}

impl FastPaths<Self> for Clocks {
    fn warm_up(&self, &sum: &u64) {
        assert!(self.habit != Habit::PanicsInWarmUp || sum < 1000);
    }
}

/// Checks with a twin, as the program does.
#[track_caller]
fn assert_named(habit: Habit, words: &str) {
    let Err(Failure::Handler(diagnostic)) = check::simulate_twins(&Clocks::new(habit), &Clocks::new(habit))
    else {
        panic!("{habit:?} was not named")
    };
    assert!(diagnostic.reason.contains(words), "{habit:?}: {}", diagnostic.reason);
}

#[test]
fn a_cache_and_an_order_that_change_nothing_pass_the_check() {
    let [model, twin] = [Habit::Harmless; 2].map(Clocks::new);
    assert_eq!(
        check::simulate_twins(&model, &twin).unwrap().totals,
        sequential::simulate(&model).unwrap().totals
    );
}

#[test]
fn a_flag_that_lps_share_is_named() {
    assert_named(Habit::Signals, "now that later events have happened");
}

#[test]
fn a_failure_that_a_shared_flag_causes_is_no_verdict_on_the_design() {
    assert_named(Habit::SignalsAndFails, "now that later events have happened");
}

#[test]
fn a_figure_that_handlers_leave_in_the_model_is_named() {
    assert_named(Habit::CountsForFinish, "than before the run");
    assert_named(Habit::CountsForConclude, "than before the run");
}

#[test]
fn rows_that_depend_on_earlier_calls_are_named() {
    assert_named(Habit::NumbersRows, "or the rows do");
}

#[test]
fn the_order_of_a_hash_map_in_the_model_is_named() {
    assert_named(Habit::HashesInLayout, "when it is built again");
    [Habit::HashesInStart, Habit::HashesInHandler, Habit::HashesInConclude]
        .into_iter()
        .for_each(|habit| assert_named(habit, "hash map"));
}

#[test]
fn an_event_that_no_link_could_carry_is_named() {
    assert_named(Habit::PacksWithLargeForm, "form that is too large");
}

#[test]
fn a_panic_in_code_that_only_a_parallel_run_needs_is_named() {
    let panic =
        catch_hook_panics(|| check::simulate(&Clocks::new(Habit::PanicsInWarmUp)).is_ok()).unwrap_err();
    assert!(panic.to_string().contains("`warm_up`"), "{panic}");
}
