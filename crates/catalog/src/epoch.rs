//! The name of an epoch: a stretch of a run in which the same hosts do the same work.

use serde::{Deserialize, Serialize};

/// Names an epoch. It is random, so it is unique even among hosts that can't reach each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EpochId(pub u64);
