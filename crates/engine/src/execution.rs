//! Calling the model, as every engine does it. A panic is one more impossible state.
//!
//! An engine runs an event by [`Process::execute`], and by [`Process::handle`] alone only to coast forward.

use serde::{Deserialize, Serialize};
use warpsim_model::{
    Context, Counters, Effects, Envelope, Impossible, Key, LpId, Model, Output, Segment, Time, snapshot,
};

use crate::Diagnostic;
use crate::breadcrumb::Breadcrumb;
use crate::lookahead::Lookaheads;
use crate::panics::{catch, hook};

/// One LP's whole state.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
#[repr(C)]
pub(crate) struct Process<M: Model> {
    pub counters: Counters,
    pub state: M::Lp,
}

impl<M: Model> Process<M> {
    /// Builds an LP and tallies what it observes. What it sends is left in `effects`.
    pub fn start(
        model: &M,
        id: LpId,
        effects: &mut Effects<M>,
        output: &mut Output<M::Statistics>,
    ) -> Result<Self, Box<Diagnostic>> {
        let mut counters = Counters::new(model.seed(), id);
        let start = || model.start(&mut Context::new(id, Key::ZERO, &mut counters, effects));
        let started = Breadcrumb::around(Key::ZERO, id, || catch("`start`", start))
            .and_then(|state| tally(model, Key::ZERO, id, &effects.observations, output).map(|()| state));
        effects.observations.clear();
        match started {
            Ok(state) => Ok(Self { counters, state }),
            Err(reason) => {
                effects.clear();
                Err(Box::new(Diagnostic::of_start(model, id, &reason)))
            }
        }
    }

    /// Appends a snapshot of the LP to `bytes`.
    #[inline(always)]
    pub fn take_snapshot(&self, bytes: &mut Vec<u8>) {
        hook("a state's `Serialize`", || snapshot::take(self, bytes).expect("states must be serialisable"));
    }

    /// The LP of which `bytes` begin with a snapshot.
    #[inline]
    pub fn restore(bytes: &[u8]) -> Self {
        hook("a state's `Deserialize`", || {
            snapshot::restore(bytes).expect("a state must survive a trip through serde")
        })
    }

    /// Runs an event: its handler, and then [`check_and_tally`]. It returns when the first of its sends is due.
    ///
    /// `effects` may hold the sends of earlier events, and no observations. If the event fails, it adds no sends.
    #[inline(always)]
    pub fn execute(
        &mut self,
        model: &M,
        lookaheads: &Lookaheads,
        envelope: &Envelope<M::Event>,
        effects: &mut Effects<M>,
        output: &mut Output<M::Statistics>,
    ) -> Result<Time, Impossible> {
        let earlier = effects.sends.len();
        self.handle(model, envelope, effects)
            .and_then(|()| {
                check_and_tally(
                    model,
                    lookaheads,
                    envelope,
                    &effects.sends[earlier..],
                    &effects.observations,
                    output,
                )
            })
            .inspect_err(|_| effects.sends.truncate(earlier))
    }

    /// Runs the handler. If it fails, the state stays as the handler left it.
    #[inline(always)]
    pub fn handle(
        &mut self,
        model: &M,
        envelope: &Envelope<M::Event>,
        effects: &mut Effects<M>,
    ) -> Result<(), Impossible> {
        let mut cx = Context::new(envelope.to, envelope.key, &mut self.counters, effects);
        Breadcrumb::around(
            envelope.key,
            envelope.to,
            #[inline(always)]
            || {
                catch(
                    "the handler",
                    #[inline(always)]
                    || model.handle(&mut self.state, envelope.event, &mut cx),
                )?
            },
        )
    }
}

/// Holds what a handler has sent to the lookahead, and tallies what it has observed. A failure of either is
/// the event's.
#[inline(always)]
pub(crate) fn check_and_tally<M: Model>(
    model: &M,
    lookaheads: &Lookaheads,
    envelope: &Envelope<M::Event>,
    sends: &[Envelope<M::Event>],
    observations: &[M::Observation],
    output: &mut Output<M::Statistics>,
) -> Result<Time, Impossible> {
    let soonest = lookaheads.check(model, envelope, sends)?;
    tally(model, envelope.key, envelope.to, observations, output)?;
    Ok(soonest)
}

/// Adds the observations of `lp`'s event at `key` to `output`.
///
/// Statistics can't be read here, so whether this fails depends on the observations alone. An engine that
/// speculates finds out ahead of time, by tallying into an output that it throws away.
#[inline(always)]
fn tally<M: Model>(
    model: &M,
    key: Key,
    lp: LpId,
    observations: &[M::Observation],
    output: &mut Output<M::Statistics>,
) -> Result<(), Impossible> {
    if observations.is_empty() { Ok(()) } else { tally_some(model, key, lp, observations, output) }
}

#[inline(never)]
fn tally_some<M: Model>(
    model: &M,
    key: Key,
    lp: LpId,
    observations: &[M::Observation],
    output: &mut Output<M::Statistics>,
) -> Result<(), Impossible> {
    Breadcrumb::around(key, lp, || tally_marked(model, observations, output))
}

/// The same for a caller that has left the event's breadcrumb.
#[inline(always)]
pub(crate) fn tally_marked<M: Model>(
    model: &M,
    observations: &[M::Observation],
    output: &mut Output<M::Statistics>,
) -> Result<(), Impossible> {
    catch("`tally`", || observations.iter().for_each(|&observation| model.tally(observation, output)))
}

/// How many LPs a layout has.
pub fn count_lps(layout: &[Segment]) -> u32 {
    let lps: u64 = layout.iter().map(|segment| u64::from(segment.lps)).sum();
    assert!(lps <= LpId::LIMIT.into(), "a model may have {} LPs at most", LpId::LIMIT);
    lps as u32
}
