//! The right to prune in a shared store.
//!
//! A disk may be a clone, whose original still needs what the two have in common, and nothing on it tells which it is. So that
//! right is kept only in memory. It passes from plan to plan, and ends with the last host that has been in one.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use warpsim_catalog::{CheckpointId, EpochId, Inventory};
use warpsim_model::Time;

/// What one start of a run may prune in a shared store: for some epochs, the checkpoints before a time. Those are all that the start has
/// written itself, and any that the one which it resumed from had superseded.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Token(BTreeMap<EpochId, Time>);

impl Token {
    /// That of a new epoch, given its members' last epochs and tokens. It drops those of which the store has nothing left.
    pub(crate) fn renewed<'t>(
        epoch: EpochId,
        origin: Option<CheckpointId>,
        stop: Option<Time>,
        earlier: impl Iterator<Item = &'t (EpochId, Self)>,
        store: &Inventory,
    ) -> Self {
        let stored = &BTreeSet::from_iter(store.files.iter().map(|file| file.checkpoint.epoch));
        // The last epoch may still be writing.
        let inherited = earlier.flat_map(|(last, token)| {
            token.0.iter().filter(move |(epoch, _)| *epoch == last || stored.contains(epoch))
        });
        let mut all = Vec::from_iter(inherited.map(|(&epoch, &before)| (epoch, before)));
        all.push((epoch, Time::MAX));
        all.extend(origin.map(|origin| (origin.epoch, origin.time)));
        // A run that stops where it begins leaves a checkpoint that is as good as any other of that time.
        if origin.is_some_and(|origin| stop == Some(origin.time)) {
            let equals = store.files.iter().map(|file| file.checkpoint).filter(|it| Some(it.time) == stop);
            all.extend(equals.map(|it| (it.epoch, it.time.saturating_add(Time(1)))));
        }
        all.sort_unstable();
        Self(all.into_iter().collect())
    }

    /// Whether the start may remove the checkpoint, once it has no use for it.
    pub fn covers(&self, checkpoint: CheckpointId) -> bool {
        self.0.get(&checkpoint.epoch).is_some_and(|&before| checkpoint.time < before)
    }
}
