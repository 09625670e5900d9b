//! A host's dealings with other hosts and with etcd. A lone host has none of this.

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::net::TcpListener;
use warpsim_links::{Credentials, Delivery, DialError, Hosts, Lane, Network, Post, Secret};
use warpsim_recovery::{HostId, Input, Timing};

use crate::context::{Context, Event};
use crate::etcd::Etcd;
use crate::folder::ETCD;
use crate::{Error, Settings, bulk};

/// How long a host that has just been killed may keep its port.
const PORT_TIME: Duration = Duration::from_secs(3);

pub(crate) struct Peers {
    pub post: Arc<Post>,
    pub etcd: Etcd,
    hosts: Hosts,
    warned_of: HashSet<HostId>,
}

/// [`Peers`], before there is a [`Context`] to serve.
pub(crate) struct Doorway {
    pub network: Arc<Network>,
    port: TcpListener,
    etcd: Etcd,
    hosts: Hosts,
}

impl Doorway {
    pub fn open(
        settings: &Settings,
        me: HostId,
        hosts: Hosts,
        secret: &Secret,
        folder: &Path,
    ) -> Result<Self, Error> {
        let address = &hosts[me];
        let credentials = Credentials::derive(secret);
        let identity = settings.identity(&hosts).map_err(Error::other)?;
        let network = Network::new(me, hosts.clone(), &credentials, identity)
            .map_err(|error| Error::BadInput(format!("can't find {address}: {error}")))?;
        let began = Instant::now();
        let port = loop {
            match network.bind() {
                Ok(port) => break port,
                Err(_) if began.elapsed() < PORT_TIME => std::thread::sleep(PORT_TIME / 100),
                Err(error) => return Err(Error::Other(format!("can't listen on {address}: {error}"))),
            }
        };
        let etcd = Etcd::new(&settings.etcd, &hosts, network.interface(), credentials, folder.join(ETCD))?;
        Ok(Self { network, port, etcd, hosts })
    }

    pub fn serve(self, context: &Arc<Context>, timing: &Timing) -> Peers {
        let Self { network, port, etcd, hosts } = self;
        let inbox = context.clone();
        let post = Post::new(network.clone(), timing.silence * 2, move |from, delivery| {
            inbox.raise(match delivery {
                Delivery::Letter(letter) => Event::Input(Input::Letter(from, letter)),
                Delivery::Undeliverable(error) => Event::Undeliverable(from, error),
            });
        });
        let (letters, context) = (post.clone(), context.clone());
        tokio::spawn(network.answer(port, move |from, lane, link| match lane {
            Lane::Post => letters.accept(from, link),
            Lane::Mesh(round) => context.lobby.accept(round, from, link),
            Lane::Bulk => _ = tokio::spawn(bulk::serve(context.clone(), from, link)),
        }));
        Peers { post, etcd, hosts, warned_of: HashSet::new() }
    }
}

impl Peers {
    /// Deals with a host that could not be dialled. It fails if this host is the odd one out.
    pub fn undeliverable(&mut self, context: &Context, peer: HostId, error: DialError) -> Result<(), Error> {
        let complaint = format!("{peer} ({}) can't work with this one: {error}", self.hosts[peer]);
        match error {
            DialError::Mismatch { established: true, .. } if !context.network().is_established() => {
                return Err(Error::BadInput(complaint));
            }
            DialError::Refused => context.tell(Input::Gone(peer)),
            DialError::Mismatch { .. } | DialError::Secret if self.warned_of.insert(peer) => {
                context.notice(complaint)
            }
            _ => {}
        }
        Ok(())
    }
}
