//! The same NIC among routers with credits. `journal/transports-over-credits.md` has the reasons.
//!
//! A router's packet has no room for a frame's [transport header](warpsim_net_design::wire::transport_header), and no router reads
//! that. So it goes straight to the destination, as a manifest does, and waits there for its packet.

mod links;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Time, impossible};
use warpsim_net_base::ids::{EndpointId, PortId};
use warpsim_net_design::Network;
use warpsim_net_design::wire::credit_signal::Signal;
use warpsim_net_design::wire::event::Event;
use warpsim_net_design::wire::frame::Frame;
use warpsim_net_design::wire::transport_header::{Departure, TransportHeader};
use warpsim_net_device::link_layer::link_end::{Loan, Stretch};
use warpsim_net_ethernet::nic::counter::OneByOne;
use warpsim_net_ethernet::nic::endpoint::Endpoint;

use self::links::CreditLinks;
use crate::model::Context;
use crate::ports::Ports;

#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct ConnectedEndpoint {
    pub endpoint: Endpoint<CreditLinks>,
    /// Of the packets that are on their way here, by their source.
    headers: BTreeMap<(EndpointId, Departure), TransportHeader>,
    /// For each of the times at which its NIC [has work](Endpoint::due): when it will next be woken, or [`Time::MAX`].
    woken_at: [Time; 2],
}

impl ConnectedEndpoint {
    pub fn start(id: EndpointId, network: &Network, cx: &mut Context) -> Self {
        let links = CreditLinks::new(id, network, cx);
        let endpoint = Endpoint::start(id, links, network, cx);
        let mut new = Self { endpoint, headers: BTreeMap::new(), woken_at: [Time::MAX; 2] };
        new.ask_to_be_woken(cx);
        new
    }

    #[inline(never)]
    pub fn handle(&mut self, event: &Event, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        self.endpoint.work_now(network, cx)?;
        self.take(event, network, cx)?;
        self.endpoint.work_now(network, cx)?;
        self.ask_to_be_woken(cx);
        Ok(())
    }

    fn ask_to_be_woken(&mut self, cx: &mut Context) {
        for (woken_at, due) in self.woken_at.iter_mut().zip(self.endpoint.due()) {
            if due < *woken_at || *woken_at <= cx.now() {
                *woken_at = due;
                if due < Time::MAX {
                    cx.schedule(due - cx.now(), Event::Wake(PortId(0)));
                }
            }
        }
    }

    #[inline(always)]
    fn take(&mut self, event: &Event, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        let sender = &mut self.endpoint.sender;
        match *event {
            Event::Arrival(ref packet) => {
                let departure = Departure { plane: packet.input.0 as u8, time: packet.transmission };
                let header = self.headers.remove(&(packet.source, departure));
                let header = header.ok_or_else(|| impossible!("it has come twice, or was never sent"))?;
                self.endpoint.on_frame(&Frame::of_packet(packet, header), &mut OneByOne, network, cx)?;
            }
            Event::Signal(Signal::Header(departure, header)) => {
                self.headers.insert((header.source(), departure), header);
            }
            Event::Signal(Signal::HeaderLoss { source, departure }) => {
                self.headers.remove(&(source, departure));
            }
            Event::Signal(Signal::Credit { port, channel, bytes }) => {
                let uplink = (port.index(), &mut sender.ports[port.index()]);
                if sender.link.on_credit(uplink, channel, bytes, network, cx)? && sender.ready.flows > 0 {
                    sender.link.count_stall(port);
                    sender.serve(network, cx);
                }
            }
            Event::Signal(Signal::Nic(ref signal)) => self.endpoint.on_signal(signal, network, cx)?,
            Event::Wake(_) => {}
            _ => self.endpoint.on_other_event(event, network, cx)?,
        }
        Ok(())
    }

    pub fn lend(&mut self, plane: PortId, stretch: Stretch, network: &Network, cx: &mut Context) -> Loan<'_> {
        let sender = &mut self.endpoint.sender;
        let loan = sender.link.uplinks.ports.lend(plane, stretch, network, cx);
        sender.ports[plane.index()].free_at = loan.end.free_at;
        loan
    }

    pub fn ports(&self) -> &Ports {
        &self.endpoint.sender.link.uplinks.ports
    }

    pub fn ports_mut(&mut self) -> &mut Ports {
        &mut self.endpoint.sender.link.uplinks.ports
    }
}
