//! What `run` and `host` do with a run that another release has finished.

use crate::arguments::CommonFlags;
use crate::claim::finished_by_another_release;
use crate::display::Display;
use crate::failure::Failure;
use crate::scenario::ModelKind;
use crate::scenario::stored::{StoredFiles, Values};

pub(crate) const MODELS_MAY_DIFFER: &str =
    "Its model may differ: give --out another folder for this release's figures.";

/// Shows the verdict that another release has left for this scenario, if there is one. It writes nothing.
pub(crate) fn show_stored_verdict(flags: &CommonFlags, models: &[ModelKind]) -> Option<Result<(), Failure>> {
    let (out, source) = (&flags.out(), &flags.source);
    let job = finished_by_another_release(out)?;
    if Values::of_job(&job, models)? != Values::of_source(source, models)?
        || !StoredFiles::beside(source).are_those_of(&job)
    {
        return None;
    }
    let mut display = Display::new(flags.json, Default::default());
    display.found_finished();
    display.warn(&format!("Another release of warpsim made this run. {MODELS_MAY_DIFFER}"));
    Some(display.verdict(out))
}
