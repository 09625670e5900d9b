//! One epoch's links for events: reliable and in order, or else broken for good.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::{Notify, mpsc};
use tokio::time::timeout;
use warpsim_recovery::{HostId, Round, Trouble};

use crate::{DialError, Lane, Link, Network};

/// Frames that may wait for one link, before the sender is made to wait.
const BACKLOG: usize = 64;
/// Heartbeats in one span of tolerated silence. Only idle links carry them.
const BEATS: u32 = 5;
/// How long a link may wait in the lobby for an epoch that never begins here.
const LOBBY_TIME: Duration = Duration::from_secs(120);

/// Holds links from peers who have heard of an epoch before this host has.
#[derive(Default)]
pub struct Lobby {
    waiting: Mutex<HashMap<(Round, HostId), Link>>,
    arrival: Notify,
}

impl Lobby {
    /// Takes a link that another host has opened.
    pub fn accept(self: &Arc<Self>, round: Round, from: HostId, link: Link) {
        self.waiting().insert((round, from), link);
        self.arrival.notify_waiters();
        let lobby = self.clone();
        tokio::spawn(async move {
            tokio::time::sleep(LOBBY_TIME).await;
            lobby.take(round, from);
        });
    }

    fn waiting(&self) -> MutexGuard<'_, HashMap<(Round, HostId), Link>> {
        self.waiting.lock().expect("nothing panics with the lock")
    }

    fn take(&self, round: Round, from: HostId) -> Option<Link> {
        self.waiting().remove(&(round, from))
    }

    async fn await_link(&self, round: Round, from: HostId) -> Link {
        loop {
            let arrival = self.arrival.notified();
            match self.take(round, from) {
                Some(link) => return link,
                None => arrival.await,
            }
        }
    }
}

/// Where a thread puts its frames for one peer.
pub struct Outlet(mpsc::Sender<Vec<u8>>);

impl Outlet {
    /// Queues a frame, and waits while the link is behind. On a broken link the frame is dropped.
    pub fn send(&self, frame: Vec<u8>) {
        assert!(!frame.is_empty(), "an empty frame is a heartbeat");
        _ = self.0.blocking_send(frame);
    }
}

/// What the links of one epoch have in common.
#[derive(Clone)]
pub struct Mesh {
    /// How to dial.
    pub network: Arc<Network>,
    /// Where the links of those who dial arrive.
    pub lobby: Arc<Lobby>,
    /// The epoch.
    pub round: Round,
    /// How long a peer may be silent.
    pub silence: Duration,
}

impl Mesh {
    /// The outlet for a peer, and the task that carries frames both ways until the link breaks.
    /// Frames are read only once `inlet` has said where they go.
    pub fn link<I: FnMut(Vec<u8>), F: Future<Output = I>>(
        &self,
        peer: HostId,
        inlet: F,
    ) -> (Outlet, impl Future<Output = Trouble> + use<I, F>) {
        let (mesh, (outlet, queue)) = (self.clone(), mpsc::channel(BACKLOG));
        let task = async move {
            match mesh.carry(peer, queue, inlet).await {
                Err(DialError::Other(error)) if is_hang_up(&error) => {
                    Trouble::Mishap(format!("its link to {peer} was closed"))
                }
                _ => Trouble::Unreachable(peer),
            }
        };
        (Outlet(outlet), task)
    }

    async fn carry<I: FnMut(Vec<u8>)>(
        &self,
        peer: HostId,
        mut queue: mpsc::Receiver<Vec<u8>>,
        inlet: impl Future<Output = I>,
    ) -> Result<(), DialError> {
        let Link { mut reader, mut writer } = if self.network.me() < peer {
            self.network.dial(peer, Lane::Mesh(self.round), self.silence).await?
        } else {
            timeout(self.silence * 2, self.lobby.await_link(self.round, peer))
                .await
                .map_err(io::Error::from)?
        };
        let inward = async {
            let mut deliver = inlet.await;
            loop {
                let frame = reader.receive(self.silence).await?;
                if !frame.is_empty() {
                    deliver(frame);
                }
            }
        };
        let outward = async {
            loop {
                let frame = tokio::select! {
                    Some(frame) = queue.recv() => frame,
                    () = tokio::time::sleep(self.silence / BEATS) => Vec::new(),
                };
                writer.send(&frame).await?;
            }
        };
        tokio::select! { broken = inward => broken, broken = outward => broken }
    }
}

/// A peer that closes its end is alive and in reach: it has left the epoch, and says why itself.
fn is_hang_up(error: &io::Error) -> bool {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof)
}
