//! The calls that warpsim makes, through the JSON gateway that etcd has had since 3.4. A run has one key,
//! `/warpsim/<id>`, whose value is its [`RunState`] in JSON.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use reqwest::{Certificate, ClientBuilder, Identity};
use serde_json::{Value, json};
use warpsim_recovery::{EtcdCluster, EtcdMember, Proposal, RunState};
use warpsim_transport::{Credentials, Hosts};

use super::member::{name_of, peer_url, url};
use crate::Error;

type Answer<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

pub struct Client {
    http: reqwest::Client,
    hosts: Hosts,
    site: Vec<String>,
    /// Which of the site's members to ask. It moves on unless that member answers.
    turn: AtomicUsize,
}

/// Gives a request a time limit, and describes its failure by the root cause.
pub async fn within<T>(limit: Duration, request: impl Future<Output = Answer<T>>) -> Result<T, String> {
    let answer = tokio::time::timeout(limit, request).await.unwrap_or_else(|_| Err("it timed out".into()));
    let root_cause = |error: &(dyn std::error::Error + 'static)| {
        std::iter::successors(Some(error), |error| error.source()).last().unwrap_or(error).to_string()
    };
    answer
        .map_err(|error| root_cause(&*error))
        .inspect_err(|why| tracing::info!("a request to etcd failed: {why}"))
}

/// Takes the certificates for the site's etcd from the variables that `etcdctl` uses.
fn with_site_certificates(mut builder: ClientBuilder) -> Answer<ClientBuilder> {
    let read = |variable| std::env::var_os(variable).map(std::fs::read).transpose();
    if let Some(authority) = read("ETCDCTL_CACERT")? {
        builder = builder.tls_certs_only(Certificate::from_pem_bundle(&authority)?);
    }
    if let Some((certificate, key)) = read("ETCDCTL_CERT")?.zip(read("ETCDCTL_KEY")?) {
        builder = builder.identity(Identity::from_pem(&[certificate, key].join(&b'\n'))?);
    }
    Ok(builder)
}

impl Client {
    pub fn new(site: &[String], hosts: &Hosts, credentials: &Credentials) -> Result<Self, Error> {
        let builder = match reqwest::Client::builder().no_proxy() {
            builder if site.is_empty() => builder.tls_backend_preconfigured(credentials.tls().0),
            builder => with_site_certificates(builder).map_err(|error| {
                Error::BadInput(format!("can't use the file in ETCDCTL_CACERT, _CERT or _KEY: {error}"))
            })?,
        };
        let http = builder.build().map_err(Error::other)?;
        Ok(Self { http, hosts: hosts.clone(), site: site.to_vec(), turn: AtomicUsize::new(0) })
    }

    /// Applies the proposal by compare-and-swap. Returns the state that etcd holds then.
    pub async fn propose(&self, cluster: &EtcdCluster, proposal: &Proposal) -> Answer<RunState> {
        let (turn, key) =
            (self.turn.fetch_add(1, Relaxed), BASE64.encode(format!("/warpsim/{:016x}", cluster.id)));
        let endpoint = self.endpoint(cluster, turn);
        let found = &self.call(&endpoint, "kv/range", json!({ "key": key })).await?["kvs"][0];
        self.turn.store(turn, Relaxed);
        let current = match found["value"].as_str() {
            Some(value) => serde_json::from_slice(&BASE64.decode(value)?)?,
            None => RunState::default(),
        };
        let Some(next) = proposal.apply(&current) else { return Ok(current) };
        let revision = found["mod_revision"].as_str().unwrap_or("0");
        let swap = json!({
            "compare": [{ "key": key, "target": "MOD", "result": "EQUAL", "mod_revision": revision }],
            "success": [{ "request_put": { "key": key, "value": BASE64.encode(serde_json::to_vec(&next)?) } }],
        });
        match self.call(&endpoint, "kv/txn", swap).await?["succeeded"] {
            Value::Bool(true) => Ok(next),
            _ => Err("another leader wrote at the same moment".into()),
        }
    }

    /// Removes the members that are not wanted, promotes the learner that is to vote, and adds the new learner.
    pub async fn reconfigure(&self, wanted: &EtcdCluster) -> Answer<()> {
        let endpoint = self.endpoint(wanted, 0);
        let call = async |verb: &str, request| {
            self.call(&endpoint, &format!("cluster/member/{verb}"), request).await
        };
        let listed = call("list", json!({})).await?["members"].as_array().cloned().unwrap_or_default();
        // A member has no name until it has started.
        let is = |listed: &Value, member: &EtcdMember| {
            listed["peerURLs"][0] == peer_url(&self.hosts, member)
                && listed["name"].as_str().is_none_or(|name| name == name_of(member))
        };
        for stale in listed.iter().filter(|listed| !wanted.members().any(|member| is(listed, member))) {
            call("remove", json!({ "ID": stale["ID"] })).await?;
        }
        for member in wanted.members() {
            match (listed.iter().find(|listed| is(listed, member)), wanted.learner == Some(*member)) {
                (None, true) => {
                    _ = call("add", json!({ "peerURLs": [peer_url(&self.hosts, member)], "isLearner": true }))
                        .await?
                }
                (None, false) => return Err("a voter is not listed".into()),
                (Some(it), false) if it["isLearner"] == true => {
                    _ = call("promote", json!({ "ID": it["ID"] })).await?
                }
                (Some(_), _) => {}
            }
        }
        tracing::info!(?wanted, "etcd has new members");
        Ok(())
    }

    fn endpoint(&self, cluster: &EtcdCluster, turn: usize) -> String {
        match cluster.voters.first().filter(|_| self.site.is_empty()) {
            Some(member) => url(&self.hosts, member, member.ports.client),
            None => self.site[turn % self.site.len()].clone(),
        }
    }

    async fn call(&self, endpoint: &str, method: &str, request: Value) -> Answer<Value> {
        let scheme = if endpoint.contains("://") { "" } else { "http://" };
        let url = format!("{scheme}{}/v3/{method}", endpoint.trim_end_matches('/'));
        let answer: Value = self.http.post(url).json(&request).send().await?.json().await?;
        if answer["header"].is_object() {
            Ok(answer)
        } else {
            Err(answer["message"].as_str().unwrap_or("it is no etcd").into())
        }
    }
}
