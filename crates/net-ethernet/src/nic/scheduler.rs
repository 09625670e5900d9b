//! Which packet a NIC sends next. Its connections take turns, a packet each, and higher classes go first.
//!
//! What takes a [`Shape`] is compiled once for [`Shape::SINGLE`], which leaves it no loops; once for planes
//! that serve one queue; and once for any.

use warpsim_model::Time;
use warpsim_net_base::ids::PortId;
use warpsim_net_design::Network;
use warpsim_net_design::nic::Shape;
use warpsim_net_design::wire::frame::Frame;
use warpsim_net_figures::observation::Observation;

use super::connection::{Connection, NicContext, WaitsFor};
use super::counter::{Counter, OneByOne};
use super::handle::Handle;
use super::link_layer::{Context, LinkLayer};
use super::sender::{Sender, set_timer};
use super::timers::{Timer, Timers};
use crate::port::Port;

const TURNS_AHEAD: usize = 3;

impl<L: LinkLayer> Sender<L> {
    /// Sends what is due now, at the time that it has [noted](Self::wake_at).
    #[inline(never)]
    pub fn on_wake(&mut self, counter: &mut impl Counter, network: &Network, cx: &mut Context<L>) {
        self.wake_at = Time::MAX;
        // Nearly always there is one link and one class, whose turn a routine packet has.
        let ([port], Some(handle)) = (&self.ports[..], self.ready.front_of_only_queue()) else {
            return self.serve(network, cx);
        };
        if port.paused != 0 {
            return self.serve(network, cx);
        }
        if port.free_at <= cx.now() && !self.send_routine((0, handle, 0), Shape::SINGLE, counter, network, cx)
        {
            self.send_any_data(0, network, cx);
            if self.next_turn(0, Shape::SINGLE).is_none() {
                return;
            }
        }
        self.wake_at = self.ports[0].free_at.max(cx.now());
    }

    pub fn on_pace(&mut self, handle: Handle, network: &Network, cx: &mut Context<L>) {
        self.schedule(handle, network, cx);
        self.serve(network, cx);
    }

    #[inline(never)]
    pub fn send_control(&mut self, frame: &Frame, plane: PortId, network: &Network, cx: &mut Context<L>) {
        self.make_and_send_control(|| *frame, plane, network, cx);
    }

    /// The `frame` is made last, so that it is written straight to its place.
    #[inline(always)]
    pub fn make_and_send_control(
        &mut self,
        frame: impl FnOnce() -> Frame,
        plane: PortId,
        network: &Network,
        cx: &mut Context<L>,
    ) {
        let port = &self.ports[plane.index()];
        // Data that is booked ahead could not be paused, so under PFC it waits for all control packets.
        if port.control_run >= network.nic().longest_control_run(self.ready.flows)
            && port.control_backlog(cx.now()) > Time::ZERO
            && !network.nic().is_lossless
        {
            self.send_any_data(plane.index(), network, cx);
        }
        self.link.send_control((plane.index(), &mut self.ports[plane.index()]), &frame(), network, cx);
    }

    /// Finds out what a connection that is not queued waits for, and queues it if that is only the link.
    #[inline(never)]
    pub(super) fn schedule(&mut self, handle: Handle, network: &Network, cx: &mut Context<L>) {
        let nic = self.nic(network, cx);
        let Some(connection) = self.connections.get(handle) else { return };
        let plane = connection.pinned_plane(self.ports.len());
        if may_queue((handle, connection), self.ports[plane].free_at, &mut self.timers, nic) {
            connection.waits_for = WaitsFor::Link;
            self.ready.push(nic.design.shape.queue(plane, connection.class), handle);
        } else if connection.has_yet_to_ask && connection.waits_for == WaitsFor::Answer {
            self.ask_for_grants(handle, network, cx);
        }
    }

    /// Sends a packet on each link that is free, and arranges to be woken when the next one is.
    #[inline(always)]
    pub fn serve(&mut self, network: &Network, cx: &mut Context<L>) {
        match network.nic().shape {
            Shape { planes: 1, classes: 1, .. } => self.serve_single(network, cx),
            Shape { classes: 1, has_queues_by_plane: false, .. } => self.serve_one_queue(network, cx),
            _ => self.serve_any(network, cx),
        }
    }

    #[inline(never)]
    fn serve_single(&mut self, network: &Network, cx: &mut Context<L>) {
        self.serve_as(Shape::SINGLE, network, cx);
    }

    #[inline(never)]
    fn serve_one_queue(&mut self, network: &Network, cx: &mut Context<L>) {
        self.serve_as(Shape { planes: network.nic().shape.planes, ..Shape::SINGLE }, network, cx);
    }

    #[inline(never)]
    fn serve_any(&mut self, network: &Network, cx: &mut Context<L>) {
        self.serve_as(network.nic().shape, network, cx);
    }

    #[inline(always)]
    fn serve_as(&mut self, shape: Shape, network: &Network, cx: &mut Context<L>) {
        let planes = usize::from(shape.planes);
        let mut plane = usize::from(self.next_plane).min(planes - 1);
        for _ in 0..planes {
            if self.ports[plane].free_at <= cx.now() && self.earliest_start(shape) <= cx.now() {
                self.send_data(plane, shape, network, cx);
            }
            if self.ready.flows == 0 {
                return;
            }
            plane = if plane + 1 == planes { 0 } else { plane + 1 };
        }
        let served =
            self.ports[..planes].iter().enumerate().filter(|&port| self.turn_at(port, shape).is_some());
        let time = served.map(|(_, port)| port.free_at).fold(Time::MAX, Time::min);
        let time = time.max(self.earliest_start(shape)).max(cx.now());
        if time < self.wake_at && self.wake_at < Time::MAX {
            // A time at which it has said that it has work is never withdrawn.
            self.timers.last_until(self.wake_at);
        }
        self.wake_at = self.wake_at.min(time);
    }

    #[inline(always)]
    fn earliest_start(&self, shape: Shape) -> Time {
        if shape.planes > 1 { self.earliest_start } else { Time::ZERO }
    }

    /// The connection whose turn it is in a plane, and its queue. That is of the highest class that is not paused there,
    /// and whose next connection does not avoid the plane.
    #[inline(always)]
    fn next_turn(&self, plane: usize, shape: Shape) -> Option<(Handle, usize)> {
        self.turn_at((plane, &self.ports[plane]), shape)
    }

    #[inline(always)]
    fn turn_at(&self, (plane, port): (usize, &Port), shape: Shape) -> Option<(Handle, usize)> {
        for class in (0..shape.classes).rev() {
            let queue = shape.queue(plane, class);
            if let Some(handle) = self.ready.front(queue)
                && !port.is_paused(class)
                && !(shape.planes > 1
                    && self.has_met_silence
                    && self.connections.peek(handle).is_some_and(|it| it.avoids(plane)))
            {
                return Some((handle, queue));
            }
        }
        None
    }

    /// Sends the packet whose turn it is into a plane, if there is one.
    #[inline(always)]
    fn send_data(&mut self, plane: usize, shape: Shape, network: &Network, cx: &mut Context<L>) {
        let Some((handle, queue)) = self.next_turn(plane, shape) else { return };
        if !self.send_routine((plane, handle, queue), shape, &mut OneByOne, network, cx) {
            self.send_any_data(plane, network, cx);
        }
    }

    /// Sends a connection's next packet, if that is [routine](Connection::routine_packets). That does not depend on its port, or the
    /// connection's state would show whether its link will ever fail, and a what-if's checkpoints would not be a replay's.
    #[inline(always)]
    fn send_routine(
        &mut self,
        (plane, handle, queue): (usize, Handle, usize),
        shape: Shape,
        counter: &mut impl Counter,
        network: &Network,
        cx: &mut Context<L>,
    ) -> bool {
        let (nic, port) = (self.nic(network, cx), &mut self.ports[plane]);
        let Some(connection) = self.connections.get(handle) else { return false };
        if connection.routine_packets() == 0 {
            return false;
        }
        let frame = connection.send_routine(plane, network.transport.header, &mut self.random, nic);
        self.link.send_data((plane, port), &frame, network, cx);
        counter.count_sent(network, cx);
        self.note_sent((plane, nic.now), shape, network);
        self.rotate(queue);
        true
    }

    /// As [`Self::send_data`], for any packet, and even if the link is not free yet.
    #[inline(always)]
    fn send_any_data(&mut self, plane: usize, network: &Network, cx: &mut Context<L>) {
        match network.nic().shape {
            Shape { planes: 1, classes: 1, .. } => self.send_any_single(network, cx),
            _ => self.send_any_other(plane, network, cx),
        }
    }

    #[inline(never)]
    fn send_any_single(&mut self, network: &Network, cx: &mut Context<L>) {
        self.send_any_as(0, Shape::SINGLE, network, cx);
    }

    #[inline(never)]
    fn send_any_other(&mut self, plane: usize, network: &Network, cx: &mut Context<L>) {
        self.send_any_as(plane, network.nic().shape, network, cx);
    }

    #[inline(always)]
    fn send_any_as(&mut self, plane: usize, shape: Shape, network: &Network, cx: &mut Context<L>) {
        while let Some((mut handle, queue)) = self.next_turn(plane, shape) {
            if let Some(seed @ (peer, _)) = handle.seed() {
                if self.send_lone_packet(seed, plane, network, cx) {
                    self.ready.pop(queue);
                    self.prefetch_ahead(queue);
                    return self.note_sent((plane, cx.now()), shape, network);
                }
                self.connections.expect_sprouts();
                // A later message may have made it sprout.
                let sprouted = self.sprout(peer, network).or_else(|| self.connections.oldest(peer));
                handle = sprouted.expect("a connection can't end before it has sent anything");
                self.ready.rename_front(queue, handle);
            }
            let (nic, port) = (self.nic(network, cx), &mut self.ports[plane]);
            let start = port.free_at.max(cx.now());
            // While it waited it may have ended, or its window may have shrunk.
            if let Some(connection) = self.connections.get(handle)
                && (!connection.has_news || connection.may_send(nic).is_some_and(|time| time <= start))
            {
                set_timer((handle, connection), &mut self.timers, nic.now);
                // It shares its link with no lower class.
                let waiting_flows = match connection.class {
                    0 => self.ready.flows,
                    class => self.ready.flows_from(class, shape),
                };
                let nic = NicContext { waiting_flows, ..nic };
                let (retry, header) = (connection.is_retransmitting(), network.transport.header);
                self.link.send_data(
                    (plane, port),
                    &connection.send((plane, start), header, &mut self.random, nic),
                    network,
                    cx,
                );
                let others = NicContext { waiting_flows: self.ready.flows - 1, ..nic };
                match may_queue((handle, connection), port.free_at, &mut self.timers, others) {
                    true => self.rotate(queue),
                    false => self.ready.pop(queue),
                }
                self.prefetch_ahead(queue);
                self.retransmitted += u64::from(retry);
                cx.observe(Observation::Sent { time: start, retry });
                return self.note_sent((plane, start), shape, network);
            }
            self.reschedule(handle, queue, network, cx);
            // A request for grants has taken the link.
            if self.ports[plane].free_at > start {
                return;
            }
        }
    }

    #[inline(always)]
    fn note_sent(&mut self, (plane, start): (usize, Time), shape: Shape, network: &Network) {
        if shape.planes > 1 {
            let design = network.nic();
            // Packets that left together would arrive together, and go-back-N would drop whichever won the tie.
            if !design.is_selective && design.is_sprayed() {
                self.earliest_start = self.earliest_start.max(start + Time(1));
            }
            self.next_plane = if plane + 1 == usize::from(shape.planes) { 0 } else { plane as u16 + 1 };
        }
    }

    /// Gives the turn in a queue to its next connection.
    #[inline(always)]
    fn rotate(&mut self, queue: usize) {
        #[inline(never)]
        fn among_several<L: LinkLayer>(sender: &mut Sender<L>, queue: usize) {
            sender.ready.rotate(queue);
            sender.prefetch_ahead(queue);
        }

        if self.ready.flows > 1 {
            among_several(self, queue);
        }
    }

    /// [Schedules](Self::schedule) the connection at the front of a queue anew.
    #[inline(never)]
    fn reschedule(&mut self, handle: Handle, queue: usize, network: &Network, cx: &mut Context<L>) {
        self.ready.pop(queue);
        self.schedule(handle, network, cx);
    }

    /// Prefetches the connection that sends a few turns from now.
    #[inline(always)]
    fn prefetch_ahead(&self, queue: usize) {
        if let Some(handle) = self.ready.behind_front(queue, TURNS_AHEAD) {
            self.connections.prefetch::<{ Connection::BYTES_FOR_SENDING }>(handle);
        }
    }

    /// Prefetches those that send before that one.
    #[inline(always)]
    pub fn prefetch_next(&self) {
        for queue in 0..self.ready.queues() {
            let Some(front) = self.ready.front(queue) else { continue };
            let later = (1..=TURNS_AHEAD).map_while(|turns| self.ready.behind_front(queue, turns));
            for handle in std::iter::once(front).chain(later) {
                self.connections.prefetch::<{ Connection::BYTES_FOR_SENDING }>(handle);
            }
        }
    }
}

/// Whether a connection waits only for its link, which is `free_at` some time. If not, it is left to wait for its pace or
/// for an answer.
#[inline(always)]
fn may_queue(
    (handle, connection): (Handle, &mut Connection),
    free_at: Time,
    timers: &mut Timers,
    nic: NicContext,
) -> bool {
    connection.has_news = false;
    connection.waits_for = match connection.may_send(nic) {
        // With one path, it could not go before its link is free in any case.
        Some(time) if time <= nic.now || time <= free_at && !nic.design.is_sprayed() => return true,
        Some(time) => {
            timers.set(time, Timer::Pace(handle));
            WaitsFor::Pacing
        }
        None => {
            set_timer((handle, connection), timers, nic.now);
            WaitsFor::Answer
        }
    };
    false
}
