//! The model as the engines see it.

use std::convert::Infallible;

use warpsim_model::{
    Advance, Change, Context, Credits, Divergence, FastPaths, Hops, Impossible, LpId, Model, Output, Random,
    Segment, Summary, Table, TieOrder, Time,
};
use warpsim_net_base::ids::PortId;
use warpsim_net_design::Network;
use warpsim_net_design::wire::any_packet::{AnyPacket, AnySignal};
use warpsim_net_design::wire::event::Event;
use warpsim_net_figures::observation::Observation;
use warpsim_net_figures::totals::{self, Tally, Totals};
use warpsim_net_figures::{summary, tables};

use crate::any_device::AnyDevice;
use crate::any_network::AnyNetwork;
use crate::cargo::Carrier;
use crate::change::Differences;
use crate::network_model::NetworkModel;
use crate::{reducing, sampling};

/// A kind of fabric.
pub trait FabricKind: Sized + 'static {
    type Device: AnyDevice<Model = NetworkModel<Self>>;

    /// See [`FastPaths::hop`](warpsim_model::FastPaths::hop).
    #[inline(always)]
    fn hop(_network: &Network, _hops: impl Hops<NetworkModel<Self>>) {}

    /// See [`FastPaths::advancer`](warpsim_model::FastPaths::advancer).
    #[inline(always)]
    fn advancer(_network: &Network) -> Option<impl Advance<NetworkModel<Self>>> {
        None::<Infallible>
    }

    /// Has `handle` take an `event`, and does whatever else a device must do at the time of one.
    #[inline(always)]
    fn around_event(
        device: &mut Self::Device,
        _event: &Event<PacketOf<Self>>,
        _network: &Network,
        cx: &mut Context<NetworkModel<Self>>,
        handle: impl FnOnce(&mut Self::Device, &mut Context<NetworkModel<Self>>) -> Result<(), Impossible>,
    ) -> Result<(), Impossible> {
        handle(device, cx)
    }

    /// See [`FastPaths::expected_flows`](warpsim_model::FastPaths::expected_flows).
    fn expected_flows(_network: &Network) -> Vec<[LpId; 2]> {
        Vec::new()
    }

    /// See [`Model::finish`].
    fn finish(lp: LpId, device: &Self::Device, end: Time, network: &Network, output: &mut Output<Tally>);
}

type PacketOf<F> = <<F as FabricKind>::Device as AnyDevice>::Packet;

impl<F: FabricKind> AnyNetwork for NetworkModel<F> {
    type Packet = PacketOf<F>;
}

impl<F: FabricKind> NetworkModel<F> {
    #[cold]
    fn observe_event(&self, event: Event<PacketOf<F>>, cx: &mut Context<Self>) {
        let (bytes, ends) = match event {
            Event::Arrival(packet) => (packet.cargo(self).bytes, Some(packet.ends())),
            Event::Signal(signal) => (signal.bytes(), None),
            _ => (0, None),
        };
        let (mut sender, mut receiver) = (cx.sender(), cx.me());
        if let Event::Arrival(packet) = event
            && self.placement.slicing.is_some()
        {
            let input;
            (receiver, input) = self.placement.input(receiver, packet.cargo(self).input, &*self.topology);
            sender = self.placement.far_end(receiver, input, &*self.topology).unwrap_or(sender);
        }
        cx.observe(Observation::Event { time: cx.now(), sender, receiver, kind: event.kind(), bytes, ends });
    }
}

impl<F: FabricKind> Model for NetworkModel<F> {
    type Lp = F::Device;
    type Event = Event<PacketOf<F>>;
    type Observation = Observation;
    type Statistics = Tally;

    fn seed(&self) -> u64 {
        self.seed
    }

    fn layout(&self) -> Vec<Segment> {
        self.placement.layout(&*self.topology, &self.servers)
    }

    #[inline(always)]
    fn tie_order(&self) -> Option<&TieOrder> {
        self.placement.tie_order.as_ref()
    }

    fn start(&self, cx: &mut Context<Self>) -> F::Device {
        *cx.random() = Random::new(self.seed, self.placement.ordinal(cx.me()));
        self.faults.plan(cx);
        self.circuits.plan(cx);
        sampling::start(self, cx);
        F::Device::start(self.placement.node(cx.me()), self, cx)
    }

    #[inline(always)]
    fn handle(
        &self,
        device: &mut F::Device,
        event: &Self::Event,
        cx: &mut Context<Self>,
    ) -> Result<(), Impossible> {
        F::around_event(
            device,
            event,
            self,
            cx,
            #[inline(always)]
            |device, cx| {
                if self.recording.events {
                    self.observe_event(*event, cx);
                }
                match *event {
                    Event::Probe { probe, sent } => {
                        sampling::on_timer(probe, sent, device, self, cx);
                        Ok(())
                    }
                    Event::Reduction(signal) => reducing::handle(signal, device, self, cx),
                    _ => device.handle(event, self, cx),
                }
            },
        )
    }

    #[inline(always)]
    fn credits<'lp>(&self, device: &'lp mut F::Device, port: u16) -> Option<&'lp mut Credits> {
        // A credit is recorded by its handler.
        if self.recording.events { None } else { device.credits(port) }
    }

    #[inline]
    fn least_delay(&self) -> Time {
        self.least_delay
    }

    #[inline]
    fn is_switch(&self, lp: LpId) -> bool {
        self.placement.is_router(lp)
    }

    #[inline]
    fn least_delay_except_downlinks(&self) -> Time {
        self.least_delay_except_downlinks
    }

    fn far_end(&self, lp: LpId, port: u16) -> LpId {
        self.placement.sender(lp, PortId(port), &*self.topology).unwrap_or(lp)
    }

    #[inline(always)]
    fn tally(&self, observation: Observation, output: &mut Output<Tally>) {
        totals::tally(observation, self, output);
    }

    fn finish(&self, lp: LpId, device: &F::Device, end: Time, output: &mut Output<Tally>) {
        F::finish(lp, device, end, self, output);
    }

    fn conclude(&self, end: Time, output: &mut Output<Totals>) -> Summary {
        summary::conclude(end, self, output)
    }

    fn tables(&self) -> Vec<Table> {
        tables::tables(self)
    }

    fn name(&self, lp: LpId) -> String {
        self.placement.name(self.placement.node(lp))
    }

    fn expected_end(&self) -> Option<Time> {
        let last = self.busy_until()?;
        Some(if self.transport.reliable { last + self.transport.rto(0) } else { last })
    }

    fn busy_until(&self) -> Option<Time> {
        self.traffic.iter().map(|pattern| pattern.volume().end).max()
    }

    fn change_from<'a>(
        &'a self,
        old: &'a Self,
        keys: &[String],
    ) -> Result<Box<dyn Change<F::Device> + 'a>, Divergence> {
        Ok(Box::new(Differences::new(old, self, keys)?))
    }

    fn expected_events(&self) -> Option<u64> {
        Some(warpsim_net_figures::event_estimate::expected_events(self))
    }

    #[inline(always)]
    fn fast_paths(&self) -> &impl FastPaths<Self> {
        self
    }
}

impl<F: FabricKind> FastPaths<Self> for NetworkModel<F> {
    fn expected_flows(&self) -> Vec<[LpId; 2]> {
        F::expected_flows(self)
    }

    #[inline(always)]
    fn hop(&self, hops: impl Hops<Self>) {
        if !self.recording.events {
            F::hop(self, hops);
        }
    }

    #[inline(always)]
    fn advancer(&self) -> Option<impl Advance<Self>> {
        F::advancer(self)
    }

    #[inline(always)]
    fn fetch_for(&self, device: &F::Device, event: &Event<PacketOf<F>>) {
        device.fetch_for(event);
    }

    #[inline(always)]
    fn anticipate(&self, device: &F::Device, event: &Event<PacketOf<F>>) {
        device.anticipate(event, self);
    }

    #[inline]
    fn warm_up(&self, device: &F::Device) {
        device.warm_up();
    }
}
