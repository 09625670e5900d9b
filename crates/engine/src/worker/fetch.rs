//! Getting LPs into the cache before their safe events run. A block has left it since its last turn.

use warpsim_model::{Envelope, LpId, Model, prefetch_one, warm};

use super::{Lp, Worker};

/// With this many events for each LP in a turn, it is cheaper to stream the whole block in.
const BUSY: usize = 8;
/// A block whose LPs take more bytes than this would push itself out of the cache.
const ROOM: usize = 512 << 10;
/// How many events ahead to fetch what an LP points to. The LP itself is fetched twice as far ahead.
const AHEAD: usize = 4;

/// How the LPs of the block being swept are fetched.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Fetching {
    #[default]
    Undecided,
    AllAtOnce,
    EventByEvent,
}

/// Fetches for the events that are a few places away among those `later`, whose earliest is last.
#[inline(always)]
pub(super) fn fetch_ahead<'l, M: Model>(
    model: &M,
    later: &[Envelope<M::Event>],
    lp: impl Fn(LpId) -> &'l Lp<M>,
) {
    let ahead = |places: usize| later.get(later.len().wrapping_sub(places));
    if let Some(far) = ahead(2 * AHEAD) {
        prefetch_one(lp(far.to));
    }
    if let Some(near) = ahead(AHEAD) {
        model.anticipate(&lp(near.to).process.state, &near.event);
    }
}

impl<M: Model> Worker<'_, M> {
    #[inline(never)]
    pub(super) fn begin_turn(&mut self, block: usize) -> Fetching {
        let block = &mut self.blocks[block];
        let is_busy = std::mem::take(&mut block.turn_events) >= BUSY * block.lps.len();
        if !is_busy || block.lps.len() * size_of::<Lp<M>>() > ROOM {
            return Fetching::EventByEvent;
        }
        let lps = &self.lps[self.reach.index(LpId(block.lps.start))..][..block.lps.len()];
        // The reads pace the model's prefetches, which would be dropped if they all came at once.
        warm(&lps[..AHEAD.min(lps.len())]);
        for (place, lp) in lps.iter().enumerate() {
            warm(lps.get(place + AHEAD..=place + AHEAD).unwrap_or_default());
            self.model.prefetch(&lp.process.state);
        }
        Fetching::AllAtOnce
    }
}
