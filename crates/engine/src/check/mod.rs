//! The check mode: a sequential run in which every event is run, undone and run again.
//!
//! It finds the ways in which a model can make a parallel run differ from a sequential one: a state or an
//! event that does not come back, a `start` or a handler that is not deterministic, and a state that holds memory which
//! other workers can't reach.

mod behaviour;
mod start;

use std::error::Error;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use warpsim_model::kernel::{Call, Effects, Envelope, snapshot};
use warpsim_model::{Event, Impossible, LpId, Model, Output, Time, impossible};

use self::behaviour::{Behaviour, save};
use crate::execution::{Process, count_lps};
use crate::panics::hook;
use crate::sequential::{Pause, Sequential};
use crate::{Diagnostic, HookPanic, Ledger};

/// Why a checked run stopped short.
#[derive(Debug)]
pub enum Failure {
    /// The design reached an impossible state, as it would in any run.
    Impossible(Box<Diagnostic>),
    /// A handler breaks the rules of the model API.
    Handler(Box<Diagnostic>),
    /// Other code of the model's has panicked. Only a caller that [catches](crate::catch_hook_panics) that finds it.
    Hook(HookPanic),
}

/// Runs a whole model in the check mode, and returns its ledger.
pub fn simulate<M: Model>(model: &M) -> Result<Ledger<M::Statistics>, Failure> {
    let mut run = Sequential::new(model);
    Checker::new(model).run(&mut run, Time::MAX, u64::MAX)?;
    Ok(run.finish())
}

/// Drives a sequential run in the check mode.
pub struct Checker<'m, M: Model> {
    model: &'m M,
    /// Takes what is observed by the runs that do not count.
    discarded: Output<M::Statistics>,
    has_checked_starts: bool,
    /// See [`Self::watch_memory`].
    private_frees: fn() -> u64,
}

impl<'m, M: Model> Checker<'m, M> {
    /// A checker of `model`'s handlers.
    pub fn new(model: &'m M) -> Self {
        Self { model, discarded: Output::default(), has_checked_starts: false, private_frees: || 0 }
    }

    /// Also checks that no handler puts memory from before the run into its LP. `private_frees` counts how often
    /// this thread has freed such memory.
    pub fn watch_memory(self, private_frees: fn() -> u64) -> Self {
        Self { private_frees, ..self }
    }

    /// As [`Sequential::run`], with every event checked.
    pub fn run(&mut self, run: &mut Sequential<M>, until: Time, budget: u64) -> Result<Pause, Failure> {
        if !std::mem::replace(&mut self.has_checked_starts, true) {
            let effects = &mut Effects::new(count_lps(&self.model.layout()));
            effects.keeps_observations = true;
            let dry_run = &mut Call { model: self.model, effects, output: &mut self.discarded };
            let (lps, lookaheads) = run.lps();
            for (id, lp) in (0..).map(LpId).zip(lps) {
                start::check_start(id, lp, lookaheads, dry_run).map_err(|reason| {
                    Failure::Handler(Box::new(Diagnostic::of_start(self.model, id, &reason)))
                })?;
            }
        }
        let mut at_fault = false;
        let result = run.run_with(until, budget, |lp, envelope, call| {
            self.run_twice(lp, envelope, call).inspect_err(|_| at_fault = true)?
        });
        result.map_err(if at_fault { Failure::Handler } else { Failure::Impossible })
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
        let dry_run = &mut Call { model: self.model, effects: call.effects, output: &mut self.discarded };
        let rerun = run_once(&mut restored, envelope, dry_run)?;
        self.discarded.take_rows();
        call.effects.clear();
        // The run goes on from the state that was never saved, so what saving loses shows up later.
        let original = run_once(lp, envelope, call)?;
        if original != rerun {
            return Err(impossible!(
                "the handler did something else when the event was undone and run again: it is not \
                 deterministic, or depends on state that does not come back (the other run left {:?})",
                restored.state
            ));
        }
        let frees = (self.private_frees)();
        drop(restored);
        if (self.private_frees)() != frees {
            return Err(impossible!(
                "the handler put memory that was allocated before the run into its LP, where other workers can't \
                 reach it. Copy what the LP needs, and take nothing out of the model or a `static`"
            ));
        }
        call.effects.sends.iter().try_for_each(|sent| check_travel(&sent.event))?;
        Ok(original.verdict)
    }
}

fn run_once<M: Model>(
    lp: &mut Process<M>,
    envelope: &Envelope<M::Event>,
    call: &mut Call<M>,
) -> Result<Behaviour, Impossible> {
    let verdict = lp.handle(envelope, call);
    Behaviour::new(verdict, call.effects, lp)
}

/// Checkpoints hold an event as serde has it, batches hold it packed, and a calendar holds it as a credit.
fn check_travel<E: Event>(event: &E) -> Result<(), Impossible> {
    let serialised = postcard::to_stdvec(event).and_then(|bytes| postcard::from_bytes(&bytes));
    check_comes_back(event, "serialised", serialised.ok())?;
    event.pack().map_or(Ok(()), |packed| check_comes_back(event, "packed", E::unpack(&packed)))?;
    let Some(credit) = event.as_credit() else { return Ok(()) };
    if event.is_maintenance() {
        return Err(impossible!("{event:?} is a maintenance event, and so it can't be a credit"));
    }
    check_comes_back(event, "made a credit", E::from_credit(credit))
}

fn check_comes_back<E: Event>(event: &E, how: &str, back: Option<E>) -> Result<(), Impossible> {
    let fingerprint = |event: &E| BuildHasherDefault::<DefaultHasher>::new().hash_one(event);
    match back {
        Some(back) if fingerprint(&back) == fingerprint(event) => Ok(()),
        back => Err(impossible!("{event:?} does not come back: it was {how}, and read as {back:?}")),
    }
}

fn reload<M: Model>(saved: &[u8]) -> Result<Process<M>, Impossible> {
    hook("a state's `Deserialize`", || load(saved))
        .map_err(|error| impossible!("its state does not come back: {error}"))
}

/// Loads an LP as from a checkpoint, and then as in a rollback.
fn load<M: Model>(saved: &[u8]) -> Result<Process<M>, Box<dyn Error>> {
    let (lp, mut bytes): (Process<M>, _) = (postcard::from_bytes(saved)?, Vec::new());
    snapshot::take(&lp, &mut bytes)?;
    Ok(snapshot::restore(&bytes)?)
}
