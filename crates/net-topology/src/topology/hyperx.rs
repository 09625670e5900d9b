//! A lattice in which every row is fully connected. In each dimension, port `i` leads to coordinate `i`.

use warpsim_model::Invalid;

use super::blueprint::{Blueprint, Paths};
use super::lattice::{Lattice, LatticeKeys, Offset};
use super::shape::{Shape, links_between_halves};
use super::wiring::{Previous, Topology, Trip, Wire, classes_by_valleys};
use crate::containers::port_set::PortSet;
use crate::ids::{PortId, RouterId};
use crate::link::Tier;

pub const ABOUT: &str = "A grid whose rows are fully connected.";

pub struct HyperX {
    shape: Shape,
    lattice: Lattice,
    paths: Paths,
    rise: Rise,
}

/// Where a packet's class of virtual channel rises.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Rise {
    Nowhere,
    AtEachRouter,
    /// At the [valleys](super::class_after_valleys) of the routers' numbers, which takes fewer from three dimensions on.
    AtValleys,
}

impl HyperX {
    pub fn new(given: LatticeKeys, blueprint: &mut Blueprint) -> Result<Self, Invalid> {
        let paths = blueprint.paths;
        let (lattice, mut shape) =
            Lattice::new(given, "HyperX", |length| length, |row| row * (row - 1) / 2, blueprint)?;
        let (rise, classes) = match (paths, lattice.axes.len() as u32) {
            (Paths::DimensionOrder, _) | (_, ..2) => (Rise::Nowhere, 1),
            (_, 2) => (Rise::AtEachRouter, 2),
            (_, dimensions) => (Rise::AtValleys, classes_by_valleys(dimensions)),
        };
        shape.classes = classes;
        Ok(Self { shape, lattice, paths, rise })
    }

    /// The class after a router that a packet has come to from another.
    #[inline(always)]
    fn class_after(&self, at: RouterId, previous: Previous, output: PortId) -> u8 {
        let rises = self.rise == Rise::AtEachRouter
            || self.rise == Rise::AtValleys && self.is_valley(at, [previous.input, output]);
        previous.class + u8::from(rises)
    }

    #[inline(never)]
    fn is_valley(&self, at: RouterId, ports: [PortId; 2]) -> bool {
        ports.into_iter().all(|PortId(port)| {
            let (axis, here) = self.lattice.locate(at.0, port.into());
            u32::from(port) > axis.first_port + here
        })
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

    fn class(&self, trip: Trip, previous: Option<Previous>, output: PortId) -> u8 {
        previous.map_or(0, |previous| self.class_after(trip.at, previous, output))
    }

    fn sole_hop(&self, at: RouterId, to: RouterId, previous: Previous) -> Option<(PortId, u8)> {
        let output = port(self.lattice.forced_offset(at, to, self.paths)?);
        let may_rise = self.rise != Rise::Nowhere && previous.input.0 < self.shape.most_ports;
        Some((output, if may_rise { self.class_after(at, previous, output) } else { previous.class }))
    }

    fn distance(&self, at: RouterId, to: RouterId) -> Option<u32> {
        Some(self.distance_bound(at, to))
    }

    fn distance_bound(&self, at: RouterId, to: RouterId) -> u32 {
        self.lattice.offsets(Trip { at, to, salt: 0 }).count() as u32
    }

    fn bisections(&self) -> Vec<(u64, Tier)> {
        self.lattice.bisections(|axis| links_between_halves(axis.length.get()))
    }
}
