//! A router's ports, and the credits that flow through them.

use std::fmt;
use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Time, ensure};

use super::per_channel::PerChannel;
use crate::event::Event;
use crate::ids::{Channel, PortId};
use crate::meter::Meter;
use crate::packet::Packet;
use crate::port::{Far, Port, refund};
use crate::{Context, Network};

/// A packet in an input's buffer, with the way out that it was given.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
pub struct Buffered {
    pub packet: Packet,
    /// Its size on the wire.
    pub bytes: u32,
    pub input_channel: Channel,
    pub output: PortId,
    pub channel: Channel,
}

#[derive(Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct Ports {
    #[serde(with = "warpsim_model::in_bulk")]
    pub all: Vec<Port>,
    /// A planted bug.
    pub duplicates_next_credit: bool,
    /// [`Port::used`], for the channels beyond those that a port counts itself.
    more_used: PerChannel<u32>,
    /// The bytes in each input's buffer that are not yet booked on an output.
    held: PerChannel<u32>,
    /// By input: when the head came of the last packet to [lag](Self::lag). The next can't come before it is done.
    head_at: Vec<Time>,
    /// By output. They are kept apart from the ports, because each is used only twice in a run.
    #[serde(with = "warpsim_model::in_bulk")]
    pub meters: Vec<Meter>,
}

impl Ports {
    pub fn new(all: Vec<Port>) -> Self {
        Self {
            meters: vec![Meter::default(); all.len()],
            all,
            duplicates_next_credit: false,
            more_used: PerChannel::default(),
            held: PerChannel::default(),
            head_at: Vec::new(),
        }
    }

    #[inline(always)]
    fn used(&mut self, port: PortId, channel: Channel) -> &mut u32 {
        match self.all[port.index()].used.get_mut(channel.index()) {
            Some(used) => used,
            None => self.more_used.at(port, channel),
        }
    }

    /// Whether the buffer that a packet is bound for has room for all of it.
    #[inline(always)]
    pub fn has_credit(&mut self, buffered: &Buffered, network: &Network) -> bool {
        *self.used(buffered.output, buffered.channel) + buffered.bytes <= network.router.buffer
    }

    #[inline(always)]
    pub fn refund(&mut self, port: PortId, channel: Channel, bytes: u32) -> Result<(), Impossible> {
        refund(self.used(port, channel), bytes, port, channel)?;
        self[port].reserved = self[port].reserved.wrapping_sub(bytes);
        Ok(())
    }

    /// How much longer a packet must wait before it leaves by a faster link, for its tail to keep up with
    /// its head. It then arrives again, from the router itself, and may be given a link that is faster still.
    #[cold]
    #[inline(never)]
    pub fn lag(
        &mut self,
        input: PortId,
        output: PortId,
        bytes: u32,
        network: &Network,
        cx: &Context,
    ) -> Time {
        let time_on = |port: PortId| network.links[self[port].link].time_for(bytes);
        let lag = time_on(input).saturating_sub(time_on(output));
        if lag == Time::ZERO {
            return lag;
        }
        self.head_at.resize(self.all.len(), Time::ZERO);
        if cx.sender() != cx.me() {
            self.head_at[input.index()] = cx.now();
        }
        (self.head_at[input.index()] + lag).saturating_sub(cx.now())
    }

    /// Books a packet that has its credit on its output, and says when its last bit will have left.
    #[inline(always)]
    pub fn forward(&mut self, buffered: &Buffered, network: &Network, cx: &mut Context) -> Time {
        let &Buffered { packet, bytes, input_channel, output, channel } = buffered;
        if self[output].far == Far::Router {
            *self.used(output, channel) += bytes;
            self[output].reserved = self[output].reserved.wrapping_add(bytes);
        }
        let port = &mut self.all[output.index()];
        let was_free_at = port.free_at;
        let gone_at = port.transmit(output, channel, packet, network, cx);
        if Meter::is_due(port, was_free_at, network) {
            self.meters[output.index()].read(port, was_free_at, bytes, network);
        }
        self.return_credit(packet.input, input_channel, bytes, gone_at, network, cx);
        gone_at
    }

    /// Tells an input's sender that a packet leaves its buffer at `gone_at`.
    #[inline(always)]
    pub fn return_credit(
        &mut self,
        input: PortId,
        channel: Channel,
        bytes: u32,
        gone_at: Time,
        network: &Network,
        cx: &mut Context,
    ) {
        let Port { peer, peer_port, link, .. } = self[input];
        let delay = gone_at - cx.now() + network.router.credit_delay + network.links[link].latency;
        let credit = Event::Credit { port: peer_port, channel, bytes };
        cx.send(peer, delay, credit);
        if self.duplicates_next_credit {
            self.duplicates_next_credit = false;
            cx.send(peer, delay, credit);
        }
    }

    /// Counts a packet that has to wait.
    pub fn hold(&mut self, buffered: &Buffered, network: &Network, now: Time) -> Result<(), Impossible> {
        let &Buffered { packet, bytes, input_channel, output, .. } = buffered;
        let (held, buffer) = (self.held.at(packet.input, input_channel), network.router.buffer);
        ensure!(
            *held + bytes <= buffer,
            "a packet came for a full buffer: {input_channel:?} of {:?} already holds {held}B of {buffer}B",
            packet.input
        );
        *held += bytes;
        let stalled = !self.has_credit(buffered, network);
        let port = &mut self[output];
        port.stalls = port.stalls.saturating_add(stalled.into());
        port.waiting += u64::from(bytes);
        port.note_queue(now, network);
        Ok(())
    }

    /// [Forwards](Self::forward) a packet that was [held](Self::hold).
    pub fn release(&mut self, buffered: &Buffered, network: &Network, cx: &mut Context) -> Time {
        *self.held.at(buffered.packet.input, buffered.input_channel) -= buffered.bytes;
        self[buffered.output].waiting -= u64::from(buffered.bytes);
        self.forward(buffered, network, cx)
    }
}

impl Index<PortId> for Ports {
    type Output = Port;

    #[inline]
    fn index(&self, port: PortId) -> &Port {
        &self.all[port.index()]
    }
}

impl IndexMut<PortId> for Ports {
    #[inline]
    fn index_mut(&mut self, port: PortId) -> &mut Port {
        &mut self.all[port.index()]
    }
}

/// Shows only the ports that are not idle.
impl fmt::Debug for Ports {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let ports = (0..).map(PortId).zip(&self.all);
        let busy: Vec<_> =
            ports.filter(|(_, port)| port.dead || port.reserved > 0 || port.waiting > 0).collect();
        let mut fields = f.debug_struct("Ports");
        fields
            .field("busy", &busy)
            .field("more_credits_owed", &self.more_used)
            .field("held", &self.held)
            .finish()
    }
}
