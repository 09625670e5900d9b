//! etcd: the site's, or one whose members the hosts run themselves.

mod api;
mod client;
mod grpc;
mod member;
mod site;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use client::Client;
use member::MemberRunner;
pub use member::require_program;
use warpsim_recovery::{Action, EtcdCluster, EtcdMode, Input, timeouts};
use warpsim_transport::{Credentials, Hosts, Network};

use crate::context::Context;
use crate::folder::ETCD_DATA;
use crate::{Error, Settings, write_atomically};

/// In a host's folder: the etcd that the run has, and a hash of the hosts file for which that holds.
const CLUSTER: &str = "etcd.json";
const HOSTS: &str = "etcd.hosts";

pub(crate) struct Etcd {
    pub mode: EtcdMode,
    client: Arc<Client>,
    folder: PathBuf,
    runner: Option<MemberRunner>,
}

/// Syncs to a host's folder that the run has this etcd.
pub(crate) fn remember(folder: &Path, cluster: &EtcdCluster) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    write_atomically(folder, CLUSTER, &serde_json::to_vec(cluster)?)
}

impl Etcd {
    pub fn new(
        settings: &Settings,
        hosts: &Hosts,
        network: &Network,
        credentials: Credentials,
        folder: &Path,
    ) -> Result<Self, Error> {
        let site = &settings.etcd;
        // The stored cluster names hosts by their lines in the hosts file, so it is dropped if that file has changed.
        let fingerprint = blake3::hash(format!("{hosts:?} {site:?}").as_bytes()).to_string();
        if fs::read_to_string(folder.join(HOSTS)).ok().as_ref() != Some(&fingerprint) {
            _ = fs::remove_file(folder.join(CLUSTER));
            _ = write_atomically(folder, HOSTS, fingerprint.as_bytes());
        }
        // No member starts twice, so the data of one that was killed with its host are of no use.
        _ = fs::remove_dir_all(folder.join(ETCD_DATA));
        let client = Arc::new(Client::new(settings, hosts, &credentials)?);
        let runner = site
            .is_empty()
            .then(|| {
                MemberRunner::new(
                    hosts,
                    network.me(),
                    network.interface().address,
                    credentials,
                    folder.join(ETCD_DATA),
                )
            })
            .transpose()?;
        let mode = runner.as_ref().map_or(EtcdMode::Site, |runner| EtcdMode::Own(runner.ports));
        Ok(Self { mode, client, folder: folder.into(), runner })
    }

    /// The etcd that this host's disk names.
    pub fn recall(&self) -> Option<EtcdCluster> {
        serde_json::from_slice(&fs::read(self.folder.join(CLUSTER)).ok()?).ok()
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
