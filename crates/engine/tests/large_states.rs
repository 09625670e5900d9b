//! Saving states must not slow a run down by much, however large they grow.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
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

static NANOSECONDS: AtomicU64 = AtomicU64::new(0);

fn clock() -> Instant {
    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    *START + Duration::from_nanos(NANOSECONDS.load(Relaxed))
}

/// Two queues that only ever grow.
struct Overload;

#[derive(Debug, Deserialize, Portable)]
struct Queue(Vec<u64>);

impl Serialize for Queue {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        NANOSECONDS.fetch_add(SAVING * self.0.len() as u64, Relaxed);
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
        Queue(vec![0; ARRIVALS])
    }

    fn handle(&self, queue: &mut Queue, _: &Arrival, cx: &mut Context<Self>) -> Result<(), Impossible> {
        queue.0.push(cx.now().0);
        if queue.0.len() < 2 * ARRIVALS {
            cx.schedule(LOOKAHEAD, Arrival);
        }
        Ok(())
    }
}

/// How long a run takes by the made-up clock, if workers wait for nine tenths of it, as they do for each other's saving.
fn time_of(optimism: Optimism) -> Duration {
    let plan = Partition::new(&Overload.layout(), &ClusterShape::even(1, 1)).plan(0, 1);
    let options = Options { optimism, ..Options::default() };
    let pool = Pool::new(&Overload.layout(), &plan, Grid::new(1), &options, Time::ZERO);
    let mut worker = Worker::new(&Overload, &pool, 0, None);
    worker.set_clock(clock);
    let start = clock();
    loop {
        let before = clock();
        match worker.step(&mut NoPeers, false).unwrap() {
            Step::Outcome(_) => return clock() - start,
            Step::Closed(_) => _ = NANOSECONDS.fetch_add(ROUND, Relaxed),
            _ => {}
        }
        worker.note_wait((clock() - before).mul_f64(0.9));
    }
}

#[test]
fn saving_a_long_queue_does_not_slow_a_run_down_however_long_the_workers_wait() {
    let [cautious, adaptive] = [Optimism::None, Optimism::Auto].map(time_of);
    assert!(adaptive < cautious.mul_f64(1.25), "it took {adaptive:?}, and {cautious:?} with no speculation");
}
