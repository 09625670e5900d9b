//! Adding up the round trip of a path, link by link.

use warpsim_model::{Bytes, Time};
use warpsim_net_base::link::{Link, LinkKind, Tier};

use crate::parts::Parts;

/// The round trip of some links, each with a router; and the part of that which is spent in transmitting.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cost {
    pub total: Time,
    pub on_wires: Time,
}

/// What links cost a full packet and its acknowledgement.
pub struct Costs {
    /// By kind of link.
    links: Vec<Cost>,
    router_delay: Time,
    cuts_through: bool,
}

impl Costs {
    pub fn new(ack_bytes: u32, cuts_through: bool, Parts { links, router, transport, .. }: Parts) -> Self {
        let bytes = Bytes((transport.largest_packet() + ack_bytes).into());
        let cost = |link| {
            let on_wires = links.full_rate(link).time_for(bytes);
            let Link { tier, latency, near, delay, .. } = links[link];
            let near = if tier == Tier::Endpoint { router.usual() } else { &router[near] };
            Cost { total: latency * 2 + near.delay + delay + on_wires, on_wires }
        };
        Self { links: links.numbers().map(cost).collect(), router_delay: router.usual().delay, cuts_through }
    }

    pub fn least(&self) -> Cost {
        self.links.iter().copied().min().unwrap_or_default()
    }

    pub fn most(&self) -> Cost {
        self.links.iter().copied().max().unwrap_or_default()
    }

    pub fn of(&self, link: LinkKind) -> Cost {
        self.links[link.index()]
    }

    pub fn join(&self, a: Cost, b: Cost) -> Cost {
        let overlap = if self.cuts_through { a.on_wires.min(b.on_wires) } else { Time::ZERO };
        // A round trip that is too long is refused later.
        Cost {
            total: a.total.saturating_add(b.total) - overlap,
            on_wires: a.on_wires.saturating_add(b.on_wires) - overlap,
        }
    }

    /// Its links have counted its two endpoints as usual routers.
    pub fn round_trip(&self, path: Cost) -> Time {
        path.total.saturating_sub(self.router_delay * 2).max(Time(1))
    }
}
