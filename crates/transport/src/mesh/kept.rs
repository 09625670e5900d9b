//! A host's links for events, whether or not an epoch is using them.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::sync::Notify;
use warpsim_catalog::HostId;

use super::socket::{EventSocket, HangUps};
use crate::PeerConnection;

/// A peer, and a link's place among those to it.
pub type LinkId = (HostId, u8);

/// The newest link of each name. One is closed when neither this nor an epoch has it.
#[derive(Default)]
pub struct KeptLinks {
    links: Mutex<HashMap<LinkId, Arc<EventSocket>>>,
    arrival: Notify,
    hang_ups: HangUps,
}

impl KeptLinks {
    /// Takes over a link that a peer has opened.
    pub fn accept(&self, id: LinkId, link: PeerConnection) {
        // The peer sees it close, and dials again.
        _ = self.keep(id, link);
    }

    /// Lets go of all links but these.
    pub fn keep_only(&self, wanted: &[LinkId]) {
        self.links().retain(|id, _| wanted.contains(id));
    }

    pub(super) fn keep(&self, id: LinkId, link: PeerConnection) -> io::Result<Arc<EventSocket>> {
        let socket = Arc::new(EventSocket::new(link, &self.hang_ups)?);
        self.links().insert(id, socket.clone());
        self.arrival.notify_waiters();
        Ok(socket)
    }

    pub(super) fn get(&self, id: LinkId) -> Option<Arc<EventSocket>> {
        self.links().get(&id).cloned()
    }

    /// Waits until the link of this name is another than the `last`.
    pub(super) async fn next_after(&self, id: LinkId, last: Option<&Arc<EventSocket>>) -> Arc<EventSocket> {
        loop {
            let arrival = self.arrival.notified();
            match self.get(id).filter(|socket| last.is_none_or(|last| !Arc::ptr_eq(last, socket))) {
                Some(socket) => return socket,
                None => arrival.await,
            }
        }
    }

    /// Lets go of a link that has failed, unless another has its place already.
    pub(super) fn forget(&self, id: LinkId, failed: &Arc<EventSocket>) {
        let mut links = self.links();
        if links.get(&id).is_some_and(|socket| Arc::ptr_eq(socket, failed)) {
            links.remove(&id);
        }
    }

    pub(super) fn hang_ups(&self) -> &HangUps {
        &self.hang_ups
    }

    fn links(&self) -> MutexGuard<'_, HashMap<LinkId, Arc<EventSocket>>> {
        self.links.lock().expect("nothing panics with the lock")
    }
}
