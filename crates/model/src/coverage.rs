//! Lets tests see which fast paths a run of the program has taken, in whichever of its processes. A release build has none of this.

use std::io::Write;

/// The variable that names a file, to which each process adds a line for each fast path that it takes.
pub const VARIABLE: &str = "WARPSIM_FAST_PATHS";

/// Notes that the fast path with this name is being taken.
#[doc(hidden)]
#[macro_export]
macro_rules! note_fast_path {
    ($name:literal) => {
        if cfg!(debug_assertions) {
            static NOTED: ::std::sync::Once = ::std::sync::Once::new();
            NOTED.call_once(|| $crate::coverage::note(concat!($name, "\n")));
        }
    };
}

/// Adds a `line` to the file, if there is one.
#[cold]
#[expect(clippy::disallowed_methods, reason = "only tests name the file, and only a debug build writes it")]
pub fn note(line: &str) {
    if let Some(path) = std::env::var_os(VARIABLE) {
        _ = std::fs::File::options().append(true).open(path).and_then(|mut it| it.write_all(line.as_bytes()));
    }
}
