//! How many classes of virtual channel a graph's shortest paths need.
//!
//! A packet's class rises at each [valley](crate::topology::class_after_valleys), so the routers are ranked to give few.

use std::collections::{BTreeSet, VecDeque};

use foldhash::HashSet;

use super::{Found, Graph, MOST_SEARCHED_AHEAD, Vertex};
use crate::topology::{Wire, classes_by_valleys};

/// Valleys are counted if the searches times the links are no more than this. Beyond it, only their absence is noticed.
const MOST_SEARCHED_TO_COUNT: u64 = MOST_SEARCHED_AHEAD / 16;

/// A bit for each of the searches that go side by side.
type Searches = [u64; 8];
const ABREAST: usize = 8 * size_of::<Searches>();

impl Graph {
    /// Ranks the routers, and says how many classes shortest paths then need. One is enough for a fat tree if ranks rise
    /// from its endpoints, and for any tree if they fall from its root. If neither way saves a class, they rise with depth.
    pub(super) fn choose_ranks(&mut self, whole: &[Found]) -> u32 {
        let mut depths = vec![0; self.routers.len()];
        whole.iter().for_each(|found| depths[found.router.index()] = found.depth);
        let deepest = depths.iter().copied().max().unwrap_or(0);
        let (mut fewest, mut best) = (classes_by_valleys(self.longest_path(2 * deepest)), &depths);
        let (heights, falling) = (self.heights(), depths.iter().map(|depth| deepest - depth).collect());
        for levels in [&heights, &falling, &depths] {
            if fewest > 1 {
                self.rank_routers(whole, levels.clone());
                (fewest, best) = self.classes_below(fewest).map_or((fewest, best), |fewer| (fewer, levels));
            }
        }
        self.rank_routers(whole, best.clone());
        fewest.min(u8::MAX.into())
    }

    /// The most links on a shortest path between endpoints, or the `bound` on that if it would take long to find out.
    fn longest_path(&self, bound: u32) -> u32 {
        let ends =
            Vec::from_iter((0..self.routers.len()).filter(|&router| self.routers[router].endpoints > 0));
        let steps = ends.len().div_ceil(ABREAST) as u64 * u64::from(bound);
        if steps.saturating_mul(self.search_cost()) > MOST_SEARCHED_AHEAD / 2 {
            return bound;
        }
        ends.chunks(ABREAST).map(|sources| self.longest_path_from(sources)).max().unwrap_or(0)
    }

    fn longest_path_from(&self, sources: &[usize]) -> u32 {
        let mut reached = vec![Searches::default(); self.routers.len()];
        sources.iter().enumerate().for_each(|(bit, &source)| reached[source][bit / 64] |= 1 << (bit % 64));
        let (mut longest, mut links) = (0, 0);
        loop {
            let (before, mut has_grown) = (reached.clone(), false);
            links += 1;
            for ((router, own), earlier) in self.routers.iter().zip(&mut reached).zip(&before) {
                for wire in &router.wires {
                    own.iter_mut().zip(&before[wire.router.index()]).for_each(|(own, next)| *own |= next);
                }
                has_grown |= own != earlier;
                longest = if own != earlier && router.endpoints > 0 { links } else { longest };
            }
            if !has_grown {
                return longest;
            }
        }
    }

    fn search_cost(&self) -> u64 {
        self.shape.links.max(self.shape.routers.into())
    }

    /// How far each router is from the nearest that has endpoints.
    fn heights(&self) -> Vec<u32> {
        let mut heights =
            Vec::from_iter(self.routers.iter().map(|router| if router.endpoints > 0 { 0 } else { u32::MAX }));
        let mut waiting = VecDeque::from_iter((0..heights.len()).filter(|&router| heights[router] == 0));
        while let Some(router) = waiting.pop_front() {
            for next in self.routers[router].wires.iter().map(|wire| wire.router.index()) {
                if heights[next] == u32::MAX {
                    heights[next] = heights[router] + 1;
                    waiting.push_back(next);
                }
            }
        }
        heights
    }

    /// The classes that shortest paths between endpoints need by the present ranks, if those are fewer than `limit` and
    /// it does not take long to find that out.
    fn classes_below(&self, limit: u32) -> Option<u32> {
        // Routers with the same neighbours, as the leaves of a pod, have the same paths.
        let mut seen = HashSet::default();
        let is_new = |&router: &usize| {
            let Vertex { wires, ascends, endpoints, .. } = &self.routers[router];
            let neighbours = wires.iter().map(|wire| wire.router.0).zip(ascends);
            *endpoints > 0 && seen.insert(BTreeSet::from_iter(neighbours))
        };
        let sources = Vec::from_iter((0..self.routers.len()).filter(is_new));
        let cost = sources.len() as u64 * self.search_cost();
        if cost > MOST_SEARCHED_AHEAD {
            return None;
        }
        let limit = if cost > MOST_SEARCHED_TO_COUNT { limit.min(2) } else { limit };
        sources.iter().try_fold(1, |most: u32, &source| {
            Some(most.max(1 + self.most_valleys_from(source as u32))).filter(|&classes| classes < limit)
        })
    }

    fn most_valleys_from(&self, source: u32) -> u32 {
        let found = self.components([source].into_iter(), |_| true);
        // For each router: its depth, and how often a path to it can have turned, down at a peak or up at a valley.
        let mut paths = vec![(0, 0); self.routers.len()];
        found.iter().for_each(|found| paths[found.router.index()].0 = found.depth);
        let valleys = found.iter().map(|found| {
            let (router, (depth, turns)) = (&self.routers[found.router.index()], paths[found.router.index()]);
            for (wire, &ascends) in router.wires.iter().zip(&router.ascends) {
                let next = &mut paths[wire.router.index()];
                if next.0 > depth {
                    next.1 = u32::max(next.1, turns + u32::from(ascends == (turns % 2 == 1)));
                }
            }
            if router.endpoints > 0 { turns / 2 } else { 0 }
        });
        valleys.max().unwrap_or(0)
    }

    /// Ranks the routers by their levels, and those of one level by a search among themselves. A long path then has few
    /// valleys. By the file's numbers it could have more than there can be channels.
    fn rank_routers(&mut self, whole: &[Found], mut numbers: Vec<u32>) {
        let is_level = |wire: &Wire| {
            let back = self.routers[wire.router.index()].wires[wire.port.index()];
            numbers[wire.router.index()] == numbers[back.router.index()]
        };
        let mut roots = Vec::from_iter(whole.iter().map(|found| found.router.0));
        roots.sort_by_key(|&router| numbers[router as usize]);
        let order = self.components(roots.into_iter(), is_level);
        (0..).zip(order).for_each(|(rank, found)| numbers[found.router.index()] = rank);
        for (router, &rank) in self.routers.iter_mut().zip(&numbers) {
            router.rank = rank;
            router.ascends = router.wires.iter().map(|wire| numbers[wire.router.index()] > rank).collect();
        }
    }
}
