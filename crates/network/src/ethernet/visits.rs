//! The parts of the handler that take nearly all of an Ethernet fabric's events, for the engine's
//! [visits](warpsim_model::Model::visit).

use warpsim_model::{Batch, Header, Impossible, Visitor, Visits};
use zerocopy::FromZeros;

use super::device::Device;
use super::frame::{Frame, Signal};
use super::nic::counter::Summing;
use super::nic::endpoint::Endpoint;
use super::switch::Switch;
use super::{Context, Event};
use crate::fabric::AnyPacket;
use crate::ids::PortId;
use crate::{EthernetModel, Network};

#[inline(never)]
pub fn to_switches(network: &Network, visits: impl Visits<EthernetModel>) {
    visits.each(Switches { network, frame: &mut Frame::new_zeroed() });
}

#[inline(never)]
pub fn to_endpoints(network: &Network, visits: impl Visits<EthernetModel>) {
    visits.each(Endpoints { network, counter: &mut Summing::default(), frame: &mut Frame::new_zeroed() });
}

struct Switches<'a> {
    network: &'a Network,
    /// Room for the one in hand.
    frame: &'a mut Frame,
}

impl Visitor<EthernetModel> for Switches<'_> {
    type State = Switch;

    const ALARM: Event = Event::Signal(Signal::Sweep);
    const TAKES_BATCHES: bool = true;

    #[inline(always)]
    fn fetch_early(&self, device: &Device, events: usize) -> bool {
        matches!(device, Device::Switch(switch) if switch.prefetch_ports(events))
    }

    #[inline(always)]
    fn fetch_late<'h>(&self, device: &Device, _: impl Iterator<Item = &'h Header>) {
        if let Device::Switch(switch) = device {
            switch.prefetch_waiting();
        }
    }

    #[inline(always)]
    fn select<'lp>(&self, device: &'lp mut Device) -> Option<&'lp mut Switch> {
        match device {
            Device::Switch(switch) if !self.network.recording.buffers => Some(switch),
            _ => None,
        }
    }

    #[inline(always)]
    fn on_packet(
        &mut self,
        switch: &mut Switch,
        packet: (u16, &Header),
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        switch.on_frame(self.frame.refill(packet), self.network, cx)
    }

    #[inline(always)]
    fn on_alarm(&mut self, switch: &mut Switch, cx: &mut Context) {
        switch.on_sweep(self.network, cx);
    }

    #[inline(always)]
    fn on_batch(&mut self, switch: &mut Switch, batch: Batch, cx: &mut Context) -> bool {
        switch.may_take(&batch, self.network) && switch.take_by_output(batch, self.network, cx)
    }
}

struct Endpoints<'a> {
    network: &'a Network,
    frame: &'a mut Frame,
    counter: &'a mut Summing,
}

impl Visitor<EthernetModel> for Endpoints<'_> {
    type State = Endpoint;

    const ALARM: Event = Event::Wake(PortId(0));

    #[inline(always)]
    fn fetch_early(&self, device: &Device, _: usize) -> bool {
        matches!(device, Device::Endpoint(endpoint) if endpoint.prefetch_connections())
    }

    #[inline(always)]
    fn fetch_late<'h>(&self, device: &Device, packets: impl Iterator<Item = &'h Header>) {
        if let Device::Endpoint(endpoint) = device {
            let frames = packets.filter_map(|header| Frame::from_header(0, header));
            match endpoint.has_many_short_parts() {
                true => endpoint.prefetch_short_parts(frames),
                false => endpoint.sender.prefetch_records(frames),
            }
        }
    }

    #[inline(always)]
    fn select<'lp>(&self, device: &'lp mut Device) -> Option<&'lp mut Endpoint> {
        if let Device::Endpoint(endpoint) = device { Some(endpoint) } else { None }
    }

    #[inline(always)]
    fn on_packet(
        &mut self,
        endpoint: &mut Endpoint,
        packet: (u16, &Header),
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        endpoint.on_frame(self.frame.refill(packet), self.counter, self.network, cx)
    }

    #[inline(always)]
    fn on_alarm(&mut self, endpoint: &mut Endpoint, cx: &mut Context) {
        endpoint.sender.on_wake(self.counter, self.network, cx);
    }

    #[inline(always)]
    fn finish(self, cx: &mut Context) {
        self.counter.flush(cx);
    }
}
