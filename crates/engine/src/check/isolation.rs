//! Repeats each call of the model's code in another process, in which no other LP has run.
//!
//! That process has none of what other LPs leave in the model or in a `static`, and its own hash maps and process id. An
//! LP's own calls are repeated there backwards, so none finds what an earlier one left. Then all LPs' calls are repeated
//! backwards here, where each finds what the next one left.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;

use serde::{Deserialize, Serialize};
use warpsim_model::kernel::{Call, Effects, Envelope};
use warpsim_model::{LpId, Model, Output, Table, Time, impossible};

use super::behaviour::{Behaviour, hash_in_any_order, reload, save};
use super::failure::Failure;
use super::output::{End, hash_conclusion, hash_output};
use crate::Diagnostic;
use crate::current_event::CurrentEvent;
use crate::execution::{Process, count_lps};
use crate::lookahead::Lookaheads;
use crate::panics::attempt;
use crate::sequential::Sequential;

/// Calls are repeated once they take so many bytes.
const BATCH_BYTES: usize = 64 << 20;
/// A batch takes at most so many processes. In a larger model, LPs that are this far apart share one.
const PROCESSES: u32 = 127;

/// Has a new process repeat some calls with a [`Repeater`], and returns the place of the first that does something else.
pub type Witness<'a> = Box<dyn FnMut(&[PastCall]) -> io::Result<Option<usize>> + 'a>;

/// A call of the model's code, with a hash of what it did.
#[derive(Serialize, Deserialize)]
pub struct PastCall {
    occasion: Occasion,
    /// What it was given, as saved: its LP, or for `conclude` the statistics.
    #[serde(with = "serde_bytes")]
    input: Vec<u8>,
    outcome: Option<u64>,
    /// It grows with each call of a batch.
    #[serde(skip)]
    order: usize,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Occasion {
    /// The seed, the layout, the least delay and the tables.
    Design,
    Start(LpId),
    /// A saved envelope.
    Event(#[serde(with = "serde_bytes")] Vec<u8>),
    Finish(LpId, End),
    Conclude(End),
}

/// Makes calls from their records alone.
pub struct Repeater<'m, M: Model> {
    model: &'m M,
    lookaheads: Lookaheads,
    tables: Vec<Table>,
    effects: Effects<M>,
}

impl<'m, M: Model> Repeater<'m, M> {
    /// It calls no handler yet.
    pub fn new(model: &'m M) -> Self {
        let layout = model.layout();
        let lps = count_lps(&layout);
        let mut effects = Effects::new(lps);
        effects.keeps_observations = true;
        Self { model, lookaheads: Lookaheads::new(&layout, 0..lps), tables: model.tables(), effects }
    }

    /// Whether a call does here what it did when it was recorded.
    pub fn agrees(&mut self, call: &PastCall) -> bool {
        self.outcome(&call.occasion, &call.input) == call.outcome
    }

    /// There is none if the call can't be made.
    fn outcome(&mut self, occasion: &Occasion, input: &[u8]) -> Option<u64> {
        let (model, output) = (self.model, &mut Output::default());
        self.effects.clear();
        attempt(|| {
            let call = &mut Call { model, effects: &mut self.effects, output };
            let behaviour = match *occasion {
                Occasion::Design => {
                    let design = (model.seed(), model.layout(), model.least_delay(), &self.tables);
                    return Some(hash_in_any_order([format!("{design:?}")]));
                }
                Occasion::Start(id) => {
                    let lp = Process::start(id, &self.lookaheads, call).ok()?;
                    Behaviour::new(Ok(()), call.effects, &lp)
                }
                Occasion::Event(ref envelope) => {
                    let envelope: Envelope<_> = postcard::from_bytes(envelope).ok()?;
                    let mut lp = reload(input).ok()?;
                    CurrentEvent::around(envelope.key, envelope.to, || {
                        Behaviour::of_event(&mut lp, &envelope, call)
                    })
                }
                Occasion::Finish(id, end) => {
                    end.finish(model, id, &reload(input).ok()?, output).ok()?;
                    return Some(hash_output(std::mem::take(output), &self.tables));
                }
                Occasion::Conclude(end) => return hash_conclusion(model, input, end, &self.tables),
            };
            self.hash(&behaviour.ok()?, &self.effects)
        })
    }

    /// Of what a handler did, and what `tally` makes of its observations.
    fn hash(&self, behaviour: &Behaviour, effects: &Effects<M>) -> Option<u64> {
        if effects.observations.is_empty() {
            return Some(behaviour.fingerprint());
        }
        attempt(|| {
            let mut output = Output::default();
            effects.observations.iter().for_each(|&seen| self.model.tally(seen, &mut output));
            Some(behaviour.fingerprint() ^ hash_output(output, &self.tables))
        })
    }
}

/// Records a run's calls, and has a witness repeat them.
pub(super) struct Isolation<'m, M: Model> {
    here: Repeater<'m, M>,
    witness: Witness<'m>,
    /// By the process that is to repeat them. Those of no LP come first.
    batch: BTreeMap<Option<u32>, Vec<PastCall>>,
    batch_bytes: usize,
    /// How many events the run has had, and the sum of their outcomes.
    events: u64,
    sum: u64,
}

impl<'m, M: Model> Isolation<'m, M> {
    pub fn new(model: &'m M, witness: Witness<'m>) -> Self {
        Self {
            here: Repeater::new(model),
            witness,
            batch: BTreeMap::new(),
            batch_bytes: 0,
            events: 0,
            sum: 0,
        }
    }

    /// Makes a call that is no event's, and records it.
    pub fn note(&mut self, occasion: Occasion, input: Vec<u8>) -> Result<(), Failure> {
        let process = match occasion {
            Occasion::Start(id) | Occasion::Finish(id, _) => Some(id.0 % PROCESSES),
            _ => None,
        };
        let outcome = self.here.outcome(&occasion, &input);
        self.record(process, PastCall { occasion, input, outcome, order: self.batch_bytes });
        self.repeat_if_due()
    }

    /// Records an event that has found its LP as it was `saved`.
    pub fn note_event(
        &mut self,
        (envelope, saved): (&Envelope<M::Event>, Vec<u8>),
        behaviour: &Behaviour,
        effects: &Effects<M>,
    ) {
        let outcome = self.count(behaviour, effects);
        let occasion = Occasion::Event(postcard::to_stdvec(envelope).unwrap_or_default());
        let call = PastCall { occasion, input: saved, outcome, order: self.batch_bytes };
        self.record(Some(envelope.to.0 % PROCESSES), call);
    }

    fn count(&mut self, behaviour: &Behaviour, effects: &Effects<M>) -> Option<u64> {
        let outcome = self.here.hash(behaviour, effects);
        (self.events, self.sum) = (self.events + 1, self.sum.wrapping_add(outcome.unwrap_or(0)));
        outcome
    }

    fn record(&mut self, process: Option<u32>, call: PastCall) {
        self.batch_bytes += 4 * size_of::<PastCall>() + call.input.capacity();
        self.batch.entry(process).or_default().push(call);
    }

    pub fn repeat_if_due(&mut self) -> Result<(), Failure> {
        if self.batch_bytes >= BATCH_BYTES { self.repeat_batch() } else { Ok(()) }
    }

    fn repeat_batch(&mut self) -> Result<(), Failure> {
        self.batch_bytes = 0;
        let (model, mut batch) = (self.here.model, std::mem::take(&mut self.batch));
        for calls in batch.values_mut() {
            calls.reverse();
            if let Some(place) = (self.witness)(calls).map_err(Failure::Witness)? {
                return Err(calls[place].blame(model, "in a new process, where no other LP has run"));
            }
        }
        // Backwards, a flag that was raised for a while is up before that while. The second time it is up after it too.
        let mut calls = Vec::from_iter(batch.values().flatten());
        calls.sort_unstable_by_key(|call| Reverse(call.order));
        let changed = calls.iter().chain(&calls).find(|call| !self.here.agrees(call));
        changed.map_or(Ok(()), |call| Err(call.blame(model, "when all calls are repeated, the last first")))
    }

    /// Has the last calls repeated, and then runs all the events again. A worker may run an event after later ones of
    /// other LPs, so it must not matter that those have happened now.
    pub fn conclude(&mut self) -> Result<(), Failure> {
        self.repeat_batch()?;
        let (events, sum) = (self.events, self.sum);
        self.rerun(events, false)?;
        if self.sum == sum {
            return Ok(());
        }
        // Only a witness can tell which event is at fault.
        self.rerun(events, true)?;
        let reason = impossible!("the events do something else when the run is repeated. {ADVICE}");
        Err(Failure::Handler(Box::new(Diagnostic::of_start(self.here.model, LpId(0), &reason))))
    }

    fn rerun(&mut self, events: u64, asks_witness: bool) -> Result<(), Failure> {
        (self.events, self.sum) = (0, 0);
        let mut run = Sequential::new(self.here.model);
        while self.events < events {
            let before = self.events;
            let pause = run.run_with(Time::MAX, 1, |lp, envelope, call| {
                CurrentEvent::around(envelope.key, envelope.to, || {
                    call.effects.keeps_observations = true;
                    let saved = asks_witness.then(|| save(lp)).transpose()?;
                    let behaviour = Behaviour::of_event(lp, envelope, call)?;
                    match saved {
                        Some(saved) => self.note_event((envelope, saved), &behaviour, call.effects),
                        None => _ = self.count(&behaviour, call.effects),
                    }
                    behaviour.verdict
                })
            });
            run.take_rows();
            self.repeat_if_due()?;
            if pause.is_err() || self.events == before {
                break;
            }
        }
        self.repeat_batch()
    }
}

const ADVICE: &str = "It reads something that changes outside its LP, in the model or a `static`, or that differs \
    between processes, such as the order of a hash map. Send an event instead, and use ordered collections";

impl PastCall {
    fn blame<M: Model>(&self, model: &M, when: &str) -> Failure {
        let reason = |what| impossible!("{what} does something else {when}. {ADVICE}");
        let state = || reload::<M>(&self.input).expect("it has been loaded before").state;
        let diagnostic = match self.occasion {
            Occasion::Design => Diagnostic::of_start(model, LpId(0), &reason("`build`")),
            Occasion::Start(id) => Diagnostic::of_start(model, id, &reason("`start`")),
            Occasion::Event(ref envelope) => {
                let envelope = postcard::from_bytes(envelope).expect("it has travelled before");
                Diagnostic::of_event(model, &envelope, &state(), &reason("the handler or `tally`"))
            }
            Occasion::Finish(id, end) => {
                Diagnostic::of_finish(model, id, &state(), end.time, &reason("`finish`"))
            }
            Occasion::Conclude(end) => Diagnostic::of_conclusion(end.time, &reason("`conclude`")),
        };
        Failure::Handler(Box::new(diagnostic))
    }
}
