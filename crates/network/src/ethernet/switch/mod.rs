//! An output-queued Ethernet switch.
//!
//! ```text
//!                    ┌─ control ───────────────────────────────────┐
//!  Frame ─▶ routing ─┤              ┌─ no room: trim ─▶────────────┤
//!                    └─ data ─▶ admission ─▶ queues ─▶ marking ────┴─▶ port ══▶ Frame
//!  Pause, Resume ◀──────────────────┴───────────┘                       ▲── Pause, Resume
//! ```
//!
//! A data packet that finds its port idle leaves at once. Any other costs one more event, a wake-up.

mod control;
pub mod design;
pub mod features;
mod pfc;
mod queues;
mod reading;
mod route;

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Time, prefetch_one};

use self::control::ControlQueues;
use self::design::Buffer;
use self::pfc::{Ingress, Input};
use self::queues::Queues;
use super::frame::{Flag, Frame, Kind, Loss, Signal};
use super::port::{Port, PortCounters, drop_frame, report_loss};
use super::{Context, Event};
use crate::Network;
use crate::event::Greeting;
use crate::ids::{PortId, RouterId};
use crate::port::Far;
use crate::probe::occupancy::Occupancy;
use crate::report::{DropSite, Observation};
use crate::router::hello::HelloState;
use crate::state::AnyState;

#[derive(Debug, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct Switch {
    pub id: RouterId,
    first_endpoint_port: u16,
    plane: u8,
    #[serde(with = "warpsim_model::in_bulk")]
    ports: Vec<Port>,
    queues: Queues,
    control: ControlQueues,
    /// The bytes that its queues share, if they do.
    pool: u64,
    /// The longest queue that it has reported in an interval of the time series, and when that interval ends.
    reported_queue: (u32, Time),
    /// Under PFC: for each class of each input.
    #[serde(with = "warpsim_model::in_bulk")]
    ingress: Vec<Ingress>,
    /// By port, as far as any has counted something.
    #[serde(with = "warpsim_model::in_bulk")]
    counters: Vec<PortCounters>,
    hello: HelloState,
    /// What the routing rule remembers.
    routing: AnyState,
    pub occupancy: Option<Box<Occupancy>>,
}

impl Switch {
    pub fn start(id: RouterId, network: &Network, cx: &mut Context) -> Self {
        let (Network { topology, placement, .. }, design) = (network, &network.ethernet().switch);
        let first_endpoint_port = topology.ports(id);
        let to_routers = (0..first_endpoint_port).map(|port| match topology.wire(id, PortId(port)) {
            Some(wire) => {
                let peer = cx.link_to(placement.router_lp(wire.router));
                Port::new(network, Far::Router, peer, wire.port, wire.link).at_switch()
            }
            None => Port::default(),
        });
        let plane = placement.plane_of(id);
        let to_endpoints = placement.endpoints_at(id).map(|endpoint| {
            let (lp, link) = (placement.endpoint_lp(endpoint), topology.endpoint_link_at(id, endpoint));
            Port::new(network, Far::Endpoint, cx.link_to(lp), PortId(plane.into()), link).at_switch()
        });
        let ports = Vec::from_iter(to_routers.chain(to_endpoints));
        let inputs = if design.is_lossless() { ports.len() * usize::from(design.classes) } else { 0 };
        Self {
            id,
            occupancy: network.recording.buffers.then(|| Occupancy::new(ports.len())),
            first_endpoint_port,
            plane,
            queues: Queues::new(ports.len(), design.classes),
            control: ControlQueues::default(),
            ports,
            pool: design.pool(id, network.parts()),
            reported_queue: (0, Time::ZERO),
            ingress: vec![Ingress::default(); inputs],
            counters: Vec::new(),
            hello: HelloState::start(first_endpoint_port, network, cx),
            routing: network.routing.start(),
        }
    }

    #[inline(never)]
    pub fn handle(&mut self, event: &Event, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        match *event {
            Event::Arrival(ref frame) => return self.on_frame(frame, network, cx),
            Event::Wake(output) => {
                self.ports[output.index()].is_waking = false;
                self.serve(output, network, cx);
            }
            Event::Signal(Signal::Pause { port, class }) => {
                self.ports[port.index()].pause(class, counters(&mut self.counters, port), cx)?;
            }
            Event::Signal(Signal::Resume { port, class }) => {
                self.ports[port.index()].resume(class, counters(&mut self.counters, port), cx.now())?;
                self.serve(port, network, cx);
            }
            Event::HelloTimer => self.hello.on_timer(self.id, &mut self.ports, network, cx),
            Event::Greeting(Greeting { port, sequence }) => {
                self.hello.on_greeting(port, sequence, &mut self.ports[port.index()])?;
            }
            Event::Fault(_) => {}
            _ => return Err(event.unexpected_at("an Ethernet switch")),
        }
        Ok(())
    }

    #[inline(always)]
    fn on_frame(&mut self, frame: &Frame, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        match self.plain_output(frame, network).filter(|output| !self.ports[output.index()].dead) {
            Some(output) => self.forward(frame, output, network, cx),
            None => self.route(*frame, network, cx),
        }
    }

    /// Takes a frame for which the routing rule has a choice to make.
    #[inline(never)]
    fn route(&mut self, mut frame: Frame, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        let Some(output) = self.ask_rule(&mut frame, network, cx) else {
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
        let port = &mut self.ports[output.index()];
        if frame.kind() != Kind::Data {
            self.control.send(frame, output, port, network, cx);
        } else if port.free_at <= cx.now() && port.next_class().is_none() && !port.is_paused(frame.class()) {
            port.send_data(frame, network, cx);
        } else {
            self.admit(frame, output, network, cx)?;
        }
        Ok(())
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
        let (port, queued) = (&self.ports[output.index()], self.queues.bytes(output, class));
        let unused = self.pool.saturating_sub(self.queues.total_bytes());
        let room = match &design.buffer {
            Buffer::Private => {
                design.limits(port.link).queue.saturating_sub(queued + port.leaving_bytes_of(class, cx.now()))
            }
            Buffer::Shared if u64::from(queued) < design.threshold(unused) => unused as u32,
            Buffer::Shared => 0,
            Buffer::Lossless(pfc) => {
                let threshold = design.threshold(unused.saturating_sub(bytes.into()));
                let input = Input { port: &mut self.ports[frame.input.index()], class, threshold };
                let ingress = &mut self.ingress[design.ingress_of(frame)];
                if ingress.charge(bytes, input, pfc, network, cx)? { bytes } else { 0 }
            }
        };
        if bytes > room {
            self.overflow(frame, output, [bytes, room], network, cx);
            return Ok(());
        }
        self.queues.push(output, frame, bytes);
        let port = &mut self.ports[output.index()];
        // Control packets count against their weight only while data waits.
        port.control_run *= u32::from(port.waiting > 0);
        port.backlogged |= 1 << class;
        port.waiting += bytes;
        port.peak_queue = port.peak_queue.max(port.waiting);
        let waiting = port.waiting;
        wake(port, output, cx);
        self.report_queue(waiting, network, cx);
        Ok(())
    }

    /// Drops or trims a packet of so many `bytes`, for which there is only so much `room`.
    #[inline(never)]
    fn overflow(
        &mut self,
        frame: &Frame,
        output: PortId,
        [bytes, room]: [u32; 2],
        network: &Network,
        cx: &mut Context,
    ) {
        let (design, port, mut victim) =
            (&network.ethernet().switch, &mut self.ports[output.index()], *frame);
        // If it were always the newcomer, a sender whose packets come just as room is made would never lose one.
        // Under PFC it is the newcomer's input that is full, and not the queue.
        if !design.is_lossless()
            && let Some(last) =
                self.queues.last_bytes(output, frame.class()).filter(|last| bytes <= room + last)
            && cx.random().chance(0.5)
        {
            victim = self.queues.replace_last(output, frame, bytes);
            port.waiting = port.waiting - last + bytes;
        }
        if !design.trims {
            counters(&mut self.counters, output).dropped += 1;
            return port.tail_drop(&victim, network, cx);
        }
        report_loss(&victim, Loss::Congestion, network, cx);
        victim.trim();
        victim.set(Flag::TrimmedAtLastHop, port.far == Far::Endpoint);
        counters(&mut self.counters, output).trimmed += 1;
        self.control.send(&victim, output, port, network, cx);
    }

    /// Sends an output's next data packet if its link is free, and arranges to be called for the one after.
    #[inline]
    fn serve(&mut self, output: PortId, network: &Network, cx: &mut Context) {
        let (design, port) = (&network.ethernet().switch, &mut self.ports[output.index()]);
        if let Some(class) = port.next_class().filter(|_| port.free_at <= cx.now()) {
            let queued = self.queues.bytes(output, class);
            let (mut frame, bytes) = self.queues.pop(output, class);
            port.waiting -= bytes;
            port.backlogged &= !(u8::from(queued == bytes) << class);
            if design.limits(port.link).marking.marks(queued, cx.random()) {
                frame.set(Flag::Marked, true);
                counters(&mut self.counters, output).marked += 1;
            }
            port.send_data(&frame, network, cx);
            self.control.after_data(output, port, network, cx);
            if let Buffer::Lossless(pfc) = &design.buffer {
                let threshold = design.threshold(self.pool.saturating_sub(self.queues.total_bytes()));
                let input = Input { port: &mut self.ports[frame.input.index()], class, threshold };
                self.ingress[design.ingress_of(&frame)].release(bytes, input, pfc, network, cx);
            }
        }
        wake(&mut self.ports[output.index()], output, cx);
    }

    /// Tells the time series of a queue that is this switch's longest in the present interval.
    #[inline(always)]
    fn report_queue(&mut self, bytes: u32, network: &Network, cx: &mut Context) {
        let ((longest, until), time) = (self.reported_queue, cx.now());
        if bytes > longest || time >= until {
            let every = network.recording.sample_every;
            self.reported_queue = (bytes, every * (time.0 / every.0 + 1));
            cx.observe(Observation::Queued { time, bytes });
        }
    }

    /// Prefetches the port that an event will probably use.
    #[inline]
    pub fn anticipate(&self, event: &Event, network: &Network) {
        let output = match event {
            Event::Wake(output) => Some(*output),
            Event::Arrival(frame) => self.plain_output(frame, network),
            _ => None,
        };
        if let Some(output) = output {
            self.ports.get(output.index()).into_iter().for_each(prefetch_one);
            self.queues.prefetch(output);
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
        wired.map(|(id, port)| (id, port, self.counters.get(id.index()).copied().unwrap_or_default()))
    }

    /// Each packet that waits, with its output.
    pub fn queued(&self) -> impl Iterator<Item = (PortId, &Frame)> {
        self.queues.iter()
    }
}

/// Has a port woken when its link is free, if it has data to send then.
#[inline(always)]
fn wake(port: &mut Port, id: PortId, cx: &mut Context) {
    if !port.is_waking && port.next_class().is_some() {
        port.is_waking = true;
        cx.schedule(port.free_at.saturating_sub(cx.now()), Event::Wake(id));
    }
}

fn counters(all: &mut Vec<PortCounters>, port: PortId) -> &mut PortCounters {
    if all.len() <= port.index() {
        all.resize(port.index() + 1, PortCounters::default());
    }
    &mut all[port.index()]
}
