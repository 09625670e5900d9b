//! However a `run --overwrite` exits, its folder is left with one run: the new one if that has begun, and otherwise the old.
//!
//! A process that has no memory or threads left can't see to that, and still has its locks. So it replaces itself with one
//! that does nothing else.

use std::env;
use std::os::unix::process::CommandExt;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::failure::Failure;
use crate::{console, overwrite};

/// It has the status to exit with.
const VARIABLE: &str = "WARPSIM_PUT_BACK";

static IS_UNDER_WAY: AtomicBool = AtomicBool::new(false);

/// Takes note that this command may have set a run aside.
pub(crate) fn begin() {
    if !IS_UNDER_WAY.swap(true, Relaxed) {
        let mut command = warpsim_runtime::program_command();
        command.args(env::args_os().skip(1));
        warpsim_runtime::before_abrupt_exit(move |status| {
            _ = command.env(VARIABLE, status.to_string()).exec()
        });
    }
}

/// Takes note that it has seen to the folder itself.
pub(crate) fn end() {
    IS_UNDER_WAY.store(false, Relaxed);
}

/// Does a command's `work`, unless this process is here only to clear up after it.
pub(crate) fn around(out: &Path, work: impl FnOnce() -> Result<(), Failure>) -> Result<(), Failure> {
    let conclude = || {
        if let Err(failure) = overwrite::conclude(out) {
            console::warn(&failure.to_string());
        }
    };
    if let Some(status) = env::var(VARIABLE).ok().and_then(|status| status.parse().ok()) {
        conclude();
        std::process::exit(status);
    }
    let outcome = catch_unwind(AssertUnwindSafe(work));
    if IS_UNDER_WAY.load(Relaxed) {
        conclude();
    }
    outcome.unwrap_or_else(|panic| resume_unwind(panic))
}
