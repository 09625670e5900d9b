//! The direction of a port that leads out of the switch. It works on a message from when its head comes, and the message
//! has arrived when both that work is done and its tail has come.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use warpsim_model::{Bandwidth, Portable};

use super::fair_share::FairShare;
use super::{Flow, Side, Transfer};
use crate::event::Event;
use crate::{AnyNetwork, Context, Network};

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Receiver {
    port: FairShare,
    /// For each flow in which the one port is ahead of the other.
    unmatched: BTreeMap<Flow, Unmatched>,
}

/// One of the two is empty.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
struct Unmatched {
    /// Those that this port has finished with.
    messages: VecDeque<Transfer>,
    tails: u64,
}

impl Receiver {
    /// Takes a head, a tail or its alarm, and returns the messages that have now arrived.
    pub fn handle<M: AnyNetwork>(
        &mut self,
        event: &Event<M::Packet>,
        rate: Bandwidth,
        network: &Network,
        cx: &mut Context<M>,
    ) -> SmallVec<[Transfer; 2]> {
        let mut arrived = SmallVec::new();
        while let Some((flow, message)) = self.port.pop(cx.now(), rate) {
            arrived.extend(self.pair(flow, |unmatched| unmatched.messages.push_back(message)));
        }
        match *event {
            Event::ScaleUpHead(message @ Transfer { source, entry, .. }) => {
                self.port.push(Flow { class: network.classes[entry.index()], peer: source }, message, rate);
            }
            Event::ScaleUpTail(flow) => arrived.extend(self.pair(flow, |unmatched| unmatched.tails += 1)),
            _ => {}
        }
        self.port.set_alarm(None, Side::Receiving, cx);
        arrived
    }

    /// Adds a message or a tail, and returns the message that then has both.
    fn pair(&mut self, flow: Flow, add: impl FnOnce(&mut Unmatched)) -> Option<Transfer> {
        let unmatched = self.unmatched.entry(flow).or_default();
        add(unmatched);
        let message = unmatched.messages.pop_front_if(|_| unmatched.tails > 0)?;
        unmatched.tails -= 1;
        if unmatched.tails == 0 && unmatched.messages.is_empty() {
            self.unmatched.remove(&flow);
        }
        Some(message)
    }
}
