//! What a block has last [found out](super::surveying) about its work.

use warpsim_model::LpId;

#[derive(Default)]
pub(super) struct Survey {
    /// Each of the block's segments, as its number of LPs and of events.
    pub segments: Vec<(u32, u32)>,
    /// The senders and the receivers of some that came from other segments, and the share of the work that such events are.
    pub sample: Vec<[LpId; 2]>,
    pub crossing: f64,
    /// How many surveys there have been, and the work that is left until the next.
    pub count: u32,
    pub countdown: u64,
}
