//! What a probe sees of a router.

use std::collections::BTreeMap;

use warpsim_model::Time;
use warpsim_net_base::ids::{Channel, PortId};
use warpsim_net_design::Network;
use warpsim_net_figures::readings::OutputReading;

use super::Router;

impl Router {
    pub fn read_output(&self, output: PortId, now: Time, network: &Network) -> OutputReading {
        let waiting =
            self.held().into_iter().chain(self.ports.egress.iter().flat_map(|egress| egress.iter().copied()));
        let waiting = waiting.map(|it| ((it.hop.output, it.hop.channel), it.hop.bytes));
        let booked = self.ports.occupancy.iter().flat_map(|occupancy| occupancy.booked(now));
        let channels = if output.0 < self.first_endpoint_port {
            network.routing.channels.count
        } else if network.router.is_wormhole {
            network.routing.channels.without_detours().end
        } else {
            1
        };
        let priorities = &network.priorities;
        let copies = |channel| {
            priorities.highest_first().map(move |priority| priorities.copy_of(Channel(channel), priority))
        };
        let mut queues = BTreeMap::from_iter((0..channels).flat_map(copies).map(|channel| (channel.0, 0)));
        for ((_, channel), bytes) in waiting.chain(booked).filter(|((port, _), _)| *port == output) {
            *queues.entry(channel.0).or_default() += u64::from(bytes);
        }
        let port = &self.ports[output];
        OutputReading {
            link: port.link,
            bytes_sent: port.bytes_sent,
            free_at: port.free_at,
            queues,
            paused: None,
        }
    }
}
