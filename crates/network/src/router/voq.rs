//! Virtual output queues: a packet waits only for its own output, never behind one bound elsewhere.
//!
//! Each output serves packets in the order in which they got their credit, and each of its channels
//! gives out credit in order of arrival.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use warpsim_model::Impossible;
use warpsim_model::trail::{Undo, log};

use super::per_channel::PerChannel;
use super::ports::{Buffered, Ports};
use crate::ids::{Channel, PortId};
use crate::{Context, Network};

/// The packets that wait for a credit, by output.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct OutputQueues(pub PerChannel<VecDeque<Buffered>>);

impl Undo for OutputQueues {
    /// A packet, and whether it was added or taken.
    type Record = (Buffered, bool);

    fn undo(&mut self, (buffered, was_added): Self::Record) {
        let queue = self.0.at(buffered.output, buffered.channel);
        if was_added { queue.truncate(queue.len() - 1) } else { queue.push_front(buffered) }
    }
}

impl OutputQueues {
    #[inline]
    pub fn admit(
        &mut self,
        buffered: Buffered,
        ports: &mut Ports,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        let Buffered { output, channel, .. } = buffered;
        let is_first =
            ports[output].waiting == 0 || self.0.get(output, channel).is_none_or(VecDeque::is_empty);
        if is_first && ports.has_credit(&buffered, network) {
            ports.forward(&buffered, network, cx);
        } else {
            ports.hold(&buffered, network, cx.now())?;
            log(self, None, || (buffered, true));
            self.0.at(output, channel).push_back(buffered);
        }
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
        while let Some(buffered) =
            self.0.at(output, channel).pop_front_if(|first| ports.has_credit(first, network))
        {
            log(self, None, || (buffered, false));
            ports.release(&buffered, network, cx);
        }
    }

    pub fn buffered(&self) -> impl Iterator<Item = &Buffered> {
        self.0.values().flatten()
    }
}
