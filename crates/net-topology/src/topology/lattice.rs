//! Routers at the points of a box, as meshes, tori and HyperX networks have them.

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::{Invalid, LpId};

use super::blueprint::{Blueprint, KEYS, Paths};
use super::shape::{Shape, Size, largest};
use super::wiring::Trip;
use crate::divisor::Divisor;
use crate::ids::RouterId;
use crate::link::{LinkKind, Tier};

#[derive(Deserialize, JsonSchema)]
pub struct LatticeKeys {
    /// The routers along each dimension, as in `[8, 8]`. The first varies fastest.
    pub dimensions: Vec<u64>,
    /// The endpoints at each router.
    endpoints_per_router: u64,
}

pub struct Lattice {
    /// Those longer than one router. The first varies fastest.
    pub axes: Vec<Axis>,
    pub link: LinkKind,
    first_dimensions: FirstDimensions,
}

/// By the difference of two routers' numbers, the first dimension in which they differ. They agree up to an axis if
/// that difference is a multiple of its `stride`.
///
/// One table of all differences would not stay in the cache, so there is one for each of two digits.
struct FirstDimensions {
    /// The stride of an axis in the middle.
    base: Divisor,
    /// For a digit of zero they have `u8::MAX`.
    low: Vec<u8>,
    high: Vec<u8>,
}

impl FirstDimensions {
    fn new(axes: &[Axis], routers: u32) -> Self {
        let base =
            axes.iter().map(|axis| axis.stride).min_by_key(|stride| stride + routers / stride).unwrap_or(1);
        let first = |difference: u32| {
            let last_agreed = axes.iter().rposition(|axis| difference.is_multiple_of(axis.stride));
            last_agreed.filter(|_| difference > 0).map_or(u8::MAX, |dimension| dimension as u8)
        };
        let high = (0..routers).step_by(base as usize).map(first).collect();
        Self { base: Divisor::new(base), low: (0..base).map(first).collect(), high }
    }

    #[inline(always)]
    fn of(&self, difference: u32) -> Option<usize> {
        let (high, low) = self.base.split(difference);
        Some((*self.low.get(low as usize)?).min(*self.high.get(high as usize)?).into())
    }
}

#[derive(Clone, Copy)]
pub struct Axis {
    pub length: Divisor,
    /// The difference between the numbers of neighbouring routers.
    pub stride: u32,
    pub first_port: u32,
    /// 2⁶⁴ / (`stride` × `length`), rounded up. A router's number times this, wrapping, is the fraction of the way
    /// along the axis at which it lies, with the earlier axes as its lesser digits.
    reciprocal: u64,
}

/// A dimension in which a packet has yet to travel, from one coordinate to another.
#[derive(Clone, Copy)]
pub struct Offset {
    pub dimension: usize,
    pub axis: Axis,
    pub here: u32,
    pub there: u32,
}

impl Lattice {
    /// Along an axis of some length, a router has `ports(length)` and a row `row_links(length)`.
    pub fn new(
        given: LatticeKeys,
        name: &str,
        ports: impl Fn(u32) -> u32,
        row_links: impl Fn(u64) -> u64,
        blueprint: &mut Blueprint,
    ) -> Result<(Self, Shape), Invalid> {
        let dimensions = &given.dimensions;
        if dimensions.is_empty() {
            return Err(KEYS.invalid("dimensions", "there are none", "list their lengths, as in [8, 8]"));
        }
        let lengths = dimensions.iter().map(|&length| KEYS.count("dimensions", length));
        let mut lengths = lengths.collect::<Result<Vec<_>, _>>()?;
        let name = format!("{} {name}", lengths.iter().map(u32::to_string).collect::<Vec<_>>().join("×"));
        lengths.retain(|&length| length > 1);
        let each = KEYS.count("endpoints_per_router", given.endpoints_per_router)?;
        let routers: f64 = lengths.iter().map(|&length| f64::from(length)).product();
        let all_ports = lengths.iter().map(|&length| f64::from(ports(length))).sum();
        let at_most = routers.min(LpId::LIMIT.into()) as u32;
        let key = largest([("topology.endpoints_per_router", each), ("topology.dimensions", at_most)]);
        let (routers, endpoints, most_ports) = Size::regular(routers, all_ports, each).check(key)?;
        let mut shape = Shape {
            name,
            key,
            routers,
            endpoints,
            links: 0,
            most_ports,
            classes: 1,
            endpoint_link: blueprint.link(Tier::Endpoint)?,
            between_clusters: None,
        };
        let (mut axes, mut stride, mut first_port) = (Vec::new(), 1, 0);
        for length in lengths {
            let reciprocal = u64::MAX / u64::from(stride * length) + 1;
            axes.push(Axis { length: Divisor::new(length), stride, first_port, reciprocal });
            shape.links += u64::from(shape.routers / length) * row_links(length.into());
            stride *= length;
            first_port += ports(length);
        }
        let first_dimensions = FirstDimensions::new(&axes, routers);
        Ok((Self { axes, link: blueprint.link_if(routers > 1, Tier::Local)?, first_dimensions }, shape))
    }

    /// The narrowest cut into halves, if parting a row in its middle cuts `in_row(axis)` links.
    pub fn bisections(&self, in_row: impl Fn(&Axis) -> u64) -> Vec<(u64, Tier)> {
        let axes = self.axes.iter().filter(|axis| axis.length.get() > 1);
        let mut rows = Vec::from_iter(axes.map(|axis| (u64::from(axis.length.get()), in_row(axis))));
        rows.sort_unstable();
        vec![(narrowest_cut(&rows), Tier::Local)]
    }

    /// The axis that a port belongs to, and the router's coordinate on it.
    pub fn locate(&self, router: u32, port: u32) -> (Axis, u32) {
        let axis = self.axes[self.axes.partition_point(|axis| axis.first_port <= port) - 1];
        (axis, axis.coordinate(router))
    }

    /// The dimensions in which a trip's two ends differ, in order.
    #[inline]
    pub fn offsets(&self, trip: Trip) -> impl Iterator<Item = Offset> {
        (0..self.axes.len()).filter_map(move |dimension| self.offset_in(dimension, trip))
    }

    /// How a trip's ends differ in one dimension, if they do.
    #[inline]
    pub fn offset_in(&self, dimension: usize, trip: Trip) -> Option<Offset> {
        let axis = self.axes[dimension];
        let (here, there) = (axis.coordinate(trip.at.0), axis.coordinate(trip.to.0));
        (here != there).then_some(Offset { dimension, axis, here, there })
    }

    /// The first dimension in which two routers differ, found with no branch that depends on the routers.
    #[inline(always)]
    pub fn first_offset(&self, at: RouterId, to: RouterId) -> Option<Offset> {
        let dimension = self.first_dimensions.of(at.0.abs_diff(to.0))?;
        let axis = *self.axes.get(dimension)?;
        Some(Offset { dimension, axis, here: axis.coordinate(at.0), there: axis.coordinate(to.0) })
    }

    /// The dimension that a packet must take next, if `paths` leave it no other.
    #[inline(always)]
    pub fn forced_offset(&self, at: RouterId, to: RouterId, paths: Paths) -> Option<Offset> {
        let is_last = |way: &Offset| way.axis.moved(at.0, way.here, way.there) == to.0;
        self.first_offset(at, to).filter(|way| paths == Paths::DimensionOrder || is_last(way))
    }
}

impl Axis {
    #[inline(always)]
    pub fn coordinate(&self, router: u32) -> u32 {
        let fraction = self.reciprocal.wrapping_mul(router.into());
        ((u128::from(fraction) * u128::from(self.length.get())) >> 64) as u32
    }

    /// The router that differs from `router` only in being at `there` on this axis, and not `here`.
    #[inline]
    pub fn moved(&self, router: u32, here: u32, there: u32) -> u32 {
        router - here * self.stride + there * self.stride
    }
}

/// For axes with these lengths and links in the middle of a row, in sorted order. A cut across an axis of odd length leaves its
/// middle plane over, which must be halved in turn.
fn narrowest_cut(axes: &[(u64, u64)]) -> u64 {
    let routers: u64 = axes.iter().map(|&(length, _)| length).product();
    let distinct = (0..axes.len()).filter(|&nth| nth == 0 || axes[nth] != axes[nth - 1]);
    let across = |nth: usize| {
        let (length, in_row) = axes[nth];
        let in_middle =
            if length % 2 == 1 { narrowest_cut(&[&axes[..nth], &axes[nth + 1..]].concat()) } else { 0 };
        routers / length * in_row + in_middle
    };
    distinct.map(across).min().unwrap_or(0)
}
