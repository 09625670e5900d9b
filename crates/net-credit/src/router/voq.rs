//! Virtual output queues: a packet waits only for its own output, never behind one bound elsewhere.
//!
//! Each output serves packets in the order in which they got their credit, and each of its channels
//! gives out credit in order of arrival.

use std::collections::VecDeque;
use std::fmt;

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Time, prefetch_one, touch};
use warpsim_net_base::containers::capacity::ReleaseSpare;
use warpsim_net_base::ids::{Channel, EndpointId, PortId};
use warpsim_net_design::Network;
use warpsim_net_design::per_channel::PerChannel;
use warpsim_net_topology::packet::{Header, Packet};

use crate::model::Context;
use crate::port::{Buffered, Hop};
use crate::ports::Ports;

/// A queue that has no packets keeps its allocation for its next use, if that holds no more than so many.
const KEPT_ROOM: usize = 4;

/// So many of a queue's packets may well leave in one turn.
const WARM_PACKETS: usize = 6;

/// The packets that wait for a credit. A channel of an output has a queue only while it has such packets.
#[derive(Serialize, Deserialize, Portable)]
pub struct OutputQueues {
    /// One more than the place of its queue, or zero.
    numbers: PerChannel<u32>,
    queues: Vec<VecDeque<Buffered>>,
    /// The numbers of the queues that are empty. The last is used first, since it is still in the cache.
    spare: Vec<u32>,
}

impl OutputQueues {
    pub fn new(ports: usize) -> Self {
        Self { numbers: PerChannel::new(ports), queues: Vec::new(), spare: Vec::new() }
    }

    /// Forwards a packet that has just come if it can go at once, and else queues it.
    #[inline(always)]
    pub fn admit(
        &mut self,
        packet: &Packet,
        hop: Hop,
        ports: &mut Ports,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        let has_credit = ports.has_credit(hop, network, cx);
        if has_credit && self.is_clear(hop, ports) {
            ports.forward(packet, hop, network, cx);
            return Ok(());
        }
        ports.hold((packet.input, packet.channel), hop, !has_credit, network, &mut cx.wires())?;
        self.push(packet.input, packet, hop);
        Ok(())
    }

    /// Whether no packet waits for the channel that this one is to take.
    #[inline(always)]
    pub fn is_clear(&self, hop: Hop, ports: &Ports) -> bool {
        ports[hop.output].waiting == 0
            || self.numbers.get(hop.output, hop.channel).is_none_or(|&number| number == 0)
    }

    /// Adds a packet that is [held](Ports::hold).
    #[inline(always)]
    pub fn push(&mut self, input: PortId, header: &Header, hop: Hop) {
        let number = self.numbers.at(hop.output, hop.channel);
        if *number == 0 {
            *number = self.spare.pop().unwrap_or_else(|| {
                self.queues.push(VecDeque::new());
                self.queues.len() as u32
            });
        }
        // A whole packet would be put together on the stack, and reading it back from there stalls.
        let blank = Packet::new(EndpointId(0), EndpointId(0), Time::ZERO, 0, 0);
        let packet =
            &mut self.queues[*number as usize - 1].push_back_mut(Buffered { packet: blank, hop }).packet;
        (packet.header, packet.input) = (*header, input);
    }

    /// Sends on whatever a channel now has credit for.
    #[inline(always)]
    pub fn drain(
        &mut self,
        output: PortId,
        channel: Channel,
        ports: &mut Ports,
        network: &Network,
        cx: &mut Context,
    ) {
        let number = self.numbers.at(output, channel);
        let Some(queue) = self.queues.get_mut((*number as usize).wrapping_sub(1)) else { return };
        while let Some(first) = queue.front() {
            if !ports.has_credit(first.hop, network, cx) {
                return queue.release_spare();
            }
            ports.release(first, network, cx);
            queue.pop_front();
        }
        if queue.capacity() > KEPT_ROOM {
            *queue = VecDeque::new();
        }
        self.spare.push(std::mem::take(number));
    }

    /// The same for every channel of an output, since room in a shared pool may serve any.
    #[inline(never)]
    pub fn drain_all(&mut self, output: PortId, ports: &mut Ports, network: &Network, cx: &mut Context) {
        for channel in 0..self.numbers.of_port(output).count() {
            self.drain(output, Channel(channel as u8), ports, network, cx);
        }
    }

    /// Prefetches the packets that a credit will probably release, or be too small for.
    #[inline]
    pub fn anticipate_credit(&self, output: PortId, channel: Channel, ports: &Ports) {
        let Some(queue) = self.queue(output, channel) else { return };
        if let Some(Buffered { packet, .. }) = queue.front() {
            ports.prefetch_for_waiting((packet.input, packet.channel), output);
        }
        for place in [0, 1] {
            queue.get(place.min(queue.len() - 1)).map_or((), prefetch_one)
        }
    }

    pub fn is_empty(&self) -> bool {
        self.spare.len() == self.queues.len()
    }

    /// Brings the first packets of every queue into the cache. Each would otherwise take three misses in a row.
    pub fn warm_up(&self) {
        touch(self.numbers.values());
        for (front, _) in self.queues.iter().map(VecDeque::as_slices) {
            touch(&front[..front.len().min(WARM_PACKETS)]);
        }
    }

    #[inline(always)]
    fn queue(&self, output: PortId, channel: Channel) -> Option<&VecDeque<Buffered>> {
        self.queues.get((*self.numbers.get(output, channel)? as usize).wrapping_sub(1))
    }

    /// By channel, then by output.
    pub fn buffered(&self) -> impl Iterator<Item = &Buffered> {
        self.numbers
            .values()
            .iter()
            .filter(|&&number| number > 0)
            .flat_map(|&number| &self.queues[number as usize - 1])
    }
}

impl fmt::Debug for OutputQueues {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_list().entries(self.buffered()).finish()
    }
}
