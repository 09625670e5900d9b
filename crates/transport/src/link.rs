//! Frames over an encrypted stream: a length, then that many bytes.

use std::io::{self, IoSlice};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsStream;

/// rustls reads 4 KiB at a time, so a buffer under it saves most of the system calls.
pub(crate) type Stream = TlsStream<BufReader<TcpStream>>;

/// Memory is reserved as a frame arrives, since its stated length may be false.
const RESERVE_LIMIT: u64 = 1 << 24;

/// A connection to a host that has proved that it belongs to the run.
pub struct PeerConnection {
    pub(crate) reader: Reader,
    pub(crate) writer: Writer,
}

pub(crate) struct Reader(ReadHalf<Stream>);

pub(crate) struct Writer {
    stream: WriteHalf<Stream>,
    counters: Arc<Counters>,
}

/// Counts what a host has sent, on all its links.
#[derive(Default)]
pub(crate) struct Counters {
    pub bytes: AtomicU64,
    pub frames: AtomicU64,
}

impl PeerConnection {
    pub(crate) fn new(stream: Stream, counters: Arc<Counters>) -> Self {
        let (reader, stream) = tokio::io::split(stream);
        Self { reader: Reader(reader), writer: Writer { stream, counters } }
    }

    /// Gives up TLS, with nothing in transit. Returns the socket, and a secret that only the two ends share.
    pub(crate) fn leave_tls(self) -> io::Result<(std::net::TcpStream, [u8; 32])> {
        const LABEL: &[u8] = b"EXPORTER-warpsim-events";
        let (secret, socket) = match self.reader.0.unsplit(self.writer.stream) {
            TlsStream::Client(it) => {
                (it.get_ref().1.export_keying_material([0; 32], LABEL, None), it.into_inner().0)
            }
            TlsStream::Server(it) => {
                (it.get_ref().1.export_keying_material([0; 32], LABEL, None), it.into_inner().0)
            }
        };
        Ok((socket.into_inner().into_std()?, secret.map_err(io::Error::other)?))
    }

    /// Sends a frame.
    pub async fn send(&mut self, frame: &[u8]) -> io::Result<()> {
        self.writer.send(frame).await
    }

    /// Receives a frame, however long that takes. It fails if the peer's kernel stops answering.
    pub async fn receive(&mut self) -> io::Result<Vec<u8>> {
        self.receive_unless_silent(Duration::MAX).await
    }

    /// Likewise into the memory of an empty list.
    pub async fn receive_in(&mut self, room: Vec<u8>) -> io::Result<Vec<u8>> {
        self.reader.receive_in(room, Duration::MAX).await
    }

    /// Likewise, but it fails with [`io::ErrorKind::TimedOut`] once no byte has come for this long.
    pub async fn receive_unless_silent(&mut self, silence: Duration) -> io::Result<Vec<u8>> {
        self.reader.receive(silence).await
    }

    /// Sends a value as one frame.
    pub async fn send_value(&mut self, value: &impl Serialize) -> io::Result<()> {
        self.send(&postcard::to_stdvec(value).map_err(io::Error::other)?).await
    }

    /// Receives a value that was sent with [`Self::send_value`].
    pub async fn receive_value<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        postcard::from_bytes(&self.receive().await?).map_err(io::Error::other)
    }
}

impl Reader {
    /// Fails with [`io::ErrorKind::TimedOut`] once no byte has come for `idle_timeout`.
    pub async fn receive(&mut self, idle_timeout: Duration) -> io::Result<Vec<u8>> {
        self.receive_in(Vec::new(), idle_timeout).await
    }

    async fn receive_in(&mut self, mut frame: Vec<u8>, idle_timeout: Duration) -> io::Result<Vec<u8>> {
        let length = timeout(idle_timeout, self.0.read_u64_le()).await??;
        frame.reserve_exact(length.min(RESERVE_LIMIT) as usize);
        let mut rest = (&mut self.0).take(length);
        while rest.limit() > 0 {
            if timeout(idle_timeout, rest.read_buf(&mut frame)).await?? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(frame)
    }
}

impl Writer {
    pub async fn send(&mut self, frame: &[u8]) -> io::Result<()> {
        let length = (frame.len() as u64).to_le_bytes();
        // Written as one, a short frame and its length leave in one packet.
        let mut parts = &mut [IoSlice::new(&length), IoSlice::new(frame)][..];
        while !parts.is_empty() {
            match self.stream.write_vectored(parts).await? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                written => IoSlice::advance_slices(&mut parts, written),
            }
        }
        self.counters.bytes.fetch_add((length.len() + frame.len()) as u64, Relaxed);
        self.counters.frames.fetch_add(1, Relaxed);
        self.stream.flush().await
    }
}

pub(crate) fn buffered(stream: TcpStream) -> BufReader<TcpStream> {
    BufReader::with_capacity(64 << 10, stream)
}
