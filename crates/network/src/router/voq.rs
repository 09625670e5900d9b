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
use crate::port::catch_up;
use crate::small_map::SmallMap;
use crate::{Context, Network};

/// The packets that wait for a credit, by output. Only the queues that have packets exist.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct OutputQueues(SmallMap<(Channel, PortId), VecDeque<Buffered>>);

impl OutputQueues {
    /// Whether a packet that has just come can be forwarded at once.
    #[inline(always)]
    pub fn let_through(&self, buffered: &Buffered, ports: &mut Ports, network: &Network) -> bool {
        let &Buffered { output, channel, .. } = buffered;
        let is_first = ports[output].waiting == 0 || self.0.get((channel, output)).is_none();
        is_first && ports.has_credit(buffered, network)
    }

    /// Takes a packet that was not let through. It may only have lacked a credit that is deferred.
    #[inline(never)]
    pub fn admit(
        &mut self,
        buffered: Buffered,
        ports: &mut Ports,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        catch_up(&mut ports.all, cx);
        if self.let_through(&buffered, ports, network) {
            ports.forward(&buffered, network, cx);
            return Ok(());
        }
        ports.hold(&buffered, network, cx.now())?;
        self.0.entry((buffered.channel, buffered.output), VecDeque::new).push_back(buffered);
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
        while let Some(buffered) = queue.pop_front_if(|first| ports.has_credit(first, network)) {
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
