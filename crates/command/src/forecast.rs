//! How large a run is and how much of it is done, by what its model expects of it.

use indicatif::HumanCount;
use warpsim_engine::count_lps;
use warpsim_model::Time;
use warpsim_runtime::Simulation;

/// One process runs about so many events in the time that a host takes to start and to end.
const MOST_EVENTS: u64 = 200_000;
const MOST_LPS: u32 = 10_000;

/// What an event costs one core of a recent server, in a model of a thousand LPs. The second part is for misses of the
/// cache, and grows with the fourth root of their number.
const SECONDS_AN_EVENT: [f64; 2] = [62e-9, 16e-9];
/// What it costs besides if it is alone in its round, and the events in a round with which that is halved.
const SECONDS_ALONE: f64 = 350e-9;
const FEW_EVENTS: f64 = 40.0;
/// Events that are far apart cost as much in a model that has no lookahead to go by.
const ROUND_OF_ONE_PIECE: Time = Time::from_ns(1000);
/// A congested network costs about this many times as much. So does one with very many connections open at once.
pub const SLOW_RUN: f64 = 4.0;

/// What one worker takes for so many events. Several also wait for each other.
pub fn core_seconds(events: u64, simulation: &dyn Simulation) -> f64 {
    let ([running, missing], lps, scaling) =
        (SECONDS_AN_EVENT, count_lps(&simulation.layout()), simulation.scaling());
    let together = match (scaling.lookahead, simulation.busy_until()) {
        (Some(_), _) => scaling.events_in_a_round,
        (None, end) => {
            events as f64 * ROUND_OF_ONE_PIECE.0 as f64
                / end.unwrap_or_default().max(ROUND_OF_ONE_PIECE).0 as f64
        }
    };
    let alone = SECONDS_ALONE / (1.0 + together / FEW_EVENTS);
    events as f64 * (running + missing * (f64::from(lps) / 1000.0).sqrt().sqrt() + alone)
}

/// To two significant digits.
pub fn roughly(number: f64) -> String {
    let rounded: f64 = format!("{number:.1e}").parse().unwrap_or(number);
    if rounded < 100.0 { rounded.to_string() } else { HumanCount(rounded as u64).to_string() }
}

/// Whether the run is too small to gain from more processes or threads.
pub fn is_tiny(simulation: &dyn Simulation) -> bool {
    count_lps(&simulation.layout()) <= MOST_LPS
        && simulation.expected_events().is_some_and(|events| events <= MOST_EVENTS)
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Forecast {
    end: Option<Time>,
    events: Option<u64>,
    until: Option<Time>,
}

impl Forecast {
    pub fn new(simulation: &dyn Simulation, until: Option<Time>) -> Self {
        Self { end: simulation.expected_end(), events: simulation.expected_events(), until }
    }

    /// The share of the run that is done, below 1. It is `None` if the model expects nothing, or the run
    /// has outlasted what it expects.
    ///
    /// Both of a model's estimates are low, so the one that shows less progress is nearer the truth.
    pub fn share(&self, time: Time, events: u64) -> Option<f64> {
        let of_time = |end: Time| time.0 as f64 / end.0.max(1) as f64;
        let of_events = self.events.map(|expected| events as f64 / expected.max(1) as f64);
        let of_run = self.end.map(of_time).into_iter().chain(of_events).reduce(f64::min);
        let shares = of_run.filter(|&share| share < 1.0).into_iter().chain(self.until.map(of_time));
        shares.reduce(f64::max).filter(|&share| share < 1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FORECAST: Forecast = Forecast { end: Some(Time(100)), events: Some(1000), until: None };

    #[test]
    fn a_saturated_run_is_measured_by_its_events() {
        assert_eq!(FORECAST.share(Time(100), 125), Some(0.125));
        assert_eq!(FORECAST.share(Time(400), 500), Some(0.5));
    }

    #[test]
    fn a_run_that_outlasts_both_estimates_is_never_shown_as_complete() {
        assert_eq!(FORECAST.share(Time(900), 1100), None);
    }

    #[test]
    fn until_counts_if_it_comes_first() {
        assert_eq!(Forecast { until: Some(Time(40)), ..FORECAST }.share(Time(20), 100), Some(0.5));
    }
}
