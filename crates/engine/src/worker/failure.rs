//! The failures that end an epoch, and which of them may be no fault of the model's or of the machine's.

use warpsim_model::Model;

use super::coordinator::Coordinator;
use super::pool::{Pool, Task};
use crate::Malformed;
use crate::block::FastPathFailure;
use crate::block::shard::Damaged;
use crate::panics::is_panic_in_doubt;
use crate::round::options::{Optimism, Options};
use crate::round::plan::RoundOutput;
use crate::round::scheduler::{Access, Participant};

/// A corrupt frame or checkpoint, or a fast path or a guess that has failed. The epoch can't go on.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum BadInput {
    #[error("another host sent {0}")]
    Frame(#[from] Malformed),
    #[error(transparent)]
    Checkpoint(#[from] Damaged),
    #[error(transparent)]
    FastPath(#[from] FastPathFailure),
}

impl BadInput {
    /// The failure that it stands for, if a cautious run may not meet it.
    pub fn in_doubt(&self, options: &Options) -> Option<FastPathFailure> {
        match *self {
            Self::FastPath(failure) => Some(failure),
            // A wrong guess may have sent an event that is due too early.
            Self::Frame(Malformed::Time(key)) if options.optimism != Optimism::None => {
                Some(FastPathFailure(key.time()))
            }
            // Or one that can't be decoded. So may a fast path, which can send packets without decoding them.
            Self::Frame(Malformed::Event(key)) if !options.is_cautious => Some(FastPathFailure(key.time())),
            _ => None,
        }
    }
}

/// The failure that stands for the panic that has just been caught, if the reference may not meet that.
#[cold]
pub(super) fn doubt_panic<M: Model>(
    pool: &Pool<M>,
    participant: &mut Participant<Coordinator, Task<M>, RoundOutput<M>>,
) -> Option<FastPathFailure> {
    let may_guess = pool.options.optimism != Optimism::None;
    let (guess, horizon) = match participant.access() {
        Some(Access { control: Coordinator { plan, .. }, task: Some(Task::Block(block)), .. }) => {
            (block.latest_guess(plan), plan.horizon)
        }
        // Mail for other hosts may be anybody's guess.
        Some(Access { control: Coordinator { plan, .. }, .. }) => {
            (Some(plan.horizon.time()).filter(|_| !pool.links.is_empty()), plan.horizon)
        }
        None => (None, participant.closing()?.control.plan.horizon),
    };
    (!pool.setup.is_cautious && is_panic_in_doubt(may_guess && guess.is_some()))
        .then(|| FastPathFailure(guess.unwrap_or(horizon.time())))
}
