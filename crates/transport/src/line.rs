//! A plain link between two programs that share a secret and know nothing else of each other, as a sweep and its machines do.
//!
//! Its calls block. One thread of the process does the waiting for all lines.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, PoisonError};
use std::thread;
use std::time::Duration;

use tokio::net::{TcpSocket, TcpStream};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use crate::credentials::CERTIFICATE_NAME;
use crate::dial::mismatch_of;
use crate::gate::{Allowance, Gate, HANDSHAKE_TIMEOUT};
use crate::link::{Reader, Stream, buffered};
use crate::{Credentials, DialError, PeerConnection};

const STRANGERS: Allowance = Allowance { files_one_in: 4, answer_every: Duration::from_millis(50) };
/// Thousands of machines may call at once.
const QUEUE_LENGTH: u32 = 4096;

/// An open link, which threads may share.
pub struct Line {
    /// Where the other side is.
    pub peer: SocketAddr,
    reader: Mutex<Reader>,
    outbox: mpsc::UnboundedSender<Outgoing>,
    is_closed: watch::Sender<bool>,
    runtime: Handle,
}

enum Outgoing {
    Frame(Vec<u8>),
    /// It is answered once all before it has been written.
    Mark(oneshot::Sender<()>),
}

fn runtime() -> io::Result<Handle> {
    static RUNTIME: Mutex<Option<Handle>> = Mutex::new(None);
    let mut known = RUNTIME.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(handle) = &*known {
        return Ok(handle.clone());
    }
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    thread::Builder::new()
        .name("lines".into())
        .spawn(move || runtime.block_on(std::future::pending::<()>()))?;
    Ok(known.insert(handle).clone())
}

impl Line {
    fn new(stream: Stream, peer: SocketAddr, runtime: Handle) -> Self {
        let PeerConnection { reader, mut writer } = PeerConnection::new(stream, Arc::default());
        let ((outbox, mut queue), (is_closed, mut closing)) =
            (mpsc::unbounded_channel(), watch::channel(false));
        runtime.spawn(async move {
            let write = async {
                while let Some(next) = queue.recv().await {
                    match next {
                        Outgoing::Frame(frame) if writer.send(&frame).await.is_err() => return,
                        Outgoing::Frame(_) => {}
                        Outgoing::Mark(written) => _ = written.send(()),
                    }
                }
            };
            tokio::select! { () = write => {}, _ = closing.wait_for(|closed| *closed) => {} }
        });
        Self { peer, reader: reader.into(), outbox, is_closed, runtime }
    }

    /// Calls `on_line` for everybody who calls at this address and shows the secret, until the process ends. That must not
    /// block. It returns the address, in which a port of 0 has become a free one.
    pub fn listen(
        address: SocketAddr,
        credentials: &Credentials,
        on_line: impl Fn(Self) + Clone + Send + 'static,
    ) -> io::Result<SocketAddr> {
        let runtime = runtime()?;
        let _entered = runtime.enter();
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        let listener = socket.listen(QUEUE_LENGTH)?;
        let address = listener.local_addr()?;
        let gate = Gate::new(credentials.tls().1, credentials.passes, STRANGERS);
        runtime.spawn(gate.serve(listener, async move |stream: crate::gate::Admitted| {
            if let Ok(peer) = stream.get_ref().0.get_ref().peer_addr() {
                on_line(Self::new(stream.into(), peer, Handle::current()));
            }
        }));
        Ok(address)
    }

    /// Calls a `name:port`. Each of its addresses gets `limit` to answer.
    pub fn call(address: &str, credentials: &Credentials, limit: Duration) -> Result<Self, DialError> {
        let (runtime, connector) = (runtime()?, TlsConnector::from(Arc::new(credentials.tls().0)));
        let call = async |peer: SocketAddr| {
            let connected = timeout(limit, TcpStream::connect(peer)).await.map_err(io::Error::from).flatten();
            let stream = connected.map_err(|error| match error.kind() {
                io::ErrorKind::ConnectionRefused => DialError::NotRunning,
                _ => DialError::Unreachable(error),
            })?;
            stream.set_nodelay(true)?;
            let name = CERTIFICATE_NAME.try_into().expect("it is a valid name");
            let handshake =
                connector.with_alpn(vec![credentials.passes.issue()]).connect(name, buffered(stream));
            match timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(io::Error::from)? {
                Ok(stream) => Ok(Self::new(stream.into(), peer, runtime.clone())),
                Err(error) => {
                    Err(match error.get_ref().and_then(|cause| cause.downcast_ref()).map(mismatch_of) {
                        Some(mismatch) => DialError::Stranger { address: address.into(), mismatch },
                        None => error.into(),
                    })
                }
            }
        };
        let mut outcome = Err(DialError::NotRunning);
        for peer in address.to_socket_addrs().map_err(DialError::Unreachable)? {
            outcome = runtime.block_on(call(peer));
            if matches!(outcome, Ok(_) | Err(DialError::Stranger { .. })) {
                break;
            }
        }
        outcome
    }

    /// Queues a frame. It never blocks.
    pub fn send(&self, frame: Vec<u8>) {
        _ = self.outbox.send(Outgoing::Frame(frame));
    }

    /// Waits until the kernel has all that is queued. It fails if the line is broken or closed.
    pub fn flush(&self) -> io::Result<()> {
        let (mark, written) = oneshot::channel();
        _ = self.outbox.send(Outgoing::Mark(mark));
        written.blocking_recv().map_err(|_| io::ErrorKind::BrokenPipe.into())
    }

    /// The next frame. It fails if the line is broken or closed, or once no byte has come for this long.
    pub fn receive(&self, silence: Duration) -> io::Result<Vec<u8>> {
        let (mut reader, mut closing) =
            (self.reader.lock().unwrap_or_else(PoisonError::into_inner), self.is_closed.subscribe());
        self.runtime.block_on(async {
            tokio::select! {
                biased;
                _ = closing.wait_for(|closed| *closed) => Err(io::ErrorKind::ConnectionAborted.into()),
                frame = reader.receive(silence) => frame,
            }
        })
    }

    /// Makes every call fail, also those that are waiting. The socket is closed when the line is dropped.
    pub fn close(&self) {
        self.is_closed.send_replace(true);
    }
}
