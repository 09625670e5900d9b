//! Whose the figures in a folder are, for the commands that read anybody's.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use miette::miette;
use serde_json::Value;
use warpsim_files::{self as fs, Look, Owners};
use warpsim_run_folder::{FINAL_FILES, PARTIAL, Publication, has_receipts, require_outputs};
use warpsim_store::{own, unless_absent};

use crate::directory::{self, ESTIMATE, EXPLANATIONS, JOB, RANKING, SWEEP, TABLES};
use crate::failure::{Failure, While};
use crate::{console, run_names};

/// The runs that a command reads. It holds no lock, so `run --overwrite` may replace them meanwhile.
pub(crate) struct Subjects(Vec<(File, PathBuf)>);

impl Subjects {
    /// Call it before anything else is read from the folders.
    pub fn open(folders: &[PathBuf]) -> Result<Self, Failure> {
        folders.iter().for_each(|folder| fs::enter_as_named(folder, Owners::Folders));
        let jobs = folders.iter().map(|folder| folder.join(JOB));
        let subjects = Self(jobs.filter_map(|job| Some((own::open(&job).ok()?, job))).collect());
        folders.iter().try_for_each(|folder| require_own_figures(folder)).map(|()| subjects)
    }

    /// Adds something about them to a folder, unless one has been replaced. If that happens meanwhile, it is taken back.
    pub fn add<T>(
        &self,
        write: impl FnOnce() -> T,
        take_back: impl FnOnce() -> io::Result<()>,
    ) -> Result<T, Failure> {
        self.confirm()?;
        let written = write();
        self.confirm().map(|()| written).inspect_err(|_| _ = take_back())
    }

    fn confirm(&self) -> Result<(), Failure> {
        match self.0.iter().find(|(file, path)| own::has_lost_name(file, path)) {
            Some((_, job)) => {
                Err(Failure::Other(miette!("{} was replaced or removed meanwhile", job.display())))
            }
            None => Ok(()),
        }
    }
}

/// Refuses a run, or a sweep's runs, if a verdict is not the one that the run wrote, or a part of it is a link. A copy that
/// lacks its receipts can't show whose its verdict is, and only gets a warning.
fn require_own_figures(folder: &Path) -> Result<(), Failure> {
    refuse_added_sweep(folder).map_err(|error| Failure::BadInput(miette!("{error}")))?;
    let manifest: Value = directory::read_json(&folder.join(SWEEP)).unwrap_or_default();
    let listed =
        ["runs", "finalists"].into_iter().flat_map(|list| directory::listed_runs(folder, &manifest[list]));
    let listed = listed.map(|run| run.and_then(refuse_replaced));
    let mut runs = listed.chain([Ok(folder.to_owned())]);
    match runs.try_fold(true, |are_proven, run| Ok(is_proven(&run?)? && are_proven)) {
        Ok(true) => {}
        Ok(false) => console::warn(&format!(
            "warning: {} lacks its receipts, so nothing shows that its figures are those of its {JOB}",
            folder.display()
        )),
        Err(error) if own::is_refusal(&error) || error.kind() == io::ErrorKind::AlreadyExists => {
            return Err(Failure::BadInput(miette!("{error}")));
        }
        Err(error) => return Err(error).while_(format_args!("reading {}", folder.display())),
    }
    Ok(())
}

/// A sweep's own files choose what is drawn, so a colleague may not add them to a run or a sweep. Anybody may work in a
/// folder of root's, so what is in it says whose it is.
fn refuse_added_sweep(folder: &Path) -> io::Result<()> {
    let owner_of = |path: &Path| fs::metadata(path).ok().map(|found| found.uid());
    let owner = owner_of(folder).filter(|&owner| owner != 0);
    let owner = owner.or_else(|| [JOB, SWEEP].iter().find_map(|name| owner_of(&folder.join(name))));
    let files = [SWEEP, RANKING, "saturation.json"].map(|name| folder.join(name));
    let is_added =
        |file: &&PathBuf| owner_of(file).is_some_and(|user| !fs::is_trusted(user) && Some(user) != owner);
    files.iter().find(is_added).map_or(Ok(()), |file| fs::refuse(file, fs::ANOTHER_USERS))
}

fn refuse_replaced(run: PathBuf) -> io::Result<PathBuf> {
    if !run_names::holds_another_run(&run) {
        return Ok(run);
    }
    let why = format!("this is not the run that its sweep made there: {}", run.display());
    Err(io::Error::new(io::ErrorKind::AlreadyExists, why))
}

fn is_proven(run: &Path) -> io::Result<bool> {
    // Whoever reads it says that it is no run.
    if !run.join(JOB).is_present() {
        return Ok(true);
    }
    for name in if Publication::look_in(run)? { &FINAL_FILES[..] } else { &[PARTIAL, ESTIMATE] } {
        let file = own::inside(run, name)?;
        match require_outputs(run, &[name]) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
            Err(error) if has_receipts(run)? => {
                let why =
                    format!("{} is not as its run wrote it: it is another's, or was edited", file.display());
                return Err(io::Error::new(error.kind(), why));
            }
            Err(_) => return Ok(false),
            Ok(()) => {}
        }
    }
    unless_absent(fs::metadata(run.join(TABLES)))?;
    Publication::refuse_earlier_tables(run)?;
    // A user may keep a table of their own beside the run's, or notes in its summary.
    if let Err(error) = require_outputs(run, &[TABLES, "summary.txt", "run.json", EXPLANATIONS[0]])
        && error.kind() == io::ErrorKind::AlreadyExists
    {
        let why = error.to_string();
        let why = why.trim_end_matches(", and is in the way");
        console::warn(&format!("warning: in {}, {why}, so its figures may be another run's", run.display()));
    }
    Ok(true)
}
