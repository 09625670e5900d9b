//! etcd: the site's, or one whose members the hosts run themselves.

mod client;
mod member;

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use client::Client;
use member::MemberRunner;
pub use member::require_program;
use warpsim_recovery::{Action, EtcdCluster, EtcdMode, Input, timeouts};
use warpsim_transport::{Credentials, Hosts};

use crate::context::Context;
use crate::{Error, write_atomically};

/// In a host's folder: its member's data; the etcd that the run has; and the hosts for which both are meant.
pub(crate) const DATA: &str = "etcd";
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
        site: &[String],
        hosts: &Hosts,
        address: IpAddr,
        credentials: Credentials,
        folder: &Path,
    ) -> Result<Self, Error> {
        // What is remembered names hosts by their places in one hosts file.
        let fingerprint = blake3::hash(format!("{hosts:?} {site:?}").as_bytes()).to_string();
        if fs::read_to_string(folder.join(HOSTS)).ok().as_ref() != Some(&fingerprint) {
            _ = (fs::remove_file(folder.join(CLUSTER)), fs::remove_dir_all(folder.join(DATA)));
            _ = write_atomically(folder, HOSTS, fingerprint.as_bytes());
        }
        let client = Arc::new(Client::new(site, hosts, &credentials)?);
        let runner = site
            .is_empty()
            .then(|| MemberRunner::new(hosts, address, credentials, folder.join(DATA)))
            .transpose()?;
        let mode = runner.as_ref().map_or(EtcdMode::Site, |runner| EtcdMode::Own(runner.ports));
        Ok(Self { mode, client, folder: folder.into(), runner })
    }

    /// What this host's disk says about etcd.
    pub fn recall(&self) -> Vec<Input> {
        let cluster =
            fs::read(self.folder.join(CLUSTER)).ok().and_then(|text| serde_json::from_slice(&text).ok());
        let member =
            member::stored_in(&self.folder.join(DATA)).map(|member| Input::EtcdMemberStopped(member, true));
        cluster.map(Input::EtcdRemembered).into_iter().chain(member).collect()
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
                        client::within(timeout, client.propose(&cluster, &proposal)).await,
                    ));
                })
            }
            Action::Reconfigure(request, cluster) => {
                _ = context.spawn(async move {
                    let answer = client::within(timeouts::ETCD_NOTICE, client.reconfigure(&cluster)).await;
                    inbox.tell(Input::Reconfigured(request, answer));
                })
            }
            action => unreachable!("{action:?} is not for etcd"),
        }
    }

    /// Ends this host's member. Its data are needed until the run is published.
    pub fn close(mut self, is_published: bool) {
        self.runner.take().into_iter().for_each(MemberRunner::stop);
        if is_published {
            _ = fs::remove_dir_all(self.folder.join(DATA));
        }
    }
}
