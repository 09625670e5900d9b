//! Giving a file its name, when several processes may do so at once.

use std::path::Path;
use std::{fs, io};

use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;

/// Gives a draft the name of `file`, or removes it if that is taken.
pub fn place_once(draft: &Path, file: &Path) -> io::Result<()> {
    if fs::hard_link(draft, file).is_ok() || file.try_exists()? {
        _ = fs::remove_file(draft);
        return Ok(());
    }
    // The file system has no hard links.
    match renameat_with(CWD, draft, CWD, file, RenameFlags::NOREPLACE) {
        Err(Errno::EXIST) => fs::remove_file(draft),
        renamed => renamed.or_else(|_| fs::rename(draft, file)),
    }
}
