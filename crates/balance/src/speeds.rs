//! How fast each host's workers are, since the processors of one cluster may differ by a factor of two.

use warpsim_partition::Load;

use crate::sharing::{SPEEDS, USUAL_SPEED};

/// Events cost more where the network is congested, and where they are few. So a host's speed is measured only while
/// its number of events is within this factor of the median host's.
const COMPARABLE: f64 = 2.0;

/// The hosts' speeds by rank, as percentages of the median's.
pub(crate) struct Speeds(Vec<f64>);

impl Speeds {
    pub fn new(known: &[usize]) -> Self {
        Self(known.iter().map(|&speed| speed as f64).collect())
    }

    /// Takes a measurement of each host, which is to count for this `share` beside the earlier ones.
    pub fn measure(&mut self, loads: &[&Load], workers: &[usize], share: f64) {
        let events = |rank: usize| loads[rank].profile.total() as f64;
        let rate = |rank: usize| events(rank) / loads[rank].work.as_secs_f64();
        let fullness = |rank: usize| events(rank) / workers[rank] as f64;
        let usual_fullness = median((0..loads.len()).map(fullness));
        let is_comparable = |&rank: &usize| {
            rate(rank).is_normal()
                && (1.0 / COMPARABLE..=COMPARABLE).contains(&(fullness(rank) / usual_fullness))
        };
        let comparable = (0..loads.len()).filter(is_comparable);
        let usual_rate = median(comparable.clone().map(rate));
        for rank in comparable {
            self.0[rank] += share * (USUAL_SPEED as f64 * rate(rank) / usual_rate - self.0[rank]);
        }
    }

    pub fn percentages(&self) -> impl Iterator<Item = usize> {
        self.0.iter().map(|&speed| (speed.round() as usize).clamp(SPEEDS.0, SPEEDS.1))
    }
}

fn median(numbers: impl Iterator<Item = f64>) -> f64 {
    let mut sorted = Vec::from_iter(numbers);
    sorted.sort_by(f64::total_cmp);
    sorted.get(sorted.len() / 2).copied().unwrap_or_default()
}
