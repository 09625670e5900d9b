//! Virtual output queues: a packet waits only for its own output, never behind one bound elsewhere.
//!
//! Each output serves packets in the order in which they got their credit, and each of its channels
//! gives out credit in order of arrival.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable};

use super::ports::{Buffered, Ports};
use crate::capacity::ReleaseSpare;
use crate::ids::{Channel, PortId};
use crate::small_map::SmallMap;
use crate::{Context, Network};

/// The packets that wait for a credit, by output. Only the queues that have packets exist.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct OutputQueues(SmallMap<(Channel, PortId), VecDeque<Buffered>>);

impl OutputQueues {
    /// Forwards a packet that has just come if it can go at once, and else queues it.
    #[inline]
    pub fn admit(
        &mut self,
        buffered: Buffered,
        ports: &mut Ports,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        let Buffered { packet, hop } = &buffered;
        let queue = (hop.channel, hop.output);
        if ports.has_credit(*hop, network, cx) && self.0.get(queue).is_none() {
            ports.forward(packet, *hop, network, cx);
            return Ok(());
        }
        ports.hold(&buffered, network, cx)?;
        self.0.entry(queue, VecDeque::new).push_back(buffered);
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
        let Some(queue) = self.0.get_mut((channel, output)) else { return };
        while let Some(buffered) = queue.pop_front_if(|first| ports.has_credit(first.hop, network, cx)) {
            ports.release(&buffered, network, cx);
        }
        if queue.is_empty() {
            self.0.remove((channel, output));
        } else {
            queue.release_spare();
        }
    }

    /// By channel, then by output.
    pub fn buffered(&self) -> impl Iterator<Item = &Buffered> {
        self.0.iter().collect::<BTreeMap<_, _>>().into_values().flatten()
    }
}
