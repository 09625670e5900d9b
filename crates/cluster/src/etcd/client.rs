//! The three calls that warpsim makes, through the JSON gateway that etcd has had since 3.4.
//!
//! ```text
//! /warpsim/<run>/state            the epoch, its leader and members, and the last commit
//! /warpsim/<run>/commits/<time>   every commit
//! ```

use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use reqwest::{Certificate, ClientBuilder, Identity};
use serde::Serialize;
use serde_json::{Value, json};
use warpsim_recovery::{Entry, Round, Verdict};
use warpsim_transport::Credentials;

use crate::Error;

/// How long etcd gets to take an entry, starting up and elections included. It doubles with each
/// failure in a row, or a slow disk would have one council after another founded in vain.
const PATIENCE: Duration = Duration::from_secs(4);
const RETRY_AFTER: Duration = Duration::from_millis(25);

type Failure = Box<dyn std::error::Error + Send + Sync>;

pub struct Client {
    http: reqwest::Client,
    /// Counts the members that were given up on, so that the one that answers is asked again.
    turn: AtomicUsize,
    failures: AtomicU32,
}

impl Client {
    pub fn for_council(credentials: &Credentials) -> Result<Self, Error> {
        Self::build(reqwest::Client::builder().tls_backend_preconfigured(credentials.tls().0))
    }

    /// Takes its certificates from the variables that `etcdctl` uses.
    pub fn for_site() -> Result<Self, Error> {
        let read = |variable: &str| {
            let unreadable = |error| Error::BadInput(format!("can't read the file in {variable}: {error}"));
            std::env::var_os(variable).map(std::fs::read).transpose().map_err(unreadable)
        };
        let invalid = |error| Error::BadInput(format!("ETCDCTL_CACERT, _CERT or _KEY is not valid: {error}"));
        let mut builder = reqwest::Client::builder();
        if let Some(authority) = read("ETCDCTL_CACERT")? {
            builder = builder.tls_certs_only(Certificate::from_pem_bundle(&authority).map_err(invalid)?);
        }
        if let Some((certificate, key)) = read("ETCDCTL_CERT")?.zip(read("ETCDCTL_KEY")?) {
            builder =
                builder.identity(Identity::from_pem(&[certificate, key].join(&b'\n')).map_err(invalid)?);
        }
        Self::build(builder)
    }

    fn build(builder: ClientBuilder) -> Result<Self, Error> {
        let http = builder.no_proxy().build().map_err(Error::other)?;
        Ok(Self { http, turn: AtomicUsize::new(0), failures: AtomicU32::new(0) })
    }

    /// Asks one member after another, until one answers or patience runs out.
    pub async fn register(&self, urls: &[String], entry: &Entry) -> Verdict {
        let (began, patience) = (Instant::now(), PATIENCE * (1 << self.failures.load(Relaxed).min(3)));
        loop {
            let url = &urls[self.turn.load(Relaxed) % urls.len()];
            let why = match tokio::time::timeout(patience / 4, self.swap(url, entry)).await {
                Ok(Ok(verdict)) => {
                    self.failures.store(0, Relaxed);
                    return verdict;
                }
                Ok(Err(error)) => root_cause(&*error).to_string(),
                Err(elapsed) => elapsed.to_string(),
            };
            self.turn.fetch_add(1, Relaxed);
            if began.elapsed() > patience {
                self.failures.fetch_add(1, Relaxed);
                return Verdict::Unavailable(format!("{url}: {why}"));
            }
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }

    /// Replaces the run's state, provided that it has not changed since it was read.
    async fn swap(&self, url: &str, entry: &Entry) -> Result<Verdict, Failure> {
        let state = key(entry.run, "/state");
        let found = self.call(url, "range", json!({ "key": state })).await?;
        let current = &found["kvs"][0];
        if let Some(value) = current["value"].as_str() {
            let current: Entry = serde_json::from_slice(&BASE64.decode(value)?)?;
            if !entry.may_follow(&current) {
                return Ok(Verdict::Superseded(current));
            }
        }
        let listed = entry
            .commit
            .as_ref()
            .map(|commit| put(key(entry.run, &format!("/commits/{:020}", commit.time().0)), &commit));
        let revision = current["mod_revision"].as_str().unwrap_or("0");
        let transaction = json!({
            "compare": [{ "key": state, "target": "MOD", "result": "EQUAL", "mod_revision": revision }],
            "success": Vec::from_iter([put(state.clone(), entry)].into_iter().chain(listed)),
        });
        match self.call(url, "txn", transaction).await?["succeeded"] {
            Value::Bool(true) => Ok(Verdict::Accepted),
            _ => Err("another leader wrote at the same moment".into()),
        }
    }

    /// Removes all of a run's keys, if it can.
    pub async fn forget(&self, urls: &[String], run: Round) {
        if let Some(turn) = self.turn.load(Relaxed).checked_rem(urls.len()) {
            // '0' is the character after '/'.
            _ = self
                .call(&urls[turn], "deleterange", json!({ "key": key(run, "/"), "range_end": key(run, "0") }))
                .await;
        }
    }

    async fn call(&self, url: &str, method: &str, request: Value) -> Result<Value, Failure> {
        let scheme = if url.contains("://") { "" } else { "http://" };
        let url = format!("{scheme}{}/v3/kv/{method}", url.trim_end_matches('/'));
        Ok(self.http.post(url).json(&request).send().await?.error_for_status()?.json().await?)
    }
}

/// The outer errors of an HTTP client say only that a request failed.
fn root_cause<'e>(error: &'e (dyn std::error::Error + 'static)) -> &'e dyn std::error::Error {
    error.source().map_or(error, root_cause)
}

fn key(run: Round, rest: &str) -> String {
    BASE64.encode(format!("/warpsim/{:016x}{rest}", run.0))
}

fn put(key: String, value: &impl Serialize) -> Value {
    let value = BASE64.encode(serde_json::to_vec(value).expect("all keys are strings"));
    json!({ "request_put": { "key": key, "value": value } })
}
