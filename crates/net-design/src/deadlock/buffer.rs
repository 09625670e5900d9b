//! The buffers that can wait for each other.

use serde::{Deserialize, Serialize};
use warpsim_net_base::ids::{Channel, PortId, RouterId};
use warpsim_net_topology::topology::far_end;

use crate::network::Network;

/// One virtual channel of one input, or under PFC one priority class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Buffer {
    pub router: RouterId,
    pub input: PortId,
    pub channel: Channel,
}

impl Buffer {
    pub fn name(self, network: &Network) -> String {
        let Self { router, input, channel } = self;
        let channel = if network.ethernet.is_some() {
            format!("class {}", channel.0)
        } else {
            network.priorities.name(channel)
        };
        let name = |router| network.placement.names.router(router);
        match far_end(&*network.topology, router, input) {
            Some(wire) => format!("{}, {channel} of {input:?} (from {})", name(router), name(wire.router)),
            None => format!("{}, {channel} of {input:?}", name(router)),
        }
    }
}
