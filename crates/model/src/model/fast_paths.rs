//! What a model may add to run faster. None of it can change a result.

use crate::{Advance, Hops, LpId, Model};

/// Shortcuts and hints for the engines, which a model offers by [`Model::fast_paths`]. A model is whole without them, and
/// `--check-handlers` holds each to its plain handler.
pub trait FastPaths<M: Model> {
    /// Gives `hops` a function that takes a [packet](crate::Wires::send_packet) at a [switch](Model::is_switch),
    /// and does just what the handler would. Where that takes more than it is given, it changes nothing and returns false.
    #[inline]
    fn hop(&self, _hops: impl Hops<M>) {}

    /// What [advances](Advance) its LPs through many packets at a time, in place of hops. The engine asks for
    /// a new one for each stretch of time.
    #[inline]
    fn advancer(&self) -> Option<impl Advance<M>> {
        None::<std::convert::Infallible>
    }

    /// [Prefetches](crate::prefetch_at) the parts of an LP that `event` will touch, if the LP is no
    /// [switch](Model::is_switch). The LP is not yet in the cache, so this should not read it.
    #[inline(always)]
    fn fetch_for(&self, lp: &M::Lp, _event: &M::Event) {
        crate::prefetch_one(lp);
    }

    /// [Prefetches](crate::prefetch) what `event` will touch on the heap. It is a few events away,
    /// so the LP may not be ready for it yet, and this must not panic then.
    #[inline]
    fn anticipate(&self, _lp: &M::Lp, _event: &M::Event) {}

    /// [Touches](crate::touch) all that an LP uses often. It is called in place of
    /// [`Self::anticipate`] if a block's [switches](Model::is_switch), or its other LPs, are about to have many events each.
    #[inline]
    fn warm_up(&self, _lp: &M::Lp) {}

    /// Pairs of LPs whose segments are expected to send each other most of the events, if that can be told
    /// without running. A segment that is busy by itself is paired with itself. Hosts try to keep each pair together.
    fn expected_flows(&self) -> Vec<[LpId; 2]> {
        Vec::new()
    }
}

/// None at all.
impl<M: Model> FastPaths<M> for () {}
