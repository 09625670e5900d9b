//! What many workers send to one on speculation stays within that one's limit on memory.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};
use warpsim_engine::gvt::Grid;
use warpsim_engine::partition::{ClusterShape, Partition};
use warpsim_engine::worker::{NoPeers, Optimism, Options, Pool, Step, Worker};
use warpsim_model::kernel::Envelope;
use warpsim_model::{Bytes, Context, Event, Impossible, LpId, Model, Portable, Segment, Time};

const WORKERS: usize = 16;
const LIMIT: Bytes = Bytes(1 << 20);
const FLIGHT: Time = Time::from_ns(16);

/// All LPs report to the first.
#[derive(Default)]
struct Collection {
    /// How many reports have been sent and not yet handled, and the most that this has been.
    waiting: AtomicI64,
    most: AtomicI64,
}

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
enum Message {
    Tick(u32),
    Report,
}

impl Event for Message {}

impl Model for Collection {
    type Lp = ();
    type Event = Message;
    type Observation = ();
    type Statistics = ();

    fn seed(&self) -> u64 {
        1
    }

    fn layout(&self) -> Vec<Segment> {
        vec![Segment { lps: 1, weight: 1, lookahead: FLIGHT }; WORKERS]
    }

    fn start(&self, cx: &mut Context<Self>) {
        if cx.me() != LpId(0) {
            cx.schedule(FLIGHT, Message::Tick(1000));
        }
    }

    fn handle(&self, (): &mut (), message: &Message, cx: &mut Context<Self>) -> Result<(), Impossible> {
        match *message {
            Message::Tick(0) => {}
            Message::Tick(left) => {
                cx.schedule(FLIGHT, Message::Tick(left - 1));
                (0..16).for_each(|nth| cx.send(LpId(0), FLIGHT + Time(1000 * nth), Message::Report));
                self.most.fetch_max(self.waiting.fetch_add(16, Relaxed), Relaxed);
            }
            Message::Report => _ = self.waiting.fetch_sub(1, Relaxed),
        }
        Ok(())
    }
}

#[test]
fn a_worker_that_all_others_send_to_does_not_hold_the_sum_of_their_limits() {
    let model = Collection::default();
    let options = Options { optimism: Optimism::Unbounded, memory: LIMIT, ..Options::default() };
    let plan = Partition::new(&model.layout(), &ClusterShape::even(1, WORKERS)).plan(0, 1);
    let pool = Pool::new(&model.layout(), &plan, Grid::new(1), &options, Time::ZERO);
    let mut workers = Vec::from_iter((0..WORKERS).map(|me| Worker::new(&model, &pool, me, None)));
    while !workers.is_empty() {
        workers.retain_mut(|worker| !matches!(worker.step(&mut NoPeers, false).unwrap(), Step::Outcome(_)));
    }
    let held = model.most.load(Relaxed) as u64 * size_of::<Envelope<Message>>() as u64;
    assert!((LIMIT.0 / 4..=2 * LIMIT.0).contains(&held), "{held} bytes");
}
