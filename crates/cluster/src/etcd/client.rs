//! What warpsim asks of etcd. A run has one key, whose value is its [`RunState`] in JSON.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use warpsim_recovery::{EtcdCluster, EtcdMember, Proposal, RunState};
use warpsim_transport::{Hosts, Network};

use super::api::{AddMember, ListMembers, Member, PromoteMember, Range, RemoveMember, Transaction};
use super::grpc::{Answer, Connection};
use super::member::{client_url, name_of};
use super::proxy::peer_url;
use super::site::Site;
use crate::{Error, Settings, build_hash};

pub struct Client {
    key: String,
    hosts: Hosts,
    /// With none, the run has its own etcd.
    site: Option<Site>,
    /// What dials the members of that.
    network: Option<Arc<Network>>,
    /// The last connection, unless a request has failed since: it may be dead, or its token may have expired.
    connection: Mutex<Option<Connection>>,
    /// Which of the site's members to ask. It moves on when a request fails.
    turn: AtomicUsize,
}

impl Client {
    pub fn new(settings: &Settings, hosts: &Hosts, network: Option<Arc<Network>>) -> Result<Self, Error> {
        Ok(Self {
            // Another build may have another model, whose commits are not this one's.
            key: format!("{}/{}", settings.etcd_key, build_hash().map_err(Error::other)?),
            hosts: hosts.clone(),
            site: (!settings.etcd.is_empty()).then(|| Site::new(&settings.etcd)).transpose()?,
            network,
            connection: Mutex::default(),
            turn: AtomicUsize::new(0),
        })
    }

    /// Gives a request a time limit, and describes its failure by the root cause.
    pub async fn within<T>(
        &self,
        limit: Duration,
        request: impl Future<Output = Answer<T>>,
    ) -> Result<T, String> {
        let answer =
            tokio::time::timeout(limit, request).await.unwrap_or_else(|_| Err("it timed out".into()));
        answer.map_err(|error| {
            let first: &(dyn std::error::Error + 'static) = &*error;
            let why = std::iter::successors(Some(first), |error| error.source()).last().unwrap_or(first);
            tracing::info!("a request to etcd failed: {why}");
            *self.last_connection() = None;
            self.turn.fetch_add(1, Relaxed);
            why.to_string()
        })
    }

    /// Applies the proposal by compare-and-swap. Returns the state that etcd holds then.
    pub async fn propose(&self, cluster: Option<&EtcdCluster>, proposal: &Proposal) -> Answer<RunState> {
        let (etcd, key) = (self.connect(cluster).await?, &self.key);
        let (current, revision) = match etcd.call(Range { key: key.clone() }).await?.entries.pop() {
            Some(entry) => {
                let state = serde_json::from_slice(&entry.value);
                (
                    state.map_err(|_| format!("{key} holds something that is not a run's state"))?,
                    entry.mod_revision,
                )
            }
            None => (RunState::default(), 0),
        };
        let Some(next) = proposal.apply(&current) else { return Ok(current) };
        match etcd.call(Transaction::swap(key, revision, serde_json::to_vec(&next)?)).await?.succeeded {
            true => Ok(next),
            false => Err("another leader wrote at the same moment".into()),
        }
    }

    /// Removes the members that are not wanted, promotes the learner that is to vote, and adds the new learner.
    pub async fn reconfigure(&self, wanted: &EtcdCluster) -> Answer<()> {
        let etcd = self.connect(Some(wanted)).await?;
        let listed = etcd.call(ListMembers {}).await?.members;
        let is = |listed: &Member, member: &EtcdMember| {
            listed.peer_urls == [peer_url(member)]
                && (listed.name.is_empty() || listed.name == name_of(member))
        };
        for stale in listed.iter().filter(|listed| !wanted.members().any(|member| is(listed, member))) {
            etcd.call(RemoveMember { id: stale.id }).await?;
        }
        for member in wanted.members() {
            match (listed.iter().find(|listed| is(listed, member)), wanted.learner == Some(*member)) {
                (None, true) => etcd.call(AddMember { peer_url: peer_url(member), is_learner: true }).await?,
                (None, false) => return Err("a voter is not listed".into()),
                (Some(learner), false) if learner.is_learner => {
                    etcd.call(PromoteMember { id: learner.id }).await?
                }
                (Some(_), _) => {}
            }
        }
        tracing::info!(?wanted, "etcd has new members");
        Ok(())
    }

    /// Connects to the site's etcd, or else to the first voter of this one.
    async fn connect(&self, cluster: Option<&EtcdCluster>) -> Answer<Connection> {
        let kept = |url: &str| self.last_connection().clone().filter(|open| open.leads_to(url));
        let connection =
            match (&self.site, cluster.and_then(|it| it.voters.first()).zip(self.network.as_ref())) {
                (Some(site), _) => {
                    let url = &site.urls[self.turn.load(Relaxed) % site.urls.len()];
                    if let Some(open) = kept(url) {
                        return Ok(open);
                    }
                    Connection::open(site.http(), url, site.login.clone()).await?
                }
                (None, Some((member, network))) => {
                    let url = client_url(&self.hosts, member);
                    if let Some(open) = kept(&url) {
                        return Ok(open);
                    }
                    Connection::over(
                        network.dial_relay(member.host, member.ports.client, &["h2"]).await?,
                        &url,
                    )
                    .await?
                }
                (None, None) => return Err("it has no members".into()),
            };
        Ok(self.last_connection().insert(connection).clone())
    }

    fn last_connection(&self) -> MutexGuard<'_, Option<Connection>> {
        self.connection.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
