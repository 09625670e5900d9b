//! Running a replay up to a time.

use miette::miette;
use warpsim_engine::sequential::Pause;
use warpsim_engine::{Diagnostic, check};
use warpsim_model::Time;
use warpsim_model::kernel::Rows;
use warpsim_runtime::{Progress, Replay};

use crate::failure::Failure;
use crate::sequential;

/// Replays the events before `until`. Returns the impossible state that it meets, if any.
pub(super) fn advance(
    replay: &mut dyn Replay,
    until: Time,
    mut on_pause: impl FnMut(Rows, Option<Progress>) -> Result<(), Failure>,
) -> Result<Option<Box<Diagnostic>>, Failure> {
    loop {
        let (pause, events) = (replay.run(until, sequential::EVENTS_PER_UPDATE), replay.totals().events());
        let progress = match pause {
            Ok(Pause::BudgetSpent(time)) => {
                Some(Progress { time, committed: events, processed: events, rolled_back: 0 })
            }
            _ => None,
        };
        on_pause(replay.take_rows(), progress)?;
        match pause {
            Ok(Pause::BudgetSpent(_)) => {}
            Ok(Pause::Reached | Pause::Ended) => return Ok(None),
            Err(check::Failure::Impossible(bug) | check::Failure::Handler(bug)) => return Ok(Some(bug)),
            Err(check::Failure::Hook(panic)) => return Err(Failure::Other(miette!("{panic}"))),
            Err(check::Failure::Witness(_)) => unreachable!("only the check mode has a witness"),
        }
    }
}
