//! What warpsim asks of etcd. A run has one key, whose value is its [`RunState`] in JSON.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use warpsim_recovery::{CheckResult, EtcdCluster, EtcdMember, Proposal, RunState};
use warpsim_transport::{Hosts, Network};

use super::api::{AddMember, ListMembers, Member, PromoteMember, Range, RemoveMember, Transaction};
use super::grpc::{Answer, Connection};
use super::member::{client_url, name_of};
use super::proxy::peer_url;
use super::site::Site;
use crate::{Error, Settings, build_hash};

/// How many connections are kept for checks: one for each voter that the run's own etcd can have.
const CHECKED_MEMBERS: usize = 8;

pub struct Client {
    key: String,
    hosts: Hosts,
    /// With none, the run has its own etcd.
    site: Option<Site>,
    /// What dials the members of that.
    network: Option<Arc<Network>>,
    /// The last connection, unless a request has failed since: it may be dead, or its token may have expired.
    connection: Mutex<Option<Connection>>,
    /// The connections on which checks have last succeeded. They are apart, so that a check never costs a commit its own.
    checked: Mutex<VecDeque<(EtcdMember, Connection)>>,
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
            checked: Mutex::default(),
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
        let (current, revision) =
            match etcd.call(Range { key: key.clone(), serializable: false }).await?.entries.pop() {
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

    /// Makes a linearizable read through this member. After a failure, the next check also finds out whether it hangs.
    pub async fn check(&self, member: &EtcdMember, limit: Duration) -> CheckResult {
        let checked = || self.checked.lock().unwrap_or_else(PoisonError::into_inner);
        let kept = {
            let mut checked = checked();
            checked.iter().position(|(to, _)| to == member).and_then(|index| checked.remove(index))
        };
        // This key has no value, whereas the run's may have a large one.
        let range = |serializable| Range { key: format!("{}/check", self.key), serializable };
        let (began, mut failure) = (Instant::now(), CheckResult::Silent);
        let read = async {
            let etcd = match kept.filter(|(_, open)| open.leads_to(&client_url(&self.hosts, member))) {
                Some((_, open)) => open,
                None => {
                    // It is the member's host that accepts the connection.
                    let etcd = self.dial(member).await?;
                    if began.elapsed() < limit / 4 {
                        failure = CheckResult::Hung;
                    }
                    etcd.call(range(true)).await?;
                    failure = CheckResult::Silent;
                    etcd
                }
            };
            etcd.call(range(false)).await.map(|_| etcd)
        };
        let Ok(Ok(etcd)) = tokio::time::timeout(limit, read).await else { return failure };
        let mut checked = checked();
        checked.push_front((*member, etcd));
        checked.truncate(CHECKED_MEMBERS);
        CheckResult::Answered
    }

    /// Removes the members that are not wanted, promotes the learner that is to vote, and adds the new learner.
    /// Returns false if it has stopped after the removals, at a voter that etcd does not list.
    pub async fn reconfigure(&self, wanted: &EtcdCluster) -> Answer<bool> {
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
                (None, false) => return Ok(false),
                (Some(learner), false) if learner.is_learner => {
                    etcd.call(PromoteMember { id: learner.id }).await?
                }
                (Some(_), _) => {}
            }
        }
        tracing::info!(?wanted, "etcd has new members");
        Ok(true)
    }

    /// Connects to the site's etcd, or else to the first voter of this one.
    async fn connect(&self, cluster: Option<&EtcdCluster>) -> Answer<Connection> {
        let kept = |url: &str| self.last_connection().clone().filter(|open| open.leads_to(url));
        let connection = match (&self.site, cluster.and_then(|it| it.voters.first())) {
            (Some(site), _) => {
                let url = &site.urls[self.turn.load(Relaxed) % site.urls.len()];
                if let Some(open) = kept(url) {
                    return Ok(open);
                }
                Connection::open(site.http(), url, site.login.clone()).await?
            }
            (None, Some(member)) => {
                if let Some(open) = kept(&client_url(&self.hosts, member)) {
                    return Ok(open);
                }
                self.dial(member).await?
            }
            (None, None) => return Err("it has no members".into()),
        };
        Ok(self.last_connection().insert(connection).clone())
    }

    async fn dial(&self, member: &EtcdMember) -> Answer<Connection> {
        let network = self.network.as_ref().ok_or("it has no members")?;
        let stream = network.dial_relay(member.host, member.ports.client, &["h2"]).await?;
        Connection::over(stream, &client_url(&self.hosts, member)).await
    }

    fn last_connection(&self) -> MutexGuard<'_, Option<Connection>> {
        self.connection.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
