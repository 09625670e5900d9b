//! What every turn on a host may read, and no round changes.

use super::options::Tuning;
use super::routes::Routes;
use crate::lookahead::Lookaheads;

pub(crate) struct Setup {
    pub routes: Routes,
    pub lookaheads: Lookaheads,
    pub tuning: Tuning,
    /// Whether a block's LPs are likely to have left the cache when its turn comes.
    pub outgrows_cache: bool,
}
