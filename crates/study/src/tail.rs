//! Whether a few of a stream's flows are overloaded, though too few for its backlog to show it.
//!
//! Whatever holds them back, be it a link, a window, grants or timeouts, their wait grows in proportion to the run's
//! length. At the very limit it grows with the square root of that, and below the limit it levels off. So a load whose
//! slowest message is suspect is run again, twice as long each time, until one of these shows.
//!
//! One flow's random arrivals can hide an overload of 7% from those runs, or feign one. So while a few flows are near
//! their limit, the doubling goes on until that noise is below the search's error.

/// No run is more than so many times as long as the first.
pub(super) const LONGEST_STRETCH: f64 = 64.0;
/// A run shows no trend if one wait, such as a timeout, takes up more than this share of it.
const LONGEST_SHARE: f64 = 0.25;
/// In a run that is four times as long, an overload's wait is four times as long, and a random walk's twice.
const IN_PROPORTION: f64 = 3.0;
/// A source's messages pass a few queues, which together may hold so many times what one random walk does.
const WALKS_OF_A_SOURCE: f64 = 2.0;
/// Where many messages queue, the unluckiest may wait so many times as long as the slowest flow.
const UNLUCKIEST: f64 = 5.0;
/// Up to so many flows are too few for their chance delays to cancel out in a usual run.
const FEW_FLOWS: f64 = 8.0;
/// A flow at its limit hardly ever waits for less than so many standard deviations of its random walk.
const LEAST_WALKS: f64 = 0.2;
/// And its wait hardly ever grows by more than so many.
const MOST_WALKS: f64 = 2.0;
/// A run is long enough to judge a single flow once a standard deviation is this share of the error.
const NOISE_OF_A_VERDICT: f64 = 0.65;

/// The longest wait in a finished run, by one measure. Times are picoseconds.
#[derive(Clone, Copy)]
pub(super) struct Tail {
    /// Of the run.
    pub length: f64,
    /// How much longer that took than it need have.
    pub wait: f64,
    /// About how many flows wait like that.
    pub flows: f64,
    /// The standard deviation of the work that one source creates in the run.
    pub walk: f64,
}

impl Tail {
    pub fn is_too_short(&self) -> bool {
        self.wait > LONGEST_SHARE * self.length
    }

    /// What the unluckiest source would wait by chance, if all that wait were at their very limit. Half of it comes
    /// after the run's first quarter.
    fn chance(&self) -> f64 {
        // The highest of n normal draws is about the square root of 2 ln n.
        WALKS_OF_A_SOURCE * (2.0 * self.flows.max(2.0).ln()).sqrt() * self.walk
    }

    /// By how much its wait has grown since an `earlier` run, beyond this `share` of the added length.
    fn gain(&self, earlier: &Self, share: f64) -> f64 {
        self.wait - earlier.wait - share * (self.length - earlier.length)
    }
}

/// The runs at one load, each twice as long as the one before.
#[derive(Default)]
pub(super) struct Tails {
    /// Of their slowest messages.
    pub messages: Vec<Tail>,
    /// Of their slowest flows, by the two [measures](super::waits::Waits).
    pub flows: Vec<Tail>,
    pub receivers: Vec<Tail>,
}

impl Tails {
    /// Whether they show an overload of more than the share `error`. It is `None` if that takes another run.
    pub fn is_overloaded(&self, error: f64, loses_often: bool) -> Option<bool> {
        let slowest_flow = if loses_often { &self.receivers } else { &self.flows };
        let has_few_overloaded = are_few_overloaded(slowest_flow, error)?;
        let mut verdicts = vec![
            Some(has_few_overloaded),
            grows(&self.messages, error).map(|grows| grows && !self.is_bad_luck(error)),
        ];
        if loses_often {
            // Then the slowest messages are left out, and a whole flow may be among them.
            verdicts.extend([&self.flows, &self.receivers].map(|runs| grows(runs, error)));
        }
        if verdicts.contains(&Some(true)) {
            return Some(true);
        }
        (!verdicts.contains(&None) && !self.leave_messages_in_doubt(error)).then_some(false)
    }

    /// Whether the slowest message is only the unluckiest of ever more, whose queues grow by no more than chance.
    fn is_bad_luck(&self, error: f64) -> bool {
        let ([.., early, _, last], Some(flow)) = (&self.messages[..], self.flows.last()) else {
            return false;
        };
        last.wait <= (UNLUCKIEST * flow.wait).min(IN_PROPORTION * early.wait)
            && grows(&self.flows, error / 2.0) == Some(false)
    }

    /// Whether their slowest messages call for another run, whatever single flows do.
    pub fn leave_messages_in_doubt(&self, error: f64) -> bool {
        let (Some(first), Some(last)) = (self.messages.first(), self.messages.last()) else { return true };
        let can_outlast_it = last.wait < LONGEST_SHARE * LONGEST_STRETCH * first.length;
        grows(&self.messages, error).is_none() || last.is_too_short() && can_outlast_it
    }
}

/// Whether the wait grows by more than the share `error` of the length. It is `None` if that takes another run.
fn grows(runs: &[Tail], error: f64) -> Option<bool> {
    // A single step up is one more timeout. An overload adds its part each time.
    let steps = |from, to: &Tail| to.gain(from, error / 2.0) > 0.0;
    match runs {
        [.., early, middle, last] => {
            let is_beyond_chance =
                last.wait > IN_PROPORTION * early.wait || last.wait - early.wait > last.chance() / 2.0;
            Some(
                steps(early, middle)
                    && steps(middle, last)
                    && last.gain(early, error) > 0.0
                    && is_beyond_chance,
            )
        }
        [first, last] => (!steps(first, last)).then_some(false),
        _ => runs.iter().all(|only| only.wait <= error * only.length).then_some(false),
    }
}

/// Whether a few flows that are near their limit are beyond it. It is `None` while chance could decide that.
fn are_few_overloaded(runs: &[Tail], error: f64) -> Option<bool> {
    let last = runs.last()?;
    if last.flows > FEW_FLOWS || last.wait < LEAST_WALKS * last.walk {
        return Some(false);
    }
    let [.., early, middle, _] = runs else { return None };
    // At the very limit, chance adds about a third of the error in a run that is long enough.
    let gain = last.gain(early, error / 3.0);
    if last.walk <= NOISE_OF_A_VERDICT * error * last.length {
        return Some(gain > 0.0 && last.wait > middle.wait);
    }
    (gain > MOST_WALKS * last.walk && grows(runs, error) == Some(true)).then_some(true)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The microseconds are those of 512 slow ports, of which each gets about 50 messages in the first run.
    fn is_overloaded(length: f64, messages: [f64; 3], flows: [f64; 3]) -> Option<bool> {
        let runs = |waits: [f64; 3], flows| {
            let tail =
                |(wait, length): (f64, f64)| Tail { length, wait, flows, walk: (6.66 * length).sqrt() };
            waits.into_iter().zip([length, 2.0 * length, 4.0 * length]).map(tail).collect()
        };
        Tails { messages: runs(messages, 10.0), flows: runs(flows, 30.0), receivers: Vec::new() }
            .is_overloaded(0.02, false)
    }

    #[test]
    fn queues_that_are_still_filling_at_nine_tenths_of_the_limit_are_no_overload() {
        assert_ne!(is_overloaded(360.0, [265.0, 449.0, 588.0], [177.0, 240.0, 326.0]), Some(true));
        assert_eq!(is_overloaded(313.0, [301.0, 510.0, 777.0], [218.0, 349.0, 568.0]), Some(true));
    }
}
