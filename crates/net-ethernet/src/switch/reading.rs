//! What a probe sees of a switch, and how full its buffers are.

use warpsim_model::Time;
use warpsim_net_base::ids::{Channel, PortId};
use warpsim_net_design::Network;
use warpsim_net_figures::readings::OutputReading;

use super::Switch;

impl Switch {
    pub fn read_output(&self, output: PortId, now: Time, network: &Network) -> OutputReading {
        let (port, design) = (&self.ports[output.index()], &network.ethernet().switch);
        let queue = |&class: &u8| {
            (class, u64::from(self.queues.get(output, class).bytes() + port.leaving_bytes_of(class, now)))
        };
        OutputReading {
            link: port.link,
            bytes_sent: port.bytes_sent,
            free_at: port.free_at,
            queues: network.classes.iter().map(queue).collect(),
            paused: design.is_lossless().then_some(port.paused),
        }
    }

    /// Notes what its buffers hold from this time on, if they are recorded.
    #[inline(always)]
    pub(super) fn record_occupancy(&mut self, now: Time, network: &Network) {
        if self.occupancy.is_some() {
            self.update_occupancy(now, network);
        }
    }

    #[cold]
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
