//! Choosing between two ways of running rounds, by trying both.
//!
//! | for | read |
//! | --- | --- |
//! | when a way that has lost is tried again | `backoff`, which the window and long windows use too |
//! | timing two ways against each other | `contest` |
//! | whether one worker does a round alone | `sharing` |
//! | whether the blocks are cut as for one worker | `merging` |

mod backoff;
mod contest;
mod merging;
mod sharing;

pub(super) use backoff::Backoff;
pub(super) use merging::Merging;
pub(super) use sharing::{SOLO_ROUNDS, Sharing};
