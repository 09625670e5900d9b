//! Records each call of the model's code, and has a *witness* repeat it in other processes.
//!
//! Those have their own hash maps and process ids. A call is made there on the model as it was built, and on the model as
//! other calls leave it. So it is named if it depends on anything that changes outside its LP.

use std::cell::RefCell;
use std::io;

use serde::{Deserialize, Serialize};
use warpsim_model::kernel::{Call, Effects, Envelope};
use warpsim_model::{FastPaths, LpId, Model, Output, Table, Time, impossible};

use super::behaviour::{Behaviour, hash_in_any_order, reload, save};
use super::failure::Failure;
use super::output::{End, hash_conclusion, hash_output};
use super::start::call_hints;
use super::travel::travel;
use crate::Diagnostic;
use crate::count_lps;
use crate::current_event::CurrentEvent;
use crate::diagnostic::show;
use crate::execution::Process;
use crate::lookahead::Lookaheads;
use crate::panics::attempt;
use crate::sequential::Sequential;

/// Calls are repeated once they take so many bytes.
const BATCH_BYTES: usize = 64 << 20;
/// Those that write outside their LPs stay for the next batch, up to so many bytes.
const WRITER_BYTES: usize = BATCH_BYTES / 4;

/// Has other processes repeat a batch of calls with a [`Repeater`].
pub type Witness<'a> = Box<dyn FnMut(&[PastCall]) -> io::Result<Finding> + 'a>;

/// What a [`Witness`] has found. Calls are known by their places in the batch.
#[derive(Serialize, Deserialize)]
pub enum Finding {
    /// All calls did what they had done.
    Agreement {
        /// Those whose writes outside their LPs the others were tried with, ascending.
        writers: Vec<usize>,
    },
    /// One did not.
    Difference {
        /// That one.
        call: usize,
        /// The call that made it so, unless it differs on the model as it was built.
        after: Option<usize>,
    },
    /// None was seen to differ, but not all could be tried.
    Unchecked {
        /// One of those that stood in the way.
        call: usize,
        /// How it did.
        obstacle: Obstacle,
    },
}

/// What calls do that keeps a [`Witness`] from vouching for a model.
#[derive(Serialize, Deserialize)]
pub enum Obstacle {
    /// They fill a cache that is too large to fill anew for each.
    LargeCache,
    /// Too many can't be undone.
    NoUndoing,
}

impl Obstacle {
    fn explain(&self) -> &'static str {
        match self {
            Self::LargeCache => {
                "can't be checked: it fills a large table outside its LP. So many calls would do that in a new process \
                 that they can't all be tried without it. Fill the table in `build`"
            }
            Self::NoUndoing => {
                "can't be checked: like many other calls, it starts a thread, reads a file into the model or takes more \
                 memory than the check has, so what it leaves outside its LP can't be undone. Do such work in `build`"
            }
        }
    }
}

/// A call of the model's code, with a hash of what it did.
#[derive(Serialize, Deserialize)]
pub struct PastCall {
    occasion: Occasion,
    /// What it was given, as saved: its LP, or for `conclude` the statistics.
    #[serde(with = "serde_bytes")]
    input: Vec<u8>,
    outcome: Option<u64>,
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
    /// To make one takes longer than most calls.
    effects: RefCell<Effects<M>>,
}

impl<'m, M: Model> Repeater<'m, M> {
    /// It calls no handler yet.
    pub fn new(model: &'m M) -> Self {
        let layout = model.layout();
        let lps = count_lps(&layout);
        let mut effects = Effects::new(lps);
        effects.keeps_observations = true;
        effects.wipe();
        Self {
            model,
            lookaheads: Lookaheads::new(&layout, 0..lps),
            tables: model.tables(),
            effects: effects.into(),
        }
    }

    /// Whether a call does here what it did when it was recorded. All that it allocates for itself is freed.
    pub fn agrees(&self, call: &PastCall) -> bool {
        self.outcome(&call.occasion, &call.input) == call.outcome
    }

    /// There is none if the call can't be made.
    fn outcome(&self, occasion: &Occasion, input: &[u8]) -> Option<u64> {
        let (model, effects, output) = (self.model, &mut *self.effects.borrow_mut(), &mut Output::default());
        let outcome = attempt(|| {
            let call = &mut Call { model, effects, output };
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
                        let behaviour = Behaviour::of_event(&mut lp, &envelope, call);
                        // A worker calls these too, so it counts what they write.
                        attempt(|| {
                            call_hints(model, &lp.state);
                            model.fast_paths().anticipate(&lp.state, &envelope.event);
                            travel(envelope.event).ok()
                        });
                        behaviour
                    })
                }
                Occasion::Finish(id, end) => {
                    end.finish(model, id, &reload(input).ok()?, output).ok()?;
                    return Some(hash_output(std::mem::take(output), &self.tables));
                }
                Occasion::Conclude(end) => return hash_conclusion(model, input, end, &self.tables),
            };
            self.hash(&behaviour.ok()?, call.effects)
        });
        // A witness would take whatever is left there for a write of the model's.
        effects.wipe();
        outcome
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
    /// It begins with the writers of earlier batches, of which there are `old_writers`.
    batch: Vec<PastCall>,
    batch_bytes: usize,
    old_writers: usize,
    batches: u64,
    /// Whether there are writers that the first batch has not been tried with.
    has_late_writers: bool,
    /// How many events the run has had, and the sum of their outcomes.
    events: u64,
    sum: u64,
}

impl<'m, M: Model> Isolation<'m, M> {
    pub fn new(model: &'m M, witness: Witness<'m>) -> Self {
        Self {
            here: Repeater::new(model),
            witness,
            batch: Vec::new(),
            batch_bytes: 0,
            old_writers: 0,
            batches: 0,
            has_late_writers: false,
            events: 0,
            sum: 0,
        }
    }

    /// Makes a call that is no event's, and records it.
    pub fn note(&mut self, occasion: Occasion, input: Vec<u8>) -> Result<(), Failure> {
        let outcome = self.here.outcome(&occasion, &input);
        self.record(PastCall { occasion, input, outcome });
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
        self.record(PastCall { occasion, input: saved, outcome });
    }

    fn count(&mut self, behaviour: &Behaviour, effects: &Effects<M>) -> Option<u64> {
        let outcome = self.here.hash(behaviour, effects);
        (self.events, self.sum) = (self.events + 1, self.sum.wrapping_add(outcome.unwrap_or(0)));
        outcome
    }

    fn record(&mut self, call: PastCall) {
        self.batch_bytes += 4 * size_of::<PastCall>() + call.input.capacity();
        self.batch.push(call);
    }

    pub fn repeat_if_due(&mut self) -> Result<(), Failure> {
        if self.batch_bytes >= BATCH_BYTES { self.repeat_batch() } else { Ok(()) }
    }

    fn repeat_batch(&mut self) -> Result<(), Failure> {
        if self.batch.len() == self.old_writers {
            return Ok(());
        }
        let (model, batch) = (self.here.model, std::mem::take(&mut self.batch));
        let writers = match (self.witness)(&batch).map_err(Failure::Witness)? {
            Finding::Agreement { writers } => writers,
            Finding::Difference { call, after } => {
                let when = match after {
                    None => "where no other call has been made".into(),
                    Some(writer) => format!("if it comes after {}", batch[writer].describe(model)),
                };
                let fault = format!("does something else in a new process, {when}. {ADVICE}");
                return Err(batch[call].blame(model, &fault));
            }
            Finding::Unchecked { call, obstacle } => return Err(batch[call].blame(model, obstacle.explain())),
        };
        self.has_late_writers |=
            self.batches > 0 && writers.last().is_some_and(|&last| last >= self.old_writers);
        (self.batches, self.batch_bytes) = (self.batches + 1, 0);
        for (place, call) in batch.into_iter().enumerate() {
            if writers.binary_search(&place).is_ok() && self.batch_bytes < WRITER_BYTES {
                self.record(call);
            }
        }
        self.old_writers = self.batch.len();
        Ok(())
    }

    /// Has the last calls repeated, and then runs all the events again. A worker may run an event after later ones of
    /// other LPs, so it must not matter that those have happened now.
    pub fn conclude(&mut self) -> Result<(), Failure> {
        self.repeat_batch()?;
        let (events, sum) = (self.events, self.sum);
        self.rerun(events, self.has_late_writers)?;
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
    between processes, such as the environment or the order of a hash map. Send an event instead, take settings from \
    the scenario, and use ordered collections";

impl PastCall {
    /// The LP that it is made for, if any.
    pub fn lp<M: Model>(&self) -> Option<LpId> {
        match self.occasion {
            Occasion::Start(id) | Occasion::Finish(id, _) => Some(id),
            Occasion::Event(ref envelope) => {
                Some(postcard::from_bytes::<Envelope<M::Event>>(envelope).ok()?.to)
            }
            Occasion::Design | Occasion::Conclude(_) => None,
        }
    }

    fn describe<M: Model>(&self, model: &M) -> String {
        match self.occasion {
            Occasion::Design => "`seed` and `layout`".into(),
            Occasion::Start(id) => format!("the start of {}", show(|| model.name(id))),
            Occasion::Event(ref envelope) => {
                let Envelope::<M::Event> { key, to, event } =
                    postcard::from_bytes(envelope).expect("it has travelled before");
                show(|| format!("{event:?} at {}, of {}", model.name(to), key.time()))
            }
            Occasion::Finish(id, _) => format!("`finish` of {}", show(|| model.name(id))),
            Occasion::Conclude(_) => "`conclude`".into(),
        }
    }

    fn blame<M: Model>(&self, model: &M, fault: &str) -> Failure {
        let reason = |what| impossible!("{what} {fault}");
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
