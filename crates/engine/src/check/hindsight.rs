//! Runs events once more, after others have happened. A flag that one LP raises in the model or in a `static`, and that
//! others read, is the same in two calls in a row, but not in two workers.

use std::collections::BTreeMap;

use warpsim_model::kernel::{Call, Effects, Envelope};
use warpsim_model::{Impossible, Model, Output, ensure};

use super::behaviour::{Behaviour, reload};
use crate::current_event::CurrentEvent;
use crate::diagnostic::show;

/// So many events in a row wait equally long.
const IN_A_ROW: u64 = 16;
/// After the first so many rows, only one in so many is kept, to save time.
const ONE_ROW_IN: u64 = 16;

/// Of the events that are kept, half wait briefly, a quarter twice as long, and so on. So some span any change, however
/// seldom it comes, and yet few states are held.
pub(super) struct Hindsight<M: Model> {
    waiting: BTreeMap<(u32, u64), PastEvent<M>>,
    effects: Effects<M>,
}

struct PastEvent<M: Model> {
    envelope: Envelope<M::Event>,
    /// Its LP, as it found it.
    saved: Vec<u8>,
    /// The [fingerprint](Behaviour::fingerprint) of what it did.
    behaviour: u64,
}

impl<M: Model> Hindsight<M> {
    /// For a model of so many LPs.
    pub fn new(lps: u32) -> Self {
        let mut effects = Effects::new(lps);
        effects.keeps_observations = true;
        Self { waiting: BTreeMap::new(), effects }
    }

    /// May keep the run's `nth` event, and then repeats the one whose place it takes.
    pub fn note(
        &mut self,
        model: &M,
        (nth, &envelope): (u64, &Envelope<M::Event>),
        saved: Vec<u8>,
        behaviour: &Behaviour,
    ) -> Result<(), Impossible> {
        let row = nth / IN_A_ROW;
        if row > ONE_ROW_IN && !row.is_multiple_of(ONE_ROW_IN) {
            return Ok(());
        }
        let event = PastEvent { envelope, saved, behaviour: behaviour.fingerprint() };
        let earlier = self.waiting.insert((row.trailing_zeros(), nth % IN_A_ROW), event);
        earlier.map_or(Ok(()), |earlier| earlier.repeat(model, &mut self.effects))
    }

    /// Repeats all that still wait.
    pub fn repeat_all(&mut self, model: &M) -> Result<(), Impossible> {
        self.waiting.values().try_for_each(|event| event.repeat(model, &mut self.effects))
    }
}

impl<M: Model> PastEvent<M> {
    fn repeat(&self, model: &M, effects: &mut Effects<M>) -> Result<(), Impossible> {
        let Envelope { key, to, event } = self.envelope;
        effects.clear();
        let call = &mut Call { model, effects, output: &mut Output::default() };
        let again = CurrentEvent::around(key, to, || {
            Behaviour::of_event(&mut reload(&self.saved)?, &self.envelope, call)
        })?;
        ensure!(
            again.fingerprint() == self.behaviour,
            "the handler of {} does something else with {event:?}, of {}, now that later events have happened. It \
             reads something that changes outside its LP, in the model or a `static`: send an event instead",
            show(|| model.name(to)),
            key.time()
        );
        Ok(())
    }
}
