//! Which hosts exchange frames directly. Each frame has a fixed cost that equals that of fifteen thousand bytes, so
//! where there are many hosts, they relay over a grid.
//!
//! Where there are few, one worker could not keep up with all that a peer is sent. So the frames between two hosts
//! go by several *channels*, each for some of their ranges of LPs. A channel is named by its peer and its place among them.

use std::ops::Range;

use warpsim_catalog::Owners;

/// Up to `MOST_DIRECT` hosts, each talks to all the others. Up to `MOST_IN_A_SQUARE` they form a square, and beyond
/// that a cube.
const MOST_DIRECT: usize = 64;
const MOST_IN_A_SQUARE: usize = 256;
/// With this many events in a round for each pair of hosts, relaying their bytes costs a worker more than it saves in frames.
const WORTH_A_FRAME: f64 = 1000.0;
/// A host's workers share its frames, but gain as much as so many at most, since they share one network card too.
const MOST_SENDERS: usize = 4;
/// The most channels between two hosts.
const MOST_CHANNELS: usize = 8;

/// Hosts in a line, a square or a cube. A host's rank is a number with one digit for each dimension, and
/// each *step* of a route puts one digit right, the lowest first. In a line, nothing is relayed.
///
/// The last layer may be short. Where a host is missing from it, the one in the layer before stands in.
#[derive(Clone, Copy, Debug)]
pub struct Grid {
    hosts: usize,
    /// How many values each digit but the last may have.
    side: usize,
    steps: usize,
    /// How many channels two peers have between them.
    channels: usize,
}

/// How many frames a host with so many `workers` handles in the time of one.
fn senders(workers: usize) -> f64 {
    workers.clamp(1, MOST_SENDERS) as f64
}

impl Grid {
    /// The grid for this many hosts.
    pub fn new(hosts: usize) -> Self {
        Self::with_dimensions(
            hosts,
            1 + usize::from(hosts > MOST_DIRECT) + usize::from(hosts > MOST_IN_A_SQUARE),
        )
    }

    /// The grid for this many hosts with so many `workers` each, if a round has about this many `events`.
    pub fn for_load(hosts: usize, workers: usize, events: f64) -> Self {
        if events * senders(workers) >= WORTH_A_FRAME * (hosts * hosts) as f64 {
            Self::with_dimensions(hosts, 1)
        } else {
            Self::new(hosts)
        }
    }

    /// The most even grid with this many dimensions.
    pub fn with_dimensions(hosts: usize, steps: usize) -> Self {
        let peers = |side: usize| (steps - 1) * side + hosts.div_ceil(side.pow(steps as u32 - 1));
        let sides = (1..=hosts).take_while(|side| side.pow(steps as u32 - 1) <= hosts);
        Self { hosts, side: sides.min_by_key(|&side| peers(side)).unwrap_or(1), steps, channels: 1 }
    }

    /// The same, with as many channels as this many `workers` on each host can serve at once.
    #[must_use]
    pub fn for_workers(self, workers: usize) -> Self {
        Self { channels: (workers / self.most_peers().max(1)).clamp(1, MOST_CHANNELS), ..self }
    }

    /// The channels of `host`, ascending.
    pub fn channels(&self, host: usize) -> Vec<usize> {
        self.channels_to(self.peers(host))
    }

    fn channels_to(&self, peers: Vec<usize>) -> Vec<usize> {
        peers
            .into_iter()
            .flat_map(|peer| (0..self.channels).map(move |place| self.channel(peer, place)))
            .collect()
    }

    /// The channel that has this place among those to a peer.
    pub fn channel(&self, peer: usize, place: usize) -> usize {
        peer * self.channels + place % self.channels
    }

    /// The peer that a channel leads to, and its place among those that do.
    pub fn peer_of(&self, channel: usize) -> (usize, usize) {
        (channel / self.channels, channel % self.channels)
    }

    /// The ends of the ranges of other hosts' LPs, each with the place of its channel in [`Self::channels`].
    ///
    /// A block must get an anti-message before another event with the same key, even if that is for another of its
    /// LPs. So a range, which is all that is known of another host's blocks, is never shared between channels.
    pub fn remote_ranges(&self, host: usize, owners: &Owners) -> Vec<(u32, u32)> {
        let (channels, mut seen) = (self.channels(host), vec![0; self.hosts]);
        let route = |(lps, owner): (Range<u32>, usize)| {
            seen[owner] += 1;
            let channel = self.channel(self.next_hop(host, owner), owner + seen[owner]);
            (lps.end, channels.partition_point(|&other| other < channel) as u32)
        };
        owners.iter().filter(|&(_, owner)| owner != host).map(route).collect()
    }

    /// How many hosts it has.
    pub fn hosts(&self) -> usize {
        self.hosts
    }

    /// The hosts that `host` sends to or hears from, ascending.
    pub fn peers(&self, host: usize) -> Vec<usize> {
        let linked =
            |&other: &usize| self.step_between(host, other).or(self.step_between(other, host)).is_some();
        (0..self.hosts).filter(linked).collect()
    }

    /// How many peers a host has in a full layer.
    pub(crate) fn most_peers(&self) -> usize {
        (self.steps - 1) * (self.side - 1) + self.hosts.div_ceil(self.stride(self.steps - 1)) - 1
    }

    /// How many steps a round between hosts has.
    pub fn steps(&self) -> usize {
        self.steps
    }

    /// The channels by which `host` is sent reports in a step.
    pub fn sources(&self, host: usize, step: usize) -> Vec<usize> {
        self.channels_to(
            (0..self.hosts).filter(|&other| self.step_between(other, host) == Some(step)).collect(),
        )
    }

    /// Where `from` sends what is meant for `to`.
    pub(crate) fn next_hop(&self, from: usize, to: usize) -> usize {
        let last = self.steps - 1;
        let step = self.first_step(from, to);
        if step == last {
            return to;
        }
        let beside =
            from - self.digit(from, step) * self.stride(step) + self.digit(to, step) * self.stride(step);
        if beside < self.hosts { beside } else { beside - self.stride(last) }
    }

    /// The step in which one host sends straight to another, if it does.
    pub fn step_between(&self, from: usize, to: usize) -> Option<usize> {
        (from != to && self.next_hop(from, to) == to).then(|| self.first_step(from, to))
    }

    fn first_step(&self, from: usize, to: usize) -> usize {
        (0..self.steps - 1).take_while(|&step| self.digit(from, step) == self.digit(to, step)).count()
    }

    fn digit(&self, host: usize, step: usize) -> usize {
        host / self.stride(step) % self.side
    }

    fn stride(&self, step: usize) -> usize {
        self.side.pow(step as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_takes_each_report_to_each_host_once_and_by_the_route_of_its_events() {
        for (hosts, steps) in (1..60).flat_map(|hosts| (1..=4).map(move |steps| (hosts, steps))) {
            let grid = Grid::with_dimensions(hosts, steps);
            for from in 0..hosts {
                let mut routes = vec![vec![from]];
                for step in 0..steps {
                    for route in routes.clone() {
                        let relay = route[route.len() - 1];
                        let targets = (0..hosts).filter(|&to| grid.step_between(relay, to) == Some(step));
                        routes.extend(targets.map(|to| [&route[..], &[to]].concat()));
                    }
                }
                let mut ends: Vec<_> = routes.iter().map(|route| route[route.len() - 1]).collect();
                for (route, &to) in routes.iter().zip(&ends) {
                    assert!(route.windows(2).all(|hop| grid.next_hop(hop[0], to) == hop[1]));
                }
                ends.sort_unstable();
                assert!(ends.into_iter().eq(0..hosts), "{grid:?}");
            }
        }
    }

    #[test]
    fn nothing_is_relayed_where_each_pair_of_hosts_has_a_large_frame_to_exchange() {
        assert_eq!([4e6, 40e6].map(|events| Grid::for_load(100, 1, events).steps()), [2, 1]);
        assert_eq!([0.4e6, 4e6].map(|events| Grid::for_load(100, 8, events).steps()), [2, 1]);
    }

    #[test]
    fn a_hundred_hosts_have_eighteen_peers_each_in_a_square() {
        assert!((0..100).all(|host| Grid::with_dimensions(100, 2).peers(host).len() == 18));
    }
}
