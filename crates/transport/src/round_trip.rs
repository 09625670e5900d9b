//! How long a packet takes to a peer and back, as the kernel has measured it.
//!
//! Timing an answer in this process would count its own queues too, which are long while a run starts.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::net::TcpStream;
use warpsim_catalog::HostId;

use crate::Network;
use crate::hosts::Host;
use crate::tcp_info::TcpInfo;

/// The quickest round trip that a connection has had, unless the kernel does not say.
pub(crate) fn of(stream: &TcpStream) -> Option<Duration> {
    TcpInfo::of(stream).least_round_trip()
}

impl Network {
    /// Takes note of the round trip on a link that has just been opened. A peer on the same machine says nothing
    /// about the network, unless all are there.
    pub(crate) fn note_round_trip(&self, peer: HostId, round_trip: Option<Duration>) {
        let is_here = |host: &Host| host.name == self.line.name;
        let counts = self
            .hosts
            .0
            .get(peer.index())
            .is_some_and(|peer| !is_here(peer) || self.hosts.0.iter().all(is_here));
        if let Some(round_trip) = round_trip.filter(|_| counts) {
            self.round_trip_us.fetch_min(round_trip.as_micros() as u64, Relaxed);
        }
    }

    /// The quickest round trip to any peer so far. A typical one would be several times too long on the leader, which
    /// all hosts call at once. And it is safer to err low: a run that uses too many hosts soon measures that.
    pub fn round_trip(&self) -> Option<Duration> {
        Some(self.round_trip_us.load(Relaxed)).filter(|&least| least < u64::MAX).map(Duration::from_micros)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Credentials, Identity, Secret};

    #[test]
    fn neither_a_crowd_of_slow_first_calls_nor_a_neighbour_on_the_same_machine_sets_the_round_trip() {
        let hosts = "127.0.0.1\n127.0.0.1\n127.0.0.2\n127.0.0.3\n127.0.0.4\n".parse().unwrap();
        let network =
            Network::new(HostId(0), hosts, &Credentials::derive(&Secret::generate()), Identity::default())
                .unwrap();
        for (peer, microseconds) in [(1, 10), (2, 9000), (3, 1400), (4, 8000)] {
            network.note_round_trip(HostId(peer), Some(Duration::from_micros(microseconds)));
        }
        assert_eq!(network.round_trip(), Some(Duration::from_micros(1400)));
    }
}
