//! Checks the three rules of [`Model::can_defer`].
//!
//! A sequential run defers nothing. So beside each LP this keeps a *lagging* copy, from which passive events are
//! held back for as long as the rules allow. Every other event runs on both, and must do the same.

use std::collections::BTreeMap;

use warpsim_model::{
    Context, Deferred, Effects, Envelope, Event, Hints, Impossible, Key, LpId, Model, impossible,
};

use super::{Behaviour, reload, save};
use crate::execution::{Process, count_lps};
use crate::panics::catch;

/// A copy that lags by so many events is brought up to date, to keep the check's time linear.
const MOST_DEFERRED: usize = 64;

pub(super) struct DeferralCheck<'m, M: Model> {
    model: &'m M,
    /// The passive events that have been sent and are yet to happen.
    pending: BTreeMap<(LpId, Key), u32>,
    /// The copies that lag, each with the events that it has been denied.
    lagging: BTreeMap<LpId, (Process<M>, Vec<Envelope<u32>>)>,
    effects: Effects<M>,
}

impl<'m, M: Model> DeferralCheck<'m, M> {
    pub fn new(model: &'m M) -> Self {
        let effects = Effects::new(count_lps(&model.layout()));
        Self { model, pending: BTreeMap::new(), lagging: BTreeMap::new(), effects }
    }

    /// Checks an event that found its LP as in `before`, did as in `exact`, and sent `sends`.
    pub fn check(
        &mut self,
        before: &[u8],
        envelope: &Envelope<M::Event>,
        exact: &Behaviour,
        sends: &[Envelope<M::Event>],
    ) -> Result<(), Impossible> {
        self.pending.remove(&(envelope.to, envelope.key));
        let mut lp = reload(before)?;
        match envelope.event.to_passive() {
            Some(word) if self.can_defer(&lp, word)? => {
                self.defer(reload(before)?, envelope.map(|_| word), exact)?
            }
            _ => self.run_on_lagging_copy(envelope, exact)?,
        }
        // The engine may also have deferred nothing yet.
        _ = self.run(&mut lp, envelope, &mut Vec::new())?;
        self.pending
            .extend(sends.iter().filter_map(|sent| Some(((sent.to, sent.key), sent.event.to_passive()?))));
        Ok(())
    }

    /// The first rule: the handler of an event that can be deferred does just what `absorb` does.
    fn defer(&mut self, lp: Process<M>, passive: Envelope<u32>, exact: &Behaviour) -> Result<(), Impossible> {
        let absorbed = self.with_absorbed(&lp, &[passive])?;
        self.effects.clear();
        if Behaviour::new(Ok(()), &self.effects, &absorbed)? != *exact {
            return Err(impossible!(
                "`can_defer` says that this event may be deferred, but its handler does not do just what `absorb` \
                 does (which left {:?})",
                absorbed.state
            ));
        }
        // The engine asks about a whole batch of events before it absorbs any of them.
        for (_, &word) in self.pending.range((passive.to, Key::ZERO)..=(passive.to, Key::MAX)) {
            if self.can_defer(&lp, word)? && !self.can_defer(&absorbed, word)? {
                return Err(impossible!(
                    "`can_defer` says that this event may be deferred, but once it is absorbed, {:?} may not be. \
                     Make an event that counts towards a threshold an ordinary one",
                    M::Event::from_passive(word)
                ));
            }
        }
        let (_, deferred) = self.lagging.entry(passive.to).or_insert((lp, Vec::new()));
        deferred.push(passive);
        if deferred.len() > MOST_DEFERRED {
            self.lagging.remove(&passive.to);
        }
        Ok(())
    }

    /// The second rule: no handler's course depends on whether events have been deferred.
    fn run_on_lagging_copy(
        &mut self,
        envelope: &Envelope<M::Event>,
        exact: &Behaviour,
    ) -> Result<(), Impossible> {
        let Some((mut lp, mut deferred)) = self.lagging.remove(&envelope.to) else { return Ok(()) };
        let (count, verdict) = (deferred.len(), self.run(&mut lp, envelope, &mut deferred)?);
        let absorbed = self.with_absorbed(&lp, &deferred)?;
        if Behaviour::new(verdict, &self.effects, &absorbed)? != *exact {
            return Err(impossible!(
                "the handler did something else when {count} earlier passive events were deferred: it needs to call \
                 `catch_up` sooner, or `absorb` depends on their order (the other run left {:?})",
                absorbed.state
            ));
        }
        if !deferred.is_empty() {
            self.lagging.insert(envelope.to, (lp, deferred));
        }
        Ok(())
    }

    /// Runs a handler as the engine does when it holds back `deferred`, and leaves there what it did not catch up on.
    ///
    /// The third rule: only a handler that has caught up makes an event one that can't be deferred.
    fn run(
        &mut self,
        lp: &mut Process<M>,
        envelope: &Envelope<M::Event>,
        deferred: &mut Vec<Envelope<u32>>,
    ) -> Result<Result<(), Impossible>, Impossible> {
        let pending = self.pending.range((envelope.to, Key::ZERO)..=(envelope.to, Key::MAX));
        let mut deferrable = Vec::new();
        for (_, &word) in pending {
            deferrable.extend(self.can_defer(lp, word)?.then_some(word));
        }
        self.effects.clear();
        self.effects.fast_path.deferred = linked(deferred, envelope);
        let hints = Hints { deferred: 0, ..Hints::NONE };
        let mut cx =
            Context::with_hints(envelope.to, envelope.key, &mut lp.counters, &hints, &mut self.effects);
        let handle = || match self.model.shortcut(&mut lp.state, &envelope.event, &mut cx) {
            true => Ok(()),
            false => self.model.handle(&mut lp.state, envelope.event, &mut cx),
        };
        let verdict = catch("the handler", handle).flatten();
        if std::mem::take(&mut self.effects.fast_path.has_caught_up) {
            deferred.clear();
        } else if verdict.is_ok() {
            for word in deferrable {
                if !self.can_defer(lp, word)? {
                    return Err(impossible!(
                        "the handler did not call `catch_up`, and yet {:?}, which is on its way, can no longer be deferred",
                        M::Event::from_passive(word)
                    ));
                }
            }
        }
        Ok(verdict)
    }

    fn can_defer(&self, lp: &Process<M>, word: u32) -> Result<bool, Impossible> {
        catch("`can_defer`", || self.model.can_defer(&lp.state, word))
    }

    /// A copy of `lp` that has absorbed these events. The engine keeps no order, so this takes the last first.
    fn with_absorbed(&self, lp: &Process<M>, deferred: &[Envelope<u32>]) -> Result<Process<M>, Impossible> {
        let mut copy = reload(&save(lp)?)?;
        let absorb = |passive: &Envelope<u32>| self.model.absorb(&mut copy.state, passive.event);
        catch("`absorb`", || deferred.iter().rev().for_each(absorb))?;
        Ok(copy)
    }
}

/// The engine's list of `deferred`. It begins with an entry that is taken, so that it is never empty, and
/// a call of `catch_up` always shows.
fn linked<E: Event>(deferred: &[Envelope<u32>], beside: &Envelope<E>) -> Deferred {
    let events = Vec::from_iter([beside.map(|_| 0)].into_iter().chain(deferred.iter().rev().copied()));
    let mut links = Vec::from_iter(1..=events.len() as u32);
    links[0] += Deferred::TAKEN;
    Deferred { events, links }
}
