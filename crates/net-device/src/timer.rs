//! When a NIC's timer goes off.
//!
//! A timer can't be cancelled, and keeps the run going until it has gone off, hello packets and all. So a distant
//! deadline is approached in steps, and the timer is set again only if there is still something to wait for.

use warpsim_model::Time;

const SHORTEST_STEP: Time = Time::from_ns(100_000);
/// A step is this part of the wait so far, if that is longer, so that a wait of an hour takes under a hundred.
const PARTS_OF_WAIT: u64 = 4;

/// When to look `now` again at a `deadline`, for a NIC or a flow that was `last_active` then.
#[inline(always)]
pub fn next_check(deadline: Time, last_active: Time, now: Time) -> Time {
    let step = Time(now.saturating_sub(last_active).0 / PARTS_OF_WAIT).max(SHORTEST_STEP);
    deadline.clamp(now, now.max(last_active).saturating_add(step))
}
