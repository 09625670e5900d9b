//! Keeping the template to one thread. A forked worker has only the thread that forked it, so it would wait for ever
//! for any other, or for a lock that another held.

use std::io;
use std::thread::sleep;
use std::time::Duration;

use crate::procfs;

/// The exit status of a template that has more than one thread. It is `EBUSY`.
pub(crate) const THREADS_STATUS: u8 = 16;

/// What the user is then told.
pub(crate) const THREAD_LEFT: &str = "the model's `build` left a thread running, which workers can't inherit. \
    End its threads before it returns, as `std::thread::scope` does, or use rayon's parallel iterators";

/// What the user is told of a template that is blocked.
pub(crate) const BUILD_BLOCKED: &str = "the model's `build` waits for something that does not come. \
    Workers have no thread to run a task from `rayon::spawn`: use `rayon::scope` or parallel iterators";

/// Has rayon run all of its work on this thread, here and in the workers. Call it before the model is built.
pub(crate) fn confine_rayon() -> io::Result<()> {
    rayon::ThreadPoolBuilder::new()
        .num_threads(1)
        .use_current_thread()
        .build_global()
        .map_err(io::Error::other)
}

/// Whether this is the only thread of its process. One that has been joined may take a moment to go.
pub(crate) fn is_alone() -> bool {
    (0..400).any(|_| {
        let is_alone = procfs::stat("self").is_some_and(|stat| stat.num_threads == 1);
        if !is_alone {
            sleep(Duration::from_millis(5));
        }
        is_alone
    })
}
