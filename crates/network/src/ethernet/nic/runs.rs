//! For speed only: runs of routine packets, which take no decisions. A long message has little else.
//!
//! They use the connections' own steps, with all that stays the same looked up once. The handler takes no runs, so the
//! reference checks them.

use warpsim_model::{Packets, Time};

use super::connection::NicContext;
use super::counter::Counter;
use super::endpoint::{Endpoint, delivery};
use super::link_layer::Ethernet;
use super::sender::Sender;
use super::table::{Handle, Listed};
use crate::Network;
use crate::ethernet::Context;
use crate::ethernet::frame::Frame;
use crate::fabric::AnyPacket;
use crate::report::Observation;

impl Sender<Ethernet> {
    /// If it has one link, and one connection waits for that: sends the routine packets that start up to a time. Says whether
    /// it has got `through` that.
    #[inline(always)]
    pub(super) fn send_run(
        &mut self,
        through: Time,
        counter: &mut impl Counter,
        network: &Network,
        cx: &mut Context,
    ) -> bool {
        let nic = self.nic(network, cx);
        let ([port], Some(handle), 1) =
            (&mut self.ports[..], self.ready.front_of_only_queue(), self.ready.flows)
        else {
            return false;
        };
        let Some(connection) = self.connections.get(handle).filter(|_| port.paused == 0 && port.is_plain())
        else {
            return false;
        };
        let (mut now, transit, header) =
            (self.wake_at.max(port.free_at), port.usual(network).full, network.transport.header);
        while now <= through && connection.is_next_routine() {
            cx.set_time(now);
            let frame =
                connection.send::<true>((0, now), header, &mut self.random, NicContext { now, ..nic });
            port.send_at_nic(frame, Some(transit), network, cx);
            counter.count_sent(network, cx);
            now = port.free_at;
        }
        self.wake_at = now;
        now > through
    }
}

impl Endpoint {
    /// Takes the routine packets that come next on its latest connection, before its alarm. What it sends meanwhile does not
    /// depend on them, and is left for later. It stops after one that is to be acknowledged, and returns that with its number.
    #[inline(always)]
    pub(super) fn receive_run(
        &mut self,
        frames: &mut Packets,
        counter: &mut impl Counter,
        network: &Network,
        cx: &mut Context,
    ) -> Option<(Handle, Frame, u32)> {
        let design = network.nic();
        let (handle, connection) =
            self.receiver.connections.recent().filter(|(_, it)| it.takes_runs(design))?;
        let (ends, alarm) = ([connection.peer(), self.sender.id], self.sender.timers.alarm());
        let (mtu, bytes) = (network.transport.mtu, network.transport.largest_packet());
        loop {
            let (now, port, header) = frames.iter().next().filter(|&(time, ..)| time < alarm)?;
            let frame = Frame::from_header(port, header).filter(|frame| frame.is_routine(ends, mtu))?;
            let (packet, is_due) = connection.receive_routine(&frame, bytes, now, design)?;
            frames.next();
            cx.set_time(now);
            if packet > connection.received.cumulative {
                cx.observe(Observation::Reordered);
            }
            self.host.bytes_received += u64::from(mtu);
            counter.count_delivered(
                delivery(
                    &frame,
                    connection.is_measured && network.recording.window.from() <= now,
                    now,
                    &self.sender.ports,
                ),
                network,
                cx,
            );
            if is_due {
                return Some((handle, frame, packet));
            }
        }
    }
}
