//! Getting LPs into the cache just before their events run.

use std::borrow::Borrow;

use warpsim_model::{Envelope, Model, prefetch_one};

use crate::execution::Process;
use crate::panics::hook;

/// How many events ahead to fetch what an LP points to. The LP itself is fetched twice as far ahead.
const AHEAD: usize = 4;

/// Fetches for the events that are a few places away. `ahead` gives the one that has so many before it.
/// The engine has `lps`, from the one that is numbered `first` on.
#[inline(always)]
pub(crate) fn fetch_ahead<'e, M: Model>(
    model: &M,
    ahead: impl Fn(usize) -> Option<&'e Envelope<M::Event>>,
    lps: &[impl Borrow<Process<M>>],
    first: u32,
) {
    let ahead = |places: usize| {
        let envelope = ahead(places - 1)?;
        Some((lps.get(envelope.to.0.wrapping_sub(first) as usize)?, &envelope.event))
    };
    if let Some((far, _)) = ahead(2 * AHEAD) {
        prefetch_one(far);
    }
    if let Some((near, event)) = ahead(AHEAD) {
        hook(
            "`anticipate`",
            #[inline(always)]
            || model.anticipate(&near.borrow().state, event),
        );
    }
}
