//! Checks that `start` depends only on the model and on its LP, since each worker starts only some of the LPs.

use warpsim_model::kernel::{self, Call, Counters, Key};
use warpsim_model::{FastPaths, Impossible, LpId, Model, impossible};

use super::behaviour::{Behaviour, save};
use super::travel::check_send;
use crate::execution::Process;
use crate::lookahead::Lookaheads;
use crate::panics::{catch, hook};

/// Starts an LP again, with the model and with its twin, and compares the two with each other and with the LP that
/// was `started` first. What the last call did is left in the effects.
pub(super) fn check_start<M: Model>(
    id: LpId,
    started: &Process<M>,
    lookaheads: &Lookaheads,
    (call, twin): (&mut Call<M>, &M),
) -> Result<(), Impossible> {
    let model = call.model;
    let mut start_again = |model: &M| {
        call.effects.clear();
        let call = &mut Call { model, effects: call.effects, output: call.output };
        let mut counters = Counters::new(model.seed(), id, *lookaheads.neighbours_of(id));
        let start = || model.start(&mut kernel::context(call, id, Key::ZERO, &mut counters));
        let state = catch("a second call of `start`", start)?;
        Behaviour::new(Ok(()), call.effects, &Process::<M> { counters, state })
    };
    let (second, third) = (start_again(model)?, start_again(twin)?);
    if second != third || second.state != save(started)? {
        return Err(impossible!(
            "`start` did something else when it was called again. It must not change the model or take anything out \
             of it: clone what the LP needs. Nor may it depend on the order of a hash map"
        ));
    }
    call_hints(model, &started.state);
    call.effects.sends.iter().try_for_each(check_send)
}

/// Only the parallel engine needs this, so a panic in it would show nowhere else.
pub(super) fn call_hints<M: Model>(model: &M, state: &M::Lp) {
    hook("`warm_up`", || model.fast_paths().warm_up(state));
}
