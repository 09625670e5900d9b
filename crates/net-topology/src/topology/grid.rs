//! Meshes and tori. In dimension `d`, port `2d` leads up and port `2d + 1` leads down.

use std::hint::select_unpredictable;

use warpsim_model::Invalid;

use super::blueprint::{Blueprint, Paths};
use super::lattice::{Axis, Lattice, LatticeKeys, Offset};
use super::shape::Shape;
use super::wiring::{Previous, Topology, Trip, Wire, classes_by_valleys};
use crate::containers::port_set::PortSet;
use crate::ids::{PortId, RouterId};
use crate::link::Tier;

pub const ABOUT_TORUS: &str = "A grid whose rows close into rings.";
pub const ABOUT_MESH: &str = "A grid. One of `[1]` is a single switch.";

pub struct Grid {
    shape: Shape,
    lattice: Lattice,
    torus: bool,
    scheme: Scheme,
    /// Whether a path can take two links of one ring. In a ring of three none does, so none waits round it.
    has_long_rings: bool,
}

/// How classes of virtual channel keep the grid free of deadlock.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Scheme {
    /// Packets that wrap round a ring take class 1 for the whole of that dimension.
    DimensionOrder,
    /// Linder and Harden's: a class for each of so many combinations of directions in the dimensions
    /// after the first, and as many more after each link that wraps round.
    Directions(u8),
    /// One more at each [valley](super::class_after_valleys) of the routers' numbers, where that takes fewer.
    Valleys,
}

impl Grid {
    pub fn torus(given: LatticeKeys, blueprint: &mut Blueprint) -> Result<Self, Invalid> {
        Self::new(true, given, blueprint)
    }

    pub fn mesh(given: LatticeKeys, blueprint: &mut Blueprint) -> Result<Self, Invalid> {
        Self::new(false, given, blueprint)
    }

    fn new(torus: bool, given: LatticeKeys, blueprint: &mut Blueprint) -> Result<Self, Invalid> {
        let row_links = |row| if torus && row > 2 { row } else { row - 1 };
        let (lattice, shape) =
            Lattice::new(given, if torus { "torus" } else { "mesh" }, |_| 2, row_links, blueprint)?;
        let has_long_rings = torus && lattice.axes.iter().any(|axis| axis.length.get() > 3);
        let mut grid = Self { shape, lattice, torus, scheme: Scheme::DimensionOrder, has_long_rings };
        let axes = &grid.lattice.axes;
        let rings = axes.iter().filter(|axis| grid.is_ring(axis)).count() as u32;
        let across =
            |axis: &Axis| if grid.is_ring(axis) { axis.length.get() / 2 } else { axis.length.get() - 1 };
        let by_valleys = classes_by_valleys(axes.iter().map(across).sum());
        let directions = 1 << axes.len().saturating_sub(1);
        (grid.scheme, grid.shape.classes) = match blueprint.paths {
            Paths::DimensionOrder => (Scheme::DimensionOrder, 1 + u32::from(has_long_rings)),
            Paths::Any if by_valleys < directions * (rings + 1) => (Scheme::Valleys, by_valleys),
            Paths::Any => (Scheme::Directions(directions as u8), directions * (rings + 1)),
        };
        Ok(grid)
    }

    /// Two routers are joined once, even in a torus.
    #[inline]
    fn is_ring(&self, axis: &Axis) -> bool {
        self.torus && axis.length.get() > 2
    }

    /// Whether a port leads to a router with a higher number.
    #[inline]
    fn ascends(&self, at: RouterId, port: PortId) -> bool {
        let axis = self.lattice.axes[port.index() / 2];
        let here = axis.coordinate(at.0);
        if port.0 % 2 == 1 { here == 0 } else { here + 1 < axis.length.get() }
    }

    /// Whether the shorter way is down. Half way round a ring, the trip's salt decides.
    #[inline]
    fn goes_down(&self, offset: Offset, trip: Trip) -> bool {
        let Offset { dimension, axis, here, there } = offset;
        let (twice, length) = (2 * here.abs_diff(there), axis.length.get());
        if !self.is_ring(&axis) || twice < length {
            there < here
        } else if twice > length {
            there > here
        } else {
            trip.salt >> dimension & 1 == 1
        }
    }
}

impl Topology for Grid {
    fn shape(&self) -> &Shape {
        &self.shape
    }

    fn wire(&self, router: RouterId, port: PortId) -> Option<Wire> {
        let (axis, here) = self.lattice.locate(router.0, port.0.into());
        let (last, down) = (axis.length.get() - 1, port.0 % 2 == 1);
        let there = match down {
            true if here > 0 => here - 1,
            false if here < last => here + 1,
            _ if self.is_ring(&axis) => last - here,
            _ => return None,
        };
        Some(Wire::to(axis.moved(router.0, here, there), (port.0 ^ 1).into(), self.lattice.link))
    }

    fn next_hops(&self, trip: Trip) -> PortSet {
        let port = |way: Offset| PortId(way.axis.first_port as u16 + u16::from(self.goes_down(way, trip)));
        match self.scheme {
            Scheme::DimensionOrder => {
                self.lattice.first_offset(trip.at, trip.to).map(port).into_iter().collect()
            }
            _ => self.lattice.offsets(trip).map(port).collect(),
        }
    }

    fn class(&self, trip: Trip, previous: Option<Previous>, output: PortId) -> u8 {
        let down = output.0 % 2 == 1;
        let along = || self.lattice.offset_in(output.index() / 2, trip);
        match (self.scheme, previous) {
            (Scheme::Valleys, _) => previous.map_or(0, |Previous { input, class }| {
                class + u8::from(self.ascends(trip.at, input) & self.ascends(trip.at, output))
            }),
            (Scheme::DimensionOrder, Some(previous)) if previous.input.0 ^ 1 == output.0 => previous.class,
            (Scheme::DimensionOrder, _) => {
                (self.has_long_rings & along().is_some_and(|way| down != (way.there < way.here))).into()
            }
            (Scheme::Directions(directions), _) => {
                let bit = |way: Offset| (u32::from(self.goes_down(way, trip)) << way.dimension >> 1) as u8;
                let class =
                    previous.map_or_else(|| self.lattice.offsets(trip).map(bit).sum(), |hop| hop.class);
                let wraps = |way: Offset| way.here == if down { 0 } else { way.axis.length.get() - 1 };
                class + directions * u8::from(along().is_some_and(wraps))
            }
        }
    }

    fn salt_bits(&self) -> u64 {
        let has_ties = |axis: &Axis| self.is_ring(axis) && axis.length.get().is_multiple_of(2);
        (0..).zip(&self.lattice.axes).map(|(dimension, axis)| u64::from(has_ties(axis)) << dimension).sum()
    }

    fn sole_hop(&self, at: RouterId, to: RouterId, previous: Previous) -> Option<(PortId, u8)> {
        if self.scheme != Scheme::DimensionOrder {
            return None;
        }
        let way = self.lattice.first_offset(at, to)?;
        let (twice, length) = (2 * way.here.abs_diff(way.there), way.axis.length.get());
        let wraps = self.is_ring(&way.axis) & (twice > length);
        let output = (way.axis.first_port + u32::from((way.there < way.here) ^ wraps)) as u16;
        let class = select_unpredictable(
            previous.input.0 ^ 1 == output,
            previous.class,
            (wraps & self.has_long_rings).into(),
        );
        (twice != length || !self.is_ring(&way.axis)).then_some((PortId(output), class))
    }

    fn distance(&self, from: RouterId, to: RouterId) -> Option<u32> {
        Some(self.distance_bound(from, to))
    }

    fn distance_bound(&self, at: RouterId, to: RouterId) -> u32 {
        let links = |Offset { axis, here, there, .. }| {
            let straight = here.abs_diff(there);
            if self.is_ring(&axis) { straight.min(axis.length.get() - straight) } else { straight }
        };
        self.lattice.offsets(Trip { at, to, salt: 0 }).map(links).sum()
    }

    fn bisections(&self) -> Vec<(u64, Tier)> {
        self.lattice.bisections(|axis| 1 + u64::from(self.is_ring(axis)))
    }
}
