//! Advancing a switch in the order of time, which any switch can. The packets that wait leave as their turns come, among the
//! frames that arrive, so the bytes in the pool and each input's charge are always exact.

use warpsim_model::{Impossible, Packets, Time};
use warpsim_net_base::ids::PortId;
use warpsim_net_design::Network;
use warpsim_net_design::wire::frame::Frame;
use zerocopy::FromZeros;

use super::Switch;
use super::output::Departure;
use super::pfc::Input;
use crate::model::{Context, Event};

impl Switch {
    /// When the next packet begins to leave. Within a call it may be too early.
    #[inline(always)]
    pub fn due(&self) -> Time {
        self.due
    }

    #[inline(never)]
    pub fn advance_in_order(
        &mut self,
        frames: &mut Packets,
        through: Time,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        let frame = &mut Frame::new_zeroed();
        frames.sort();
        for (time, port, header) in frames {
            if self.due <= time {
                self.depart_through(time, network, cx);
            }
            cx.set_time(time);
            self.on_frame(frame.refill((port, header)), network, cx)?;
            self.record_occupancy(time, network);
            if cx.is_interrupted() {
                self.depart_through(time, network, cx);
                return Ok(());
            }
        }
        self.depart_through(through, network, cx);
        Ok(())
    }

    /// Follows any event but a wake-up, which may have booked a link or changed a port.
    #[inline(always)]
    pub fn follow_event(&mut self, event: &Event, network: &Network, cx: &mut Context) {
        if !matches!(event, Event::Arrival(_)) {
            self.derived.has_dead_ports = None;
        }
        self.record_occupancy(cx.now(), network);
        if self.due < Time::MAX {
            self.depart_through(cx.now(), network, cx);
        }
    }

    /// Sends the packets that begin to leave by some `time`, and finds out when the next does.
    #[inline(never)]
    fn depart_through(&mut self, time: Time, network: &Network, cx: &mut Context) {
        self.due = loop {
            match self.derived.agenda(&self.ports).first(&self.ports) {
                Some((start, output)) if start <= time => {
                    cx.set_time(start);
                    self.depart(output, network, cx);
                    self.record_occupancy(start, network);
                }
                next => break next.map_or(Time::MAX, |(start, _)| start),
            }
        };
    }

    /// Sends the packet whose turn it is at an output that is free, if there is one.
    #[inline(always)]
    pub(super) fn depart(&mut self, output: PortId, network: &Network, cx: &mut Context) {
        let Some(Departure { input, class, bytes }) = self.output(output, network).send_next(cx) else {
            return;
        };
        self.queues.of_output(output).0[usize::from(class)].release_spare();
        let design = &network.ethernet().switch;
        if design.is_lossless() {
            let ingress = design.ingress_of(input, class);
            let input = Input {
                threshold: self.pool.threshold(self.unused()),
                port: &mut self.ports[input.index()],
                class,
            };
            self.ingress[ingress].release(bytes, input, &self.pool, network, cx);
        }
    }

    /// Sees to it that an output is served, if it has a packet that may leave.
    #[inline(always)]
    pub(super) fn plan_departure(&mut self, output: PortId) {
        if let Some(time) = self.ports[output.index()].departure() {
            self.derived.agenda(&self.ports).list(output, time);
            self.due = self.due.min(time);
        }
    }
}
