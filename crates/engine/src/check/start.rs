//! Checks that `start` depends only on the model and on its LP, since each worker starts only some of the LPs.

use warpsim_model::{Context, Counters, Effects, Impossible, Key, LpId, Model, impossible};

use super::{Behaviour, save};
use crate::execution::Process;
use crate::panics::catch;

/// Starts an LP twice more, and compares what that does with itself and with the LP that was `started` first.
pub(super) fn check_start<M: Model>(
    model: &M,
    id: LpId,
    started: &Process<M>,
    effects: &mut Effects<M>,
) -> Result<(), Impossible> {
    let mut start_again = || {
        effects.clear();
        let mut counters = Counters::new(model.seed(), id);
        let start = || model.start(&mut Context::new(id, Key::ZERO, &mut counters, effects));
        let state = catch("a second call of `start`", start)?;
        Behaviour::new(Ok(()), effects, &Process::<M> { counters, state })
    };
    let (second, third) = (start_again()?, start_again()?);
    if second != third || second.state != save(started)? {
        return Err(impossible!(
            "`start` did something else when it was called again. It must not change the model or take anything out \
             of it: clone what the LP needs"
        ));
    }
    Ok(())
}
