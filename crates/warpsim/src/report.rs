//! `warpsim report`: one page about some runs, in the first one's folder.

use std::path::PathBuf;

use miette::miette;
use warpsim_report::Study;

use crate::failure::Failure;
use crate::{directory, display, records};

const PAGE: &str = "report.html";

pub(crate) fn report(folders: &[PathBuf]) -> Result<(), Failure> {
    let study =
        Study::read(folders, records::last_commit).map_err(|error| Failure::BadInput(miette!("{error}")))?;
    directory::write(&folders[0], PAGE, study.page())?;
    display::print(&folders[0].join(PAGE).display().to_string());
    Ok(())
}
