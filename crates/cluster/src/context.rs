//! The state that a host's async tasks share, and the events that they send to the protocol's thread.

use std::collections::BTreeSet;
use std::panic::AssertUnwindSafe;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};

use futures_util::FutureExt;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use warpsim_catalog::EpochId;
use warpsim_recovery::{Announcement, Config, Failure, HostId, Input, Note, Plan, Roster, timeouts};
use warpsim_runtime::{Progress, Simulation, WorkerStats};
use warpsim_store::{SharedStore, Store};
use warpsim_transport::{Hosts, KeptLinks, Network};

use crate::buffers::Buffers;
use crate::ending::keepers::Keepers;
use crate::ending::outcome::{HostResult, Outcome};
use crate::recent_reads::RecentReads;
use crate::remembered::MemoryFile;
use crate::{Edits, Error, FolderLock, Publication, Settings};

/// Something for the user to see.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StatusEvent {
    /// The sender's role. A launcher gets the same news from many hosts, and shows only the leader's.
    pub source: Source,
    /// What it says.
    pub status: Status,
}

/// The role of the host that sends a [`StatusEvent`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    /// It leads most of the hosts.
    Leader,
    /// It leads half of them or fewer.
    MinorityLeader,
    /// It repeats its leader.
    Follower,
}

/// The contents of a [`StatusEvent`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Status {
    /// From the recovery protocol.
    Announcement(Announcement),
    /// From the workers.
    Progress(Progress),
    /// This host has left its epoch, and the run goes on.
    EpochOver,
    /// The others are taking this host's work and files over.
    HandingOver,
    /// This host's folder is to remember this of a store or an etcd, and so is its launcher's.
    Remember(Note),
    /// This host's incarnation and its processor time, for a launcher, since no other host may outlive it.
    Used(u64, std::time::Duration),
    /// The roster that this host goes by, for a launcher that may have an earlier one.
    Roster(Hosts, Edits),
    /// The files of a run that is over, for a launcher that can't see this host's disk.
    Files(Publication),
}

/// Fails if the run's folder has become another run's, as it may if it is removed while a host lives on.
pub type ConfirmClaim = dyn Fn() -> Result<(), Error> + Send + Sync;

/// What wakes the protocol's thread.
pub(crate) enum Event {
    Input(Input),
    HostResult(EpochId, HostId, Box<HostResult>),
    /// All that is needed to publish has been collected.
    Collected(EpochId, Outcome),
    /// The writing of that outcome is overdue.
    PublishingHangs(Failure),
    /// The run is over in this host's folder, whose files have been changed since.
    OverAndChanged,
    Show(Status),
    Fatal(Error),
    /// Likewise, but the host may first [hand over](crate::storage::full_disk).
    DiskIsFull(Error),
}

/// How this host's requests to the shared store have fared.
#[derive(Default)]
pub(crate) struct StoreHealth {
    pub has_ever_worked: AtomicBool,
    /// Set by any request that fails, and cleared by the disk's probe.
    pub is_failing: AtomicBool,
    /// The size of the pieces that it has put there, and whether its disk lacks a spare of any.
    pub spare_bytes: tokio::sync::OnceCell<AtomicU64>,
    pub lacks_spares: AtomicBool,
}

/// What the epochs, and the task that reads this host's files again, tell each other.
#[derive(Default)]
pub(crate) struct Scrub {
    /// The latest plan that this host has had a part in.
    pub plan: watch::Sender<Option<Arc<Plan>>>,
    pub is_past_head_start: watch::Sender<bool>,
    /// Tells the epoch of a file that could not be mended.
    pub has_passed_over: tokio::sync::Notify,
}

pub(crate) struct Context {
    pub me: HostId,
    pub config: Config,
    /// The latest, where `config` has the one that this host started with.
    pub roster: watch::Sender<Arc<Roster>>,
    pub settings: Settings,
    pub simulation: Arc<dyn Simulation>,
    pub confirm_claim: Arc<ConfirmClaim>,
    /// Whether another host or a launcher may have another folder, and so need a copy of the run's files.
    pub hands_on_files: bool,
    pub has_launcher: bool,
    pub folder_lock: Arc<FolderLock>,
    pub disk: Store,
    pub memory: MemoryFile,
    /// This run's part of the shared store, and all runs' parts.
    pub shared: Option<Store>,
    pub all_runs: Option<SharedStore>,
    pub store_health: StoreHealth,
    /// See [`Node::crowding`](warpsim_recovery::Node::crowding).
    pub crowding: AtomicU32,
    /// How often the wait for a file from a host that sits out has doubled.
    pub outsiders_doublings: AtomicU32,
    pub buffers: Buffers,
    pub scrub: Scrub,
    /// A lone host has none.
    pub network: Option<Arc<Network>>,
    pub event_links: Arc<KeptLinks>,
    /// The hosts that could not be reached when a file was last wanted from them.
    pub unreachable_holders: Mutex<BTreeSet<HostId>>,
    pub recent_reads: RecentReads,
    pub keepers: Keepers,
    /// What this host's workers did in the epochs that are over.
    pub earlier_stats: Mutex<WorkerStats>,
    pub events: mpsc::Sender<Event>,
}

impl Context {
    pub fn raise(&self, event: Event) {
        // Sending fails only when the host is shutting down.
        _ = self.events.send(event);
    }

    pub fn tell(&self, input: Input) {
        self.raise(Event::Input(match input {
            Input::Failed(epoch, failure) => Input::Failed(epoch, named(failure)),
            input => input,
        }));
    }

    pub fn notice(&self, text: impl ToString) {
        self.raise(Event::Show(Status::Announcement(Announcement::Notice(text.to_string()))));
    }

    /// Waits for a task. If that takes seconds, it tells the user what the run is waiting for.
    pub async fn say_if_slow<T>(&self, what: String, task: impl Future<Output = T>) -> T {
        let mut task = std::pin::pin!(task);
        if let Ok(done) = tokio::time::timeout(timeouts::WAIT_NOTICE, &mut task).await {
            return done;
        }
        self.notice(format!("waiting for {what}"));
        task.await
    }

    /// Stops this host, so that the others go on without it. Returns the failure to end its epoch with.
    pub fn fail(&self, why: impl ToString) -> Failure {
        self.raise(Event::Fatal(Error::other(why.to_string())));
        Failure::Transient(why.to_string())
    }

    /// Whether this host may go on writing in its folder. If not, it is stopped.
    pub async fn keeps_folder(&self) -> bool {
        let folder_lock = self.folder_lock.clone();
        offload(move || folder_lock.confirm())
            .await
            .map_err(|lost| self.raise(Event::Fatal(Error::of_lost_folder(lost))))
            .is_ok()
    }

    pub fn unreachable_holders(&self) -> MutexGuard<'_, BTreeSet<HostId>> {
        self.unreachable_holders.lock().expect("nothing panics while it is locked")
    }

    /// A write that fails stops this host, unless its folder was merely wiped under it.
    pub fn check_write(&self, written: Result<(), warpsim_store::Error>) -> Result<(), Failure> {
        written.map_err(|error| match error {
            warpsim_store::Error::Missing(_) => Failure::Transient(error.to_string()),
            warpsim_store::Error::Full(_) => {
                self.raise(Event::DiskIsFull(Error::other(error.to_string())));
                Failure::Transient(error.to_string())
            }
            _ => self.fail(error),
        })
    }

    /// Starts a task that the protocol waits for. If it panics the host stops, rather than wait on.
    pub fn spawn(self: &Arc<Self>, task: impl Future<Output = ()> + Send + 'static) -> JoinHandle<()> {
        let context = self.clone();
        let on_panic = move |_| drop(context.fail("a host's task has panicked"));
        tokio::spawn(AssertUnwindSafe(task).catch_unwind().map(|finished| finished.unwrap_or_else(on_panic)))
    }

    /// The settings, with the latest roster, and what the latest plan has found out about which hosts share a machine.
    pub fn current_config(&self) -> Config {
        let mut config = self.config.clone();
        config.adopt(self.roster.borrow().clone());
        for member in self.scrub.plan.borrow().iter().flat_map(|plan| &plan.members) {
            let known = *config.locations.entry(member.host).or_insert(member.location);
            if known.machine != member.location.machine
                && config.locations.contains_key(&member.location.machine)
            {
                config.join_machines([member.host, member.location.machine]);
            }
        }
        config
    }

    pub fn network(&self) -> &Arc<Network> {
        self.network.as_ref().expect("a plan names other hosts only in a cluster")
    }
}

/// A failure for another process, which does not know the path of a folder that this one holds open.
pub(crate) fn named(mut failure: Failure) -> Failure {
    use Failure::{Crashed, Disconnected, Fatal, Hung, Killed, Runaway, Transient, Unreachable, Unshared};
    match &mut failure {
        Transient(why) | Killed(why) | Crashed(why) | Runaway { why, .. } | Fatal(why) | Hung(.., why) => {
            *why = warpsim_store::held::named(why)
        }
        Disconnected(_) | Unreachable(_) | Unshared(_) | Failure::FastPath(_) => {}
    }
    failure
}

/// Runs work that blocks, off the threads that carry frames.
pub(crate) async fn offload<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        Err(Err(_shutting_down)) => std::future::pending().await,
    }
}
