//! Giving a file its name, when several processes may do so at once.

use std::io;
use std::path::Path;

use warpsim_files::{self as fs, Look};

/// Gives a draft the name of `file`, or removes it if that is taken.
pub fn place_once(draft: &Path, file: &Path) -> io::Result<()> {
    if fs::hard_link(draft, file).is_ok() || file.try_is_present()? {
        _ = fs::remove_file(draft);
        return Ok(());
    }
    // The file system has no hard links.
    match fs::rename_new(draft, file) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => fs::remove_file(draft),
        renamed => renamed.or_else(|_| fs::rename(draft, file)),
    }
}
