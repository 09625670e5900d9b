//! The note that a run leaves on a machine when it goes on elsewhere. A launcher whose disk is old finds the later machines by it.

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
use warpsim_transport::Hosts;

use super::place::{Place, Places};

/// Beside a host's checkpoints.
const FILE: &str = "moved.json";

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct ForwardingNote {
    /// The last commit before the move. A launcher that has recorded a later one knows where the run went.
    pub after: Time,
    pub places: Places,
}

impl ForwardingNote {
    pub fn to(places: &Places, after: Time) -> Self {
        Self { after, places: places.iter().map(Place::without_template).collect() }
    }

    /// What the notes in a run's folder tell a launcher whose last commit is at `floor`. `name` is that of the run's checkpoints.
    pub fn read(out: &Path, name: &str, floor: Time) -> Self {
        let read =
            |folder: PathBuf| serde_json::from_slice::<Self>(&own::read(&folder.join(FILE)).ok()?).ok();
        let mut all = folders(out, name)
            .filter_map(read)
            .filter(|it| floor <= it.after)
            .fold(Self::default(), Self::and);
        all.places.retain(Place::is_well_named);
        Self::to(&all.places, all.after)
    }

    /// Syncs it to the folder of each host, with any earlier note that the same launchers would heed.
    pub fn leave(self, out: &Path, name: &str) -> io::Result<()> {
        if self.places.is_empty() {
            return Ok(());
        }
        let text = serde_json::to_vec(&Self::read(out, name, self.after).and(self))?;
        let written = Vec::from_iter(folders(out, name).map(|folder| write_privately(&folder, FILE, &text)));
        written.into_iter().collect()
    }

    fn and(mut self, other: Self) -> Self {
        self.places.extend(other.places);
        Self { after: self.after.max(other.after), ..self }
    }
}

/// The places of the latest hosts file that a host has heard of, from its launcher or its peers. It leaves for those.
#[derive(Clone)]
pub(super) struct LatestRoster {
    out: PathBuf,
    latest: Arc<Mutex<(RosterVersion, Places)>>,
}

impl LatestRoster {
    /// `out` is the path that the launcher gives to all its hosts.
    pub fn new(out: PathBuf) -> Self {
        Self { out, latest: Arc::default() }
    }

    pub fn note(&self, hosts: &Hosts, edits: &Edits) {
        let mut latest = self.latest.lock().unwrap_or_else(PoisonError::into_inner);
        if edits.version >= latest.0 {
            *latest = (edits.version, listed(hosts, edits, &self.out));
        }
    }

    pub fn places(&self) -> Places {
        self.latest.lock().unwrap_or_else(PoisonError::into_inner).1.clone()
    }
}

/// The places of the hosts that the hosts file lists after its `edits`.
pub(super) fn listed(hosts: &Hosts, edits: &Edits, out: &Path) -> Places {
    let hosts = (0..).map(HostId).zip(&hosts.0).filter(|(host, _)| !edits.removed.contains(host));
    hosts.map(|(host, line)| Place::of_host(line.name.as_str(), host, out)).collect()
}

/// Where the hosts that have worked on this disk keep the run's checkpoints.
pub(super) fn folders(out: &Path, name: &str) -> impl Iterator<Item = PathBuf> {
    let folders = Folder::all(out).into_iter().flatten();
    folders.map(move |(_, folder)| folder.join(name)).filter(|place| place.is_present())
}
