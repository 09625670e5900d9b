//! What a run's load has been so far: the phases that it has gone through, and who has sent events to whom.
//!
//! Every round waits for its busiest host. So a partition that evens out the sum of the load gains nothing if the
//! hosts are busy one after another, as the stages of a pipeline are. A *phase* is a way in which the load has lain
//! for some time, and a partition must even out each.

use std::collections::BTreeMap;

use warpsim_model::{Segment, Time};
use warpsim_partition::{Load, Profile};

use crate::units::Units;

/// The leader partitions between two heartbeats. So there are at most this many phases, with this many busy units in all.
const MOST_PHASES: usize = 48;
const MOST_BUSY_UNITS: usize = 1 << 15;
/// A unit is busy in a phase if it has this much of the mean load.
const BUSY: f32 = 0.1;
/// A measurement belongs to a phase if this much of their loads lies in the same places.
const ALIKE: f32 = 0.7;
/// With more pairs of units than this, the lighter half is forgotten.
const MOST_FLOWS: usize = 1 << 15;
/// The total of a profile that is made from shares.
const WHOLE: f64 = 1e9;

/// A measurement counts by its events times its number, so later ones count for more and none is ever forgotten.
#[derive(Clone, Debug)]
pub(crate) struct History {
    pub units: Units,
    pub phases: Vec<Phase>,
    /// The events between two units, in both directions.
    pub flows: BTreeMap<[u32; 2], f64>,
    pub measurements: u32,
    /// For how long even the busiest host has waited, in how many exchanges.
    waited: f64,
    exchanges: f64,
}

#[derive(Clone, Debug)]
pub(crate) struct Phase {
    pub events: f64,
    /// Each unit's share of them.
    pub shares: Vec<f32>,
}

impl Phase {
    /// Each unit that is busy in it, with its share.
    pub fn busy_units(&self) -> impl Iterator<Item = (usize, f32)> + Clone {
        let least = BUSY / self.shares.len() as f32;
        self.shares.iter().copied().enumerate().filter(move |&(_, share)| share >= least)
    }

    fn overlap(&self, other: &Self) -> f32 {
        self.shares.iter().zip(&other.shares).map(|(&a, &b)| a.min(b)).sum()
    }

    fn absorb(&mut self, other: &Self) {
        self.events += other.events;
        let part = (other.events / self.events) as f32;
        self.shares.iter_mut().zip(&other.shares).for_each(|(own, other)| *own += (other - *own) * part);
    }
}

impl History {
    pub fn new(layout: &[Segment]) -> Self {
        Self {
            units: Units::new(layout, Time::ZERO),
            phases: Vec::new(),
            flows: BTreeMap::new(),
            measurements: 0,
            waited: 0.0,
            exchanges: 0.0,
        }
    }

    /// Adds the hosts' `loads`, which make this `profile` together. It must have some events. Says whether they
    /// begin a new phase.
    pub fn note(&mut self, profile: &Profile, loads: &[&Load]) -> bool {
        self.measurements += 1;
        let (importance, total) = (f64::from(self.measurements), profile.total() as f64);
        let shares = profile.loads_up_to(&self.units.ends).into_iter().map(|load| (load / total) as f32);
        let known = self.phases.len();
        self.add_phase(Phase { events: total * importance, shares: shares.collect() }, ALIKE);
        let busy_units = |phases: &[Phase]| phases.iter().flat_map(Phase::busy_units).count();
        while self.phases.len() > MOST_PHASES || busy_units(&self.phases) > MOST_BUSY_UNITS {
            // The newest has had no time to grow.
            let older = self.phases.len() - 1;
            self.phases[..older].sort_by(|a, b| a.events.total_cmp(&b.events));
            let slightest = self.phases.remove(0);
            self.add_phase(slightest, f32::MIN);
        }
        for (pair, events) in loads.iter().flat_map(|load| load.traffic.flows()) {
            let [a, b] = pair.map(|lp| self.units.of(lp) as u32);
            *self.flows.entry([a.min(b), a.max(b)]).or_default() += events * importance;
        }
        if self.flows.len() > MOST_FLOWS {
            let mut all = Vec::from_iter(self.flows.values().copied());
            let median = *all.select_nth_unstable_by(self.flows.len() / 2, f64::total_cmp).1;
            self.flows.retain(|_, events| *events > median);
        }
        self.phases.len() > known
    }

    /// Adds the waiting in the hosts' `loads`, and says how many seconds an exchange has taken on average.
    pub fn note_exchanges(&mut self, loads: &[&Load]) -> f64 {
        self.waited +=
            1.0 - loads.iter().map(|load| load.busy).max().unwrap_or_default().as_secs_f64().min(1.0);
        self.exchanges += f64::from(loads[0].rounds.max(1));
        self.waited / self.exchanges
    }

    /// Merges a phase into the one that is most like it, if they overlap by this much.
    fn add_phase(&mut self, new: Phase, least_overlap: f32) {
        let overlaps = self.phases.iter_mut().map(|phase| (phase.overlap(&new), phase));
        match overlaps.max_by(|a, b| a.0.total_cmp(&b.0)) {
            Some((overlap, phase)) if overlap >= least_overlap => phase.absorb(&new),
            _ => self.phases.push(new),
        }
    }

    /// The events of all phases.
    pub fn events(&self) -> f64 {
        self.phases.iter().map(|phase| phase.events).sum()
    }

    /// The load of all phases together, in about `grain` stretches.
    pub fn profile(&self, grain: usize) -> Profile {
        let mut all = Phase { events: 0.0, shares: vec![0.0; self.units.len()] };
        self.phases.iter().for_each(|phase| all.absorb(phase));
        let lengths = (0..self.units.len()).map(|unit| self.units.lps(unit));
        let loads = all.shares.iter().map(|&share| (f64::from(share) * WHOLE) as u32);
        Profile::of_stretches(&Vec::from_iter(lengths.zip(loads)), grain)
    }
}
