//! The cost of saving states must stay in proportion to the events that are run, however large states grow.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use serde::{Deserialize, Serialize, Serializer};
use warpsim_engine::gvt::Grid;
use warpsim_engine::partition::{Partition, Shape};
use warpsim_engine::worker::{NoPeers, Options, Pool, Step, Worker};
use warpsim_model::{Context, Event, Impossible, Model, Portable, Segment, Time};

const LOOKAHEAD: Time = Time(10);
const ARRIVALS: usize = 10_000;

static ITEMS_SAVED: AtomicU64 = AtomicU64::new(0);

/// Two queues that only ever grow.
struct Overload;

#[derive(Debug, Deserialize, Portable)]
struct Queue(Vec<u64>);

impl Serialize for Queue {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        ITEMS_SAVED.fetch_add(self.0.len() as u64, Relaxed);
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

#[test]
fn a_long_queue_is_not_saved_in_every_round_even_if_the_worker_has_time_to_spare() {
    let plan = Partition::new(&Overload.layout(), &Shape::even(1, 1)).plan(0, 1);
    let pool = Pool::new(&Overload.layout(), &plan, Grid::new(1), &Options::default(), Time::ZERO);
    let mut worker = Worker::new(&Overload, &pool, 0, None);
    while !matches!(worker.step(&mut NoPeers, false).unwrap(), Step::Outcome(_)) {
        worker.note_wait(Duration::from_millis(1));
    }
    let saved_per_event = ITEMS_SAVED.load(Relaxed) / worker.activity().processed;
    assert!(saved_per_event < 10, "{saved_per_event} items were saved for each event");
}
