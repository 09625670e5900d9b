//! When the measured load is so uneven that dividing the LPs afresh is worth a new epoch.
//!
//! Nobody knows how long an uneven load will last. So the leader keeps a better partition ready, tries
//! each new measurement on it, and adds up the time that it would have saved. Once that regret exceeds
//! the price of a move, it moves. A hot spot that wanders too fast to be followed causes no regret.

use std::time::Duration;

use warpsim_engine::partition::Partition;
use warpsim_engine::{Load, Profile};
use warpsim_model::Segment;

use crate::Plan;

/// The share of the busiest worker's load that a move must take off it. Spread more widely, the same
/// events need more messages.
const MARGIN: f64 = 0.15;
/// About what a round of GVT within a host costs.
const ROUND: Duration = Duration::from_micros(20);
/// Older measurements fade with this time constant.
const MEMORY: Duration = Duration::from_secs(1);
/// The grain of the profile in a plan.
const GRAIN: usize = 2048;

/// One epoch's measurements.
#[derive(Default)]
pub(crate) struct Balance {
    reviewed: Option<Duration>,
    proposal: Option<Proposal>,
    /// The rounds of GVT that the epoch's own partition needs for a picosecond.
    rounds: Option<f64>,
    /// The wall time that proposals would have saved.
    regret: Duration,
    /// The share of the wall time that the last one would have.
    pub gain: f64,
    /// How many reviews have begun with no regret, as the first two must.
    content: u32,
}

/// A way to even out the recent load.
#[derive(Default)]
struct Proposal {
    profile: Profile,
    /// Where each worker's LPs would end.
    ends: Vec<u32>,
    /// If it cuts shorter links: how many more rounds it needs for a picosecond.
    more_rounds: f64,
}

impl Balance {
    /// Takes the latest load of every worker, in the order of their LPs.
    pub fn review(&mut self, now: Duration, loads: &[&Load], plan: &Plan, layout: &[Segment]) {
        let span = now - self.reviewed.replace(now).unwrap_or(now);
        self.content = self.content.saturating_add(self.regret.is_zero().into());
        let totals = || loads.iter().map(|load| load.profile.total() as f64);
        let Some(heaviest) = loads.iter().max_by_key(|load| load.profile.total()) else { return };
        let most = totals().fold(1.0, f64::max);
        let mean = totals().sum::<f64>() / loads.len() as f64;
        if mean > most * (1.0 - MARGIN) {
            *self = Self { reviewed: self.reviewed, content: self.content, ..Self::default() };
            return;
        }

        let mut profile = Profile::join(loads.iter().map(|load| &load.profile));
        let Proposal { profile: recent, ends, more_rounds } = self
            .proposal
            .take()
            .unwrap_or_else(|| Proposal { profile: profile.clone(), ..Proposal::default() });
        let mut fading = span.div_duration_f64(span + MEMORY);
        if let Some(would_be) = profile.loads_up_to(&ends).into_iter().reduce(f64::max) {
            // The worse the old measurements have foretold this one, the less they are worth.
            fading = fading.max(1.0 - mean / would_be);
            let busy = heaviest.busy.as_secs_f64().min(1.0);
            self.gain = busy * (1.0 - would_be / most)
                - MARGIN
                - more_rounds * heaviest.stride.0 as f64 * ROUND.as_secs_f64();
            let regret = self.regret.as_secs_f64() + self.gain * span.as_secs_f64();
            self.regret = Duration::try_from_secs_f64(regret).unwrap_or_default();
        }
        profile = recent.blend(&profile, fading, GRAIN);
        let evened = Partition::by_load(layout, &plan.shape(), &profile);
        let rounds = |partition: &Partition| (partition.lookahead().0.max(1) as f64).recip();
        let more_rounds =
            (rounds(&evened) - *self.rounds.get_or_insert_with(|| rounds(&plan.partition(layout)))).max(0.0);
        self.proposal = Some(Proposal { profile, ends: evened.worker_ends(), more_rounds });
    }

    /// Whether the load has changed within the epoch, so that the proposal does not suit its beginning.
    pub fn is_new(&self) -> bool {
        self.content > 2
    }

    /// The load to divide by, if the regret has come to `price`.
    pub fn verdict(&self, price: Duration) -> Option<&Profile> {
        let profile = &self.proposal.as_ref()?.profile;
        (self.gain > 0.0 && self.regret >= price).then_some(profile)
    }
}

#[cfg(test)]
mod tests {
    use warpsim_model::Time;

    use super::*;

    /// Whether work is moved within a lone host, when the first of its four workers' groups has it all.
    fn is_moved(stride: Time) -> bool {
        let lookahead = |place| Time::from_ns(if place % 8 == 7 { 20_000 } else { 50 });
        let layout =
            Vec::from_iter((0..32).map(|place| Segment { lps: 1, weight: 1, lookahead: lookahead(place) }));
        let mut plan = Plan::first_among([(0, 0)].into_iter());
        plan.members[0].workers = 4;
        let loads = [1000, 1, 1, 1].map(|each| Load {
            busy: Duration::from_secs(1),
            stride,
            profile: Profile::of_lps(&[each; 8], 8),
        });
        let mut balance = Balance::default();
        (0..10).for_each(|now| balance.review(Duration::from_secs(now), &loads.each_ref(), &plan, &layout));
        balance.verdict(Duration::from_secs(1)).is_some()
    }

    #[test]
    fn short_links_are_cut_only_if_the_added_rounds_leave_a_gain() {
        assert!(is_moved(Time::from_ns(5000)));
        assert!(!is_moved(Time::from_ns(5_000_000)));
    }
}
