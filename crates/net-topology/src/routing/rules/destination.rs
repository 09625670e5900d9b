//! Static routing by the destination alone, as InfiniBand's forwarding tables have it.
//!
//! Endpoints are counted in the order in which they hang on routers. Of its n ways on to endpoint d, a router takes number
//! ⌊d / stride⌋ mod n, where the stride is the count of ways that the tiers below it have already told apart. On a tree that
//! is d-mod-k: each destination has one top switch, and no two flows of a shift share a link.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use warpsim_model::Invalid;

use crate::ids::{PortId, RouterId};
use crate::layout::numbering::Numbering;
use crate::routing::RouteContext;
use crate::routing::rule::{Blueprint, Rule};
use crate::scenario::key_set::NoKeys;
use crate::topology::{Topology, Trip, wires};

pub const ABOUT: &str = "Static tables: each router deals the destinations out over its shortest ways in turn. On a tree that is \
                         d-mod-k, as InfiniBand uses. Dimension order on a torus, mesh or HyperX.";

#[derive(Default)]
pub struct Destination {
    numbering: Option<Numbering>,
    /// By router.
    tables: Vec<Table>,
}

struct Table {
    /// How many endpoints hang on the routers before this one.
    endpoints_before: u64,
    stride: u64,
    /// In the order in which destinations are dealt to them: one cable to each neighbour, and then the next to each.
    ports: Vec<PortId>,
}

impl Destination {
    pub fn new(_: NoKeys, _: &Blueprint) -> Result<Self, Invalid> {
        Ok(Self::default())
    }
}

impl Rule for Destination {
    type State = ();

    fn is_oblivious(&self) -> bool {
        true
    }

    fn keeps_flows_together(&self) -> bool {
        true
    }

    fn prepare(&mut self, topology: &dyn Topology, numbering: &Numbering) {
        let mut endpoints = 0;
        let table = |(router, stride)| {
            let endpoints_before = endpoints;
            endpoints += u64::from(topology.endpoints_at(router));
            Table { endpoints_before, stride, ports: dealing_order(topology, router) }
        };
        self.tables = (0..).map(RouterId).zip(strides(topology)).map(table).collect();
        self.numbering = Some(numbering.clone());
    }

    /// The destinations of a dead port are dealt out over the live ones. No other moves.
    fn choose(&self, _: &mut (), trip: Trip, cx: &mut RouteContext) -> Option<PortId> {
        let (home, place) = self.numbering.as_ref()?.home(cx.flow().1);
        let (table, next_hops) = (&self.tables[trip.at.index()], cx.next_hops(trip));
        let turn = (self.tables[home.index()].endpoints_before + u64::from(place)) / table.stride;
        let ways = table.ports.iter().copied().filter(|&port| next_hops.contains(port));
        let count = u64::from(next_hops.len());
        let (round, way) = (turn.checked_div(count)?, turn % count);
        ways.clone().nth(way as usize).filter(|&port| cx.is_live(port)).or_else(|| {
            let mut live = ways.filter(|&port| cx.is_live(port));
            let other = (round + way).checked_rem(live.clone().count() as u64)?;
            live.nth(other as usize)
        })
    }
}

/// It goes by the neighbours' numbers, so that leaves agree on a destination's spine however their ports are cabled.
fn dealing_order(topology: &dyn Topology, router: RouterId) -> Vec<PortId> {
    let mut cables = BTreeMap::new();
    let order = wires(topology, router).map(|(port, wire)| {
        let cable = cables.entry(wire.router).and_modify(|cable| *cable += 1).or_insert(0_u32);
        (*cable, wire.router, port)
    });
    BTreeSet::from_iter(order).into_iter().map(|(.., port)| port).collect()
}

/// Each router's stride: 1 where there are endpoints, and above those, that of a child times the child's parents.
fn strides(topology: &dyn Topology) -> Vec<u64> {
    let (shape, has_endpoints) = (topology.shape(), |&router: &RouterId| topology.endpoints_at(router) > 0);
    let routers = (0..shape.routers).map(RouterId);
    let mut found =
        Vec::from_iter(routers.clone().map(|router| has_endpoints(&router).then_some((0_u32, 1))));
    let mut waiting = VecDeque::from_iter(routers.filter(has_endpoints).map(|router| (router, (0, 1))));
    while let Some((child, (tier, stride))) = waiting.pop_front() {
        let is_above = |router: &RouterId| found[router.index()].is_none_or(|(other, _)| other > tier);
        let parents =
            BTreeSet::from_iter(wires(topology, child).map(|(_, wire)| wire.router).filter(is_above));
        // A longer stride would give all destinations the same turn.
        let stride = Some(stride * parents.len() as u64).filter(|&stride| stride < shape.endpoints.into());
        for parent in parents {
            if found[parent.index()].is_none() {
                waiting.push_back((parent, *found[parent.index()].insert((tier + 1, stride.unwrap_or(1)))));
            }
        }
    }
    found.into_iter().map(|found| found.map_or(1, |(_, stride)| stride)).collect()
}
