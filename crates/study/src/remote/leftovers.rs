//! The checkpoints that earlier commands have left in a study's folder. A run goes on from the latest of them, whether it is
//! made on this machine or dealt out.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use warpsim_files::Look;
use warpsim_model::Time;
use warpsim_run_folder::remove_if_empty;
use warpsim_store::entries_of;

use super::copying::{Place, RunFolder, copy};
use super::protocol::RunName;
use super::shelf::Shelf;
use super::{DEALT, OF_A_HOST};
use crate::directory::HOSTS;
use crate::point::Point;

pub(crate) struct Leftovers {
    pub(super) shelf: Arc<Shelf>,
    /// The folders of listed hosts that share this disk, by the runs of which they have anything.
    hosts: HashMap<RunName, Vec<PathBuf>>,
}

impl Leftovers {
    pub fn in_study(out: &Path) -> Self {
        let (dealt, mut hosts) = (out.join(DEALT), HashMap::<_, Vec<_>>::new());
        let is_hosts = |folder: &PathBuf| {
            folder.file_name().is_some_and(|it| it.to_string_lossy().starts_with(OF_A_HOST))
        };
        for host in entries_of(&dealt).unwrap_or_default().iter().map(|it| it.path()).filter(is_hosts) {
            for run in RunName::all_in(&host).into_iter().chain(Shelf::inside(&host).runs()) {
                hosts.entry(run).or_default().push(host.clone());
            }
        }
        Self { shelf: Shelf::inside(&dealt), hosts }
    }

    /// Puts the latest in the `folder` of a run that is about to start on this machine.
    pub fn give_to(&self, point: &Point, folder: &Path) {
        let (run, mut own) = (RunName::of_point(point), RunFolder::to_start_from(folder, &point.job));
        let mut part = self.shelf.part(&run);
        if part.is_begun() {
            _ = copy(&mut part, &mut own);
        }
        self.gather(&run, point, &mut own);
    }

    /// Puts it on the study's shelf, for a run that is about to be dealt. Returns its time, unless the shelf was all that had any.
    pub(super) fn shelve(&self, run: &RunName, point: &Point, folder: &Path) -> Option<Time> {
        let (mut part, mut own) = (self.shelf.part(run), RunFolder::new(folder, &point.job));
        let time = folder.join(HOSTS).is_present().then(|| copy(&mut own, &mut part).ok()).flatten();
        time.map(|(time, _)| time).max(self.gather(run, point, &mut part))
    }

    fn gather(&self, run: &RunName, point: &Point, to: &mut dyn Place) -> Option<Time> {
        let from_host = |host: &PathBuf| {
            let own = copy(&mut RunFolder::new(&run.inside(host), &point.job), to);
            own.into_iter().chain(copy(&mut Shelf::inside(host).part(run), to))
        };
        self.hosts.get(run)?.iter().flat_map(from_host).map(|(time, _)| time).max()
    }

    /// Removes the study's copy of a run that has its verdict.
    pub fn forget(&self, point: &Point) {
        self.shelf.forget(&RunName::of_point(point), Time::MAX);
    }

    /// Removes the shelf if it is empty, and then the folder that it is in.
    pub fn tidy(&self) {
        self.shelf.folder.ancestors().take(2).for_each(remove_if_empty);
    }

    pub fn has_shelf(&self) -> bool {
        self.shelf.folder.is_present()
    }
}
