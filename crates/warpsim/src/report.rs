//! `warpsim report`: one page about some runs, in the first one's folder.

use std::error::Error;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use miette::miette;
use rustix::fs::{Access, Mode, access};
use rustix::io::Errno;
use warpsim_catalog::CheckpointId;
use warpsim_files as fs;
use warpsim_report::{Snapshot, Study};
use warpsim_run_folder::{REPORT, report_page};
use warpsim_runtime::{Job, Simulation};

use crate::arguments::default_handler_limit;
use crate::directory::{PARTIAL, TABLES};
use crate::failure::{Failure, While};
use crate::provenance::Subjects;
use crate::publish::summary_text;
use crate::records::Stores;
use crate::scenario::{self, ModelKind};
use crate::{claim, console, directory, partial, tables};

/// A run that is going on removes old checkpoints, perhaps while one is being read. Then a newer one is tried.
const ATTEMPTS: usize = 3;

pub(crate) fn report(folders: &[PathBuf], models: &[ModelKind]) -> Result<(), Failure> {
    let subjects = Subjects::open(folders)?;
    let scratch = directory::scratch().while_("making a temporary folder, which TMPDIR chooses")?;
    let study = Study::read(folders, &|out| snapshot(out, scratch.path(), models))
        .map_err(|error| Failure::BadInput(miette!("{error}")))?;
    if is_read_only(&folders[0]) || keeps_anothers_page(&folders[0]) {
        let page = write_elsewhere(&report_page::with_receipt(&study.page()))
            .while_("writing the page in another folder")?;
        console::warn(&format!(
            "{} can't be written, so the page is in another folder.",
            folders[0].join(REPORT).display()
        ));
        console::print(&page.display().to_string());
        return Ok(());
    }
    let page = folders[0].join(REPORT);
    let written = {
        let _slow = directory::warn_if_file_is_slow(page.display().to_string());
        subjects
            .add(|| report_page::publish(&folders[0], &study.page()), || report_page::withdraw(&folders[0]))?
    };
    directory::blame_users_file(&folders[0], written, format_args!("writing {}", page.display()))?;
    console::print(&page.display().to_string());
    Ok(())
}

/// Whether a folder is a colleague's or an archive's, which this user may not write in.
fn is_read_only(folder: &Path) -> bool {
    matches!(access(folder, Access::WRITE_OK), Err(Errno::ACCESS | Errno::ROFS))
}

/// Whether a folder is sticky, and holds a page that this user may therefore not replace.
fn keeps_anothers_page(folder: &Path) -> bool {
    let (Ok(page), Ok(folder)) = (fs::symlink_metadata(folder.join(REPORT)), fs::metadata(folder)) else {
        return false;
    };
    let is_sticky = Mode::from_raw_mode(folder.mode()).contains(Mode::SVTX);
    is_sticky && ![0, page.uid(), folder.uid()].contains(&rustix::process::geteuid().as_raw())
}

/// Writes a new file in the working folder, or else among the temporary ones, and returns its path.
fn write_elsewhere(page: &str) -> io::Result<PathBuf> {
    let folder = if is_read_only(Path::new(".")) { std::env::temp_dir() } else { ".".into() };
    let file =
        std::path::absolute(folder)?.join(format!("report-{:08x}.html", warpsim_transport::random() as u32));
    fs::create_private(&file)?.write_all(page.as_bytes()).inspect_err(|_| _ = fs::remove_file(&file))?;
    Ok(file)
}

/// How far an unfinished run has come, as far as the disks here know. Its files are made in `scratch`.
fn snapshot(out: &Path, scratch: &Path, models: &[ModelKind]) -> Option<Snapshot> {
    let job = claim::job_in(out).ok()?;
    let stores = Stores::of_run(out, &job, None).ok()?;
    let mut checkpoint = stores.last_commit().ok()??;
    let files =
        scenario::rebuild(&job, models).map_err(|failure| failure.to_string()).and_then(|simulation| {
            let mut files = write_files(checkpoint, &stores, (&job, &*simulation), scratch);
            for _ in 1..ATTEMPTS {
                let Some(newer) =
                    stores.last_commit().ok().flatten().filter(|&last| files.is_err() && last != checkpoint)
                else {
                    break;
                };
                (checkpoint, files) = (newer, write_files(newer, &stores, (&job, &*simulation), scratch));
            }
            files.map_err(|error| error.to_string())
        });
    Some(Snapshot { time: checkpoint.time, files })
}

/// Writes what the run would publish if it ended at a checkpoint, and returns the folder.
fn write_files(
    checkpoint: CheckpointId,
    stores: &Stores,
    (job, simulation): (&Job, &dyn Simulation),
    scratch: &Path,
) -> Result<PathBuf, Box<dyn Error>> {
    let folder = scratch.join(format!("{:016x}", warpsim_transport::random()));
    fs::create_dir(&folder)?;
    let (conclusion, rows) =
        partial::with_rows(checkpoint, stores, (job, simulation), default_handler_limit(), &folder)?;
    fs::create_dir(folder.join(TABLES))?;
    tables::write_into(&folder.join(TABLES), &conclusion, rows)?;
    fs::write(folder.join("summary.txt"), summary_text(&conclusion, job))?;
    fs::write(folder.join(PARTIAL), partial::json(&conclusion, job, checkpoint.time))?;
    Ok(folder)
}
