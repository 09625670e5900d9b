//! How long a message would take in an idle network, which its slowdown and its delay are measured against.

use warpsim_model::{Bandwidth, Bytes, Time};
use warpsim_net_base::ids::EndpointId;
use warpsim_net_base::link::{LinkKind, Tier};
use warpsim_net_topology::shortest_path;

use crate::congestion::Protocol;
use crate::network::Network;
use crate::part::parts;
use crate::wire::event::Manifest;

/// One link of a packet's path.
#[derive(Clone, Copy)]
pub struct Stage {
    pub link: LinkKind,
    pub rate: Bandwidth,
    /// How many full packets of the same message cross it first.
    pub ahead: u64,
}

/// By the quickest of the shortest paths, with no host costs, and with all links at their full rate.
pub fn of(ends @ [from, to]: [EndpointId; 2], manifest: Manifest, network: &Network) -> Option<Time> {
    if let Some((switch, peer)) = network.servers.scale_up.zip(network.servers.through_switch(from, to)) {
        let onward = if peer == to { Time::ZERO } else { of([peer, to], manifest, network)? };
        return Some(switch.latency + switch.bandwidth.time_for(manifest.size) + onward);
    }
    let (ahead, bytes) = last_packet(ends, manifest, network);
    let Network { topology, placement, links, .. } = network;
    let time = |path: &[LinkKind]| {
        along(path.iter().map(|&link| Stage { link, rate: links.full_rate(link), ahead }), bytes, network)
    };
    match are_paths_alike(network) {
        true => Some(time(&shortest_path::links(ends, &**topology, placement)?)),
        false => shortest_path::least_time(ends, (&**topology, placement, links), time),
    }
}

/// Whether all the shortest paths between two endpoints take equally long. A dragonfly's may have more or fewer local links.
fn are_paths_alike(Network { links, topology_kind, .. }: &Network) -> bool {
    let is_uniform = |tier| {
        let kinds = links.numbers().filter(|&kind| links[kind].tier == tier);
        let mut terms =
            kinds.map(|kind| (links[kind].latency, links[kind].delay, links.condition(kind).rated));
        terms.next().is_none_or(|first| terms.all(|other| other == first))
    };
    !topology_kind.starts_with("dragonfly") && is_uniform(Tier::Local) && is_uniform(Tier::Global)
}

/// The packet that completes a message in an idle network: how many are ahead of it in its plane, and its wire bytes.
pub fn last_packet(ends: [EndpointId; 2], manifest: Manifest, network: &Network) -> (u64, Bytes) {
    let (transport, size) = (&network.transport, manifest.size);
    if network.nic.as_ref().is_some_and(|nic| !nic.is_sprayed()) {
        return last_of_fullest_plane(ends, manifest, network);
    }
    // Its packets take the planes in turn. The first plane has the most to carry, and the last packet if it has more than all others.
    let (packets, planes) = (transport.packets(size), u64::from(network.planes()));
    let short_by = if (packets - 1) % planes == 0 { packets * u64::from(transport.mtu) - size.0 } else { 0 };
    (packets.div_ceil(planes) - 1, Bytes(u64::from(transport.largest_packet()) - short_by))
}

/// The same for a message whose parts keep to the planes of their connections.
fn last_of_fullest_plane(ends: [EndpointId; 2], manifest: Manifest, network: &Network) -> (u64, Bytes) {
    let mut planes = vec![(0, 0); network.planes().into()];
    for part in parts(manifest, network) {
        let (packets, last_bytes) = &mut planes[part.lane.map_or(0, |lane| lane.plane(ends, network))];
        (*packets, *last_bytes) = (*packets + u64::from(part.packets), part.last_bytes);
    }
    let (packets, last_bytes) = planes.into_iter().fold((1, 0), Ord::max);
    (packets - 1, Bytes(last_bytes.into()))
}

/// From when a message begins to leave until a packet of it, of so many wire `bytes`, has all arrived.
pub fn along(path: impl IntoIterator<Item = Stage>, bytes: Bytes, network: &Network) -> Time {
    if network.router.is_wormhole {
        return along_in_flits(path, bytes, network);
    }
    let full = Bytes(network.transport.largest_packet().into());
    // When the message's first packet and this one start on the link, and how much later than the first the one before
    // this one does. The slowest link so far decides that.
    let (mut first, mut own, mut spread) = (Time::ZERO, Time::ZERO, Time::ZERO);
    let mut previous: Option<Stage> = None;
    for stage in path {
        if let Some(previous) = previous {
            first = first.saturating_add(hop(previous, stage, full, network));
            own = own.saturating_add(hop(previous, stage, bytes, network));
        }
        if let Some(gaps) = stage.ahead.checked_sub(1) {
            let each = stage.rate.time_for(full);
            spread = spread.max(Time(each.0.saturating_mul(gaps)));
            own = own.max(first.saturating_add(spread).saturating_add(each));
        }
        previous = Some(stage);
    }
    previous
        .map_or(own, |last| own.saturating_add(last.rate.time_for(bytes) + network.links[last.link].latency))
}

/// The same under wormhole switching. Where bandwidths differ, it can be short by a flit's time on each link.
fn along_in_flits(path: impl IntoIterator<Item = Stage>, bytes: Bytes, network: &Network) -> Time {
    let (full, flit) =
        (Bytes(network.transport.largest_packet().into()), u64::from(network.router.credit_unit));
    // When the message's first bit starts on the link, and when this packet's last has left.
    let (mut first, mut last, mut previous) = (Time::ZERO, Time::ZERO, None::<Stage>);
    for stage in path {
        if let Some(previous) = previous {
            let (head, link) =
                (Bytes(flit).min(if stage.ahead > 0 { full } else { bytes }), &network.links[previous.link]);
            first = first.saturating_add(hop(previous, stage, head, network));
            last = last.saturating_add(link.latency + link.delay);
        }
        let ahead = Time(stage.rate.time_for(full).0.saturating_mul(stage.ahead));
        last = last.max(first.saturating_add(ahead).saturating_add(stage.rate.time_for(bytes)));
        previous = Some(stage);
    }
    previous.map_or(last, |stage| last.saturating_add(network.links[stage.link].latency))
}

/// [`along`] for a packet with so many `ahead` of it, of which only a window's worth may be unacknowledged. Each full window before
/// its own then takes a round trip.
pub fn within_window(
    path: impl DoubleEndedIterator<Item = Stage> + Clone,
    (ahead, bytes): (u64, Bytes),
    network: &Network,
) -> Time {
    let (transport, unhindered) = (&network.transport, along(path.clone(), bytes, network));
    let window = path.clone().next().map_or(transport.window, |first| network.window_behind(first.link));
    let per_window = match &network.nic {
        None => window / u64::from(transport.mtu),
        Some(nic) if nic.protocol == Protocol::Roce => u64::MAX,
        Some(_) => window.div_ceil(transport.largest_packet().into()),
    };
    if ahead < per_window {
        return unhindered;
    }
    // A link that only some of the packets took has the same share of the last window.
    let share = |crossed| (u128::from(crossed) * u128::from(ahead % per_window) / u128::from(ahead)) as u64;
    let last_window = path.clone().map(|stage| Stage { ahead: share(stage.ahead), ..stage });
    let earlier = Time(there_and_back(path, network).0.saturating_mul(ahead / per_window));
    unhindered.max(earlier.saturating_add(along(last_window, bytes, network)))
}

/// The time of a lone full packet, and of its acknowledgement over the same links.
pub fn there_and_back(path: impl DoubleEndedIterator<Item = Stage> + Clone, network: &Network) -> Time {
    let (transport, path) = (&network.transport, path.map(|stage| Stage { ahead: 0, ..stage }));
    let ack = network.nic.as_ref().map_or(transport.wire_bytes(0), |nic| nic.ack_bytes);
    let there = along(path.clone(), Bytes(transport.largest_packet().into()), network);
    there.saturating_add(along(path.rev(), Bytes(ack.into()), network))
}

/// The least time from a packet's start on one link to its start on the next.
fn hop(input: Stage, output: Stage, bytes: Bytes, network: &Network) -> Time {
    // A packet that cuts through may leave so long before its tail has come.
    let head_start = match &network.ethernet {
        Some(fabric) if !fabric.switch.cuts_through => Time::ZERO,
        _ => output.rate.time_for(bytes),
    };
    network.links[input.link].latency
        + network.links[input.link].delay
        + input.rate.time_for(bytes).saturating_sub(head_start)
}
