//! For testing: keeps a run from ending before a test has done with it, however slow the test is.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use warpsim_files::outside as fs;
use warpsim_model::Time;

/// The file of `--pause-file`, which holds a virtual time. Past that time, and for as long as the file is there, the run
/// goes only as far as it must to cut each checkpoint that it is asked for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PausePoint(pub PathBuf);

impl PausePoint {
    /// The time in the file, unless that has been removed.
    fn time(&self) -> Option<Time> {
        fs::read_to_string(&self.0).ok()?.trim().parse().ok()
    }

    /// Whether a run that has got to `gvt` must wait.
    pub(crate) fn holds(&self, gvt: Time) -> bool {
        self.time().is_some_and(|time| gvt >= time)
    }
}
