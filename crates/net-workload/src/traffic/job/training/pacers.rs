//! The ranks that set a job's pace. Others mostly wait for these, so only their own waits tell of the network.

use std::collections::BTreeMap;

use super::executor::Pace;
use super::plan::{Pacers, SlowStages, Training};
use super::schedule::Phase;
use crate::traffic::job::transformer::grid::Kind::{Data, Expert, Pipeline};

impl Training {
    pub(super) fn pace(&self, rank: u32) -> Pace {
        let is_straggler = u64::from(self.order.place_of(rank)) < self.stragglers.count;
        Pace { load: self.load(rank), slowdown: if is_straggler { self.stragglers.slowdown } else { 1.0 } }
    }

    fn load(&self, rank: u32) -> f64 {
        self.loads[self.grid.place(Expert, rank) as usize]
    }

    /// The pace of a stage's pacers, and that of the rank which is next likeliest to keep them waiting.
    pub(super) fn slowest_paces(&self, straggler: Option<u32>) -> [Pace; 2] {
        let busiest = Pace { load: self.pacers.busiest_load, slowdown: 1.0 };
        let slow = straggler.map_or(busiest, |rank| self.pace(rank));
        let works = || self.layer.steps(Phase::Backward).iter().filter_map(|step| step.work);
        let time = |pace: Pace| works().map(|work| pace.time(work)).sum::<f64>();
        if time(slow) >= time(busiest) { [slow, busiest] } else { [busiest, slow] }
    }

    pub(super) fn find_pacers(&self) -> Pacers {
        let mut replicas = BTreeMap::<u32, SlowStages>::new();
        for rank in (0..self.stragglers.count as u32).map(|nth| self.order.at(nth)) {
            let [replica, stage] = [Data, Pipeline].map(|kind| self.grid.place(kind, rank));
            let slowest = replicas.entry(replica).or_default().entry(stage).or_insert(rank);
            if self.load(rank) > self.load(*slowest) {
                *slowest = rank;
            }
        }
        let mut slow_replicas = Vec::from_iter(replicas);
        // The bits of positive numbers are in their order.
        slow_replicas.sort_by_cached_key(|(_, stages)| {
            std::cmp::Reverse((stages.values().map(|&rank| self.load(rank).to_bits()).max(), stages.len()))
        });
        let busiest_load = self.loads.iter().copied().fold(0.0, f64::max);
        let places = self.loads.iter().filter(|&&load| load == busiest_load).count();
        let replicas = if slow_replicas.is_empty() { 1 } else { self.grid.degree(Data) };
        let at_a_place = self.grid.ranks / self.pipeline.stages / self.grid.degree(Expert) / replicas;
        Pacers { slow_replicas, busiest_load, peers: places as f64 * f64::from(at_a_place) }
    }

    /// The share of its stage that a rank speaks for.
    pub(super) fn say(&self, rank: u32) -> f64 {
        let Pacers { slow_replicas, busiest_load, peers } = &self.pacers;
        let straggler = match slow_replicas.first() {
            Some((replica, _)) if *replica != self.grid.place(Data, rank) => return 0.0,
            slowest => slowest.and_then(|(_, stages)| stages.get(&self.grid.place(Pipeline, rank))),
        };
        match straggler.copied().filter(|&it| self.slowest_paces(Some(it))[0] == self.pace(it)) {
            Some(straggler) => f64::from(rank == straggler),
            None => f64::from(self.load(rank) == *busiest_load) / peers,
        }
    }
}
