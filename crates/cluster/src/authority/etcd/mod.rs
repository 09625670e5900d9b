//! The client of the site's etcd. A run has one key there, whose value is its [`RunState`] in JSON. That is the key of its first
//! name. Under any other it is found by its id, so a folder that is moved or copied keeps its commit and its lease.

mod api;
mod grpc;
mod names;
mod site;
mod tls;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use api::Range;
use grpc::{Answer, Connection};
use names::Value;
use site::Site;
use warpsim_catalog::RunId;
use warpsim_recovery::{Proposal, RunState, timeouts};

use crate::storage::shared_store::run_key;
use crate::{ETCD_REFUSAL, Error, Settings, build_hash};

/// What etcd and TLS say of credentials that they won't take, and what is then to be checked.
const REFUSALS: [(&str, &str); 8] = [
    ("invalid user ID or password", "ETCDCTL_USER and ETCDCTL_PASSWORD"),
    ("user name is empty", "ETCDCTL_USER"),
    ("etcdserver: permission denied", "that its user may read and write under /warpsim/"),
    ("UnsupportedCertVersion", "its certificate, which is of X.509 version 1, and so can't name a server"),
    ("invalid peer certificate", "ETCDCTL_CACERT and the names in --etcd"),
    ("alert: BadCertificate", "ETCDCTL_CERT and ETCDCTL_KEY"),
    ("alert: CertificateRequired", "ETCDCTL_CERT and ETCDCTL_KEY"),
    ("alert: UnknownCA", "ETCDCTL_CERT and ETCDCTL_KEY"),
];

/// A proposal takes so many at most: to log in, to read, to write, and to read the other names. Under a new name it takes two more.
const CALLS: u32 = 6;
/// A member that takes longer than this to let a host in and answer it is not merely slow.
const SLOWEST: Duration = Duration::from_secs(10);

pub(crate) struct Etcd {
    /// That of the run's present name.
    key: String,
    /// The ids that its disks remember, and the key in which this host last started an epoch.
    remembered: Mutex<(BTreeSet<RunId>, Option<String>)>,
    /// The scenario's keys are all under this.
    folder: String,
    /// Whether a `--run-name` makes it another run than the one that its disks remember.
    has_run_name: bool,
    site: Site,
    /// The last connection, unless a request has failed since: it may be dead, or its token may have expired.
    connection: Mutex<Option<Connection>>,
    /// Which of the members to ask. It moves on when a request fails.
    turn: AtomicUsize,
    /// How many milliseconds the last read took that was answered.
    read_time: Arc<AtomicU64>,
    began: Instant,
    has_worked: AtomicBool,
    /// How many requests in a row have been [refused](REFUSALS).
    refusals: AtomicUsize,
}

impl Etcd {
    pub fn new(settings: &Settings) -> Result<Self, Error> {
        Ok(Self {
            // Another build may have another model, whose commits are not this one's.
            key: format!("{}/{}", settings.etcd_key, build_hash().map_err(Error::other)?),
            folder: run_key(&settings.job, "").trim_end_matches('/').into(),
            remembered: Mutex::default(),
            has_run_name: settings.has_run_name,
            site: Site::new(&settings.etcd)?,
            connection: Mutex::default(),
            turn: AtomicUsize::new(0),
            read_time: Arc::default(),
            began: Instant::now(),
            has_worked: AtomicBool::new(false),
            refusals: AtomicUsize::new(0),
        })
    }

    /// Takes note of ids that the run's disks remember.
    pub fn remember(&self, ids: &BTreeSet<RunId>) {
        self.remembered().0.extend(ids.iter().filter(|_| !self.has_run_name));
    }

    fn remembered(&self) -> MutexGuard<'_, (BTreeSet<RunId>, Option<String>)> {
        self.remembered.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Takes note of an answer. It fails once every member has refused a host that has just started and has never been let in.
    /// Later on, the site may only be changing its certificates or passwords.
    pub fn check_access(&self, answer: &Result<RunState, String>) -> Result<(), Error> {
        let is_new =
            !self.has_worked.fetch_or(answer.is_ok(), Relaxed) && self.began.elapsed() < timeouts::GIVE_UP;
        let why = answer.as_ref().err().map_or("", String::as_str);
        match REFUSALS.iter().find(|(words, _)| is_new && why.contains(words)) {
            Some((_, what)) if self.refusals.fetch_add(1, Relaxed) >= self.site.urls.len() => {
                return Err(Error::BadInput(format!("{ETCD_REFUSAL} {what}: {why}")));
            }
            Some(_) => {}
            None => self.refusals.store(0, Relaxed),
        }
        Ok(())
    }

    /// Applies the proposal within the time limit, beyond what etcd is known to take.
    /// Returns the state that etcd holds then, or the root cause of the failure.
    pub async fn propose(&self, proposal: &Proposal, limit: Duration) -> Result<RunState, String> {
        let limit = limit + CALLS * Duration::from_millis(self.read_time.load(Relaxed));
        let answer = tokio::time::timeout(limit, self.answer(proposal)).await;
        if answer.is_err() {
            self.time_a_read();
        }
        answer.unwrap_or_else(|_| Err("it timed out".into())).map_err(|error| {
            let first: &(dyn std::error::Error + 'static) = &*error;
            let why = std::iter::successors(Some(first), |error| error.source()).last().unwrap_or(first);
            tracing::info!("a request to etcd failed: {why}");
            *self.last_connection() = None;
            self.turn.fetch_add(1, Relaxed);
            why.to_string()
        })
    }

    /// Finds out in the background whether the member that has just timed out is only slow.
    fn time_a_read(&self) {
        let (http, url, login) = (self.site.http(), self.url().to_owned(), self.site.login.clone());
        let (key, read_time, began) = (self.key.clone(), self.read_time.clone(), Instant::now());
        tokio::spawn(tokio::time::timeout(SLOWEST, async move {
            Connection::open(http, &url, login).await?.call(Range::one(&key)).await?;
            read_time.store(began.elapsed().min(SLOWEST).as_millis() as u64, Relaxed);
            Answer::Ok(())
        }));
    }

    fn url(&self) -> &str {
        &self.site.urls[self.turn.load(Relaxed) % self.site.urls.len()]
    }

    /// A start also reads the run's other names.
    async fn answer(&self, proposal: &Proposal) -> Answer<RunState> {
        let mut proposal = proposal.clone();
        match &mut proposal {
            Proposal::StartEpoch(.., ids) => self.remember(ids),
            Proposal::Commit(.., former_ids) => former_ids.retain(|_| !self.has_run_name),
            Proposal::Read | Proposal::Renew(..) => {}
        }
        let is_start = matches!(proposal, Proposal::Read | Proposal::StartEpoch(..));
        let (ids, home) = self.remembered().clone();
        let home = home.filter(|_| !is_start);
        let (etcd, began) = (self.connect().await?, Instant::now());
        let mut value = Value::read(&etcd, home.as_ref().unwrap_or(&self.key)).await?;
        self.read_time.store(began.elapsed().min(SLOWEST).as_millis() as u64, Relaxed);
        if home.is_none() {
            value = value.follow(&etcd, &self.folder, ids, !matches!(proposal, Proposal::Read)).await?;
        }
        if let Proposal::StartEpoch(..) = proposal {
            self.remembered().1 = Some(value.key.clone());
        }
        if let Some(next) = proposal.apply(&value.state) {
            value.replace(&etcd, next).await?;
        }
        if is_start && value.state.number > 0 {
            value.state.under_other_names = value.last_commit_elsewhere(&etcd, &self.folder).await?;
        }
        Ok(value.state)
    }

    async fn connect(&self) -> Answer<Connection> {
        let url = self.url();
        if let Some(open) = self.last_connection().clone().filter(|open| open.url == url) {
            return Ok(open);
        }
        let connection = Connection::open(self.site.http(), url, self.site.login.clone()).await?;
        Ok(self.last_connection().insert(connection).clone())
    }

    fn last_connection(&self) -> MutexGuard<'_, Option<Connection>> {
        self.connection.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
