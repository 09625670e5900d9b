//! The note that a run leaves on a machine when it goes on elsewhere. A launcher whose disk is old finds the later machines by it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use serde::{Deserialize, Serialize};
use warpsim_catalog::HostId;
use warpsim_cluster::{Edits, Folder};
use warpsim_files::Look;
use warpsim_model::Time;
use warpsim_recovery::RosterVersion;
use warpsim_run_folder::write_privately;
use warpsim_store::own;
use warpsim_transport::{HostName, Hosts};

/// Beside a host's checkpoints.
const FILE: &str = "moved.json";

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct ForwardingNote {
    /// The last commit before the move. A launcher that has recorded a later one knows where the run went.
    pub after: Time,
    pub machines: BTreeSet<String>,
}

impl ForwardingNote {
    /// What the notes in a run's folder tell a launcher whose last commit is at `floor`. `name` is that of the run's checkpoints.
    pub fn read(out: &Path, name: &str, floor: Time) -> Self {
        let read = |place: PathBuf| serde_json::from_slice::<Self>(&own::read(&place.join(FILE)).ok()?).ok();
        let mut all = places(out, name)
            .filter_map(read)
            .filter(|it| floor <= it.after)
            .fold(Self::default(), Self::and);
        // They become words of a command.
        all.machines.retain(|machine| HostName::try_from(machine.clone()).is_ok());
        all
    }

    /// Syncs it to the folder of each host, with any earlier note that the same launchers would heed.
    pub fn leave(self, out: &Path, name: &str) -> io::Result<()> {
        if self.machines.is_empty() {
            return Ok(());
        }
        let text = serde_json::to_vec(&Self::read(out, name, self.after).and(self))?;
        let written = Vec::from_iter(places(out, name).map(|place| write_privately(&place, FILE, &text)));
        written.into_iter().collect()
    }

    fn and(mut self, other: Self) -> Self {
        self.machines.extend(other.machines);
        Self { after: self.after.max(other.after), ..self }
    }
}

/// The machines of the latest hosts file that a host has heard of, from its launcher or its peers. It leaves for those.
#[derive(Clone, Default)]
pub(super) struct LatestRoster(Arc<Mutex<(RosterVersion, BTreeSet<String>)>>);

impl LatestRoster {
    pub fn note(&self, hosts: &Hosts, edits: &Edits) {
        let mut latest = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if edits.version >= latest.0 {
            *latest = (edits.version, listed(hosts, edits).into_keys().collect());
        }
    }

    pub fn machines(&self) -> BTreeSet<String> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).1.clone()
    }
}

/// The machines that the hosts file lists after its `edits`, each with the number of one of its hosts.
pub(super) fn listed(hosts: &Hosts, edits: &Edits) -> BTreeMap<String, HostId> {
    let hosts = hosts.0.iter().map(|host| host.name.as_str().to_owned()).zip((0..).map(HostId));
    hosts.filter(|(_, host)| !edits.removed.contains(host)).collect()
}

/// Where the hosts that have worked on this disk keep the run's checkpoints.
pub(super) fn places(out: &Path, name: &str) -> impl Iterator<Item = PathBuf> {
    let folders = Folder::all(out).into_iter().flatten();
    folders.map(move |(_, folder)| folder.join(name)).filter(|place| place.is_present())
}
