//! The links that carry one epoch's events. Frames arrive in order and none is lost, or else the link
//! fails for good.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::{Notify, mpsc};
use tokio::time::timeout;
use warpsim_engine::HostId;

use crate::{Channel, DialError, Link, Network};

/// How many frames may wait for one link before the sender is blocked.
const QUEUE_LENGTH: usize = 64;
/// How many heartbeats an idle link sends within one timeout.
const HEARTBEATS_PER_TIMEOUT: u32 = 5;
/// How long a link is kept for an epoch that has not begun on this host.
const PENDING_TIMEOUT: Duration = Duration::from_secs(120);

/// Holds the links that peers have opened, until this host begins their epoch too.
#[derive(Default)]
pub struct PendingLinks {
    links: Mutex<HashMap<(u64, HostId), Link>>,
    arrival: Notify,
}

impl PendingLinks {
    /// Takes over a link that a peer has opened for an epoch.
    pub fn accept(self: &Arc<Self>, epoch: u64, from: HostId, link: Link) {
        self.links().insert((epoch, from), link);
        self.arrival.notify_waiters();
        let this = self.clone();
        tokio::spawn(async move {
            tokio::time::sleep(PENDING_TIMEOUT).await;
            this.take(epoch, from);
        });
    }

    fn links(&self) -> MutexGuard<'_, HashMap<(u64, HostId), Link>> {
        self.links.lock().expect("nothing panics with the lock")
    }

    fn take(&self, epoch: u64, from: HostId) -> Option<Link> {
        self.links().remove(&(epoch, from))
    }

    async fn wait_for(&self, epoch: u64, from: HostId) -> Link {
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
pub struct FrameSender(mpsc::Sender<Vec<u8>>);

impl FrameSender {
    /// Queues a frame, and blocks while the queue is full. If the link has failed, the frame is dropped.
    pub fn send(&self, frame: Vec<u8>) {
        assert!(!frame.is_empty(), "an empty frame is a heartbeat");
        _ = self.0.blocking_send(frame);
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
        let (mesh, (sender, queue)) = (self.clone(), mpsc::channel(QUEUE_LENGTH));
        let task = async move {
            match mesh.run_link(peer, queue, receiver).await {
                Err(DialError::Other(error)) if is_closed_by_peer(&error) => LinkFailure::Closed,
                _ => LinkFailure::Unreachable,
            }
        };
        (FrameSender(sender), task)
    }

    async fn run_link<R: FnMut(Vec<u8>)>(
        &self,
        peer: HostId,
        mut queue: mpsc::Receiver<Vec<u8>>,
        receiver: impl Future<Output = R>,
    ) -> Result<(), DialError> {
        let Link { mut reader, mut writer } = if self.network.me() < peer {
            self.network.dial(peer, Channel::Events(self.epoch), self.timeout).await?
        } else {
            timeout(self.timeout * 2, self.pending.wait_for(self.epoch, peer))
                .await
                .map_err(io::Error::from)?
        };
        let receiving = async {
            let mut deliver = receiver.await;
            loop {
                let frame = reader.receive(self.timeout).await?;
                if !frame.is_empty() {
                    deliver(frame);
                }
            }
        };
        let sending = async {
            loop {
                let frame = tokio::select! {
                    Some(frame) = queue.recv() => frame,
                    () = tokio::time::sleep(self.timeout / HEARTBEATS_PER_TIMEOUT) => Vec::new(),
                };
                writer.send(&frame).await?;
            }
        };
        tokio::select! { failure = receiving => failure, failure = sending => failure }
    }
}

fn is_closed_by_peer(error: &io::Error) -> bool {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof)
}
