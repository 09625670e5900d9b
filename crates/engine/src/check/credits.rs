//! Checks that a handler can't tell whether its LP's next credits have been counted early, as they are in a parallel run.

use std::collections::BTreeMap;

use warpsim_model::kernel::{self, Call, Counter, Effects, Envelope, Key, Narrow, REACH, Refund};
use warpsim_model::{Impossible, LpId, Model, Output, impossible};

use super::behaviour::{Behaviour, save};
use crate::execution::Process;
use crate::panics::attempt;

/// So many of an LP's pending credits are counted early, which is more than a quantum is likely to hold.
const MOST_COUNTED: usize = 128;

pub(super) struct CreditCheck<M: Model> {
    pending: BTreeMap<(LpId, Key), Refund>,
    pub effects: Effects<M>,
}

impl<M: Model> CreditCheck<M> {
    /// For a model of so many LPs.
    pub fn new(lps: u32) -> Self {
        let mut effects = Effects::new(lps);
        effects.keeps_observations = true;
        Self { pending: BTreeMap::new(), effects }
    }

    /// Takes note of the credits among some events that have been sent.
    pub fn note<'a>(&mut self, sends: impl Iterator<Item = &'a Envelope<M::Event>>) {
        self.pending.extend(sends.filter_map(|sent| Some(((sent.to, sent.key), Refund::of(sent)?))));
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
        let (base, early) = (envelope.key.time(), &mut effects.quantum.early);
        let mut next =
            pending.range((to, envelope.key)..(to, Key::at(base.saturating_add(REACH)))).peekable();
        if next.peek().is_none() {
            return Ok(());
        }
        let mut lp: Process<M> = postcard::from_bytes(saved).expect("it has been loaded once already");
        early.clear();
        early.base = base;
        early.refunds.extend(next.take(MOST_COUNTED).map(|(_, refund)| refund));
        let (refunds, mut counter) = early.counter();
        let mut counted = Vec::new();
        for (nth, refund) in refunds.iter().enumerate() {
            // A parallel run may ask for a port any number of times.
            attempt(|| model.credits(&mut lp.state, refund.credit().port()).map(drop));
            counted.extend(count(model, &mut lp, (nth, refund), &mut counter).then_some((nth, *refund)));
        }
        effects.clear();
        let call = &mut Call { model, effects, output: &mut Output::default() };
        let found = Behaviour::of_hop(&mut lp, envelope, call)?;

        let recalled =
            Vec::from_iter(effects.quantum.early.recalled.drain(..).map(|refund| refund.key(base)));
        counted.retain(|(_, refund)| !recalled.contains(&refund.key(base)));
        let (_, mut counter) = effects.quantum.early.counter();
        let is_same = counted.iter().all(|(nth, refund)| count(model, plain, (*nth, refund), &mut counter))
            && (&found.verdict, found.effects) == (&expected.verdict, expected.effects)
            && found.state == save(plain)?;
        effects.quantum.early.clear();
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
fn count<M: Model>(
    model: &M,
    lp: &mut Process<M>,
    (nth, refund): (usize, &Refund),
    counter: &mut Counter,
) -> bool {
    let credit = refund.credit();
    attempt(|| Some(kernel::count_early(model.credits(&mut lp.state, credit.port())?, credit, nth, counter)))
        == Some(true)
}
