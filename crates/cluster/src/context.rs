//! What a host's tasks share, and how they report back.

use std::panic::AssertUnwindSafe;
use std::sync::{Arc, mpsc};

use futures_util::FutureExt;
use tokio::task::JoinHandle;
use warpsim_model::Segment;
use warpsim_recovery::{Announcement, HostId, Input, Round};
use warpsim_rows::Sorter;
use warpsim_runtime::Simulation;
use warpsim_store::Store;
use warpsim_transport::{DialError, Network, PendingLinks};

use crate::career::Career;
use crate::harvest::Harvest;
use crate::{Error, Item, Settings};

/// What wakes the protocol's thread.
pub(crate) enum Event {
    Input(Input),
    Undeliverable(HostId, DialError),
    Harvest(Round, HostId, Box<Harvest>),
    /// All the rows of the run that this epoch has ended.
    Gathered(Round, Sorter),
    Show(Item),
    Fatal(Error),
}

pub(crate) struct Context {
    pub me: HostId,
    pub settings: Settings,
    pub simulation: Arc<dyn Simulation>,
    pub layout: Arc<[Segment]>,
    pub disk: Store,
    pub shared: Option<Store>,
    /// A lone host has none.
    pub network: Option<Arc<Network>>,
    pub pending_links: Arc<PendingLinks>,
    pub career: Career,
    pub events: mpsc::Sender<Event>,
}

impl Context {
    pub fn raise(&self, event: Event) {
        // It fails only once the host is on its way out.
        _ = self.events.send(event);
    }

    /// Starts a task that the protocol waits for. If it panics the host stops, rather than wait on.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) -> JoinHandle<()> {
        let events = self.events.clone();
        tokio::spawn(AssertUnwindSafe(task).catch_unwind().map(move |finished| {
            if finished.is_err() {
                _ = events.send(Event::Fatal(Error::other("a host's task has panicked")));
            }
        }))
    }

    pub fn tell(&self, input: Input) {
        self.raise(Event::Input(input));
    }

    pub fn notice(&self, text: impl ToString) {
        self.raise(Event::Show(Item::Announcement(Announcement::Notice(text.to_string()))));
    }

    pub fn network(&self) -> &Arc<Network> {
        self.network.as_ref().expect("a plan names other hosts only in a cluster")
    }

    /// Returns whether a write went well. If not, the host stops, so that the others go on without
    /// it, unless its folder was merely wiped under it.
    pub fn check_write(&self, written: Result<(), warpsim_store::Error>) -> Result<(), String> {
        written.map_err(|error| {
            if !matches!(error, warpsim_store::Error::Missing(_)) {
                self.raise(Event::Fatal(Error::other(&error)));
            }
            error.to_string()
        })
    }
}

/// Runs work that blocks, off the threads that carry frames.
pub(crate) async fn offload<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        Err(Err(_shutting_down)) => std::future::pending().await,
    }
}
