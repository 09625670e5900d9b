//! What a host's disk says of the run's past, beside that host's own checkpoints: which etcd the run has, which hosts
//! files it has had, and the last commit in any other folder.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;
use std::{fs, io, thread};

use serde::{Deserialize, Serialize};
use warpsim_model::Time;
use warpsim_recovery::{Config, EtcdCluster, FormerHosts, HostId};
use warpsim_store::{Store, own, unless_absent};

use crate::{Error, Folder, Place, Settings, write_atomically};

const FILE: &str = "etcd.json";
/// How many hosts files a folder remembers, beside the one that had the last etcd.
const HOSTS_FILES: usize = 16;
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
    /// The last etcd that this folder's host has heard of.
    #[serde(flatten)]
    etcd: Option<EtcdCluster>,
    /// That names hosts by their lines, so it holds only under this hosts file.
    etcd_hosts_file: u64,
    hosts_files: Vec<HostsFile>,
}

#[derive(Serialize, Deserialize)]
struct Checked {
    #[serde(flatten)]
    contents: Contents,
    checksum: u64,
}

/// A hosts file under which this folder's host was started.
#[derive(Clone, Serialize, Deserialize)]
struct HostsFile {
    id: u64,
    machines: Vec<HostId>,
    had_launcher: bool,
    /// A hash of its lines.
    lines: u64,
    /// A hash of the URLs of the site's etcd.
    site_etcd: Option<u64>,
    /// A hash of the shared store's URL, and of the run's name in it.
    store: Option<u64>,
    /// Those of its last etcd.
    generation: u32,
    floor: Time,
}

fn hash(value: &impl Serialize) -> u64 {
    let hash = blake3::hash(&serde_json::to_vec(value).expect("it is plain data"));
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

impl HostsFile {
    /// Ports are left out of its name, since a launcher may draw others each time.
    fn of(settings: &Settings, place: &Place, config: &Config) -> Self {
        let hosts = place.cluster.iter().flat_map(|(hosts, _)| &hosts.0);
        let (lines, had_launcher) =
            (Vec::from_iter(hosts.map(|host| (&host.name, &host.rack))), place.launcher_floor.is_some());
        let store = settings.store.as_ref().map(|url| hash(&(url, &settings.etcd_key)));
        Self {
            id: hash(&(&lines, had_launcher, store, &settings.etcd)),
            machines: config.locations.iter().map(|at| at.machine).collect(),
            had_launcher,
            lines: hash(&lines),
            site_etcd: (!settings.etcd.is_empty()).then(|| hash(&settings.etcd)),
            store,
            generation: 0,
            floor: Time::ZERO,
        }
    }

    /// Hosts that are started by hand need every listed disk for an etcd of their own, so the same lines miss nothing.
    fn may_miss_commits_in_site_etcd_of(&self, former: &Self) -> bool {
        let awaits_all = self.lines == former.lines && !self.had_launcher && self.site_etcd.is_none();
        former.site_etcd.is_some() && former.site_etcd != self.site_etcd && !awaits_all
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

    fn add(&mut self, current: HostsFile) {
        let files = &mut self.hosts_files;
        let latest = files.iter().map(|file| file.generation).max();
        if files.len() > HOSTS_FILES {
            let oldest = files.iter().position(|file| Some(file.generation) < latest);
            files.remove(oldest.unwrap_or(0));
        }
        files.push(current);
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

impl Memory {
    /// Reads every folder of the run on this disk, whichever host it was for, and tells `config` what they say.
    pub fn recall(
        settings: &Settings,
        place: &Place,
        job: &str,
        config: &mut Config,
        notify: impl Fn(String),
    ) -> Result<Self, Error> {
        let (current, out) = (HostsFile::of(settings, place, config), &settings.out);
        let announced =
            last_recorded(&Folder::of_launcher(out), job)?.max(place.launcher_floor.unwrap_or_default());
        let folders = persist(|| Folder::all(out))
            .map_err(|error| Error::Other(format!("can't list {}: {error}", out.display())))?;
        let mut own = Contents::read(&Folder::of(out, place.me), job, &notify);
        let is_first_start = own.hosts_files.iter().all(|file| file.id != current.id);
        let (mut floor, mut former_hosts) = (announced, Vec::new());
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
            floor = floor.max(recorded.unwrap_or_default());
            let contents = if host == place.me { own.clone() } else { Contents::read(&folder, job, &notify) };
            for (at, file) in contents.hosts_files.iter().enumerate() {
                floor = floor.max(file.floor);
                let is_covered = file.had_launcher && announced > Time::ZERO
                    || file.store.is_some() && file.store == current.store;
                let is_succeeded = contents.hosts_files[at..].iter().any(|later| later.generation > 0);
                let has_left_site_etcd = current.may_miss_commits_in_site_etcd_of(file) && !is_succeeded;
                if file.id != current.id {
                    note_former(
                        &mut former_hosts,
                        file,
                        recorded.map(|_| host),
                        is_covered,
                        has_left_site_etcd,
                    );
                }
            }
        }
        (config.floor, config.former_hosts) = (floor, former_hosts.into());

        let (folder, id) = (Folder::of(out, place.me), current.id);
        if is_first_start {
            own.add(current);
            // This machine is to count among these hosts even if it never hears of their etcd. A disk that can't be
            // written is found out by the first write that is needed.
            if config.locations.len() > 1 {
                _ = own.write(&folder);
            }
        }
        Ok(Self { folder, id, contents: Mutex::new(own) })
    }

    /// The etcd that this host's disk names.
    pub fn etcd(&self) -> Option<EtcdCluster> {
        let contents = self.contents.lock().unwrap_or_else(PoisonError::into_inner);
        contents.etcd.clone().filter(|_| contents.etcd_hosts_file == self.id)
    }

    /// Syncs that the run has this etcd.
    pub fn remember(&self, etcd: &EtcdCluster) -> io::Result<()> {
        let mut contents = self.contents.lock().unwrap_or_else(PoisonError::into_inner);
        (contents.etcd, contents.etcd_hosts_file) = (Some(etcd.clone()), self.id);
        for file in contents.hosts_files.iter_mut().filter(|file| file.id == self.id) {
            (file.generation, file.floor) =
                (file.generation.max(etcd.generation), file.floor.max(etcd.floor));
        }
        contents.write(&self.folder)
    }
}

/// Adds what a folder remembers of a hosts file. Its `host` is given if its records have been seen.
fn note_former(
    all: &mut Vec<FormerHosts>,
    file: &HostsFile,
    host: Option<HostId>,
    is_covered: bool,
    has_left_site_etcd: bool,
) {
    if all.iter().all(|former| former.id != file.id) {
        let (id, machines, had_store) = (file.id, file.machines.clone(), file.store.is_some());
        all.push(FormerHosts {
            id,
            generation: 0,
            machines,
            seen: BTreeSet::new(),
            had_store,
            has_left_site_etcd,
            is_covered,
        });
    }
    for former in all.iter_mut().filter(|former| former.id == file.id) {
        former.generation = former.generation.max(file.generation);
        former.has_left_site_etcd &= has_left_site_etcd;
        former.seen.extend(host.and_then(|host| file.machines.get(host.index())));
    }
}
