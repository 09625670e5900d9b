//! Following packets that go flit by flit.
//!
//! Each flit takes its own time on a link, and has its own wait traced, since any of them can hold up a buffer. A packet is
//! over when its last flit is, so its record goes with that one.

use warpsim_model::{Bytes, LpId, Time};
use warpsim_net_figures::traced::{SentFlit, Transmission};
use warpsim_net_topology::layout::placement::Node;

use super::blame::add;
use super::crossing::{Crossing, Owner};
use super::flit_records::Flit;
use super::root::Root;
use super::tracer::{News, Tracer};

impl Tracer<'_> {
    pub(super) fn on_flit(&mut self, here: LpId, sent: SentFlit) {
        let (SentFlit { packet, far_end, channel, times, .. }, network) = (sent, self.network);
        let flit = packet.and_then(|packet| self.flits.take((here, packet)));
        let at_source = packet.filter(|packet| self.node(here) == Node::Endpoint(packet.source));
        let message = flit.map(|flit| flit.message).or_else(|| Some(self.message_of(at_source?)?.0));
        let owner = message.map(Owner::Message);
        let mut crossing =
            Crossing { channel, ..self.links.book((here, far_end), |_, _| times, owner, network) };
        self.is_blind |= packet.is_some() && message.is_none() && crossing.start >= self.since;
        let Some((packet, message)) = packet.zip(message) else { return };

        let buffer = crossing.buffer();
        let (left, stalls) = self.flits.latest.entry(buffer).or_default();
        let left = std::mem::replace(left, crossing.end);
        if sent.is_head() {
            let wait = flit.map_or(Time::ZERO, |head| crossing.start.saturating_sub(head.ready));
            crossing.taken = stalls.main_root(wait).map(|root| (left, root));
        }
        let root = match flit {
            Some(flit) => {
                self.root_of_wait(&crossing, flit.ready.min(crossing.start), (Some(flit.buffer), owner))
            }
            None => self.on_uplink(packet, &crossing),
        };
        // The gap ahead of a flit is the time by which it came late, and then its wait here.
        let came = flit.map_or(left, |flit| flit.ready.max(left));
        let (lateness, wait) =
            (if sent.is_head() { Time::ZERO } else { came - left }, crossing.start.saturating_sub(came));
        let upstream = flit.and_then(|flit| flit.brake);
        let brake = if lateness > wait { upstream.or(root) } else { root.or(upstream) };
        if let Some(brake) = brake.filter(|_| flit.is_some()) {
            add(&mut self.flits.latest.entry(buffer).or_default().1.0, brake, (lateness + wait).0);
        }

        let link = &network.links[crossing.kind];
        let ready = crossing.start + link.latency + link.delay;
        if !sent.is_lost && matches!(network.placement.node(far_end.0), Node::Router(_)) {
            self.tell(far_end.0, News::Flit((far_end.0, packet), Flit { message, buffer, ready, brake }));
        }
        if sent.is_tail
            && let Some(mut flight) = self.take_flight(here, packet, (crossing.start, Some(crossing.end)))
            && !sent.is_lost
        {
            let root = if at_source.is_some() {
                flight.ready += network.links.full_rate(crossing.kind).time_for(Bytes(sent.offset.into()));
                let wait = crossing.start.saturating_sub(flight.ready);
                let main = self.flits.uplinks.entry(crossing.link).or_default().stalls.main_root(wait);
                let latest = self.root_at_source(&mut flight, &crossing);
                latest.map(|latest| main.filter(|_| latest != crossing.as_root()).unwrap_or(latest))
            } else {
                root
            };
            let bytes = flight.load.1.min(sent.offset + network.router.credit_unit);
            self.cross((flight, bytes), &crossing, (root, flit.map(|flit| flit.buffer)), (far_end.0, ready));
        }
    }

    /// The root of a flit's wait at its source, since the one before it.
    fn on_uplink(&mut self, packet: Transmission, crossing: &Crossing) -> Option<Root> {
        let ready = self.message_of(packet)?.1.ready;
        let uplink = self.flits.uplinks.entry(crossing.link).or_default();
        let [began, left] = std::mem::replace(&mut uplink.times, [crossing.start, crossing.end]);
        let root = self.links.root_of_wait(crossing, began.max(ready), (None, None), self.network).0?;
        if root != crossing.as_root() {
            add(&mut uplink.stalls.0, root, crossing.start.saturating_sub(left.max(ready)).0);
        }
        Some(root)
    }

    /// Forgets a packet that a router discards, if all of it has come by now.
    pub(super) fn forget_if_discarded(&mut self, packet: Transmission) {
        if !self.flits.discarded.is_empty()
            && let Some(last) = self.flights.get(&packet).and_then(|flight| flight.hops.last())
            && let Some(router) = self.flits.discarded.remove(&(packet, last.link))
        {
            self.flits.waiting.remove(&(router, packet));
            self.flights.remove(&packet);
        }
    }
}
