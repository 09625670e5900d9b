//! The links that carry one epoch's events. Frames arrive in order and none is lost, or else the link
//! fails for good.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::{self, Notify, OwnedMutexGuard, watch};
use tokio::time::timeout;
use warpsim_catalog::HostId;

use crate::link::Writer;
use crate::{Channel, DialError, Network, PeerConnection};

/// How many heartbeats an idle link sends within one timeout.
const HEARTBEATS_PER_TIMEOUT: u32 = 5;
/// How long a link is kept for an epoch that has not begun on this host.
const PENDING_TIMEOUT: Duration = Duration::from_secs(120);

/// Holds the links that peers have opened, until this host begins their epoch too.
#[derive(Default)]
pub struct PendingLinks {
    links: Mutex<HashMap<(u64, HostId), PeerConnection>>,
    arrival: Notify,
}

impl PendingLinks {
    /// Takes over a link that a peer has opened for an epoch.
    pub fn accept(self: &Arc<Self>, epoch: u64, from: HostId, link: PeerConnection) {
        self.links().insert((epoch, from), link);
        self.arrival.notify_waiters();
        let this = self.clone();
        tokio::spawn(async move {
            tokio::time::sleep(PENDING_TIMEOUT).await;
            this.take(epoch, from);
        });
    }

    fn links(&self) -> MutexGuard<'_, HashMap<(u64, HostId), PeerConnection>> {
        self.links.lock().expect("nothing panics with the lock")
    }

    fn take(&self, epoch: u64, from: HostId) -> Option<PeerConnection> {
        self.links().remove(&(epoch, from))
    }

    async fn wait_for(&self, epoch: u64, from: HostId) -> PeerConnection {
        loop {
            let arrival = self.arrival.notified();
            match self.take(epoch, from) {
                Some(link) => return link,
                None => arrival.await,
            }
        }
    }
}

/// Sends frames to one peer, from a thread that may block.
///
/// That thread writes to the socket itself. Handing a frame to the link's task would wake another core, and every
/// host would wait for that in every round.
pub struct FrameSender {
    outgoing: Arc<sync::Mutex<Outgoing>>,
    /// It is closed when the link's task ends or is dropped.
    task: watch::Sender<()>,
    runtime: Handle,
}

/// The sending half of a link. Its task keeps it locked until the link is open.
#[derive(Default)]
struct Outgoing {
    writer: Option<Writer>,
    /// Whether a frame has been sent since a heartbeat was last due.
    was_used: bool,
}

impl Outgoing {
    async fn send(&mut self, frame: &[u8]) -> io::Result<()> {
        self.writer.as_mut().ok_or(io::ErrorKind::NotConnected)?.send(frame).await
    }
}

impl FrameSender {
    /// Sends a frame, and blocks until the socket has taken it. If the link has failed, the frame is dropped.
    pub fn send(&self, frame: &[u8]) {
        assert!(!frame.is_empty(), "an empty frame is a heartbeat");
        let send = async {
            let mut outgoing = self.outgoing.lock().await;
            outgoing.was_used = true;
            if outgoing.send(frame).await.is_err() {
                // Nothing may follow a frame that was lost. The next heartbeat fails, and so ends the link.
                *outgoing = Outgoing::default();
            }
        };
        self.runtime.block_on(async {
            tokio::select! { biased; () = self.task.closed() => {}, () = send => {} }
        });
    }
}

/// How a link of a [`Mesh`] ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkFailure {
    /// The peer closed it, so the network between the two works.
    Closed,
    /// It could not be opened, or fell silent.
    Unreachable,
}

/// What the links of one epoch have in common.
#[derive(Clone)]
pub struct Mesh {
    /// Dials the peers with a higher index.
    pub network: Arc<Network>,
    /// Receives the links of the peers with a lower index.
    pub pending: Arc<PendingLinks>,
    /// The epoch's id.
    pub epoch: u64,
    /// How long a peer may be silent.
    pub timeout: Duration,
}

impl Mesh {
    /// Returns the sender for a peer, and the task that carries frames both ways until the link fails.
    /// No frame is read until `receiver` has yielded the function that takes them.
    pub fn link<R: FnMut(Vec<u8>), F: Future<Output = R>>(
        &self,
        peer: HostId,
        receiver: F,
    ) -> (FrameSender, impl Future<Output = LinkFailure> + use<R, F>) {
        let (mesh, outgoing, (has_task, is_running)) =
            (self.clone(), Arc::<sync::Mutex<_>>::default(), watch::channel(()));
        let unopened = outgoing.clone().try_lock_owned().expect("nobody else has it yet");
        let task = async move {
            let _is_running = is_running;
            match mesh.run_link(peer, unopened, receiver).await {
                Err(DialError::Other(error)) if is_closed_by_peer(&error) => LinkFailure::Closed,
                _ => LinkFailure::Unreachable,
            }
        };
        (FrameSender { outgoing, task: has_task, runtime: Handle::current() }, task)
    }

    async fn run_link<R: FnMut(Vec<u8>)>(
        &self,
        peer: HostId,
        mut unopened: OwnedMutexGuard<Outgoing>,
        receiver: impl Future<Output = R>,
    ) -> Result<(), DialError> {
        let PeerConnection { mut reader, writer } = if self.network.me() < peer {
            self.network.dial(peer, Channel::Events(self.epoch), self.timeout).await?
        } else {
            timeout(self.timeout * 2, self.pending.wait_for(self.epoch, peer))
                .await
                .map_err(io::Error::from)?
        };
        let outgoing = OwnedMutexGuard::mutex(&unopened).clone();
        unopened.writer = Some(writer);
        drop(unopened);
        let receiving = async {
            let mut deliver = receiver.await;
            loop {
                let frame = reader.receive(self.timeout).await?;
                if !frame.is_empty() {
                    deliver(frame);
                }
            }
        };
        let heartbeats = async {
            loop {
                tokio::time::sleep(self.timeout / HEARTBEATS_PER_TIMEOUT).await;
                let mut outgoing = outgoing.lock().await;
                if !std::mem::take(&mut outgoing.was_used) {
                    outgoing.send(&[]).await?;
                }
            }
        };
        tokio::select! { failure = receiving => failure, failure = heartbeats => failure }
    }
}

fn is_closed_by_peer(error: &io::Error) -> bool {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, NotConnected, UnexpectedEof};
    matches!(error.kind(), BrokenPipe | ConnectionReset | NotConnected | UnexpectedEof)
}
