//! A NIC's links to routers with credits. To the NIC, a class that has no credit for a full packet is paused.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable};
use warpsim_net_base::containers::capacity::ReleaseSpare;
use warpsim_net_base::ids::{Channel, EndpointId, PortId};
use warpsim_net_base::priority::Priority;
use warpsim_net_design::Network;
use warpsim_net_design::wire::credit_signal::Signal;
use warpsim_net_design::wire::event::Event;
use warpsim_net_design::wire::frame::{Flag, Frame, Kind};
use warpsim_net_design::wire::transport_header::Departure;
use warpsim_net_device::out_of_band;
use warpsim_net_ethernet::nic::link_layer::{LinkLayer, Uplink};
use warpsim_net_topology::packet::Packet;

use crate::model::{Context, CreditModel};
use crate::uplinks::Uplinks;

#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct CreditLinks {
    pub(super) uplinks: Uplinks,
    /// By plane: the control packets that wait for credit. They travel in the highest class.
    control: Vec<VecDeque<Frame>>,
}

impl CreditLinks {
    pub fn new(id: EndpointId, network: &Network, cx: &Context) -> Self {
        Self {
            uplinks: Uplinks::new(id, network, cx),
            control: vec![VecDeque::new(); network.planes().into()],
        }
    }

    /// Returns whether any class may now send that could not.
    pub fn on_credit(
        &mut self,
        (plane, port): Uplink,
        channel: Channel,
        bytes: u32,
        network: &Network,
        cx: &mut Context,
    ) -> Result<bool, Impossible> {
        let was_paused = port.paused;
        self.uplinks.ports.refund(PortId(plane as u16), channel, bytes, cx)?;
        self.uplinks.ports.all[plane].credits.stop_awaiting();
        self.use_credit((plane, port), network, cx);
        Ok(was_paused & !port.paused != 0)
    }

    pub fn count_stall(&mut self, plane: PortId) {
        let stalls = &mut self.uplinks.ports.counters[plane.index()].stalls;
        *stalls = stalls.saturating_add(1);
    }

    /// Sends the control packets that have credit, and notes which classes are then left without.
    fn use_credit(&mut self, (plane, port): Uplink, network: &Network, cx: &mut Context) {
        let highest = network.priorities.highest();
        while let Some(frame) =
            self.control[plane].pop_front_if(|_| self.uplinks.has_credit(plane, highest, 0, network, cx))
        {
            self.transmit((plane, port), highest, &frame, network, cx);
        }
        self.control[plane].release_spare();
        port.paused = 0;
        for priority in network.priorities.highest_first() {
            let has_credit = self.uplinks.has_credit(plane, priority, network.transport.mtu, network, cx);
            port.paused |= u8::from(!has_credit) << network.priorities.class(priority);
        }
    }

    fn transmit(
        &mut self,
        (plane, port): Uplink,
        priority: Priority,
        frame: &Frame,
        network: &Network,
        cx: &mut Context,
    ) {
        let (source, destination, time) = (frame.source(), frame.destination(), port.free_at.max(cx.now()));
        let header = Signal::Header(Departure { plane: plane as u8, time }, frame.transport_header());
        out_of_band::send_ahead(source, destination, Event::Signal(header), network, cx);
        let payload = if frame.kind() == Kind::Data { frame.payload() } else { 0 };
        let packet = Packet::new(source, destination, time, frame.sequence, payload)
            .watched_if(frame.has(Flag::Watched));
        self.uplinks.transmit(plane, priority, &packet, network, cx);
        port.free_at = self.uplinks.ports.all[plane].free_at;
    }
}

impl LinkLayer for CreditLinks {
    type Model = CreditModel;

    fn event(signal: warpsim_net_design::wire::signal::Signal) -> Event {
        Event::Signal(Signal::Nic(signal))
    }

    fn send_data(&mut self, (plane, port): Uplink, frame: &Frame, network: &Network, cx: &mut Context) {
        self.transmit((plane, port), network.priorities.of_class(frame.class()), frame, network, cx);
        port.data_gone_at = port.free_at;
        self.use_credit((plane, port), network, cx);
    }

    fn send_control(&mut self, uplink: Uplink, frame: &Frame, network: &Network, cx: &mut Context) {
        self.control[uplink.0].push_back(*frame);
        self.use_credit(uplink, network, cx);
    }
}
