//! Finding a peer among its ports, and opening a link to it.

use std::io;
use std::net::IpAddr;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::stream::{FuturesUnordered, StreamExt};
use rustix::net::sockopt;
use tokio::net::TcpStream;
use tokio::time::timeout;
use warpsim_catalog::HostId;

use crate::credentials::CERTIFICATE_NAME;
use crate::handshake::Hello;
use crate::link::buffered;
use crate::{Channel, Mismatch, Network, PeerConnection, round_trip};

/// How long a bulk link waits for a sign of life from the peer's kernel.
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(10);
/// Left to itself, TCP keeps megabytes of a checkpoint in the network's queues, and the frames of each round wait
/// behind them. So a bulk link has only about this much on its way, which still fills the path to a peer nearby.
const BULK_IN_FLIGHT: usize = 128 << 10;
/// A network with a shorter round trip empties its queues at once, and there the limit would only cost wake-ups.
const NEARBY: Range<Duration> = Duration::from_micros(50)..Duration::from_millis(5);
/// A peer that is down is dialled with every heartbeat, but its other ports are tried only this often.
const SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// Likewise if the port is silent, when each try takes a whole timeout.
const SILENT_SCAN_INTERVAL: Duration = Duration::from_secs(5);
/// A port that is silent for this long is tried with a second socket too, and then with others, ever more slowly.
const KNOCK_AGAIN: Duration = Duration::from_millis(10);
/// The pause before each further try at a port that has hung up in the handshake.
const REDIAL_PAUSES: [Duration; 3] =
    [Duration::from_millis(5), Duration::from_millis(25), Duration::from_millis(125)];

/// Why there is no link. Another program at the peer's address is no reason to give up, since the peer may still start.
#[derive(Debug, thiserror::Error)]
pub enum DialError {
    /// The machine answered that nothing listens there.
    #[error("it is not running")]
    NotRunning,
    /// The peer is not running, and something else listens at one of its ports.
    #[error("a stranger answers at {address}: {mismatch}")]
    Stranger {
        /// As `name:port`.
        address: String,
        /// How the stranger differs from the peer.
        mismatch: Mismatch,
    },
    /// The machine does not answer, or its name can't be resolved.
    #[error("{0}")]
    Unreachable(io::Error),
    /// The connection was accepted, and then fell silent or broke.
    #[error("{0}")]
    Other(#[from] io::Error),
}

impl Network {
    /// Opens a link. The peer's machine gets `limit` to answer, and the handshake twice that.
    pub async fn dial(
        self: &Arc<Self>,
        peer: HostId,
        channel: Channel,
        limit: Duration,
    ) -> Result<PeerConnection, DialError> {
        let link = self.find(peer, channel, limit).await?;
        self.require_call_back(peer, limit).await.map(|()| link)
    }

    pub(crate) async fn find(
        self: &Arc<Self>,
        peer: HostId,
        channel: Channel,
        limit: Duration,
    ) -> Result<PeerConnection, DialError> {
        let location = self
            .known_peer(peer)
            .ok_or_else(|| DialError::Unreachable(io::Error::other("its address is unknown")))?;
        let ports = &location.line.ports;
        let failed_scan = || location.failed_scan.lock().expect("nothing panics with the lock");
        let was_scanned = |interval| failed_scan().is_some_and(|at| at.elapsed() < interval);
        let attempt = |port| self.dial_port(peer, port, channel, limit);
        let expected = location.port.load(Relaxed);
        let scan = || {
            FuturesUnordered::from_iter(ports.iter().copied().filter(|&port| port != expected).map(attempt))
        };
        // A port may be silent because a stranger holds it. Links for events and bulk go to hosts that are known to be
        // up, and must not be slow to fail, so they try the other ports meanwhile.
        let early_scan = async {
            tokio::time::sleep(limit / 4).await;
            let mut others = scan();
            while let Some(outcome) = others.next().await {
                if let Ok(link) = outcome {
                    return Some(link);
                }
            }
            None
        };
        let outcome = tokio::select! {
            biased;
            outcome = attempt(expected) => outcome,
            Some(link) = early_scan, if channel != Channel::Control => return Ok(link),
        };
        if outcome.is_err() {
            location.address.doubt();
        }
        // Another user's run is left alone until the next scan.
        if let (Err(DialError::Stranger { mismatch: Mismatch::Secret, .. }), Some(&other)) =
            (&outcome, ports.iter().find(|&&port| port != expected))
        {
            _ = location.port.compare_exchange(expected, other, Relaxed, Relaxed);
        }
        let mut error = match outcome {
            Err(DialError::NotRunning) if was_scanned(SCAN_INTERVAL) => return outcome,
            // Control links also go to machines that are off, so they try the other ports only now and then.
            Err(DialError::Unreachable(error))
                if error.kind() == io::ErrorKind::TimedOut
                    && channel == Channel::Control
                    && !was_scanned(SILENT_SCAN_INTERVAL) =>
            {
                DialError::Unreachable(error)
            }
            Ok(_) | Err(DialError::Unreachable(_)) => return outcome,
            Err(error) => error,
        };
        let mut others = scan();
        while let Some(outcome) = others.next().await {
            match (outcome, &error) {
                (Ok(link), _) => return Ok(link),
                // A port that does not answer may be the peer's, so the peer is not reported as not running.
                (Err(other @ DialError::Other(_)), DialError::NotRunning | DialError::Stranger { .. })
                | (Err(other @ DialError::Stranger { .. }), DialError::NotRunning) => error = other,
                _ => {}
            }
        }
        self.search_spare_ports(peer, limit);
        *failed_scan() = Some(Instant::now());
        Err(error)
    }

    /// Dials again if the other side hangs up in the handshake. A peer that is flooded with connections drops its
    /// oldest handshakes, and can't tell which of them are from hosts of its run.
    pub(crate) async fn dial_port(
        &self,
        peer: HostId,
        port: u16,
        channel: Channel,
        limit: Duration,
    ) -> Result<PeerConnection, DialError> {
        for pause in REDIAL_PAUSES {
            match self.dial_once(peer, port, channel, limit).await {
                Err(DialError::Other(error)) if is_hang_up(&error) => tokio::time::sleep(pause).await,
                outcome => return outcome,
            }
        }
        self.dial_once(peer, port, channel, limit).await
    }

    async fn dial_once(
        &self,
        peer: HostId,
        port: u16,
        channel: Channel,
        limit: Duration,
    ) -> Result<PeerConnection, DialError> {
        let is_expected = port == self.peer(peer).port.load(Relaxed);
        let stream =
            self.connect(peer, port, limit, is_expected).await.map_err(|error| match error.kind() {
                io::ErrorKind::ConnectionRefused => DialError::NotRunning,
                _ => DialError::Unreachable(error),
            })?;
        stream.set_nodelay(true)?;
        if channel == Channel::Bulk {
            keep_alive(&stream);
        }
        let handshake = timeout(limit * 2, self.handshake(stream, self.hello(peer, port, channel)));
        let verdict = handshake.await.map_err(io::Error::from)??;
        match verdict {
            Ok(_) => self.peer(peer).port.store(port, Relaxed),
            Err(Mismatch::Port(real)) => self.peer(peer).port.store(real, Relaxed),
            Err(_) => {}
        }
        verdict.map_err(|mismatch| DialError::Stranger {
            address: self.peer(peer).line.name.with_port(port),
            mismatch,
        })
    }

    /// It knocks more than once only if the peer `is_expected` at this port.
    pub(crate) async fn connect(
        &self,
        peer: HostId,
        port: u16,
        limit: Duration,
        is_expected: bool,
    ) -> io::Result<TcpStream> {
        // Each loopback host dials from its own address, so that a firewall can tell them apart.
        let own = self.interface().address;
        let is_alias = own.is_loopback() && own != IpAddr::from([127, 0, 0, 1]);
        let known = &self.peer(peer).address;
        // The first look-up does not count against the limit.
        known.get().await?;
        let knock = || async move {
            let address = known.get().await?;
            let socket = self.socket((is_alias && address.is_loopback()).then_some(0))?;
            socket.connect((address, port).into()).await
        };
        // While a flood fills a port's queue most knocks are dropped, and TCP would repeat one only after a second.
        let knock_again = async {
            let knocker = self.knockers.clone();
            // All of a host's dials together knock no faster than one, or an outage would set off a storm.
            let least = || {
                (KNOCK_AGAIN * (Arc::strong_count(&knocker) as u32 - 1))
                    .max(self.round_trip().unwrap_or_default() * 2)
            };
            let mut patience = least();
            tokio::time::sleep(patience).await;
            loop {
                known.doubt();
                patience = patience.max(least());
                match timeout(patience, knock()).await {
                    Ok(Ok(stream)) => return stream,
                    Ok(Err(_)) => tokio::time::sleep(patience).await,
                    Err(_) => {}
                }
                patience += patience / 8;
            }
        };
        tokio::select! {
            biased;
            outcome = timeout(limit, knock()) => outcome?,
            stream = knock_again, if is_expected => Ok(stream),
        }
    }

    async fn handshake(
        &self,
        stream: TcpStream,
        ours: Hello,
    ) -> io::Result<Result<PeerConnection, Mismatch>> {
        let name = CERTIFICATE_NAME.try_into().expect("it is a valid name");
        let stream =
            match self.connector.with_alpn(vec![self.passes.issue()]).connect(name, buffered(stream)).await {
                Ok(stream) => stream,
                Err(error) => {
                    let mismatch = error.get_ref().and_then(|cause| cause.downcast_ref()).map(mismatch_of);
                    return mismatch.map(Err).ok_or(error);
                }
            };
        let socket = stream.get_ref().0.get_ref();
        let round_trip = round_trip::of(socket);
        self.note_round_trip(ours.to, round_trip);
        if ours.channel == Channel::Bulk && round_trip.is_some_and(|round_trip| NEARBY.contains(&round_trip))
        {
            _ = sockopt::set_socket_send_buffer_size(socket, BULK_IN_FLIGHT);
        }
        let mut link = PeerConnection::new(stream.into(), self.counters.clone());
        link.send_value(&ours).await?;
        let theirs = postcard::from_bytes(&link.receive().await?).map_err(|_| Mismatch::Protocol);
        Ok(theirs.and_then(|theirs| ours.check(&theirs)).map(|()| link))
    }
}

pub(crate) fn mismatch_of(error: &rustls::Error) -> Mismatch {
    match error {
        // This version's certificates are always valid, whatever their secret.
        rustls::Error::InvalidCertificate(rustls::CertificateError::NotValidYetContext { .. }) => {
            Mismatch::Protocol
        }
        rustls::Error::InvalidCertificate(_) => Mismatch::Secret,
        _ => Mismatch::Protocol,
    }
}

fn is_hang_up(error: &io::Error) -> bool {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof)
}

/// A bulk link has no heartbeats, since the peer's disk may take any time. So it uses TCP keepalive.
pub(crate) fn keep_alive(stream: &TcpStream) {
    _ = sockopt::set_socket_keepalive(stream, true);
    _ = sockopt::set_tcp_keepidle(stream, KEEPALIVE_TIMEOUT / 5);
    _ = sockopt::set_tcp_keepintvl(stream, KEEPALIVE_TIMEOUT / 5);
    _ = sockopt::set_tcp_user_timeout(stream, KEEPALIVE_TIMEOUT.as_millis() as u32);
}
