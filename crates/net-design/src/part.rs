//! How a message is spread over connections. Both ends work that out alike, from its manifest.

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, mix};
use warpsim_net_base::ids::EndpointId;

use crate::entropy::plane_of;
use crate::network::Network;
use crate::wire::event::Manifest;

/// One of the lasting connections from a source to a destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Portable)]
pub struct Lane {
    pub class: u8,
    /// Below `transport.connections`.
    pub number: u8,
}

impl Lane {
    /// A pair's connections are evenly spaced, and so take the planes in turn. As in a switch's hash, the class plays no part.
    #[inline]
    pub fn first_entropy(self, ends: [EndpointId; 2], network: &Network) -> u16 {
        let [from, to] = network.placement.addresses.of(ends);
        let pair = from << 32 | to << 8;
        let offset =
            (u32::from(self.number) << u16::BITS) / u32::from(network.nic().connections.unwrap_or(1));
        (mix(!mix(network.seed) ^ pair) as u16).wrapping_add(offset as u16)
    }

    /// Its plane between these `ends`, if it does not spray.
    pub fn plane(self, ends: [EndpointId; 2], network: &Network) -> usize {
        plane_of(self.first_entropy(ends, network), network.planes().into())
    }
}

/// Consecutive packets of a message, which go on one connection.
#[derive(Clone, Copy)]
pub struct Part {
    /// Unless the message has a connection of its own.
    pub lane: Option<Lane>,
    /// The sequence number of its first packet.
    pub first: u32,
    pub packets: u32,
    /// The size on the wire of all its packets but the last, and of that.
    pub full_bytes: u16,
    pub last_bytes: u16,
}

impl Part {
    /// On the wire.
    #[inline(always)]
    pub fn bytes(self) -> u64 {
        u64::from(self.packets - 1) * u64::from(self.full_bytes) + u64::from(self.last_bytes)
    }
}

/// Parts of nearly equal length. A message with fewer packets than there are connections takes some at random.
#[inline]
pub fn parts(manifest: Manifest, network: &Network) -> impl ExactSizeIterator<Item = Part> {
    let (transport, entry) = (&network.transport, manifest.entry.index());
    let lanes = network.nic().connections.filter(|_| !network.traffic[entry].has_own_connections());
    let (packets, class) = (transport.packets(manifest.size), network.classes[entry]);
    let last_payload = (manifest.size.0 - (packets - 1) * u64::from(transport.mtu)) as u32;
    let count = packets.min(lanes.unwrap_or(1).into());
    (0..count as u16).map(u64::from).map(move |nth| {
        let edge = |nth: u64| if count == 1 { nth * packets } else { nth * packets / count } as u32;
        let [start, end] = [edge(nth), edge(nth + 1)];
        let lane = |lanes: u16| {
            let number =
                if lanes == 1 { 0 } else { (mix(manifest.first.into()) / 2 + nth) % u64::from(lanes) };
            Lane { class, number: number as u8 }
        };
        let payload = if nth + 1 == count { last_payload } else { transport.mtu };
        Part {
            lane: lanes.map(lane),
            first: manifest.first + start,
            packets: end - start,
            full_bytes: transport.largest_packet() as u16,
            last_bytes: transport.wire_bytes(payload) as u16,
        }
    })
}
