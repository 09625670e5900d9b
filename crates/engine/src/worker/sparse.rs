//! Solo rounds in which only the few blocks that have anything to do get a turn.
//!
//! Thin traffic takes millions of rounds of an event or two, and claiming every idle block would be most of their cost.

use warpsim_model::Model;

use super::coordinator::Coordinator;
use super::pool::Task;
use crate::gvt::Report;
use crate::round::mode::Mode;
use crate::round::plan::RoundOutput;
use crate::round::scheduler::{Closing, Participant};

/// A round with more blocks than this may be the start of a burst, and so must stay fit to be shared.
const MOST_BLOCKS: usize = 8;

/// For the closer of a lone host's round: opens the next as a sparse one, unless too many blocks have work in it.
/// Returns whether it did.
pub(super) fn open<M: Model>(participant: &mut Participant<Coordinator, Task<M>, RoundOutput<M>>) -> bool {
    let Closing { control: Coordinator { plan, balancer, .. }, mut tasks, outputs } =
        participant.closing().expect("it closed the last round");
    if !matches!(plan.mode, Mode::Plain(_)) || plan.verdict.is_some() || plan.runs_ahead() {
        return false;
    }
    let (mut chosen, mut count, mut idle) =
        ([0; MOST_BLOCKS], 0, Report { last_real: plan.last_real, ..Report::EMPTY });
    for task in balancer.parts.iter().filter_map(|part| part.task) {
        let block = tasks.get(task).block();
        if block.is_idle(plan) && plan.mail_for(task, &outputs).next().is_none() {
            block.report(0, plan, &mut idle);
        } else if count < MOST_BLOCKS {
            (chosen[count], count) = (task, count + 1);
        } else {
            return false;
        }
    }
    participant.open_sparse(&chosen[..count]);
    participant.access().expect("it has the round to itself").output.report = idle;
    true
}
