//! The direction of a port that leads into the switch.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use warpsim_model::{Context, Portable, Time};
use warpsim_net_base::containers::capacity::ReleaseSpare;
use warpsim_net_base::ids::EndpointId;
use warpsim_net_base::scenario::server_keys::ScaleUp;
use warpsim_net_design::Network;
use warpsim_net_design::wire::event::Event;
use warpsim_net_design::wire::transfer::{Flow, Side, Transfer};

use super::fair_share::{Ended, FairShare};
use crate::any_network::AnyNetwork;

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Sender {
    /// When it would have sent all its messages one after another.
    pub booked_until: Time,
    /// When the last message ends that was sent whole.
    whole_until: Time,
    /// Those that are not ready yet or are behind one that is not, and when they will be.
    waiting: VecDeque<(Time, Flow, Transfer)>,
    port: FairShare,
}

impl Sender {
    /// Takes a message that can leave for a `peer` once it is `ready`.
    pub fn send(
        &mut self,
        (message, peer): (Transfer, EndpointId),
        ready: Time,
        switch: ScaleUp,
        network: &Network,
        cx: &mut Context<impl AnyNetwork>,
    ) {
        self.booked_until =
            self.booked_until.max(ready).saturating_add(switch.bandwidth.time_for(message.size));
        if self.booked_until <= network.contention.begins_at(message.source) {
            self.whole_until = self.booked_until;
            let delay = self.booked_until - cx.now() + switch.latency;
            return cx.send(network.placement.endpoint_lp(peer), delay, Event::ScaleUpWhole(message));
        }
        let flow = Flow { class: network.classes[{ message.entry }.index()], peer };
        self.waiting.push_back((ready.max(self.whole_until), flow, message));
        self.serve(message.source, switch, network, cx);
    }

    #[inline]
    pub fn prefetch(&self) {
        self.port.prefetch();
        self.waiting.front().inspect(|&first| warpsim_model::prefetch_one(first));
    }

    /// Ends and begins the messages whose time has come.
    pub fn serve(
        &mut self,
        me: EndpointId,
        switch: ScaleUp,
        network: &Network,
        cx: &mut Context<impl AnyNetwork>,
    ) {
        let tell = |flow: Flow, event, cx: &mut Context<_>| {
            cx.send(network.placement.endpoint_lp(flow.peer), switch.latency, event)
        };
        while let Some(Ended { flow, next, .. }) = self.port.pop(cx.now(), switch.bandwidth) {
            tell(flow, Event::ScaleUpTail(Flow { peer: me, ..flow }), cx);
            if let Some(next) = next {
                tell(flow, Event::ScaleUpHead(next), cx);
            }
        }
        while let Some((_, flow, message)) = self.waiting.pop_front_if(|(ready, ..)| *ready <= cx.now()) {
            if self.port.push(flow, message, switch.bandwidth) {
                tell(flow, Event::ScaleUpHead(message), cx);
            }
        }
        self.waiting.release_spare();
        self.port.set_alarm(self.waiting.front().map(|&(ready, ..)| ready), Side::Sending, cx);
    }
}
