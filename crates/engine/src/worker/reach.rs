//! Where a worker lies in the model.

use std::ops::Range;

use warpsim_model::LpId;

pub(super) struct Reach {
    /// The LPs of the worker.
    pub worker: Range<u32>,
}

impl Reach {
    /// An LP's position among this worker's.
    #[inline]
    pub fn index(&self, lp: LpId) -> usize {
        (lp.0 - self.worker.start) as usize
    }
}
