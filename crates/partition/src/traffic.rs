//! Measured traffic: which segments of a model send each other events.

use serde::{Deserialize, Serialize};
use warpsim_model::LpId;

/// Events that go from one segment to another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// How many there are.
    pub events: u64,
    /// The senders and the receivers of some, each of which stands for equally many.
    pub sample: Vec<[LpId; 2]>,
}

impl Traffic {
    /// All the `parts` together, with a sample of so many `pairs`.
    pub fn sum(parts: &[Self], pairs: usize) -> Self {
        let parts = parts.iter().filter(|part| part.events > 0 && !part.sample.is_empty());
        let (events, mut passed) = (parts.clone().map(|part| part.events).sum::<u64>(), 0);
        let mut sample = Vec::new();
        for part in parts {
            passed += part.events;
            let count = (passed as f64 / events as f64 * pairs as f64).round() as usize - sample.len();
            sample.extend(part.sample.iter().cycle().take(count));
        }
        Self { events, sample }
    }

    /// Each sampled pair, with the number of events that it stands for.
    pub fn flows(&self) -> impl Iterator<Item = ([LpId; 2], f64)> {
        self.sample.iter().map(|&pair| (pair, self.events as f64 / self.sample.len() as f64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_part_of_a_sum_is_sampled_in_proportion_to_its_events() {
        let part = |(events, lp)| Traffic { events, sample: vec![[LpId(lp); 2]] };
        let sum = Traffic::sum(&[(100, 1), (0, 2), (300, 3)].map(part), 4);
        assert_eq!(Vec::from_iter(sum.flows()), [1, 3, 3, 3].map(|lp| ([LpId(lp); 2], 100.0)));
    }
}
