//! What a host's disk says of the run's past, beside that host's own checkpoints: which etcd the run has, which hosts
//! files it has had, and the last commit in any other folder.

use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;
use std::{fs, io, thread};

use serde::{Deserialize, Serialize};
use warpsim_model::Time;
use warpsim_recovery::{Config, EtcdCluster, EtcdMode, HostId, HostsFile, HostsFiles};
use warpsim_runtime::Simulation;
use warpsim_store::{Lock, Store, own, unless_absent};

use crate::folder::is_copy;
use crate::removal::LOCK;
use crate::{Error, Folder, Place, Seal, Settings, saved_name, write_atomically};

pub(crate) const FILE: &str = "etcd.json";
/// The pauses between the tries to read.
const PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(1)];

/// One host's `etcd.json`.
pub(crate) struct Memory {
    folder: PathBuf,
    /// The hosts file of this start.
    id: u64,
    contents: Mutex<Contents>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Contents {
    /// The name under which the run keeps its checkpoints.
    job: String,
    /// The folder's last record before it was used under another hosts file than its etcd's, or sequentially. Later ones say nothing of other machines.
    alone_from: Option<Time>,
    #[serde(flatten)]
    past: HostsFiles,
}

#[derive(Serialize, Deserialize)]
struct Checked {
    #[serde(flatten)]
    contents: Contents,
    checksum: u64,
}

fn hash(value: &impl Serialize) -> u64 {
    let hash = blake3::hash(&serde_json::to_vec(value).expect("it is plain data"));
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// Names the launcher's folder on this disk.
fn launchers_folder(out: &Path) -> Option<u64> {
    Seal::read(out).unwrap_or_else(Seal::draw).name_of_folder(out).ok()
}

/// Ports are left out of its name, since a launcher may draw others each time.
fn hosts_file(settings: &Settings, place: &Place, config: &Config) -> HostsFile {
    let hosts = place.cluster.iter().flat_map(|(hosts, _)| &hosts.0);
    let (lines, had_launcher) =
        (Vec::from_iter(hosts.map(|host| (&host.name, &host.rack))), place.launcher_floor.is_some());
    let store = settings.store.as_ref().map(|url| hash(&(url, &settings.etcd_key)));
    let site_etcd = (!settings.etcd.is_empty()).then(|| hash(&(&settings.etcd, &settings.etcd_key)));
    // A store has a record of every commit too, so the launcher's is not missed.
    let recorded_in = place.launchers_folder.filter(|_| store.is_none());
    HostsFile {
        id: hash(&(&lines, had_launcher, recorded_in, store, site_etcd)),
        machines: config.locations.iter().map(|at| at.machine).collect(),
        lines: hash(&lines),
        had_launcher,
        launchers_folder: place.launchers_folder.or_else(|| launchers_folder(&settings.out)),
        site_etcd,
        store,
    }
}

impl Contents {
    /// A file that is damaged, or stays unreadable, is named and counts as an empty disk's. So does another job's.
    fn read(folder: &Path, job: &str, notify: impl Fn(String)) -> Self {
        let file = folder.join(FILE);
        let check = |bytes: Vec<u8>| {
            let checked = serde_json::from_slice(&bytes).ok();
            let intact = checked.filter(|Checked { contents, checksum }| hash(contents) == *checksum);
            intact.ok_or("is damaged: it does not match its checksum".to_owned())
        };
        let bytes =
            persist(|| unless_absent(own::read(&file))).map_err(|error| format!("can't be read: {error}"));
        match bytes.and_then(|bytes| bytes.map(check).transpose()) {
            Ok(Some(Checked { contents, .. })) if contents.job == job => return contents,
            Ok(_) => {}
            Err(why) => notify(format!("{} {why}; it is passed over", file.display())),
        }
        Self { job: job.into(), ..Self::default() }
    }

    fn write(&self, folder: &Path) -> io::Result<()> {
        fs::create_dir_all(folder)?;
        let checked = Checked { contents: self.clone(), checksum: hash(self) };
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

/// Has a folder remember that it came as a copy, since nothing else shows that once a host has taken it over.
pub(crate) fn note_copied(folder: &Path, job: &str, is_outdated: bool) {
    let mut contents = Contents::read(folder, job, drop);
    if contents.past.note_copied(is_outdated) {
        _ = contents.write(folder);
    }
}

/// Marks the copies of hosts' folders on this disk that lack two of the records which a folder that is no copy has made with
/// their hosts. A host does this before it takes any folder over, which mixes their records.
pub(crate) fn mark_outdated_copies(out: &Path, job: &str, me: HostId) {
    let times = |folder: &Path| Store::recorded_times(&folder.join(job)).unwrap_or_default();
    let (copies, originals): (Vec<_>, Vec<_>) =
        Folder::all(out).into_iter().flatten().partition(|(_, folder)| is_copy(folder));
    if copies.is_empty() {
        return;
    }
    let originals = Vec::from_iter(originals.iter().map(|(_, folder)| {
        let Contents { past, alone_from, .. } = Contents::read(folder, job, drop);
        // A power cut may leave an epoch's last record on one disk alone, but not the one before.
        (past, times(folder).range(..=alone_from.unwrap_or(Time::MAX)).nth_back(1).copied())
    }));
    for (host, copy) in copies.iter().filter(|(_, copy)| own::require(copy, 1).is_ok()) {
        let (past, last) = (Contents::read(copy, job, drop).past, times(copy).pop_last());
        if originals.iter().any(|(original, settled)| *settled > last && past.has_had_hosts_of(original)) {
            // Where hosts share a restored folder, one may have begun to use this copy meanwhile.
            let idle = (*host != me).then(|| Lock::try_take(&copy.join(LOCK), true));
            if matches!(idle, None | Some(Ok(Some(_)))) && is_copy(copy) {
                note_copied(copy, job, true);
            }
        }
    }
}

/// Whether the run has had machines that may have committed more than its folder here knows of.
pub fn may_lack_a_commit(settings: &Settings, simulation: &dyn Simulation) -> Result<bool, Error> {
    let place = Place {
        me: HostId(0),
        cluster: None,
        completion: None,
        launcher_floor: None,
        launchers_folder: None,
    };
    let mut config = settings.config(&place, simulation, EtcdMode::None);
    let job = saved_name(&settings.job);
    mark_outdated_copies(&settings.out, &job, place.me);
    Memory::recall(settings, &place, &job, None, &mut config, drop)?;
    Ok(config.may_lack_a_commit())
}

impl Memory {
    /// Reads every folder of the run on this disk, whichever host it was for, and tells `config` what they say.
    pub fn recall(
        settings: &Settings,
        place: &Place,
        job: &str,
        shared: Option<&Store>,
        config: &mut Config,
        notify: impl Fn(String),
    ) -> Result<Self, Error> {
        let (current, out) = (hosts_file(settings, place, config), &settings.out);
        let on_this_disk = last_recorded(&Folder::of_launcher(out), job)?;
        let announced = on_this_disk.max(place.launcher_floor.unwrap_or_default());
        let found = launchers_folder(out).filter(|_| on_this_disk > Time::ZERO);
        let folders = persist(|| Folder::all(out))
            .map_err(|error| Error::Other(format!("can't list {}: {error}", out.display())))?;
        let mut own = Contents::read(&Folder::of(out, place.me), job, &notify);
        let is_first_start = !own.past.contains(current.id);
        config.floor = announced;
        let mut memories = Vec::new();
        for (host, folder) in folders {
            // One bad folder of a shared DIR must not stop every host. But under a new hosts file and with no launcher's
            // record, it may be this machine's own, and the only one that knows the last commit.
            let recorded = match last_recorded(&folder, job) {
                Err(error) if host != place.me && (!is_first_start || announced > Time::ZERO) => {
                    notify(format!("{error}; it is passed over"));
                    None
                }
                recorded => Some(recorded?),
            };
            config.floor = config.floor.max(recorded.unwrap_or_default());
            let mut contents =
                if host == place.me { own.clone() } else { Contents::read(&folder, job, &notify) };
            if is_copy(&folder) {
                contents.past.note_copied(false);
            }
            memories.push((recorded.map(|_| host), contents.past));
        }
        HostsFiles::find_outdated(memories.iter_mut().map(|(_, past)| past));
        let users = |file: &HostsFile| shared.map_or(0, |store| store.machines_under(file.id));
        for (host, past) in memories {
            past.tell(config, &current, host, (announced, found), users);
        }

        let (folder, id) = (Folder::of(out, place.me), current.id);
        // Without the note, a later hosts file only has to wait for this one's machines.
        _ = shared.map(|store| store.note_machine(id, config.locations[place.me.index()].machine.0));
        if own.alone_from.is_none() && own.past.had_peers() && own.past.etcd(id).is_none() {
            own.alone_from = Some(last_recorded(&folder, job)?);
            _ = own.write(&folder);
        }
        if is_first_start {
            own.past.add(current.clone());
        }
        let has_other_launcher = own.past.note_launcher(&current);
        // This machine is to count among these hosts even if it never hears of their etcd. A disk that can't be
        // written is found out by the first write that is needed.
        if (is_first_start || has_other_launcher) && config.locations.len() > 1 {
            _ = own.write(&folder);
        }
        Ok(Self { folder, id, contents: Mutex::new(own) })
    }

    /// The etcd that this host's disk names.
    pub fn etcd(&self) -> Option<EtcdCluster> {
        self.contents.lock().unwrap_or_else(PoisonError::into_inner).past.etcd(self.id)
    }

    /// Notes that this host works among most of the hosts. If it does so under its etcd's hosts file, its records say
    /// how far they have come.
    pub fn note_company(&self) {
        let mut contents = self.contents.lock().unwrap_or_else(PoisonError::into_inner);
        if contents.alone_from.is_some() && contents.past.etcd(self.id).is_some() {
            contents.alone_from = None;
            _ = contents.write(&self.folder);
        }
    }

    /// Syncs that the run has this etcd.
    pub fn remember(&self, etcd: &EtcdCluster) -> io::Result<()> {
        let mut contents = self.contents.lock().unwrap_or_else(PoisonError::into_inner);
        contents.past.remember(self.id, etcd);
        contents.alone_from = None;
        contents.write(&self.folder)
    }
}
