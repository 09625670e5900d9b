//! Finding out whether the measuring window saw a steady state: the warnings `saturated` and `not_steady`.
//!
//! Only streams have a steady state. A collective or a trace is a finite job, and its whole course is what counts.
//! The part of the window in which a stream offers its full load is cut into quarters. It is saturated if more
//! of its messages are created than delivered in each, and still warming up if the first has much the lowest latency.

use std::ops::Range;

use warpsim_model::{Sum, Time, Warning, statistics};

use super::totals::Messages;
use super::{Totals, roughly};
use crate::Network;
use crate::ids::EntryId;

/// Queues count as growing if this share more is offered than carried. Latency then grows by the same share of
/// the time that passes.
const LEAST_GROWTH: f64 = 0.01;
/// A difference between two quarters counts if it is so many standard errors.
const STANDARD_ERRORS: f64 = 2.0;
/// Fewer messages in a quarter than this show no trend.
const FEWEST_MESSAGES: u64 = 10;
/// The queues were still filling if every later quarter's latency is above the first's by this factor.
const WARM_UP_RISE: f64 = 1.2;
/// A window may include warm-up for this share of its length.
const NEGLIGIBLE: f64 = 0.001;

statistics! {
    /// What became of a stream's messages in one quarter. Those that failed are left out.
    pub struct QuarterTally => Quarter {
        created: Sum,
        /// Whenever they were created.
        pub(super) delivered: Sum,
        /// The sum of the latencies of those that were created in it.
        picoseconds: Sum<u128>,
        /// The sum of their squares, in whole nanoseconds so that it can't overflow.
        squares: Sum<u128>,
    }
}

impl QuarterTally {
    #[inline]
    pub fn add(&mut self, latency: Time) {
        self.created += 1;
        self.picoseconds += u128::from(latency.0);
        self.squares += u128::from(latency.0 / 1000).pow(2);
    }
}

impl Quarter {
    /// How many more messages are under way at its end than at its start.
    fn growth(&self) -> f64 {
        self.created as f64 - self.delivered as f64
    }

    fn mean(&self) -> f64 {
        self.picoseconds as f64 / self.created as f64
    }

    fn variance_of_mean(&self) -> f64 {
        let count = self.created as f64;
        (1e6 * self.squares as f64 / count - self.mean() * self.mean()).max(0.0) / count
    }

    /// Whether its mean is above that of `earlier` by `margin`, and by more than chance explains.
    fn exceeds(&self, earlier: &Self, margin: f64) -> bool {
        let chance = STANDARD_ERRORS * (self.variance_of_mean() + earlier.variance_of_mean()).sqrt();
        self.created.min(earlier.created) >= FEWEST_MESSAGES
            && self.mean() - earlier.mean() > margin.max(chance)
    }
}

/// The part of the measuring window in which an entry offers its full load, if the entry is a stream.
#[inline]
fn measured_period(entry: EntryId, network: &Network) -> Option<Range<Time>> {
    let (period, window) = (network.traffic[entry.index()].offered_load()?.period, network.recording.window);
    Some(period.start.max(window.from)..period.end.min(window.end()))
}

/// The quarter that a time falls in, if any.
#[inline]
pub fn quarter_of(time: Time, entry: EntryId, network: &Network) -> Option<usize> {
    let Range { start, end } = measured_period(entry, network).filter(|period| period.contains(&time))?;
    Some((4 * (time - start).0 / (end - start).0) as usize)
}

pub fn warnings(totals: &Totals, network: &Network) -> impl Iterator<Item = Warning> {
    let entries = || totals.entries.iter().map(|(&entry, messages)| (entry, messages));
    let saturated = entries().find_map(|(entry, messages)| saturation(entry, messages, network));
    // The window is judged by the entry that it mostly measures, since a burst amid steady traffic is deliberate.
    let main = entries().max_by_key(|(_, messages)| (messages.measured_bytes, messages.delivered));
    let not_steady = main.and_then(|(entry, messages)| unsteadiness(entry, messages, totals, network));
    let warning = |(code, text): (_, Option<String>)| Some(Warning { code, text: text? });
    [("not_steady", not_steady), ("saturated", saturated)].into_iter().filter_map(warning)
}

fn saturation(entry: EntryId, messages: &Messages, network: &Network) -> Option<String> {
    let sources = network.traffic[entry.index()].offered_load()?.sources;
    let grows = |quarter: &Quarter| {
        quarter.created >= FEWEST_MESSAGES && quarter.growth() >= LEAST_GROWTH * quarter.created as f64
    };
    // Any network fills up at first, and in a short run that may take all four quarters, but it adds little to each source.
    let later = &messages.quarters[1..];
    let (growth, created) =
        later.iter().fold((0.0, 0), |sum, quarter| (sum.0 + quarter.growth(), sum.1 + quarter.created));
    (messages.quarters.iter().all(grows) && growth >= f64::from(sources)).then(|| {
        format!(
            "Queues grew throughout the measuring window, as only {:.0}% of the load of {entry:?} was carried. \
             Latencies therefore depend on the run's length. Lower `traffic.{}.load` to measure them.",
            100.0 * (1.0 - growth / created as f64),
            entry.0
        )
    })
}

/// What is wrong with the window, if anything.
fn unsteadiness(entry: EntryId, messages: &Messages, totals: &Totals, network: &Network) -> Option<String> {
    let (window, last_delivery) = (network.recording.window, totals.last_delivery);
    if messages.delivered == 0 {
        return None;
    }
    let period = network.traffic[entry.index()].offered_load().map(|load| load.period);
    let Some(period) = period.filter(|_| messages.latency.count() > 0) else {
        let last = roughly(last_delivery.0 as f64);
        return if messages.latency.count() == 0 {
            Some(format!(
                "No delivered message was created in the measuring window. The last was delivered at {last}: move `output.measure`."
            ))
        } else {
            window.to().filter(|&to| to > last_delivery).map(|_| {
                format!("The measuring window outlasts the traffic, which ends at {last}, so rates and utilisations are too low. Make `output.measure.to` earlier, or leave it out.")
            })
        };
    };
    // A saturated network never settles, so all that can be asked is that the first messages have crossed it.
    let is_saturated = saturation(entry, messages, network).is_some();
    let crossing =
        Time(if is_saturated { totals.packet_latency.min() } else { messages.latency.quantile(0.5) });
    let steady = period.start + crossing..period.end;
    let warm_up = steady.start.saturating_sub(window.from).0 as f64;
    let has_warm_up = warm_up > NEGLIGIBLE * window.length(last_delivery).0 as f64;
    let flaw = match (has_warm_up, window.end() > steady.end) {
        (true, true) => "both the warm-up and the drain",
        (true, false) => "the warm-up",
        (false, true) => "the drain",
        (false, false) => {
            return rising_latency(entry, messages, window.length(last_delivery)).filter(|_| !is_saturated);
        }
    };
    Some(format!(
        "The measuring window includes {flaw} of {entry:?}, so loads, utilisations and latencies are not those of its steady state. {}",
        advice(entry, steady)
    ))
}

fn rising_latency(entry: EntryId, messages: &Messages, window: Time) -> Option<String> {
    let [first, later @ ..] = &messages.quarters;
    let margin = ((WARM_UP_RISE - 1.0) * first.mean()).max(LEAST_GROWTH * window.0 as f64 / 4.0);
    later.iter().all(|quarter| quarter.exceeds(first, margin)).then(|| {
        format!(
            "Queues were still filling in the measuring window: the mean message latency of {entry:?} was {} in its \
             first quarter and {} in its last. Make `output.measure.from` later.",
            roughly(first.mean()),
            roughly(later[2].mean())
        )
    })
}

/// Proposes a window well inside the `steady` period.
fn advice(entry: EntryId, steady: Range<Time>) -> String {
    let length = steady.end.saturating_sub(steady.start).0;
    if length == 0 {
        return format!(
            "It is too short to have a steady state: raise `traffic.{}.messages`, or judge it by its completion time.",
            entry.0
        );
    }
    let step = 10u64.pow(length.ilog10().saturating_sub(1));
    let (from, to) = ((steady.start.0 + length / 4).next_multiple_of(step), steady.end.0 / step * step);
    format!("Try `output.measure = {{ from = \"{}\", to = \"{}\" }}`.", Time(from), Time(to))
}
