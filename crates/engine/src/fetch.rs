//! Getting LPs into the cache just before their events run.

use std::borrow::Borrow;

use warpsim_model::kernel::{self, Envelope};
use warpsim_model::{FastPaths, LpId, Model, prefetch_one};

use crate::execution::Process;
use crate::panics::hook;

/// How many events ahead to fetch what an LP points to. The LP itself is fetched twice as far ahead.
pub(crate) const AHEAD: usize = 4;

/// Fetches for the events that are a few places away. `ahead(n)` gives the event that is `n` places after the next. The
/// engine has `lps`, from the one that is numbered `first` on.
#[inline(always)]
pub(crate) fn fetch_ahead<'e, M: Model>(
    model: &M,
    ahead: impl Fn(usize) -> Option<&'e Envelope<M::Event>>,
    lps: &[impl Borrow<Process<M>>],
    first: u32,
) {
    if let Some(far) = ahead(2 * AHEAD - 1) {
        fetch_lp(far.to, lps, first);
    }
    if let Some(near) = ahead(AHEAD - 1) {
        anticipate(model, (near.to, &near.event), lps, first);
    }
}

#[inline(always)]
pub(crate) fn fetch_lp<L>(lp: LpId, lps: &[L], first: u32) {
    lps.get(lp.0.wrapping_sub(first) as usize).inspect(|&lp| prefetch_one(lp));
}

/// Fetches only as much of an LP as a credit needs.
#[inline(always)]
pub(crate) fn fetch_head<L>(lp: LpId, lps: &[L], first: u32) {
    lps.get(lp.0.wrapping_sub(first) as usize).inspect(|&lp| kernel::prefetch_head(lp));
}

/// Has the model fetch what the event's LP points to.
#[inline(always)]
pub(crate) fn anticipate<M: Model>(
    model: &M,
    (to, event): (LpId, &M::Event),
    lps: &[impl Borrow<Process<M>>],
    first: u32,
) {
    if let Some(lp) = lps.get(to.0.wrapping_sub(first) as usize) {
        hook(
            "`anticipate`",
            #[inline(always)]
            || model.fast_paths().anticipate(&lp.borrow().state, event),
        );
    }
}
