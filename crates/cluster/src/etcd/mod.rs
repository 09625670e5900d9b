//! etcd: the site's, or one whose members the hosts run themselves.

mod api;
mod client;
mod grpc;
mod member;
mod proxy;
mod site;
mod sockets;

use std::fs;
use std::path::Path;
use std::sync::Arc;

use client::Client;
use member::MemberRunner;
pub use member::require_program;
use warpsim_recovery::{Action, EtcdMode, Input, timeouts};
use warpsim_transport::{Credentials, Hosts, Network};

use crate::context::Context;
use crate::folder::ETCD_DATA;
use crate::{Error, Settings};

pub(crate) struct Etcd {
    pub mode: EtcdMode,
    client: Arc<Client>,
    runner: Option<MemberRunner>,
}

impl Etcd {
    pub fn new(
        settings: &Settings,
        hosts: &Hosts,
        network: &Arc<Network>,
        credentials: Credentials,
        folder: &Path,
    ) -> Result<Self, Error> {
        let site = &settings.etcd;
        // No member starts twice, so the data of one that was killed with its host are of no use.
        _ = fs::remove_dir_all(folder.join(ETCD_DATA));
        let client = Arc::new(Client::new(settings, hosts, Some(network.clone()))?);
        let runner = site
            .is_empty()
            .then(|| MemberRunner::new(hosts, network.clone(), credentials, folder.join(ETCD_DATA)))
            .transpose()?;
        let mode = runner.as_ref().map_or(EtcdMode::Site, |runner| EtcdMode::Own(runner.ports));
        Ok(Self { mode, client, runner })
    }

    /// The site's, for a host that has no peers.
    pub fn of_site(settings: &Settings) -> Result<Self, Error> {
        // Hosts and a network are needed only to reach members that the run starts itself.
        let client = Client::new(settings, &Hosts(Vec::new()), None)?;
        Ok(Self { mode: EtcdMode::Site, client: Arc::new(client), runner: None })
    }

    pub fn perform(&self, action: Action, context: &Arc<Context>) {
        let (client, inbox) = (self.client.clone(), context.clone());
        match action {
            Action::RunEtcdMember(member) => {
                self.runner.iter().for_each(|runner| runner.run(member.clone(), context))
            }
            Action::Propose(request, cluster, proposal, timeout) => {
                _ = context.spawn(async move {
                    inbox.tell(Input::Proposed(
                        request,
                        client.within(timeout, client.propose(cluster.as_ref(), &proposal)).await,
                    ));
                })
            }
            Action::CheckEtcdMember(request, member, timeout) => {
                _ = context.spawn(async move {
                    inbox.tell(Input::EtcdMemberChecked(request, client.check(&member, timeout).await));
                })
            }
            Action::Reconfigure(request, cluster) => {
                _ = context.spawn(async move {
                    let answer = client.within(timeouts::ETCD_NOTICE, client.reconfigure(&cluster)).await;
                    inbox.tell(Input::Reconfigured(request, answer));
                })
            }
            action => unreachable!("{action:?} is not for etcd"),
        }
    }

    /// Ends this host's member, and removes its data.
    pub fn close(self) {
        self.runner.into_iter().for_each(MemberRunner::stop);
    }
}
