//! Time Warp for one block of LPs.
//!
//! ```text
//!  committed        safe              speculative            not yet
//! ────────────┬──────────────┬───────────────────────────┬────────────▶ virtual time
//!            GVT          horizon                  window's limit
//!                    (GVT + lookahead)
//! ```
//!
//! A block has a *turn* in each round, on whichever worker claims it. It reads its mail, and runs the events
//! that lookahead proves safe, which are committed on the spot. Then it collects fossils, and runs ahead on
//! speculation, keeping a history of what it does. A straggler or an anti-message rolls one LP back.
//!
//! | for | read |
//! | --- | --- |
//! | starting and finishing the LPs | `ends` |
//! | pending events | `calendar`, which `delivery` fills |
//! | running them | `safe` with its `quantum`, and `speculation` |
//! | switches that run together with their endpoints | `groups` and `grouping` |
//! | going back | `rollback`, `cancellation` and `suspension`, by the `history` and each `page` of it |
//! | running far ahead with no history, and going back as a whole | `long_window`, by what is `tentative` |
//! | what guesses may cost | `budget` |
//! | committing and saving | `fossil`, and `shard` with its `packing` |
//! | splitting and merging blocks | `recut` |

pub(crate) mod budget;
pub(crate) mod calendar;
mod cancellation;
mod delivery;
mod ends;
mod fossil;
mod grouping;
mod groups;
mod history;
mod lineup;
mod long_window;
mod lp;
mod packing;
mod page;
mod quantum;
mod quantum_room;
mod recut;
mod rollback;
mod safe;
mod saving_time;
pub mod shard;
mod speculation;
mod survey;
mod surveying;
mod suspension;
mod tentative;
mod turns;
mod unconfirmed;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use budget::Budget;
use calendar::{Calendar, Room};
use groups::Groups;
use history::History;
pub(crate) use long_window::EVENTS_PER_LP;
use lp::Lp;
use quantum_room::{CensusClock, QuantumRoom, Warmth};
pub(crate) use saving_time::SavingTime;
use survey::Survey;
use tentative::Tentative;
use unconfirmed::LazyCancellation;
use warpsim_model::kernel::{Effects, Envelope, Key, Places, STAGES};
use warpsim_model::{Impossible, LpId, Model, Output, Time};

use crate::gvt::Report;
use crate::panics::hook;
use crate::round::activity::Activity;
use crate::round::options::Options;
use crate::round::plan::{RoundOutput, RoundPlan};
use crate::round::setup::Setup;
use crate::{Diagnostic, Ledger};

/// Turns of at least so many events are timed.
const TIMED_TURN: u64 = 256;

/// The committed history that a worker keeps is small enough to stay in its cache.
const KEPT_BYTES: u64 = 256 << 10;

/// An event may add an interval to a time series, which takes a small part of so many bytes.
const BYTES_PER_DISCARDED_EVENT: u64 = 4 << 10;

/// After a turn of so many events, it pays to warm the calendar up for the next.
const BUSY_TURN: u64 = 256;

/// After a turn of so many of a worker's least steps, a block does not look for its very earliest event.
const BUSY_STEPS: usize = 4;

/// LPs that share a queue, and are few enough that their turn finds much of their state in the cache.
pub(crate) struct Block<M: Model> {
    /// Its number among the host's tasks.
    pub task: usize,
    pub ids: Range<u32>,
    lps: Vec<Lp<M>>,
    calendar: Calendar<M::Event>,
    groups: Groups<M>,
    /// Until its first turn: the calendars of the blocks that it was [cut](recut) from, which have its events.
    inherited: Option<Arc<[Calendar<M::Event>]>>,
    /// Whether its calendar has been [told](Calendar::fit) of its LPs, as it is in its first turn.
    is_fitted: bool,
    /// Whether its calendar keeps no more room than an idle block needs.
    is_trimmed: bool,
    warmth: [Warmth; STAGES],
    census_clock: CensusClock,
    /// The mark of the last of its [early credits](warpsim_model::kernel::EarlyCredits).
    last_mark: u64,
    /// No later than its earliest pending event, as of the end of its last turn.
    floor: Key,
    /// Its work in events: in its last turn, since the balancer last looked, and since the host's load was measured.
    last_cost: u64,
    pub work: u64,
    load: u64,
    survey: Survey,
    /// A moving average of the nanoseconds that an event takes in its long turns.
    pub event_time: f64,

    /// The worker in whose arena it allocates, and its share of what that may spend.
    pub owner: usize,
    pub quota: Quota,
    /// Whether it is to speculate no more, so that it can be [cut afresh](recut).
    pub is_settling: bool,
    /// The work that it must do before it speculates again, because it has saved a very large state.
    saving_debt: usize,
    history: History<M>,
    /// The LPs that have been rolled back since fossils were last collected.
    stale: Vec<LpId>,
    unconfirmed: LazyCancellation<M::Event>,
    /// The suspended LPs, by their triggers.
    suspended: BTreeMap<(Key, LpId), Suspension<M::Event>>,
    /// A failure that no rollback can undo, in a quantum or in starting an LP, with its trigger. The block runs no more.
    bug: Option<(Key, Bug)>,
    /// A maintenance event that would send a real one, and waits to hear that the run has not ended.
    revival: Key,
    /// An event that sends more than the block has room for, and so waits until it is safe.
    oversized: Key,
    spent: Spent,
    tentative: Option<Box<Tentative<M>>>,
}

/// The event that an LP found impossible, and why.
struct Suspension<E> {
    envelope: Envelope<E>,
    reason: Impossible,
    /// A panic is described at once, as in a sequential run. It may have poisoned a lock in this process alone.
    diagnostic: Option<Box<Diagnostic>>,
}

/// What a block has done on speculation in one round of GVT.
#[derive(Default)]
struct Spent {
    round: u64,
    work: usize,
    /// Maintenance events that are later than every known real event.
    past_the_end: usize,
}

/// A block's share of what its worker may spend on speculation.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Quota {
    memory: u64,
    /// What it keeps of committed history, for the sake of the snapshots.
    kept: usize,
    /// What it keeps of empty pages, to spare the allocator.
    spare: usize,
    /// After so much work, its worker throws away what speculative events have tallied.
    discarded: usize,
    /// In one turn.
    work: usize,
}

impl Quota {
    /// For each of a worker's `blocks`.
    pub fn new(options: &Options, blocks: usize) -> Self {
        let blocks = blocks.max(1);
        Self {
            memory: options.memory.0 / blocks as u64,
            kept: (options.memory.0 / 4).min(KEPT_BYTES) as usize / blocks,
            spare: options.memory.0 as usize / 8 / blocks,
            discarded: (options.memory.0 / BYTES_PER_DISCARDED_EVENT) as usize,
            work: options.tuning.speculation.div_ceil(blocks),
        }
    }
}

impl<M: Model> Block<M> {
    /// A block whose LPs are yet to be built, or loaded from a checkpoint at `start`.
    pub fn new(task: usize, ids: Range<u32>, start: Time, quota: Quota) -> Self {
        Self {
            task,
            ids,
            lps: Vec::new(),
            calendar: Calendar::new(start),
            groups: Groups::default(),
            inherited: None,
            is_fitted: false,
            is_trimmed: false,
            warmth: Default::default(),
            census_clock: CensusClock::default(),
            last_mark: 0,
            floor: Key::ZERO,
            last_cost: 0,
            work: 0,
            load: 0,
            survey: Survey::default(),
            event_time: 0.0,
            owner: 0,
            quota,
            is_settling: false,
            saving_debt: 0,
            history: History::new(),
            stale: Vec::new(),
            unconfirmed: LazyCancellation::new(),
            suspended: BTreeMap::new(),
            bug: None,
            revival: Key::ZERO,
            oversized: Key::ZERO,
            spent: Spent::default(),
            tentative: None,
        }
    }

    /// Whether a turn would do nothing, unless there is mail.
    #[inline]
    pub fn is_idle(&self, plan: &RoundPlan) -> bool {
        self.floor >= plan.horizon.max(plan.mode.ahead().limit)
            && self.history.open_steps() == 0
            && self.inherited.is_none()
            && !(self.is_tentative() && plan.verdict.is_some())
            && !self.is_short_of_memory()
    }

    /// Whether its next turn is likely to be so long that reading the clock costs nothing beside it.
    pub fn is_busy(&self) -> bool {
        self.last_cost >= TIMED_TURN
    }

    /// Takes note of how long its last turn took. The worker may have lost its core, so one turn counts for little.
    pub fn note_time(&mut self, time: Duration) {
        let measured = time.as_nanos() as f64 / self.last_cost.max(TIMED_TURN) as f64;
        let known = if self.event_time > 0.0 { self.event_time } else { measured };
        self.event_time = known + (measured.min(2.0 * known) - known) / 8.0;
    }

    /// Adds the block's part to the round's report, after a turn that took so much `work`.
    #[inline]
    pub fn report(&mut self, work: usize, plan: &RoundPlan, report: &mut Report) {
        if work > 0 || self.last_cost > 0 || !self.is_trimmed {
            self.calendar.trim(work.max(self.last_cost as usize));
            self.is_trimmed = work == 0 && self.last_cost == 0;
        }
        // The rounds in which a host waits for frames say nothing of how busy the block's next real turn will be.
        self.last_cost = if plan.has_advanced { work as u64 } else { self.last_cost.max(work as u64) };
        self.saving_debt = self.saving_debt.saturating_sub(work);
        self.work += work as u64;
        self.load += work as u64;
        self.survey.countdown = self.survey.countdown.saturating_sub(work as u64);
        report.floor = report.floor.min(self.floor);
        report.trigger = report.trigger.min(self.first_trigger());
        report.window.is_restless |= !self.is_settled();
    }

    /// If it may have run events on a guess, in a round with this `plan`: a time that none of those is after.
    pub fn latest_guess(&self, plan: &RoundPlan) -> Option<Time> {
        let latest = self.history.open_events().map(|envelope| envelope.key).fold(plan.horizon, Key::max);
        (self.is_tentative() || self.has_history()).then_some(latest.time())
    }

    /// Whether anything is left of its speculation.
    #[inline]
    fn has_history(&self) -> bool {
        !self.history.is_empty() || self.unconfirmed.footprint() > 0
    }

    #[inline]
    fn index(&self, lp: LpId) -> usize {
        (lp.0 - self.ids.start) as usize
    }

    #[inline]
    fn is_short_of_memory(&self) -> bool {
        let footprint = self.history.footprint() + self.unconfirmed.footprint();
        footprint as u64 >= self.quota.memory && (footprint > 0 || self.quota.memory == 0)
    }
}

/// What a worker brings to every turn.
pub(crate) struct Workspace<M: Model> {
    /// What the turns that it has run have committed.
    pub ledger: Ledger<M::Statistics>,
    pub activity: Activity,
    pub saving_time: SavingTime,
    pub budget: Budget,
    /// The latest real event that is known to belong to the run.
    pub last_real: Key,
    /// All that it has done, in events.
    pub work: usize,
    /// In a cautious run, it has seen all LPs below this one start.
    started: u32,
    /// Why an LP could not be started.
    failed_start: Option<Box<Diagnostic>>,
    /// The least delay on each class of [link](warpsim_model::Link).
    lookaheads: [Time; 4],
    effects: Effects<M>,
    /// What the turn has sent to other blocks outside its quanta, and has yet to put in the mail.
    outgoing: Vec<Envelope<M::Event>>,
    calendar_room: Room<M::Event>,
    quantum_room: QuantumRoom<M::Event>,
    /// Takes the observations of speculative events, only to find out whether tallying them fails.
    discarded: Output<M::Statistics>,
    /// How much work it had done when that was last emptied.
    discarded_at: usize,
}

impl<M: Model> Workspace<M> {
    pub fn new(model: &M, setup: &Setup) -> Self {
        Self {
            ledger: Ledger::default(),
            activity: Activity::default(),
            saving_time: SavingTime::default(),
            budget: Budget::default(),
            last_real: Key::ZERO,
            work: 0,
            started: 0,
            failed_start: None,
            lookaheads: setup.lookaheads.by_class(model),
            effects: Effects::new(setup.all_lps),
            outgoing: Vec::new(),
            calendar_room: Room::default(),
            quantum_room: QuantumRoom::default(),
            discarded: Output::default(),
            discarded_at: 0,
        }
    }

    /// The [length of buckets](RoundPlan::bucket_length) for a `lookahead` between blocks.
    pub fn bucket_length(&self, lookahead: Time) -> Time {
        let [longest, _, least, _] = self.lookaheads;
        let Time(span) = if lookahead < least { longest } else { lookahead.min(longest) };
        Time(if least == Time::ZERO { 0 } else { span / span.div_ceil(least.0) })
    }
}

/// A failure that no rollback can undo.
type Bug = Result<Box<Diagnostic>, FastPathFailure>;

/// Something that the reference does not do has failed by this time, such as a hop, and can't be undone in place. That is no verdict on the
/// design: the run must go back to a checkpoint, and [cautiously](crate::worker::Options::is_cautious) past that time.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("a fast path or a guess failed by {0}")]
pub struct FastPathFailure(pub Time);

/// A block in the hands of a worker.
pub(crate) struct Turn<'a, M: Model> {
    pub model: &'a M,
    pub setup: &'a Setup,
    pub plan: &'a RoundPlan,
    pub block: &'a mut Block<M>,
    pub worker: &'a mut Workspace<M>,
    pub output: &'a mut RoundOutput<M>,
    /// Has what is allocated from now on go where an LP was first built, or else where the block's history does.
    pub enter_home: &'a dyn Fn(Option<LpId>),
}

impl<M: Model> Turn<'_, M> {
    /// Whether the turn goes on after its safe events, to collect fossils and to speculate.
    #[inline]
    pub fn is_optimistic(&self) -> bool {
        self.block.bug.is_none()
            && self.block.groups.is_empty()
            && (self.plan.runs_ahead() || self.block.has_history())
    }

    /// Lends the block the worker's room for events.
    pub fn begin(&mut self) {
        if !std::mem::replace(&mut self.block.is_fitted, true) {
            self.fit_calendar();
        }
        if let Some(verdict) = self.plan.verdict {
            self.take_verdict(verdict);
        }
        self.block.calendar.swap_room(&mut self.worker.calendar_room);
        if self.block.inherited.is_some() {
            self.block.inherit_events();
        }
        if !self.plan.mode.is_start() {
            self.block.calendar.prefer(self.plan.bucket_length);
        }
        if self.setup.outgrows_cache && self.plan.has_advanced {
            if self.block.last_cost >= BUSY_TURN {
                self.block.calendar.warm_up(self.plan.horizon);
            }
            self.warm_up_stages();
        }
    }

    fn fit_calendar(&mut self) {
        let places = hook("`is_switch`", || Places::new(self.model, self.block.ids.clone()));
        // The first round has no length of its own.
        let length = if self.plan.mode.is_start() {
            self.worker.bucket_length(Time::MAX)
        } else {
            self.plan.bucket_length
        };
        self.block.calendar.fit(places, length, &self.setup.tuning);
    }

    /// Takes that room back, and notes what the block has left to do after a turn that took so much `work`.
    pub fn end(&mut self, work: usize) {
        self.post_outgoing();
        self.block.calendar.swap_room(&mut self.worker.calendar_room);
        let horizon = self.plan.horizon;
        self.block.calendar.horizon = horizon.time();
        // A busy block would have many events to look through, and one of them is likely to be near the horizon.
        let work = if self.plan.has_advanced { work } else { work.max(self.block.last_cost as usize) };
        self.block.floor = match work > BUSY_STEPS * self.setup.tuning.least_step {
            true => self.block.calendar.floor(horizon.max(self.block.floor)),
            false => self.block.calendar.earliest(),
        };
        if let Some(tentative) = &self.block.tentative {
            self.block.floor = self.block.floor.min(tentative.set_aside());
        }
    }
}
