//! Cutting through to a faster link. A frame's last bit must not leave before it has come, so the frame *lags*: it comes
//! again, from the switch itself, once its output can't outrun its input.

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};
use warpsim_net_base::ids::{PortId, RouterId};
use warpsim_net_base::link::LinkKind;
use warpsim_net_design::Network;
use warpsim_net_design::wire::frame::Frame;
use warpsim_net_device::link_layer::link_end::Far;
use warpsim_net_topology::topology::wires;

use crate::model::{Context, Event};
use crate::port::Port;

/// By input. A switch has none unless one of its outputs is faster than one of its inputs.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Lags(Vec<Input>);

#[derive(Debug, Serialize, Deserialize, Portable)]
struct Input {
    link: LinkKind,
    /// That of its last frame to lag. The next can't come before that one is done.
    output: PortId,
}

impl Lags {
    pub fn new(switch: RouterId, ports: &[Port], network: &Network) -> Self {
        if !network.ethernet().switch.cuts_through {
            return Self::default();
        }
        let mut inputs =
            Vec::from_iter(ports.iter().map(|port| Input { link: port.link, output: PortId(0) }));
        // In a graph the two directions may differ.
        for (port, wire) in wires(&*network.topology, switch) {
            inputs[port.index()].link = network.topology.wire(wire.router, wire.port).unwrap_or(wire).link;
        }
        let wired = ports.iter().zip(&inputs).filter(|(port, _)| port.far != Far::Nothing);
        let fastest_output = wired.clone().map(|(port, _)| network.links[port.link].bandwidth).max();
        let slowest_input = wired.map(|(_, input)| network.links[input.link].bandwidth).min();
        Self(if slowest_input < fastest_output { inputs } else { Vec::new() })
    }

    #[inline(always)]
    pub fn are_possible(&self) -> bool {
        !self.0.is_empty()
    }

    /// Has a frame come again if its output would outrun it, and says whether it did.
    #[inline(never)]
    pub fn hold(
        &mut self,
        frame: &Frame,
        (output, port): (PortId, &Port),
        network: &Network,
        cx: &mut Context,
    ) -> bool {
        let (input, bytes) = (&mut self.0[frame.input.index()], network.ethernet().wire_bytes(frame));
        let [coming, going] = [input.link, port.link].map(|link| network.links[link].time_for(bytes));
        let lag = coming.saturating_sub(going);
        if lag > Time::ZERO {
            input.output = output;
            cx.schedule(lag, Event::Arrival(*frame));
        }
        lag > Time::ZERO
    }

    /// The output of a frame that has come again.
    pub fn output_of(&self, frame: &Frame) -> PortId {
        self.0[frame.input.index()].output
    }
}
