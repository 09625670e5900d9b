//! Checks that `start` depends only on the model and on its LP, since each worker starts only some of the LPs.

use warpsim_model::kernel::{self, Call, Counters, Key};
use warpsim_model::{Impossible, LpId, Model, impossible};

use super::behaviour::{Behaviour, save};
use super::travel::travel;
use crate::execution::Process;
use crate::lookahead::Lookaheads;
use crate::panics::catch;

/// Starts an LP twice more, and compares what that does with itself and with the LP that was `started` first.
/// What the last call did is left in the effects.
pub(super) fn check_start<M: Model>(
    id: LpId,
    started: &Process<M>,
    lookaheads: &Lookaheads,
    call: &mut Call<M>,
) -> Result<(), Impossible> {
    let mut start_again = || {
        call.effects.clear();
        let (model, mut counters) =
            (call.model, Counters::new(call.model.seed(), id, *lookaheads.neighbours_of(id)));
        let start = || model.start(&mut kernel::context(call, id, Key::ZERO, &mut counters));
        let state = catch("a second call of `start`", start)?;
        Behaviour::new(Ok(()), call.effects, &Process::<M> { counters, state })
    };
    let (second, third) = (start_again()?, start_again()?);
    if second != third || second.state != save(started)? {
        return Err(impossible!(
            "`start` did something else when it was called again. It must not change the model or take anything out \
             of it: clone what the LP needs"
        ));
    }
    call.effects.sends.iter().try_for_each(|sent| travel(sent.event).map(drop))
}
