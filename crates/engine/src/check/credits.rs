//! Checks that a handler can't tell whether its LP's next credits have been counted early, as they are in a parallel run.

use std::collections::BTreeMap;

use warpsim_model::kernel::{self, Call, EarlyCredits, Effects, Envelope, Key};
use warpsim_model::{Credit, Event, Impossible, LpId, Model, Output, impossible};

use super::behaviour::{Behaviour, save};
use crate::execution::Process;
use crate::panics::attempt;

/// So many of an LP's pending credits are counted early, which is more than a quantum is likely to hold.
const MOST_COUNTED: usize = 128;

pub(super) struct CreditCheck<M: Model> {
    pending: BTreeMap<(LpId, Key), Credit>,
    effects: Effects<M>,
}

impl<M: Model> CreditCheck<M> {
    /// For a model of so many LPs.
    pub fn new(lps: u32) -> Self {
        let mut effects = Effects::new(lps);
        (effects.keeps_observations, effects.quantum.early.first_mark) = (true, 1);
        Self { pending: BTreeMap::new(), effects }
    }

    /// Takes note of the credits among some events that have been sent.
    pub fn note<'a>(&mut self, sends: impl Iterator<Item = &'a Envelope<M::Event>>) {
        self.pending.extend(sends.filter_map(|sent| Some(((sent.to, sent.key), sent.event.as_credit()?))));
    }

    /// Runs an event on the `saved` LP with its next credits counted. That must come to the same as to count them
    /// afterwards in `plain`, which is a copy of the LP that has run the event and behaved as `expected`.
    pub fn check(
        &mut self,
        model: &M,
        (envelope, saved): (&Envelope<M::Event>, &[u8]),
        (plain, expected): (&mut Process<M>, &Behaviour),
    ) -> Result<(), Impossible> {
        let (Self { pending, effects }, to) = (self, envelope.to);
        pending.remove(&(to, envelope.key));
        let mut next = pending.range((to, envelope.key)..=(to, Key::MAX)).take(MOST_COUNTED).peekable();
        if next.peek().is_none() {
            return Ok(());
        }
        let mut lp: Process<M> = postcard::from_bytes(saved).expect("it has been loaded once already");
        effects.clear();
        effects.quantum.early.clear();
        let EarlyCredits { credits, previous, first_mark, .. } = &mut effects.quantum.early;
        for (&(_, key), &credit) in next {
            // A parallel run may ask for a port any number of times.
            attempt(|| model.credits(&mut lp.state, credit.port()).map(drop));
            if let Some(mark) = count(model, &mut lp, credit, *first_mark + credits.len() as u64) {
                credits.push(Envelope { key, to, event: credit });
                previous.push(mark);
            }
        }
        let call = &mut Call { model, effects, output: &mut Output::default() };
        let found = Behaviour::of_event(&mut lp, envelope, call)?;

        let EarlyCredits { credits, recalled, .. } = &mut effects.quantum.early;
        let recalled = Vec::from_iter(recalled.drain(..).map(|credit| credit.key));
        let mut counted = credits.iter().filter(|credit| !recalled.contains(&credit.key));
        let is_same = counted.all(|credit| count(model, plain, credit.event, 0).is_some())
            && (&found.verdict, found.effects) == (&expected.verdict, expected.effects)
            && found.state == save(plain)?;
        is_same.then_some(()).ok_or_else(|| {
            impossible!(
                "the handler did something else when the LP's next credits were counted early, as they are in a \
                 parallel run. `Model::credits` must always give the same place and change nothing, and a handler \
                 must not replace, move or print a `Credits`"
            )
        })
    }
}

/// See [`kernel::count_early`].
fn count<M: Model>(model: &M, lp: &mut Process<M>, credit: Credit, mark: u64) -> Option<u64> {
    attempt(|| kernel::count_early(model.credits(&mut lp.state, credit.port())?, credit, mark))
}
