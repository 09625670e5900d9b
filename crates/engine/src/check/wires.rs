//! Checks what is sent over [wires](warpsim_model::Wires), and that a [hop](warpsim_model::FastPaths::hop) does what the handler does.

use std::collections::HashSet;

use warpsim_model::kernel::{Arrival, Call, Envelope, Key, Narrow, SWITCHES, stage_of};
use warpsim_model::{Impossible, Model, ensure};

use super::behaviour::{Behaviour, reload};
use crate::panics::hook;

/// The keys of the events that are on links.
#[derive(Default)]
pub(super) struct OnLinks {
    keys: HashSet<Key>,
    /// Whether there has ever been one.
    pub are_used: bool,
}

impl OnLinks {
    /// Takes note of what has been sent, by an event that is no longer pending or else by `start`.
    pub fn note<'a, M: Model>(
        &mut self,
        model: &M,
        cause: Option<&Envelope<M::Event>>,
        sends: impl Iterator<Item = &'a Envelope<M::Event>>,
    ) -> Result<(), Impossible> {
        cause.map(|cause| self.keys.remove(&cause.key));
        for Envelope { key, event, .. } in sends.filter(|sent| sent.key.is_on_link()) {
            self.are_used = true;
            ensure!(
                self.keys.insert(*key),
                "{event:?} comes to its port at the same time as another packet, or as a credit with the same number"
            );
            let sender = hook("`far_end`", || key.sender(model));
            ensure!(
                cause.is_none_or(|cause| cause.to == sender),
                "{event:?} was sent to a port for which `Model::far_end` gives another sender"
            );
        }
        Ok(())
    }
}

/// A hop must behave as the handler did on the `saved` LP, which is as `expected`.
pub(super) fn check_hop<M: Model>(
    (envelope, saved): (&Envelope<M::Event>, &[u8]),
    call: &mut Call<M>,
    expected: &Behaviour,
) -> Result<(), Impossible> {
    let stage = || hook("`is_switch`", || stage_of(call.model, envelope.to));
    if Arrival::of(envelope).is_none() || stage() != SWITCHES {
        return Ok(());
    }
    let mut lp = reload::<M>(saved)?;
    call.effects.clear();
    ensure!(
        Behaviour::of_hop(&mut lp, envelope, call)? == *expected,
        "`FastPaths::hop` must do just what the handler does, or else change nothing and return false"
    );
    Ok(())
}
