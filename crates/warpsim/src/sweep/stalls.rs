//! How a load is judged where lost packets stall whole flows until their timeouts.
//!
//! A flow's backlog then walks at random in steps of a timeout, not of a message. So it is the stalls of a run that must be
//! many. The bounds for chance are those of any queue, with that step.

use warpsim_model::Time;

use super::waits::{Wait, Waits};

/// The stalls of each flow that a run needs, and of all together, times the square of its error.
const STALLS_OF_EACH: f64 = 0.16;
const STALLS_OF_ALL: f64 = 2.0;
/// A queue at its limit holds so many standard deviations of its random walk, on average.
const AT_THE_LIMIT: f64 = 0.8;
/// Before a run's end, a backlog must exceed that by so many.
const CLEAR_EXCESS: f64 = 3.0;
/// Stalls are rare mishaps if they hold up less than this share of one flow's messages.
const LEAST_FLOWS: f64 = 0.25;

/// Times are picoseconds.
#[derive(Clone, Copy)]
pub(super) struct Stalls {
    /// How many flows have them.
    flows: f64,
    /// The variance of the time that such a flow loses, for each picosecond that passes.
    step: f64,
    /// The share of the load by which the search may be wrong.
    error: f64,
}

impl Stalls {
    /// Those that the `waits` of a carried `load` show, if they matter and its run was of too small a `length` for them.
    pub fn find(waits: &Waits, load: f64, length: Time, timeout: Time, error: f64) -> Option<Self> {
        let Wait { picoseconds, flows } = waits.after_stalls;
        // A flow that is carried can be stalled only for the share of the time in which it need not send.
        let stalls = Self { flows: flows.max(1.0), step: timeout.0 as f64 * (1.0 - load), error };
        (flows >= LEAST_FLOWS && picoseconds > error * length.0 as f64 && stalls.length() > length)
            .then_some(stalls)
    }

    /// Of a run that has enough of them.
    pub fn length(&self) -> Time {
        Time((self.step * STALLS_OF_EACH.max(STALLS_OF_ALL / self.flows) / self.error.powi(2)) as u64)
    }

    fn walk(&self, age: Time) -> f64 {
        (self.step * age.0 as f64).sqrt()
    }

    /// Whether a stream of some `age` is overloaded beyond doubt. Its `backlog` is the time in which one source creates as much.
    pub fn is_clearly_too_much(&self, backlog: f64, age: Time) -> bool {
        backlog > (AT_THE_LIMIT * self.flows + CLEAR_EXCESS * self.flows.sqrt()) * self.walk(age)
    }

    /// Whether the backlog's `gain` after the first quarter of a run is more than at the very limit.
    pub fn is_too_much(&self, gain: f64, length: Time) -> bool {
        gain > AT_THE_LIMIT / 2.0 * self.flows * self.walk(length)
    }

    /// Whether a run's slowest flow is beyond its limit, and waits too long to be only the unluckiest of those that stall.
    pub fn leave_a_flow_unexplained(&self, waits: &Waits, length: Time) -> bool {
        let Wait { picoseconds: median, flows } = waits.after_stalls;
        // Each further median of a queue's waits is reached half as often.
        let unluckiest = median * (4.0 * flows.max(1.0)).log2();
        waits.of_a_flow.picoseconds
            > (2.0 * unluckiest).max(self.walk(length)).max(self.error * length.0 as f64)
    }
}
