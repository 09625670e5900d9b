//! How large a run is and how much of it is done, by what its model expects of it.

use warpsim_engine::count_lps;
use warpsim_model::Time;
use warpsim_runtime::Simulation;

/// One process runs about so many events in the time that a host takes to start and to end.
const MOST_EVENTS: u64 = 200_000;
const MOST_LPS: u32 = 10_000;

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
