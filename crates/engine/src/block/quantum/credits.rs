//! Counting a quantum's [credits](warpsim_model::Credits) before they are due, with no sorting and no handler.

use std::panic::{self, AssertUnwindSafe};

use warpsim_model::kernel::{self, Counter, EarlyCredits, Envelope, Narrow, Refund};
use warpsim_model::{Model, touch};

use crate::Totals;
use crate::block::Lp;
use crate::fetch::{AHEAD, fetch_head};
use crate::panics::attempt;

/// Counts the `early` credits for the LPs from `first_lp` on, which may have left the cache if they are cold. Those
/// that must happen in their turn are added to the `events`.
#[inline(never)]
pub(super) fn count_early<M: Model>(
    model: &M,
    (lps, first_lp): (&mut [Lp<M>], u32),
    early: &mut EarlyCredits,
    is_cold: bool,
    events: &mut Vec<Envelope<M::Event>>,
) -> Totals {
    let (base, (refunds, mut counter)) = (early.base, early.counter());
    let pipe = is_cold && warpsim_model::x(4) || warpsim_model::x(16);
    if pipe {
        refunds.iter().take(32).for_each(|r| fetch_head(r.address().to(), lps, first_lp));
        touch_ports(model, (lps, first_lp), &refunds[..refunds.len().min(16)]);
    } else if is_cold {
        touch_ports(model, (lps, first_lp), refunds);
    }
    let mut totals = Totals::of_narrow(refunds, base);
    let mut next = 0;
    loop {
        // If the model panics here, it will again in the credit's turn, as it would in any engine.
        let count = || {
            if pipe {
                count_on::<M, true>(model, (&mut *lps, first_lp), refunds, &mut counter, &mut next)
            } else {
                count_on::<M, false>(model, (&mut *lps, first_lp), refunds, &mut counter, &mut next)
            }
        };
        _ = panic::catch_unwind(AssertUnwindSafe(count));
        let Some(refund) = refunds.get(next) else { return totals };
        totals.uncount(refund, base);
        events.push(refund.widen(base));
        next += 1;
    }
}

/// Counts the `refunds` from the `next` on, and stops at the first that can't be.
#[inline(never)]
fn count_on<M: Model, const IS_COLD: bool>(
    model: &M,
    (lps, first_lp): (&mut [Lp<M>], u32),
    refunds: &[Refund],
    counter: &mut Counter,
    next: &mut usize,
) {
    let counter = &mut counter.for_so_many(refunds.len());
    while let Some(refund) = refunds.get(*next) {
        if IS_COLD && let Some(near) = refunds.get(*next + 4 * AHEAD).map(Refund::address) {
            refunds.get(*next + 8 * AHEAD).inspect(|far| fetch_head(far.address().to(), lps, first_lp));
            let lp = lps.get_mut(near.to().0.wrapping_sub(first_lp) as usize);
            lp.and_then(|lp| model.credits(&mut lp.process.state, near.port()))
                .inspect(|port| warpsim_model::prefetch_at(*port));
        }
        let (address, credit) = (refund.address(), refund.credit());
        let Some(lp) = lps.get_mut(address.to().0.wrapping_sub(first_lp) as usize) else { return };
        let Some(port) = model.credits(&mut lp.process.state, address.port()) else { return };
        if !kernel::count_early(port, credit, *next, counter) {
            return;
        }
        *next += 1;
    }
}

/// Brings the ports that `refunds` are for into the cache. A loop this short has many reads under way at once.
#[inline(never)]
fn touch_ports<M: Model>(model: &M, (lps, first_lp): (&mut [Lp<M>], u32), refunds: &[Refund]) {
    attempt(|| {
        for (nth, address) in refunds.iter().map(Refund::address).enumerate() {
            refunds.get(nth + 4 * AHEAD).inspect(|later| fetch_head(later.address().to(), lps, first_lp));
            let lp = &mut lps[address.to().0.wrapping_sub(first_lp) as usize].process.state;
            model.credits(lp, address.port()).inspect(|port| touch(std::slice::from_ref(*port)));
        }
        Some(())
    });
}
