//! For speed only: a *lone packet* is a whole message, and all that its connection has. Most of those are acknowledged without
//! incident, and leave nothing worth keeping. So such a connection stays a [seed](super::table) from first to last.
//!
//! Anything else makes it sprout, as it would be by then: a second message, a trim, a detour, a congestion control that has
//! something to remember, or a long silence.
//!
//! The reference keeps the same seeds, since its checkpoints must be those of any other run. But it takes neither of their
//! steps: it makes the whole connection for each. A run that records messages has no such seeds at all, so tests compare that too.

use warpsim_model::{Impossible, Time};
use warpsim_net_base::ids::EndpointId;
use warpsim_net_design::Network;
use warpsim_net_design::wire::frame::Frame;
use warpsim_net_device::timer::next_check;
use warpsim_net_figures::observation::Observation;

use super::link_layer::{Context, LinkLayer};
use super::sender::Sender;
use super::timers::Timer;

impl<L: LinkLayer> Sender<L> {
    /// Sends the packet of a peer's seed into a `plane`, if that is a lone one and can leave now. Says whether it has.
    #[inline(always)]
    pub(super) fn send_lone_packet(
        &mut self,
        (peer, place): (EndpointId, u32),
        plane: usize,
        network: &Network,
        cx: &mut Context<L>,
    ) -> bool {
        let (nic, port) = (self.nic(network, cx), &mut self.ports[plane]);
        let seed = self.connections.seed_at((peer, place)).filter(|seed| seed.is_lone(nic.design));
        let Some(seed) = seed.filter(|_| port.free_at <= nic.now) else { return false };
        let frame = match cx.is_reference() {
            true => seed.send_by_connection((peer, plane), &mut self.random, &mut self.terms, nic, network),
            false => seed.send(peer, network.transport.header, &mut self.random, nic),
        };
        self.link.send_data((plane, port), &frame, network, cx);
        cx.observe(Observation::Sent { time: nic.now, retry: false });
        if !std::mem::replace(&mut self.reviews_lone_packets, true) {
            self.timers.set(earliest_check(nic.now, network), Timer::LonePackets);
        }
        true
    }

    /// Takes the `answer` to a lone packet, if that leaves nothing of its connection. Says whether it has.
    #[inline(always)]
    pub(super) fn end_lone_packet(
        &mut self,
        answer: &Frame,
        network: &Network,
        cx: &mut Context<L>,
    ) -> Result<bool, Impossible> {
        let (nic, peer) = (self.nic(network, cx), answer.source());
        let Some(seed) =
            self.connections.seed(peer).filter(|seed| seed.is_plainly_answered(answer, nic, network))
        else {
            return Ok(false);
        };
        let has_ended = match cx.is_reference() {
            true => seed.is_connection_ended_by(answer, &mut self.terms, nic, network)?,
            false => seed.is_ended_by(answer, &mut self.terms, nic, network),
        };
        if has_ended {
            self.connections.forget(peer, &mut self.timers, nic.now);
        }
        Ok(has_ended)
    }

    /// Makes those sprout that are over halfway to their first timer, so that each has its own in time.
    pub(super) fn review_lone_packets(&mut self, now: Time, network: &Network) {
        let (mut overdue, mut next) = (Vec::new(), Time::MAX);
        for (peer, sent) in self.connections.seeds().filter_map(|(peer, seed)| Some((peer, seed.sent()?))) {
            match earliest_check(sent, network) {
                check if check - now <= now - sent => overdue.push(peer),
                check => next = next.min(check),
            }
        }
        overdue.into_iter().for_each(|peer| _ = self.sprout(peer, network));
        self.reviews_lone_packets = next < Time::MAX;
        if self.reviews_lone_packets {
            self.timers.set(next, Timer::LonePackets);
        }
    }
}

/// No connection's timer goes off sooner, if its first packet was `sent` then.
#[inline]
fn earliest_check(sent: Time, network: &Network) -> Time {
    next_check(sent.saturating_add(network.nic().least_timeout()), sent, sent)
}
