//! The measuring window, which all latencies, rates and utilisations cover.

use std::ops::Range;

use warpsim_model::{Invalid, Time};
use warpsim_net_base::scenario::keys::Keys;
use warpsim_net_workload::traffic::{AnyPattern, OfferedLoad};

use crate::scenario::Between;

/// A stream that sends less than this share of what the largest does has no say in where the steady state is.
const MINOR_SHARE: f64 = 0.1;
/// A stream is measured whole by default unless each source sends more than so many messages.
const LEAST_MESSAGES: f64 = 100.0;
/// A stream has ended by its mean length, and so many times the spread of that: the time from its first decile to its mean.
const SPREADS: f64 = 4.0;
/// A change to a link delays the messages that are under way too. So the default window is open before it: for a round trip, and
/// for as long as a source takes to create so many.
const LEADING_MESSAGES: f64 = 5.0;

/// How a run came by its window.
#[derive(Clone, Copy, PartialEq)]
pub enum Choice {
    /// The scenario gives its edges.
    Given,
    Steady,
    /// The default for streams, where the steady window would leave out a change to a link.
    Widened,
    /// The default for all other traffic.
    Whole,
}

#[derive(Clone, Copy, Debug)]
pub struct Window {
    /// Its start; its end, or [`Time::MAX`] if it lasts to the last delivery; and then never.
    edges: [Time; 4],
}

impl Window {
    pub const WHOLE_RUN: Self = Self::open(Time::ZERO);

    /// One that lasts to the last delivery.
    pub const fn open(from: Time) -> Self {
        Self::between(from, Time::MAX)
    }

    const fn between(from: Time, end: Time) -> Self {
        Self { edges: [from, end, Time::MAX, Time::MAX] }
    }

    pub fn new(Between { from, to }: Between) -> Result<Self, Invalid> {
        if to.is_some_and(|to| to <= from) {
            let fix = format!("make it later than {from}");
            return Err(Keys("output").invalid("measure.to", "the window is empty", fix));
        }
        Ok(Self::between(from, to.unwrap_or(Time::MAX)))
    }

    /// Its start, its end, and then never.
    #[inline(always)]
    pub fn edge(&self, number: u8) -> Time {
        self.edges[usize::from(number % 4)]
    }

    /// The later half of the time for which the streams offer their full load. The earlier half is left to the
    /// warm-up, and the result has a warning if that was too little. Without such a time it is the whole run.
    pub fn steady(traffic: &[Box<dyn AnyPattern>]) -> Self {
        let Some(Range { start, end }) = full_load(traffic) else { return Self::WHOLE_RUN };
        // The edges are round numbers, since people read and copy them.
        let half = (end - start).0 / 2;
        let step = 10u64.pow(half.max(1).ilog10().saturating_sub(2));
        Self::between(Time((start.0 + half) / step * step), Time(end.0 / step * step))
    }

    /// Whether the [steady](Self::steady) window would leave out no job and no burst, and has enough of each stream.
    pub fn has_only_steady_streams(traffic: &[Box<dyn AnyPattern>]) -> bool {
        let window = Self::steady(traffic);
        let lasts =
            |load: &OfferedLoad| load.period.start <= window.from() && window.end() <= load.period.end;
        let is_steady = |load: &OfferedLoad| lasts(load) && load.length > LEAST_MESSAGES * load.gap;
        !traffic.is_empty() && traffic.iter().all(|pattern| pattern.offered_load().is_some_and(is_steady))
    }

    /// This steady window, made to hold all `changes` from the `start` of the streams to their last message.
    pub fn widened(
        self,
        start: Time,
        changes: &[Time],
        round_trip: Time,
        traffic: &[Box<dyn AnyPattern>],
    ) -> (Self, Choice) {
        let ends = traffic.iter().filter_map(|pattern| pattern.offered_load()).map(
            |OfferedLoad { period, length, .. }| {
                let spread = length - (period.end - period.start).0 as f64;
                period.start.saturating_add(Time((length + SPREADS * spread.max(0.0)) as u64))
            },
        );
        let end = ends.max().unwrap_or(start);
        let changes = changes.iter().copied().filter(|&change| change < end);
        let gap = traffic.iter().filter_map(|pattern| Some(pattern.offered_load()?.gap)).fold(0.0, f64::max);
        let lead = round_trip.saturating_add(Time((LEADING_MESSAGES * gap) as u64));
        let from =
            changes.clone().map(|change| change.saturating_sub(lead).max(start)).fold(self.from(), Time::min);
        let to = if changes.max() >= Some(self.end()) { Time::MAX } else { self.end() };
        let is_same = [from, to] == [self.from(), self.end()];
        (Self::between(from, to), if is_same { Choice::Steady } else { Choice::Widened })
    }

    /// The part of it that has passed, if the run was `stopped` before its end.
    pub fn so_far(self, stopped: Option<Time>) -> Self {
        stopped.map_or(self, |stopped| Self::between(self.from(), stopped.clamp(self.from(), self.end())))
    }

    #[inline(always)]
    pub fn from(self) -> Time {
        self.edges[0]
    }

    /// The time from which nothing is counted.
    #[inline(always)]
    pub fn end(self) -> Time {
        self.edges[1]
    }

    /// Its end, if the scenario gives one. Otherwise that is known only when the run is over.
    pub fn to(self) -> Option<Time> {
        (self.end() != Time::MAX).then_some(self.end())
    }

    /// A latency or a wait is measured if the window contains its beginning.
    #[inline]
    pub fn contains(self, time: Time) -> bool {
        self.from() <= time && time < self.end()
    }

    /// The first time that is an edge of one window and not the same edge of the other, or [`Time::MAX`].
    pub fn first_difference(self, other: Self) -> Time {
        let edges = self.edges.into_iter().zip(other.edges).find(|(own, other)| own != other);
        edges.map_or(Time::MAX, |(own, other)| own.min(other))
    }

    pub fn length(self, last_delivery: Time) -> Time {
        self.to().unwrap_or(last_delivery).saturating_sub(self.from())
    }
}

/// The time for which the largest stream offers its full load, and so do the other major ones that overlap it.
fn full_load(traffic: &[Box<dyn AnyPattern>]) -> Option<Range<Time>> {
    let streams = traffic
        .iter()
        .filter_map(|pattern| Some((pattern.volume().wire_time, &pattern.offered_load()?.period)));
    let mut streams = Vec::from_iter(streams.filter(|(_, period)| !period.is_empty()));
    streams.sort_by(|one, other| other.0.total_cmp(&one.0));
    let largest = streams.first()?.0;
    let major = streams.into_iter().filter(|&(volume, _)| volume >= MINOR_SHARE * largest);
    major.map(|(_, period)| period.clone()).reduce(|common, period| {
        let overlap = common.start.max(period.start)..common.end.min(period.end);
        if overlap.is_empty() { common } else { overlap }
    })
}
