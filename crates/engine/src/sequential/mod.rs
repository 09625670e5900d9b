//! The reference: one queue, no speculation. What this engine does is what a scenario means.
//!
//! Events happen in the order of their keys, each by the model's handler. Where they are crowded, those that can't affect
//! each other are run [LP by LP](by_lp), which gives every LP the same history.

mod by_lp;
mod queue;

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use warpsim_model::kernel::{Call, Effects, Envelope, Rows};
use warpsim_model::{Event, Impossible, LpId, Model, Output, Time};

use self::queue::EventQueue;
use crate::block::shard::{Checkpoint, Damaged, OpenShard, Shard};
use crate::count_lps;
use crate::execution::Process;
use crate::fetch::fetch_ahead;
use crate::ledger::Counting;
use crate::ledger::fingerprint;
use crate::lookahead::Lookaheads;
use crate::panics::silence_model_panics;
use crate::{Diagnostic, Ledger, Totals, wire};

/// About as many as a block of the parallel engine has, which unpacks every shard that it overlaps.
const LPS_IN_A_SHARD: usize = 256;
/// Events are crowded while there are so many within the least delay.
const CROWD: u64 = 512;

/// A sequential run.
pub struct Sequential<'m, M: Model> {
    model: &'m M,
    lps: Vec<Process<M>>,
    /// Why the next LP could not be started, if one could not.
    failed_start: Option<Box<Diagnostic>>,
    lookaheads: Lookaheads,
    queue: EventQueue<M::Event>,
    real_events_pending: u64,
    wake_ups: u64,
    /// The latest time for which a real event has been sent. The run does not end before it.
    last_real_event: Time,
    /// The time of the last pause, and whether the events before it were crowded.
    paused_at: Time,
    is_crowded: bool,
    effects: Effects<M>,
    ledger: Ledger<M::Statistics>,
}

/// Why [`Sequential::run`] returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pause {
    /// No real event is pending: the run is over.
    Ended,
    /// Every event before the given time has happened.
    Reached,
    /// The given number of events have happened. None was after this time, and none of the rest is before it.
    BudgetSpent(Time),
}

/// Runs a whole model, and returns its ledger.
pub fn simulate<M: Model>(model: &M) -> Result<Ledger<M::Statistics>, Box<Diagnostic>> {
    let mut run = Sequential::new(model);
    run.run(Time::MAX, u64::MAX)?;
    Ok(run.finish())
}

impl<'m, M: Model> Sequential<'m, M> {
    /// Starts every LP.
    pub fn new(model: &'m M) -> Self {
        let mut run = Self::without_lps(model);
        let start = |id| {
            let call = &mut Call { model, effects: &mut run.effects, output: &mut run.ledger.output };
            run.lps.push(Process::start(LpId(id), &run.lookaheads, call)?);
            run.apply_effects(enqueue);
            Ok(())
        };
        run.failed_start = (0..count_lps(&model.layout())).try_for_each(start).err();
        run
    }

    /// Goes on from a whole checkpoint.
    pub fn resume(model: &'m M, checkpoint: &Checkpoint) -> Result<Self, Damaged> {
        let (mut run, mut shards) = (Self::without_lps(model), Vec::from_iter(&checkpoint.shards));
        shards.sort_by_key(|shard| (shard.lps.start, shard.lps.end));
        for shard in shards {
            if !shard.lps.is_empty() && shard.lps.start as usize != run.lps.len() {
                break;
            }
            let OpenShard { processes, pending, ledger } = shard.open(checkpoint.time)?;
            run.lps.extend(processes);
            run.ledger.merge(ledger);
            run.effects.sends = pending;
            run.apply_effects(enqueue);
        }
        let loaded = run.lps.len() as u32;
        if loaded == count_lps(&model.layout()) { Ok(run) } else { Err(Damaged(loaded)) }
    }

    /// Saves a run that has [reached](Pause::Reached) `time`.
    pub fn cut(&self, time: Time) -> Checkpoint {
        let mut pending = vec![Vec::new(); self.lps.len().div_ceil(LPS_IN_A_SHARD)];
        self.pending().for_each(|envelope| pending[envelope.to.index() / LPS_IN_A_SHARD].push(*envelope));
        let parts = (0..).step_by(LPS_IN_A_SHARD).zip(self.lps.chunks(LPS_IN_A_SHARD)).zip(pending);
        let shards = parts.map(|((first, lps), pending)| {
            Shard::of_lps(first..first + lps.len() as u32, lps.iter(), pending)
        });
        Checkpoint { time, shards: shards.chain([Shard::of_ledger::<M>(&self.ledger, 0)]).collect() }
    }

    /// For each LP, a hash of its saved state and of the events that are pending at it.
    pub fn fingerprints(&self) -> Vec<u128> {
        let mut bytes = Vec::new();
        let mut hashes = Vec::from_iter(self.lps.iter().map(|lp| {
            bytes.clear();
            wire::append(lp, &mut bytes);
            u128::from(BuildHasherDefault::<DefaultHasher>::new().hash_one(&bytes))
        }));
        for envelope in self.pending().filter(|envelope| !envelope.key.is_wake_up()) {
            let hash = &mut hashes[envelope.to.index()];
            *hash = hash.wrapping_add(fingerprint(envelope));
        }
        hashes
    }

    fn without_lps(model: &'m M) -> Self {
        silence_model_panics();
        let layout = model.layout();
        let lps = count_lps(&layout);
        let mut effects = Effects::new(lps);
        effects.is_reference = true;
        Self {
            model,
            lps: Vec::with_capacity(lps as usize),
            failed_start: None,
            lookaheads: Lookaheads::new(&layout, 0..lps),
            queue: EventQueue::new(),
            real_events_pending: 0,
            wake_ups: 0,
            last_real_event: Time::ZERO,
            paused_at: Time::ZERO,
            is_crowded: false,
            effects,
            ledger: Ledger::default(),
        }
    }

    /// Makes the events before `until` happen. It pauses after `budget` of them, or where they are crowded, after the
    /// stretch in which that is spent.
    pub fn run(&mut self, until: Time, budget: u64) -> Result<Pause, Box<Diagnostic>> {
        let goal = self.totals().events().saturating_add(budget);
        loop {
            let (before, began) = (self.totals().events(), self.paused_at);
            let pause = match self.end_of_stretch(began, until).filter(|_| self.is_crowded) {
                Some(end) => self.run_by_lp(began, end).map(|()| Pause::BudgetSpent(end))?,
                None => self.run_with(until, CROWD.min(goal - before), Process::handle)?,
            };
            let Pause::BudgetSpent(now) = pause else { return Ok(pause) };
            self.paused_at = now;
            self.is_crowded =
                self.totals().events() - before >= CROWD && now - began <= self.model.least_delay();
            if self.totals().events() >= goal {
                return Ok(pause);
            }
        }
    }

    /// Makes events happen in the order of their keys, by this way to call the handler: those before `until`, and `budget`
    /// of them at most.
    pub(crate) fn run_with(
        &mut self,
        until: Time,
        mut budget: u64,
        mut handle: impl FnMut(&mut Process<M>, &Envelope<M::Event>, &mut Call<M>) -> Result<(), Impossible>,
    ) -> Result<Pause, Box<Diagnostic>> {
        self.failed_start.clone().map_or(Ok(()), Err)?;
        self.is_crowded = false;
        while self.real_events_pending > 0 {
            let envelope = self.queue.pop().expect("a real event is pending");
            let now = envelope.key.time();
            if now >= until || budget == 0 {
                self.queue.push(envelope);
                return Ok(if now >= until { Pause::Reached } else { Pause::BudgetSpent(now) });
            }
            budget -= 1;
            fetch_ahead(self.model, |places| self.queue.ahead(places), &self.lps, 0);
            self.happen(&envelope, &mut handle)?;
            self.apply_effects(enqueue);
        }
        // The last may have been a wake-up.
        self.ledger.totals.end = self.ledger.totals.end.max(self.last_real_event);
        Ok(Pause::Ended)
    }

    /// Runs one event, and counts it. What it sends is left in the effects.
    #[inline(always)]
    fn happen(
        &mut self,
        envelope: &Envelope<M::Event>,
        handle: impl FnOnce(&mut Process<M>, &Envelope<M::Event>, &mut Call<M>) -> Result<(), Impossible>,
    ) -> Result<(), Box<Diagnostic>> {
        let Self { model, lps, lookaheads, effects, ledger, .. } = self;
        let lp = &mut lps[envelope.to.index()];
        handle(lp, envelope, &mut Call { model: *model, effects, output: &mut ledger.output })
            .and_then(|()| lookaheads.check(*model, envelope, &effects.sends))
            .map_err(|reason| Diagnostic::of_event(*model, envelope, &lp.state, &reason))?;
        self.real_events_pending -= u64::from(!envelope.event.is_maintenance());
        self.wake_ups += u64::from(envelope.key.is_wake_up());
        self.ledger.totals.count(envelope);
        Ok(())
    }

    /// Has `file` put away each event that was sent.
    #[inline(always)]
    fn apply_effects(&mut self, mut file: impl FnMut(&mut EventQueue<M::Event>, &Envelope<M::Event>)) {
        for envelope in &self.effects.sends {
            if !envelope.event.is_maintenance() {
                self.real_events_pending += 1;
                self.last_real_event = self.last_real_event.max(envelope.key.time());
            }
            file(&mut self.queue, envelope);
        }
        self.effects.clear();
    }

    /// The LPs that have been started, and the lookaheads that they were started with.
    pub(crate) fn lps(&self) -> (&[Process<M>], &Lookaheads) {
        (&self.lps, &self.lookaheads)
    }

    /// The events that are yet to happen, in no particular order.
    pub(crate) fn pending(&self) -> impl Iterator<Item = &Envelope<M::Event>> {
        self.queue.iter()
    }

    /// How many wake-ups it has run. They are work, but no part of the totals.
    pub fn wake_ups(&self) -> u64 {
        self.wake_ups
    }

    /// The events that have happened so far.
    pub fn totals(&self) -> Totals {
        self.ledger.totals
    }

    /// What they have recorded.
    pub(crate) fn output(&mut self) -> &mut Output<M::Statistics> {
        &mut self.ledger.output
    }

    /// Takes out the rows of tables that have been recorded since the last call.
    pub fn take_rows(&mut self) -> Rows {
        self.ledger.output.spill();
        self.ledger.output.take_rows()
    }

    /// The ledger of a run that has [reached](Pause::Reached) `until`, for a partial result.
    pub fn finish_early(mut self, until: Time) -> Ledger<M::Statistics> {
        self.ledger.finish_early(self.model, (0..).zip(self.lps.iter().map(|lp| &lp.state)), until);
        self.ledger
    }

    /// The ledger of a run that has ended.
    pub fn finish(mut self) -> Ledger<M::Statistics> {
        let states = (0..).zip(self.lps.iter().map(|lp| &lp.state));
        self.ledger.finish(self.model, states, self.ledger.totals.end);
        self.ledger
    }
}

#[inline(always)]
fn enqueue<E: Event>(queue: &mut EventQueue<E>, envelope: &Envelope<E>) {
    queue.push(*envelope);
}
