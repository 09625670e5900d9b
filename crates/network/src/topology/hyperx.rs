//! A lattice in which every row is fully connected. In each dimension, port `i` leads to coordinate `i`.

use std::ops::Range;

use warpsim_model::Invalid;

use super::lattice::Lattice;
use super::{Blueprint, Paths, Previous, Shape, Topology, Trip, Wire, links_between_halves, only};
use crate::ids::{PortId, RouterId};

pub struct HyperX {
    shape: Shape,
    lattice: Lattice,
    paths: Paths,
}

impl HyperX {
    pub fn new(Blueprint { given, paths, links, .. }: Blueprint) -> Result<Self, Invalid> {
        let (lattice, mut shape) =
            Lattice::new(given, "HyperX", |length| length, |row| row * (row - 1) / 2, links)?;
        if paths == Paths::Any {
            shape.classes = lattice.axes.len().max(1) as u32;
        }
        Ok(Self { shape, lattice, paths })
    }
}

impl Topology for HyperX {
    fn shape(&self) -> &Shape {
        &self.shape
    }

    fn wire(&self, router: RouterId, port: PortId) -> Option<Wire> {
        let (axis, here) = self.lattice.locate(router.0, port.0.into());
        let there = u32::from(port.0) - axis.first_port;
        (there != here)
            .then(|| Wire::to(axis.moved(router.0, here, there), axis.first_port + here, self.lattice.link))
    }

    fn next_hops(&self, trip: Trip, offer: &mut dyn FnMut(Range<u16>)) {
        for offset in self.lattice.offsets(trip) {
            offer(only(offset.axis.first_port + offset.there));
            if self.paths == Paths::DimensionOrder {
                break;
            }
        }
    }

    fn class(&self, _: Trip, previous: Option<Previous>, _: PortId) -> u8 {
        previous.filter(|_| self.paths == Paths::Any).map_or(0, |previous| previous.class + 1)
    }

    fn sole_hop(&self, at: RouterId, to: RouterId, _: Previous) -> Option<(PortId, u8)> {
        let first = self.lattice.offsets(Trip { at, to, salt: 0 }).next()?;
        (self.paths == Paths::DimensionOrder)
            .then_some((PortId((first.axis.first_port + first.there) as u16), 0))
    }

    fn distance(&self, at: RouterId, to: RouterId) -> Option<u32> {
        Some(self.distance_bound(at, to))
    }

    fn distance_bound(&self, at: RouterId, to: RouterId) -> u32 {
        self.lattice.offsets(Trip { at, to, salt: 0 }).count() as u32
    }

    fn bisection_links(&self) -> Option<u64> {
        self.lattice.bisection_links(self.shape.routers, |axis| links_between_halves(axis.length.get()))
    }
}
