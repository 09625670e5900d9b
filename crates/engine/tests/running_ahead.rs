//! A block that has run ahead keeps to `--memory`. The tests count what the process allocates, so they take turns.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::Mutex;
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

/// One LP waits for an alarm. The other sends it a flood of letters meanwhile.
#[derive(Debug)]
struct Post {
    alarm: Time,
    /// How many are sent in each nanosecond, and how far apart they arrive.
    letters: u64,
    gap: Time,
}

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
            LpId(0) => cx.schedule(self.alarm, Message::Alarm),
            _ => cx.schedule(FLIGHT, Message::Tick(100)),
        }
    }

    fn handle(&self, (): &mut (), message: &Message, cx: &mut Context<Self>) -> Result<(), Impossible> {
        if let Message::Tick(left @ 1..) = *message {
            cx.schedule(Time::from_ns(1), Message::Tick(left - 1));
            (0..self.letters)
                .for_each(|nth| cx.send(LpId(0), Time::from_ns(20) + self.gap * nth, Message::Letter));
        }
        Ok(())
    }
}

/// The most that a run has allocated at one time. Its workers are stepped in turn, so that is always the same.
fn peak(post: &Post, optimism: Optimism) -> u64 {
    let before = HELD.load(Relaxed);
    PEAK.store(before, Relaxed);
    let options = Options { optimism, memory: LIMIT, ..Options::default() };
    let plan = Partition::new(&post.layout(), &ClusterShape::even(1, WORKERS)).plan(0, 1);
    let pool = Pool::new(&post.layout(), &plan, Grid::new(1), &options, Time::ZERO);
    let mut workers = Vec::from_iter((0..WORKERS).map(|me| Worker::new(post, &pool, me, None)));
    while !workers.is_empty() {
        workers.retain_mut(|worker| !matches!(worker.step(&mut NoPeers, false).unwrap(), Step::Outcome(_)));
    }
    PEAK.load(Relaxed) - before
}

fn assert_limit_holds(post: &Post) {
    static ALONE: Mutex<()> = Mutex::new(());
    let _alone = ALONE.lock();
    let [calm, storm] = [Optimism::None, Optimism::Unbounded].map(|optimism| peak(post, optimism));
    assert!(
        storm <= calm + WORKERS as u64 * 2 * LIMIT.0,
        "the limit is overrun: {storm} bytes for {calm}, in {post:?}"
    );
}

/// The letters fall behind the calendar, where each would take more room.
#[test]
fn a_block_that_has_run_ahead_keeps_to_its_limit() {
    for alarm in [1_000_000_000, 500].map(Time::from_ns) {
        for (letters, gap) in [(4000, 1), (4000, 0), (4000, 1000), (500, 1)] {
            assert_limit_holds(&Post { alarm, letters, gap: Time(gap) });
        }
    }
}

/// What an event will send is known only once it has run.
#[test]
fn so_does_one_whose_events_each_send_more_than_the_limit() {
    for (letters, gap) in [(9000, 30), (9000, 1000), (20_000, 30), (40_000, 3)] {
        assert_limit_holds(&Post { alarm: Time::from_ns(500), letters, gap: Time(gap) });
    }
}
