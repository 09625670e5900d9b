//! Finding the link at the root of a packet's wait.
//!
//! A link that is full while a packet waits for it is the root. One that stands idle for want of a credit, or under a
//! pause, is only a victim, and passes the blame on to whatever the packets in the buffer at its far end waited for.
//! Those left before, and had their roots found in the same way, so a tree of any depth takes one step a packet.

use std::slice::from_ref;

use foldhash::HashMap;
use warpsim_model::{Bytes, LpId, Time, touch};
use warpsim_net_base::ids::{Channel, PortId};
use warpsim_net_base::link::LinkKind;
use warpsim_net_design::scenario::Queueing;
use warpsim_net_topology::layout::placement::Node;

use super::crossing::{BufferId, Crossing, Owner, Wiring};
use super::root::{LinkId, Reason, Root};
use warpsim_net_design::Network;

/// A link still counts as full if it idles for one part in so many of the time, and never for longer than so many
/// packets take.
const SLACK_SHARE: u64 = 10;
const SLACK_PACKETS: u64 = 4;

/// The LP and the port that a link ends at.
type FarEnd = (LpId, PortId);

/// A link, as its sender sees it.
struct Output {
    port: PortId,
    kind: LinkKind,
    leads_to_router: bool,
    /// It has been full from then until `free_at`, and may yet idle for `slack`.
    full_since: Time,
    free_at: Time,
    slack: Time,
    /// The time that replays have taken since `full_since`, and ahead of its next packet.
    replayed: Time,
    replaying: Time,
    /// When a credit or a resume last let a packet go.
    released_at: Time,
    /// That of its last packet, if known, and when the last packet of any other had left.
    message: Option<Owner>,
    shared_until: Time,
}

/// The buffer at the far end of a link.
#[derive(Default)]
struct Input {
    /// Of the packets that have lately left it, the one that was held up longest.
    blocker: Option<Blocker>,
    /// In a FIFO, when the last of all those packets had left.
    drained_at: Time,
}

#[derive(Clone, Copy)]
pub struct Blocker {
    root: Root,
    /// Its wait at the head of its queue, and its whole stay in the buffer.
    wait: Time,
    stay: Time,
    left: Time,
    /// Its message, if nothing but that held it up.
    own: Option<Owner>,
}

/// The links that some LPs send on, and the buffers of those and of the links that they receive from.
#[derive(Default)]
pub struct Links {
    /// A packet's event names only the far end.
    outputs: HashMap<FarEnd, Output>,
    far_ends: HashMap<LinkId, FarEnd>,
    inputs: HashMap<BufferId, Input>,
}

impl Links {
    pub fn wiring(&self, link: LinkId, network: &Network) -> Wiring {
        Wiring::between(link.0, self.far_ends[&link], network)
    }

    pub fn warm_up(&self) {
        self.outputs.values().for_each(|output| touch(from_ref(output)));
        self.inputs.values().for_each(|input| touch(from_ref(input)));
    }

    /// Keeps no more of other LPs' links than their wiring.
    pub fn join(&mut self, other: Self) {
        self.far_ends.extend(other.far_ends);
    }

    /// Names the link from `sender` to a far end.
    pub fn enter(&mut self, sender: LpId, far_end: FarEnd, network: &Network) -> LinkId {
        (sender, self.output(sender, far_end, network).port)
    }

    pub fn far_end(&self, link: LinkId) -> FarEnd {
        self.far_ends[&link]
    }

    #[inline]
    fn output(&mut self, sender: LpId, far_end: FarEnd, network: &Network) -> &mut Output {
        self.outputs.entry(far_end).or_insert_with(|| {
            let Wiring { name, kind } = Wiring::between(sender, far_end, network);
            let port = match name.from {
                Node::Router(router) => network.placement.output(router, name.port, &*network.topology).1,
                Node::Endpoint(_) => name.port,
            };
            self.far_ends.insert((sender, port), far_end);
            let (leads_to_router, [full_since, free_at, slack, released_at, shared_until]) =
                (matches!(name.to, Node::Router(_)), [Time::ZERO; 5]);
            Output {
                port,
                kind,
                leads_to_router,
                full_since,
                free_at,
                slack,
                replayed: Time::ZERO,
                replaying: Time::ZERO,
                released_at,
                message: None,
                shared_until,
            }
        })
    }

    /// Notes that a credit or a resume has let a link go on.
    pub fn release(&mut self, link: LinkId, now: Time) {
        if let Some(link) = self.far_ends.get(&link).and_then(|far_end| self.outputs.get_mut(far_end)) {
            link.released_at = now;
        }
    }

    /// Notes the time that a link has taken for a replay, ahead of its next packet.
    pub fn replay(&mut self, sender: LpId, far_end: FarEnd, took: Time, network: &Network) {
        self.output(sender, far_end, network).replaying += took;
    }

    /// Notes what another tracer has found to hold up the buffer at the far end of a link.
    pub fn block(&mut self, buffer: BufferId, blocker: Blocker) {
        self.inputs.entry(buffer).or_default().blocker = Some(blocker);
    }

    /// Notes the `times` of any packet or flit on its link. They may go by its kind, and by whether it leads to a router.
    #[inline]
    pub fn book(
        &mut self,
        (here, far_end): (LpId, FarEnd),
        times: impl FnOnce(LinkKind, bool) -> [Time; 2],
        message: Option<Owner>,
        network: &Network,
    ) -> Crossing {
        let link = self.output(here, far_end, network);
        let [start, end] = times(link.kind, link.leads_to_router);
        let most_slack =
            network.links[link.kind].time_for(network.transport.largest_packet()) * SLACK_PACKETS;
        let replaying = std::mem::take(&mut link.replaying).min(start.saturating_sub(link.free_at));
        let gap = start.saturating_sub(link.free_at) - replaying;
        if gap > link.slack {
            (link.full_since, link.replayed) = (start - replaying, Time::ZERO);
        }
        link.replayed += replaying;
        link.slack = (link.slack.saturating_sub(gap) + Time((end - start).0 / SLACK_SHARE)).min(most_slack);
        if message.is_none() || message != link.message {
            (link.message, link.shared_until) = (message, link.free_at);
        }
        link.free_at = end;
        let Output { port, kind, full_since, released_at, shared_until, .. } = *link;
        let is_replaying = link.replayed.0 > (start.saturating_sub(full_since)).0 / SLACK_SHARE;
        let (link, channel, taken) = ((here, port), Channel(0), None);
        Crossing {
            link,
            kind,
            channel,
            start,
            end,
            full_since,
            released_at,
            shared_until,
            is_replaying,
            taken,
        }
    }

    /// The root of a data packet's wait, which began when it was `ready`. It came by `input`, unless this is its
    /// source. There is none if it did not wait, or if only its own host or transport held it.
    ///
    /// If the packet has become the blocker of its input, that is returned too.
    pub fn root_of_wait(
        &mut self,
        crossing: &Crossing,
        ready: Time,
        (input, message): (Option<BufferId>, Option<Owner>),
        network: &Network,
    ) -> (Option<Root>, Option<Blocker>) {
        let Some(input) = input else { return (self.root_at_output(crossing, ready, network), None) };
        // In a FIFO, it waits for its own output only once those ahead of it have gone.
        let at_head = match network.ethernet.is_none() && network.router.queueing == Queueing::Fifo {
            true => std::mem::replace(&mut self.inputs.entry(input).or_default().drained_at, crossing.end),
            false => ready,
        };
        let (at_head, left) = (at_head.clamp(ready, crossing.start), crossing.start);
        // If those ahead have kept its own output full all the while, it has waited for that.
        let at_head = if at_head == left && crossing.full_since <= ready { ready } else { at_head };
        let (root, wait) = (self.root_at_output(crossing, at_head, network), left - at_head);
        if root.is_none() && at_head == ready {
            return (None, None);
        }
        let is_own =
            root.is_some_and(|root| self.is_own_wait(root, crossing, at_head, (None, message), network));
        let (input, own) = (self.inputs.entry(input).or_default(), message.filter(|_| is_own));
        // An old blocker fades as time passes.
        let is_worst =
            input.blocker.is_none_or(|old| left.saturating_add(wait) >= old.left.saturating_add(old.wait));
        let blocker =
            root.filter(|_| is_worst).map(|root| Blocker { root, wait, stay: left - ready, left, own });
        input.blocker = blocker.or(input.blocker);
        match input.blocker {
            Some(ahead) if at_head > ready && ahead.left >= ready => (Some(ahead.root), blocker),
            _ => (root, blocker),
        }
    }

    /// Whether a packet waited only behind its own message: on its link, in the buffer beyond, or in its `input`.
    pub fn is_own_wait(
        &self,
        root: Root,
        crossing: &Crossing,
        ready: Time,
        (input, message): (Option<BufferId>, Option<Owner>),
        network: &Network,
    ) -> bool {
        if root.reason != Reason::Congested || crossing.shared_until > ready {
            return false;
        } else if root.link == crossing.link {
            return network.links[crossing.kind].bandwidth == network.links.full_rate(crossing.kind);
        }
        let mut blockers =
            [Some(crossing.buffer()), input].into_iter().filter_map(|it| self.inputs.get(&it?)?.blocker);
        message.is_some() && blockers.any(|blocker| (blocker.root, blocker.own) == (root, message))
    }

    fn root_at_output(&self, crossing: &Crossing, ready: Time, network: &Network) -> Option<Root> {
        if crossing.start <= ready {
            return None;
        } else if crossing.full_since <= ready {
            return Some(crossing.as_root());
        } else if let Some((_, root)) = crossing.taken.filter(|&(until, _)| until > ready) {
            return Some(root);
        } else if crossing.released_at <= ready {
            return None;
        }
        // With too small a buffer, a link idles for this long in each round trip even if nothing waits beyond it.
        let design = &network.links[crossing.kind];
        let pool = network.router.unassured(design);
        let lacking =
            if network.ethernet.is_some() { 0 } else { design.pipe.saturating_sub(design.buffer + pool) };
        let blocker = self.inputs.get(&crossing.buffer()).and_then(|input| input.blocker);
        match blocker.filter(|blocker| blocker.stay > design.bandwidth.time_for(Bytes(lacking.into()))) {
            Some(blocker) if lacking == 0 || blocker.left.saturating_add(blocker.stay) >= ready => {
                Some(blocker.root)
            }
            _ => (lacking > 0).then_some(Root { link: crossing.link, reason: Reason::ShortOfCredit }),
        }
    }
}
