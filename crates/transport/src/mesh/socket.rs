//! The socket of a link for events, and how its host can tell that it has failed without reading from it.
//!
//! The kernel is asked whether the peer's kernel still answers. That needs no time from either program, so a busy host
//! is never taken for an unreachable one. A host that is frozen is left to its leader's heartbeats.

use std::io;
use std::mem::MaybeUninit;
use std::net::{Shutdown, TcpStream};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use rustix::event::{Timespec, epoll};
use rustix::net::sockopt;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::{Mutex, Notify};

use crate::PeerConnection;
use crate::tcp_info::TcpInfo;

/// How often a link is looked at within one timeout.
const CHECKS: u32 = 5;
/// The kernel probes an idle link at the shortest interval that it can, and gives up as late as it can.
const PROBE_EVERY: Duration = Duration::from_secs(1);
const MOST_PROBES: u32 = 127;

/// How a link of a [`Mesh`](crate::Mesh) ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkFailure {
    /// The peer closed it, so the network between the two works.
    Closed,
    /// It could not be opened, or fell silent.
    Unreachable,
}

pub(super) struct EventSocket {
    /// The host's threads do not poll it, or every frame would wake one.
    pub stream: TcpStream,
    /// It comes from the TLS handshake, and only the two ends know it.
    pub secret: [u8; 32],
    /// The life of the peer that this host has dialled, if it has.
    pub dialled: OnceLock<u64>,
    /// The epoch that uses the socket holds this.
    pub turn: Arc<Mutex<()>>,
}

impl EventSocket {
    pub fn new(link: PeerConnection, hang_ups: &HangUps) -> io::Result<Self> {
        let (stream, secret) = link.leave_tls()?;
        sockopt::set_tcp_keepidle(&stream, PROBE_EVERY)?;
        sockopt::set_tcp_keepintvl(&stream, PROBE_EVERY)?;
        sockopt::set_tcp_keepcnt(&stream, MOST_PROBES)?;
        sockopt::set_socket_keepalive(&stream, true)?;
        hang_ups.listen_to(&stream);
        Ok(Self { stream, secret, dialled: OnceLock::new(), turn: Arc::default() })
    }

    /// Whether it is as good as a new one.
    pub fn is_sound(&self) -> bool {
        let info = TcpInfo::of(&self.stream);
        info.is_open() && !info.is_backing_off()
    }

    /// Closes it for every process that has it.
    pub fn close(&self) {
        _ = self.stream.shutdown(Shutdown::Both);
    }

    /// Returns once it is closed, or the peer's machine has owed an answer for the `timeout`.
    pub async fn await_failure(&self, timeout: Duration, hang_ups: &HangUps) -> LinkFailure {
        let mut unanswered = 0;
        loop {
            let hang_up = hang_ups.news.notified();
            let info = TcpInfo::of(&self.stream);
            let is_silent = info.silence() >= timeout.min(PROBE_EVERY * MOST_PROBES);
            if is_silent && (unanswered >= CHECKS - 1 && info.awaits_answer() || !info.is_open()) {
                return LinkFailure::Unreachable;
            } else if !info.is_open() {
                return LinkFailure::Closed;
            }
            tokio::select! {
                () = tokio::time::sleep(timeout / CHECKS) => {
                    unanswered = if info.awaits_answer() { unanswered + 1 } else { 0 };
                }
                () = hang_up => {}
            }
        }
    }
}

/// Has the host's threads poll a file, until the result is dropped.
#[expect(unsafe_code)]
pub(super) fn poll(file: BorrowedFd) -> io::Result<AsyncFd<BorrowedFd>> {
    // SAFETY: the file stays open while it is borrowed.
    Ok(unsafe { AsyncFd::register(file) }?)
}

/// What an error on a link says of its peer.
pub(super) fn failure_of(error: &io::Error) -> LinkFailure {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, NotConnected, UnexpectedEof};
    match error.kind() {
        BrokenPipe | ConnectionReset | NotConnected | UnexpectedEof => LinkFailure::Closed,
        _ => LinkFailure::Unreachable,
    }
}

/// Says at once that some link has been closed. Without it, that is found at the link's next check.
#[derive(Default)]
pub(super) struct HangUps {
    epoll: OnceLock<io::Result<Arc<OwnedFd>>>,
    news: Arc<Notify>,
}

impl HangUps {
    fn listen_to(&self, stream: &TcpStream) {
        if let Ok(epoll) = self.epoll.get_or_init(|| self.start()) {
            let flags = epoll::EventFlags::RDHUP | epoll::EventFlags::ET;
            _ = epoll::add(epoll, stream, epoll::EventData::new_u64(0), flags);
        }
    }

    fn start(&self) -> io::Result<Arc<OwnedFd>> {
        let epoll = Arc::new(epoll::create(epoll::CreateFlags::CLOEXEC)?);
        let (polled, news) = (epoll.clone(), self.news.clone());
        let take_some = |epoll: &BorrowedFd| {
            let mut events = [MaybeUninit::uninit(); 64];
            match epoll::wait(epoll, &mut events, Some(&Timespec::default()))?.0 {
                [] => Err(io::ErrorKind::WouldBlock.into()),
                _ => Ok(()),
            }
        };
        tokio::spawn(async move {
            let Ok(polled) = poll(polled.as_fd()) else { return };
            while polled.async_io(Interest::READABLE, take_some).await.is_ok() {
                news.notify_waiters();
            }
        });
        Ok(epoll)
    }
}
