//! An output-queued Ethernet switch.
//!
//! ```text
//!                    ┌─ control ───────────────────────────────────┐
//!  Frame ─▶ routing ─┤              ┌─ no room: trim ─▶────────────┤
//!                    └─ data ─▶ admission ─▶ queues ─▶ marking ────┴─▶ port ══▶ Frame
//!  Pause, Resume ◀──────────────────┴───────────┘                       ▲── Pause, Resume
//! ```
//!
//! A data packet that finds its port idle leaves at once. Any other waits, and leaves as the switch is
//! [advanced](crate::advance): [`in_order`] of time, or [`by_output`] where that comes to the same.
//!
//! A [slice](warpsim_net_topology::topology::slicing) is a switch too, with the outputs of several routers and no routing.

mod agenda;
mod by_output;
mod calm;
mod calm_outputs;
mod control;
mod derived;
pub mod downlinks;
mod in_order;
mod lag;
mod output;
mod pfc;
mod queues;
mod reading;
mod records;
mod ring;
mod route;

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Time, prefetch_one};
use warpsim_net_base::ids::{PortId, RouterId};
use warpsim_net_base::state::AnyState;
use warpsim_net_design::Network;
use warpsim_net_design::switch::{Buffer, Pfc, Pool};
use warpsim_net_design::wire::event::{Fault, Greeting};
use warpsim_net_design::wire::frame::Frame;
use warpsim_net_design::wire::signal::Signal;
use warpsim_net_device::hello::HelloState;
use warpsim_net_device::link_layer::link_end::Far;
use warpsim_net_device::reduction::Aggregator;
use warpsim_net_figures::observation::{DropSite, Observation};
use warpsim_net_figures::occupancy::Occupancy;
use warpsim_net_topology::topology::fork::Fork;
use warpsim_net_topology::topology::slicing::Slice;

use self::control::ControlQueues;
use self::derived::Derived;
use self::lag::Lags;
use self::pfc::{Ingress, Input};
use self::queues::Queues;
use self::records::Records;
use crate::model::{Context, Event};
use crate::port::{Port, PortCounters, drop_frame};
use crate::wake_up::wake_at;

#[derive(Debug, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct Switch {
    pub id: RouterId,
    /// The router that has its place in the first plane.
    twin: RouterId,
    first_endpoint_port: u16,
    plane: u8,
    /// If it is a slice: see [`Slicing::input_bits`](warpsim_net_topology::topology::slicing::Slicing::input_bits).
    input_bits: Option<u8>,
    due: Time,
    #[serde(with = "warpsim_model::in_bulk")]
    ports: Vec<Port>,
    /// If it is in a tree.
    fork: Option<Fork>,
    queues: Queues,
    #[serde(skip)]
    derived: Derived,
    control: ControlQueues,
    lags: Lags,
    /// What its queues share, if they do.
    pool: Pool,
    records: Records,
    /// Under PFC: for each class of each input.
    #[serde(with = "warpsim_model::in_bulk")]
    ingress: Vec<Ingress>,
    hello: HelloState,
    /// What the routing rule remembers.
    routing: AnyState,
    pub occupancy: Option<Box<Occupancy>>,
    pub aggregator: Option<Box<Aggregator>>,
}

impl Switch {
    pub fn start(id: RouterId, network: &Network, cx: &mut Context) -> Self {
        let Network { topology, placement, .. } = network;
        if let Some(slice) = placement.slice(cx.me()) {
            return Self::start_slice(slice, network, cx);
        }
        let to_routers = (0..topology.ports(id)).map(|port| port_to_router(id, PortId(port), network, cx));
        let plane = placement.plane_of(id);
        let to_endpoints = placement.endpoints_at(id).map(|endpoint| {
            let (lp, link) = (placement.endpoint_lp(endpoint), topology.endpoint_link_at(id, endpoint));
            Port::new(network, Far::Endpoint, cx.link_to(lp), PortId(plane.into()), link).at_switch(network)
        });
        let switch = Self::new(id, to_routers.chain(to_endpoints).collect(), network);
        let lags = Lags::new(id, &switch.ports, network);
        Self { hello: HelloState::start(network, cx), lags, ..switch }
    }

    fn start_slice(slice: &Slice, network: &Network, cx: &Context) -> Self {
        let origins =
            (0..slice.ports.len() as u16).map(|output| slice.origin(PortId(output), &*network.topology));
        let ports = origins.map(|origin| port_to_router(origin.router, origin.port, network, cx));
        let input_bits = network.placement.slicing.as_ref().map(|slicing| slicing.input_bits as u8);
        Self { input_bits, ..Self::new(slice.child, ports.collect(), network) }
    }

    fn new(id: RouterId, ports: Vec<Port>, network: &Network) -> Self {
        let (Network { topology, placement, .. }, design) = (network, &network.ethernet().switch);
        let inputs = if design.is_lossless() { ports.len() * usize::from(design.classes) } else { 0 };
        Self {
            id,
            occupancy: network.recording.buffers.then(|| Occupancy::new(ports.len())),
            first_endpoint_port: topology.ports(id),
            plane: placement.plane_of(id),
            input_bits: None,
            twin: placement.twin(id),
            due: Time::MAX,
            fork: topology.fork(id),
            derived: Derived::default(),
            queues: Queues::new(ports.len(), design.classes, design.scheduler.as_deref()),
            control: ControlQueues::default(),
            lags: Lags::default(),
            ports,
            pool: design.pool(id, network.parts()),
            records: Records::default(),
            ingress: vec![Ingress::default(); inputs],
            hello: HelloState::default(),
            routing: network.routing.start(),
            aggregator: None,
        }
    }

    #[inline(always)]
    pub fn handle(&mut self, event: &Event, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        match event {
            Event::Arrival(frame) if !(self.lags.are_possible() && cx.is_own()) => {
                self.on_frame(frame, network, cx)
            }
            _ => self.handle_other(event, network, cx),
        }
    }

    #[inline(never)]
    fn handle_other(&mut self, event: &Event, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        match *event {
            Event::Arrival(ref frame) => self.enter(frame, self.lags.output_of(frame), network, cx)?,
            Event::Signal(Signal::Pause { port: output, class }) => {
                let port = &mut self.ports[output.index()];
                // A wake-up may have been asked for by now, so there must be one however the switch has been run.
                wake_at(port.departure().unwrap_or(Time::MAX), cx);
                port.pause(class, self.records.counters_mut(output), cx)?;
            }
            Event::Signal(Signal::Resume { port: output, class }) => {
                let port = &mut self.ports[output.index()];
                self.records.report_paused((output, port), cx);
                port.resume(class, self.records.counters_mut(output), cx.now())?;
                if port.free_at <= cx.now() {
                    self.depart(output, network, cx);
                }
                self.plan_departure(output);
            }
            Event::HelloTimer => self.hello.on_timer(self.id, &mut self.ports, network, cx),
            Event::Greeting(Greeting { port, sequence }) => {
                self.hello.on_greeting(port, sequence, &mut self.ports[port.index()], network, cx.now())?;
            }
            Event::Fault(Fault::Failure | Fault::Repair | Fault::Reconfiguration) => {
                self.hello.on_change_of_links(self.id, &mut self.ports, network, cx.now())
            }
            Event::Fault(_) => {}
            _ => return Err(event.unexpected_at("an Ethernet switch")),
        }
        Ok(())
    }

    #[inline(always)]
    pub fn on_frame(&mut self, frame: &Frame, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        match self.live_plain_output(frame, network) {
            Some(output) => self.forward(frame, output, network, cx),
            None => self.route(*frame, network, cx),
        }
    }

    /// Takes a frame for which the routing rule has a choice to make.
    #[inline(never)]
    fn route(&mut self, mut frame: Frame, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        let Some(output) = self.ask_rule(&mut frame, network, cx) else {
            cx.observe(Observation::Stranded(cx.now()));
            drop_frame(&frame, cx.now(), DropSite::NoPath, network, cx);
            return Ok(());
        };
        self.forward(&frame, output, network, cx)
    }

    #[inline(always)]
    fn forward(
        &mut self,
        frame: &Frame,
        output: PortId,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        if self.lags.are_possible()
            && self.lags.hold(frame, (output, &self.ports[output.index()]), network, cx)
        {
            return Ok(());
        }
        self.enter(frame, output, network, cx)
    }

    /// Gives a frame to its output.
    #[inline(always)]
    fn enter(
        &mut self,
        frame: &Frame,
        output: PortId,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        self.derived.note(frame);
        match self.output(output, network).pass(frame, cx) {
            true => Ok(()),
            false => self.admit(frame, output, network, cx),
        }
    }

    /// Takes a data packet that must wait.
    #[inline(always)]
    fn admit(
        &mut self,
        frame: &Frame,
        output: PortId,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        let (design, class) = (&network.ethernet().switch, frame.class());
        let bytes = frame.payload() + network.transport.header;
        let queued = self.queues.get(output, class).bytes();
        let room = match &design.buffer {
            Buffer::Private => self.output(output, network).private_room(frame, cx.now()),
            Buffer::Shared => {
                let unused = self.unused();
                if u64::from(queued) < self.pool.threshold(unused) { unused as u32 } else { 0 }
            }
            Buffer::Lossless(pfc) => {
                pfc::add_waiting(self.ports[output.index()].waiting, bytes)?;
                bytes * u32::from(self.charge(frame, bytes, pfc, network, cx)?)
            }
        };
        self.output(output, network).admit(frame, room, cx);
        self.plan_departure(output);
        Ok(())
    }

    /// Charges a packet of so many `bytes` to its input, if that has room for it.
    #[inline(always)]
    fn charge(
        &mut self,
        frame: &Frame,
        bytes: u32,
        pfc: &Pfc,
        network: &Network,
        cx: &mut Context,
    ) -> Result<bool, Impossible> {
        let design = &network.ethernet().switch;
        let ingress = design.ingress_of(frame.input, frame.class());
        let input = Input {
            threshold: self.pool.threshold(self.unused().saturating_sub(bytes.into())),
            port: &mut self.ports[frame.input.index()],
            class: frame.class(),
        };
        self.ingress[ingress].charge(bytes, input, pfc, network, cx)
    }

    /// The bytes of the pool that no packet has.
    #[inline(always)]
    fn unused(&self) -> u64 {
        self.pool.bytes.saturating_sub(self.queues.totals.bytes)
    }

    /// Prefetches the port that an event will probably use.
    #[inline]
    pub fn anticipate(&self, event: &Event, network: &Network) {
        if let Event::Arrival(frame) = event {
            self.prefetch_output_of(frame, network);
        }
    }

    #[inline(always)]
    fn prefetch_output_of(&self, frame: &Frame, network: &Network) {
        if let Some(output) = self.plain_output(frame, network).filter(|it| it.index() < self.ports.len()) {
            prefetch_one(&self.ports[output.index()]);
            prefetch_one(self.queues.get(output, 0));
        }
    }

    pub fn warm_up(&self) {
        warpsim_model::touch(&self.ports);
        self.queues.warm_up();
    }

    pub fn ports_mut(&mut self) -> &mut [Port] {
        &mut self.ports
    }

    /// Those that are wired.
    pub fn ports(&self) -> impl Iterator<Item = (PortId, &Port, PortCounters)> {
        let wired = (0..).map(PortId).zip(&self.ports).filter(|(_, port)| port.far != Far::Nothing);
        wired.map(|(id, port)| (id, port, self.records.counters(id)))
    }

    /// Each packet that waits, with its output.
    pub fn queued(&self) -> impl Iterator<Item = (PortId, &Frame)> {
        self.queues.iter()
    }
}

fn port_to_router(router: RouterId, port: PortId, network: &Network, cx: &Context) -> Port {
    network.topology.wire(router, port).map_or_else(Port::default, |wire| {
        let peer = cx.link_to(network.placement.router_lp(wire.router));
        Port::new(network, Far::Router, peer, wire.port, wire.link).at_switch(network)
    })
}
