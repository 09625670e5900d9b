//! The wall time that a better partition would have saved so far.

use std::sync::Arc;
use std::time::Duration;

use warpsim_engine::partition::{Partition, Shape};
use warpsim_engine::{Load, Owners, Profile};
use warpsim_model::Segment;

use crate::partition;

/// The share of the busiest host's load that a move must take off it. Spread more widely, the same
/// events need more messages.
const MARGIN: f64 = 0.15;
/// About what a round of GVT within a host costs.
const ROUND: Duration = Duration::from_micros(20);
/// Older measurements fade with this time constant.
const MEMORY: Duration = Duration::from_secs(1);
/// Into how many stretches of LPs a profile is divided.
const GRAIN: usize = 2048;

pub(crate) struct Regret {
    layout: Arc<[Segment]>,
    shape: Shape,
    /// The epoch's own partition.
    current: Partition,
    reviewed: Option<Duration>,
    candidate: Option<Candidate>,
    /// The wall time that candidates would have saved.
    total: Duration,
    /// The share of the wall time that the last one would have.
    pub gain: f64,
    /// How many reviews have begun with no regret, as the first two must.
    even_reviews: u32,
}

/// A way to even out the recent load.
#[derive(Default)]
struct Candidate {
    profile: Profile,
    owners: Option<Owners>,
    /// If it cuts shorter links: how many more rounds it needs for a picosecond.
    more_rounds: f64,
}

impl Regret {
    pub fn new(layout: Arc<[Segment]>, shape: Shape, current: Option<Arc<Profile>>) -> Self {
        let (reviewed, candidate, total, gain, even_reviews) = Default::default();
        let current = partition(&layout, &shape, current.as_deref());
        Self { layout, shape, current, reviewed, candidate, total, gain, even_reviews }
    }

    /// The greatest load that a worker has, if each host shares its own evenly.
    fn heaviest(&self, host_loads: impl IntoIterator<Item = f64>) -> f64 {
        let per_worker =
            host_loads.into_iter().zip(&self.shape.workers).map(|(load, &workers)| load / workers as f64);
        per_worker.fold(1.0, f64::max)
    }

    pub fn review(&mut self, now: Duration, hosts: &[&Arc<[Load]>]) {
        let span = now - self.reviewed.replace(now).unwrap_or(now);
        self.even_reviews = self.even_reviews.saturating_add(self.total.is_zero().into());
        let loads = || hosts.iter().flat_map(|loads| loads.iter());
        let totals =
            hosts.iter().map(|loads| loads.iter().map(|load| load.profile.total() as f64).sum::<f64>());
        let most = self.heaviest(totals.clone());
        let mean = totals.sum::<f64>() / self.shape.workers.iter().sum::<usize>() as f64;
        let busiest = loads().max_by_key(|load| load.busy).filter(|_| mean <= most * (1.0 - MARGIN));
        let Some(busiest) = busiest else {
            return (self.candidate, self.total, self.gain) = Default::default();
        };

        let latest =
            Profile::of_hosts(self.current.owners(), &Vec::from_iter(loads().map(|load| &load.profile)));
        let last = self
            .candidate
            .take()
            .unwrap_or_else(|| Candidate { profile: latest.clone(), ..Candidate::default() });
        let mut fading = span.div_duration_f64(span + MEMORY);
        if let Some(owners) = &last.owners {
            let would_be = self.heaviest(latest.by_host(owners));
            // The worse the old measurements have foretold this one, the less they are worth.
            fading = fading.max(1.0 - mean / would_be);
            let added_rounds = last.more_rounds * busiest.stride.0 as f64 * ROUND.as_secs_f64();
            self.gain = busiest.busy.as_secs_f64().min(1.0) * (1.0 - would_be / most) - MARGIN - added_rounds;
            let total = self.total.as_secs_f64() + self.gain * span.as_secs_f64();
            self.total = Duration::try_from_secs_f64(total).unwrap_or_default();
        }
        self.candidate = Some(self.even_out(last.profile.blend(&latest, fading, GRAIN)));
    }

    fn even_out(&mut self, profile: Profile) -> Candidate {
        let rounds = |partition: &Partition| (partition.lookahead().0.max(1) as f64).recip();
        let evened = partition(&self.layout, &self.shape, Some(&profile));
        let more_rounds = (rounds(&evened) - rounds(&self.current)).max(0.0);
        Candidate { profile, owners: Some(evened.owners().clone()), more_rounds }
    }

    /// Whether the load has changed within the epoch, so that the candidate does not suit its beginning.
    pub fn has_load_changed(&self) -> bool {
        self.even_reviews > 2
    }

    /// The load to divide by, if the regret has come to `price`.
    pub fn profile_if_worth(&self, price: Duration) -> Option<&Profile> {
        let profile = &self.candidate.as_ref()?.profile;
        (self.gain > 0.0 && self.total >= price).then_some(profile)
    }
}

#[cfg(test)]
mod tests {
    use warpsim_model::Time;

    use super::*;

    /// Whether work is moved between two hosts of four workers, when the first two of eight groups of LPs have it all.
    fn is_moved(stride: Time) -> bool {
        let lookahead = |place| Time::from_ns(if place % 8 == 7 { 20_000 } else { 50 });
        let layout =
            (0..64).map(|place| Segment { lps: 1, weight: 1, lookahead: lookahead(place) }).collect();
        let busy = Duration::from_secs(1);
        let loads = [1000, 1].map(|each| {
            let profile = Profile::of_lps(&[[each; 16], [1; 16]].concat(), 32);
            Arc::from([Load { busy, stride, profile }])
        });
        let mut regret = Regret::new(layout, Shape::even(2, 8), None);
        (0..10).for_each(|now| regret.review(Duration::from_secs(now), &loads.each_ref()));
        regret.profile_if_worth(Duration::from_secs(1)).is_some()
    }

    #[test]
    fn short_links_are_cut_only_if_the_added_rounds_leave_a_gain() {
        assert!(is_moved(Time::from_ns(5000)));
        assert!(!is_moved(Time::from_ns(5_000_000)));
    }
}
