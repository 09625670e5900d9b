//! Finding the link at the root of a packet's wait.
//!
//! A link that is full while a packet waits for it is the root. One that stands idle for want of a credit, or under a
//! pause, is only a victim, and passes the blame on to whatever the packets in the buffer at its far end waited for.
//! Those left before, and had their roots found in the same way, so a tree of any depth takes one step a packet.

use foldhash::HashMap;
use warpsim_model::Time;

use super::crossing::{Crossing, LinkId, Wiring};
use crate::Network;
use crate::scenario::Queueing;

/// A link still counts as full if it idles for one part in so many of the time, and never for longer than so many
/// packets take.
const SLACK_SHARE: u64 = 10;
const SLACK_PACKETS: u64 = 4;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Reason {
    /// More wanted the link than it could carry.
    Congested,
    /// The buffer at its far end is too small for a credit's round trip.
    ShortOfCredit,
    Down,
    Corrupting,
    /// The router at its far end had no way on.
    NoPath,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Root {
    pub link: LinkId,
    pub reason: Reason,
}

pub struct LinkState {
    pub wiring: Wiring,
    /// It has been full from then until `free_at`, and may yet idle for `slack`.
    full_since: Time,
    free_at: Time,
    slack: Time,
    /// When a credit or a resume last let a packet go.
    released_at: Time,
    /// Of the packets that have lately left the buffer at its far end, the one that was held up longest.
    blocker: Option<Blocker>,
    /// When the last of all those packets had left.
    drained_at: Time,
}

#[derive(Clone, Copy)]
struct Blocker {
    root: Root,
    wait: Time,
    left: Time,
}

#[derive(Default)]
pub struct Links(HashMap<LinkId, LinkState>);

impl Links {
    pub fn at(&self, link: LinkId) -> &LinkState {
        &self.0[&link]
    }

    pub fn enter(&mut self, wiring: Wiring) -> &mut LinkState {
        self.0.entry(wiring.id).or_insert(LinkState {
            wiring,
            full_since: Time::ZERO,
            free_at: Time::ZERO,
            slack: Time::ZERO,
            released_at: Time::ZERO,
            blocker: None,
            drained_at: Time::ZERO,
        })
    }

    /// Notes that a credit or a resume has let a link go on.
    pub fn release(&mut self, link: LinkId, now: Time) {
        self.0.entry(link).and_modify(|link| link.released_at = now);
    }

    /// Notes any packet's time on its link.
    pub fn book(&mut self, &Crossing { link, start, end, .. }: &Crossing, network: &Network) {
        let most_slack =
            network.links[link.kind].time_for(network.transport.largest_packet()) * SLACK_PACKETS;
        let link = self.enter(link);
        let gap = start.saturating_sub(link.free_at);
        if gap > link.slack {
            link.full_since = start;
        }
        link.slack = (link.slack.saturating_sub(gap) + Time((end - start).0 / SLACK_SHARE)).min(most_slack);
        link.free_at = end;
    }

    /// The root of a data packet's wait, which began when it was `ready`. It came by `input`, unless this is its
    /// source. There is none if it did not wait, or if only its own host or transport held it.
    pub fn root_of_wait(
        &mut self,
        crossing: &Crossing,
        ready: Time,
        input: Option<LinkId>,
        network: &Network,
    ) -> Option<Root> {
        let Some(input) = input else { return self.root_at_output(crossing, ready, network) };
        // In a FIFO, it waits for its own output only once those ahead of it have gone.
        let is_fifo = network.ethernet.is_none() && network.router.queueing == Queueing::Fifo;
        let at_head = if is_fifo { self.at(input).drained_at.clamp(ready, crossing.start) } else { ready };
        let root = self.root_at_output(crossing, at_head, network);
        let (input, left) = (self.0.get_mut(&input)?, crossing.start);
        let wait = left - at_head;
        input.drained_at = crossing.end;
        // An old blocker fades as time passes.
        if input.blocker.is_none_or(|old| left + wait >= old.left + old.wait) && root.is_some() {
            input.blocker = root.map(|root| Blocker { root, wait, left });
        }
        match input.blocker {
            Some(ahead) if at_head > ready && ahead.left >= ready => Some(ahead.root),
            _ => root,
        }
    }

    fn root_at_output(&self, crossing: &Crossing, ready: Time, network: &Network) -> Option<Root> {
        let (link, own) = (self.at(crossing.link.id), |reason| Root { link: crossing.link.id, reason });
        if crossing.start <= ready {
            return None;
        } else if link.full_since <= ready {
            return Some(own(Reason::Congested));
        } else if link.released_at <= ready {
            return None;
        }
        // With too small a buffer, a link idles for this long in each round trip even if nothing waits beyond it.
        let design = &network.links[crossing.link.kind];
        let pool = network.router.buffers.unassured(design.tier);
        let lacking =
            if network.ethernet.is_some() { 0 } else { design.pipe.saturating_sub(design.buffer + pool) };
        match link.blocker.filter(|blocker| blocker.wait > design.time_for(lacking)) {
            Some(blocker) if lacking == 0 || blocker.left + blocker.wait >= ready => Some(blocker.root),
            _ => (lacking > 0).then(|| own(Reason::ShortOfCredit)),
        }
    }
}
