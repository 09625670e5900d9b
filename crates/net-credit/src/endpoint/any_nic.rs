//! What an endpoint asks of its NIC, whether that has one send queue or many.

use warpsim_model::{Bandwidth, Impossible};
use warpsim_net_base::ids::{Channel, EndpointId, PortId};
use warpsim_net_design::Network;
use warpsim_net_device::host::view::HostInterface;
use warpsim_net_device::outgoing::Outgoing;
use warpsim_net_device::submission::Submission;
use warpsim_net_figures::stall::SenderStalls;
use warpsim_net_topology::packet::Packet;

use super::nic::Nic;
use crate::model::Context;
use crate::model::CreditModel;
use crate::port::{Port, PortCounters};

pub trait AnyNic: HostInterface<CreditModel> {
    fn new(id: EndpointId, network: &Network, cx: &Context) -> Self;

    /// Answers a data packet, by the port that it came to.
    fn acknowledge(&mut self, packet: &Packet, network: &Network, cx: &mut Context);

    /// Plants a bug: it will send its next acknowledgement twice.
    fn duplicate_next_ack(&mut self);

    /// Returns the sequence number of the packet that it settles, if any.
    fn on_ack(
        &mut self,
        ack: &Packet,
        network: &Network,
        cx: &mut Context,
    ) -> Result<Option<u32>, Impossible>;

    fn on_credit(
        &mut self,
        port: PortId,
        channel: Channel,
        bytes: u32,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible>;

    fn on_wake(&mut self, port: PortId, network: &Network, cx: &mut Context);

    fn on_timeout(&mut self, network: &Network, cx: &mut Context);

    /// A watched transmission of a packet has been dropped, or the answer to it has.
    fn on_loss(&mut self, destination: EndpointId, sequence: u32);

    /// The messages of which nothing has been sent.
    fn unstarted(&self, network: &Network) -> impl Iterator<Item = Outgoing>;

    fn ports(&self) -> impl Iterator<Item = (&Port, &PortCounters)>;

    fn counts(&self) -> NicCounts<'_>;
}

/// What a NIC has done, for the `endpoints` table and the warnings.
pub struct NicCounts<'a> {
    pub messages_sent: u64,
    pub retransmitted: u32,
    pub window_stalls: Option<&'a SenderStalls>,
}

impl HostInterface<CreditModel> for Nic {
    #[inline(always)]
    fn id(&self) -> EndpointId {
        self.id
    }

    #[inline(always)]
    fn bandwidth(&self, network: &Network) -> Bandwidth {
        network.links[self.port.link].bandwidth
    }

    #[inline(always)]
    fn next_sequence(&self) -> u32 {
        self.next_sequence
    }

    #[inline(always)]
    fn submit(&mut self, message: Submission, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        self.submit(message, network, cx)
    }
}

impl AnyNic for Nic {
    fn new(id: EndpointId, network: &Network, cx: &Context) -> Self {
        Self::new(id, network, cx)
    }

    #[inline(always)]
    fn acknowledge(&mut self, packet: &Packet, network: &Network, cx: &mut Context) {
        self.send_ack(packet, network, cx);
        if self.duplicates_next_ack {
            self.send_duplicate_ack(packet, network, cx);
        }
    }

    fn duplicate_next_ack(&mut self) {
        self.duplicates_next_ack = true;
    }

    #[inline(always)]
    fn on_ack(
        &mut self,
        ack: &Packet,
        network: &Network,
        cx: &mut Context,
    ) -> Result<Option<u32>, Impossible> {
        self.on_ack(ack, network, cx)
    }

    #[inline(always)]
    fn on_credit(
        &mut self,
        _: PortId,
        _: Channel,
        bytes: u32,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        self.on_credit(bytes, network, cx)
    }

    #[inline(always)]
    fn on_wake(&mut self, _: PortId, network: &Network, cx: &mut Context) {
        self.on_wake(network, cx);
    }

    #[inline(always)]
    fn on_timeout(&mut self, network: &Network, cx: &mut Context) {
        self.on_timeout(network, cx);
    }

    fn on_loss(&mut self, destination: EndpointId, sequence: u32) {
        self.queue.on_loss(destination, sequence);
    }

    fn unstarted(&self, network: &Network) -> impl Iterator<Item = Outgoing> {
        self.queue.outbox.unstarted(network)
    }

    fn ports(&self) -> impl Iterator<Item = (&Port, &PortCounters)> {
        std::iter::once((&self.port, &self.counters.port))
    }

    fn counts(&self) -> NicCounts<'_> {
        let (messages_sent, retransmitted) =
            (self.messages_sent.into(), self.queue.in_flight.retransmitted());
        NicCounts { messages_sent, retransmitted, window_stalls: self.counters.window_stalls.as_deref() }
    }
}
