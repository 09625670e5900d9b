//! Where a worker lies in the model, and the lookahead at its borders, on which safety rests.

use std::hint::select_unpredictable as select;
use std::ops::Range;

use warpsim_model::{Envelope, Impossible, LpId, Model, Time};

use crate::execution::too_fast;

pub(super) struct Reach {
    /// The LPs of the worker, and of its host.
    pub worker: Range<u32>,
    pub host: Range<u32>,
    /// The lookahead between the host's blocks, and between hosts.
    pub near: Time,
    pub far: Time,
}

impl Reach {
    /// An LP's position among this worker's.
    #[inline]
    pub fn index(&self, lp: LpId) -> usize {
        (lp.0 - self.worker.start) as usize
    }

    /// Holds what an event in `block` has sent to the lookahead, and returns when the first of that is due.
    #[inline(always)]
    pub fn vet<M: Model>(
        &self,
        model: &M,
        block: &Range<u32>,
        cause: &Envelope<M::Event>,
        sends: &[Envelope<M::Event>],
    ) -> Result<Time, Impossible> {
        let mut soonest = Time::MAX;
        for sent in sends {
            let beyond = select(holds(&self.host, sent.to), self.near, self.far);
            let lookahead = select(holds(block, sent.to), Time::ZERO, beyond);
            let delay = sent.key.time() - cause.key.time();
            if delay < lookahead {
                return Err(too_fast(model, sent, delay, lookahead));
            }
            soonest = soonest.min(sent.key.time());
        }
        Ok(soonest)
    }
}

/// Whether `lp` is among `lps`, by one comparison and so with no branch.
#[inline(always)]
pub(super) fn holds(lps: &Range<u32>, lp: LpId) -> bool {
    lp.0.wrapping_sub(lps.start) < lps.end.wrapping_sub(lps.start)
}
