//! Folders that a process makes for itself, and so may remove.

use std::io;
use std::path::{Path, PathBuf};

use warpsim_files as fs;
use warpsim_store::{is_absent, unless_absent};

/// The steps of a path that were not there when a command began. Dropping it removes those that are empty.
pub struct Made(Vec<PathBuf>);

impl Made {
    /// Call it before the folder is made.
    pub fn of(folder: &Path) -> Self {
        let is_new = |step: &&Path| step.file_name().is_some() && is_absent(step);
        Self(folder.ancestors().take_while(is_new).map(Path::to_owned).collect())
    }
}

impl Drop for Made {
    fn drop(&mut self) {
        self.0.iter().for_each(|folder| remove_if_empty(folder));
    }
}

/// For a folder whose name warpsim has chosen. Another user's that has taken its place stays.
pub fn remove_if_empty(folder: &Path) {
    _ = fs::open_folder(folder).and_then(|_| fs::remove_dir(folder));
}

/// Removes a subfolder in which warpsim keeps only copies, with all that it holds.
pub fn remove_cache(folder: &Path) -> io::Result<()> {
    unless_absent(fs::open_folder(folder).and_then(|_| fs::remove_dir_all(folder))).map(drop)
}
