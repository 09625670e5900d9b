//! What a host's folder remembers of the ways in which the run has been started. A *hosts file* here is all that says
//! where commits are recorded: the lines, which launcher's folder, which store and which site's etcd.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use warpsim_model::Time;

use crate::{Config, EtcdCluster, FormerHosts, Founding, HostId, Succession};

/// How many hosts files are recent in a folder, beside the one that had the last etcd.
const MOST: usize = 16;
/// Takes the place of a launcher's folder, once a hosts file has been launched from more than one. None of their records has all.
pub(super) const SEVERAL: Option<u64> = Some(0);

/// A hosts file under which a host was started.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostsFile {
    /// A hash of all that says where commits are recorded.
    pub id: u64,
    /// Each of its hosts' [machine](crate::Location::machine).
    pub machines: Vec<HostId>,
    /// A hash of its lines.
    pub lines: u64,
    /// Whether a launcher started the hosts.
    pub had_launcher: bool,
    /// Names the launcher's folder whose record the host sees, with or without a launcher. One that is made afresh, or copied, has another name.
    pub launchers_folder: Option<u64>,
    /// A hash of the URLs of the site's etcd.
    pub site_etcd: Option<u64>,
    /// A hash of the shared store's URL, and of the run's name in it.
    pub store: Option<u64>,
}

/// One folder's memory of hosts files and their etcds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HostsFiles {
    /// The last etcd that this folder's host has heard of.
    #[serde(flatten)]
    etcd: Option<EtcdCluster>,
    /// That names hosts by their lines, so it holds only under this hosts file.
    etcd_hosts_file: u64,
    /// The last that the hosts had agreed on, under any hosts file.
    agreed: Succession,
    /// The recent ones, each with its last etcd, agreed on or not.
    hosts_files: Vec<(HostsFile, Founding)>,
    /// All the others. A machine that has been away for long may need witnesses of one.
    earlier: Vec<(HostsFile, Founding)>,
    /// The hosts files that this folder remembers only as a copy of another.
    copied: BTreeSet<u64>,
    /// Those of them under which the run has gone on since, so that the folder does not stand for the machine that it came from.
    outdated: BTreeSet<u64>,
}

impl HostsFiles {
    /// Whether the host has recently been started under this hosts file.
    pub fn contains(&self, id: u64) -> bool {
        self.hosts_files.iter().any(|(file, _)| file.id == id)
    }

    fn all(&self) -> impl Iterator<Item = &(HostsFile, Founding)> {
        self.hosts_files.iter().chain(&self.earlier)
    }

    /// Whether the folder has been one of several hosts'.
    pub fn had_peers(&self) -> bool {
        self.all().any(|(file, _)| file.machines.len() > 1)
    }

    /// Whether this folder has had peers under the hosts file of the other's last etcd.
    pub fn has_had_hosts_of(&self, other: &Self) -> bool {
        self.all().any(|(file, _)| file.id == other.etcd_hosts_file && file.machines.len() > 1)
    }

    /// Notes that this folder is a copy, and perhaps that the run has gone on since it was made. Returns whether that is news.
    pub fn note_copied(&mut self, is_outdated: bool) -> bool {
        let all = BTreeSet::from_iter(self.all().map(|(file, _)| file.id));
        let is_news = all != self.copied || is_outdated && all != self.outdated;
        self.outdated.extend(all.iter().filter(|_| is_outdated));
        self.copied = all;
        is_news
    }

    /// Finds the copies among the folders of one disk that have missed an etcd which the hosts agreed on.
    pub fn find_outdated<'a>(folders: impl Iterator<Item = &'a mut Self>) {
        let (folders, mut latest) = (Vec::from_iter(folders), BTreeMap::new());
        for folder in &folders {
            for (file, last) in folder.all() {
                let latest = latest.entry(file.id).or_insert(0);
                *latest = last.generation.min(folder.agreed.last.generation).max(*latest);
            }
        }
        for folder in folders {
            let behind = folder.all().filter(|(file, last)| last.generation < latest[&file.id]);
            let behind = BTreeSet::from_iter(behind.map(|(file, _)| file.id));
            folder.outdated.extend(behind.intersection(&folder.copied));
        }
    }

    /// Notes the host's start under a hosts file that is not a recent one.
    pub fn add(&mut self, current: HostsFile) {
        let files = &mut self.hosts_files;
        let latest = files.iter().map(|(_, last)| last.generation).max();
        if files.len() > MOST {
            let oldest = files.iter().position(|(_, last)| Some(last.generation) < latest);
            self.earlier.push(files.remove(oldest.unwrap_or(0)));
        }
        let known = self.earlier.extract_if(.., |(file, _)| file.id == current.id).next();
        files.push(known.unwrap_or((current, Founding::default())));
    }

    /// Notes from which folder the host has been launched this time. With a store, that may differ under one hosts file.
    /// Returns whether it does.
    pub fn note_launcher(&mut self, current: &HostsFile) -> bool {
        let differs =
            |file: &HostsFile| file.store.is_some() && file.launchers_folder != current.launchers_folder;
        let known = self.hosts_files.iter_mut().find(|(file, _)| file.id == current.id && differs(file));
        known.map(|(file, _)| file.launchers_folder = SEVERAL).is_some()
    }

    /// The etcd that the folder names, if that is of this hosts file.
    pub fn etcd(&self, id: u64) -> Option<EtcdCluster> {
        self.etcd.clone().filter(|_| self.etcd_hosts_file == id)
    }

    /// Notes that the run has this etcd under this hosts file.
    pub fn remember(&mut self, id: u64, etcd: &EtcdCluster) {
        (self.etcd, self.etcd_hosts_file) = (Some(etcd.clone()), id);
        self.agreed.merge(&etcd.agreed());
        self.copied.remove(&id);
        self.outdated.remove(&id);
        for (_, last) in self.hosts_files.iter_mut().filter(|(file, _)| file.id == id) {
            last.raise_to(etcd.founding());
        }
    }

    /// Adds what the folder remembers to the settings of a host that starts under `current`. `host` is the one that the
    /// folder was for, if its records have been seen. `announced` is the last commit in any launcher's record that the host
    /// knows. `found` names the launcher's folder on this disk, if that has a record. It may be a former launcher's.
    /// `store_users` counts the machines of a hosts file that have used the store. A bare mount point has had only one.
    pub fn tell(
        &self,
        config: &mut Config,
        current: &HostsFile,
        host: Option<HostId>,
        (announced, found): (Time, Option<u64>),
        store_users: impl Fn(&HostsFile) -> usize,
    ) {
        let mut all = config.former_hosts.to_vec();
        config.agreed.merge(&self.agreed);
        for (file, last) in self.all() {
            let host = host.filter(|_| !self.outdated.contains(&file.id));
            config.floor = config.floor.max(last.floor);
            if all.iter().all(|former| former.id != file.id) && file.id != current.id {
                let folders = file.launchers_folder.zip(current.launchers_folder);
                let had_other_launcher = file.had_launcher && folders.is_some_and(|(then, now)| then != now);
                let is_found = found.is_some() && found == file.launchers_folder;
                // A record in a folder that can't be named may be an old copy's.
                let is_same_folder =
                    file.launchers_folder.is_none_or(|then| Some(then) == current.launchers_folder);
                all.push(FormerHosts {
                    id: file.id,
                    last: *last,
                    machines: file.machines.clone(),
                    seen: BTreeSet::new(),
                    has_same_lines: file.lines == current.lines,
                    had_store: file.store.is_some(),
                    had_site_etcd: file.site_etcd.is_some(),
                    had_other_launcher,
                    launchers_folder: file.launchers_folder,
                    is_in_record: file.had_launcher && (is_found || is_same_folder && announced > Time::ZERO),
                    is_covered: file.store.is_some()
                        && file.store == current.store
                        && store_users(file) >= BTreeSet::from_iter(&file.machines).len().min(2)
                        || file.site_etcd.is_some() && file.site_etcd == current.site_etcd,
                    is_recent: false,
                });
            }
            for former in all.iter_mut().filter(|former| former.id == file.id) {
                former.last.raise_to(*last);
                if former.launchers_folder != file.launchers_folder {
                    former.launchers_folder = SEVERAL;
                }
                former.is_recent |= self.contains(file.id);
                former.seen.extend(host.and_then(|host| file.machines.get(host.index())));
            }
        }
        config.former_hosts = all.into();
    }
}
