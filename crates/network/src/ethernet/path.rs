//! The longest path of an idle network, from which windows, queues and timers take their default sizes.

use warpsim_model::{Bandwidth, Bytes, Time};

use super::parts::Parts;
use crate::link::{BIT_PICOSECONDS_PER_BYTE, LinkKind};
use crate::shortest_path;

/// The paths from the first endpoint to so many others are compared.
const SAMPLES: u64 = 16;

pub struct LongestPath {
    /// Of a full packet and its acknowledgement.
    pub round_trip: Time,
    /// Of an endpoint's link.
    pub bandwidth: Bandwidth,
}

impl LongestPath {
    /// Links that `links.slow` names count at their full rate, since NICs do not know that they are slow.
    pub fn find(ack_bytes: u32, cuts_through: bool, parts: Parts) -> Self {
        let Parts { links, router, transport, .. } = parts;
        let round_trip = |path: Vec<LinkKind>| {
            let one_way = path
                .iter()
                .fold(router.delay * (path.len() as u64 - 1), |sum, &kind| sum + links[kind].latency);
            let bytes = Bytes((transport.largest_packet() + ack_bytes).into());
            let on_wires = path.iter().map(|&kind| links.full_rate(kind).time_for(bytes));
            one_way * 2
                + on_wires.fold(Time::ZERO, |all, one| if cuts_through { all.max(one) } else { all + one })
        };
        let numbering = &parts.placement.numbering;
        let (first, last) = (numbering.nth(0), u64::from(numbering.count() - 1));
        let others = (0..=SAMPLES).map(|sample| numbering.nth((last * sample).div_ceil(SAMPLES) as u32));
        Self {
            round_trip: others
                .filter_map(|to| shortest_path::links([first, to], parts.topology, parts.placement))
                .map(round_trip)
                .max()
                .unwrap_or(Time(1)),
            bandwidth: links.full_rate(parts.topology.endpoint_link(first)),
        }
    }

    /// What an endpoint's link carries in the round trip.
    pub fn link_bytes(&self) -> u64 {
        let bits = u128::from(self.round_trip.0) * u128::from(self.bandwidth.0);
        (bits / u128::from(BIT_PICOSECONDS_PER_BYTE)) as u64
    }
}
