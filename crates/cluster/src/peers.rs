//! A host's dealings with other hosts and with etcd. A lone host has none of this.

use std::collections::HashSet;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use tokio::net::TcpListener;
use warpsim_recovery::{HostId, Input, Letter, Timing};
use warpsim_transport::{
    BindError, Channel, Credentials, Delivery, DialError, Hosts, Messenger, Network, Secret,
};

use crate::context::{Context, Event};
use crate::etcd::Etcd;
use crate::folder::ETCD;
use crate::{Error, Settings, bulk};

/// How long a host waits for a port that is in use, and how often it tries.
const PORT_TIMEOUT: Duration = Duration::from_secs(120);
const PORT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Peers {
    pub messenger: Arc<Messenger<Letter>>,
    pub etcd: Etcd,
    warned_of: HashSet<HostId>,
}

/// [`Peers`], before there is a [`Context`] to serve.
pub(crate) struct Doorway {
    pub network: Arc<Network>,
    port: TcpListener,
    etcd: Etcd,
}

impl Doorway {
    pub fn open(
        settings: &Settings,
        me: HostId,
        hosts: Hosts,
        secret: &Secret,
        folder: &Path,
        inbox: &mpsc::Receiver<Event>,
        notify: impl Fn(String),
    ) -> Result<Self, Error> {
        let name = &hosts[me].name;
        let credentials = Credentials::derive(secret);
        let identity = settings.identity(&hosts).map_err(Error::other)?;
        let network = Network::new(me, hosts.clone(), &credentials, identity)
            .map_err(|error| Error::BadInput(format!("{me} can't use the address {name}: {error}")))?;
        network.interface().warning.iter().cloned().for_each(&notify);
        let port = wait_for_port(&network, inbox, notify)?;
        let etcd =
            Etcd::new(&settings.etcd, &hosts, network.interface().address, credentials, folder.join(ETCD))?;
        Ok(Self { network, port, etcd })
    }

    pub fn serve(self, context: &Arc<Context>, timing: &Timing) -> Peers {
        let Self { network, port, etcd } = self;
        let inbox = context.clone();
        let messenger = Messenger::new(network.clone(), timing.silence * 2, move |from, delivery| {
            inbox.raise(match delivery {
                Delivery::Message(letter) => Event::Input(Input::Letter(from, letter)),
                Delivery::Undeliverable(error) => Event::Undeliverable(from, error),
            });
        });
        let (letters, context) = (messenger.clone(), context.clone());
        tokio::spawn(network.serve(port, move |from, channel, link| match channel {
            Channel::Control => letters.accept(from, link),
            Channel::Events(epoch) => context.pending_links.accept(epoch, from, link),
            Channel::Bulk => _ = tokio::spawn(bulk::serve(context.clone(), from, link)),
        }));
        Peers { messenger, etcd, warned_of: HashSet::new() }
    }
}

/// Listens, waiting if need be for another run to give a port up. Only a dismissal is taken from the inbox.
fn wait_for_port(
    network: &Network,
    inbox: &mpsc::Receiver<Event>,
    notify: impl Fn(String),
) -> Result<TcpListener, Error> {
    let (began, mut notify) = (Instant::now(), Some(notify));
    loop {
        match tokio::runtime::Handle::current().block_on(network.bind()) {
            Ok(listener) => return Ok(listener),
            Err(error @ BindError::Other(..)) => return Err(Error::other(error)),
            Err(error) if began.elapsed() > PORT_TIMEOUT => return Err(Error::other(error)),
            Err(error) => _ = notify.take().map(|notify| notify(format!("waiting to listen: {error}"))),
        }
        if let Ok(Event::Fatal(error)) = inbox.recv_timeout(PORT_RETRY_INTERVAL) {
            return Err(error);
        }
    }
}

impl Peers {
    /// Deals with a host that could not be dialled. A stranger at its address only shows that it is not running.
    pub fn undeliverable(&mut self, context: &Context, peer: HostId, error: &DialError) {
        if matches!(error, DialError::Stranger { .. }) && self.warned_of.insert(peer) {
            context.notice(format!("waiting for {peer}, in whose place {error}"));
        }
        if matches!(error, DialError::NotRunning | DialError::Stranger { .. }) {
            context.tell(Input::Gone(peer));
        }
    }
}
