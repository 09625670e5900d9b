//! How a worker waits for the next round: by spinning, by sleeping, or by sitting rounds out.
//!
//! On a core of its own it should spin, since waking an idle core can take longer than a round. But if other
//! programs want most of the cores, spinning is ruinous: it gives away whole time slices, where a sleeper that is
//! woken runs at once. And if they want only a few, the workers that share those should sit out, since a worker that
//! loses its core in the middle of a block holds everyone up for a time slice.
//!
//! Where there is exactly one core for each worker, each keeps to its own. The kernel would often wake one worker on
//! another's core, and be slow to part them. It roams if it is crowded, or if some workers are off duty: those sleep at once,
//! and the rest should not choose the same cores as another run's.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use warpsim_engine::partition::HostPlan;

use crate::shared::{Region, Sleep};
use crate::sockets::WorkerTransport;

/// How long workers with cores of their own spin. A longer wait means that some worker has stalled, or that another host
/// has far more to do.
const SPIN_ALONE: Duration = Duration::from_millis(5);
const SPIN_IN_A_CLUSTER: Duration = Duration::from_millis(2);
/// A slow network's waits outlast any spin, which would only take a fifth more of the processors that VMs compete for.
const SPIN_ON_A_SLOW_NETWORK: Duration = STEAL_AFTER;
/// While a few workers are crowded, the rest soon sleep, to leave them cores to move to.
const SPIN_WHILE_CROWDED: Duration = Duration::from_micros(200);
/// So they do while one runs rounds alone, which their spinning would slow where cores share hardware.
const SPIN_WHILE_SOLO: Duration = Duration::from_micros(500);
/// After this long, a spinning worker offers its core to other threads between looks.
const YIELD_AFTER: Duration = Duration::from_micros(30);
/// A block is slower in another core's cache, so it is stolen only from a worker that is this late.
const STEAL_AFTER: Duration = Duration::from_micros(15);

const REVIEW_EVERY: Duration = Duration::from_millis(25);
/// A worker is *crowded* if it waits for a core for `1 / CROWDED` of the time that it is awake.
const CROWDED: u32 = 3;
/// At most `1 / MOST_RESTING` of the workers may sit out at a time.
const MOST_RESTING: u64 = 8;
/// How long a crowded worker sits out. The time doubles for as long as it finds itself crowded again.
const REST: (Duration, Duration) = (Duration::from_millis(50), Duration::from_millis(1600));

/// How a host's workers share the machine's cores.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct CorePolicy {
    /// The longest that a worker spins.
    spin: Duration,
    /// How many are woken for an ordinary round.
    pub most_awake: usize,
    /// Their place on the machine, if they may keep to cores of their own.
    pinned: Option<OnMachine>,
}

/// A host's place among the workers that run at once on its machine.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct OnMachine {
    /// How many of them belong to earlier hosts.
    pub before: usize,
    /// How many there are.
    pub all: usize,
}

impl CorePolicy {
    /// For a machine with this many `cores`, which run the `workers` of this host and others.
    pub fn new(plan: &HostPlan, is_network_slow: bool, workers: OnMachine, cores: usize) -> Self {
        let spin = match plan.has_peers() {
            false => SPIN_ALONE,
            true if is_network_slow => SPIN_ON_A_SLOW_NETWORK,
            true => SPIN_IN_A_CLUSTER,
        };
        // A host that waits for other machines gains nothing by it (journal/more-machines.md).
        let pinned = (!plan.has_peers() || workers.all > plan.workers()).then_some(workers);
        match workers.all > cores {
            true => Self {
                spin: Duration::ZERO,
                most_awake: (plan.workers() * cores).div_ceil(workers.all),
                pinned: None,
            },
            false => Self { spin, most_awake: plan.workers(), pinned },
        }
    }
}

/// The cores that a worker may run on, and the one of them that is its own.
struct Affinity {
    all: CpuSet,
    own: CpuSet,
}

impl Affinity {
    /// That of worker `me`, if there are as many cores as `workers`.
    fn of(me: usize, workers: usize) -> Option<Self> {
        let all = sched_getaffinity(None).ok().filter(|all| all.count() as usize == workers)?;
        let mut own = CpuSet::new();
        own.set((0..CpuSet::MAX_CPU).filter(|&core| all.is_set(core)).nth(me)?);
        Some(Self { all, own })
    }

    /// A worker that `roams` may go wherever it finds room. A failure costs only speed.
    fn apply(&self, roams: bool) {
        _ = sched_setaffinity(None, if roams { &self.all } else { &self.own });
    }
}

pub(crate) struct Waiter<'r> {
    region: &'r Region,
    me: usize,
    spin: Duration,
    affinity: Option<Affinity>,
    is_crowded: bool,
    roams: bool,
    /// The time of the last review, the processor time used by then, and the time spent asleep since.
    reviewed: (Instant, Duration),
    slept: Duration,
    next_rest: Duration,
    resting_until: Option<Instant>,
}

impl<'r> Waiter<'r> {
    pub fn new(region: &'r Region, me: usize, policy: CorePolicy) -> Self {
        let affinity = policy.pinned.and_then(|workers| Affinity::of(workers.before + me, workers.all));
        Self {
            region,
            me,
            spin: policy.spin,
            affinity,
            is_crowded: false,
            roams: false,
            reviewed: (Instant::now(), processor_time()),
            slept: Duration::ZERO,
            next_rest: REST.0,
            resting_until: None,
        }
    }

    /// For a worker that has just taken over the [seat](crate::pool::seat) that this belongs to.
    pub fn begin_shift(&mut self) {
        self.affinity.iter().for_each(|affinity| affinity.apply(self.roams));
        (self.reviewed, self.slept) = ((Instant::now(), processor_time()), Duration::ZERO);
    }

    /// Whether a worker that has run its own tasks should steal others' without waiting.
    pub fn steals_at_once(&self) -> bool {
        self.spin.is_zero()
    }

    /// Waits as long as others get to run their own tasks. Returns true if it `is_ready` meanwhile.
    pub fn wait_before_stealing(&self, now: Instant, is_ready: impl Fn() -> bool) -> bool {
        spin(now, STEAL_AFTER.min(self.spin), is_ready)
    }

    /// Waits until it `is_ready`. It may return early.
    pub fn wait(&mut self, now: Instant, is_ready: impl Fn() -> bool) {
        let longest = match self.region.crowded_workers().load(Relaxed) {
            0 => self.spin,
            few if 2 * few <= self.region.workers() as u64 => self.spin.min(SPIN_WHILE_CROWDED),
            _ => Duration::ZERO,
        };
        let is_solo = || self.region.is_solo().load(Relaxed) != 0;
        if !spin(now, longest.min(SPIN_WHILE_SOLO), &is_ready) {
            spin(now, longest, || is_ready() || is_solo());
        }
        if !is_ready() {
            self.rest(is_ready);
        }
    }

    /// The same without spinning.
    pub fn rest(&mut self, is_ready: impl FnOnce() -> bool) {
        self.sleep(Sleep::Light, Duration::from_secs(1), is_ready);
    }

    /// Waits until the frames of other hosts have come, as `is_ready` says. It may return early.
    pub fn wait_for_frames(
        &mut self,
        now: Instant,
        transport: &WorkerTransport,
        is_ready: impl Fn() -> bool,
        sleep: impl FnOnce(),
    ) {
        let is_crowded = self.region.crowded_workers().load(Relaxed) > 0;
        let flush_and_look = || {
            transport.sockets.flush();
            is_ready()
        };
        if is_crowded || !spin(now, self.spin, flush_and_look) {
            let start = Instant::now();
            sleep();
            self.slept += start.elapsed();
        }
    }

    /// For the worker that has opened a round.
    pub fn note_opened(&self, is_solo: bool) {
        if self.region.is_solo().load(Relaxed) != u64::from(is_solo) {
            self.region.is_solo().store(is_solo.into(), Relaxed);
        }
    }

    pub fn sleep(&mut self, depth: Sleep, at_most: Duration, is_ready: impl FnOnce() -> bool) {
        let start = Instant::now();
        self.region.futex(self.me).sleep(depth, at_most, is_ready);
        self.slept += start.elapsed();
    }

    /// Sits out, if this worker is one of a few that are crowded, until it `is_needed` or is to try again.
    /// Returns false if it does not. The worker must have no task left in the open round.
    pub fn sit_out_if_crowded(
        &mut self,
        now: Instant,
        are_all_on_duty: impl Fn() -> bool,
        is_needed: impl Fn() -> bool,
    ) -> bool {
        if self.resting_until.is_none() && now >= self.reviewed.0 + REVIEW_EVERY && !self.spin.is_zero() {
            self.review(now, are_all_on_duty());
        }
        let Some(until) = self.resting_until else { return false };
        while !is_needed() {
            let Some(left) = until.checked_duration_since(Instant::now()) else {
                self.region.resting_workers().fetch_sub(1, Relaxed);
                (self.resting_until, self.reviewed, self.slept) =
                    (None, (Instant::now(), processor_time()), Duration::ZERO);
                break;
            };
            self.sleep(Sleep::Deep, left, &is_needed);
        }
        true
    }

    fn review(&mut self, now: Instant, are_all_on_duty: bool) {
        let (then, ran_before) = std::mem::replace(&mut self.reviewed, (now, processor_time()));
        let awake = (now - then).saturating_sub(std::mem::take(&mut self.slept));
        let mut is_crowded = awake.saturating_sub(self.reviewed.1 - ran_before) * CROWDED > awake;
        let room =
            |resting| ((resting + 1) * MOST_RESTING <= self.region.workers() as u64).then_some(resting + 1);
        if !is_crowded {
            self.next_rest = REST.0.max(self.next_rest / 2);
        } else if are_all_on_duty
            && self.region.resting_workers().fetch_update(Relaxed, Relaxed, room).is_ok()
        {
            (self.resting_until, is_crowded) = (Some(now + self.next_rest), false);
            self.next_rest = REST.1.min(2 * self.next_rest);
        }
        match (std::mem::replace(&mut self.is_crowded, is_crowded), is_crowded) {
            (false, true) => _ = self.region.crowded_workers().fetch_add(1, Relaxed),
            (true, false) => _ = self.region.crowded_workers().fetch_sub(1, Relaxed),
            _ => {}
        }
        let roams = is_crowded || !are_all_on_duty;
        if std::mem::replace(&mut self.roams, roams) != roams {
            self.affinity.iter().for_each(|affinity| affinity.apply(roams));
        }
    }
}

/// Returns true if it `is_ready` within this long of `start`.
fn spin(start: Instant, longest: Duration, is_ready: impl Fn() -> bool) -> bool {
    let mut elapsed = Duration::ZERO;
    while elapsed < longest {
        for _ in 0..8 {
            if is_ready() {
                return true;
            }
            std::hint::spin_loop();
        }
        if elapsed > YIELD_AFTER {
            std::thread::yield_now();
        }
        elapsed = start.elapsed();
    }
    false
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
