//! Virtual output queues: a packet waits only for its own output, never behind one bound elsewhere.
//!
//! Each output serves packets in the order in which they got their credit, and each of its channels
//! gives out credit in order of arrival.

use std::fmt;

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable};

use super::linked_queues::LinkedQueues;
use super::ports::{Buffered, Ports};
use crate::ids::{Channel, PortId};
use crate::packet::Packet;
use crate::port::Hop;
use crate::{Context, Network};

/// The packets that wait for a credit, by output.
#[derive(Serialize, Deserialize, Portable)]
pub struct OutputQueues(LinkedQueues<Buffered>);

impl OutputQueues {
    pub fn new(ports: usize) -> Self {
        Self(LinkedQueues::new(ports))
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
        if has_credit && (ports[hop.output].waiting == 0 || self.first(hop.output, hop.channel).is_none()) {
            ports.forward(packet, hop, network, cx);
            return Ok(());
        }
        ports.hold(packet, hop, !has_credit, network, cx)?;
        self.0.push(hop.output, hop.channel, || Buffered { packet: *packet, hop });
        Ok(())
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
        while let Some(first) = self.first(output, channel)
            && ports.has_credit(first.hop, network, cx)
        {
            ports.release(first, network, cx);
            self.0.pop(output, channel);
        }
    }

    /// The packet that is next in line for a channel's credit.
    #[inline(always)]
    pub fn first(&self, output: PortId, channel: Channel) -> Option<&Buffered> {
        self.0.first(output, channel)
    }

    /// By channel, then by output.
    pub fn buffered(&self) -> impl Iterator<Item = &Buffered> {
        self.0.iter()
    }
}

impl fmt::Debug for OutputQueues {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_list().entries(self.buffered()).finish()
    }
}
