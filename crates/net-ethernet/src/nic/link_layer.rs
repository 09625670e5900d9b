//! All that a NIC knows of the kind of fabric that it is plugged into.

use std::fmt::Debug;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use warpsim_model::{Model, Portable};
use warpsim_net_design::Network;
use warpsim_net_design::wire::frame::{Frame, Kind};
use warpsim_net_design::wire::signal::Signal;
use warpsim_net_device::any_network::AnyNetwork;

use crate::model::{EthernetModel, Event};
use crate::port::Port;

pub type Context<'a, L> = warpsim_model::Context<'a, <L as LinkLayer>::Model>;

/// A plane, and the NIC's port into it.
pub type Uplink<'a> = (usize, &'a mut Port);

/// Puts a NIC's frames on its links. The NIC reads from a [`Port`] when its link is free and which classes must wait, so
/// this keeps that up to date.
pub trait LinkLayer: Debug + Serialize + DeserializeOwned + Portable {
    type Model: AnyNetwork;

    fn event(signal: Signal) -> <Self::Model as Model>::Event;

    fn send_data(&mut self, uplink: Uplink, frame: &Frame, network: &Network, cx: &mut Context<Self>);

    fn send_control(&mut self, uplink: Uplink, frame: &Frame, network: &Network, cx: &mut Context<Self>);
}

/// Links to Ethernet switches.
#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Ethernet;

impl LinkLayer for Ethernet {
    type Model = EthernetModel;

    #[inline(always)]
    fn event(signal: Signal) -> Event {
        Event::Signal(signal)
    }

    #[inline(always)]
    fn send_data(&mut self, (_, port): Uplink, frame: &Frame, network: &Network, cx: &mut Context<Self>) {
        match port.is_plain() {
            true => port.send_at_nic(*frame, network, cx),
            false => send_with_care(port, *frame, network, cx),
        }
    }

    #[inline(always)]
    fn send_control(&mut self, uplink: Uplink, frame: &Frame, network: &Network, cx: &mut Context<Self>) {
        self.send_data(uplink, frame, network, cx);
    }
}

/// On a link that may lose it.
#[cold]
#[inline(never)]
fn send_with_care(port: &mut Port, frame: Frame, network: &Network, cx: &mut Context<Ethernet>) {
    match frame.kind() {
        Kind::Data => port.send_data(&frame, network, cx),
        _ => port.send_control::<false>(&frame, port.usual(network), network, cx),
    }
}
