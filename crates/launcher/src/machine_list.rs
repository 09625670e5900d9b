//! The launcher's list of the places that may have the run's last commit. Hosts commit and prune without their launcher. So a
//! place is written down before it is given anything. It is struck out only once a commit without it is recorded, and is then
//! still [owed](super::courier) a note until it has one.

use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use rustix::process::geteuid;
use serde::{Deserialize, Serialize};
use warpsim_catalog::RunId;
use warpsim_model::Time;
use warpsim_recovery::COPIES;
use warpsim_run_folder::write_privately;
use warpsim_store::{own, unless_absent};

use super::fleet::Fleet;
use super::forwarding::listed;
use super::place::{Place, Places, machines_of};
use super::protocol::HostConfig;

/// Beside the launcher's records. Nothing else tells where the run has been, so it has two copies. Only their owner may read them,
/// since `--launch` may hold a password.
const FILES: [&str; 2] = ["machines.json", "machines.copy"];
/// How often they are read while that fails, and the pause in between.
const TRIES: u32 = 6;
const PAUSE: Duration = Duration::from_secs(1);
/// No number of machines has all copies of a file that is in a store.
pub(super) const IN_STORE: usize = usize::MAX;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct MachineList {
    /// The id of the launcher that has written it. A copy of its folder has another.
    pub launcher: Option<RunId>,
    /// The fewest machines that may have all copies of a file, or [`IN_STORE`].
    pub copies: usize,
    pub places: Places,
    /// Those that have been struck out and have no note, and the last commit at which any was.
    pub owed: Places,
    pub struck_at: Time,
    /// Those that only a [note](super::forwarding) has named. Nothing tells how far they have come.
    #[serde(skip)]
    pub noted: Places,
}

impl MachineList {
    /// The hosts that are listed now.
    pub fn of(fleet: &Fleet, config: &HostConfig) -> Self {
        let hosts = listed(&config.hosts, &config.edits, &config.settings.out);
        let places = Places::from_iter(hosts.iter().map(|place| place.by(fleet.template())));
        let copies = machines_of(&places).len().clamp(1, COPIES);
        let copies = config.settings.store.as_ref().map_or(copies, |_| IN_STORE);
        Self { launcher: config.launch.run, copies, places, ..Self::default() }
    }

    /// What its copies say together. Each that fails is named to `warn`. It is an error if none can be read but one may be sound,
    /// since the run would pass for one that has had no machines.
    pub fn read(records: &Path, launcher: Option<RunId>, warn: impl Fn(&str)) -> io::Result<Option<Self>> {
        let mut tries = 1..TRIES;
        loop {
            let (mut list, mut failure) = (None, None);
            for path in FILES.map(|name| records.join(name)) {
                match unless_absent(Self::read_copy(&path, launcher)) {
                    Ok(copy) => list = copy.into_iter().chain(list).reduce(|all, it| all.after(Some(it))),
                    Err(error) => {
                        let text = format!("can't read {}: {error}", path.display());
                        warn(&text);
                        if error.raw_os_error().is_some() && error.kind() != io::ErrorKind::PermissionDenied {
                            failure = Some(io::Error::other(text));
                        }
                    }
                }
            }
            match failure.filter(|_| list.is_none()) {
                None => return Ok(list),
                Some(_) if tries.next().is_some() => thread::sleep(PAUSE),
                Some(error) => return Err(error),
            }
        }
    }

    /// It has its logins only if this `launcher` has written it, where nobody else can. Whoever else could have would choose
    /// a command for this user to run.
    fn read_copy(path: &Path, launcher: Option<RunId>) -> io::Result<Self> {
        let file = own::open(path)?;
        let mut list: Self = serde_json::from_str(&io::read_to_string(&file)?)?;
        let is_private = |found: Metadata| found.uid() == geteuid().as_raw() && found.mode() & 0o022 == 0;
        let is_own = launcher.is_some() && list.launcher == launcher && is_private(file.metadata()?);
        for places in [&mut list.places, &mut list.owed] {
            places.retain(Place::is_well_named);
            if !is_own {
                *places = places.iter().map(Place::without_template).collect();
            }
        }
        Ok(list)
    }

    /// With the places of an `earlier` list, any of which may have a later commit than this folder has recorded.
    pub fn after(mut self, earlier: Option<Self>) -> Self {
        if let Some(earlier) = earlier {
            self.places.extend(earlier.places);
            self.owed.extend(earlier.owed);
            self.owed.retain(|place| !place.is_among(&self.places));
            self.copies = self.copies.min(earlier.copies);
            self.struck_at = self.struck_at.max(earlier.struck_at);
        }
        self
    }
}

/// The file, as a launcher, its recorder and its courier share it.
#[derive(Clone)]
pub(super) struct MachineFile {
    records: PathBuf,
    /// How often places have been written down. It is held while the file changes.
    additions: Arc<Mutex<u64>>,
    /// It is never held while the disk is waited for.
    known: Arc<Mutex<Known>>,
}

#[derive(Default)]
struct Known {
    written: MachineList,
    /// The places that have got their notes since they were last listed.
    told: Places,
}

impl MachineFile {
    pub fn new(records: PathBuf) -> Self {
        Self { records, additions: Arc::default(), known: Arc::default() }
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn lock(&self) -> MutexGuard<'_, u64> {
        self.additions.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Adds the places that are `listed`, and the `former` ones. Returns what [`strike_out`](Self::strike_out) needs, even if the disk fails.
    pub fn write_down(&self, listed: &MachineList, former: Option<MachineList>) -> (u64, io::Result<()>) {
        let mut additions = self.lock();
        *additions += 1;
        self.known().told.retain(|place| !place.is_among(&listed.places));
        let found = MachineList::read(&self.records, listed.launcher, |_| ());
        (*additions, found.and_then(|found| self.write(listed.clone().after(former).after(found))))
    }

    pub fn replace(&self, list: MachineList) -> io::Result<()> {
        let _lock = self.lock();
        self.write(list)
    }

    /// Leaves only these places at this `commit`, unless any has been written down since that many `additions`.
    pub fn strike_out(&self, (additions, remaining): &(u64, MachineList), commit: Time) -> io::Result<()> {
        let now = self.lock();
        if *now != *additions {
            return Ok(());
        }
        let found = MachineList::read(&self.records, remaining.launcher, |_| ())?.unwrap_or_default();
        // No later launch can reach the nodes of a Slurm job.
        let has_login = |place: &Place| place.template.is_some();
        let can_log_in = remaining.places.iter().any(has_login);
        let is_owed = |it: &Place| !it.is_among(&remaining.places) && (can_log_in || has_login(it));
        let owed = found.places.into_iter().chain(found.owed).filter(is_owed).collect();
        self.write(MachineList { owed, struck_at: commit.max(found.struck_at), ..remaining.clone() })
    }

    /// Takes note that these places, which are no longer listed, have their notes.
    pub fn note_told(&self, places: impl IntoIterator<Item = Place>) {
        self.known().told.extend(places);
    }

    /// The list as it was last written, but for the debts that have been paid since.
    pub fn last_written(&self) -> MachineList {
        let Known { written, told } = &*self.known();
        let owed = written.owed.iter().filter(|place| !place.is_among(told)).cloned().collect();
        MachineList { owed, ..written.clone() }
    }

    /// Removes from the file the debts that have been paid.
    pub fn settle(&self) -> io::Result<()> {
        let (_lock, unpaid) = (self.lock(), self.last_written());
        if unpaid.owed == self.known().written.owed {
            return Ok(());
        }
        let found = MachineList::read(&self.records, unpaid.launcher, |_| ())?;
        self.write(MachineList { launcher: unpaid.launcher, ..found.unwrap_or(unpaid) })
    }

    fn write(&self, mut list: MachineList) -> io::Result<()> {
        list.owed.retain(|place| !place.is_among(&self.known().told));
        let text = serde_json::to_vec(&list)?;
        FILES.iter().try_for_each(|name| write_privately(&self.records, name, &text))?;
        self.known().written = list;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_that_cannot_be_read_is_named_and_not_taken_for_an_empty_one() {
        let folder = tempfile::tempdir().unwrap();
        assert!(MachineList::read(folder.path(), None, |text| panic!("{text}")).unwrap().is_none());
        // The system refuses so long a name, without saying that it is absent.
        let error = MachineList::read(&folder.path().join("x".repeat(300)), None, |_| ()).err().unwrap();
        assert!(error.to_string().contains("machines"), "{error}");
    }
}
