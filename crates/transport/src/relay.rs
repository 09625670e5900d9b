//! A port that a host holds for another program, which so never meets a stranger.

use std::io;
use std::net::SocketAddr;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use rustix::net::sockopt;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::timeout;
use tokio_rustls::client::TlsStream;
use warpsim_engine::HostId;

use crate::credentials::CERTIFICATE_NAME;
use crate::dial::keep_alive;
use crate::gate::{Admitted, Allowance, Gate, HANDSHAKE_TIMEOUT, QUEUE_LENGTH};
use crate::{Credentials, Network};

/// The program's peers have passes, since their hosts dial for them.
const STRANGERS: Allowance = Allowance { files_one_in: 16, answer_every: Duration::from_millis(50) };
/// How long a relay's machine gets to answer.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// How long it may then be silent. etcd allows the same, on connections that it makes itself.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);

/// Ends TLS, and passes each connection that has shown the secret on to a Unix socket.
pub struct Relay(pub(crate) TcpListener);

impl Relay {
    /// Takes the port, if it is free.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(QUEUE_LENGTH).map(Self)
    }

    /// Serves for as long as the runtime lasts, as `name` and offering these protocols (ALPN). `connect` may block.
    pub fn spawn(
        self,
        credentials: &Credentials,
        name: &str,
        protocols: &[&str],
        connect: impl FnOnce() -> io::Result<UnixStream> + Clone + Send + 'static,
    ) {
        // Many releases of etcd's tools speak nothing later than TLS 1.2.
        let (_, mut config) = credentials.tls_as(name, rustls::ALL_VERSIONS);
        config.alpn_protocols = protocols.iter().map(|&protocol| protocol.into()).collect();
        let gate = Gate::new(config, credentials.passes, STRANGERS);
        tokio::spawn(gate.serve(self.0, move |outside| relay(outside, connect)));
    }
}

impl Network {
    /// Connects to a peer's [`Relay`], asking for these protocols. Like a link, it gets through a flood.
    pub async fn dial_relay(
        &self,
        peer: HostId,
        port: u16,
        protocols: &[&str],
    ) -> io::Result<TlsStream<TcpStream>> {
        self.hosts.0.get(peer.index()).ok_or(io::ErrorKind::NotFound)?;
        let name = CERTIFICATE_NAME.try_into().expect("it is a valid name");
        let dial = async {
            let stream = self.connect(peer, port, CONNECT_TIMEOUT, true).await?;
            stream.set_nodelay(true)?;
            keep_alive(&stream);
            _ = sockopt::set_tcp_user_timeout(&stream, SILENCE_TIMEOUT.as_millis() as u32);
            let protocols = protocols.iter().map(|&protocol| protocol.into()).chain([self.passes.issue()]);
            timeout(HANDSHAKE_TIMEOUT, self.connector.with_alpn(protocols.collect()).connect(name, stream))
                .await?
        };
        dial.await.inspect_err(|_| self.locations[peer.index()].address.doubt())
    }
}

async fn relay(
    mut outside: Admitted,
    connect: impl FnOnce() -> io::Result<UnixStream> + Send + 'static,
) -> io::Result<()> {
    keep_alive(outside.get_ref().0.get_ref());
    let inside = tokio::task::spawn_blocking(connect).await??;
    inside.set_nonblocking(true)?;
    tokio::io::copy_bidirectional(&mut outside, &mut tokio::net::UnixStream::from_std(inside)?)
        .await
        .map(drop)
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::sync::Arc;

    use rustls::version::TLS12;
    use tokio::io::AsyncReadExt;
    use tokio_rustls::TlsConnector;

    use super::*;
    use crate::Secret;

    #[tokio::test]
    async fn a_peer_that_speaks_only_tls_1_2_is_let_in_if_it_shows_the_secret() {
        let [ours, theirs] = [(); 2].map(|()| Credentials::derive(&Secret::generate()));
        let relay = Relay::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = relay.0.local_addr().unwrap();
        relay.spawn(&ours, "member", &[], || {
            let (inside, mut member) = UnixStream::pair()?;
            member.write_all(&[7]).map(|()| inside)
        });
        let greeting = async |shown: &Credentials| {
            let mut config = ours.tls_as("member", &[&TLS12]).0;
            config.client_auth_cert_resolver = shown.tls().0.client_auth_cert_resolver;
            let (name, stream) = ("member".try_into().unwrap(), TcpStream::connect(address).await?);
            TlsConnector::from(Arc::new(config)).connect(name, stream).await?.read_u8().await
        };
        assert_eq!(greeting(&ours).await.unwrap(), 7);
        assert!(greeting(&theirs).await.is_err());
    }

    /// The rate is slowed here, so that one hello does what a flood would.
    #[tokio::test]
    async fn a_member_of_etcd_is_let_in_though_strangers_have_used_up_their_rate() {
        let [ours, theirs] = [(); 2].map(|()| Credentials::derive(&Secret::generate()));
        let Relay(port) = Relay::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = port.local_addr().unwrap();
        let strangers = Allowance { answer_every: Duration::from_secs(3600), ..STRANGERS };
        let gate = Gate::new(ours.tls_as("127.0.0.1", rustls::ALL_VERSIONS).1, ours.passes, strangers);
        tokio::spawn(gate.serve(port, |mut admitted| async move { admitted.read_u8().await }));
        let call = async |shown: &Credentials| {
            let connector = TlsConnector::from(Arc::new(shown.tls().0));
            connector.connect("127.0.0.1".try_into().unwrap(), TcpStream::connect(address).await?).await
        };
        assert!(call(&theirs).await.is_err());
        assert!(call(&ours).await.is_err(), "the rate is not used up");
        let host = Network::new(HostId(0), "127.0.0.1".parse().unwrap(), &ours, Vec::new()).unwrap();
        host.dial_relay(HostId(0), address.port(), &[]).await.expect("the member was turned away");
    }

    #[tokio::test]
    async fn a_relay_is_reached_whatever_its_machine_is_called() {
        let ours = Credentials::derive(&Secret::generate());
        let host = Network::new(HostId(0), "127.0.0.1".parse().unwrap(), &ours, Vec::new()).unwrap();
        for name in ["n2.example.org.", "rack1.07"] {
            let relay = Relay::bind(([127, 0, 0, 1], 0).into()).unwrap();
            let port = relay.0.local_addr().unwrap().port();
            relay.spawn(&ours, name, &[], || Ok(UnixStream::pair()?.0));
            host.dial_relay(HostId(0), port, &[]).await.expect(name);
        }
    }
}
