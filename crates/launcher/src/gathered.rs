//! The launcher's copy of a checkpoint, from which the run can resume on any machines.

use std::path::{Path, PathBuf};

use warpsim_catalog::Commit;
use warpsim_files::{self as fs, Look};
use warpsim_model::Time;
use warpsim_recovery::HostId;
use warpsim_runtime::Job;
use warpsim_store::{DataFile, FileId};

use super::collection::Collection;
use super::holdings::{Holdings, Transfer};
use crate::failure::{Failure, While};
use crate::records::Stores;
use crate::{console, directory};

pub(super) struct Gathered {
    out: PathBuf,
    job: Job,
    folder: PathBuf,
    /// Where the checkpoint is that the hosts were offered as they started.
    place: Option<Stores>,
    is_removed: bool,
}

impl Gathered {
    pub fn new(out: &Path, job: &Job) -> Self {
        Self {
            out: out.into(),
            job: job.clone(),
            folder: directory::gathered(out, job),
            place: None,
            is_removed: false,
        }
    }

    /// The latest checkpoint that the hosts' folders on this disk make up, with those folders.
    fn in_hosts_folders(&self) -> Option<(Holdings, Stores)> {
        let place = Stores::of_run(&self.out, &self.job, None).ok()?;
        Some((Holdings::latest_in(&place)?, place))
    }

    /// Whether there is no need to gather a checkpoint of this time, as when the hosts share the launcher's folder.
    pub fn has_hosts_files_of(&self, time: Time) -> bool {
        self.in_hosts_folders().is_some_and(|(found, _)| found.commit.time() >= time)
    }

    /// The latest checkpoint on this disk: one that has been gathered, or one in the hosts' folders, which
    /// their machines may no longer see.
    pub fn inherit(&mut self) -> Option<Holdings> {
        let place = self.folder.is_present().then(|| Stores::in_folder(&self.folder).ok()).flatten();
        let gathered = place.and_then(|place| Some((Holdings::latest_in(&place)?, place)));
        let local = self.in_hosts_folders();
        let (found, place) =
            local.into_iter().chain(gathered).max_by_key(|(found, _)| found.commit.time())?;
        self.place = Some(place);
        Some(found)
    }

    /// The time of what was [inherited](Self::inherit), if all its files can be read. Any other is named.
    pub fn sound_time(&self, found: Option<&Holdings>) -> Time {
        let Some((found, place)) = found.zip(self.place.as_ref()) else { return Time::ZERO };
        let errors = found.files.iter().filter_map(|&id| place.get(id).err());
        let named = errors.inspect(|error| console::warn(&format!("{error}; another copy is looked for")));
        if named.count() == 0 { found.commit.time() } else { Time::ZERO }
    }

    /// A file of what was [inherited](Self::inherit).
    pub fn read(&self, id: FileId) -> Transfer {
        Transfer::of_file(id, self.place.as_slice())
    }

    /// Removes what was gathered before the hosts started, now that the run is past it.
    pub fn note_progress(&mut self) {
        if !std::mem::replace(&mut self.is_removed, true) {
            self.remove();
        }
    }

    pub fn remove(&mut self) {
        self.place = None;
        _ = fs::remove_dir_all(&self.folder);
    }

    /// Opens the folder for another checkpoint. The one that is there stays in use until that is [recorded](Intake::record).
    pub fn intake(&self) -> Result<Intake, Failure> {
        Ok(Intake { place: Stores::in_folder(&self.folder)? })
    }
}

pub(super) struct Intake {
    place: Stores,
}

impl Intake {
    /// Takes an offer or a file that a host has sent.
    pub fn take(&self, host: HostId, transfer: Transfer, collection: &mut Collection) -> Result<(), Failure> {
        match transfer {
            Transfer::Offer(offer) => collection.note_offer(host, offer),
            Transfer::Want(_) | Transfer::Has(_) | Transfer::Deal(_) => {}
            Transfer::File(id, bytes) => {
                match bytes.and_then(|bytes| DataFile::check(id, bytes.into_vec().into()).ok()) {
                    Some(file) => {
                        self.place.put(&file).map(|()| collection.note_received(id)).while_("writing")?
                    }
                    None => collection.note_unreadable(host, id),
                }
            }
        }
        Ok(())
    }

    /// Completes a checkpoint whose files have all come.
    pub fn record(&self, commit: &Commit) -> Result<(), Failure> {
        self.place.record(commit).while_("writing")
    }
}
