//! What a probe sees of a switch, and how full its buffers are.

use warpsim_model::{Impossible, Time};

use super::Switch;
use crate::Network;
use crate::ethernet::{Context, Event};
use crate::ids::{Channel, PortId};
use crate::probe::readings::OutputReading;

impl Switch {
    pub fn read_output(&self, output: PortId, now: Time, network: &Network) -> OutputReading {
        let (port, design) = (&self.ports[output.index()], &network.ethernet().switch);
        let queue = |&class: &u8| {
            (class, u64::from(self.queues.get(output, class).bytes() + port.leaving_bytes_of(class, now)))
        };
        // A packet may have begun to leave since the last sweep.
        let class = port.next_class().filter(|_| port.free_at <= now);
        let unbooked = class.map_or(0, |class| self.first_bytes(output, class, network));
        OutputReading {
            link: port.link,
            bytes_sent: port.bytes_sent + u64::from(unbooked),
            free_at: port.free_at + network.links[port.link].time_for(unbooked),
            queues: network.classes.iter().map(queue).collect(),
            paused: design.is_lossless().then_some(port.paused),
        }
    }

    /// Takes an event while its buffers are recorded. They are read after each departure that is due, and after the event.
    #[cold]
    #[inline(never)]
    pub fn handle_and_record(
        &mut self,
        event: &Event,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        self.record_departures(network, cx);
        self.handle(event, network, cx)?;
        self.update_occupancy(cx.now(), network);
        Ok(())
    }

    pub(super) fn record_departures(&mut self, network: &Network, cx: &mut Context) {
        let next_departure = |switch: &Self| {
            let ports = switch.sweeps.ports.iter().map(|&output| (&switch.ports[output.index()], output));
            ports.filter_map(|(port, output)| port.next_class().map(|_| (port.free_at, output))).min()
        };
        while let Some((start, output)) = next_departure(self).filter(|&(start, _)| start <= cx.now()) {
            self.depart(output, [start, start], network, cx);
            self.update_occupancy(start, network);
        }
    }

    fn update_occupancy(&mut self, now: Time, network: &Network) {
        let (Some(occupancy), design) = (&mut self.occupancy, &network.ethernet().switch) else { return };
        for port in (0..self.ports.len() as u16).map(PortId) {
            for class in 0..design.classes {
                let bytes = match design.is_lossless() {
                    true => self.ingress[design.ingress_of(port, class)].charge,
                    false => self.queues.get(port, class).bytes(),
                };
                occupancy.set((port, Channel(class)), bytes, now, network);
            }
        }
    }
}
