//! How a flow is spread between two routers, if each router deals it out evenly over its live ways on.

use std::collections::BTreeMap;

use foldhash::HashMap;
use warpsim_model::{Time, mix};
use warpsim_net_base::ids::{PortId, RouterId};
use warpsim_net_topology::topology::Trip;
use warpsim_network::fluid::View;

use super::Resources;
use crate::demand::Load;

/// All are forgotten once they have so many loads, which is 128 MiB of them.
const MOST_KEPT: usize = 16 << 20;
/// So many of a router's detours stand for all.
const DETOURS: u64 = 16;

#[derive(Default)]
pub struct Spreads {
    known: HashMap<[RouterId; 2], Option<Box<[Load]>>>,
    loads: usize,
}

impl Spreads {
    /// Each link's share of the flow, if there is a path.
    pub fn between(
        &mut self,
        ends: [RouterId; 2],
        now: Time,
        view: View,
        resources: &Resources,
    ) -> Option<&[Load]> {
        if self.loads > MOST_KEPT {
            *self = Self::default();
        }
        let work_out = || spread(ends, now, view, resources).inspect(|loads| self.loads += 4 + loads.len());
        self.known.entry(ends).or_insert_with(work_out).as_deref()
    }
}

fn spread([from, to]: [RouterId; 2], now: Time, view: View, resources: &Resources) -> Option<Box<[Load]>> {
    let View { topology, detours, .. } = view;
    let (mut shares, mut reached) = (BTreeMap::<u32, f64>::new(), BTreeMap::from([(from, 1.0)]));
    let mut cross = |at: RouterId, port: PortId, share: f64| {
        *shares.entry(resources.link(at, port)).or_default() += share;
        topology.wire(at, port).map(|wire| wire.router)
    };
    while !reached.is_empty() {
        for (at, share) in std::mem::take(&mut reached).into_iter().filter(|&(at, _)| at != to) {
            // Between them, these salts break a tie both ways.
            let ways = [0, u64::MAX].map(|salt| topology.next_hops(Trip { at, to, salt }));
            let ways = Vec::from_iter(
                ways.iter().flat_map(|ports| ports.iter()).filter(|&port| detours.is_live(at, port, now)),
            );
            for &port in &ways {
                let share = share / ways.len() as f64;
                *reached.entry(cross(at, port, share)?).or_default() += share;
            }
            for salt in (0..DETOURS).filter(|_| ways.is_empty()).map(mix) {
                let mut trip = Trip { at, to, salt };
                while trip.at != to {
                    trip.at =
                        cross(trip.at, detours.next_hop(topology, now, at, trip)?, share / DETOURS as f64)?;
                }
            }
        }
    }
    Some(shares.into_iter().map(|(link, share)| (link, share as f32)).collect())
}
