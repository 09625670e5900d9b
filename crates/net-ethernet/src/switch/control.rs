//! Control packets at a switch's outputs. They go ahead of data, `router.control_weight` of them for each data packet.
//!
//! Until an output has sent so many past waiting data, nothing can overtake the next one, which is booked on the link
//! at once. Any further ones wait here for that data packet.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Portable, Time};
use warpsim_net_base::ids::PortId;
use warpsim_net_design::Network;
use warpsim_net_design::ethernet::Fabric;
use warpsim_net_design::switch::Limits;
use warpsim_net_design::transit::UsualTransits;
use warpsim_net_design::wire::frame::Frame;

use crate::model::Context;
use crate::port::Port;

/// An output has a queue here only while control packets wait in it.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct ControlQueues(BTreeMap<PortId, ControlQueue>);

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
struct ControlQueue {
    frames: VecDeque<Frame>,
    bytes: u64,
}

impl ControlQueues {
    #[inline(always)]
    pub fn is_empty_at(&self, output: PortId) -> bool {
        self.0.is_empty() || !self.0.contains_key(&output)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Frame> {
        self.0.values().flat_map(|queue| &queue.frames)
    }

    /// Sends a control packet, queues it, or drops it if its output has no room.
    #[inline(always)]
    pub fn send(
        &mut self,
        frame: &Frame,
        (output, port): (PortId, &mut Port),
        (limits, usual): (&Limits, &UsualTransits),
        network: &Network,
        cx: &mut Context,
    ) {
        if must_wait(port, network) {
            self.queue(frame, output, port, network, cx);
        } else if has_room(port, Time::ZERO, limits, cx) {
            port.send_control::<false>(frame, usual, network, cx);
        } else {
            port.tail_drop(frame, network, cx);
        }
    }

    #[cold]
    fn queue(&mut self, frame: &Frame, output: PortId, port: &Port, network: &Network, cx: &mut Context) {
        let queued = self.0.get(&output).map_or(0, |queue| queue.bytes);
        let limits = network.ethernet().switch.limits(port.link);
        if !has_room(port, network.links[port.link].bandwidth.time_for(Bytes(queued)), limits, cx) {
            return port.tail_drop(frame, network, cx);
        }
        let queue = self.0.entry(output).or_default();
        queue.frames.push_back(*frame);
        queue.bytes += u64::from(network.ethernet().wire_bytes(frame));
    }

    /// Sends those whose turn has come, now that a data packet is on an output's link.
    #[inline(always)]
    pub fn after_data(&mut self, output: PortId, port: &mut Port, network: &Network, cx: &mut Context) {
        if !self.0.is_empty() {
            self.drain(output, port, network, cx);
        }
    }

    #[cold]
    fn drain(&mut self, output: PortId, port: &mut Port, network: &Network, cx: &mut Context) {
        let Some(queue) = self.0.get_mut(&output) else { return };
        while !must_wait(port, network)
            && let Some(frame) = queue.frames.pop_front()
        {
            queue.bytes -= u64::from(network.ethernet().wire_bytes(&frame));
            port.send_control::<false>(&frame, port.usual(network), network, cx);
        }
        if queue.frames.is_empty() {
            self.0.remove(&output);
        }
    }
}

#[inline(always)]
fn must_wait(port: &Port, network: &Network) -> bool {
    port.waiting > 0 && is_turn_of_data(port.control_run, port.data_bytes.into(), network.ethernet())
}

/// Whether data goes next, if any waits and a `run` of control packets has followed the last data packet.
#[inline(always)]
pub fn is_turn_of_data(run: u32, data_bytes: u32, fabric: &Fabric) -> bool {
    match fabric.switch.control_weight {
        Some(weight) => run >= weight,
        // They may take as long as the last data packet did.
        None => (run > 0) & ((u64::from(run) + 1) * u64::from(fabric.largest_control()) > data_bytes.into()),
    }
}

/// The shortest run for which that is so.
#[inline]
pub fn longest_run(data_bytes: u32, fabric: &Fabric) -> u32 {
    fabric.switch.control_weight.unwrap_or_else(|| (data_bytes / fabric.largest_control()).max(1))
}

/// Whether an output's control queue has room, if what is `queued` and not yet booked will take so long to send.
#[inline(always)]
fn has_room(port: &Port, queued: Time, limits: &Limits, cx: &Context) -> bool {
    port.control_backlog(cx.now()) + queued < limits.control_backlog
}
