//! What a host needs both to dial (`dial.rs`) and to listen (`listen.rs`).

use std::collections::HashMap;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, RwLock};
use std::time::{Duration, Instant};

use rustix::net::sockopt;
use tokio::net::TcpSocket;
use tokio_rustls::TlsConnector;
use warpsim_catalog::HostId;

use crate::gate::{Allowance, Gate};
use crate::handshake::Hello;
use crate::link::Counters;
use crate::peer_address::{LookupTurn, PeerAddress};
use crate::{Channel, Credentials, Host, HostName, Hosts, Identity, Interface, PassKey};

/// A host needs most of its files for its workers, its checkpoints and its links. All its peers have passes.
const STRANGERS: Allowance = Allowance { files_one_in: 4, answer_every: Duration::from_millis(50) };

/// One host's access to the others.
pub struct Network {
    pub(crate) me: HostId,
    pub(crate) line: Host,
    /// Those that were listed when this one started.
    pub(crate) hosts: Hosts,
    peers: RwLock<HashMap<HostId, Arc<PeerLocation>>>,
    lookup_turn: LookupTurn,
    pub(crate) connector: TlsConnector,
    pub(crate) passes: PassKey,
    pub(crate) port_key: [u8; 32],
    pub(crate) gate: Arc<Gate>,
    pub(crate) counters: Arc<Counters>,
    /// See [`Self::round_trip`].
    pub(crate) round_trip_us: AtomicU64,
    /// Each dial that would knock more than once holds a copy.
    pub(crate) knockers: Arc<()>,
    pub(crate) identity: Identity,
    interface: Interface,
}

/// Where a peer was last found.
pub(crate) struct PeerLocation {
    pub line: Host,
    pub address: Arc<PeerAddress>,
    pub port: AtomicU16,
    /// Whether its spare ports are being tried now.
    pub is_searched: AtomicBool,
    /// Whether it has ever opened a link to this host.
    pub has_called: AtomicBool,
    /// When all its ports were last tried in vain.
    pub failed_scan: Mutex<Option<Instant>>,
}

impl Network {
    /// Prepares to dial and to listen. It fails if this host's own name can't be resolved.
    pub fn new(
        me: HostId,
        hosts: Hosts,
        credentials: &Credentials,
        identity: Identity,
    ) -> io::Result<Arc<Self>> {
        let interface = Interface::find(&hosts, me)?;
        Ok(Self::on((me, hosts[me].clone()), interface, hosts, credentials, identity))
    }

    pub(crate) fn on(
        (me, line): (HostId, Host),
        interface: Interface,
        hosts: Hosts,
        credentials: &Credentials,
        identity: Identity,
    ) -> Arc<Self> {
        let (client, server) = credentials.tls();
        let network = Self {
            me,
            line,
            hosts,
            peers: RwLock::default(),
            lookup_turn: LookupTurn::default(),
            connector: Arc::new(client).into(),
            passes: credentials.passes,
            port_key: credentials.port_key,
            gate: Gate::new(server, credentials.passes, STRANGERS),
            counters: Arc::default(),
            round_trip_us: AtomicU64::new(u64::MAX),
            knockers: Arc::default(),
            interface,
            identity,
        };
        (0..).zip(&network.hosts.0).for_each(|(host, line)| network.add_peer(HostId(host), line));
        network.add_peer(me, &network.line);
        Arc::new(network)
    }

    /// Takes note of where a host is.
    pub fn add_peer(&self, host: HostId, line: &Host) {
        self.locate(host, line, &self.line.name);
    }

    /// Takes note of the hosts file as it is now. This host stays where it is, whatever its machine is now called.
    pub fn relist(&self, hosts: &Hosts) {
        let own_name = &hosts.0.get(self.me.index()).unwrap_or(&self.line).name;
        let others = (0..).map(HostId).zip(&hosts.0).filter(|&(host, _)| host != self.me);
        others.for_each(|(host, line)| self.locate(host, line, own_name));
    }

    fn locate(&self, host: HostId, line: &Host, own_name: &HostName) {
        let known = self.known_peer(host).filter(|known| known.line.ports == line.ports);
        if known.as_ref().is_none_or(|known| known.line.name != line.name) {
            let own = (line.name == *own_name).then_some(self.interface.address);
            let address = PeerAddress::new(line.name.clone(), own, self.lookup_turn.clone());
            let (is_searched, has_called, failed_scan) = Default::default();
            let peer = PeerLocation {
                line: line.clone(),
                address,
                port: known.map_or(line.ports[0], |known| known.port.load(Relaxed)).into(),
                is_searched,
                has_called,
                failed_scan,
            };
            self.peers.write().expect("nothing panics with the lock").insert(host, peer.into());
        }
    }

    pub(crate) fn known_peer(&self, host: HostId) -> Option<Arc<PeerLocation>> {
        self.peers.read().expect("nothing panics with the lock").get(&host).cloned()
    }

    pub(crate) fn peer(&self, host: HostId) -> Arc<PeerLocation> {
        self.known_peer(host).expect("no peer is ever forgotten")
    }

    /// This host.
    pub fn me(&self) -> HostId {
        self.me
    }

    /// The address that this host listens on.
    pub fn interface(&self) -> &Interface {
        &self.interface
    }

    /// The bytes and the frames sent so far.
    pub fn sent(&self) -> (u64, u64) {
        (self.counters.bytes.load(Relaxed), self.counters.frames.load(Relaxed))
    }

    /// Adds those that workers have sent by an [`EventLink`](crate::EventLink).
    pub fn count_sent(&self, (bytes, frames): (u64, u64)) {
        self.counters.bytes.fetch_add(bytes, Relaxed);
        self.counters.frames.fetch_add(frames, Relaxed);
    }

    /// A new socket. If a port is given, it is bound to that port of this host's interface; 0 is any port.
    pub(crate) fn socket(&self, port: Option<u16>) -> io::Result<TcpSocket> {
        let address = self.interface.address;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        // Links carry bursts with pauses between them. BBR, which some systems prefer, takes those for a slow
        // path and paces them, and every ten seconds all but stops. Any user may choose Reno.
        _ = sockopt::set_tcp_congestion(&socket, "reno");
        if let Some(port) = port {
            socket.set_reuseaddr(true)?;
            socket.bind((address, port).into())?;
        }
        Ok(socket)
    }

    pub(crate) fn hello(&self, to: HostId, to_port: u16, channel: Channel) -> Hello {
        let port = self.peer(self.me).port.load(Relaxed);
        Hello {
            identity: self.identity.clone(),
            from: self.me,
            to,
            channel,
            port,
            to_port,
            line: (channel != Channel::Join).then(|| self.line.clone()),
        }
    }
}
