//! Sending the data that waits, with few events. `journal/ethernet-sweeps.md` has the reasons.
//!
//! Which packet leaves next, and whether it is marked, depend only on what has come to its port by then. So that can be worked
//! out afterwards, as long as the port *catches up* before anything else happens to it, and before the packet's
//! [slack](crate::ethernet::port::Port::slack) runs out. One *sweep* catches up all of a switch's ports, just before the first
//! of those deadlines.
//!
//! A port with no slack has a wake-up of its own for each packet. That is so under cut-through, and while any input is
//! paused, since a departure may then have to resume it at once.

use warpsim_model::Time;

use super::Switch;
use super::output::Departure;
use super::pfc::Input;
use crate::Network;
use crate::ethernet::port::Port;
use crate::ethernet::{Context, Event};
use crate::ids::PortId;

impl Switch {
    #[inline(always)]
    pub fn on_sweep(&mut self, network: &Network, cx: &mut Context) {
        self.sweeps.begin();
        if self.sweeps.is_steady() && !self.sweeps.is_steady_at(cx.now(), network) {
            self.review(network, cx);
        }
        if !self.sweeps.is_steady() {
            return self.sweep(network, cx);
        }
        self.sweeps.require_within_period(cx);
        if self.sweeps.done_until < cx.now() {
            self.sweeps.done_until = cx.now();
            self.records.keep_up(cx.now(), network);
            self.sweep(network, cx);
        }
    }

    /// Decides whether the switch is to be steady.
    #[cold]
    pub(super) fn review(&mut self, network: &Network, cx: &mut Context) {
        let was_steady = self.sweeps.is_steady();
        self.sweeps.review(cx.now(), network);
        if self.sweeps.is_steady() && !was_steady {
            self.ports.iter_mut().for_each(|port| port.is_swept = true);
            self.sweeps.ports = (0..self.ports.len()).map(|port| PortId(port as u16)).collect();
            self.sweeps.require_within_period(cx);
        } else if was_steady && !self.sweeps.is_steady() {
            self.queues.release_empty();
        }
    }

    /// Afterwards the bytes in the pool, and those that each input is charged, are exact. Otherwise they may be too high.
    #[inline(never)]
    pub(super) fn sweep(&mut self, network: &Network, cx: &mut Context) {
        let (mut outputs, mut next) = (std::mem::take(&mut self.sweeps.ports), Time::MAX);
        outputs.retain(
            #[inline(always)]
            |&output| {
                self.catch_up(output, network, cx);
                let deadline = self.deadline_or_wake(output, network, cx);
                next = next.min(deadline.unwrap_or(Time::MAX));
                let stays = deadline.is_some() || self.sweeps.is_steady();
                self.ports[output.index()].is_swept = stays;
                stays
            },
        );
        self.sweeps.ports = outputs;
        self.sweeps.require_by(next, cx);
    }

    /// Sends the packets that have begun to leave by now.
    #[inline(always)]
    pub(super) fn catch_up(&mut self, output: PortId, network: &Network, cx: &mut Context) {
        let port = &self.ports[output.index()];
        if port.next_class().is_some() && port.free_at <= cx.now() {
            self.depart(output, [port.free_at, cx.now()], network, cx);
        }
    }

    /// A port whose link may be booked for something else.
    pub fn caught_up(&mut self, output: PortId, network: &Network, cx: &mut Context) -> &mut Port {
        if network.recording.buffers {
            self.record_departures(network, cx);
        }
        self.catch_up(output, network, cx);
        &mut self.ports[output.index()]
    }

    /// Sees to it that a port is served in time. It must be called whenever another packet has become the next to leave,
    /// other than by a departure.
    #[inline]
    pub(super) fn plan_departure(&mut self, output: PortId, network: &Network, cx: &mut Context) {
        let Some(deadline) = self.deadline_or_wake(output, network, cx) else { return };
        if !std::mem::replace(&mut self.ports[output.index()].is_swept, true) {
            self.sweeps.ports.push(output);
        }
        self.sweeps.require_by(deadline, cx);
    }

    /// By when a port must be swept, unless it has nothing to send or is woken by itself.
    #[inline(always)]
    fn deadline_or_wake(&mut self, output: PortId, network: &Network, cx: &mut Context) -> Option<Time> {
        let port = &self.ports[output.index()];
        let class = port.next_class().filter(|_| !port.is_waking)?;
        if self.paused_inputs == 0 {
            let slack = match self.queues.totals.unusual {
                0 => port.usual(network).full.slack,
                _ => port.slack(self.first_bytes(output, class, network), network),
            };
            if slack > Time::ZERO {
                return Some(port.free_at + slack);
            }
        }
        cx.schedule(port.free_at - cx.now(), Event::Wake(output));
        self.ports[output.index()].is_waking = true;
        None
    }

    /// The size of the first packet of a queue that has one.
    #[inline(always)]
    pub(super) fn first_bytes(&self, output: PortId, class: u8, network: &Network) -> u32 {
        self.queues.get(output, class).first().payload() + network.transport.header
    }

    /// Sends a port's packets one after another from `start` on, as far as they begin to leave by the `last` time.
    #[inline(never)]
    pub(super) fn depart(
        &mut self,
        output: PortId,
        [mut start, last]: [Time; 2],
        network: &Network,
        cx: &mut Context,
    ) {
        let design = &network.ethernet().switch;
        while start <= last
            && let Some(Departure { input, class, bytes }) = self.output(output, network).send_next(start, cx)
        {
            start = self.ports[output.index()].free_at;
            self.queues.of_output(output).0[usize::from(class)].release_spare();
            if design.is_lossless() {
                let ingress = design.ingress_of(input, class);
                let input = Input {
                    threshold: self.pool.threshold(self.unused()),
                    port: &mut self.ports[input.index()],
                    class,
                };
                self.paused_inputs -=
                    u32::from(self.ingress[ingress].release(bytes, input, &self.pool, network, cx));
            }
        }
    }
}
