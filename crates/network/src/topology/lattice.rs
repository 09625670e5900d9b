//! Routers at the points of a box, as meshes, tori and HyperX networks have them.

use warpsim_model::{Invalid, LpId};

use super::{KEYS, Shape, Size, Trip, largest};
use crate::divisor::Divisor;
use crate::link::{LinkKind, Links, Tier};
use crate::scenario;

pub struct Lattice {
    /// Those longer than one router. The first varies fastest.
    pub axes: Vec<Axis>,
    pub link: LinkKind,
}

#[derive(Clone, Copy)]
pub struct Axis {
    pub length: Divisor,
    /// The difference between the numbers of neighbouring routers.
    pub stride: u32,
    pub first_port: u32,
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
        given: &scenario::Topology,
        name: &str,
        ports: impl Fn(u32) -> u32,
        row_links: impl Fn(u64) -> u64,
        links: &mut Links,
    ) -> Result<(Self, Shape), Invalid> {
        let dimensions = KEYS.required("dimensions", given.dimensions.as_ref())?;
        if dimensions.is_empty() {
            return Err(KEYS.invalid("dimensions", "there are none", "list their lengths, as in [8, 8]"));
        }
        let lengths = dimensions.iter().map(|&length| KEYS.count("dimensions", Some(length)));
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
            endpoint_link: links.standard(Tier::Endpoint, true)?,
            between_clusters: None,
        };
        let (mut axes, mut stride, mut first_port) = (Vec::new(), 1, 0);
        for length in lengths {
            axes.push(Axis { length: Divisor::new(length), stride, first_port });
            shape.links += u64::from(shape.routers / length) * row_links(length.into());
            stride *= length;
            first_port += ports(length);
        }
        Ok((Self { axes, link: links.standard(Tier::Local, shape.routers > 1)? }, shape))
    }

    /// The fewest links that a plane across the middle of one axis cuts, if it cuts `in_row(axis)` in each row.
    pub fn bisection_links(&self, routers: u32, in_row: impl Fn(&Axis) -> u64) -> Option<u64> {
        self.axes.iter().map(|axis| u64::from(routers / axis.length.get()) * in_row(axis)).min()
    }

    /// The axis that a port belongs to, and the router's coordinate on it.
    pub fn locate(&self, router: u32, port: u32) -> (Axis, u32) {
        let axis = self.axes[self.axes.partition_point(|axis| axis.first_port <= port) - 1];
        (axis, axis.length.split(router / axis.stride).1)
    }

    /// The dimensions in which a trip's two ends differ, in order.
    #[inline]
    pub fn offsets(&self, trip: Trip) -> impl Iterator<Item = Offset> {
        let (mut from, mut to) = (trip.at.0, trip.to.0);
        self.axes.iter().enumerate().filter_map(move |(dimension, &axis)| {
            let (here, there);
            ((from, here), (to, there)) = (axis.length.split(from), axis.length.split(to));
            (here != there).then_some(Offset { dimension, axis, here, there })
        })
    }
}

impl Axis {
    /// The router that differs from `router` only in being at `there` on this axis, and not `here`.
    pub fn moved(&self, router: u32, here: u32, there: u32) -> u32 {
        router - here * self.stride + there * self.stride
    }
}
