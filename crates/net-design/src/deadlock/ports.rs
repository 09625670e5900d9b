//! A topology's wires in one flat list, which is quicker to walk than its formulas.

use std::collections::VecDeque;

use warpsim_net_base::ids::{PortId, RouterId};
use warpsim_net_topology::topology::Topology;

const UNREACHED: u32 = u32::MAX;

pub struct Ports {
    /// The number of each router's first port, and then that of all ports.
    first: Vec<usize>,
    far_ends: Vec<Option<(RouterId, PortId)>>,
}

impl Ports {
    pub fn new(topology: &dyn Topology) -> Self {
        let (mut first, mut far_ends) = (vec![0], Vec::new());
        for router in (0..topology.shape().routers).map(RouterId) {
            let wires = (0..topology.ports(router)).map(|port| topology.wire(router, PortId(port)));
            far_ends.extend(wires.map(|wire| wire.map(|wire| (wire.router, wire.port))));
            first.push(far_ends.len());
        }
        Self { first, far_ends }
    }

    pub fn routers(&self) -> impl ExactSizeIterator<Item = RouterId> + use<> {
        (0..self.first.len() as u32 - 1).map(RouterId)
    }

    /// How many all routers have, wired or not.
    pub fn count(&self) -> usize {
        self.far_ends.len()
    }

    #[inline]
    pub fn count_at(&self, router: RouterId) -> usize {
        self.first[router.index() + 1] - self.first[router.index()]
    }

    /// A port's place among all.
    #[inline]
    pub fn number(&self, router: RouterId, port: PortId) -> usize {
        self.first[router.index()] + port.index()
    }

    #[inline]
    pub fn far_end(&self, router: RouterId, port: PortId) -> Option<(RouterId, PortId)> {
        self.far_ends[self.number(router, port)]
    }

    /// Each wired port of a router, and the neighbour there.
    #[inline]
    pub fn neighbours(&self, router: RouterId) -> impl Iterator<Item = (PortId, RouterId)> {
        let far_ends = &self.far_ends[self.first[router.index()]..self.first[router.index() + 1]];
        (0..).zip(far_ends).filter_map(|(port, far)| Some((PortId(port), far.as_ref()?.0)))
    }

    /// A distance for each router, before any has been measured.
    pub fn unreached(&self) -> Vec<u32> {
        vec![UNREACHED; self.routers().len()]
    }

    /// Fills in the `distances` from a `root`, unless that has one already, and returns the greatest.
    pub fn measure<N: Iterator<Item = (PortId, RouterId)>>(
        root: RouterId,
        neighbours: impl Fn(RouterId) -> N,
        distances: &mut [u32],
    ) -> u32 {
        if distances[root.index()] != UNREACHED {
            return 0;
        }
        distances[root.index()] = 0;
        let (mut waiting, mut greatest) = (VecDeque::from([root]), 0);
        while let Some(router) = waiting.pop_front() {
            greatest = distances[router.index()];
            for (_, next) in neighbours(router) {
                if distances[next.index()] == UNREACHED {
                    distances[next.index()] = greatest + 1;
                    waiting.push_back(next);
                }
            }
        }
        greatest
    }

    /// A port costs much less there than a packet's hop does.
    pub fn steps_to_measure(&self) -> u64 {
        self.count() as u64 / 8
    }
}

/// The pairs of a number and a class that one walk has come to.
pub struct Visits {
    /// By class and then by number: the last walk that came there.
    last_walk: Vec<Vec<u32>>,
    numbers: usize,
    walk: u32,
}

impl Visits {
    pub fn new(numbers: usize) -> Self {
        Self { last_walk: Vec::new(), numbers, walk: 1 }
    }

    pub fn clear(&mut self) {
        self.walk += 1;
    }

    /// Whether the pair is new.
    #[inline]
    pub fn insert(&mut self, number: usize, class: u8) -> bool {
        if self.last_walk.len() <= class.into() {
            self.last_walk.resize_with(usize::from(class) + 1, || vec![0; self.numbers]);
        }
        std::mem::replace(&mut self.last_walk[usize::from(class)][number], self.walk) != self.walk
    }
}
