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

use super::design::Buffer;
use super::pfc::Input;
use super::{Switch, counters};
use crate::Network;
use crate::ethernet::frame::Flag;
use crate::ethernet::port::{Draw, Port};
use crate::ethernet::{Context, Event};
use crate::ids::PortId;

impl Switch {
    pub(super) fn on_sweep(&mut self, network: &Network, cx: &mut Context) {
        self.sweeps.begin();
        self.sweep(network, cx);
    }

    /// Afterwards the bytes in the pool, and those that each input is charged, are exact. Otherwise they may be too high.
    #[inline(never)]
    pub(super) fn sweep(&mut self, network: &Network, cx: &mut Context) {
        let (mut outputs, mut next) = (std::mem::take(&mut self.sweeps.ports), Time::MAX);
        outputs.retain(|&output| {
            self.catch_up(output, network, cx);
            let deadline = self.deadline_or_wake(output, network, cx);
            next = next.min(deadline.unwrap_or(Time::MAX));
            self.ports[output.index()].is_swept = deadline.is_some();
            deadline.is_some()
        });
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
        let port = &mut self.ports[output.index()];
        let class = port.next_class().filter(|_| !port.is_waking)?;
        if self.paused_inputs == 0 {
            let slack = port.slack(self.queues.first_bytes(output, class), network);
            if slack > Time::ZERO {
                return Some(port.free_at + slack);
            }
        }
        port.is_waking = true;
        cx.schedule(port.free_at - cx.now(), Event::Wake(output));
        None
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
            && let port = &mut self.ports[output.index()]
            && let Some(class) = port.next_class()
        {
            let (frame, [bytes, queued]) = self.queues.pop(output, class);
            port.waiting -= bytes;
            port.backlogged &= !(u8::from(queued == bytes) << class);
            if design.limits(port.link).marking.marks(queued, || port.random(Draw::Mark, start.0, network)) {
                frame.set(Flag::Marked, true);
                counters(&mut self.counters, output).marked += 1;
            }
            port.send_data_from(start, frame, network, cx);
            self.control.after_data(output, port, network, cx);
            start = port.free_at;
            if let Buffer::Lossless(pfc) = &design.buffer {
                let (input, ingress) = (frame.input, design.ingress_of(frame));
                let input = Input {
                    threshold: design.threshold(self.unused()),
                    port: &mut self.ports[input.index()],
                    class,
                };
                self.paused_inputs -=
                    u32::from(self.ingress[ingress].release(bytes, input, pfc, network, cx));
            }
        }
        self.queues.release_spare();
    }
}
