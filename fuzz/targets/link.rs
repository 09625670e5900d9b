//! A host's port, on a real socket: a stranger's bytes, or a greeting and frames inside TLS.

#![no_main]

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpSocket;
use tokio::runtime::{Builder, Runtime};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::{ClientConfig, ClientConnection};
use warpsim_fuzz::sow;
use warpsim_recovery::{HostId, Message};
use warpsim_transport::{Channel, Credentials, Hosts, Network, PassKey, PeerConnection, Secret};

/// A loopback address of its own, so that it takes no ports from anything else.
const ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 70, 70, 70);
const NAME: &str = "warpsim";
/// The number of a message's variant that has no fields.
const GOODBYE: u8 = 4;

struct Door {
    runtime: Runtime,
    address: SocketAddr,
    client: Arc<ClientConfig>,
    passes: PassKey,
}

static DOOR: LazyLock<Door> = LazyLock::new(|| {
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let address = std::net::TcpListener::bind((ADDRESS, 0)).unwrap().local_addr().unwrap();
    let hosts: Hosts = format!("{ADDRESS}:1\n{address}").parse().unwrap();
    let credentials = Credentials::derive(&Secret::generate());
    let network = Network::new(HostId(1), hosts, &credentials, vec![("job".into(), "a".into())]).unwrap();
    let port = runtime.block_on(network.bind()).unwrap();
    runtime.spawn(network.serve(port, |from, _, link| {
        assert_eq!(from, HostId(0));
        tokio::spawn(listen(link));
    }));
    Door { runtime, address, client: Arc::new(credentials.tls().0), passes: credentials.passes }
});

libfuzzer_sys::fuzz_target!(init: sow(seeds()), |input: &[u8]| drop(DOOR.runtime.block_on(run(input))));

async fn listen(mut link: PeerConnection) {
    while link.receive_value::<Message>().await.is_ok() {}
}

/// Returns once the host has hung up.
async fn run(input: &[u8]) -> std::io::Result<usize> {
    let Some((knows_secret, bytes)) = input.split_first() else { return Ok(0) };
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.set_zero_linger().unwrap();
    socket.bind((ADDRESS, 0).into()).unwrap();
    let mut stream = socket.connect(DOOR.address).await.unwrap();
    stream.set_nodelay(true)?;
    if knows_secret % 2 == 0 {
        stream.write_all(bytes).await?;
        stream.shutdown().await?;
        return stream.read_to_end(&mut Vec::new()).await;
    }
    let connector = TlsConnector::from(DOOR.client.clone());
    // Without a pass, only a few hellos a second are answered.
    let connector = connector.with_alpn(vec![DOOR.passes.issue()]);
    let mut stream = connector.connect(NAME.try_into().unwrap(), stream).await.unwrap();
    stream.write_all(bytes).await?;
    stream.get_mut().1.send_close_notify();
    stream.flush().await?;
    stream.read_to_end(&mut Vec::new()).await
}

fn seeds() -> [Vec<u8>; 2] {
    let mut hello = vec![0];
    let mut client = ClientConnection::new(DOOR.client.clone(), NAME.try_into().unwrap()).unwrap();
    client.write_tls(&mut hello).unwrap();
    let frame = |bytes: &[u8]| [&(bytes.len() as u64).to_le_bytes(), bytes].concat();
    let ports = (7411u16, DOOR.address.port());
    let greeting =
        postcard::to_stdvec(&(vec![("job", "a")], HostId(0), HostId(1), Channel::Control, ports)).unwrap();
    let (incarnation, number, age, message) = (1u64, 1u64, Duration::ZERO, GOODBYE);
    let stamp = (Duration::ZERO, (0u64, Duration::ZERO), Duration::ZERO);
    let hail = postcard::to_stdvec(&(incarnation, number, age, stamp, message)).unwrap();
    postcard::from_bytes::<Message>(&hail).expect("the seed has kept up with the format");
    [hello, [vec![1], frame(&greeting), frame(&hail)].concat()]
}
