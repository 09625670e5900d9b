//! The client of the site's etcd. A run has one key there, whose value is its [`RunState`] in JSON.

mod api;
mod grpc;
mod site;
mod tls;

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use api::{Range, Transaction};
use grpc::{Answer, Connection};
use site::Site;
use warpsim_recovery::{Proposal, RunState, timeouts};

use crate::shared_ids::last_commits;
use crate::storage::shared_store::run_key;
use crate::{ETCD_REFUSAL, Error, Settings, build_hash};
use warpsim_model::Time;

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

/// A proposal takes so many at most: to log in, to read, to write, and to read the other names.
const CALLS: u32 = 4;
/// A member that takes longer than this to let a host in and answer it is not merely slow.
const SLOWEST: Duration = Duration::from_secs(10);

pub(crate) struct Etcd {
    key: String,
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
        if let Proposal::Commit(.., former_ids) = &mut proposal {
            former_ids.retain(|_| !self.has_run_name);
        }
        let mut state = self.compare_and_swap(&proposal).await?;
        if matches!(proposal, Proposal::Read | Proposal::StartEpoch(..)) && state.number > 0 {
            state.under_other_names = self.last_commit_elsewhere(&state).await?;
        }
        Ok(state)
    }

    async fn last_commit_elsewhere(&self, own: &RunState) -> Answer<Time> {
        let build = &self.key.as_bytes()[self.key.rfind('/').unwrap_or(0)..];
        let entries = self.connect().await?.call(Range::under(&self.folder)).await?.entries;
        let others =
            entries.iter().filter(|entry| entry.key.ends_with(build) && entry.key != self.key.as_bytes());
        let ids = |state: &RunState| state.former_ids.iter().copied().chain([state.run]).collect();
        let states = others.filter_map(|entry| serde_json::from_slice::<RunState>(&entry.value).ok());
        let names = states.map(|state| (ids(&state), state.commit.map_or(Time::ZERO, |it| it.time())));
        Ok(last_commits(&Vec::from_iter(names.chain([(ids(own), Time::ZERO)])))[&own.run])
    }

    async fn compare_and_swap(&self, proposal: &Proposal) -> Answer<RunState> {
        let (etcd, key, began) = (self.connect().await?, &self.key, Instant::now());
        let (current, revision) = match etcd.call(Range::one(key)).await?.entries.pop() {
            Some(entry) => {
                let state = serde_json::from_slice(&entry.value);
                (
                    state.map_err(|_| format!("{key} holds something that is not a run's state"))?,
                    entry.mod_revision,
                )
            }
            None => (RunState::default(), 0),
        };
        self.read_time.store(began.elapsed().min(SLOWEST).as_millis() as u64, Relaxed);
        let Some(next) = proposal.apply(&current) else { return Ok(current) };
        match etcd.call(Transaction::swap(key, revision, serde_json::to_vec(&next)?)).await?.succeeded {
            true => Ok(next),
            false => Err("another leader wrote at the same moment".into()),
        }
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
