//! How far traffic that does not wait for the network has fallen behind, from its beginning on.
//!
//! The count is the same in any measuring window. It gives the [readings](Reading) that the test of overload judges.

use std::ops::Range;

use warpsim_model::{Keyed, Max, Sum, Time, statistics};

use crate::overload::Reading;

/// Each doubling of the traffic's age has two to the power of this many intervals, so its length need not be known.
const PRECISION: u32 = 5;
/// A period is cut into so many slices. It is read in its first eighth, its middle quarter and its last quarter.
const SLICES: u64 = 16;
const STAGES: [Range<u64>; 3] = [0..2, 6..10, 12..SLICES];
/// A few messages that come long after the rest would stretch the period, so up to this share is left out.
const STRAGGLERS: f64 = 0.1;

statistics! {
    /// The keys are the starts of intervals, and count from the traffic's beginning. Messages that failed are left out.
    pub struct BacklogTally => Backlog {
        created: Keyed<Time, CreatedTally>,
        delivered: Keyed<Time, Sum>,
    }
}

statistics! {
    pub struct CreatedTally => Created {
        pub messages: Sum,
        bytes: Sum<u128>,
        pub largest: Max<u64>,
        pub slowest: Max<Time>,
    }
}

/// The start of the interval that a time is in.
fn interval(time: Time) -> Time {
    let ignored = time.0.max(1).ilog2().saturating_sub(PRECISION);
    Time(time.0 >> ignored << ignored)
}

impl BacklogTally {
    /// Adds a message, or another wait, that began at this `age` of its traffic.
    pub fn add(&mut self, age: Time, bytes: u64, latency: Time) {
        let created = self.created.at(interval(age));
        created.messages += 1;
        created.bytes += bytes.into();
        created.largest.record(bytes);
        created.slowest.record(latency);
        *self.delivered.at(interval(age + latency)) += 1;
    }
}

impl Created {
    pub fn mean_size(&self) -> f64 {
        self.bytes as f64 / self.messages.max(1) as f64
    }
}

impl Backlog {
    /// From the first message to the last, but for stragglers.
    pub fn period(&self) -> Option<Range<Time>> {
        let (&first, &last) = self.created.keys().next().zip(self.created.keys().next_back())?;
        let mut left = STRAGGLERS * self.created.values().map(|it| it.messages as f64).sum::<f64>();
        let (&most, _) = self.created.iter().rfind(|(_, created)| {
            left -= created.messages as f64;
            left < 0.0
        })?;
        let length = Time(((most - first).0 as f64 / (1.0 - STRAGGLERS)) as u64);
        Some(first..last.min(first.saturating_add(length)))
    }

    /// The messages that were created at these `ages`, taken together.
    pub fn created(&self, ages: &Range<Time>) -> Created {
        let intervals = self.created.range(interval(ages.start)..interval(ages.end));
        intervals.fold(Created::default(), |sum, (_, it)| Created {
            messages: sum.messages + it.messages,
            bytes: sum.bytes + it.bytes,
            largest: sum.largest.max(it.largest),
            slowest: sum.slowest.max(it.slowest),
        })
    }

    /// The messages that had been created by this `age`, and had not arrived.
    pub fn under_way(&self, age: Time) -> f64 {
        let delivered: u64 = self.delivered.range(..interval(age)).map(|(_, count)| count).sum();
        (self.created(&(Time::ZERO..age)).messages - delivered) as f64
    }
}

/// The ages of a `period`'s first stage and of its last.
pub fn ends(period: &Range<Time>) -> [Range<Time>; 2] {
    let [first, _, last] = STAGES;
    [first, last].map(|slices| ages(period, slices))
}

fn ages(period: &Range<Time>, slices: Range<u64>) -> Range<Time> {
    let edge = |slice: u64| period.start + Time((period.end - period.start).0 / SLICES * slice);
    edge(slices.start)..edge(slices.end)
}

/// Reads the `wait` as each slice ends, if it has one. The queues of a load that is carried empty again and again, so the last reading
/// is the least of its stage. The others are means. It is `None` if over half of a stage has no wait.
pub fn read(period: &Range<Time>, wait: impl Fn(Range<Time>) -> Option<f64>) -> Option<[Reading; 3]> {
    let slice = (period.end - period.start).0 as f64 / SLICES as f64;
    let [early, middle, late] = STAGES.map(|slices| {
        let waits = Vec::from_iter(slices.clone().filter_map(|nth| wait(ages(period, nth..nth + 1))));
        let (age, wait) = match slices.end {
            SLICES => (slices.start as f64 + 1.0, waits.iter().copied().fold(f64::MAX, f64::min)),
            _ => {
                ((slices.start + 1 + slices.end) as f64 / 2.0, waits.iter().sum::<f64>() / waits.len() as f64)
            }
        };
        (2 * waits.len() >= slices.count()).then_some(Reading { age: age * slice, wait })
    });
    Some([early?, middle?, late?])
}
