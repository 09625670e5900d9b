//! The parts of the handler that take nearly all of an Ethernet fabric's events, for the engine's
//! [visits](warpsim_model::Model::visit).

use warpsim_model::Visits;
use zerocopy::FromZeros;

use super::Event;
use super::device::Device;
use super::frame::{Frame, Signal};
use crate::ids::PortId;
use crate::{EthernetModel, Network};

#[inline(never)]
pub fn to_switches(network: &Network, visits: impl Visits<EthernetModel>) {
    let frame = &mut Frame::new_zeroed();
    visits.each(
        |device| match device {
            Device::Switch(switch) if !network.recording.buffers => Some(switch),
            _ => None,
        },
        #[inline(always)]
        |switch, port, header, cx| switch.on_frame(frame.refill(port, header), network, cx),
        Event::Signal(Signal::Sweep),
        #[inline(always)]
        |switch, cx| switch.on_sweep(network, cx),
    );
}

#[inline(never)]
pub fn to_endpoints(network: &Network, visits: impl Visits<EthernetModel>) {
    let frame = &mut Frame::new_zeroed();
    visits.each(
        |device| if let Device::Endpoint(endpoint) = device { Some(endpoint) } else { None },
        #[inline(always)]
        |endpoint, port, header, cx| endpoint.on_frame(frame.refill(port, header), network, cx),
        Event::Wake(PortId(0)),
        #[inline(always)]
        |endpoint, cx| endpoint.sender.on_wake(network, cx),
    );
}
