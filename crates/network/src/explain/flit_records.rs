//! What a tracer remembers of flits.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use foldhash::HashMap;
use smallvec::SmallVec;
use warpsim_model::{LpId, Time};
use warpsim_net_figures::traced::Transmission;

use super::crossing::{BufferId, MessageId};
use super::root::{LinkId, Root};

#[derive(Default)]
pub struct Flits {
    /// Those of each data packet that are at a router, or on the link to it.
    pub waiting: HashMap<(LpId, Transmission), VecDeque<Flit>>,
    /// When the last flit that was sent to a buffer had left, and what has lately made gaps between those flits.
    pub latest: HashMap<BufferId, (Time, Stalls)>,
    /// The packets that a router discards, until their tails have come by this link.
    pub discarded: HashMap<(Transmission, LinkId), LpId>,
    pub uplinks: HashMap<LinkId, Uplink>,
}

/// What has lately held up the link from an endpoint. A packet waits there for all the flits ahead of it, which meet
/// several roots in turn.
#[derive(Default)]
pub struct Uplink {
    /// Those of its last flit of data.
    pub times: [Time; 2],
    pub stalls: Stalls,
}

/// The picoseconds for which each root has lately kept a link or a channel idle.
#[derive(Default)]
pub struct Stalls(pub SmallVec<[(Root, u64); 4]>);

impl Stalls {
    /// The root of most of a packet's `wait`. Stalls fade, so that they add up to no more than that.
    pub fn main_root(&mut self, wait: Time) -> Option<Root> {
        let kept = (wait.0 as f64 / self.0.iter().map(|&(_, stall)| stall as f64).sum::<f64>()).min(1.0);
        self.0.retain(|(_, stall)| {
            *stall = (*stall as f64 * kept) as u64;
            *stall > 0
        });
        self.0.iter().max_by_key(|(_, stall)| stall).map(|&(root, _)| root)
    }
}

#[derive(Clone, Copy)]
pub struct Flit {
    pub message: MessageId,
    pub buffer: BufferId,
    /// When it is through the router's delay.
    pub ready: Time,
    /// What has kept its packet from coming faster.
    pub brake: Option<Root>,
}

impl Flits {
    pub fn expect(&mut self, place: (LpId, Transmission), flit: Flit) {
        self.waiting.entry(place).or_default().push_back(flit);
    }

    /// Notes a packet that a router discards, and returns the buffer that it came to.
    pub fn discard(&mut self, place: (LpId, Transmission)) -> Option<BufferId> {
        let buffer = self.waiting.remove(&place)?.front()?.buffer;
        self.discarded.insert((place.1, buffer.0), place.0);
        Some(buffer)
    }

    pub fn take(&mut self, place: (LpId, Transmission)) -> Option<Flit> {
        let Entry::Occupied(mut flits) = self.waiting.entry(place) else { return None };
        if flits.get().len() > 1 { flits.get_mut().pop_front() } else { flits.remove().pop_front() }
    }
}
