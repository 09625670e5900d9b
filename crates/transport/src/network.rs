//! What a host needs both to dial (`dial.rs`) and to listen (`listen.rs`).

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use rustix::net::sockopt;
use tokio::net::TcpSocket;
use tokio_rustls::TlsConnector;
use warpsim_engine::HostId;

use crate::gate::{Allowance, Gate};
use crate::handshake::Hello;
use crate::link::Counters;
use crate::peer_address::{LookupTurn, PeerAddress};
use crate::{Channel, Credentials, Hosts, Identity, Interface, PassKey};

/// A host needs most of its files for its workers, its checkpoints and its links. All its peers have passes.
const STRANGERS: Allowance = Allowance { files_one_in: 4, answer_every: Duration::from_millis(50) };

/// One host's access to the others.
pub struct Network {
    pub(crate) me: HostId,
    pub(crate) hosts: Hosts,
    pub(crate) locations: Vec<PeerLocation>,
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
        let (client, server) = credentials.tls();
        let interface = Interface::find(&hosts, me)?;
        let turn = LookupTurn::default();
        let locations = Vec::from_iter(hosts.0.iter().map(|host| {
            let own = (host.name == hosts[me].name).then_some(interface.address);
            let address = PeerAddress::new(host.name.clone(), own, turn.clone());
            let (is_searched, has_called, failed_scan) = Default::default();
            PeerLocation { address, port: host.ports[0].into(), is_searched, has_called, failed_scan }
        }));
        Ok(Arc::new(Self {
            me,
            hosts,
            locations,
            connector: Arc::new(client).into(),
            passes: credentials.passes,
            port_key: credentials.port_key,
            gate: Gate::new(server, credentials.passes, STRANGERS),
            counters: Arc::default(),
            round_trip_us: AtomicU64::new(u64::MAX),
            knockers: Arc::default(),
            interface,
            identity,
        }))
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
        let port = self.locations[self.me.index()].port.load(Relaxed);
        Hello { identity: self.identity.clone(), from: self.me, to, channel, port, to_port }
    }
}
