//! The reference: one queue, no speculation. What this engine does is what a scenario means.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use warpsim_model::{Effects, Envelope, Event, Impossible, Key, LpId, Model, Rows, Time};

use crate::execution::{Process, count_lps, silence_handler_panics};
use crate::fetch::fetch_ahead;
use crate::{Diagnostic, Ledger, Totals};

/// A sequential run.
pub struct Sequential<'m, M: Model> {
    model: &'m M,
    lps: Vec<Process<M>>,
    queue: Queue<M::Event>,
    real_events_pending: u64,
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
    /// The given number of events have happened, and the next is at this time.
    Spent(Time),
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
        silence_handler_panics();
        let lps = count_lps(&model.layout());
        let mut run = Self {
            model,
            lps: Vec::with_capacity(lps as usize),
            queue: Queue {
                nanosecond: 0,
                sorted: Vec::new(),
                since: BTreeMap::new(),
                later: BTreeMap::new(),
            },
            real_events_pending: 0,
            effects: Effects::new(lps),
            ledger: Ledger::default(),
        };
        for id in 0..lps {
            run.lps.push(Process::start(model, LpId(id), &mut run.effects));
            run.apply_effects();
        }
        run
    }

    /// Makes events happen in order: those before `until`, and `budget` of them at most.
    pub fn run(&mut self, until: Time, budget: u64) -> Result<Pause, Box<Diagnostic>> {
        let model = self.model;
        self.run_with(until, budget, |lp, envelope, effects| lp.handle(model, envelope, effects))
    }

    /// As [`Self::run`], with another way to call the handler.
    pub(crate) fn run_with(
        &mut self,
        until: Time,
        mut budget: u64,
        mut handle: impl FnMut(&mut Process<M>, &Envelope<M::Event>, &mut Effects<M>) -> Result<(), Impossible>,
    ) -> Result<Pause, Box<Diagnostic>> {
        while self.real_events_pending > 0 {
            let envelope = self.queue.pop().expect("a real event is pending");
            let now = envelope.key.time();
            if now >= until || budget == 0 {
                self.queue.push(envelope);
                return Ok(if now >= until { Pause::Reached } else { Pause::Spent(now) });
            }
            budget -= 1;
            fetch_ahead(self.model, &self.queue.sorted, &self.lps, 0);
            let lp = &mut self.lps[envelope.to.index()];
            if let Err(reason) = handle(lp, &envelope, &mut self.effects) {
                return Err(Box::new(Diagnostic::new(self.model, &envelope, &lp.state, &reason)));
            }
            self.real_events_pending -= u64::from(!envelope.event.is_maintenance());
            self.ledger.totals.count(&envelope);
            self.apply_effects();
        }
        Ok(Pause::Ended)
    }

    fn apply_effects(&mut self) {
        for envelope in self.effects.sends.drain(..) {
            self.real_events_pending += u64::from(!envelope.event.is_maintenance());
            self.queue.push(envelope);
        }
        for observation in self.effects.observations.drain(..) {
            self.model.tally(observation, &mut self.ledger.output);
        }
    }

    /// The events that have happened so far.
    pub fn totals(&self) -> Totals {
        self.ledger.totals
    }

    /// Takes out the rows of tables that have been recorded since the last call.
    pub fn take_rows(&mut self) -> Rows {
        self.ledger.output.take_rows()
    }

    /// The ledger of a run that has ended.
    pub fn finish(mut self) -> Ledger<M::Statistics> {
        for (id, lp) in (0..).zip(&self.lps) {
            self.model.finish(LpId(id), &lp.state, self.ledger.totals.end, &mut self.ledger.output);
        }
        self.ledger
    }
}

/// A priority queue. A heap of millions of events would miss the cache at every level, so they wait
/// unsorted until their nanosecond comes.
struct Queue<E> {
    nanosecond: u64,
    /// What had come for this nanosecond when it began, the earliest last; and what has come since.
    sorted: Vec<Envelope<E>>,
    since: BTreeMap<Key, Envelope<E>>,
    later: BTreeMap<u64, Vec<Envelope<E>>>,
}

impl<E> Queue<E> {
    fn push(&mut self, envelope: Envelope<E>) {
        let nanosecond = envelope.key.time().0 / 1000;
        if nanosecond == self.nanosecond {
            assert!(self.since.insert(envelope.key, envelope).is_none(), "two events have one key");
        } else {
            assert!(nanosecond > self.nanosecond, "time went backwards");
            self.later.entry(nanosecond).or_default().push(envelope);
        }
    }

    fn pop(&mut self) -> Option<Envelope<E>> {
        if self.sorted.is_empty() && self.since.is_empty() {
            (self.nanosecond, self.sorted) = self.later.pop_first()?;
            self.sorted.sort_unstable_by_key(|envelope| Reverse(envelope.key));
        }
        let rival = self.since.first_key_value().map_or(Key::MAX, |(&key, _)| key);
        self.sorted.pop_if(|first| first.key < rival).or_else(|| Some(self.since.pop_first()?.1))
    }
}
