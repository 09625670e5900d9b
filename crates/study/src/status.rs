//! How far a run has got. That is read from its folder, since other processes may work on the same sweep.

use std::io;
use std::path::Path;

use serde_json::Value;
use warpsim_run_folder::{Lock, is_written, withdraw_output};
use warpsim_store::{held, own, unless_absent};

use crate::directory::{self, ESTIMATE, read_json};
use crate::failure::Failure;
use crate::outcome::{Assessment, Warning};

pub(super) const DONE: &str = "done";
/// The same of an estimate.
pub(super) const ESTIMATED: &str = "estimated";
/// The code of the warning that a job needs more than `host.memory`.
pub(super) const OUT_OF_MEMORY: &str = "out_of_memory";
/// The column of the figures that miss their expectations. Only runs that expect something have it.
pub(super) const UNMET: &str = "unmet";
const FAILURE: &str = "failure.txt";
const CLAIM: &str = ".claim";

pub(super) enum Status {
    /// It has a `result.json` or an `estimate.json`, though the network in it may have deadlocked.
    Published(Value, Assessment),
    /// The design reached an impossible state: where, and why.
    Bug(String),
    Failed(String),
    /// Not begun, under way, or interrupted.
    Unfinished,
}

impl Status {
    /// A run whose files can't be read has failed. It must not pass for one that another process has yet to finish.
    pub fn of(folder: &Path) -> Self {
        Self::read(folder).unwrap_or_else(Self::unreadable)
    }

    pub fn unreadable(error: io::Error) -> Self {
        Self::Failed(held::named(&format!("its files can't be read: {error}")))
    }

    fn read(folder: &Path) -> io::Result<Self> {
        let name = if is_written(folder, ESTIMATE)? { ESTIMATE } else { "result.json" };
        Ok(if is_written(folder, name)? {
            let result = read_json(&folder.join(name))?;
            let assessment = Assessment::of(&result);
            Self::Published(result, assessment)
        } else if is_written(folder, "diagnostic.json")? {
            let bug: Value = read_json(&folder.join("diagnostic.json"))?;
            let text = |key: &str| bug[key].as_str().unwrap_or_default().to_owned();
            Self::Bug(format!("{}: {}", text("lp"), text("reason")))
        } else if is_written(folder, FAILURE)? {
            // Another process may have just begun the run again.
            unless_absent(own::read_to_string(&folder.join(FAILURE)))?.map_or(Self::Unfinished, Self::Failed)
        } else {
            Self::Unfinished
        })
    }

    /// Only a run that completed is `done`. Any other that has a result goes by its outcome.
    pub fn word(&self) -> &str {
        match self {
            Self::Published(result, Assessment { failure: None, .. }) => {
                if is_estimate(result) {
                    ESTIMATED
                } else {
                    DONE
                }
            }
            Self::Published(_, assessment) => &assessment.outcome,
            Self::Bug(_) => "bug",
            Self::Failed(_) => "failed",
            Self::Unfinished => "unfinished",
        }
    }

    /// Why it is not `done`.
    pub fn reason(&self) -> Option<&str> {
        match self {
            Self::Published(_, assessment) => assessment.failure.as_deref(),
            Self::Bug(why) | Self::Failed(why) => Some(why),
            Self::Unfinished => Some("it has not been run to its end yet"),
        }
    }

    pub fn result(&self) -> Option<&Value> {
        if let Self::Published(result, _) = self { Some(result) } else { None }
    }

    /// The same, if all its traffic came to its end.
    pub fn complete_result(&self) -> Option<&Value> {
        self.result().filter(|_| self.reason().is_none())
    }

    /// Whether its packets miss an expectation.
    pub fn is_unmet(&self) -> bool {
        matches!(self, Self::Published(result, it) if !is_estimate(result) && it.unmet().next().is_some())
    }

    /// Whether it has expectations, and is an estimate, which meets none.
    pub fn is_unjudged(&self) -> bool {
        matches!(self, Self::Published(result, it) if is_estimate(result) && !it.expectations.is_empty())
    }

    pub fn warnings(&self) -> &[Warning] {
        if let Self::Published(_, assessment) = self { &assessment.warnings } else { &[] }
    }

    /// Whether running it again could change nothing.
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Published(..) | Self::Bug(_))
    }
}

pub(super) fn is_estimate(result: &Value) -> bool {
    result["fidelity"] == "flow"
}

pub(super) fn record_failure(folder: &Path, why: &str) -> Result<(), Failure> {
    directory::publish(folder, FAILURE, held::named(why))
}

/// Takes a run for this process, until the lock is dropped, unless another has it.
pub(super) fn claim(folder: &Path) -> io::Result<Option<Lock>> {
    held::renew_if_removed(folder);
    folder.parent().into_iter().chain([folder]).try_for_each(own::make)?;
    Ok(try_lock(folder)?.inspect(|_| _ = withdraw_output(folder, FAILURE)))
}

/// Locks the folder of a run or a search, unless another process has.
pub(super) fn try_lock(folder: &Path) -> io::Result<Option<Lock>> {
    Lock::try_take(&folder.join(CLAIM), true)
}
