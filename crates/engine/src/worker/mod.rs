//! A Time Warp worker.
//!
//! ```text
//!  committed        safe              speculative            not yet
//! ────────────┬──────────────┬───────────────────────────┬────────────▶ virtual time
//!            GVT          horizon                  window's limit
//!                    (GVT + lookahead)
//! ```
//!
//! After each round of GVT, a worker sweeps its blocks one at a time, for the cache's sake, and runs
//! the events that lookahead proves safe. Those are committed on the spot and cost nothing to undo.
//! Then it collects fossils and reports. Around that report it runs ahead on speculation, keeping a
//! history of what it does. A straggler or an anti-message rolls one LP back.
//!
//! | for | read |
//! | --- | --- |
//! | pending events | `calendar`, which `delivery` fills |
//! | running them | `safe` and `speculation`, within the `reach` and the `window` |
//! | going back | `rollback`, `cancellation` and `suspension`, by the `history` and each `page` of it |
//! | going on | `rounds`, `fossil` and `shard` |

mod activity;
mod calendar;
mod cancellation;
mod delivery;
mod fossil;
mod history;
mod options;
mod page;
mod reach;
mod rollback;
mod rounds;
mod safe;
mod saving_time;
mod shard;
mod speculation;
mod suspension;
mod window;

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

pub use activity::Activity;
use calendar::Calendar;
use cancellation::Doubts;
use delivery::{Place, Sieve, directory};
use history::History;
pub use options::{Optimism, Options, Tuning};
use page::Mark;
use reach::Reach;
pub use shard::{Checkpoint, Damaged, Shard};
use suspension::Suspension;
use warpsim_model::{Effects, Key, LpId, Model, Output, Time};
use window::Window;

use crate::directory::Directory;
use crate::execution::Process;
use crate::gvt::{Course, Member};
use crate::lookahead::Lookaheads;
use crate::panics::silence_model_panics;
use crate::partition::HostPlan;
use crate::wire::Outbox;
use crate::{Diagnostic, Ledger};

/// One worker's share of a run.
pub struct Worker<'m, M: Model> {
    model: &'m M,
    options: Options,
    reach: Reach,
    lookaheads: Lookaheads,
    directory: Directory<Place>,
    lps: Vec<Lp<M>>,
    blocks: Vec<Block<M>>,
    effects: Effects<M>,
    sieve: Sieve,
    ledger: Ledger<M::Statistics>,
    /// Takes the observations of speculative events, only to find out whether tallying them fails.
    discarded: Output<M::Statistics>,

    history: History<M>,
    /// The LPs that have been rolled back since fossils were last collected.
    stale: Vec<LpId>,
    doubts: Doubts<M::Event>,
    /// The suspended LPs, by their triggers.
    suspended: BTreeMap<(Key, LpId), Suspension<M::Event>>,
    /// The first LP that could not be started, as a trigger that comes before all events.
    failed_start: Option<(Key, Box<Diagnostic>)>,
    window: Window,
    /// Bytes held by the runtime for batches that it could not yet deliver.
    backlog: usize,

    member: Member,
    course: Course,
    /// No other block can send or cancel anything below this key.
    horizon: Key,
    /// The latest real event that is known to belong to the run.
    last_real: Key,
    outbox: Outbox,
    wants_cut: bool,
    pace: Pace,
    activity: Activity,
}

struct Lp<M: Model> {
    process: Process<M>,
    /// Its last step in the history.
    mark: Mark,
}

impl<M: Model> Lp<M> {
    fn new(process: Process<M>) -> Self {
        Self { process, mark: Mark::NOWHERE }
    }

    /// Whether its next safe event must look at its history, or at sends that are in doubt.
    #[inline]
    fn has_history(&self) -> bool {
        self.mark != Mark::NOWHERE
    }
}

impl<M: Model> Borrow<Process<M>> for Lp<M> {
    fn borrow(&self) -> &Process<M> {
        &self.process
    }
}

/// LPs that share a queue, and are few enough that their turn finds much of their state in the cache.
struct Block<M: Model> {
    lps: Range<u32>,
    calendar: Calendar<M::Event>,
    /// A maintenance event that would send a real one, and waits to hear that the run has not ended.
    revival: Key,
}

/// Where a worker is in its round.
#[derive(Default)]
struct Pace {
    /// Fossils have yet to be collected.
    sweeping: bool,
    /// How many blocks have been swept for safe events.
    swept: usize,
    /// The next block to speculate in.
    turn: usize,
    /// Work done since the round began, in events.
    work: usize,
    /// Maintenance events run that are later than every known real event.
    past_the_end: usize,
    /// The last attempt to speculate found nothing to run.
    idle: bool,
    /// There has been speculation or a rollback since the outbox was last flushed.
    should_flush: bool,
    /// The memory limit has stopped speculation.
    stalled: bool,
    reported: bool,
}

/// The kinds of work, in the order in which a round has them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Task {
    /// Running events that lookahead proves safe.
    SafeEvents,
    /// Committing what speculation got right.
    Fossils,
    /// Running ahead.
    Speculation,
}

/// What a round brought about.
pub enum Outcome<S> {
    /// The worker's state at a cut. The run goes on, unless this is the time that it was to stop at.
    Cut(Checkpoint),
    /// The run has ended, and this is the worker's part of its ledger.
    Ended(Ledger<S>),
    /// The run has met a real bug. Only the worker that has the LP can describe it.
    Halted(Option<Diagnostic>),
}

impl<'m, M: Model> Worker<'m, M> {
    /// The host's worker number `me`, at time zero.
    pub fn start(model: &'m M, plan: &HostPlan, me: usize, options: Options) -> Self {
        let mut worker = Self::without_lps(model, plan, me, options, Time::ZERO);
        for block in 0..worker.blocks.len() {
            for id in worker.blocks[block].lps.clone() {
                match Process::start(model, LpId(id), &mut worker.effects, &mut worker.ledger.output) {
                    Ok(process) => worker.lps.push(Lp::new(process)),
                    Err(diagnostic) => return worker.with_failed_start(LpId(id), diagnostic),
                }
                worker.commit_sends(block);
            }
        }
        worker
    }

    fn without_lps(model: &'m M, plan: &HostPlan, me: usize, mut options: Options, now: Time) -> Self {
        silence_model_panics();
        let block =
            |ends: &[u32]| Block { lps: ends[0]..ends[1], calendar: Calendar::new(now), revival: Key::ZERO };
        // A run that is asked to stop in its past stops where it is.
        options.until = options.until.map(|until| until.max(now));
        let cuts = options.cut_at.iter().copied().filter(|&cut| cut > now).chain(options.until).collect();
        Self {
            model,
            reach: Reach { worker: plan.worker_lps(me) },
            lookaheads: Lookaheads::new(&model.layout(), plan.worker_lps(me)),
            directory: directory(plan, me),
            lps: Vec::with_capacity(plan.worker_lps(me).len()),
            blocks: plan.blocks[me].windows(2).map(block).collect(),
            effects: Effects::new(plan.all_lps()),
            sieve: Sieve::default(),
            ledger: Ledger::default(),
            discarded: Output::default(),
            history: History::new(),
            stale: Vec::new(),
            doubts: Doubts::new(),
            suspended: BTreeMap::new(),
            failed_start: None,
            window: Window::new(options.optimism, options.tuning, plan.far),
            backlog: 0,
            member: Member::new(plan),
            course: Course::new(plan.far, cuts),
            horizon: Key::ZERO,
            last_real: Key::ZERO,
            outbox: Outbox::new(plan.workers() + 1),
            wants_cut: false,
            pace: Pace { idle: true, ..Pace::default() },
            activity: Activity::default(),
            options,
        }
    }

    /// What [`Self::advance`] will do.
    pub fn next_task(&self) -> Task {
        match self.pace.sweeping {
            true if self.pace.swept < self.blocks.len() => Task::SafeEvents,
            true => Task::Fossils,
            false => Task::Speculation,
        }
    }

    /// Runs a stretch of events. Returns false if there is nothing to do until more input comes.
    pub fn advance(&mut self) -> bool {
        match self.next_task() {
            Task::SafeEvents => {
                if self.run_safe_events(self.pace.swept) {
                    self.pace.swept += 1;
                }
            }
            Task::Fossils => {
                self.collect_fossils();
                self.shed_load();
                self.pace.sweeping = false;
            }
            Task::Speculation => {
                self.pace.idle = !self.speculate();
                return !self.pace.idle;
            }
        }
        true
    }

    /// Tells the worker how many bytes of its batches are yet to be delivered. They count as memory.
    pub fn set_backlog(&mut self, bytes: usize) {
        self.backlog = bytes;
    }

    /// Tells the worker how long it has just waited. Time that it would wait anyway is its to waste.
    pub fn note_wait(&mut self, time: Duration) {
        self.window.note_wait(time);
    }

    /// Lends the worker a clock, with which to measure its [saving time](Self::take_saving_time).
    pub fn set_clock(&mut self, clock: fn() -> Instant) {
        self.history.saving_time.clock = Some(clock);
    }

    /// The time that it has spent saving LPs' states for rollbacks, since this was last asked.
    pub fn take_saving_time(&mut self) -> Duration {
        std::mem::take(&mut self.history.saving_time.total)
    }

    /// How many events each of its LPs has sent, as a measure of their load. The counts wrap round.
    pub fn sent_by_lp(&self) -> impl Iterator<Item = u32> {
        self.lps.iter().map(|lp| lp.process.counters.sent())
    }

    /// What the worker has done so far.
    pub fn activity(&self) -> Activity {
        self.activity
    }

    fn earliest_pending(&self) -> Key {
        self.blocks.iter().map(|block| block.calendar.earliest()).min().unwrap_or(Key::MAX)
    }

    fn is_short_of_memory(&self) -> bool {
        (self.history.footprint() + self.doubts.footprint() + self.backlog) as u64 >= self.options.memory.0
    }
}
