//! The check mode: a sequential run in which every event is run, undone and run again.
//!
//! It finds the ways in which a model can make a parallel run differ from a sequential one: a state or an
//! event that does not come back, a `start` or a handler that is not deterministic, a state that holds memory which
//! other workers can't reach, credits that can't be counted early, a hop or an `advance` that is not the handler's, statistics that depend on the order of events, and
//! a model that changes during the run or is not built alike each time or in each process.

mod behaviour;
mod credits;
mod failure;
mod fast_paths;
mod hindsight;
mod isolation;
mod output;
mod start;
mod travel;
mod wires;

use warpsim_model::kernel::{Call, Effects, Envelope, Key};
use warpsim_model::{FastPaths, Impossible, LpId, Model, Output, Time, impossible};

use self::behaviour::{Behaviour, reload, save};
use self::credits::CreditCheck;
pub use self::failure::Failure;
use self::hindsight::Hindsight;
pub use self::isolation::{Finding, Obstacle, PastCall, Repeater, Witness};
use self::isolation::{Isolation, Occasion};
use self::output::{End, OrderCheck, Published, result_at_zero};
use self::travel::{check_send, travel};
use self::wires::{OnLinks, check_hop};
use crate::count_lps;
use crate::current_event::CurrentEvent;
use crate::diagnostic::show;
use crate::execution::Process;
use crate::lookahead::Lookaheads;
use crate::sequential::{Pause, Sequential};
use crate::{Diagnostic, Ledger};

/// A partial result may be drawn at any time, so `finish` is checked after one event in so many.
const FINISH_EVERY: u64 = 61;

/// So many events are run between two looks at whether the witness has enough to repeat. Their states may be large.
const EVENTS_AT_A_TIME: u64 = 16;

/// Runs a whole model in the check mode, and returns its ledger.
pub fn simulate<M: Model>(model: &M) -> Result<Ledger<M::Statistics>, Failure> {
    simulate_twins(model, model)
}

/// The same, with a [twin](Checker::new).
pub fn simulate_twins<M: Model>(model: &M, twin: &M) -> Result<Ledger<M::Statistics>, Failure> {
    let mut run = Sequential::new(model);
    Checker::new(model, twin).run(&mut run, Time::MAX, u64::MAX)?;
    Ok(run.finish())
}

/// Drives a sequential run in the check mode.
pub struct Checker<'m, M: Model> {
    model: &'m M,
    twin: &'m M,
    /// Takes what is observed by the runs that do not count.
    discarded: Output<M::Statistics>,
    /// What [`result_at_zero`] gave before the first event. There is none until the starts have been checked.
    first_result: Option<Published>,
    /// How many events have been checked.
    events: u64,
    credits: CreditCheck<M>,
    on_links: OnLinks,
    hindsight: Hindsight<M>,
    isolation: Option<Isolation<'m, M>>,
    order: OrderCheck<M>,
    /// See [`Self::watch_memory`].
    private_frees: fn() -> u64,
}

impl<'m, M: Model> Checker<'m, M> {
    /// A checker of `model`'s handlers. The calls that do not count go to its `twin`, which was built from the same
    /// scenario, as on another host. So its hash maps have another order.
    pub fn new(model: &'m M, twin: &'m M) -> Self {
        let lps = count_lps(&model.layout());
        Self {
            model,
            twin,
            discarded: Output::default(),
            first_result: None,
            events: 0,
            credits: CreditCheck::new(lps),
            on_links: OnLinks::default(),
            hindsight: Hindsight::new(lps),
            isolation: None,
            order: OrderCheck::new(model),
            private_frees: || 0,
        }
    }

    /// Also checks that no handler puts memory from before the run into its LP. `private_frees` counts how often
    /// this thread has freed such memory.
    pub fn watch_memory(self, private_frees: fn() -> u64) -> Self {
        Self { private_frees, ..self }
    }

    /// Also has a `witness` repeat every call.
    pub fn with_witness(self, witness: Witness<'m>) -> Self {
        Self { isolation: Some(Isolation::new(self.model, witness)), ..self }
    }

    /// As [`Sequential::run`], with every event checked.
    pub fn run(&mut self, run: &mut Sequential<M>, until: Time, mut budget: u64) -> Result<Pause, Failure> {
        if self.first_result.is_none() {
            self.check_starts(run).map_err(Failure::Handler)?;
            self.isolate(|isolation| {
                let starts = (0..run.lps().0.len() as u32).map(|id| Occasion::Start(LpId(id)));
                [Occasion::Design]
                    .into_iter()
                    .chain(starts)
                    .try_for_each(|call| isolation.note(call, Vec::new()))
            })?;
        }
        let end = loop {
            let events = budget.min(EVENTS_AT_A_TIME);
            budget -= events;
            match self.run_events(run, until, events)? {
                Pause::Ended => break End { time: run.totals().end, is_partial: false },
                Pause::Reached => break End { time: until, is_partial: true },
                pause if budget == 0 => return Ok(pause),
                Pause::BudgetSpent(_) => self.isolate(Isolation::repeat_if_due)?,
            }
        };
        let statistics = self.check_result(run.lps(), end).map_err(Failure::Handler)?;
        self.isolate(|isolation| {
            for (id, lp) in (0..).map(LpId).zip(run.lps().0) {
                isolation.note(Occasion::Finish(id, end), save(lp).unwrap_or_default())?;
            }
            statistics.map_or(Ok(()), |saved| isolation.note(Occasion::Conclude(end), saved))?;
            isolation.conclude()
        })?;
        if self.model.fast_paths().advancer().is_some() || self.on_links.are_used {
            fast_paths::check(self.model, end).map_err(Failure::Handler)?;
        }
        Ok(if end.is_partial { Pause::Reached } else { Pause::Ended })
    }

    fn isolate(
        &mut self,
        check: impl FnOnce(&mut Isolation<'m, M>) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        self.isolation.as_mut().map_or(Ok(()), check)
    }

    fn run_events(&mut self, run: &mut Sequential<M>, until: Time, budget: u64) -> Result<Pause, Failure> {
        let mut at_fault = false;
        let result = run.run_with(until, budget, |lp, envelope, call| {
            CurrentEvent::around(envelope.key, envelope.to, || self.run_twice(lp, envelope, call))
                .inspect_err(|_| at_fault = true)?
        });
        result.map_err(|bug| if at_fault { Failure::Handler(bug) } else { self.judge(bug) })
    }

    /// A handler's failure is the design's, unless something that LPs share may have caused it.
    fn judge(&mut self, bug: Box<Diagnostic>) -> Failure {
        match self.hindsight.repeat_all(self.twin) {
            Ok(()) => self.isolate(Isolation::conclude).err().unwrap_or(Failure::Impossible(bug)),
            Err(reason) => Failure::Handler(Box::new(Diagnostic { reason: reason.to_string(), ..*bug })),
        }
    }

    fn check_starts(&mut self, run: &Sequential<M>) -> Result<(), Box<Diagnostic>> {
        let (model, twin) = (self.model, self.twin);
        let outline = |model: &M| {
            (model.seed(), model.layout(), model.least_delay(), model.least_delay_except_downlinks())
        };
        if outline(model) != outline(twin) {
            let reason =
                impossible!("the model has another seed, layout or least delay when it is built again");
            return Err(Diagnostic::of_start(model, LpId(0), &reason).into());
        }
        let effects = &mut Effects::new(count_lps(&model.layout()));
        effects.keeps_observations = true;
        let dry_run = &mut Call { model, effects, output: &mut self.discarded };
        let (lps, lookaheads) = run.lps();
        for (id, lp) in (0..).map(LpId).zip(lps) {
            CurrentEvent::around(Key::ZERO, id, || start::check_start(id, lp, lookaheads, (dry_run, twin)))
                .map_err(|reason| Diagnostic::of_start(self.model, id, &reason))?;
            self.order.note([model, twin], &dry_run.effects.observations);
        }
        self.credits.note(run.pending());
        let noted = self.on_links.note(model, None, run.pending());
        noted.map_err(|reason| Diagnostic::of_start(model, LpId(0), &reason))?;
        self.first_result = Some(result_at_zero(model, lookaheads));
        Ok(())
    }

    /// Returns the run's statistics, as saved.
    fn check_result(
        &mut self,
        (lps, lookaheads): (&[Process<M>], &Lookaheads),
        end: End,
    ) -> Result<Option<Vec<u8>>, Box<Diagnostic>> {
        for (id, lp) in (0..).map(LpId).zip(lps) {
            end.check_finish(self.model, id, lp)
                .map_err(|reason| Diagnostic::of_finish(self.model, id, &lp.state, end.time, &reason))?;
        }
        let blame = |reason| Box::new(Diagnostic::of_conclusion(end.time, &reason));
        self.hindsight.repeat_all(self.twin).map_err(blame)?;
        let order = std::mem::replace(&mut self.order, OrderCheck::new(self.model));
        let statistics = order.conclude([self.model, self.twin], lps, end).map_err(blame)?;
        if self.first_result != Some(result_at_zero(self.model, lookaheads)) {
            return Err(blame(impossible!(
                "`start`, `finish` or `conclude` gives something else than before the run. It reads what the run has \
                 left in the model or a `static`, which each worker keeps to itself: use `Context::observe`"
            )));
        }
        Ok(statistics)
    }

    /// The outer error is a broken rule; the inner one is the handler's own.
    fn run_twice(
        &mut self,
        lp: &mut Process<M>,
        envelope: &Envelope<M::Event>,
        call: &mut Call<M>,
    ) -> Result<Result<(), Impossible>, Impossible> {
        let saved = save(lp)?;
        let mut restored = reload(&saved)?;
        if save(&restored)? != saved {
            return Err(impossible!(
                "its state does not come back: it was saved, and loaded as {:?}",
                restored.state
            ));
        }
        call.effects.keeps_observations = true;
        let dry_run = &mut Call { model: self.twin, effects: call.effects, output: &mut self.discarded };
        let travelled = Envelope { event: travel(envelope.event)?, ..*envelope };
        let rerun = Behaviour::of_event(&mut restored, &travelled, dry_run)?;
        self.discarded.spill();
        self.discarded.take_rows();
        call.effects.clear();
        // The run goes on from the state that was never saved, so what saving loses shows up later.
        let original = Behaviour::of_event(lp, envelope, call)?;
        if original != rerun {
            return Err(impossible!(
                "the handler did something else when the event was undone and run again: it is not \
                 deterministic, goes by the order of a hash map, or depends on an event or on state that does not come \
                 back (the other run left {:?})",
                restored.state
            ));
        }
        let shown = |event, lp: &Process<M>| show(|| format!("{event:?} at {:?}", lp.state));
        if original.verdict.is_err() && shown(envelope.event, lp) != shown(travelled.event, &restored) {
            return Err(impossible!(
                "the handler fails, and part of the event or the state does not come back: after a rollback the \
                 diagnostic would show {}",
                shown(travelled.event, &restored)
            ));
        }
        let dry_run =
            &mut Call { model: self.model, effects: &mut self.credits.effects, output: &mut self.discarded };
        check_hop((envelope, &saved), dry_run, &original)?;
        self.credits.check(self.model, (envelope, &saved), (&mut restored, &original))?;
        let frees = (self.private_frees)();
        drop(restored);
        if (self.private_frees)() != frees {
            return Err(impossible!(
                "the handler put memory that was allocated before the run into its LP, where other workers can't \
                 reach it. Copy what the LP needs, and take nothing out of the model or a `static`"
            ));
        }
        call.effects.sends.iter().try_for_each(check_send)?;
        self.credits.note(call.effects.sends.iter());
        self.on_links.note(self.model, Some(envelope), call.effects.sends.iter())?;
        self.order.note([self.model, self.twin], &call.effects.observations);
        if let Some(isolation) = &mut self.isolation {
            isolation.note_event((envelope, saved.clone()), &original, call.effects);
        }
        if original.verdict.is_ok() {
            self.check_later(lp, envelope, saved, &original)?;
        }
        Ok(original.verdict)
    }

    /// Follows an event that has found its LP as it was `saved`, and has not failed.
    fn check_later(
        &mut self,
        lp: &Process<M>,
        envelope: &Envelope<M::Event>,
        saved: Vec<u8>,
        behaviour: &Behaviour,
    ) -> Result<(), Impossible> {
        start::call_hints(self.model, &lp.state);
        self.events += 1;
        if self.events.is_multiple_of(FINISH_EVERY) {
            End { time: envelope.key.time() + Time(1), is_partial: true }.check_finish(
                self.model,
                envelope.to,
                lp,
            )?;
        }
        self.hindsight.note(self.twin, (self.events, envelope), saved, behaviour)
    }
}
