//! A host's dealings with other hosts. A lone host has none of this.

use std::collections::HashSet;
use std::io;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use tokio::sync::watch;
use warpsim_files::Look;
use warpsim_model::Time;
use warpsim_recovery::{HostId, Input, Message, Plan, timeouts};
use warpsim_transport::{
    BindError, Channel, Credentials, Delivery, DialError, Guest, Hosts, Messenger, Mismatch, Network, Port,
};

use crate::context::{Context, Event};
use crate::net::bulk_server;
use crate::net::joining::Welcome;
use crate::{Edits, Error, Place, Settings, remembered};

pub(crate) struct Peers {
    messenger: Arc<Messenger<Message>>,
    network: Arc<Network>,
    welcome: watch::Sender<Welcome>,
}

/// [`Peers`], before there is a [`Context`] to serve.
pub(crate) struct Listener {
    pub network: Arc<Network>,
    port: Port,
    welcome: Welcome,
}

impl Listener {
    pub fn open(
        settings: &Settings,
        Place { me, cluster, launch, edits, guest, .. }: &Place,
        folder: &Path,
        inbox: &mpsc::Receiver<Event>,
        notify: impl Fn(String),
    ) -> Result<Option<Self>, Error> {
        let Some((hosts, secret)) = cluster.as_ref().filter(|(hosts, _)| hosts.0.len() > 1) else {
            return Ok(None);
        };
        let (credentials, identity) =
            (Credentials::derive(secret), settings.identity(hosts, *launch).map_err(Error::other)?);
        let has_run = folder.join(remembered::FILE).is_present()
            || launch.is_some_and(|launch| launch.floor > Time::ZERO);
        let make = || match guest {
            Some(guest) => guest.network(hosts.clone(), &credentials, identity.clone()),
            None => Network::new(*me, hosts.clone(), &credentials, identity.clone()),
        };
        let line = guest.as_ref().map_or_else(|| hosts[*me].clone(), Guest::line);
        let problem = format!("{me} can't use the address {}", line.name);
        let network = wait_for_name(make, has_run, &problem, inbox, &notify)?;
        network.interface().warning.iter().cloned().for_each(&notify);
        let port = wait_for_port(&network, inbox, &notify)?;
        if let (Some(named), Some(spare)) = (line.named_port(), network.spare_port_in_use()) {
            let named = line.name.with_port(named);
            notify(format!(
                "{named} is in use by another program or run, so {me} listens on port {spare} until it is free"
            ));
        }
        Ok(Some(Self {
            network,
            port,
            welcome: Welcome { hosts: hosts.clone(), edits: edits.clone(), launch: *launch },
        }))
    }

    pub fn serve(self, context: &Arc<Context>) -> Peers {
        let Self { network, port, welcome } = self;
        let (welcome, latest_welcome) = watch::channel(welcome);
        let (inbox, strangers) = (context.clone(), Mutex::new(HashSet::new()));
        let (usual, host) = (timeouts::suspicion(context.config.locations.len()), context.clone());
        let idle_timeout =
            move || (usual + timeouts::for_crowding(host.crowding.load(Relaxed))) * timeouts::LINK_FACTOR;
        let messenger = Messenger::new(network.clone(), idle_timeout, move |peer, delivery| match delivery {
            Delivery::Message(message) => inbox.tell(Input::Message(peer, message)),
            Delivery::Closed => inbox.tell(Input::Closed(peer)),
            Delivery::Undeliverable(DialError::NotRunning) => inbox.tell(Input::Gone(peer)),
            // A stranger at a host's address only shows that the host is not running.
            Delivery::Undeliverable(error @ DialError::Stranger { .. }) => {
                // A launcher gives all its hosts one secret, so that is only somebody else's run.
                let is_other_run = inbox.has_launcher
                    && matches!(error, DialError::Stranger { mismatch: Mismatch::Secret, .. });
                if !is_other_run && strangers.lock().is_ok_and(|mut known| known.insert(peer)) {
                    inbox.notice(format!("waiting for {peer}, in whose place {error}"));
                }
                inbox.tell(Input::Gone(peer));
            }
            Delivery::Undeliverable(_) => {}
        });
        let (messages, context) = (messenger.clone(), context.clone());
        tokio::spawn(network.clone().serve(port, move |from, channel, link| match channel {
            Channel::Control => messages.accept(from, link),
            Channel::Events(place) => context.event_links.accept((from, place), link),
            Channel::Bulk => _ = tokio::spawn(bulk_server::serve(context.clone(), from, link)),
            Channel::Join => {
                let (mut link, context, welcome) = (link, context.clone(), latest_welcome.borrow().clone());
                tokio::spawn(async move { link.send_value(&(&context.settings, welcome)).await });
            }
            Channel::CallBack => unreachable!("the network answers it"),
        }));
        Peers { messenger, network, welcome }
    }
}

/// Listens, waiting if need be for another run to give a port up. Only an order to stop is taken from the inbox.
fn wait_for_port(
    network: &Network,
    inbox: &mpsc::Receiver<Event>,
    notify: impl Fn(String),
) -> Result<Port, Error> {
    let (began, mut notify) = (Instant::now(), Some(notify));
    loop {
        match tokio::runtime::Handle::current().block_on(network.bind()) {
            Ok(listener) => return Ok(listener),
            Err(BindError::Alias(why)) => return Err(Error::BadInput(why)),
            Err(error @ BindError::Other(..)) => return Err(Error::other(error)),
            Err(error) if began.elapsed() > timeouts::GIVE_UP => return Err(Error::other(error)),
            Err(error) => _ = notify.take().map(|notify| notify(format!("waiting to listen: {error}"))),
        }
        if let Ok(Event::Fatal(error)) = inbox.recv_timeout(timeouts::heartbeat(1)) {
            return Err(error);
        }
    }
}

/// After a power cut, the name server may be slower to return than the machines. In a new run, the name is more likely
/// to be misspelt, which looks the same where there is no name server.
fn wait_for_name(
    make: impl Fn() -> io::Result<Arc<Network>>,
    has_run: bool,
    problem: &str,
    inbox: &mpsc::Receiver<Event>,
    notify: impl Fn(String),
) -> Result<Arc<Network>, Error> {
    let (began, mut notify) = (Instant::now(), Some(notify));
    loop {
        let why = match make() {
            Ok(network) => return Ok(network),
            Err(error) => format!("{problem}: {error}"),
        };
        if !(has_run && warpsim_transport::may_pass(&why)) {
            return Err(Error::BadInput(why));
        } else if began.elapsed() > timeouts::GIVE_UP {
            return Err(Error::Other(why));
        } else if let Some(notify) = notify.take() {
            notify(format!("waiting for the name server: {why}"));
        }
        if let Ok(Event::Fatal(error)) = inbox.recv_timeout(Duration::from_secs(1)) {
            return Err(error);
        }
    }
}

impl Peers {
    pub fn send(&self, to: HostId, message: Message) {
        self.messenger.send(to, message);
    }

    /// Takes note of the launcher's hosts file as it is now.
    pub fn change_hosts(&self, hosts: Hosts, edits: Edits) {
        self.network.relist(&hosts);
        self.welcome.send_modify(|welcome| (welcome.hosts, welcome.edits) = (hosts, edits));
    }

    pub fn add_guests(&self, plan: &Plan) {
        for (&id, name) in &plan.guests {
            name.clone()
                .try_into()
                .into_iter()
                .for_each(|name| self.network.add_peer(id, &Guest { id, name }.line()));
        }
    }

    /// Gives the last messages a moment to leave.
    pub fn close(self) {
        self.messenger.drain(Duration::from_millis(200));
    }
}
