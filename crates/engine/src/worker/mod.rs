//! A host's workers, and the rounds in which they share its work.
//!
//! A host's LPs are divided into *blocks*, which live in a [`Pool`] that all its workers share. In each *round*,
//! every block has one turn, and so has every *link* to another host. A worker runs its own blocks first and then
//! steals others', so neither a slow core nor a hot spot keeps the rest waiting. What a turn sends to another block
//! is *mail*, and is read in the next round. The worker that finishes a round computes GVT and plans the next.
//!
//! | for | read |
//! | --- | --- |
//! | the tasks | `pool` |
//! | who runs which, and what a round is given and gives back | the module `round` |
//! | where blocks are cut, and whose they are | `balancer`, whose plans `review` carries out |
//! | planning the next round | `coordinator`, with `stride` for how far to commit and `window` for how far to run ahead |
//! | whether one worker does a round alone | `choice`, and `sparse` for the blocks that it may leave out |
//! | rounds that cover many lookaheads | `long_window`, while nothing crosses |
//! | other hosts | `link`, `export` for packets and credits, and `serving` for when a worker writes, reads and waits |

mod balancer;
mod choice;
mod coordinator;
mod export;
mod failure;
mod link;
mod long_window;
mod pool;
mod review;
mod serving;
mod sparse;
mod stride;
mod transport;
mod window;

use std::panic::{self, AssertUnwindSafe};
use std::time::{Duration, Instant};

pub use crate::round::activity::Activity;
use crate::round::mailbox::Mailbox;
use crate::round::mode::Mode;
pub use crate::round::options::{Optimism, Options, Tuning};
use crate::round::plan::RoundOutput;
pub use crate::round::scheduler::Demand;
use crate::round::scheduler::{Access, Closing, Participant};
use coordinator::Coordinator;
use export::Coders;
pub use failure::BadInput;
pub use pool::Pool;
use pool::Task;
use review::Review;
pub use transport::{NoPeers, Transport, has_report};
use warpsim_model::kernel::{Key, Rows};
use warpsim_model::{FastPaths, LpId, Model, Output, Time};

pub use crate::block::FastPathFailure;
pub use crate::block::budget::Meter;
pub use crate::block::shard::{Checkpoint, Damaged, Shard};
use crate::block::{Turn, Workspace};
use crate::gvt::{Pace, Report};
use crate::panics::silence_model_panics;
use crate::{Diagnostic, Ledger, Profile, Traffic};

/// A turn may do so much safe work, however short rounds are to be.
const LEAST_TURN: u64 = 64;

/// Has what is allocated from now on come from a worker's arena, and from one of its zones if that is given.
pub type EnterArena<'p> = &'p dyn Fn(usize, Option<usize>);

/// One of a host's workers. It does nothing by itself: call [`Self::step`] until it gives its last [`Outcome`].
pub struct Worker<'p, M: Model> {
    model: &'p M,
    pool: &'p Pool<M>,
    participant: Participant<'p, Coordinator, Task<M>, RoundOutput<M>>,
    me: usize,
    /// See [`Self::set_arenas`].
    enter_arena: EnterArena<'p>,
    phase: Phase,
    workspace: Workspace<M>,
    coders: Box<Coders>,
    /// Its mailbox for blocks, from when it reports until its next task.
    spare_mailbox: Option<Mailbox<M::Event>>,
    /// What its own blocks are loaded from, in the first round.
    origin: Option<Checkpoint>,
    /// What it has gathered in a round that cuts a checkpoint or halts the run.
    shards: Vec<Shard>,
    diagnostic: Option<Diagnostic>,
    /// How much work it had done when the turn in hand began.
    turn_began: usize,
    /// When that was, if the turn is timed.
    turn_timed_from: Option<Instant>,
    /// How much it will have done when a step next ends in the middle of a round.
    pause_at: usize,
    /// How much it will have done when its solo round is to be shared after all.
    share_at: usize,
    /// Its counts when it last reported, and how long it has waited since.
    reported: Report,
    waited: Duration,
    wants_cut: bool,
    /// The peers that held up GVT when it last closed a round.
    awaited: Vec<usize>,
    /// The task and the channel of each link that it has run in this round, and that still waits for a report.
    listening: Vec<(usize, usize)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// It has no task in hand.
    Claiming,
    /// This is what comes next in the task in hand.
    Running(Work),
    /// It has ended a turn, and may have enough mail for another host to send it at once.
    Sending,
    /// It has given its outcome of this round, if any, and has yet to report.
    Reporting,
    /// It has closed a round, and is to open the next for these workers, or else when frames have come.
    Opening(Option<Demand>),
}

/// The kinds of work. A block's turn has the first four, in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    /// Reading mail and acting on its anti-messages, or exchanging frames with another host.
    Messaging,
    /// Running events that lookahead proves safe.
    SafeEvents,
    /// Committing what speculation got right.
    Fossils,
    /// Running ahead.
    Speculation,
    /// Building LPs, or loading them from a checkpoint.
    Starting,
    /// Saving LPs for a checkpoint, or finishing them at the end of the run.
    Saving,
}

/// What a [step](Worker::step) did.
pub enum Step<S> {
    /// Mostly this kind of work.
    Worked(Work),
    /// Nothing: it has no task until [a round opens](Worker::is_new_round), unless it [steals](Worker::could_steal).
    Idle,
    /// It closed the round, and has the report of the whole run if that has just been computed. Its next
    /// step opens another, so until then the whole host stands still.
    Closed(Option<Report>),
    /// Nothing, until it [has the frames](Worker::has_awaited_frames) that it waits for. Either it [listens](Worker::listened_to)
    /// within a round, or it has closed one, and the whole host has no work.
    AwaitsFrames,
    /// It opened a round, or shared its solo one. Sleeping workers should be woken for it.
    Opened(Demand),
    /// It has finished its part of a checkpoint, or of the end of the run.
    Outcome(Outcome<S>),
}

/// One worker's part of a checkpoint, or of the end of the run.
pub enum Outcome<S> {
    /// Its shards of a cut. The run goes on, unless this is the time that it was to stop at.
    Cut(Checkpoint),
    /// The run has ended, and this is its part of the ledger.
    Ended(Ledger<S>),
    /// The run has met a real bug. Only the worker that has the LP can describe it.
    Halted(Option<Diagnostic>),
}

impl<'p, M: Model> Worker<'p, M> {
    /// The pool's worker number `me`. If the epoch resumes from a checkpoint, `origin` has at least the
    /// shards that overlap [its blocks](crate::partition::HostPlan::blocks).
    pub fn new(model: &'p M, pool: &'p Pool<M>, me: usize, origin: Option<Checkpoint>) -> Self {
        silence_model_panics();
        Self {
            model,
            pool,
            participant: pool.scheduler.join(me),
            me,
            enter_arena: &|_, _| {},
            phase: Phase::Claiming,
            workspace: Workspace::new(model, &pool.setup),
            coders: Box::new(Coders::new(&pool.setup.tuning)),
            spare_mailbox: None,
            origin,
            shards: Vec::new(),
            diagnostic: None,
            turn_began: 0,
            turn_timed_from: None,
            pause_at: 0,
            share_at: usize::MAX,
            reported: Report::EMPTY,
            waited: Duration::ZERO,
            wants_cut: false,
            awaited: Vec::new(),
            listening: Vec::new(),
        }
    }

    /// Does the next stretch of work: its own, or any worker's if it `may_steal`.
    pub fn step(
        &mut self,
        transport: &mut impl Transport,
        may_steal: bool,
    ) -> Result<Step<M::Statistics>, BadInput> {
        panic::catch_unwind(AssertUnwindSafe(|| self.take_step(transport, may_steal))).unwrap_or_else(
            |panic| {
                Err(failure::doubt_panic(self.pool, &mut self.participant)
                    .unwrap_or_else(|| panic::resume_unwind(panic))
                    .into())
            },
        )
    }

    #[inline(always)]
    fn take_step(
        &mut self,
        transport: &mut impl Transport,
        may_steal: bool,
    ) -> Result<Step<M::Statistics>, BadInput> {
        loop {
            match self.phase {
                Phase::Claiming if self.participant.claim(may_steal) => {
                    (self.phase, self.turn_began) = (Phase::Running(Work::Messaging), self.workspace.work);
                    self.workspace.activity.stolen += u64::from(self.participant.is_stealing());
                }
                Phase::Claiming => {
                    if let Some(part) = self.outcome() {
                        return Ok(Step::Outcome(part));
                    }
                    self.phase = Phase::Reporting;
                }
                Phase::Running(_) if self.workspace.work >= self.share_at && self.participant.share() => {
                    return Ok(Step::Opened(Demand::Many));
                }
                Phase::Running(work) => {
                    let (done, next) = self.run_task(work, transport)?;
                    self.phase = next.map_or(Phase::Claiming, Phase::Running);
                    // A panic in `finish` may have poisoned a lock, which lower LPs must not find so.
                    self.participant.never_steals = self.workspace.ledger.failure.is_some();
                    if self.workspace.work >= self.pause_at {
                        self.pause_at = self.workspace.work + self.pool.setup.tuning.least_step;
                        if next.is_none() && !self.pool.links.is_empty() {
                            self.phase = Phase::Sending;
                        }
                        return Ok(Step::Worked(done));
                    }
                }
                Phase::Sending => {
                    self.phase = Phase::Claiming;
                    if self.send_early(self.pool.setup.tuning.full_lanes, transport) {
                        return Ok(Step::Worked(Work::Messaging));
                    }
                }
                Phase::Reporting => {
                    if self.serve_links(transport)? {
                        return Ok(Step::Worked(Work::Messaging));
                    } else if self.listening.is_empty() {
                        return self.report();
                    }
                    self.phase = Phase::Claiming;
                    return Ok(Step::AwaitsFrames);
                }
                Phase::Opening(None) if !self.has_awaited_frames(transport) => return Ok(Step::AwaitsFrames),
                Phase::Opening(demand) => return Ok(self.open_round(demand)),
            }
        }
    }

    /// Goes on with the task in hand until it is time to pause. Returns what kind of work was last, and what is next.
    #[inline]
    fn run_task(
        &mut self,
        mut work: Work,
        transport: &mut impl Transport,
    ) -> Result<(Work, Option<Work>), BadInput> {
        let Access { control, task, output, previous } = self.participant.access().expect("it has a task");
        let (model, pool, plan, worker) = (self.model, self.pool, &control.plan, &mut self.workspace);
        worker.last_real = worker.last_real.max(plan.last_real);
        if let Some(mailbox) = self.spare_mailbox.take() {
            output.mail.lend(mailbox);
        }
        let block = match task.expect("it has a task") {
            Task::Block(block) => block,
            Task::Vacant => unreachable!("a vacant task was queued"),
            Task::Link(task, link) => {
                output.report.frame_bytes +=
                    link.export(plan.mail_for_link(*task, &previous), plan, &mut self.coders, transport)
                        as u64;
                self.participant.keep();
                self.read_link(transport)?;
                self.workspace.work += pool.setup.tuning.least_step;
                return Ok((Work::Messaging, None));
            }
        };
        let mut mail = plan.mail_for(block.task, &previous).peekable();
        let is_routine = plan.mode.is_routine();
        if work == Work::Messaging && is_routine && block.is_idle(plan) && mail.peek().is_none() {
            block.report(0, plan, &mut output.report);
            return Ok((work, None));
        }
        let enter_arena = self.enter_arena;
        let enter =
            |arena, zone: Option<usize>| enter_arena(arena, zone.filter(|_| pool.setup.outgrows_cache));
        let (owner, own_zone) = (block.owner, block.task);
        let enter_home = &|lp: Option<LpId>| match lp.map(|lp| pool.home_of(lp)) {
            Some((arena, zone)) => enter(arena, Some(zone)),
            None => enter(owner, Some(own_zone)),
        };
        let mut turn = Turn { model, setup: &pool.setup, plan, block, worker, output, enter_home };
        if work == Work::Messaging {
            // Checkpoints come and go, so they are kept out of the zones. Speculation is not, or it could not reuse what it frees there.
            let lasts = is_routine || plan.mode.is_start();
            enter(owner, lasts.then_some(own_zone));
            self.turn_timed_from = turn
                .worker
                .saving_time
                .clock
                .filter(|_| plan.has_advanced && turn.block.is_busy())
                .map(|clock| clock());
            turn.begin();
        }
        if work == Work::Messaging && !plan.mode.is_start() {
            if plan.mode.long_window().is_some_and(|window| !window.is_first_round) && mail.peek().is_some() {
                turn.save_for_window();
            }
            turn.read_mail(mail)?;
            turn.survey_if_due();
        }
        loop {
            let next = match (work, &plan.mode) {
                (Work::Messaging, Mode::Start) => Some(Work::Starting),
                (Work::Messaging, Mode::Plain(_)) => Some(Work::SafeEvents),
                (Work::Messaging, &Mode::Prepare(time, _)) => {
                    turn.prepare_cut(Key::at(time));
                    Some(Work::SafeEvents)
                }
                (Work::Messaging, Mode::LongWindow(_)) => Some(Work::Speculation),
                (Work::Messaging, Mode::Cut(_) | Mode::End(_) | Mode::Finish(..)) => Some(Work::Saving),
                (Work::Messaging, &Mode::Halt(trigger)) => {
                    if let Some(bug) = turn.block.diagnose(model, trigger) {
                        self.diagnostic = Some(*bug?);
                    }
                    None
                }
                (Work::SafeEvents, _) if !turn.run_safe_events()? => {
                    // The rest may be a storm that lies past the run's first bug, which only the end of a round can show.
                    let most = pool.setup.tuning.round_work.max(LEAST_TURN);
                    (turn.worker.work - self.turn_began < most as usize).then_some(work)
                }
                (Work::SafeEvents, _) => turn.is_optimistic().then_some(Work::Fossils),
                (Work::Fossils, _) => {
                    turn.collect_fossils();
                    (!turn.block.is_settling).then_some(Work::Speculation)
                }
                (Work::Speculation, Mode::LongWindow(window)) => {
                    (!turn.run_in_window(window)?).then_some(work)
                }
                (Work::Speculation, _) => {
                    turn.speculate();
                    None
                }
                (Work::Starting | Work::Saving, mode) => {
                    match (mode, &self.origin) {
                        (&Mode::Cut(time), _) => self.shards.push(turn.cut(time)?),
                        (&Mode::Finish(last, next), _) => turn.finish_in_turn(last, next),
                        (Mode::End(_), _) if pool.setup.is_cautious => {}
                        (&Mode::End(last), _) => turn.finish(last, 0),
                        (_, Some(checkpoint)) => turn.resume(checkpoint)?,
                        (_, None) => turn.start(),
                    }
                    turn.worker.work += pool.setup.tuning.least_step;
                    None
                }
            };
            if next.is_none() {
                let work = turn.worker.work - self.turn_began;
                turn.end(work);
                turn.block.report(work, plan, &mut turn.output.report);
                if let Some((began, clock)) = self.turn_timed_from.zip(turn.worker.saving_time.clock) {
                    turn.block.note_time(clock() - began);
                }
                (self.enter_arena)(self.me, None);
            }
            match next {
                Some(next) if turn.worker.work < self.pause_at => work = next,
                _ => return Ok((work, next)),
            }
        }
    }

    /// Its part of what a full round has brought about, now that it has run its tasks.
    fn outcome(&mut self) -> Option<Outcome<M::Statistics>> {
        let ledger = &mut self.workspace.ledger;
        let outcome = match self.participant.access()?.control.plan.mode {
            Mode::Start => return self.origin.take().and(None),
            Mode::Plain(_) | Mode::Prepare(..) | Mode::LongWindow(_) | Mode::Finish(..) => return None,
            Mode::Cut(time) => {
                // The rows that are taken out next belong to this checkpoint, so the shard must not hold them too.
                ledger.output.spill();
                self.shards.push(Shard::of_ledger::<M>(ledger, self.pool.first_lp));
                self.wants_cut = false;
                Outcome::Cut(Checkpoint { time, shards: std::mem::take(&mut self.shards) })
            }
            Mode::Halt(_) => Outcome::Halted(self.diagnostic.take()),
            Mode::End(_) => Outcome::Ended(std::mem::take(ledger)),
        };
        self.phase = Phase::Reporting;
        Some(outcome)
    }

    /// Reports on the tasks that it has run, if any, and closes the round if they were the last.
    fn report(&mut self) -> Result<Step<M::Statistics>, BadInput> {
        self.phase = Phase::Claiming;
        let Some(Access { output, control, .. }) = self.participant.access() else { return Ok(Step::Idle) };
        let is_own_step = output.mail.unsorted().len() > self.pool.setup.tuning.least_step;
        output.mail.sort(0, control.plan.tasks, &control.plan.routes);
        if is_own_step {
            self.phase = Phase::Reporting;
            return Ok(Step::Worked(Work::Messaging));
        }
        self.spare_mailbox = Some(std::mem::take(output.mail.unsorted()));
        let Workspace { ledger, activity, last_real, budget, .. } = &mut self.workspace;
        activity.gvt_rounds = control.plan.gvt_rounds;
        let (committed, processed, rolled_back) =
            (ledger.totals.events(), activity.processed, activity.rolled_back);
        let before = std::mem::replace(
            &mut self.reported,
            Report { committed, processed, rolled_back, ..Report::EMPTY },
        );
        let [waited, rests_until] =
            [&mut self.waited, &mut budget.rest].map(|time| std::mem::take(time).as_nanos() as u64);
        output.report = output.report.merge(Report {
            last_real: *last_real,
            committed: committed.wrapping_sub(before.committed),
            processed: processed - before.processed,
            rolled_back: rolled_back - before.rolled_back,
            pace: Pace { waited, rests_until, ..Pace::default() },
            ..Report::EMPTY
        });
        if !self.participant.finish() {
            return Ok(Step::Idle);
        }
        let round = self.participant.closing().expect("it finished the last task");
        let report = round.control.gather(&round.outputs);
        let Coordinator { balancer, plan, .. } = &mut *round.control;
        balancer.set_advancing(self.model.fast_paths().advancer().is_some());
        if balancer.note_round(report.processed, report.window.work)
            || balancer.postponed.is_some() && plan.mode.long_window().is_none()
        {
            Review { model: self.model, pool: self.pool, worker: &mut self.workspace, round }
                .run(report.gvt())?;
        }
        let coordinator = self.participant.closing().expect("it finished the last task").control;
        coordinator.fit_buckets(|lookahead| self.workspace.bucket_length(lookahead));
        let closed =
            coordinator.close_round(report, self.model.least_delay(), self.workspace.saving_time.clock)?;
        self.awaited.clear();
        self.awaited.extend(coordinator.awaited());
        if matches!(coordinator.plan.mode, Mode::End(_)) {
            self.queue_in_order();
        }
        self.phase = Phase::Opening(closed.demand);
        Ok(Step::Closed(closed.run))
    }

    /// Has each worker finish its LPs in ascending order, as a sequential run does.
    fn queue_in_order(&mut self) {
        let Closing { control, mut tasks, .. } =
            self.participant.closing().expect("it finished the last task");
        let blocks = control.balancer.parts.iter().filter_map(|part| Some((part.worker, part.task?)));
        if blocks.clone().next().is_some() {
            tasks.set_queues(self.pool.links.iter().copied().chain(blocks));
        }
    }

    fn open_round(&mut self, demand: Option<Demand>) -> Step<M::Statistics> {
        let coordinator = self.participant.closing().expect("it closed the last round").control;
        coordinator.wants_cut |= std::mem::take(&mut self.wants_cut);
        let demand = demand.unwrap_or_else(|| coordinator.demand_while_waiting());
        self.share_at = self.workspace.work.saturating_add(coordinator.solo_work.unwrap_or(usize::MAX));
        if demand != Demand::Solo || !self.pool.links.is_empty() || !sparse::open(&mut self.participant) {
            self.participant.open(demand);
        }
        self.phase = Phase::Claiming;
        Step::Opened(demand)
    }

    /// Whether a round has opened since it was last [idle](Step::Idle).
    #[inline]
    pub fn is_new_round(&self) -> bool {
        self.participant.is_new_round()
    }

    /// Whether that round can't close without this worker.
    pub fn is_needed(&self) -> bool {
        self.participant.is_needed()
    }

    /// Whether one of the host's workers has any tasks of its own. If not, it need be woken only when it
    /// [is needed](Self::is_needed).
    #[inline]
    pub fn is_on_duty(&self, worker: usize) -> bool {
        self.participant.has_queue(worker)
    }

    /// Whether other workers may have tasks left that it could steal.
    pub fn could_steal(&self) -> bool {
        self.participant.has_queues_to_try()
    }

    /// Whether it has just [closed](Step::Closed) a round in which any mail was sent.
    pub fn has_mail_in_flight(&mut self) -> bool {
        self.participant.closing().is_some_and(|round| round.control.has_mail_in_flight())
    }

    /// If it has just [closed](Step::Closed) a round, and the next is to cut a checkpoint: at what time.
    pub fn next_cut(&mut self) -> Option<Time> {
        match self.participant.closing()?.control.plan.mode {
            Mode::Cut(time) => Some(time),
            _ => None,
        }
    }

    /// Asks all hosts to cut a checkpoint soon. The request goes out with the next round that this worker opens.
    pub fn request_cut(&mut self) {
        self.wants_cut = true;
    }

    /// Tells the worker how long it has just waited. Time that it would wait anyway may be spent on speculation.
    pub fn note_wait(&mut self, time: Duration) {
        self.waited += time;
    }

    /// Lends the worker a clock, with which to steer the window and to measure its [saving time](Self::take_saving_time).
    pub fn set_clock(&mut self, clock: fn() -> Instant) {
        self.workspace.saving_time.clock = Some(clock);
    }

    /// Lends the worker a meter, with which to hold its guesses to their budget.
    pub fn set_meter(&mut self, meter: Meter) {
        self.workspace.budget.meter = meter;
    }

    /// Tells the worker how to choose where it allocates. A block's turn uses the arena of the worker that owns
    /// it, so each arena holds the history of its own blocks alone, within their quota. Each block has a zone there.
    pub fn set_arenas(&mut self, enter: EnterArena<'p>) {
        self.enter_arena = enter;
    }

    /// Takes out the time that it has spent saving LPs' states for rollbacks, but `at_most` this much. It is
    /// estimated from samples, so it comes in lumps.
    pub fn take_saving_time(&mut self, at_most: Duration) -> Duration {
        let total = &mut self.workspace.saving_time.total;
        let taken = at_most.min(*total);
        *total -= taken;
        taken
    }

    /// Takes out the rows of tables that have been committed, if they have at least this many cells. Shards hold
    /// no rows, so whoever stores a cut must take all of them out before the worker goes on.
    pub fn take_rows(&mut self, least_cells: usize) -> Option<Rows> {
        let output = &mut self.workspace.ledger.output;
        output.spill();
        (output.rows().cell_count() >= least_cells).then(|| output.take_rows())
    }

    /// What its turns have committed.
    pub(crate) fn output(&mut self) -> &mut Output<M::Statistics> {
        &mut self.workspace.ledger.output
    }

    /// The work of each of the host's blocks since this was last asked, times `scale`, and its traffic. Only
    /// the worker that has just [closed](Step::Closed) a round may ask.
    pub fn take_load(&mut self, scale: f64, grain: usize) -> (Profile, Traffic) {
        let Closing { control, mut tasks, .. } =
            self.participant.closing().expect("it closed the last round");
        let (blocks, mut stretches) =
            (control.balancer.parts.iter().filter_map(|part| part.task), Vec::new());
        let traffic =
            Vec::from_iter(blocks.map(|task| tasks.get(task).block().take_load(scale, &mut stretches)));
        (Profile::of_stretches(&stretches, grain), Traffic::sum(&traffic, grain))
    }

    /// The model that it runs.
    pub fn model(&self) -> &'p M {
        self.model
    }

    /// What the worker has done so far.
    pub fn activity(&self) -> Activity {
        self.workspace.activity
    }
}
