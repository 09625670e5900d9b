//! A port that a host holds for another program, which so never meets a stranger.

use std::io;
use std::net::SocketAddr;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use tokio::net::{TcpListener, TcpSocket};

use crate::Credentials;
use crate::dial::keep_alive;
use crate::gate::{Admitted, Allowance, Gate, QUEUE_LENGTH};

/// The program's own peers have no passes, so far more hellos are answered than at a host's port.
const STRANGERS: Allowance = Allowance { files_one_in: 16, answer_every: Duration::from_millis(4) };

/// Ends TLS, and passes each connection that has shown the secret on to a Unix socket.
pub struct Relay(TcpListener);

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
        // Many releases of etcd 3.4 and 3.5 speak nothing later than TLS 1.2.
        let (_, mut config) = credentials.tls_as(name, rustls::ALL_VERSIONS);
        config.alpn_protocols = protocols.iter().map(|&protocol| protocol.into()).collect();
        let gate = Gate::new(config, credentials.passes, STRANGERS);
        tokio::spawn(gate.serve(self.0, move |outside| relay(outside, connect)));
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
    use tokio::net::TcpStream;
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

    /// This is still open: its hellos have no pass. The rate is slowed here, so that one hello does what a flood would.
    #[tokio::test]
    #[should_panic(expected = "the member was turned away")]
    async fn a_member_of_etcd_is_let_in_though_strangers_have_used_up_their_rate() {
        let [ours, theirs] = [(); 2].map(|()| Credentials::derive(&Secret::generate()));
        let Relay(port) = Relay::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = port.local_addr().unwrap();
        let strangers = Allowance { answer_every: Duration::from_secs(3600), ..STRANGERS };
        let gate = Gate::new(ours.tls_as("member", rustls::ALL_VERSIONS).1, ours.passes, strangers);
        tokio::spawn(gate.serve(port, |mut admitted| async move { admitted.read_u8().await }));
        let call = async |shown: &Credentials| {
            let connector = TlsConnector::from(Arc::new(shown.tls().0));
            connector.connect("member".try_into().unwrap(), TcpStream::connect(address).await?).await
        };
        assert!(call(&theirs).await.is_err());
        call(&ours).await.expect("the member was turned away");
    }
}
