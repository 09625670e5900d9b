//! What every turn on a host may read, and no round changes.

use super::options::Tuning;
use crate::lookahead::Lookaheads;

pub(crate) struct Setup {
    /// How many LPs the model has.
    pub all_lps: u32,
    /// How many workers the run has, on all hosts.
    pub all_workers: usize,
    pub lookaheads: Lookaheads,
    pub tuning: Tuning,
    /// See [`Options::is_cautious`](super::options::Options::is_cautious).
    pub is_cautious: bool,
    /// Whether a block's LPs are likely to have left the cache when its turn comes.
    pub outgrows_cache: bool,
}
