//! Where a host listens if others hold all of its ports, and how its peers find it there.
//!
//! Its spare ports are a long sequence that only the secret's holders can foresee, and it takes the first that is free. It
//! then calls every peer, since a hello says where its sender listens. Two hosts that have both had to move can't call each
//! other, so whoever misses a peer also tries a few of its spare ports, and a host that has moved itself tries them all.
//!
//! A port that the hosts file names may be the only one that a firewall leaves open, so its host takes it once it is free.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use rustix::process::geteuid;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use warpsim_catalog::HostId;

use crate::{BindError, Channel, DialError, Hosts, Network, Secret, udp_sockets};

/// The first few are in a range that a firewall can leave open.
const NEAR: Range<u16> = 12_000..16_000;
const NEAR_COUNT: u32 = 4;
/// The rest are above most services' ports, and below those of outgoing connections.
const FAR: Range<u16> = 10_000..32_768;
/// A host has two to this power.
const COUNT_BITS: u32 = 12;
/// A search tries this many from the start, and as many that are drawn from the rest.
const SEARCHED: u32 = 8;
/// A host that has moved tries this many at once. It waits little for them, since a stranger's may be silent.
const WALKED: usize = 32;
const WALK_TIMEOUT: Duration = Duration::from_millis(500);
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const CALL_PAUSE: Duration = Duration::from_millis(250);

impl Hosts {
    /// Leaves each host its first port, and gives it others that follow from the run's `secret` in place of the rest. So however many runs
    /// share its machine, it is found without a call on each of them.
    pub fn keep_apart(&mut self, secret: &Secret) {
        let first = NEAR.start + (secret.public_name() % (NEAR.len() / 2) as u64) as u16;
        let named = Vec::from_iter(self.0.iter().filter_map(|host| host.named_port()));
        for host in &mut self.0 {
            let moved = |port: &u16| {
                first
                    .checked_add(port.checked_sub(Self::DEFAULT_PORT)?)
                    .filter(|it| NEAR.contains(it) && !named.contains(it))
            };
            if let Some(rest) = host.ports[1..].iter().map(moved).collect::<Option<Vec<_>>>() {
                host.ports.splice(1.., rest);
            }
        }
    }
}

impl Network {
    fn spare_port(&self, host: HostId, number: u32) -> Option<u16> {
        let hash = blake3::keyed_hash(&self.port_key, &[host.0.to_le_bytes(), number.to_le_bytes()].concat());
        let (range, bits) = (if number < NEAR_COUNT { NEAR } else { FAR }, hash.as_bytes());
        let port = range.start + u16::from_le_bytes([bits[0], bits[1]]) % range.len() as u16;
        let peer = self.peer(host);
        let mut neighbours = self.hosts.0.iter().filter(|other| other.name == peer.line.name);
        neighbours.all(|other| !other.ports.contains(&port)).then_some(port)
    }

    /// A host's, in the order in which it tries them.
    pub(crate) fn spare_ports(&self, host: HostId) -> impl Iterator<Item = u16> {
        (0..1 << COUNT_BITS).filter_map(move |number| self.spare_port(host, number))
    }

    /// The port that this host listens on, if that is a spare one.
    pub fn spare_port_in_use(&self) -> Option<u16> {
        let port = self.peer(self.me).port.load(Relaxed);
        (!self.line.ports.contains(&port)).then_some(port)
    }

    /// Keeps out a second copy of this host. Asking the holders of its ports is not enough: the first copy
    /// may be paused, or on a spare port. The mark is a UDP socket that is aimed at a loopback address of this host's own
    /// and carries nothing. It goes with its process, the kernel lists it with its user, and it has no name or queue
    /// that a stranger could take up.
    pub(crate) fn mark_as_running(&self) -> Result<Option<UdpSocket>, BindError> {
        // No other host of the run has the same first port on this machine.
        let address = self.line.name.with_port(self.line.ports[0]);
        let host = format!("{address} {:?}", self.identity);
        let [a, b, c, d, e, ..] = *blake3::keyed_hash(&self.port_key, host.as_bytes()).as_bytes();
        let aim = SocketAddrV4::new([127, a, b, c & 0xfe].into(), u16::from_le_bytes([d, e]).max(1));
        let make = || -> io::Result<_> {
            let mark = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
            mark.connect(aim)?;
            Ok((mark.local_addr()?.port(), udp_sockets::aimed_at(aim, geteuid().as_raw())?, mark))
        };
        let Ok((own_port, marks, mark)) = make() else { return Ok(None) };
        if marks.iter().any(|&port| port != own_port) {
            Err(BindError::Duplicate(address))
        } else {
            Ok(Some(mark))
        }
    }

    /// Keeps all peers told of this host's spare port. It returns once the host has the port that its line names.
    pub(crate) async fn stay_on_spare_port(self: &Arc<Self>) -> TcpListener {
        let peers = (0..self.hosts.0.len() as u32).map(HostId).filter(|&peer| peer != self.me);
        let _calls = JoinSet::from_iter(peers.map(|peer| self.clone().keep_calling(peer)));
        let Some(port) = self.line.named_port() else { return std::future::pending().await };
        loop {
            tokio::time::sleep(CALL_PAUSE).await;
            if let Ok(listener) = self.listen(port) {
                self.peer(self.me).port.store(port, Relaxed);
                return listener;
            }
        }
    }

    /// Fails if this host is on a spare port, and the peer can't dial it there. A host that could be heard but not called
    /// would be given work, and would hold the run up until it was left out for a long time.
    pub(crate) async fn require_call_back(&self, peer: HostId, limit: Duration) -> Result<(), DialError> {
        let location = &self.peer(peer);
        let is_in_reach = || self.spare_port_in_use().is_none() || location.has_called.load(Relaxed);
        if !is_in_reach() {
            let mut request =
                self.dial_port(peer, location.port.load(Relaxed), Channel::CallBack, limit).await?;
            _ = request.reader.receive(limit * 3).await;
        }
        let why = "it can't reach this host's spare port";
        is_in_reach().then_some(()).ok_or_else(|| DialError::Unreachable(io::Error::other(why)))
    }

    /// Answers [`Channel::CallBack`].
    pub(crate) async fn call_back(&self, peer: HostId, port: u16) {
        _ = self.dial_port(peer, port, Channel::Control, CALL_TIMEOUT).await;
    }

    /// Tries a peer's spare ports in their order, until it is found there or elsewhere.
    async fn walk_spare_ports(self: Arc<Self>, peer: HostId) {
        let known = || self.peer(peer).port.load(Relaxed);
        let missed = known();
        for ports in Vec::from_iter(self.spare_ports(peer)).chunks(WALKED) {
            let dials = ports.iter().map(|&port| self.dial_port(peer, port, Channel::Control, WALK_TIMEOUT));
            if join_all(dials).await.iter().any(Result::is_ok) || known() != missed {
                return;
            }
            tokio::time::sleep(CALL_PAUSE).await;
        }
    }

    /// Looks for a peer on some of its spare ports, for the sake of later dials. None waits for it, since a firewall may
    /// keep those ports silent.
    pub(crate) fn search_spare_ports(self: &Arc<Self>, peer: HostId, limit: Duration) {
        if self.peer(peer).is_searched.swap(true, Relaxed) {
            return;
        }
        let network = self.clone();
        tokio::spawn(async move {
            // Early ones are drawn more often, since a stranger must hold all that come before the host's.
            let draw = |_| SEARCHED + crate::random() as u32 % (2 << (crate::random() as u32 % COUNT_BITS));
            let ports =
                (0..SEARCHED).chain((0..SEARCHED).map(draw)).filter_map(|at| network.spare_port(peer, at));
            join_all(ports.map(|port| network.dial_port(peer, port, Channel::Control, limit))).await;
            network.peer(peer).is_searched.store(false, Relaxed);
        });
    }

    /// Keeps a peer told of this host's port. The link is silent, so it ends when the peer does or finds it idle.
    async fn keep_calling(self: Arc<Self>, peer: HostId) {
        let mut walk = JoinSet::new();
        loop {
            _ = walk.try_join_next();
            match self.find(peer, Channel::Control, CALL_TIMEOUT).await {
                Ok(mut link) => {
                    walk.abort_all();
                    _ = link.reader.receive(CALL_TIMEOUT).await;
                }
                Err(_) if walk.is_empty() => _ = walk.spawn(self.clone().walk_spare_ports(peer)),
                Err(_) => {}
            }
            tokio::time::sleep(CALL_PAUSE).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Credentials, Port, Secret};

    fn pair(port: &str) -> [Arc<Network>; 2] {
        [0, 1].map(maker(port))
    }

    /// Makes either of two hosts, on addresses that no other test has.
    fn maker(port: &str) -> impl Fn(u32) -> Arc<Network> {
        let ([a, b, ..], credentials) =
            (crate::random().to_le_bytes(), Credentials::derive(&Secret::generate()));
        let hosts = [2, 3].map(|last| format!("127.{}.{b}.{last}{port}", a | 1)).join("\n");
        move |me| Network::new(HostId(me), hosts.parse().unwrap(), &credentials, Vec::new()).unwrap()
    }

    fn hold(network: &Network, count: usize) -> Vec<std::net::TcpListener> {
        let host = &network.hosts[network.me];
        let ports = host.ports.iter().copied().chain(network.spare_ports(network.me)).take(count);
        ports.filter_map(|port| std::net::TcpListener::bind(host.name.with_port(port)).ok()).collect()
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn hosts_find_each_other_though_hundreds_of_their_spare_ports_were_held() {
        let networks = pair("");
        let mut listeners = Vec::new();
        for network in &networks {
            let _held = hold(network, 600);
            listeners.push(network.bind().await.unwrap());
        }
        for (network, listener) in networks.iter().zip(listeners) {
            tokio::spawn(network.clone().serve(listener, |_, _, _| {}));
        }
        let meeting = async {
            while networks[0].dial(HostId(1), Channel::Control, CALL_TIMEOUT).await.is_err() {
                tokio::time::sleep(CALL_PAUSE).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(120), meeting).await.unwrap();
    }

    async fn meet(from: &Arc<Network>, port: u16) {
        let meeting = async {
            while from.dial(HostId(1), Channel::Control, CALL_TIMEOUT).await.is_err()
                || from.peer(HostId(1)).port.load(Relaxed) != port
            {
                tokio::time::sleep(CALL_PAUSE).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(120), meeting).await.unwrap();
    }

    #[tokio::test]
    async fn a_host_listens_though_the_port_on_its_line_is_held() {
        let [peer, host] = pair(":7411");
        let held = hold(&host, 1);
        for network in [&peer, &host] {
            tokio::spawn(network.clone().serve(network.bind().await.unwrap(), |_, _, _| {}));
        }
        meet(&peer, host.spare_port_in_use().unwrap()).await;
        drop(held);
        meet(&peer, 7411).await;
    }

    /// The first copy does not answer, as if it were paused.
    #[tokio::test]
    async fn a_second_copy_of_a_host_takes_no_port_whichever_the_first_has() {
        for held in [0, 1] {
            let copy = maker(":7411");
            let first = copy(0);
            let held = hold(&first, held);
            let _listener = first.bind().await.unwrap();
            drop(held);
            assert!(matches!(copy(0).bind().await, Err(BindError::Duplicate(_))));
        }
    }

    /// Anyone could do what the copy does here, and so fill the queue of a socket that listens.
    #[tokio::test]
    async fn a_second_copy_of_a_host_takes_no_port_after_thousands_of_tries() {
        let copy = maker(":7411");
        let (first, second) = (copy(0), copy(0));
        let _listener = first.bind().await.unwrap();
        for _ in 0..4200 {
            assert!(matches!(second.bind().await, Err(BindError::Duplicate(_))));
        }
    }

    #[tokio::test]
    async fn a_second_copy_of_a_host_takes_no_port_that_was_held_when_the_first_started() {
        let copy = maker("");
        let first = copy(0);
        let held = hold(&first, 1);
        let unmarked = Port { mark: None, ..first.bind().await.unwrap() };
        tokio::spawn(first.clone().serve(unmarked, |_, _, _| {}));
        drop(held);
        assert!(matches!(copy(0).bind().await, Err(BindError::Duplicate(_))));
    }
}
