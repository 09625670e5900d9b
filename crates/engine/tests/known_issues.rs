//! A bug that is still open. Its test says what should hold. It counts what the process allocates, so it is alone here.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};
use warpsim_engine::gvt::Grid;
use warpsim_engine::partition::{ClusterShape, Partition};
use warpsim_engine::worker::{NoPeers, Optimism, Options, Pool, Step, Worker};
use warpsim_model::{Bytes, Context, Event, Impossible, LpId, Model, Portable, Segment, Time};

const LIMIT: Bytes = Bytes(512 << 10);
const WORKERS: usize = 2;
const FLIGHT: Time = Time::from_ns(16);

static HELD: AtomicU64 = AtomicU64::new(0);
static PEAK: AtomicU64 = AtomicU64::new(0);

#[global_allocator]
static COUNTING: Counting = Counting;

struct Counting;

// SAFETY: every call is passed on as it is.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        PEAK.fetch_max(HELD.fetch_add(layout.size() as u64, Relaxed) + layout.size() as u64, Relaxed);
        // SAFETY: the caller's promises are passed on.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        HELD.fetch_sub(layout.size() as u64, Relaxed);
        // SAFETY: likewise.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// One LP waits for an alarm, a second from now. The other sends it a flood of letters meanwhile.
struct Post;

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
enum Message {
    Tick(u32),
    Letter,
    Alarm,
}

impl Event for Message {}

impl Model for Post {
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
        match cx.me() {
            LpId(0) => cx.schedule(Time::from_ns(1_000_000_000), Message::Alarm),
            _ => cx.schedule(FLIGHT, Message::Tick(100)),
        }
    }

    fn handle(&self, (): &mut (), message: &Message, cx: &mut Context<Self>) -> Result<(), Impossible> {
        if let Message::Tick(left @ 1..) = *message {
            cx.schedule(Time::from_ns(1), Message::Tick(left - 1));
            (0..4000).for_each(|nth| cx.send(LpId(0), Time::from_ns(20) + Time(nth), Message::Letter));
        }
        Ok(())
    }
}

/// The most that a run has allocated at one time. Its workers are stepped in turn, so that is always the same.
fn peak(optimism: Optimism) -> u64 {
    let before = HELD.load(Relaxed);
    PEAK.store(before, Relaxed);
    let options = Options { optimism, memory: LIMIT, ..Options::default() };
    let plan = Partition::new(&Post.layout(), &ClusterShape::even(1, WORKERS)).plan(0, 1);
    let pool = Pool::new(&Post.layout(), &plan, Grid::new(1), &options, Time::ZERO);
    let mut workers = Vec::from_iter((0..WORKERS).map(|me| Worker::new(&Post, &pool, me, None)));
    while !workers.is_empty() {
        workers.retain_mut(|worker| !matches!(worker.step(&mut NoPeers, false).unwrap(), Step::Outcome(_)));
    }
    PEAK.load(Relaxed) - before
}

/// Once a block has run ahead, its pending events may be behind its calendar, where each takes more room.
#[test]
#[should_panic(expected = "the limit is overrun")]
fn a_block_that_has_run_ahead_keeps_to_its_limit() {
    let [calm, storm] = [Optimism::None, Optimism::Unbounded].map(peak);
    assert!(storm <= calm + WORKERS as u64 * 2 * LIMIT.0, "the limit is overrun: {storm} bytes for {calm}");
}
