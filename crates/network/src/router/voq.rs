//! Virtual output queues: a packet waits only for its own output, never behind one bound elsewhere.
//!
//! Each output serves packets in the order in which they got their credit, and each of its channels
//! gives out credit in order of arrival.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Time};

use super::per_channel::PerChannel;
use super::ports::{Buffered, Ports};
use crate::ids::{Channel, PortId};
use crate::{Context, Network};

/// The packets that wait for a credit, by output.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct OutputQueues(PerChannel<VecDeque<Buffered>>);

impl OutputQueues {
    /// Whether a packet that has just come can be forwarded at once.
    #[inline(always)]
    pub fn let_through(&self, buffered: &Buffered, ports: &mut Ports, network: &Network) -> bool {
        let &Buffered { output, channel, .. } = buffered;
        let is_first =
            ports[output].waiting == 0 || self.0.get(output, channel).is_none_or(VecDeque::is_empty);
        is_first && ports.has_credit(buffered, network)
    }

    #[inline(never)]
    pub fn enqueue(
        &mut self,
        buffered: Buffered,
        ports: &mut Ports,
        network: &Network,
        now: Time,
    ) -> Result<(), Impossible> {
        ports.hold(&buffered, network, now)?;
        self.0.at(buffered.output, buffered.channel).push_back(buffered);
        Ok(())
    }

    /// Sends on whatever a channel now has credit for.
    pub fn drain(
        &mut self,
        output: PortId,
        channel: Channel,
        ports: &mut Ports,
        network: &Network,
        cx: &mut Context,
    ) {
        let queue = self.0.at(output, channel);
        while let Some(buffered) = queue.pop_front_if(|first| ports.has_credit(first, network)) {
            ports.release(&buffered, network, cx);
        }
    }

    pub fn buffered(&self) -> impl Iterator<Item = &Buffered> {
        self.0.values().flatten()
    }
}
