//! The launcher's copy of the checkpoint that a run has stopped at, and which files of it are still to come.

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::fs;
use std::path::{Path, PathBuf};

use serde_bytes::ByteBuf;
use warpsim_catalog::{CheckpointId, Commit};
use warpsim_cluster::{Folder, saved_name, write_atomically};
use warpsim_recovery::HostId;
use warpsim_runtime::Job;
use warpsim_store::{DataFile, FileId, Store, own};

use super::holdings::Holdings;
use super::protocol::HostConfig;
use crate::records::Stores;
use crate::{directory, display};

/// Lists the machines that had the checkpoint.
const MACHINES: &str = "machines";
type Outcome<T> = Result<T, Box<dyn Error>>;

pub(super) struct Gathering {
    out: PathBuf,
    job: Job,
    folder: PathBuf,
    state: State,
    /// A run with a store gathers nothing, but may have gained that since its last stop.
    has_store: bool,
    /// What each host has offered, and not failed to send.
    pub offers: BTreeMap<HostId, Holdings>,
    pub has_new_offers: bool,
}

enum State {
    /// The folder may have what an earlier launch gathered.
    Inherited,
    Empty,
    Receiving(Box<Receipt>),
    Over,
}

struct Receipt {
    store: Stores,
    commit: Commit,
    /// The files that are on their way, and from whom.
    asked: BTreeMap<FileId, HostId>,
    received: BTreeSet<FileId>,
}

impl Gathering {
    /// There is none for hosts that share the launcher's machine.
    pub fn new(out: &Path, config: &HostConfig) -> Option<Self> {
        let (job, has_store) = (&config.settings.job, config.settings.store.is_some());
        (!config.is_local).then(|| Self {
            out: out.into(),
            job: job.clone(),
            folder: folder_in(out, job),
            state: State::Inherited,
            has_store,
            offers: BTreeMap::new(),
            has_new_offers: false,
        })
    }

    /// What an earlier launch has gathered, and whether any machine that had it is missing from these.
    pub fn inherited(&self, machines: &BTreeSet<&str>) -> Option<(Holdings, bool)> {
        let former = own::read_to_string(&self.folder.join(MACHINES)).ok()?;
        let store = Stores::in_folder(&self.folder).ok()?;
        let holdings = Holdings::of(&store, store.last_commit().ok()??).ok()?;
        Some((holdings, former.lines().any(|name| !machines.contains(name))))
    }

    pub fn read(&self, id: FileId) -> Option<ByteBuf> {
        let store = matches!(self.state, State::Inherited).then(|| Stores::in_folder(&self.folder))?.ok()?;
        Some(store.get(id).ok()?.bytes().to_vec().into())
    }

    /// Removes what an earlier launch has gathered, now that the run is past it.
    pub fn note_progress(&mut self) {
        if let State::Inherited = self.state {
            self.clear(State::Empty);
        }
    }

    fn clear(&mut self, next: State) {
        self.state = next;
        _ = fs::remove_dir_all(&self.folder);
    }

    /// The files to ask each host for, of those that nobody has sent or is sending.
    pub fn choose(&mut self, checkpoint: CheckpointId) -> Outcome<BTreeMap<HostId, Vec<FileId>>> {
        self.offers.retain(|_, offer| offer.commit.time() >= checkpoint.time);
        let mut wanted = BTreeMap::<_, Vec<_>>::new();
        let Some(commit) = self.offers.values().next().map(|offer| offer.commit.clone()) else {
            return Ok(wanted);
        };
        self.note_progress();
        if let State::Empty = self.state {
            let here = Holdings::of(
                &Stores::of_run(&self.out, &self.job, None).map_err(|why| why.to_string())?,
                commit.checkpoint,
            );
            self.state = if here.is_ok_and(|here| is_whole(&commit, &here.files)) {
                State::Over
            } else {
                let (asked, received) = Default::default();
                let store = Stores::in_folder(&self.folder).map_err(|why| why.to_string())?;
                State::Receiving(Box::new(Receipt { store, commit, asked, received }))
            };
        }
        if let State::Receiving(receipt) = &mut self.state {
            receipt.asked.retain(|_, host| self.offers.contains_key(host));
            for (&host, offer) in
                self.offers.iter().filter(|(_, it)| it.commit.checkpoint == receipt.commit.checkpoint)
            {
                for &id in offer.files.difference(&receipt.received) {
                    receipt.asked.entry(id).or_insert_with(|| {
                        wanted.entry(host).or_default().push(id);
                        host
                    });
                }
            }
        }
        Ok(wanted)
    }

    pub fn add<'m>(&mut self, file: &DataFile, machines: impl Fn() -> BTreeSet<&'m str>) -> Outcome<()> {
        let State::Receiving(receipt) = &mut self.state else { return Ok(()) };
        receipt.store.put(file)?;
        receipt.asked.remove(&file.id());
        receipt.received.insert(file.id());
        if receipt.asked.is_empty() && is_whole(&receipt.commit, &receipt.received) {
            receipt.store.record(&receipt.commit)?;
            write_atomically(&self.folder, MACHINES, Vec::from_iter(machines()).join("\n").as_bytes())?;
            self.state = State::Over;
        }
        Ok(())
    }

    pub fn note_unreadable(&mut self, host: HostId, id: FileId) {
        self.offers.entry(host).and_modify(|offer| _ = offer.files.remove(&id));
        if let State::Receiving(receipt) = &mut self.state {
            receipt.asked.remove(&id);
        }
        self.has_new_offers = true;
    }

    pub fn give_up(&mut self, why: impl std::fmt::Display) {
        self.clear(State::Over);
        display::warn(&format!(
            "the last checkpoint was not copied here ({why}), so the run can resume only on its present machines"
        ));
    }

    pub fn is_over(&self) -> bool {
        self.has_store || matches!(self.state, State::Over)
    }
}

fn folder_in(out: &Path, job: &Job) -> PathBuf {
    directory::of_launcher(out).join(saved_name(job)).join("gathered")
}

/// Gives a run on this machine alone what a launcher has gathered here. If that fails, it is only computed again.
pub(crate) fn link_gathered_checkpoint(out: &Path, job: &Job) {
    let folder = folder_in(out, job);
    if own::read(&folder.join(MACHINES)).is_ok()
        && own::require(&folder, 1).is_ok()
        && let Ok(host) = Folder::make(out, HostId(0))
    {
        _ = Store::link_files(&folder, &host.join(saved_name(job)));
    }
}

fn is_whole(commit: &Commit, files: &BTreeSet<FileId>) -> bool {
    let pieces = commit.rows.iter().flat_map(|pieces| pieces.ids()).count();
    matches!(files.first(), Some(FileId::Checkpoint(first)) if first.of as usize + pieces == files.len())
}
