//! A lattice in which every row is fully connected. In each dimension, port `i` leads to coordinate `i`.

use warpsim_model::Invalid;

use super::blueprint::{Blueprint, Paths};
use super::lattice::{Lattice, LatticeKeys, Offset};
use super::shape::{Shape, links_between_halves};
use super::wiring::{Previous, Topology, Trip, Wire};
use crate::ids::{PortId, RouterId};
use crate::link::Tier;
use crate::port_set::PortSet;

pub const ABOUT: &str = "A grid whose rows are fully connected.";

pub struct HyperX {
    shape: Shape,
    lattice: Lattice,
    paths: Paths,
}

impl HyperX {
    pub fn new(given: LatticeKeys, blueprint: &mut Blueprint) -> Result<Self, Invalid> {
        let paths = blueprint.paths;
        let (lattice, mut shape) =
            Lattice::new(given, "HyperX", |length| length, |row| row * (row - 1) / 2, blueprint)?;
        if paths == Paths::Any {
            shape.classes = lattice.axes.len().max(1) as u32;
        }
        Ok(Self { shape, lattice, paths })
    }
}

#[inline]
fn port(way: Offset) -> PortId {
    PortId((way.axis.first_port + way.there) as u16)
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

    fn next_hops(&self, trip: Trip) -> PortSet {
        match self.paths {
            Paths::DimensionOrder => {
                self.lattice.first_offset(trip.at, trip.to).map(port).into_iter().collect()
            }
            Paths::Any => self.lattice.offsets(trip).map(port).collect(),
        }
    }

    fn class(&self, _: Trip, previous: Option<Previous>, _: PortId) -> u8 {
        previous.filter(|_| self.paths == Paths::Any).map_or(0, |previous| previous.class + 1)
    }

    fn sole_hop(&self, at: RouterId, to: RouterId, previous: Previous) -> Option<(PortId, u8)> {
        let climbs = (self.paths == Paths::Any) & (previous.input.0 < self.shape.most_ports);
        Some((port(self.lattice.forced_offset(at, to, self.paths)?), previous.class + u8::from(climbs)))
    }

    fn distance(&self, at: RouterId, to: RouterId) -> Option<u32> {
        Some(self.distance_bound(at, to))
    }

    fn distance_bound(&self, at: RouterId, to: RouterId) -> u32 {
        self.lattice.offsets(Trip { at, to, salt: 0 }).count() as u32
    }

    fn bisections(&self) -> Vec<(u64, Tier)> {
        self.lattice.bisections(self.shape.routers, |axis| links_between_halves(axis.length.get()))
    }
}
