//! From a scenario's traffic entries to their patterns.

use std::cell::RefCell;
use warpsim_model::{Inputs, Invalid, Time};
use warpsim_net_base::ids::EntryId;
use warpsim_net_base::scenario::keys::Keys;
use warpsim_net_design::Network;
use warpsim_net_design::scenario::Scenario;
use warpsim_net_design::scenario::kinds::Kinds;
use warpsim_net_design::transports::{self};
use warpsim_net_topology::topology::lattice::LatticeKeys;
use warpsim_net_topology::topology::{self};
use warpsim_net_workload::reduction::Group;
use warpsim_net_workload::traffic::{self, Fabric};

/// It returns the groups that reduce in the network.
pub fn add_traffic(
    network: &mut Network,
    given: &Scenario,
    inputs: &mut dyn Inputs,
) -> Result<Vec<Group>, Invalid> {
    let reducing = RefCell::default();
    let paths = Vec::from_iter((0..given.traffic.len()).map(|number| format!("traffic.{number}")));
    let kinds = given.traffic.iter().zip(&paths);
    let kinds = kinds.map(|(entry, path)| Kinds::installed().patterns.select(entry, Keys(path)));
    let kinds = kinds.collect::<Result<Vec<_>, _>>()?;
    let common = kinds.iter().map(|(_, keys)| keys.parse()).collect::<Result<Vec<_>, _>>()?;
    let numbering = &network.placement.numbering;
    let serving = kinds.iter().enumerate().filter(|(_, (kind, _))| ["rpc", "inference"].contains(&kind.name));
    let servers = serving.map(|(number, (_, keys))| Ok((number, keys.parse()?)));
    let servers = servers.collect::<Result<Vec<_>, Invalid>>()?;
    let (entries, mut pool) =
        traffic::settle(&common, &servers, network.seed, (numbering, network.servers.size), inputs)?;
    let (topology, shape) = Kinds::installed().topologies.select(&given.topology, topology::KEYS)?;
    let lattice = shape.parse::<LatticeKeys>().ok().map(|it| it.dimensions);
    let (mut has_job, mut gpu_keys) = (false, Vec::new());
    for ((entry, (kind, keys)), path) in entries.into_iter().zip(kinds).zip(&paths) {
        let fabric = Fabric {
            topology: &*network.topology,
            placement: &network.placement,
            pool: &pool,
            reducing: (EntryId(network.traffic.len() as u16), &reducing),
            links: &network.links,
            bandwidth: network.injection_bandwidth,
            servers: &network.servers,
            host: &network.host,
            lattice: lattice.as_deref(),
            kind: topology.name,
            mtu: network.transport.mtu,
            header: network.transport.header,
            acknowledges: network.transport.reliable,
            has_connections: transports::of(given.transport.kind).is_some(),
        };
        network.traffic_names.push(entry.name.clone());
        let mut blueprint = traffic::Blueprint::new(Keys(path), entry, fabric, inputs);
        let pattern = (kind.build)(&keys, &mut blueprint)?;
        blueprint.check_shared_endpoints()?;
        blueprint.check_after(pattern.sequencing(), |earlier| network.traffic[earlier].sequencing())?;
        network.traffic.push(pattern);
        has_job |= blueprint.is_job.get();
        gpu_keys.extend(blueprint.gpu_keys);
        let scope = blueprint.scope;
        scope.selections.iter().for_each(|members| pool.take(members));
        network.traffic_scopes.push(scope);
    }
    given.host.ignore_unused(has_job, &gpu_keys, inputs);
    Ok(reducing.into_inner())
}

/// Whether at least one packet in 32 ends a message that a pattern reacts to.
pub fn often_reacts(traffic: &[Box<dyn warpsim_net_workload::traffic::AnyPattern>]) -> bool {
    let reactions =
        traffic.iter().filter(|pattern| pattern.reacts()).map(|pattern| pattern.volume().messages);
    32.0 * reactions.sum::<f64>() >= traffic.iter().map(|pattern| pattern.volume().packets).sum()
}

/// When each entry would begin if the network held nothing up, and when all would be over even if each packet went alone,
/// through every router and back.
pub fn starts_and_horizon(network: &Network) -> (Vec<Time>, Time) {
    let (mut starts, mut ends, mut packets) = (Vec::new(), Vec::<Time>::new(), 0.0);
    for (pattern, scope) in network.traffic.iter().zip(&network.traffic_scopes) {
        let (volume, shift) = (pattern.volume(), scope.after.map_or(Time::ZERO, |before| ends[before]));
        starts.push(shift.saturating_add(volume.start));
        ends.push(shift.saturating_add(volume.end));
        packets += volume.packets;
    }
    let (links, topology) = (&network.links, network.parts().topology);
    let wait = links.kinds().iter().map(|link| link.latency + link.delay).max().unwrap_or_default();
    let round_trip =
        2.0 * f64::from(topology.shape().routers + 1) * (wait + links.longest_packet_time).0 as f64;
    (starts, ends.into_iter().max().unwrap_or_default().saturating_add(Time((packets * round_trip) as u64)))
}
