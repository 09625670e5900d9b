//! Whether traffic that does not wait for the network has built up a backlog, wherever that sits and whenever it began to.
//!
//! The queues of a load that is carried empty again and again. Those of an overload never do, however unevenly they grow.
//! So the backlog must stand throughout the last quarter, and always take longer to clear than it did in the first eighth. Its bytes
//! tell a queue from one large message, and the time that it takes to clear shows one port among many.
//! `journal/bugs/a-backlog-that-grew-unevenly-had-no-warning.md` says how often that is wrong.

use std::ops::Range;

use warpsim_model::{Bytes, Keyed, Max, Sum, Time, statistics};

use super::trend::{FEWEST, LEAST_GROWTH, STEEPEST, STRAGGLERS};

/// Each doubling of the traffic's age has two to the power of this many intervals, so its length need not be known.
const PRECISION: u32 = 5;
/// A period is cut into so many slices, of which some are early and some late.
const SLICES: u64 = 16;
const EARLY: Range<u64> = 0..2;
const LATE: Range<u64> = 12..SLICES;
/// A late backlog must always take so many times as long to clear as an early one, and hold so many of the largest message.
const LEAST_RATIO: f64 = 1.5;
/// A link that is not overloaded may fall behind by so many standard deviations of a random walk.
const WALKS: f64 = 1.5;

statistics! {
    /// The keys are the starts of intervals, and count from the traffic's beginning. Messages that failed are left out.
    pub struct BacklogTally => Backlog {
        created: Keyed<Time, CreatedTally>,
        delivered_bytes: Keyed<Time, Sum<u128>>,
    }
}

statistics! {
    pub struct CreatedTally => Created {
        messages: Sum,
        bytes: Sum<u128>,
        largest: Max<u64>,
        slowest: Max<Time>,
    }
}

/// The start of the interval that a time is in.
fn interval(time: Time) -> Time {
    let ignored = time.0.max(1).ilog2().saturating_sub(PRECISION);
    Time(time.0 >> ignored << ignored)
}

impl BacklogTally {
    pub fn add(&mut self, time: Time, size: Bytes, latency: Time) {
        let created = self.created.at(interval(time));
        created.messages += 1;
        created.bytes += size.0.into();
        created.largest.record(size.0);
        created.slowest.record(latency);
        *self.delivered_bytes.at(interval(time + latency)) += size.0.into();
    }
}

/// What a backlog may do without an overload.
pub struct Allowance {
    /// Of an endpoint's link.
    pub picoseconds_a_byte: f64,
    /// A message may take this long without any queue.
    pub latency: Time,
}

/// Some consecutive slices.
struct Stage {
    messages: f64,
    mean_size: f64,
    /// The bytes that were under way as a slice ended.
    bytes: Level,
    /// The picoseconds that a slice's slowest message took.
    clearing: Level,
}

struct Level {
    mean: f64,
    least: f64,
}

impl Level {
    fn of(values: &[f64]) -> Self {
        let mean = values.iter().sum::<f64>() / values.len() as f64;
        Self { mean, least: values.iter().copied().fold(f64::MAX, f64::min) }
    }
}

impl Backlog {
    /// From the first message to the last, but for a few that come long after the rest.
    pub fn period(&self) -> Option<Range<Time>> {
        let (&first, &last) = self.created.keys().next().zip(self.created.keys().next_back())?;
        let mut left = STRAGGLERS * self.created.values().map(|it| it.messages as f64).sum::<f64>();
        let (&most, _) = self.created.iter().rfind(|(_, created)| {
            left -= created.messages as f64;
            left < 0.0
        })?;
        Some(
            first
                ..last.min(first.saturating_add(Time(((most - first).0 as f64 / (1.0 - STRAGGLERS)) as u64))),
        )
    }

    /// The picoseconds that it took to clear early in a `period` and late in it, if it grew as under an overload.
    pub fn growth(&self, period: Range<Time>, allowance: &Allowance) -> Option<[f64; 2]> {
        let [all, early, late] = [0..SLICES, EARLY, LATE].map(|slices| self.stage(&period, slices));
        let (all, early, late) = (all.filter(|all| all.messages >= FEWEST)?, early?, late?);
        let largest = self.created.range(..period.end).map(|(_, it)| it.largest).max()? as f64;
        let stands = late.bytes.least > LEAST_RATIO * largest;

        // Larger messages take longer without any queue.
        let usual = early.clearing.mean * (late.mean_size / early.mean_size).max(1.0);
        let (usual, length) = (usual.max(allowance.latency.0 as f64), (period.end - period.start).0 as f64);
        let chance = WALKS * (length * all.mean_size * allowance.picoseconds_a_byte).sqrt();
        // What rises much faster than time passes is a burst.
        let rises = chance.max(LEAST_GROWTH * length)..STEEPEST / 2.0 * length;
        (stands && late.clearing.least > LEAST_RATIO * usual && rises.contains(&(late.clearing.mean - usual)))
            .then_some([early.clearing.mean, late.clearing.mean])
    }

    /// It is `None` if over half of the `slices` have no messages.
    fn stage(&self, period: &Range<Time>, slices: Range<u64>) -> Option<Stage> {
        let edge = |slice: u64| interval(period.start + Time((period.end - period.start).0 / SLICES * slice));
        let created = |times: Range<Time>| self.created.range(times).map(|(_, created)| created);
        let bytes = |times| created(times).map(|it| it.bytes).sum::<u128>();
        let under_way = |time: Time| {
            (bytes(Time::ZERO..time) - self.delivered_bytes.range(..time).map(|(_, it)| it).sum::<u128>())
                as f64
        };
        let slowest =
            |slice| Some(created(edge(slice)..edge(slice + 1)).map(|it| it.slowest).max()?.0 as f64);
        let (clearing, times) =
            (Vec::from_iter(slices.clone().filter_map(slowest)), edge(slices.start)..edge(slices.end));
        let messages = created(times.clone()).map(|it| it.messages as f64).sum();
        (2 * clearing.len() >= slices.clone().count()).then(|| Stage {
            messages,
            mean_size: bytes(times) as f64 / messages,
            bytes: Level::of(&Vec::from_iter(slices.map(|slice| under_way(edge(slice + 1))))),
            clearing: Level::of(&clearing),
        })
    }
}
