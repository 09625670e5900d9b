//! Measures a worker's load, at no cost to its events: LPs count what they send in any case.

use std::time::{Duration, Instant};

use warpsim_engine::partition::HostPlan;
use warpsim_engine::{Load, Profile};
use warpsim_model::Time;

/// The least time between readings.
const PERIOD: Duration = Duration::from_millis(200);
/// A reading touches every LP, so they are this far apart for each that the average worker has.
const PERIOD_PER_LP: Duration = Duration::from_micros(8);
/// About how many stretches all workers' profiles have together. They travel with heartbeats.
const STRETCHES: usize = 4096;

pub(crate) struct Meter {
    period: Duration,
    grain: usize,
    /// The last reading: its time, the time spent on safe events until then, GVT, and each LP's count.
    read: Instant,
    busy: Duration,
    gvt: Option<Time>,
    counts: Vec<u32>,
}

impl Meter {
    pub fn new(plan: &HostPlan, counts: impl Iterator<Item = u32>) -> Self {
        let workers = plan.workers() * plan.host_count();
        Self {
            period: PERIOD.max(PERIOD_PER_LP * plan.all_lps() / workers as u32),
            grain: (STRETCHES / workers).clamp(4, 256),
            read: Instant::now(),
            busy: Duration::ZERO,
            gvt: None,
            counts: counts.collect(),
        }
    }

    /// The load since the last reading, if another is due.
    pub fn read(&mut self, busy: Duration, gvt: Time, counts: impl Iterator<Item = u32>) -> Option<Load> {
        let before = *self.gvt.get_or_insert(gvt);
        let span = Some(self.read.elapsed()).filter(|&span| span >= self.period)?;
        self.read += span;
        let per_second = span.as_secs_f32().recip();
        // A count goes down in a rollback, and the cast makes that no load.
        let rate = |(count, last): (u32, &mut u32)| {
            (count.wrapping_sub(std::mem::replace(last, count)).cast_signed() as f32 * per_second) as u32
        };
        let rates = Vec::from_iter(counts.zip(&mut self.counts).map(rate));
        let busy = (busy - std::mem::replace(&mut self.busy, busy)).mul_f32(per_second);
        self.gvt = Some(gvt);
        let stride = Time(((gvt - before).0 as f32 * per_second) as u64);
        Some(Load { busy, stride, profile: Profile::of_lps(&rates, self.grain) })
    }
}
