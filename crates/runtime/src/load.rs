//! Measures a host's load, so that uneven load between hosts can be evened out.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use warpsim_engine::partition::HostPlan;
use warpsim_engine::{Load, Profile};
use warpsim_model::Time;

use crate::shared::Region;

/// The least time between readings.
const PERIOD: Duration = Duration::from_millis(200);
/// About how many stretches all hosts' profiles have together. They travel with heartbeats.
const STRETCHES: usize = 4096;

/// The load since the last reading, if another is due. Any worker may read it, just after it has closed a round.
/// `profile` is given the factor that makes counts into rates, and the number of stretches to aim for.
pub(crate) fn read_load(
    region: &Region,
    plan: &HostPlan,
    gvt: Time,
    profile: impl FnOnce(f64, usize) -> Profile,
) -> Option<Load> {
    let [read_at, busy_then, gvt_then] = region.last_load_reading();
    let now = Duration::try_from(clock_gettime(ClockId::Monotonic)).ok()?;
    let before = Duration::from_nanos(read_at.load(Relaxed));
    let span = Some(now - before).filter(|&span| span >= PERIOD)?;
    read_at.store(now.as_nanos() as u64, Relaxed);
    let per_second = span.as_secs_f64().recip();
    let busy: u64 = (0..plan.workers()).map(|worker| region.safe_nanoseconds(worker).load(Relaxed)).sum();
    let busy = Duration::from_nanos((busy - busy_then.swap(busy, Relaxed)) / plan.workers() as u64);
    let stride = Time(((gvt.0 - gvt_then.swap(gvt.0, Relaxed)) as f64 * per_second) as u64);
    let profile = profile(per_second, (STRETCHES / plan.host_count()).clamp(4, 256));
    // The first reading only sets the counters to measure from.
    (!before.is_zero()).then(|| Load { busy: busy.mul_f64(per_second), stride, profile })
}
