//! What `run` and `host` do with a run that another release has finished.

use std::path::Path;

use serde_json::Value;
use warpsim_cluster::Folder;
use warpsim_recovery::HostId;
use warpsim_runtime::Job;
use warpsim_transport::Hosts;

use crate::arguments::CommonFlags;
use crate::claim::{finished_by_another_release, job_and_build_in, job_of_another_release};
use crate::directory::{self, ESTIMATE};
use crate::display::Display;
use crate::failure::Failure;
use crate::scenario::ModelKind;
use crate::scenario::stored::{StoredFiles, Values};
use crate::{console, overwrite};

pub const MODELS_MAY_DIFFER: &str =
    "Its model may differ: give --out another folder for this release's figures.";

/// Shows the verdict that another release has left for this scenario, if there is one. It writes nothing, unless an
/// `--overwrite` that was killed has set that run aside.
pub fn show_stored_verdict(flags: &CommonFlags, models: &[ModelKind]) -> Option<Result<(), Failure>> {
    let out = &flags.out();
    overwrite::recall(out, |run| {
        finished_by_another_release(run).is_some_and(|job| is_of(&job, flags, models))
    });
    Some(open_stored(finished_by_another_release(out)?, flags, models)?.verdict(out))
}

/// Likewise for a host that was only told how the run ended, and which `hosts` have its files.
pub(crate) fn show_stored_completion(
    flags: &CommonFlags,
    models: &[ModelKind],
    me: Option<HostId>,
    hosts: impl FnOnce() -> Option<Hosts>,
) -> Option<Result<(), Failure>> {
    let out = &flags.out();
    let job = job_of_another_release(out)?;
    let (completion, hosts) = (Folder::completion_by(out, me?, &job_and_build_in(out)?.1)?, hosts()?);
    Some(open_stored(job, flags, models)?.verdict_elsewhere(&completion, &hosts))
}

/// Says that another release has finished this job, if it is the command's.
fn open_stored(job: Job, flags: &CommonFlags, models: &[ModelKind]) -> Option<Display> {
    if !is_of(&job, flags, models) {
        return None;
    }
    let mut display = Display::new(flags.json, Default::default());
    display.found_finished();
    display.warn(&format!("Another release of warpsim made this run. {MODELS_MAY_DIFFER}"));
    Some(display)
}

/// The folder's estimate, if another release has made it by this command.
pub(crate) fn stored_estimate(out: &Path, flags: &CommonFlags, models: &[ModelKind]) -> Option<Value> {
    job_of_another_release(out).filter(|job| is_of(job, flags, models))?;
    let estimate = directory::read_json(&out.join(ESTIMATE)).ok()?;
    console::warn(&format!("Another release of warpsim made this estimate. {MODELS_MAY_DIFFER}"));
    Some(estimate)
}

fn is_of(job: &Job, CommonFlags { source, .. }: &CommonFlags, models: &[ModelKind]) -> bool {
    Values::of_job(job, models).is_some_and(|stored| Some(stored) == Values::of_source(source, models))
        && StoredFiles::beside(source).are_those_of(job)
}
