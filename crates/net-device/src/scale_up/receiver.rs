//! The direction of a port that leads out of the switch. It works on a message from when its head comes, and the message
//! has arrived when both that work is done and its tail has come.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use warpsim_model::{Bandwidth, Context, Portable};
use warpsim_net_design::Network;
use warpsim_net_design::wire::event::Event;
use warpsim_net_design::wire::transfer::{Flow, Side, Transfer};

use super::fair_share::{Ended, FairShare};
use crate::any_network::AnyNetwork;

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Receiver {
    port: FairShare,
    /// For each flow in which the one port is ahead of the other.
    unmatched: Vec<(Flow, Unmatched)>,
}

/// One of the two is empty.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
struct Unmatched {
    /// One that this port has finished with. No other head of its flow comes before its tail.
    message: Option<Transfer>,
    tails: u64,
}

impl Receiver {
    /// Takes a head, a tail or its alarm, and notes the messages that have now `arrived`.
    #[inline(always)]
    pub fn handle<M: AnyNetwork>(
        &mut self,
        event: &Event<M::Packet>,
        (rate, arrived): (Bandwidth, &mut SmallVec<[Transfer; 2]>),
        network: &Network,
        cx: &mut Context<M>,
    ) {
        while let Some(Ended { flow, message, .. }) = self.port.pop(cx.now(), rate) {
            self.pair(flow, arrived, |unmatched| unmatched.message = Some(message));
        }
        match *event {
            Event::ScaleUpHead(message @ Transfer { source, entry, .. }) => {
                self.port.push(Flow { class: network.classes[entry.index()], peer: source }, message, rate);
            }
            Event::ScaleUpTail(flow) => self.pair(flow, arrived, |unmatched| unmatched.tails += 1),
            _ => {}
        }
        self.port.set_alarm(None, Side::Receiving, cx);
    }

    #[inline]
    pub fn prefetch(&self) {
        self.port.prefetch();
        warpsim_model::prefetch(&self.unmatched);
    }

    /// Adds a message or a tail, and notes the message that then has both.
    #[inline(always)]
    fn pair(&mut self, flow: Flow, arrived: &mut SmallVec<[Transfer; 2]>, add: impl FnOnce(&mut Unmatched)) {
        let place = self.unmatched.iter().position(|&(other, _)| other == flow).unwrap_or_else(|| {
            self.unmatched.push((flow, Unmatched::default()));
            self.unmatched.len() - 1
        });
        let (_, unmatched) = &mut self.unmatched[place];
        add(unmatched);
        let Some(message) = unmatched.message.take_if(|_| unmatched.tails > 0) else { return };
        unmatched.tails -= 1;
        if unmatched.tails == 0 {
            self.unmatched.swap_remove(place);
        }
        arrived.push(message);
    }
}
