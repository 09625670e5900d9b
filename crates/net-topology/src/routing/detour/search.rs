//! The shortest live paths from one origin, found without searching the whole network.
//!
//! A path is found backwards, by iterative deepening (IDA*): a depth-first walk from the destination, which
//! enters only routers that may be near enough to the origin. Three lower bounds on that distance guide it:
//!
//! - The topology's own, which is exact in a lattice wherever no dead link is in the way.
//! - A [`Ball`] round the origin, which is what serves networks of small diameter. It may visit one router for
//!   each dead end that the walks have met, so it costs no more than the work that it would have saved.
//! - The dead ends themselves, so that none is walked into twice.
//!
//! The bounds only skip walks that would fail, so the path does not depend on what has been learned so far.

use super::ball::Ball;
use super::map::{Map, Table};
use crate::ids::{PortId, RouterId};

pub struct Search {
    origin: RouterId,
    ball: Ball,
    /// Routers from which a walk has failed, and how far from the origin each therefore is at least.
    dead_ends: Table<RouterId, u32>,
}

/// A router on a path.
pub struct Step {
    pub router: RouterId,
    /// The port that leads on to the destination, unless this is it.
    pub onward: Option<PortId>,
    /// How many of its ports the walk has tried.
    tried: u16,
}

impl Search {
    pub fn new(origin: RouterId) -> Self {
        Self { origin, ball: Ball::around(origin), dead_ends: Table::default() }
    }

    /// How many distances it holds.
    pub fn distances(&self) -> usize {
        self.ball.size() + self.dead_ends.len()
    }

    /// A shortest path, from the destination back to the origin. Each router tries its ports from number
    /// `first_port` on, which spreads flows over the paths that tie and keeps each as straight as it can be.
    pub fn path(&mut self, map: &Map, destination: RouterId, first_port: u32) -> Option<Vec<Step>> {
        // This finds out cheaply that a destination is cut off, such as a router that is down.
        let mut around_destination = None;
        while !self.ball.is_cut_off_from(destination) {
            let (path, dead_ends) = self.walk(map, destination, first_port);
            if !path.is_empty() {
                self.ball.grow(map, dead_ends);
                return Some(path);
            }
            let around_destination = around_destination.get_or_insert_with(|| Ball::around(destination));
            around_destination.grow(map, dead_ends);
            if around_destination.is_cut_off_from(self.origin) {
                break;
            }
            self.ball.grow(map, dead_ends);
        }
        None
    }

    /// The first path that is as short as the destination's lower bound, and how many dead ends were met.
    /// If there is no such path, the one returned is empty, and that bound has risen.
    fn walk(&mut self, map: &Map, destination: RouterId, first_port: u32) -> (Vec<Step>, usize) {
        let length = self.lower_bound(map, destination);
        let mut path = vec![Step { router: destination, onward: None, tried: 0 }];
        let mut dead_ends = 0;
        while let Some(last) = path.len().checked_sub(1) {
            let (router, links_left) = (path[last].router, length - last as u32);
            if router == self.origin {
                break;
            }
            match self.step_back(map, &mut path[last], links_left, first_port) {
                Some(step) => path.push(step),
                None => {
                    self.dead_ends.insert(router, links_left + 1);
                    dead_ends += 1;
                    path.pop();
                }
            }
        }
        (path, dead_ends)
    }

    /// The next neighbour through which the origin may be reached in so many links.
    fn step_back(&self, map: &Map, from: &mut Step, links_left: u32, first_port: u32) -> Option<Step> {
        let ports = map.topology.ports(from.router);
        let first = first_port.checked_rem(ports.into())? as u16;
        (first..ports).chain(0..first).skip(from.tried.into()).find_map(|port| {
            from.tried += 1;
            let wire = map.topology.wire(from.router, PortId(port))?;
            (self.lower_bound(map, wire.router) < links_left && map.is_live(wire)).then_some(Step {
                router: wire.router,
                onward: Some(wire.port),
                tried: 0,
            })
        })
    }

    /// No live path from the origin to this router has fewer links.
    fn lower_bound(&self, map: &Map, router: RouterId) -> u32 {
        self.ball.distance(router).unwrap_or_else(|| {
            let learned = self.dead_ends.get(&router).copied().unwrap_or(0);
            learned.max(self.ball.beyond()).max(map.topology.distance_bound(self.origin, router))
        })
    }
}
