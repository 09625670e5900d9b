//! The links that carry events. A host opens them and watches over them, and its workers do the writing and reading.
//!
//! A link outlives epochs. Each epoch begins on it with a [greeting], which skips what the last one left, and gives the
//! new one keys of its own. See journal/own-sockets.md.

mod greeting;
mod kept;
mod socket;

use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::Duration;

pub use greeting::Keys;
pub use kept::{KeptLinks, LinkId};
use socket::EventSocket;
pub use socket::LinkFailure;
use tokio::sync::OwnedMutexGuard;
use tokio::time::timeout;

use crate::{Channel, DialError, Network};

/// A peer that has yet to begin the epoch closes the links that its last one has no use for. So one is tried this often.
const TRIES: usize = 4;

/// One epoch's use of a link: a socket that never blocks, and whose next byte each way is that epoch's first.
///
/// No other epoch gets the link until this is dropped. By then nothing may be left that could use the socket.
pub struct EventLink {
    /// What the epoch's bytes are to be sealed with.
    pub keys: Keys,
    id: LinkId,
    socket: Arc<EventSocket>,
    _turn: OwnedMutexGuard<()>,
}

impl AsFd for EventLink {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.stream.as_fd()
    }
}

/// What the links of one epoch have in common.
#[derive(Clone)]
pub struct Mesh {
    /// Dials the peers with a higher index.
    pub network: Arc<Network>,
    /// Has the links of earlier epochs, and receives those of the peers with a lower index.
    pub kept: Arc<KeptLinks>,
    /// The epoch's id.
    pub epoch: u64,
    /// How long a peer's machine may be silent.
    pub timeout: Duration,
}

impl Mesh {
    /// Returns a link once the peer has begun this epoch too. A link to another `incarnation` of it is not used, since
    /// that may still run, on a machine that has had its line in the hosts file.
    pub async fn open(&self, id: LinkId, incarnation: u64) -> Result<EventLink, LinkFailure> {
        match self.network.me() < id.0 {
            true => self.call(id, incarnation).await,
            false => timeout(self.timeout * 2, self.answer(id)).await.map_err(|_| LinkFailure::Unreachable),
        }
    }

    /// Returns once the link has failed.
    pub fn watch(&self, link: &EventLink) -> impl Future<Output = LinkFailure> + use<> {
        let (mesh, id, socket) = (self.clone(), link.id, link.socket.clone());
        async move {
            let failure = socket.await_failure(mesh.timeout, mesh.kept.hang_ups()).await;
            mesh.kept.forget(id, &socket);
            failure
        }
    }

    async fn call(&self, id: LinkId, incarnation: u64) -> Result<EventLink, LinkFailure> {
        for _ in 0..TRIES {
            let socket = match self
                .kept
                .get(id)
                .filter(|it| it.dialled.get() == Some(&incarnation) && it.is_sound())
            {
                Some(socket) => socket,
                None => self.dial(id).await?,
            };
            _ = socket.dialled.set(incarnation);
            match self.begin_epoch(id, socket).await {
                Err(LinkFailure::Closed) => {}
                outcome => return outcome,
            }
        }
        Err(LinkFailure::Closed)
    }

    async fn dial(&self, id @ (peer, place): LinkId) -> Result<Arc<EventSocket>, LinkFailure> {
        match self.network.dial(peer, Channel::Events(place), self.timeout).await {
            Ok(link) => self.kept.keep(id, link).map_err(|_| LinkFailure::Unreachable),
            Err(DialError::Other(error)) => Err(socket::failure_of(&error)),
            Err(_) => Err(LinkFailure::Unreachable),
        }
    }

    /// The caller may give a link up and open another, so the newest counts.
    async fn answer(&self, id: LinkId) -> EventLink {
        let mut tried = None;
        loop {
            let socket = self.kept.next_after(id, tried.as_ref()).await;
            tokio::select! {
                biased;
                outcome = self.begin_epoch(id, socket.clone()) => if let Ok(link) = outcome { return link },
                _ = self.kept.next_after(id, Some(&socket)) => {}
            }
            tried = Some(socket);
        }
    }

    async fn begin_epoch(&self, id: LinkId, socket: Arc<EventSocket>) -> Result<EventLink, LinkFailure> {
        let begin = async {
            // An earlier epoch's worker may be slow to die.
            let turn = timeout(self.timeout / 2, socket.turn.clone().lock_owned()).await;
            let turn = turn.map_err(|_| LinkFailure::Closed)?;
            let greeted = greeting::exchange(&socket, self.epoch, self.network.me() < id.0);
            let keys = timeout(self.timeout * 2, greeted).await.map_err(|_| LinkFailure::Unreachable)?;
            let keys = keys.map_err(|error| socket::failure_of(&error))?;
            Ok(EventLink { keys, id, socket: socket.clone(), _turn: turn })
        };
        let outcome = tokio::select! {
            biased;
            outcome = begin => outcome,
            failure = socket.await_failure(self.timeout, self.kept.hang_ups()) => Err(failure),
        };
        if outcome.is_err() {
            self.kept.forget(id, &socket);
            socket.close();
        }
        outcome
    }
}
