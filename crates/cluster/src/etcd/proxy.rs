//! The way by which a member reaches its peers: through its host, whose hellos have passes and who knocks again at a full queue.
//!
//! The peers' URLs are `unix://hostN:PORT`. etcd dials a socket file for those, and if a proxy is set it dials the proxy's and
//! asks for the peer by SOCKS 5 (RFC 1928). That socket is in the member's private folder, so no stranger can use it or crowd it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{UnixListener, UnixStream};
use warpsim_recovery::{EtcdMember, HostId};
use warpsim_transport::Network;

const VERSION: u8 = 5;
const NO_LOGIN: [u8; 2] = [VERSION, 0];
const CONNECT_BY_NAME: [u8; 4] = [VERSION, 1, 0, 3];
/// Both end with an address that is of no use to the member.
const CONNECTED: [u8; 10] = [VERSION, 0, 0, 1, 0, 0, 0, 0, 0, 0];
const UNREACHABLE: [u8; 10] = [VERSION, 4, 0, 1, 0, 0, 0, 0, 0, 0];
const ACCEPT_PAUSE: Duration = Duration::from_millis(10);
/// A member that joins asks each peer for its version, and would wait for ever for one that is paused. One answer is enough.
const VERSION_REQUEST: &[u8] = b"GET /version ";
const VERSION_TIMEOUT: Duration = Duration::from_secs(4);

pub fn peer_url(member: &EtcdMember) -> String {
    format!("unix://host{}:{}", member.host.0, member.ports.peer)
}

/// Serves one member. Its connections end with this.
pub async fn serve(listener: UnixListener, network: Arc<Network>) {
    let mut connections = tokio::task::JoinSet::new();
    loop {
        match listener.accept().await {
            Ok((member, _)) => _ = connections.spawn(connect(member, network.clone())),
            Err(_) => tokio::time::sleep(ACCEPT_PAUSE).await,
        }
        while connections.try_join_next().is_some() {}
    }
}

async fn connect(mut member: UnixStream, network: Arc<Network>) -> io::Result<()> {
    let (host, port) = read_request(&mut member).await?;
    let Ok(mut peer) = network.dial_relay(host, port, &[]).await else {
        return member.write_all(&UNREACHABLE).await;
    };
    member.write_all(&CONNECTED).await?;
    let mut first = [0; 1024];
    let length = member.read(&mut first).await?;
    peer.write_all(&first[..length]).await?;
    peer.flush().await?;
    if first[..length].starts_with(VERSION_REQUEST) {
        let length = tokio::time::timeout(VERSION_TIMEOUT, peer.read(&mut first)).await??;
        member.write_all(&first[..length]).await?;
    }
    copy_bidirectional(&mut member, &mut peer).await.map(drop)
}

async fn read_request(member: &mut UnixStream) -> io::Result<(HostId, u16)> {
    let (_version, _logins) = (member.read_u8().await?, read_counted(member).await?);
    member.write_all(&NO_LOGIN).await?;
    if member.read_u32().await?.to_be_bytes() != CONNECT_BY_NAME {
        return Err(io::ErrorKind::Unsupported.into());
    }
    let name = read_counted(member).await?;
    let host = str::from_utf8(&name).ok().and_then(|name| name.strip_prefix("host")?.parse().ok());
    Ok((HostId(host.ok_or(io::ErrorKind::InvalidData)?), member.read_u16().await?))
}

/// Reads a length, and that many bytes.
async fn read_counted(member: &mut UnixStream) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; member.read_u8().await?.into()];
    member.read_exact(&mut bytes).await.map(|_| bytes)
}
