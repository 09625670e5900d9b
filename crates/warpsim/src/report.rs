//! `warpsim report`: one page about some runs, in the first one's folder.

use std::path::{Path, PathBuf};

use miette::miette;
use warpsim_model::Time;
use warpsim_report::Study;
use warpsim_store::Store;

use crate::failure::{Failure, While};
use crate::{directory, display};

const PAGE: &str = "report.html";

pub(crate) fn report(folders: &[PathBuf]) -> Result<(), Failure> {
    let study = Study::read(folders, last_commit).map_err(|error| Failure::BadInput(miette!("{error}")))?;
    let path = folders[0].join(PAGE);
    warpsim_cluster::write_atomically(&folders[0], PAGE, study.page().as_bytes())
        .while_(format_args!("writing {}", path.display()))?;
    display::print(&path.display().to_string());
    Ok(())
}

/// How far a run has come, as far as the disks here know.
fn last_commit(out: &Path) -> Option<Time> {
    let runtime = tokio::runtime::Builder::new_current_thread().build().ok()?;
    let stores = directory::stores(out, &directory::job_in(out).ok()?.fingerprint());
    let commits =
        stores.iter().filter_map(|folder| runtime.block_on(Store::folder(folder).ok()?.checkpoints()).ok());
    commits.flatten().map(|checkpoint| checkpoint.time).max()
}
