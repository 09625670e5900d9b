//! Following packets that go flit by flit.
//!
//! Each flit takes its own time on a link, and has its own wait traced, since any of them can hold up a buffer. A packet is
//! over when its last flit is, so its record goes with that one.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use foldhash::HashMap;
use smallvec::SmallVec;
use warpsim_model::{Bytes, LpId, Time};

use super::back_pressure::Root;
use super::blame::add;
use super::crossing::{BufferId, Crossing, LinkId, MessageId, Owner};
use super::tracer::{News, Tracer};
use crate::layout::placement::Node;
use crate::report::{SentFlit, Transmission};

#[derive(Default)]
pub struct Flits {
    /// Those of each data packet that are at a router, or on the link to it.
    waiting: HashMap<(LpId, Transmission), VecDeque<Flit>>,
    /// When the last flit that was sent to a buffer had left, and what has kept its packet from going faster.
    latest: HashMap<BufferId, (Time, Option<Root>)>,
    uplinks: HashMap<LinkId, Uplink>,
}

/// What has lately held up the link from an endpoint. A packet waits there for all the flits ahead of it, which meet
/// several roots in turn.
#[derive(Default)]
struct Uplink {
    /// Those of its last flit of data.
    times: [Time; 2],
    /// The picoseconds for which each root has kept it idle.
    stalls: SmallVec<[(Root, u64); 4]>,
}

impl Uplink {
    /// The root of most of a packet's `wait`. Stalls fade, so that they add up to no more than that.
    fn main_root(&mut self, wait: Time) -> Option<Root> {
        let kept = (wait.0 as f64 / self.stalls.iter().map(|&(_, stall)| stall as f64).sum::<f64>()).min(1.0);
        self.stalls.retain(|(_, stall)| {
            *stall = (*stall as f64 * kept) as u64;
            *stall > 0
        });
        self.stalls.iter().max_by_key(|(_, stall)| stall).map(|&(root, _)| root)
    }
}

#[derive(Clone, Copy)]
pub struct Flit {
    message: MessageId,
    buffer: BufferId,
    /// When it is through the router's delay.
    ready: Time,
    /// What has kept its packet from coming faster.
    brake: Option<Root>,
}

impl Flits {
    pub fn expect(&mut self, place: (LpId, Transmission), flit: Flit) {
        self.waiting.entry(place).or_default().push_back(flit);
    }

    /// Forgets a packet that a router discards, and returns the buffer that it came to.
    pub fn discard(&mut self, place: (LpId, Transmission)) -> Option<BufferId> {
        Some(self.waiting.remove(&place)?.front()?.buffer)
    }

    fn take(&mut self, place: (LpId, Transmission)) -> Option<Flit> {
        let Entry::Occupied(mut flits) = self.waiting.entry(place) else { return None };
        if flits.get().len() > 1 { flits.get_mut().pop_front() } else { flits.remove().pop_front() }
    }
}

impl Tracer<'_> {
    pub(super) fn on_flit(&mut self, here: LpId, sent: SentFlit) {
        let (SentFlit { packet, far_end, channel, times, .. }, network) = (sent, self.network);
        let flit = packet.and_then(|packet| self.flits.take((here, packet)));
        let at_source = packet.filter(|packet| self.node(here) == Node::Endpoint(packet.source));
        let message = flit.map(|flit| flit.message).or_else(|| Some(self.message_of(at_source?)?.0));
        let owner = message.map(Owner::Message);
        let mut crossing =
            Crossing { channel, ..self.links.book((here, far_end), |_, _| times, owner, network) };
        let Some((packet, message)) = packet.zip(message) else { return };

        let buffer = crossing.buffer();
        let (left, earlier_brake) = self.flits.latest.get(&buffer).copied().unwrap_or_default();
        crossing.taken = earlier_brake.filter(|_| sent.is_head()).map(|root| (left, root));
        let root = match flit {
            Some(flit) => {
                self.root_of_wait(&crossing, flit.ready.min(crossing.start), (Some(flit.buffer), owner))
            }
            None => self.on_uplink(packet, &crossing),
        };
        let brake = root.or(flit.and_then(|flit| flit.brake)).or(earlier_brake.filter(|_| !sent.is_head()));
        self.flits.latest.insert(buffer, (crossing.end, brake));

        let link = &network.links[crossing.kind];
        let ready = crossing.start + link.latency + link.delay;
        if !sent.is_lost && matches!(network.placement.node(far_end.0), Node::Router(_)) {
            self.tell(far_end.0, News::Flit((far_end.0, packet), Flit { message, buffer, ready, brake }));
        }
        if sent.is_tail
            && let Some(mut flight) = self.take_flight(here, packet, Some(crossing.end))
            && !sent.is_lost
        {
            let root = if at_source.is_some() {
                flight.ready += network.links.full_rate(crossing.kind).time_for(Bytes(sent.offset.into()));
                let wait = crossing.start.saturating_sub(flight.ready);
                let main = self.flits.uplinks.entry(crossing.link).or_default().main_root(wait);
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
            add(&mut uplink.stalls, root, crossing.start.saturating_sub(left.max(ready)).0);
        }
        Some(root)
    }
}
