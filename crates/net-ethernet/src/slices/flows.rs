//! Which leaves of a sliced tree are expected to send each other most of the packets.

use std::collections::BTreeSet;

use warpsim_model::{LpId, Random};
use warpsim_net_design::Network;

/// With so many samples for each endpoint, a flow that one endpoint sends is seldom missed.
const SAMPLES: u32 = 8;
const MOST_SAMPLES: u32 = 1 << 20;
/// If each leaf talks to so many others, there is nothing to keep together.
const MOST_PARTNERS: usize = 16;

/// See [`FastPaths::expected_flows`](warpsim_model::FastPaths::expected_flows). With whole switches there are none, since a packet between
/// two leaves would visit the host of their spine all the same. Nor are there any if some packets climb higher than that.
pub fn expected(Network { placement, topology, servers, traffic, .. }: &Network) -> Vec<[LpId; 2]> {
    let (mut flows, random) = (BTreeSet::new(), &mut Random::new(0, 0));
    let packets: f64 = traffic.iter().map(|pattern| pattern.volume().packets).sum();
    let samples = f64::from(MOST_SAMPLES.min(SAMPLES * topology.shape().endpoints));
    for pattern in traffic.iter().filter(|_| placement.slicing.is_some()) {
        let own = (samples * pattern.volume().packets / packets) as u32;
        for (from, to) in (0..own).filter_map(|_| pattern.sample_flow(random)) {
            let leaves = [from, to].map(|end| placement.home(end).0);
            if servers.switch_between(from, to).is_some()
                || !flows.insert(leaves.map(|it| placement.router_lp(it)))
            {
                continue;
            }
            if topology.distance_bound(leaves[0], leaves[1]) > 2
                || flows.len() > MOST_PARTNERS * topology.waypoints() as usize
            {
                return Vec::new();
            }
        }
    }
    flows.into_iter().collect()
}
