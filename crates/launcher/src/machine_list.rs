//! The launcher's list of the machines that may have the run's last commit. Hosts commit and prune without their launcher. So a
//! machine is written down before it is given anything, and struck out only once a commit without it is recorded.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::Metadata;
use std::io::{self, BufReader};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use rustix::process::geteuid;
use serde::{Deserialize, Serialize};
use warpsim_catalog::{HostId, RunId};
use warpsim_recovery::COPIES;
use warpsim_run_folder::write_privately;
use warpsim_store::own;
use warpsim_transport::HostName;

use super::fleet::Fleet;
use super::forwarding::listed;
use super::protocol::HostConfig;

/// Beside the launcher's records. Only its owner may read it, since `--launch` may hold a password.
const FILE: &str = "machines.json";
/// No number of machines has all copies of a file that is in a store.
pub(super) const IN_STORE: usize = usize::MAX;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct MachineList {
    /// The id of the launcher that has written all of it, if one has. A copy of its folder has another.
    pub launcher: Option<RunId>,
    /// The fewest of them that may have all copies of a file, or [`IN_STORE`].
    pub copies: usize,
    /// Each with a number of its own: that of one of its hosts, unless a later machine has taken it.
    pub machines: BTreeMap<String, HostId>,
    /// The words of its `--launch`. A Slurm job has none.
    pub template: Option<Vec<String>>,
    /// Those that only a [note](super::forwarding) has named. Nothing tells how far they have come.
    #[serde(skip)]
    pub noted: BTreeSet<String>,
}

impl MachineList {
    /// The hosts that are listed now.
    pub fn of(fleet: &Fleet, config: &HostConfig) -> Self {
        let machines = listed(&config.hosts, &config.edits);
        Self {
            launcher: config.launch.run,
            copies: config.settings.store.as_ref().map_or(machines.len().clamp(1, COPIES), |_| IN_STORE),
            machines,
            template: fleet.template().map(Vec::from),
            noted: BTreeSet::new(),
        }
    }

    pub fn read(records: &Path) -> Option<Self> {
        let file = own::open(&records.join(FILE)).ok()?;
        let mut list: Self = serde_json::from_reader(BufReader::new(&file)).ok()?;
        // Whoever could have written the file would choose a command for this user to run.
        let is_private = |found: Metadata| found.uid() == geteuid().as_raw() && found.mode() & 0o022 == 0;
        list.template.take_if(|_| !file.metadata().is_ok_and(is_private));
        list.machines.retain(|machine, _| is_name(machine));
        Some(list)
    }

    /// Adds those that it lacks.
    pub fn add(&mut self, machines: impl IntoIterator<Item = (String, HostId)>) {
        let mut taken = BTreeSet::from_iter(self.machines.values().copied());
        for (machine, wanted) in machines.into_iter().filter(|(machine, _)| is_name(machine)) {
            let next = HostId(taken.last().map_or(0, |last| last.0 + 1));
            let number = if taken.contains(&wanted) { next } else { wanted };
            taken.insert(*self.machines.entry(machine).or_insert(number));
        }
    }

    /// With those of an `earlier` list, any of which may have a later commit than this folder has recorded.
    pub fn after(mut self, earlier: Option<Self>) -> Self {
        if let Some(earlier) = earlier {
            self.launcher = self.launcher.filter(|&own| earlier.launcher == Some(own));
            self.add(earlier.machines);
            self.copies = self.copies.min(earlier.copies);
            self.template = self.template.or(earlier.template);
        }
        self
    }

    fn write(&self, records: &Path) -> io::Result<()> {
        write_privately(records, FILE, &serde_json::to_vec(self)?)
    }
}

/// Machines become words of a command, and the list or an answer that names them may have come from anywhere.
fn is_name(machine: &str) -> bool {
    HostName::try_from(machine.to_owned()).is_ok()
}

/// The file, as a launcher and its recorder share it.
#[derive(Clone)]
pub(super) struct MachineFile {
    records: PathBuf,
    /// How often machines have been written down.
    additions: Arc<Mutex<u64>>,
}

impl MachineFile {
    pub fn new(records: PathBuf) -> Self {
        Self { records, additions: Arc::default() }
    }

    /// Adds these machines. Returns what [`strike_out`](Self::strike_out) needs, even if the disk fails.
    pub fn write_down(&self, list: MachineList) -> (u64, io::Result<()>) {
        let mut additions = self.additions.lock().unwrap_or_else(PoisonError::into_inner);
        *additions += 1;
        (*additions, list.after(MachineList::read(&self.records)).write(&self.records))
    }

    /// Leaves only these machines, unless any has been written down since that many `additions`.
    pub fn strike_out(&self, (additions, remaining): &(u64, MachineList)) -> io::Result<()> {
        let now = self.additions.lock().unwrap_or_else(PoisonError::into_inner);
        if *now == *additions { remaining.write(&self.records) } else { Ok(()) }
    }
}
