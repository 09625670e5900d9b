//! Evening out the load between the hosts that work.
//!
//! Two kinds of partition are kept ready. One is cut as a run's first is, but by the recent load, which keeps neighbours together
//! and suits a load that stays where it is. The other is [made](crate::graph) from the whole history. It suits a load that
//! has phases or whose traffic does not follow the layout, and may cut a group that is too hot for one host.

use std::sync::Arc;
use std::time::Duration;

use warpsim_model::Time;
use warpsim_partition::{Load, Profile};

use crate::history::History;
use crate::holdings::Holdings;
use crate::measurement::{MARGIN, Measurement, PartitionSummary};
use crate::regret::Regret;
use crate::speeds::Speeds;
use crate::units::{self, Units};
use crate::{Placement, Sharing, graph, islands};

/// The partition by history must have saved this many times as much as the other, since it has more ranges.
const MARGIN_OF_SCATTERING: f64 = 1.25;
/// When the rate of events falls by this factor, the traffic that was measured has ended, so the regret is forgotten.
const THINNING: f64 = 4.0;
/// But after this many phases, more are expected.
const MANY_PHASES: usize = 4;
/// A partition by history that fails on a known phase is kept for this many measurements, since another may do no better.
const LEAST_AGE: u32 = 8;
/// Older measurements fade with this time constant.
const MEMORY: Duration = Duration::from_secs(1);
/// Into how many stretches of LPs a profile is divided.
const GRAIN: usize = 2048;

pub(crate) struct Repartitioner {
    /// The epoch's own partition, once it has been needed.
    current: Option<PartitionSummary>,
    speeds: Speeds,
    /// Whether most of the work is expected in [`islands`], which may not have begun. No partition is then tried that would
    /// cut them blindly, or that would give one host a whole group of them.
    has_islands: bool,
    /// The recent load while it is uneven, and the partition by that.
    profile: Option<Profile>,
    by_load: Option<Candidate>,
    history: Arc<History>,
    /// The lookaheads at which hosts could be cut, the longest first. For those that have been needed: the partition by
    /// the history, and how many measurements it was made from.
    lookaheads: Vec<Time>,
    by_history: Vec<(Candidate, u32)>,
    /// The greatest rate of events since it last fell sharply.
    peak: f64,
    /// How many reviews have begun with no regret. The first two always do, since nothing has been measured before
    /// them.
    even_reviews: u32,
}

/// Another way to share the work.
struct Candidate {
    sharing: Sharing,
    division: PartitionSummary,
    regret: Regret,
}

impl Candidate {
    /// One that takes over the regret of the `last`.
    fn after(last: Option<&Self>, sharing: Sharing, placement: &Placement) -> Self {
        let regret = last.map(|last| last.regret).unwrap_or_default();
        Self { division: PartitionSummary::new(&sharing, placement), sharing, regret }
    }
}

impl Repartitioner {
    pub fn new(Placement { layout, working, sharing }: &Placement) -> Self {
        let has_islands =
            islands::deal(layout, &sharing.outlook.flows, &sharing.shape(working).capacities()).is_some();
        let mut lookaheads = units::lookaheads(layout);
        if has_islands {
            lookaheads = Vec::from_iter(lookaheads.pop());
        }
        Self {
            has_islands,
            current: None,
            speeds: Speeds::new(&sharing.shape(working).speeds),
            profile: None,
            by_load: None,
            history: sharing.history.clone().unwrap_or_else(|| History::new(layout).into()),
            lookaheads,
            by_history: Vec::new(),
            peak: 0.0,
            even_reviews: 0,
        }
    }

    /// Takes each working host's load in the `span` since the last review.
    pub fn review(&mut self, placement: &Placement, loads: &[&Load], span: Duration) {
        let Placement { working, sharing, .. } = placement;
        let has_regret = self.best().is_some_and(|(_, regret)| !regret.total.is_zero());
        self.even_reviews = self.even_reviews.saturating_add((!has_regret).into());
        let fading = span.div_duration_f64(span + MEMORY);
        let mut shape = sharing.shape(working);
        self.speeds.measure(loads, &shape.workers, fading);
        shape.speeds = self.speeds.percentages().collect();
        let mut measured = Sharing { holdings: None, history: None, ..Sharing::clone(sharing) };
        measured.speeds.extend(working.iter().map(|&(host, _)| host).zip(self.speeds.percentages()));
        if loads.len() < 2 {
            return;
        }
        let current = self.current.take().unwrap_or_else(|| PartitionSummary::new(sharing, placement));
        let latest =
            Measurement::new(loads, &shape, &current, Arc::make_mut(&mut self.history).note_exchanges(loads));
        let events = latest.profile.total() as f64;
        self.peak = self.peak.max(events);
        if events <= self.peak / THINNING {
            (self.profile, self.by_load, self.peak) = (None, None, events);
            self.by_history.retain(|_| self.history.phases.len() >= MANY_PHASES);
        }
        if events > 0.0 {
            self.review_by_load(placement, (&latest, span), &measured, fading);
            self.review_by_history(placement, (&latest, span), &measured);
        }
        self.current = Some(current);
    }

    fn review_by_load(
        &mut self,
        placement: &Placement,
        (latest, span): (&Measurement, Duration),
        measured: &Sharing,
        mut fading: f64,
    ) {
        if self.has_islands || latest.excess(&latest.current.owners) < MARGIN {
            return (self.profile, self.by_load) = (None, None);
        }
        if let Some(Candidate { division, regret, .. }) = &mut self.by_load {
            regret.add(latest.gain(division), span);
            // Old measurements fade faster if they predicted this one badly.
            fading = fading.max(latest.excess(&division.owners));
        }
        self.profile =
            Some(self.profile.as_ref().unwrap_or(&latest.profile).blend(&latest.profile, fading, GRAIN));
        let sharing = Sharing { profile: self.profile.clone(), ..measured.clone() };
        self.by_load = Some(Candidate::after(self.by_load.as_ref(), sharing, placement));
    }

    fn review_by_history(
        &mut self,
        placement: &Placement,
        (latest, span): (&Measurement, Duration),
        measured: &Sharing,
    ) {
        let is_new_phase = Arc::make_mut(&mut self.history).note(&latest.profile, latest.loads);
        for (Candidate { division, regret, .. }, _) in &mut self.by_history {
            regret.add(latest.gain(division), span);
        }
        let is_uneven = |candidate: &Candidate| latest.excess(&candidate.division.owners) > MARGIN;
        for (level, &lookahead) in self.lookaheads.iter().enumerate() {
            // Making one takes a while, so it is kept until much more is known, or until it fails.
            let is_stale = |(candidate, made_from): &(Candidate, u32)| {
                let age = self.history.measurements - made_from;
                age >= made_from / 2 || is_uneven(candidate) && (is_new_phase || age >= LEAST_AGE)
            };
            let last = self.by_history.get(level);
            if last.is_none_or(is_stale) {
                let units = Units::new(&placement.layout, lookahead);
                let owners =
                    graph::divide(&self.history, &measured.outlook.flows, &units, &latest.capacities);
                let sharing = Sharing {
                    profile: Some(self.history.profile(GRAIN)),
                    holdings: Some(Holdings::new(&placement.working, owners)),
                    ..measured.clone()
                };
                let made = Candidate::after(last.map(|(last, _)| last), sharing, placement);
                let replaced = level..self.by_history.len().min(level + 1);
                self.by_history.splice(replaced, [(made, self.history.measurements)]);
            }
            // Shorter seams could only add exchanges.
            if !is_uneven(&self.by_history[level].0) {
                break;
            }
        }
    }

    /// Whether the load has changed within the epoch, so that the candidates do not suit its beginning.
    pub fn has_load_changed(&self) -> bool {
        self.even_reviews > 2
    }

    /// The better candidate, and what it would have saved.
    pub fn best(&self) -> Option<(&Sharing, Regret)> {
        let by_history = self.by_history.iter().rev().map(|(it, _)| it).max_by_key(|it| it.regret.total)?;
        let is_enough =
            |it: &&Candidate| it.regret.total.mul_f64(MARGIN_OF_SCATTERING) >= by_history.regret.total;
        let best = self.by_load.as_ref().filter(is_enough).unwrap_or(by_history);
        Some((&best.sharing, best.regret))
    }

    /// The same `sharing`, with all that the next epoch is to know of this one.
    pub fn with_history(&self, sharing: &Sharing) -> Sharing {
        Sharing { history: Some(self.history.clone()), ..sharing.clone() }
    }
}

#[cfg(test)]
mod tests {
    use warpsim_catalog::HostId;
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
            Load { work: 2 * second, busy: second, stride, rounds: 1, profile, traffic: Default::default() }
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
