//! Taking a port, and accepting links from the hosts of this run.

use std::io;
use std::net::UdpSocket;
use std::ops::Deref;
use std::os::unix::net::UnixDatagram;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::net::TcpListener;
use tokio::time::timeout;
use warpsim_catalog::HostId;

use crate::gate::{Admitted, HANDSHAKE_TIMEOUT, QUEUE_LENGTH};
use crate::handshake::Hello;
use crate::{Channel, Network, PeerConnection, Secret, round_trip};

/// How long the holder of a port gets to say who it is.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// Each takes a file.
const MOST_PROBES: usize = 64;

/// Why a host can't listen.
#[derive(Debug, thiserror::Error)]
pub enum BindError {
    /// Other programs hold all of its ports. This is the first of them.
    #[error("{0} is in use by another program or run")]
    InUse(String),
    /// A second copy would be taken for this one by the other hosts.
    #[error(
        "the same host of a run with the same scenario, hosts file and secret is running at {0} (to run both at \
         once, give this one another {variable})",
        variable = Secret::VARIABLE
    )]
    Duplicate(String),
    /// A host that is listed under another name runs at the same address of this machine.
    #[error("{0}")]
    Alias(String),
    /// Anything else, which waiting won't cure.
    #[error("can't listen on {0}: {1}")]
    Other(String, #[source] io::Error),
}

/// Where a host listens. No second copy of the host can while this lasts.
pub struct Port {
    pub(crate) listener: TcpListener,
    /// See [`Network::mark_as_running`].
    pub(crate) mark: Option<UdpSocket>,
    /// See [`Network::mark_address`].
    pub(crate) address_mark: Option<UnixDatagram>,
}

impl Deref for Port {
    type Target = TcpListener;

    fn deref(&self) -> &TcpListener {
        &self.listener
    }
}

impl Network {
    /// Listens on the first of this host's ports that is free, or else on a spare one.
    pub async fn bind(&self) -> Result<Port, BindError> {
        let (host, mut held, mut free) = (&self.line, Vec::new(), None);
        let (mark, address_mark) = (self.mark_as_running()?, self.mark_address()?);
        for port in host.ports.iter().copied().chain(self.spare_ports(self.me)) {
            let address = host.name.with_port(port);
            match self.listen(port) {
                Ok(listener) => {
                    free = Some((port, listener));
                    break;
                }
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => held.push(port),
                Err(error) if error.kind() == io::ErrorKind::AddrNotAvailable => {
                    let why = format!("{} is not an address of this machine", self.interface().address);
                    return Err(BindError::Other(address, io::Error::new(error.kind(), why)));
                }
                Err(error) => return Err(BindError::Other(address, error)),
            }
        }
        let (port, listener) = free.ok_or_else(|| BindError::InUse(host.name.with_port(host.ports[0])))?;
        // A copy whose mark can't be seen may be on a later port, if this one was held when that started.
        held.extend(host.ports.iter().skip(held.len() + 1));
        // The holders are asked together, since each may be silent. One that keeps hanging up gets no longer than that.
        let find_copy = async |&port: &u16| {
            let probe = self.dial_port(self.me, port, Channel::Control, PROBE_TIMEOUT);
            timeout(PROBE_TIMEOUT * 2, probe).await.ok()?.ok().map(|_| port)
        };
        if let Some(port) =
            join_all(held.iter().take(MOST_PROBES).map(find_copy)).await.into_iter().flatten().next()
        {
            return Err(BindError::Duplicate(host.name.with_port(port)));
        }
        self.peer(self.me).port.store(port, Relaxed);
        Ok(Port { listener, mark, address_mark })
    }

    pub(crate) fn listen(&self, port: u16) -> io::Result<TcpListener> {
        // All peers may call at once, with a link for control and one for events or files.
        self.socket(Some(port))?.listen(QUEUE_LENGTH + 2 * self.hosts.0.len() as u32)
    }

    /// Calls `on_link` with every link that another host of this run opens. It never returns.
    pub async fn serve(
        self: Arc<Self>,
        Port { listener, mark: _mark, address_mark: _address_mark }: Port,
        on_link: impl Fn(HostId, Channel, PeerConnection) + Send + Sync + 'static,
    ) {
        let (network, on_link) = (self.clone(), Arc::new(on_link));
        let on_admitted = move |stream| async move {
            if let Ok(Ok(Some((theirs, link)))) = timeout(HANDSHAKE_TIMEOUT, network.accept(stream)).await {
                match theirs.channel {
                    Channel::CallBack => network.call_back(theirs.from, theirs.port).await,
                    channel => on_link(theirs.from, channel, link),
                }
            }
        };
        let listener = match self.spare_port_in_use() {
            None => listener,
            Some(_) => tokio::select! {
                () = self.gate.clone().serve(listener, on_admitted.clone()) => return,
                named = self.stay_on_spare_port() => named,
            },
        };
        self.gate.clone().serve(listener, on_admitted).await
    }

    /// Returns the link, unless the caller is a stranger. Even then it gets a hello, so that it can tell
    /// its user what differs.
    async fn accept(&self, stream: Admitted) -> io::Result<Option<(Hello, PeerConnection)>> {
        let round_trip = round_trip::of(stream.get_ref().0.get_ref());
        let mut link = PeerConnection::new(stream.into(), self.counters.clone());
        let theirs: Hello = link.receive_value().await?;
        self.note_round_trip(theirs.from, round_trip);
        let ours = self.hello(theirs.from, theirs.port, theirs.channel);
        let is_of_run =
            theirs.from != self.me && theirs.channel != Channel::Join && ours.check(&theirs).is_ok();
        if let Some(line) = theirs.line.as_ref().filter(|line| is_of_run && !line.ports.is_empty())
            && self.known_peer(theirs.from).is_none()
        {
            self.add_peer(theirs.from, line);
        }
        let is_peer = is_of_run && self.known_peer(theirs.from).is_some();
        // This comes before the answer, upon which a peer that calls back says that it has.
        if is_peer {
            let location = &self.peer(theirs.from);
            location.port.store(theirs.port, Relaxed);
            location.has_called.store(true, Relaxed);
        }
        link.send_value(&ours).await?;
        Ok((is_peer || theirs.channel == Channel::Join).then_some((theirs, link)))
    }
}
