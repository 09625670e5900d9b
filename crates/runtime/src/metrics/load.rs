//! Measures a host's load, so that the leader can tell how many hosts should work, and with what shares.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use warpsim_engine::gvt::Report;
use warpsim_engine::partition::HostPlan;
use warpsim_engine::{Load, Profile, Traffic};
use warpsim_model::Time;

use crate::shared::Region;

/// The least time between readings.
const PERIOD: Duration = Duration::from_millis(200);
/// About how many stretches all hosts' profiles have together, and how many pairs their traffic has. They
/// travel with heartbeats.
const STRETCHES: usize = 4096;

/// Counts a round of GVT, and gives the load since the last reading if another is due. It is for the worker that
/// has just found GVT, `now` after the workers were forked. `profile` is given the factor that makes counts into
/// rates, and the number of stretches to aim for.
pub(crate) fn read_load(
    region: &Region,
    plan: &HostPlan,
    (now, run): (Duration, &Report),
    profile: impl FnOnce(f64, usize) -> (Profile, Traffic),
) -> Option<Load> {
    let [read_at, rounds, totals @ ..] = region.last_load_reading();
    // A lone host's long window counts as the rounds that it stood for, since several hosts may need them all.
    rounds.fetch_add(if plan.host_count() == 1 { run.window.rounds.max(1) } else { 1 }, Relaxed);
    let before = Duration::from_nanos(read_at.load(Relaxed));
    let span = now.checked_sub(before).filter(|&span| span >= PERIOD || before.is_zero())?;
    read_at.store(now.as_nanos() as u64, Relaxed);
    let per_second = span.as_secs_f64().recip();
    let on_events = (0..plan.workers()).map(|worker| region.event_nanoseconds(worker).load(Relaxed)).sum();
    let awaited = region.awaited_nanoseconds().load(Relaxed);
    let latest = [on_events, awaited, run.gvt().time().0, run.processed, run.rolled_back];
    let [on_events, awaited, stride, processed, rolled_back] = std::array::from_fn(|it| {
        latest[it].saturating_sub(totals[it].swap(latest[it], Relaxed)) as f64 * per_second
    });
    let work = Duration::from_nanos((on_events * (1.0 - rolled_back / processed.max(1.0))) as u64);
    let (profile, traffic) = profile(per_second, (STRETCHES / plan.host_count()).clamp(4, 256));
    let load = Load {
        work,
        busy: work.min(Duration::from_secs(1).saturating_sub(Duration::from_nanos(awaited as u64))),
        stride: Time(stride as u64),
        rounds: (rounds.swap(0, Relaxed) as f64 * per_second).ceil() as u32,
        profile,
        traffic,
    };
    // The first reading only sets the counters to measure from.
    (!before.is_zero()).then_some(load)
}
