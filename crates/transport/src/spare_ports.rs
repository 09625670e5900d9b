//! Where a host listens if others hold all of its ports, and how its peers find it there.
//!
//! Its spare ports are a long sequence that only the secret's holders can foresee, and it takes the first that is free. It
//! then calls every peer, since a hello says where its sender listens. Two hosts that have both had to move can't call each
//! other, so whoever misses a peer also tries a few of its spare ports.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use warpsim_engine::HostId;

use crate::{Channel, Network};

/// The first few are among etcd's, which a firewall must leave open anyway.
const NEAR: Range<u16> = 12_000..16_000;
const NEAR_COUNT: u32 = 4;
/// The rest are above most services' ports, and below those of outgoing connections.
const FAR: Range<u16> = 10_000..32_768;
/// A host has two to this power.
const COUNT_BITS: u32 = 12;
/// A search tries this many from the start, and as many that are drawn from the rest.
const SEARCHED: u32 = 8;
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const CALL_PAUSE: Duration = Duration::from_millis(250);

impl Network {
    /// A host whose line names a port has no others.
    fn spare_port(&self, host: HostId, number: u32) -> Option<u16> {
        let hash = blake3::keyed_hash(&self.port_key, &[host.0.to_le_bytes(), number.to_le_bytes()].concat());
        let (range, bits) = (if number < NEAR_COUNT { NEAR } else { FAR }, hash.as_bytes());
        let port = range.start + u16::from_le_bytes([bits[0], bits[1]]) % range.len() as u16;
        let mut neighbours = self.hosts.0.iter().filter(|other| other.name == self.hosts[host].name);
        (self.hosts[host].ports.len() > 1 && neighbours.all(|other| !other.ports.contains(&port)))
            .then_some(port)
    }

    /// This host's, in the order in which it tries them.
    pub(crate) fn spare_ports(&self) -> impl Iterator<Item = u16> {
        (0..1 << COUNT_BITS).filter_map(|number| self.spare_port(self.me, number))
    }

    /// Looks for a peer on some of its spare ports, for the sake of later dials. None waits for it, since a firewall may
    /// keep those ports silent.
    pub(crate) fn search_spare_ports(self: &Arc<Self>, peer: HostId, limit: Duration) {
        if self.locations[peer.index()].is_searched.swap(true, Relaxed) {
            return;
        }
        let network = self.clone();
        tokio::spawn(async move {
            // Early ones are drawn more often, since a stranger must hold all that come before the host's.
            let draw = |_| SEARCHED + crate::random() as u32 % (2 << (crate::random() as u32 % COUNT_BITS));
            let ports =
                (0..SEARCHED).chain((0..SEARCHED).map(draw)).filter_map(|at| network.spare_port(peer, at));
            join_all(ports.map(|port| network.dial_port(peer, port, Channel::Control, limit))).await;
            network.locations[peer.index()].is_searched.store(false, Relaxed);
        });
    }

    /// Keeps a peer told of this host's port. The link is silent, so it ends when the peer does or finds it idle.
    pub(crate) async fn keep_calling(self: Arc<Self>, peer: HostId) {
        loop {
            if let Ok(mut link) = self.dial(peer, Channel::Control, CALL_TIMEOUT).await {
                _ = link.reader.receive(CALL_TIMEOUT).await;
            }
            tokio::time::sleep(CALL_PAUSE).await;
        }
    }
}
