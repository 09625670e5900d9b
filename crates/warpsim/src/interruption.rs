//! A sequential run stops at a signal with a checkpoint, and the next goes on from there. It loads no other of its folder's, since a
//! reference must owe nothing to the parallel engine.

use std::collections::BTreeSet;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use signal_hook::consts::{SIGINT, SIGTERM, SIGUSR1};
use signal_hook::iterator::Signals;
use signal_hook::low_level::emulate_default_handler;
use tokio::runtime::Runtime;
use warpsim_catalog::{CheckpointId, Commit, RunId};
use warpsim_cluster::{ETCD_REFUSAL, Error, Folder, SequentialServices, Settings, saved_name, say_if_slow};
use warpsim_model::Time;
use warpsim_recovery::HostId;
use warpsim_rows::Sorter;
use warpsim_runtime::Replay;
use warpsim_store::Store;

use crate::failure::{Failure, While};
use crate::preemption::{LAST_COMMIT_TIMEOUT, StopSignal, StopSignals};
use crate::records::{self, Stores};
use crate::scenario::Scenario;
use crate::{console, directory, what_if};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const LOADING: &str = "loading the checkpoint";

/// From now on a signal is only noted. The run may never get to look, so it still ends the process: after a minute, at a second
/// Ctrl-C, or if the run is waiting for a file.
pub(crate) fn catch(noted: &StopSignals) -> Result<(), Failure> {
    let (mut signals, noted) =
        (Signals::new([SIGINT, SIGTERM, SIGUSR1]).while_("catching signals")?, noted.clone());
    let listen = move || {
        let Some(first) = signals.forever().next() else { return };
        let (began, was_waiting, mut received) =
            (Instant::now(), directory::is_waiting_for_a_file(), vec![first]);
        while !was_waiting
            && began.elapsed() < LAST_COMMIT_TIMEOUT
            && received.iter().filter(|&&signal| signal == SIGINT).count() < 2
        {
            let is_warning = received.iter().all(|&signal| signal == SIGUSR1);
            noted.record(if is_warning { StopSignal::Warning } else { StopSignal::Termination });
            thread::sleep(POLL_INTERVAL);
            received.extend(signals.pending());
        }
        _ = emulate_default_handler(first);
    };
    warpsim_runtime::start_thread(thread::Builder::new().stack_size(64 << 10), listen)
        .while_("catching signals")
}

/// Keeps a run's interruptions in its `--store` and its `--etcd` too. If those fail, it makes do with its folder.
pub(crate) struct Sharing {
    services: SequentialServices,
    runtime: Runtime,
    is_what_if: bool,
}

impl Sharing {
    pub fn new(services: SequentialServices, is_what_if: bool) -> Result<Self, Failure> {
        Ok(Self { services, runtime: records::runtime()?, is_what_if })
    }

    /// Gives the folder the store's latest, unless it has one as late. Returns the run's last commit, if that can be read.
    /// It fails only if the run's credentials or its bucket are refused.
    pub fn fetch(&self) -> Result<Option<Time>, Error> {
        let Settings { out, job, .. } = &self.services.settings;
        self.runtime.block_on(self.services.check_bucket(|text| console::warn(&text)))?;
        let list = |here: Stores| here.interruptions(self.is_what_if).ok().zip(here.whole_checkpoints().ok());
        let Some((noted, whole)) = Stores::of_run(out, job, None).ok().and_then(list) else {
            return Ok(None);
        };
        let latest = whole.iter().map(|(it, _)| it.checkpoint).filter(|it| noted.contains(it)).max();
        let _slow = say_if_slow("--store and --etcd to be read".into(), |text| console::warn(&text));
        let last = self.runtime.block_on(async {
            for (store, checkpoint) in self.services.interruptions(self.is_what_if).await? {
                if Some(checkpoint) < latest {
                    break;
                }
                let disk = self.disk()?;
                let mend = |from, to| SequentialServices::copy(from, to, checkpoint, self.is_what_if, true);
                let fetched = mend(&store, &disk).await;
                // Either copy may be the sound one.
                if Some(checkpoint) == latest {
                    _ = mend(&disk, &store).await;
                }
                match fetched {
                    Ok(()) => break,
                    Err(error) => console::warn(&format!("a checkpoint in --store is passed over: {error}")),
                }
            }
            Ok(self.services.last_commit().await?.0)
        });
        match last {
            Err(Error::BadInput(why)) if why.starts_with(ETCD_REFUSAL) => Err(Error::BadInput(why)),
            last => Ok(self.attempt("the run's last commit can't be read", async { last })),
        }
    }

    /// Gives the store a checkpoint of the folder's. Returns whether that is now the run's last commit, and has been [remembered](SequentialServices::commit).
    pub fn save(
        &self,
        checkpoint: CheckpointId,
        may_commit: bool,
        remember: impl FnOnce([Option<RunId>; 2]) -> Result<(), Error>,
    ) -> bool {
        let commit = async {
            let disk = self.disk()?;
            self.services.upload(&disk, checkpoint, self.is_what_if).await?;
            Ok(may_commit && self.services.commit(&disk, checkpoint, remember).await?)
        };
        self.attempt("the checkpoint is in --out, but is not committed", commit).unwrap_or(false)
    }

    pub fn run_ids(&self) -> BTreeSet<RunId> {
        self.attempt("the run's id can't be read", self.services.last_commit()).unwrap_or_default().1
    }

    fn disk(&self) -> Result<Store, Error> {
        let Settings { out, job, .. } = &self.services.settings;
        let folder = Folder::make(out, HostId(0))?.join(saved_name(job));
        Ok(Store::folder(&folder).map_err(Error::other)?.of_job(warpsim_cluster::job_mark(job)))
    }

    fn attempt<T>(&self, otherwise: &str, task: impl Future<Output = Result<T, Error>>) -> Option<T> {
        self.runtime.block_on(task).inspect_err(|error| console::warn(&format!("{otherwise}: {error}"))).ok()
    }
}

/// Where a signal stopped the last sequential run.
pub(crate) struct Interruption<'a> {
    pub commit: Commit,
    pub replay: Box<dyn Replay + 'a>,
    pub rows: Sorter,
}

impl<'a> Interruption<'a> {
    /// The latest that can be loaded.
    pub fn find(out: &Path, scenario: &'a Scenario, is_what_if: bool) -> Result<Option<Self>, Failure> {
        let folder = Folder::of(out, HostId(0)).join(saved_name(&scenario.job));
        if Stores::of_run(out, &scenario.job, None)?.interruptions(is_what_if).while_(LOADING)?.is_empty() {
            return Ok(None);
        }
        let stores = Stores::in_folder(&folder)?;
        let noted = stores.interruptions(is_what_if).while_(LOADING)?;
        let files = stores.listing().while_(LOADING)?.into_iter().rev();
        Ok(files.filter(|file| noted.contains(&file.checkpoint)).find_map(|file| {
            let warn = |failure: &Failure| {
                console::warn(&format!(
                    "The checkpoint at {} is passed over: {failure}",
                    file.checkpoint.time
                ))
            };
            Self::load(&stores, file.checkpoint, out, scenario).inspect_err(warn).ok()
        }))
    }

    fn load(
        stores: &Stores,
        checkpoint: CheckpointId,
        out: &Path,
        scenario: &'a Scenario,
    ) -> Result<Self, Failure> {
        let commit = stores.commit(checkpoint).while_(LOADING)?;
        let mut rows = Sorter::new(scenario.simulation.tables(), out).while_(LOADING)?;
        for piece in what_if::pieces_of(&commit) {
            rows.add_piece(stores.get(piece).while_(LOADING)?.rows().while_(LOADING)?).while_(LOADING)?;
        }
        let files: Vec<_> = stores.files_of(checkpoint).and_then(Iterator::collect).while_(LOADING)?;
        let replay =
            scenario.simulation.resume(&what_if::checkpoint_in(&files, checkpoint.time)?).while_(LOADING)?;
        Ok(Self { commit, replay, rows })
    }
}
