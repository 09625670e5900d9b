//! One rank's part in one step of a collective: it sends all its messages, and waits for those that are sent to it.

use warpsim_model::{Bytes, Time};

use crate::host_costs::HostCosts;
use crate::traffic::collectives::in_network::InNetwork;
use crate::traffic::collectives::part::Part;
use crate::traffic::collectives::phase::{Exchange, Phase, surplus};

/// Which of a group's ranks go through a phase together.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Among {
    All,
    /// Those of each server.
    Server,
    /// Those that have the same place in their servers.
    Rail,
    /// The first of each server. The rest have no part.
    Leaders,
    /// The power of two that a [fold](Exchange::Fold) leaves. The rest have no part.
    Survivors,
    /// Those along one axis of a box, which are so far apart.
    Axis {
        stride: u32,
    },
}

pub struct Step {
    part: Part,
    place: u32,
    /// The phase's ranks are so far apart in the group, from this place on. So many of the first have a gap before them.
    stride: u32,
    base: u32,
    folded: u32,
    /// In a direct exchange among servers: the rank, and how many each server has.
    in_server: Option<(u32, u32)>,
    /// Of each message, sent or received.
    pub size: Bytes,
    phase: Phase,
    /// Whether the rank begins a chain through NICs. Nothing holds it back then, so it sends no faster than its own NIC
    /// could, or its chunks would all queue in front of other rings'.
    pub is_paced: bool,
}

impl Step {
    /// At a `place` in a group of so many ranks, each run of `per_server` of which is in one of so many `servers`.
    pub fn new(
        (among, phase): (Among, Phase),
        step: u32,
        place: u32,
        [ranks, per_server, servers]: [u32; 3],
    ) -> Self {
        let stride = match among {
            Among::Rail | Among::Leaders => per_server,
            Among::Axis { stride } => stride,
            Among::All | Among::Server | Among::Survivors => 1,
        };
        let folded = if among == Among::Survivors { surplus(ranks) } else { 0 };
        let unfolded = place - folded.min(place.div_ceil(2));
        let rank = unfolded / stride % phase.ranks;
        let base = unfolded - rank * stride;
        let sits_out = among == Among::Leaders && base > 0 || place < 2 * folded && place.is_multiple_of(2);
        let part = if sits_out { Part::default() } else { phase.part(rank, step) };
        Self {
            is_paced: part.sends > 0 && phase.chain_link(rank) == Some(0) && servers > 1,
            in_server: (among == Among::All && phase.exchange == Exchange::Direct)
                .then_some((rank, per_server)),
            part,
            place,
            stride,
            base,
            folded,
            size: phase.size_at(rank, step),
            phase,
        }
    }

    fn place_of(&self, rank: u32) -> u32 {
        self.base + rank * self.stride + self.folded.min(rank + 1)
    }

    /// The places in the group that it sends to.
    pub fn peers(&self) -> impl Iterator<Item = u32> {
        self.messages().map(|(peer, _)| peer)
    }

    /// The same, each with the size of its message.
    pub fn messages(&self) -> impl Iterator<Item = (u32, Bytes)> {
        let run = (0..self.part.sends).map(|nth| match self.in_server {
            // It takes a server at a time, from its own place there. So no two ranks have the same receiver at once, though the
            // blocks that stay in a server take no time on its NICs. Those come last.
            Some((rank, size)) => {
                let nth = nth + u32::from(nth >= self.phase.ranks - size);
                (rank / size + 1 + nth / size) * size % self.phase.ranks + (rank + nth) % size
            }
            None => (self.part.first_peer + nth) % self.phase.ranks,
        });
        let peers = run.chain(self.part.other_peers.iter().copied());
        let (mates, size) = self.part.to_server.unwrap_or_default();
        let mate = move |ahead| (self.place - self.place % mates + (self.place + ahead) % mates, size);
        peers.map(|peer| (self.place_of(peer), self.size)).chain((1..mates).map(mate))
    }

    /// The places that send to it, [as far as they are known](Part::run_of_senders).
    pub fn senders(&self) -> impl Iterator<Item = u32> {
        let (first, count) = self.part.run_of_senders;
        let run = (first..first + count).map(|sender| sender % self.phase.ranks);
        run.chain(self.part.senders.iter().copied()).map(|sender| self.place_of(sender))
    }

    /// How the switches take part in it, if they do.
    pub fn in_network(&self) -> Option<InNetwork> {
        let Exchange::InNetwork(stages) = self.phase.exchange else { return None };
        self.part.uses_switches.then_some(stages)
    }

    pub fn receives(&self) -> u32 {
        self.part.receives
    }

    /// How long the rank works once the step's messages have come.
    pub fn work(&self, costs: &HostCosts) -> Time {
        let received = Bytes(self.size.0.saturating_mul((self.part.receives - self.part.only_copied).into()));
        self.phase.work(received, costs)
    }
}
