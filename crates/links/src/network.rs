//! Dialling and answering: the TLS handshake, and then a greeting that shuts out a different run.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use rustix::net::sockopt;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};
use tokio::io::BufReader;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::AbortHandle;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector};
use warpsim_recovery::{HostId, Round};

use crate::credentials::NAME;
use crate::link::Meter;
use crate::{Credentials, Hosts, Link, Secret};

const HANDSHAKE_TIME: Duration = Duration::from_secs(10);
/// Past this many unfinished handshakes the oldest is dropped, so strangers can't hold the door.
const HANDSHAKES: usize = 2048;
/// How long a bulk link waits for a peer's kernel.
const BULK_SILENCE: Duration = Duration::from_secs(10);

/// What a link is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lane {
    /// Letters.
    Post,
    /// The events of this round.
    Mesh(Round),
    /// One request.
    Bulk,
}

/// What two hosts must have in common: the name of each such thing, and its fingerprint.
pub type Identity = Vec<(String, String)>;

#[derive(Serialize, Deserialize)]
struct Greeting {
    identity: Identity,
    established: bool,
    from: HostId,
    lane: Lane,
}

/// Why there is no link.
#[derive(Debug, thiserror::Error)]
pub enum DialError {
    /// The machine answered that nothing listens there.
    #[error("it is not running")]
    Refused,
    /// It does not know this run's secret.
    #[error(
        "it has another secret. Set {} to the same random text on every machine, or copy the .secret file \
         that lies beside the hosts file",
        Secret::VARIABLE
    )]
    Secret,
    /// It belongs to another run.
    #[error("it has another {what}")]
    Mismatch {
        /// The first part of the [`Identity`] that differs.
        what: String,
        /// Whether a majority is with it, so that the mistake is this host's.
        established: bool,
    },
    /// Silence, or any other failure.
    #[error("{0}")]
    Other(#[from] io::Error),
}

/// One host's view of the others.
pub struct Network {
    me: HostId,
    hosts: Hosts,
    interface: IpAddr,
    resolved: Vec<OnceLock<SocketAddr>>,
    identity: Identity,
    established: AtomicBool,
    connector: TlsConnector,
    acceptor: TlsAcceptor,
    meter: Arc<Meter>,
}

impl Network {
    /// Prepares to dial and to listen.
    pub fn new(
        me: HostId,
        hosts: Hosts,
        credentials: &Credentials,
        identity: Identity,
    ) -> io::Result<Arc<Self>> {
        // A leader has a link for every host, and strangers may hold some more.
        let files = getrlimit(Resource::Nofile);
        _ = setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files });
        let (client, server) = credentials.tls();
        Ok(Arc::new(Self {
            me,
            interface: hosts.interface(me)?,
            resolved: vec![OnceLock::new(); hosts.0.len()],
            hosts,
            identity,
            established: false.into(),
            connector: Arc::new(client).into(),
            acceptor: Arc::new(server).into(),
            meter: Arc::default(),
        }))
    }

    /// This host.
    pub fn me(&self) -> HostId {
        self.me
    }

    /// The address that this host listens on.
    pub fn interface(&self) -> IpAddr {
        self.interface
    }

    /// The bytes and the frames sent so far.
    pub fn sent(&self) -> (u64, u64) {
        (self.meter.bytes.load(Relaxed), self.meter.frames.load(Relaxed))
    }

    /// Marks this host as part of a majority, to which a host that differs must give way.
    pub fn establish(&self) {
        self.established.store(true, Relaxed);
    }

    /// Whether [`Self::establish`] has been called.
    pub fn is_established(&self) -> bool {
        self.established.load(Relaxed)
    }

    /// With a port, it is bound to this host's interface; 0 is any port.
    fn socket(&self, port: Option<u16>) -> io::Result<TcpSocket> {
        let socket = if self.interface.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        // Links carry bursts with pauses between them. BBR, which some systems prefer, takes those for a slow
        // path and paces them, and every ten seconds all but stops. Any user may choose Reno.
        _ = sockopt::set_tcp_congestion(&socket, "reno");
        if let Some(port) = port {
            socket.set_reuseaddr(true)?;
            socket.bind((self.interface, port).into())?;
        }
        Ok(socket)
    }

    /// Opens this host's port.
    pub fn bind(&self) -> io::Result<TcpListener> {
        self.socket(Some(self.hosts[self.me].port))?.listen(4096)
    }

    /// Hands over every link that a host of this run opens, for ever.
    pub async fn answer(
        self: Arc<Self>,
        port: TcpListener,
        on_link: impl Fn(HostId, Lane, Link) + Send + Sync + 'static,
    ) {
        let on_link = Arc::new(on_link);
        let mut handshakes = VecDeque::<AbortHandle>::new();
        loop {
            let accepted = port.accept().await;
            handshakes.retain(|handshake| !handshake.is_finished());
            if accepted.is_err() || handshakes.len() >= HANDSHAKES {
                handshakes.pop_front().inspect(|oldest| oldest.abort());
                // No sleep here: a flood would then fill the kernel's queue, and keep hosts waiting in it.
                tokio::task::yield_now().await;
            }
            let Ok((stream, _)) = accepted else {
                tokio::time::sleep(Duration::from_millis(1)).await;
                continue;
            };
            let (network, on_link) = (self.clone(), on_link.clone());
            let handshake = timeout(HANDSHAKE_TIME, async move {
                let (theirs, link) = network.admit(stream).await.ok()?;
                on_link(theirs.from, theirs.lane, link);
                Some(())
            });
            handshakes.push_back(tokio::spawn(handshake).abort_handle());
        }
    }

    async fn admit(&self, stream: TcpStream) -> Result<(Greeting, Link), DialError> {
        stream.set_nodelay(true)?;
        let stream = self.acceptor.accept(buffered(stream)).await?;
        let mut link = Link::new(stream.into(), self.meter.clone());
        let theirs: Greeting = link.hear().await?;
        link.say(&self.greeting(theirs.lane)).await?;
        self.compare(&theirs)?;
        Ok((theirs, link))
    }

    /// Opens a link, unless the peer's machine is silent for `patience`.
    pub async fn dial(&self, peer: HostId, lane: Lane, patience: Duration) -> Result<Link, DialError> {
        // Each loopback host dials from its own address, so that a firewall can tell them apart.
        let is_alias = self.interface.is_loopback() && self.interface != IpAddr::from([127, 0, 0, 1]);
        let connect = self.socket(is_alias.then_some(0))?.connect(self.resolve(peer).await?);
        let stream = match timeout(patience, connect).await.map_err(io::Error::from)? {
            Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => return Err(DialError::Refused),
            stream => stream?,
        };
        stream.set_nodelay(true)?;
        if lane == Lane::Bulk {
            keep_alive(&stream);
        }
        timeout(patience * 2, self.introduce(stream, peer, lane)).await.map_err(io::Error::from)?
    }

    async fn introduce(&self, stream: TcpStream, peer: HostId, lane: Lane) -> Result<Link, DialError> {
        let name = NAME.try_into().expect("it is a valid name");
        let stream = self.connector.connect(name, buffered(stream)).await.map_err(|error| {
            match error.get_ref().and_then(|cause| cause.downcast_ref()) {
                Some(rustls::Error::InvalidCertificate(_)) => DialError::Secret,
                _ => error.into(),
            }
        })?;
        let mut link = Link::new(stream.into(), self.meter.clone());
        link.say(&self.greeting(lane)).await?;
        let theirs: Greeting = link.hear().await?;
        self.compare(&theirs)?;
        if theirs.from != peer {
            return Err(DialError::Mismatch {
                what: format!("index, {}", theirs.from.0),
                established: false,
            });
        }
        Ok(link)
    }

    async fn resolve(&self, peer: HostId) -> io::Result<SocketAddr> {
        if let Some(known) = self.resolved[peer.index()].get() {
            return Ok(*known);
        }
        let address = self.hosts[peer].clone();
        let found = tokio::task::spawn_blocking(move || address.resolve()).await??;
        Ok(*self.resolved[peer.index()].get_or_init(|| found))
    }

    fn greeting(&self, lane: Lane) -> Greeting {
        Greeting { identity: self.identity.clone(), established: self.is_established(), from: self.me, lane }
    }

    fn compare(&self, theirs: &Greeting) -> Result<(), DialError> {
        let differing = self.identity.iter().find(|part| !theirs.identity.contains(part));
        let is_listed = theirs.from != self.me && theirs.from.index() < self.hosts.0.len();
        match differing.map(|(what, _)| what.clone()).or_else(|| (!is_listed).then(|| "index".into())) {
            Some(what) => Err(DialError::Mismatch { what, established: theirs.established }),
            None => Ok(()),
        }
    }
}

/// A bulk link has no heartbeats, since the peer's disk may take any time. So the kernels watch each other.
fn keep_alive(stream: &TcpStream) {
    _ = sockopt::set_socket_keepalive(stream, true);
    _ = sockopt::set_tcp_keepidle(stream, BULK_SILENCE / 5);
    _ = sockopt::set_tcp_keepintvl(stream, BULK_SILENCE / 5);
    _ = sockopt::set_tcp_user_timeout(stream, BULK_SILENCE.as_millis() as u32);
}

fn buffered(stream: TcpStream) -> BufReader<TcpStream> {
    BufReader::with_capacity(64 << 10, stream)
}
