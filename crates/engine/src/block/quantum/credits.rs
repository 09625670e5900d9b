//! Counting a quantum's [credits](warpsim_model::Credits) before they are due, with no sorting and no handler.

use std::panic::{self, AssertUnwindSafe};

use warpsim_model::kernel::{self, Counter, EarlyCredits, Envelope, Narrow, Refund};
use warpsim_model::{Model, prefetch_at};

use crate::Totals;
use crate::block::Lp;
use crate::fetch::fetch_head;
use crate::ledger::Counting;
use crate::panics::attempt;

/// How many credits ahead to fetch a port. Its LP is fetched twice as far ahead.
const AHEAD: usize = 16;

/// Counts the `early` credits for the LPs from `first_lp` on, which may have left the cache if they are cold. Those
/// that must happen in their turn are added to the `events`.
#[inline(never)]
pub(super) fn count_early<M: Model>(
    model: &M,
    (lps, first_lp): (&mut [Lp<M>], u32),
    early: &mut EarlyCredits,
    (is_cold, are_switches): (bool, bool),
    events: &mut Vec<Envelope<M::Event>>,
) -> Totals {
    let (base, (refunds, mut counter)) = (early.base, early.counter());
    if is_cold {
        refunds.iter().take(2 * AHEAD).for_each(|refund| fetch_head(refund.address().to(), lps, first_lp));
    }
    let mut totals = Totals::of_narrow(refunds, base);
    // An endpoint's port is likely to be in its head.
    let count_on = match (is_cold, are_switches) {
        (false, _) => count_on::<M, false, false>,
        (true, false) => count_on::<M, true, false>,
        (true, true) => {
            fetch_first_ports(model, (lps, first_lp), refunds);
            count_on::<M, true, true>
        }
    };
    let mut next = 0;
    loop {
        // If the model panics here, it will again in the credit's turn, as it would in any engine.
        let count = || count_on(model, (&mut *lps, first_lp), refunds, &mut counter, &mut next);
        _ = panic::catch_unwind(AssertUnwindSafe(count));
        let Some(refund) = refunds.get(next) else { return totals };
        totals.uncount(refund, base);
        events.push(refund.widen(base));
        next += 1;
    }
}

/// Counts the `refunds` from the `next` on, and stops at the first that can't be.
#[inline(never)]
fn count_on<M: Model, const FETCHES_LPS: bool, const FETCHES_PORTS: bool>(
    model: &M,
    (lps, first_lp): (&mut [Lp<M>], u32),
    refunds: &[Refund],
    counter: &mut Counter,
    next: &mut usize,
) {
    let (counter, mut place) = (&mut counter.for_so_many(refunds.len()), Place { at: *next, kept: next });
    while let Some(refund) = refunds.get(place.at) {
        if FETCHES_LPS && let Some(far) = refunds.get(place.at + 2 * AHEAD) {
            fetch_head(far.address().to(), lps, first_lp);
        }
        if FETCHES_PORTS && let Some(near) = refunds.get(place.at + AHEAD) {
            fetch_port(model, (lps, first_lp), near);
        }
        let (address, credit) = (refund.address(), refund.credit());
        let Some(lp) = lps.get_mut(address.to().0.wrapping_sub(first_lp) as usize) else { return };
        let Some(port) = model.credits(&mut lp.process.state, address.port()) else { return };
        if !kernel::count_early(port, credit, place.at, counter) {
            return;
        }
        place.at += 1;
    }
}

/// A loop's place, which stays in a register, and is kept however the loop ends.
struct Place<'a> {
    at: usize,
    kept: &'a mut usize,
}

impl Drop for Place<'_> {
    #[inline(always)]
    fn drop(&mut self) {
        *self.kept = self.at;
    }
}

/// Fetches for the credits that no earlier one fetches for.
#[inline(never)]
fn fetch_first_ports<M: Model>(model: &M, (lps, first_lp): (&mut [Lp<M>], u32), refunds: &[Refund]) {
    attempt(|| {
        refunds.iter().take(AHEAD).for_each(|refund| fetch_port(model, (lps, first_lp), refund));
        Some(())
    });
}

#[inline(always)]
fn fetch_port<M: Model>(model: &M, (lps, first_lp): (&mut [Lp<M>], u32), refund: &Refund) {
    if let Some(lp) = lps.get_mut(refund.address().to().0.wrapping_sub(first_lp) as usize)
        && let Some(port) = model.credits(&mut lp.process.state, refund.address().port())
    {
        prefetch_at(port);
    }
}
