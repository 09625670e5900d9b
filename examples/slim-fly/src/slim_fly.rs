//! Slim Fly (Besta and Hoefler, 2014): 2q² routers, no two of which are more than two links apart.
//!
//! Each of two *sides* is a q × q grid, with arithmetic modulo the prime q. The router (x, y) of side 0 is wired to
//! the router (m, c) of side 1 if the point lies on the line: y = mx + c. So it has one link to each column of the
//! other side, and port `i` leads to column `i`. Its further ports take certain *steps* up and down its own column.

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::Invalid;
use warpsim_network::topology::{
    Blueprint, KEYS, LinkKind, Previous, Shape, Size, Tier, Topology, Trip, Wire,
};
use warpsim_network::{Divisor, PortId, PortSet, RouterId};

pub const ABOUT: &str = "A graph of diameter two with nearly as many routers as its radix allows.";

#[derive(Deserialize, JsonSchema)]
pub struct SlimFlyKeys {
    /// An odd prime. There are 2q² routers, each with about 3q/2 links to others.
    q: u64,
    /// The endpoints at each router.
    endpoints_per_router: u64,
}

pub struct SlimFly {
    shape: Shape,
    q: Divisor,
    /// For each side, in pairs of opposites.
    steps: [Vec<u32>; 2],
    /// For each side and each number below q: the port that takes that step, if any does.
    step_ports: [Vec<Option<PortId>>; 2],
    /// For each number below q: the one whose product with it is 1.
    inverses: Vec<u32>,
    local: LinkKind,
    global: LinkKind,
}

#[derive(Clone, Copy, PartialEq)]
struct Place {
    side: usize,
    column: u32,
    row: u32,
}

impl SlimFly {
    pub fn new(given: SlimFlyKeys, blueprint: &mut Blueprint) -> Result<Self, Invalid> {
        let q = KEYS.within("q", given.q, 3..=1000)? as u32;
        // Only a prime has a root, whose powers are all the numbers from 1 to q - 1.
        let powers = |root: u32| std::iter::successors(Some(1), move |power| Some(power * root % q));
        let is_root = |&root: &u32| {
            powers(root).take(q as usize).skip(1).position(|power| power == 1) == Some(q as usize - 2)
        };
        let Some(root) = (2..q).find(is_root) else {
            return Err(KEYS.invalid("q", format!("{q} is not a prime"), "use 5, 7, 11, 13, 17, 19…"));
        };
        let steps = [0, 1].map(|side| {
            let halves = powers(root).skip(side).step_by(2).take((q as usize + 1) / 4);
            Vec::from_iter(halves.flat_map(|step| [step, q - step]))
        });
        let port_for = |steps: &[u32], step| {
            Some(PortId(q as u16 + steps.iter().position(|&each| each == step)? as u16))
        };
        let step_ports =
            steps.each_ref().map(|steps| Vec::from_iter((0..q).map(|step| port_for(steps, step))));
        let inverses =
            Vec::from_iter((0..q).map(|number| (1..q).find(|other| number * other % q == 1).unwrap_or(0)));

        let each = KEYS.count("endpoints_per_router", given.endpoints_per_router)?;
        let size = Size::regular((2 * q * q).into(), f64::from(q) + steps[0].len() as f64, each);
        let (routers, endpoints, most_ports) = size.check("topology.q")?;
        let (local, global) = (blueprint.link(Tier::Local)?, blueprint.link(Tier::Global)?);
        let shape = Shape {
            name: format!("Slim Fly with q = {q}"),
            key: "topology.q",
            routers,
            endpoints,
            links: u64::from(routers) * u64::from(most_ports) / 2,
            most_ports,
            classes: 2,
            endpoint_link: blueprint.link(Tier::Endpoint)?,
            between_clusters: Some(blueprint.latency_of(global)),
        };
        Ok(Self { shape, q: Divisor::new(q), steps, step_ports, inverses, local, global })
    }

    fn place(&self, router: RouterId) -> Place {
        let (rest, row) = self.q.split(router.0);
        let (side, column) = self.q.split(rest);
        Place { side: side as usize, column, row }
    }

    fn number(&self, place: Place) -> u32 {
        (place.side as u32 * self.q.get() + place.column) * self.q.get() + place.row
    }

    fn minus(&self, a: u32, b: u32) -> u32 {
        if a >= b { a - b } else { a + self.q.get() - b }
    }

    fn times(&self, a: u32, b: u32) -> u32 {
        self.q.split(a * b).1
    }

    /// A router's neighbour in a column of the other side.
    fn across(&self, from: Place, column: u32) -> Place {
        let product = self.times(from.column, column);
        let shift = if from.side == 0 { product } else { self.minus(0, product) };
        Place { side: 1 - from.side, column, row: self.minus(from.row, shift) }
    }

    /// Its neighbour by one of the ports that stay in its column.
    fn along(&self, from: Place, port: PortId) -> Place {
        let step = self.steps[from.side][port.index() - self.q.get() as usize];
        Place { row: self.q.split(from.row + step).1, ..from }
    }

    /// The port between two routers of one column, if they are neighbours.
    fn step(&self, from: Place, to: Place) -> Option<PortId> {
        self.step_ports[from.side][self.minus(to.row, from.row) as usize]
    }
}

impl Topology for SlimFly {
    fn shape(&self) -> &Shape {
        &self.shape
    }

    fn wire(&self, router: RouterId, port: PortId) -> Option<Wire> {
        let (here, q) = (self.place(router), self.q.get());
        Some(match u32::from(port.0).checked_sub(q) {
            None => Wire::to(self.number(self.across(here, port.0.into())), here.column, self.global),
            Some(nth) => Wire::to(self.number(self.along(here, port)), q + (nth ^ 1), self.local),
        })
    }

    /// A column is a cluster, since only global links leave it.
    fn arrange(&self, place: &mut dyn FnMut(RouterId, u32)) {
        (0..self.shape.routers).for_each(|router| place(RouterId(router), router / self.q.get()));
    }

    fn next_hops(&self, trip: Trip) -> PortSet {
        let (here, there) = (self.place(trip.at), self.place(trip.to));
        if here.side != there.side {
            // Across and then along, or along and then across.
            let (landing, gateway) = (self.across(here, there.column), self.across(there, here.column));
            let is_near = landing == there || self.step(landing, there).is_some();
            is_near
                .then_some(PortId(there.column as u16))
                .into_iter()
                .chain(self.step(here, gateway))
                .collect()
        } else if here.column != there.column {
            // One line joins two points, and two lines cross in one point.
            let run = self.minus(here.column, there.column);
            let slope = self.times(self.minus(here.row, there.row), self.inverses[run as usize]);
            PortSet::only(PortId(if here.side == 0 { slope } else { self.minus(0, slope) } as u16))
        } else if let Some(port) = self.step(here, there) {
            PortSet::only(port)
        } else {
            let ports = (self.q.get() as u16..self.shape.most_ports).map(PortId);
            ports.filter(|&port| self.step(self.along(here, port), there).is_some()).collect()
        }
    }

    /// A path has two links at most, and each has a class of its own.
    fn class(&self, _: Trip, previous: Option<Previous>, _: PortId) -> u8 {
        previous.is_some().into()
    }

    fn sole_hop(&self, at: RouterId, to: RouterId, previous: Previous) -> Option<(PortId, u8)> {
        let port = self.next_hops(Trip { at, to, salt: 0 }).sole()?;
        Some((port, (previous.input.0 < self.shape.most_ports).into()))
    }

    fn distance(&self, from: RouterId, to: RouterId) -> Option<u32> {
        let (here, there) = (self.place(from), self.place(to));
        let are_neighbours = match here.side == there.side {
            true => here.column == there.column && self.step(here, there).is_some(),
            false => self.across(here, there.column) == there,
        };
        Some(if from == to { 0 } else { 2 - u32::from(are_neighbours) })
    }
}
