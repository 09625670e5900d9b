//! How far a run has got. Only its folder knows, since other processes may work on the same sweep.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::Path;

use serde_json::Value;

use crate::directory::{self, read_json};
use crate::failure::Failure;

const FAILURE: &str = "failure.txt";
const CLAIM: &str = ".claim";

pub(super) enum Standing {
    /// With its `result.json`.
    Done(Value),
    /// The design reached an impossible state: where, and why.
    Bug(String),
    Failed(String),
    /// Not begun, under way, or interrupted.
    Unfinished,
}

impl Standing {
    pub fn of(folder: &Path) -> Self {
        if let Ok(result) = read_json(&folder.join("result.json")) {
            Self::Done(result)
        } else if let Ok(bug) = read_json::<Value>(&folder.join("diagnostic.json")) {
            let text = |key: &str| bug[key].as_str().unwrap_or_default().to_owned();
            Self::Bug(format!("{}: {}", text("lp"), text("reason")))
        } else {
            fs::read_to_string(folder.join(FAILURE)).map_or(Self::Unfinished, Self::Failed)
        }
    }

    pub fn word(&self) -> &'static str {
        match self {
            Self::Done(_) => "done",
            Self::Bug(_) => "bug",
            Self::Failed(_) => "failed",
            Self::Unfinished => "unfinished",
        }
    }

    pub fn reason(&self) -> Option<&str> {
        if let Self::Bug(why) | Self::Failed(why) = self { Some(why) } else { None }
    }

    /// Whether running it again could change nothing.
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Done(_) | Self::Bug(_))
    }
}

pub(super) fn record_failure(folder: &Path, why: &str) -> Result<(), Failure> {
    directory::write(folder, FAILURE, why)
}

/// Takes a run for this process, until the file is dropped, unless another has it.
pub(super) fn claim(folder: &Path) -> io::Result<Option<File>> {
    warpsim_store::make_folder(folder)?;
    let file = File::create(folder.join(CLAIM))?;
    if let Err(TryLockError::WouldBlock) = file.try_lock() {
        return Ok(None);
    }
    _ = fs::remove_file(folder.join(FAILURE));
    Ok(Some(file))
}
