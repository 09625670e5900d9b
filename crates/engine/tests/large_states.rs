//! The cost of saving states must stay in proportion to the events that are run, however large states grow.

use std::cell::Cell;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize, Serializer};
use warpsim_engine::gvt::Grid;
use warpsim_engine::partition::{ClusterShape, Partition};
use warpsim_engine::worker::{NoPeers, Optimism, Options, Pool, Step, Worker};
use warpsim_model::{Context, Event, Impossible, Model, Portable, Segment, Time};

const LOOKAHEAD: Time = Time(10);
const ARRIVALS: usize = 10_000;

/// The made-up times, in nanoseconds, that it takes to save an item and to close a round.
const SAVING: u64 = 10;
const ROUND: u64 = 10_000;

thread_local! {
    static NANOSECONDS: Cell<u64> = const { Cell::new(0) };
    static ITEMS_SAVED: Cell<u64> = const { Cell::new(0) };
}

fn clock() -> Instant {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    *START + Duration::from_nanos(NANOSECONDS.get())
}

/// Two queues that only ever grow, from this length to twice that.
struct Overload(usize);

#[derive(Debug, Deserialize, Portable)]
struct Queue(Vec<u64>);

impl Serialize for Queue {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        NANOSECONDS.set(NANOSECONDS.get() + SAVING * self.0.len() as u64);
        ITEMS_SAVED.set(ITEMS_SAVED.get() + self.0.len() as u64);
        self.0.serialize(serializer)
    }
}

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
struct Arrival;

impl Event for Arrival {}

impl Model for Overload {
    type Lp = Queue;
    type Event = Arrival;
    type Observation = ();
    type Statistics = ();

    fn seed(&self) -> u64 {
        0
    }

    fn layout(&self) -> Vec<Segment> {
        vec![Segment { lps: 1, weight: 1, lookahead: LOOKAHEAD }; 2]
    }

    fn start(&self, cx: &mut Context<Self>) -> Queue {
        cx.schedule(LOOKAHEAD, Arrival);
        Queue(vec![0; self.0])
    }

    fn handle(&self, queue: &mut Queue, _: &Arrival, cx: &mut Context<Self>) -> Result<(), Impossible> {
        queue.0.push(cx.now().0);
        if queue.0.len() < 2 * self.0 {
            cx.schedule(LOOKAHEAD, Arrival);
        }
        Ok(())
    }
}

/// How long a run takes by the made-up clock, if workers wait for nine tenths of it, as they do for each other's saving.
fn time_of(model: &Overload, optimism: Optimism) -> Duration {
    with_worker(model, optimism, |worker| {
        worker.set_clock(clock);
        let start = clock();
        loop {
            let before = clock();
            match worker.step(&mut NoPeers, false).unwrap() {
                Step::Outcome(_) => return clock() - start,
                Step::Closed(_) => NANOSECONDS.set(NANOSECONDS.get() + ROUND),
                _ => {}
            }
            worker.note_wait((clock() - before).mul_f64(0.9));
        }
    })
}

fn with_worker<T>(model: &Overload, optimism: Optimism, run: impl FnOnce(&mut Worker<Overload>) -> T) -> T {
    let plan = Partition::new(&model.layout(), &ClusterShape::even(1, 1)).plan(0, 1);
    let options = Options { optimism, ..Options::default() };
    let pool = Pool::new(&model.layout(), &plan, Grid::new(1), &options, Time::ZERO);
    run(&mut Worker::new(model, &pool, 0, None))
}

/// How many items are saved for each event, if the worker always has time to spare.
fn saved_per_event(model: &Overload, optimism: Optimism) -> u64 {
    ITEMS_SAVED.set(0);
    with_worker(model, optimism, |worker| {
        while !matches!(worker.step(&mut NoPeers, false).unwrap(), Step::Outcome(_)) {
            worker.note_wait(Duration::from_millis(1));
        }
        ITEMS_SAVED.get() / worker.activity().processed
    })
}

#[test]
fn a_long_queue_is_not_saved_in_every_round_even_if_the_worker_has_time_to_spare() {
    let saved_per_event = saved_per_event(&Overload(ARRIVALS), Optimism::Auto);
    assert!(saved_per_event < 10, "{saved_per_event} items were saved for each event");
}

#[test]
fn nor_is_it_under_an_optimism_that_is_set() {
    for optimism in [Optimism::Unbounded, Optimism::Within(LOOKAHEAD * 3)] {
        let saved_per_event = saved_per_event(&Overload(4 * ARRIVALS), optimism);
        assert!(
            saved_per_event < 10,
            "under {optimism:?}, {saved_per_event} items were saved for each event"
        );
    }
}

#[test]
fn saving_a_long_queue_does_not_slow_a_run_down_however_long_the_workers_wait() {
    assert_is_not_slowed_down(&Overload(ARRIVALS));
}

/// A block does not hold back after saving one of these, but many events share each snapshot.
#[test]
fn nor_does_saving_a_state_of_8_to_64_kib() {
    for kib in [8, 16, 32] {
        let model = Overload((kib << 10) / size_of::<u64>());
        assert_is_not_slowed_down(&model);
        let saved_per_event = saved_per_event(&model, Optimism::Auto);
        assert!(saved_per_event < 50, "at {kib} KiB, {saved_per_event} items were saved for each event");
    }
}

fn assert_is_not_slowed_down(model: &Overload) {
    let [cautious, adaptive] = [Optimism::None, Optimism::Auto].map(|optimism| time_of(model, optimism));
    assert!(adaptive < cautious.mul_f64(1.25), "it took {adaptive:?}, and {cautious:?} with no speculation");
}
