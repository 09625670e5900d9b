//! Control messages between any two hosts. Links open on demand and close when idle. Delivery is best
//! effort: a message is dropped if its link fails or is behind, so the caller must repeat what matters.

use std::collections::HashMap;
use std::io;
use std::io::ErrorKind::{ConnectionReset, UnexpectedEof};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use warpsim_catalog::HostId;

use crate::{Channel, DialError, Network, PeerConnection};

/// How many messages may wait for one link.
const QUEUE_LENGTH: usize = 32;

/// What a [`Messenger`] reports about a peer.
pub enum Delivery<M> {
    /// A message from the peer.
    Message(M),
    /// The peer has closed its link, as it does when it dies. The next message dials it again.
    Closed,
    /// The peer could not be dialled.
    Undeliverable(DialError),
}

/// Sends and receives one host's messages of type `M`.
pub struct Messenger<M> {
    network: Arc<Network>,
    runtime: Handle,
    idle_timeout: Box<dyn Fn() -> Duration + Send + Sync>,
    /// For each peer, the send queue of the link on which it was last heard.
    routes: Mutex<HashMap<HostId, mpsc::Sender<M>>>,
    deliver: Box<dyn Fn(HostId, Delivery<M>) + Send + Sync>,
}

impl<M: Serialize + DeserializeOwned + Send + 'static> Messenger<M> {
    /// A link that is silent for `idle_timeout` is replaced, since TCP is slow to notice that a
    /// partition has healed.
    pub fn new(
        network: Arc<Network>,
        idle_timeout: impl Fn() -> Duration + Send + Sync + 'static,
        deliver: impl Fn(HostId, Delivery<M>) + Send + Sync + 'static,
    ) -> Arc<Self> {
        let (runtime, idle_timeout, deliver) = (Handle::current(), Box::new(idle_timeout), Box::new(deliver));
        Arc::new(Self { network, runtime, idle_timeout, routes: Mutex::default(), deliver })
    }

    fn routes(&self) -> MutexGuard<'_, HashMap<HostId, mpsc::Sender<M>>> {
        self.routes.lock().expect("nothing panics with the lock")
    }

    /// Sends a message. It never blocks.
    pub fn send(self: &Arc<Self>, to: HostId, message: M) {
        let mut routes = self.routes();
        if routes.get(&to).is_none_or(mpsc::Sender::is_closed) {
            let (route, queue) = mpsc::channel(QUEUE_LENGTH);
            routes.insert(to, route.clone());
            let this = self.clone();
            self.runtime.spawn(async move {
                match this.network.dial(to, Channel::Control, (this.idle_timeout)()).await {
                    Ok(link) => this.run_link(to, link, route, queue).await,
                    // A search of the peer's ports takes a while, and it has started and been heard meanwhile.
                    Err(_) if !this.routes()[&to].same_channel(&route) => {}
                    Err(error) => (this.deliver)(to, Delivery::Undeliverable(error)),
                }
            });
        }
        _ = routes[&to].try_send(message);
    }

    /// Takes over a link that a peer has opened.
    pub fn accept(self: &Arc<Self>, from: HostId, link: PeerConnection) {
        let (this, (route, queue)) = (self.clone(), mpsc::channel(QUEUE_LENGTH));
        self.runtime.spawn(async move { this.run_link(from, link, route, queue).await });
    }

    /// Blocks until the queued messages have been written, or for `limit` at most.
    pub fn drain(&self, limit: Duration) {
        let began = Instant::now();
        let is_busy = |route: &mpsc::Sender<_>| !route.is_closed() && route.capacity() < QUEUE_LENGTH;
        loop {
            // A message leaves its queue just before it reaches the socket, so this sleeps once more.
            let was_busy = self.routes().values().any(is_busy);
            std::thread::sleep(Duration::from_millis(2));
            if !was_busy || began.elapsed() > limit {
                return;
            }
        }
    }

    async fn run_link(
        &self,
        peer: HostId,
        link: PeerConnection,
        route: mpsc::Sender<M>,
        mut queue: mpsc::Receiver<M>,
    ) {
        let PeerConnection { mut reader, mut writer } = link;
        let receiving = async {
            loop {
                let frame = reader.receive((self.idle_timeout)()).await?;
                let message = postcard::from_bytes(&frame).map_err(io::Error::other)?;
                self.routes().insert(peer, route.clone());
                (self.deliver)(peer, Delivery::Message(message));
            }
        };
        let sending = async {
            while let Some(message) = queue.recv().await {
                let frame = postcard::to_stdvec(&message).expect("a message is plain data");
                if writer.send(&frame).await.is_err() {
                    break;
                }
            }
        };
        let ended: io::Result<()> =
            tokio::select! { ended = receiving => ended, () = sending => Err(ConnectionReset.into()) };
        drop(queue);
        if ended.is_err_and(|error| matches!(error.kind(), UnexpectedEof | ConnectionReset)) {
            (self.deliver)(peer, Delivery::Closed);
        }
    }
}
