//! Leaves out the resources that can never be what limits a flow.
//!
//! A training step repeats a few demands, each of which loads hundreds of ports alike. If two resources are loaded by the same
//! demands, and none takes a larger share of the first than of the second, the first is never full before the second. So rates
//! are the same without it, until a demand comes that was not known.

use std::rc::Rc;

use crate::demand::{Demand, Load};

/// A resource is compared with no more than so many of its peers.
const MOST_RIVALS: usize = 16;
/// Pruning waits until flows have cost so many times what it does, with no new demand among them.
const PATIENCE: usize = 16;

/// The demands that have been started and may be again, each with the loads that count.
#[derive(Default)]
pub struct Known {
    demands: Vec<(Rc<Demand>, Rc<[Load]>)>,
    is_pruned: bool,
    /// How many loads they have, and had when the unused ones were last dropped.
    loads: usize,
    loads_in_use: usize,
    /// The loads of the flows that have started since the last new demand.
    repeated: usize,
}

impl Known {
    pub fn loads_of(&self, demand: &Rc<Demand>) -> Option<Rc<[Load]>> {
        let (_, loads) =
            self.demands.get(demand.place.get()).filter(|(known, _)| Rc::ptr_eq(known, demand))?;
        Some(loads.clone())
    }

    /// Notes that a known demand is started again.
    pub fn repeat(&mut self, loads: &[Load]) {
        self.repeated += loads.len();
    }

    /// Nothing may be pruned.
    pub fn add(&mut self, demand: &Rc<Demand>) {
        if self.loads > 2 * self.loads_in_use + 1024 {
            self.drop_unused();
        }
        demand.place.set(self.demands.len());
        self.demands.push((demand.clone(), demand.loads.clone()));
        self.loads += demand.loads.len();
    }

    fn drop_unused(&mut self) {
        self.demands.retain(|(demand, _)| Rc::strong_count(demand) > 1);
        self.demands.iter().enumerate().for_each(|(place, (demand, _))| demand.place.set(place));
        self.loads = self.demands.iter().map(|(demand, _)| demand.loads.len()).sum();
        self.loads_in_use = self.loads;
    }

    /// Makes all loads count again, and returns whether any had not.
    pub fn restore(&mut self) -> bool {
        if self.is_pruned {
            self.demands.iter_mut().for_each(|(demand, loads)| *loads = demand.loads.clone());
        }
        self.repeated = 0;
        std::mem::take(&mut self.is_pruned)
    }

    pub fn is_worth_pruning(&self, resources: usize) -> bool {
        !self.is_pruned && self.repeated > PATIENCE * self.loads + resources
    }

    pub fn prune(&mut self, capacities: &[f64]) {
        self.drop_unused();
        // By resource: the demands that load it, and the shares of it that they take at a rate of one.
        let mut columns = vec![(Vec::new(), Vec::new()); capacities.len()];
        for (place, (demand, _)) in self.demands.iter().enumerate() {
            for &(resource, load) in demand.loads.iter() {
                let (users, shares) = &mut columns[resource as usize];
                users.push(place as u32);
                shares.push(f64::from(load) / capacities[resource as usize]);
            }
        }
        // One that is at least as full as another under every demand comes before it.
        let fullness = Vec::from_iter(columns.iter().map(|(_, shares)| shares.iter().sum::<f64>()));
        let mut order = Vec::from_iter((0..columns.len()).filter(|&it| !columns[it].0.is_empty()));
        order.sort_by(|&a, &b| columns[a].0.cmp(&columns[b].0).then(fullness[b].total_cmp(&fullness[a])));
        let (mut counts, mut rivals) = (vec![false; columns.len()], Vec::new());
        for peers in order.chunk_by(|&a, &b| columns[a].0 == columns[b].0) {
            rivals.clear();
            for &resource in peers {
                let covers =
                    |&rival: &usize| columns[rival].1.iter().zip(&columns[resource].1).all(|(a, b)| a >= b);
                counts[resource] = !rivals.iter().take(MOST_RIVALS).any(covers);
                rivals.extend(counts[resource].then_some(resource));
            }
        }
        for (demand, loads) in &mut self.demands {
            *loads = demand.loads.iter().copied().filter(|load| counts[load.0 as usize]).collect();
        }
        self.is_pruned = true;
    }
}
