//! What a host's disk says of the run's past, beside that host's own checkpoints: the run's id and its authority, and the last
//! commit in any other folder.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;
use std::{io, thread};

use serde::{Deserialize, Serialize};
use serde_json::Value;
use warpsim_catalog::RunId;
use warpsim_files as fs;
use warpsim_model::Time;
use warpsim_recovery::{Config, Memory, Note};
use warpsim_runtime::Simulation;
use warpsim_store::{Store, own, unless_absent};

use crate::run_folder::folder::is_copy;
use crate::{Error, Folder, LauncherId, Place, Settings, saved_name, write_atomically};

pub(crate) const FILE: &str = "authority.json";
/// The pauses between the tries to read.
const PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(1)];

/// One host's `authority.json`.
pub(crate) struct MemoryFile {
    folder: PathBuf,
    contents: Mutex<Contents>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Contents {
    /// The name under which the run keeps its checkpoints.
    job: String,
    memory: Memory,
}

/// The contents stay unparsed, since another build's may have other fields.
#[derive(Serialize, Deserialize)]
struct Checked {
    contents: Value,
    checksum: String,
}

fn checksum_of(contents: &Value) -> String {
    blake3::hash(contents.to_string().as_bytes()).to_string()
}

impl Contents {
    /// A file that is damaged, or stays unreadable, is named and counts as an empty disk's. So does another job's.
    fn read(folder: &Path, job: &str, notify: impl Fn(String)) -> Self {
        let file = folder.join(FILE);
        let check = |bytes: Vec<u8>| {
            let checked = serde_json::from_slice(&bytes).ok();
            let intact = checked.filter(|Checked { contents, checksum }| checksum_of(contents) == *checksum);
            intact.ok_or("is damaged: it does not match its checksum".to_owned())
        };
        let bytes =
            persist(|| unless_absent(own::read(&file))).map_err(|error| format!("can't be read: {error}"));
        let checked = bytes.and_then(|bytes| bytes.map(check).transpose());
        let checked =
            checked.inspect_err(|why| notify(format!("{} {why}; it is passed over", file.display())));
        let found = checked.ok().flatten().and_then(|checked| Self::deserialize(checked.contents).ok());
        found.filter(|found| found.job == job).unwrap_or(Self { job: job.into(), ..Self::default() })
    }

    fn write(&self, folder: &Path) -> io::Result<()> {
        fs::create_dir_all(folder)?;
        let contents = serde_json::to_value(self)?;
        let checked = Checked { checksum: checksum_of(&contents), contents };
        write_atomically(folder, FILE, &serde_json::to_vec(&checked)?)
    }
}

/// Tries a few times, since what a failed read hides may be the only record of a commit.
fn persist<T>(read: impl Fn() -> io::Result<T>) -> io::Result<T> {
    PAUSES.iter().fold(read(), |last, &pause| {
        last.or_else(|_| {
            thread::sleep(pause);
            read()
        })
    })
}

/// The last commit of the job that is recorded in a host's or a launcher's folder.
pub fn last_recorded(folder: &Path, job: &str) -> Result<Time, Error> {
    let store = folder.join(job);
    persist(|| Store::last_recorded(&store))
        .map_err(|error| Error::Other(format!("can't list {}: {error}", store.display())))
}

/// What a host's folder remembers of the job's runs.
pub fn remembered_in(folder: &Path, job: &str) -> Memory {
    marked_if_copied(Contents::read(folder, job, drop).memory, folder)
}

/// Marks what a host's folder remembers, if that is a copy which no host has used yet.
fn marked_if_copied(mut memory: Memory, folder: &Path) -> Memory {
    if is_copy(folder) {
        memory.forget_machines();
    }
    memory
}

/// Has a folder remember that it came as a copy, since nothing else shows that once a host has taken it over.
pub(crate) fn note_copied(folder: &Path, job: &str) -> io::Result<()> {
    let mut contents = Contents::read(folder, job, drop);
    contents.memory.forget_machines();
    if contents.memory.is_empty() { Ok(()) } else { contents.write(folder) }
}

/// What a launcher's folder remembers of the run's authority, as a host's does. That may be the folder itself, which a copy of it
/// then lacks like any other start.
pub struct LaunchersMemory {
    folder: PathBuf,
    contents: Contents,
}

impl LaunchersMemory {
    /// Reads it.
    pub fn read(out: &Path, job: &str, notify: impl Fn(String)) -> Self {
        let folder = Folder::of_launcher(out);
        Self { contents: Contents::read(&folder, job, notify), folder }
    }

    /// What its hosts are to be told, since they may be new to the run.
    pub fn memory(&self) -> Memory {
        self.contents.memory.clone()
    }

    /// Syncs it before a commit, with what the hosts have `noted` since the last.
    pub fn update(&mut self, noted: &[Note]) -> io::Result<()> {
        let mut next = self.contents.clone();
        noted.iter().for_each(|&note| next.memory.note(note));
        next.memory.forget_machines();
        if next.memory != self.contents.memory {
            next.write(&self.folder)?;
            self.contents = next;
        }
        Ok(())
    }
}

/// Whether the run has had an authority that may have committed more than its folder here knows of.
/// These ids have been `found` in its store and its etcd.
pub fn may_lack_a_commit(
    settings: &Settings,
    simulation: &dyn Simulation,
    found: &BTreeSet<RunId>,
) -> Result<bool, Error> {
    Ok(recall_alone(settings, simulation)?.1.may_lack_a_commit(found))
}

/// Has the folder remember a sequential run's commit, with the ids that it has in its etcd and its store.
pub fn remember_commit(
    settings: &Settings,
    simulation: &dyn Simulation,
    [in_etcd, in_store]: [Option<RunId>; 2],
    time: Time,
) -> Result<(), Error> {
    let (file, config) = recall_alone(settings, simulation)?;
    let run = in_etcd
        .or(in_store)
        .or(config.memory.run_under(config.authority))
        .unwrap_or(RunId(warpsim_transport::random()));
    config
        .note_of_commit(run, in_store, time)
        .map_or(Ok(()), |note| file.remember(note))
        .map_err(Error::other)
}

/// What all folders of the run on this disk remember.
pub(crate) fn remembered_alone(settings: &Settings, simulation: &dyn Simulation) -> Result<Memory, Error> {
    Ok(recall_alone(settings, simulation)?.1.memory)
}

fn recall_alone(settings: &Settings, simulation: &dyn Simulation) -> Result<(MemoryFile, Config), Error> {
    let mut config = settings.config(&Place::alone(), simulation);
    MemoryFile::recall(&settings.out, &saved_name(&settings.job), &mut config, drop)
        .map(|file| (file, config))
}

impl MemoryFile {
    /// Reads every folder of the run on this disk, whichever host it was for, and tells `config` what they say.
    pub fn recall(
        out: &Path,
        job: &str,
        config: &mut Config,
        notify: impl Fn(String),
    ) -> Result<Self, Error> {
        // In this order, the record is no older than the id vouches for.
        let (launcher, announced) = (LauncherId::read(out), last_recorded(&Folder::of_launcher(out), job)?);
        config.launchers.extend(launcher.filter(|_| announced > Time::ZERO).map(|id| id.run));
        config.floor = config.floor.max(announced);
        config.memory.merge(&Contents::read(&Folder::of_launcher(out), job, &notify).memory);
        let folders = persist(|| Folder::all(out))
            .map_err(|error| Error::Other(format!("can't list {}: {error}", out.display())))?;
        let folder = Folder::of(out, config.me);
        let own = Contents::read(&folder, job, &notify);
        // One bad folder of a shared DIR must not stop every host. But with nothing else to go by, it may be this machine's own
        // under a former number, and the only one that knows the last commit.
        let may_pass_over = config.floor > Time::ZERO || own.memory.has(config.authority);
        for (host, folder) in folders {
            let mut memory = if host == config.me {
                own.memory.clone()
            } else {
                Contents::read(&folder, job, &notify).memory
            };
            match last_recorded(&folder, job) {
                Err(error) if host != config.me && may_pass_over => {
                    notify(format!("{error}; it is passed over"));
                    memory.forget_machines();
                }
                recorded => config.floor = config.floor.max(recorded?),
            }
            config.memory.merge(&marked_if_copied(memory, &folder));
        }
        config.floor = config.floor.max(config.memory.committed());
        Ok(Self { folder, contents: Mutex::new(own) })
    }

    /// Adds a note, and syncs it.
    pub fn remember(&self, note: Note) -> io::Result<()> {
        let mut contents = self.contents.lock().unwrap_or_else(PoisonError::into_inner);
        contents.memory.note(note);
        contents.write(&self.folder)
    }
}
