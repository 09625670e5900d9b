//! Evening out the load between the hosts that work.
//!
//! Two partitions are kept ready. One gives each host a single range of LPs, which keeps neighbours together and
//! suits a load that stays where it is. The other deals them out, which suits one that wanders, and may cut
//! a group that is too hot for one host.

use std::time::Duration;

use warpsim_engine::{Load, Owners, Profile};
use warpsim_model::Time;

use crate::regret::Regret;
use crate::speeds::Speeds;
use crate::{Placement, Sharing};

/// A move must take at least this share of the load off the busiest host. A smaller gain would be lost again, because
/// events that are spread more widely need more messages.
const MARGIN: f64 = 0.15;
/// Dealing must have saved this many times as much as single ranges, since it needs still more messages.
const MARGIN_OF_DEALING: f64 = 1.25;
/// A host's busy time is capped at this multiple of its average worker's. Beyond that the host is waiting for one hot
/// block of its own, and taking other blocks off it would not make it quicker.
const MOST_UNEVEN_WORKERS: u32 = 2;
/// When the rate of events falls by this factor, the traffic that was measured has ended, so the regret is forgotten.
const THINNING: f64 = 4.0;
/// About what a round of GVT within a host costs.
const ROUND: Duration = Duration::from_micros(20);
/// Older measurements fade with this time constant.
const MEMORY: Duration = Duration::from_secs(1);
/// Into how many stretches of LPs a profile is divided.
const GRAIN: usize = 2048;

pub(crate) struct Repartitioner {
    /// The epoch's own partition, once it has been needed.
    current: Option<PartitionSummary>,
    speeds: Speeds,
    /// The recent load, while it is uneven.
    profile: Option<Profile>,
    /// The best partition with one range for each host, and the best in which LPs are dealt out.
    candidates: [Option<Candidate>; 2],
    /// The greatest rate of events since it last fell sharply.
    peak: f64,
    /// How many reviews have begun with no regret. The first two always do, since nothing has been measured before
    /// them.
    even_reviews: u32,
}

/// A way to even out the recent load.
struct Candidate {
    sharing: Sharing,
    division: PartitionSummary,
    regret: Regret,
}

/// The facts about a partition that decide what it costs.
struct PartitionSummary {
    owners: Owners,
    /// How many rounds it needs for a picosecond: within a host, and between hosts.
    rounds: f64,
    exchanges: f64,
}

impl PartitionSummary {
    fn new(sharing: &Sharing, Placement { layout, working, .. }: &Placement) -> Self {
        let (partition, rounds) =
            (sharing.partition(layout, working), |lookahead: Time| (lookahead.0.max(1) as f64).recip());
        Self {
            owners: partition.owners().clone(),
            rounds: rounds(partition.lookahead()),
            exchanges: rounds(partition.between_hosts().unwrap_or(Time::MAX)),
        }
    }
}

impl Repartitioner {
    pub fn new(Placement { working, sharing, .. }: &Placement) -> Self {
        let speeds = Speeds::new(&sharing.shape(working).speeds);
        Self { current: None, speeds, profile: None, candidates: [None, None], peak: 0.0, even_reviews: 0 }
    }

    /// Takes each working host's load in the `span` since the last review.
    pub fn review(&mut self, placement: &Placement, loads: &[&Load], span: Duration) {
        let Placement { working, sharing, .. } = placement;
        let has_regret = self.candidates.iter().flatten().any(|candidate| !candidate.regret.total.is_zero());
        self.even_reviews = self.even_reviews.saturating_add((!has_regret).into());
        let mut fading = span.div_duration_f64(span + MEMORY);
        let (mut measured, mut shape) = (Sharing::clone(sharing), sharing.shape(working));
        self.speeds.measure(loads, &shape.workers, fading);
        shape.speeds = self.speeds.percentages().collect();
        measured.speeds.extend(working.iter().map(|&(host, _)| host).zip(self.speeds.percentages()));

        let capacities = shape.capacities();
        let heaviest = |loads: &[f64]| {
            loads
                .iter()
                .zip(&capacities)
                .map(|(load, &capacity)| load / capacity as f64)
                .fold(f64::MIN_POSITIVE, f64::max)
        };
        let totals = Vec::from_iter(loads.iter().map(|load| load.profile.total() as f64));
        let (most, mean) =
            (heaviest(&totals), totals.iter().sum::<f64>() / capacities.iter().sum::<usize>() as f64);
        self.peak = self.peak.max(mean);
        if mean < self.peak / THINNING {
            (self.profile, self.candidates, self.peak) = (None, [None, None], mean);
        }
        // A hot group that was cut may have cooled, so an even load may still be better off with longer lookahead.
        if loads.len() < 2 || mean == 0.0 || mean > most * (1.0 - MARGIN) && !sharing.is_dealt {
            return (self.profile, self.candidates) = Default::default();
        }
        let holding_up = |(load, &workers): (&&Load, &usize)| {
            load.busy.min(load.work * MOST_UNEVEN_WORKERS / workers as u32)
        };
        let busy = loads.iter().zip(&shape.workers).map(holding_up).max().unwrap_or_default().as_secs_f64();
        let waiting =
            1.0 - loads.iter().map(|load| load.busy).max().unwrap_or_default().as_secs_f64().min(1.0);
        let current = self.current.get_or_insert_with(|| PartitionSummary::new(sharing, placement));
        let latest =
            Profile::of_hosts(&current.owners, &Vec::from_iter(loads.iter().map(|load| &load.profile)));

        for Candidate { division, regret, .. } in self.candidates.iter_mut().flatten() {
            let would_be = heaviest(&latest.by_host(&division.owners));
            let added_rounds =
                (division.rounds - current.rounds).max(0.0) * loads[0].stride.0 as f64 * ROUND.as_secs_f64();
            let added_exchanges = waiting * (division.exchanges / current.exchanges - 1.0);
            regret.add(busy * (1.0 - would_be / most - MARGIN) - added_rounds - added_exchanges, span);
            // Old measurements fade faster if they predicted this one badly.
            fading = fading.max(1.0 - mean / would_be);
        }
        self.profile = Some(self.profile.as_ref().unwrap_or(&latest).blend(&latest, fading, GRAIN));
        for (candidate, is_dealt) in self.candidates.iter_mut().zip([false, true]) {
            let sharing = Sharing { profile: self.profile.clone(), is_dealt, ..measured.clone() };
            let regret = candidate.as_ref().map_or(Regret::default(), |last| last.regret);
            *candidate =
                Some(Candidate { division: PartitionSummary::new(&sharing, placement), sharing, regret });
        }
    }

    /// Whether the load has changed within the epoch, so that the candidates do not suit its beginning.
    pub fn has_load_changed(&self) -> bool {
        self.even_reviews > 2
    }

    /// The better candidate, and what it would have saved.
    pub fn best(&self) -> Option<(&Sharing, Regret)> {
        let [Some(ranges), Some(dealt)] = &self.candidates else { return None };
        let best =
            if dealt.regret.total > ranges.regret.total.mul_f64(MARGIN_OF_DEALING) { dealt } else { ranges };
        Some((&best.sharing, best.regret))
    }
}

#[cfg(test)]
mod tests {
    use warpsim_engine::HostId;
    use warpsim_model::Segment;

    use super::*;

    /// Whether work is moved between two hosts of four workers, when two of the first host's four groups have it all.
    fn is_moved(stride: Time) -> bool {
        let lookahead = |place| Time::from_ns(if place % 8 == 7 { 20_000 } else { 50 });
        let layout =
            (0..64).map(|place| Segment { lps: 1, weight: 1, lookahead: lookahead(place) }).collect();
        let placement =
            Placement { layout, working: vec![(HostId(0), 4), (HostId(1), 4)], sharing: Default::default() };
        let second = Duration::from_secs(1);
        let loads = [1000, 1].map(|each| {
            let profile = Profile::of_lps(&[[each; 16], [1; 16]].concat(), 32);
            Load { work: 2 * second, busy: second, stride, rounds: 1, profile }
        });
        let mut repartitioner = Repartitioner::new(&placement);
        (0..10).for_each(|_| repartitioner.review(&placement, &loads.each_ref(), second));
        repartitioner.best().is_some_and(|(_, regret)| regret.is_worth(second))
    }

    #[test]
    fn short_links_are_cut_only_if_the_added_rounds_leave_a_gain() {
        assert!(is_moved(Time::from_ns(5000)));
        assert!(!is_moved(Time::from_ns(5_000_000)));
    }
}
