//! A breadth-first search over the live links, which goes only as far as it is paid for.

use std::collections::hash_map::Entry;

use super::map::{Map, Table};
use crate::ids::RouterId;
use crate::topology::wires;

/// All the routers within some number of links of one.
pub struct Ball {
    distances: Table<RouterId, u32>,
    radius: u32,
    /// The routers that are `radius` links away.
    frontier: Vec<RouterId>,
    /// How many more routers it may visit.
    budget: usize,
}

impl Ball {
    pub fn around(centre: RouterId) -> Self {
        Self { distances: Table::from_iter([(centre, 0)]), radius: 0, frontier: vec![centre], budget: 0 }
    }

    /// How many routers it holds.
    pub fn size(&self) -> usize {
        self.distances.len()
    }

    /// A router's distance from the centre, if it is in the ball.
    pub fn distance(&self, router: RouterId) -> Option<u32> {
        self.distances.get(&router).copied()
    }

    /// The least distance of any router that is not in the ball.
    pub fn beyond(&self) -> u32 {
        self.radius + 1
    }

    /// Whether it is now certain that no path joins a router to the centre.
    pub fn is_cut_off_from(&self, router: RouterId) -> bool {
        self.frontier.is_empty() && self.distance(router).is_none()
    }

    /// Adds to the budget, and grows by as many whole layers as that allows.
    pub fn grow(&mut self, map: &Map, visits: usize) {
        self.budget += visits;
        while (1..=self.budget).contains(&self.frontier.len()) {
            self.budget -= self.frontier.len();
            self.radius += 1;
            for router in std::mem::take(&mut self.frontier) {
                for (_, wire) in wires(map.topology, router) {
                    if let Entry::Vacant(entry) = self.distances.entry(wire.router)
                        && map.is_live(wire)
                    {
                        entry.insert(self.radius);
                        self.frontier.push(wire.router);
                    }
                }
            }
        }
    }
}
