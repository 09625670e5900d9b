//! Second names for the files that a verdict stands on, for the instant in which it gets its own.
//!
//! No call renames one file on condition that others exist. A writer puts back what has been removed in that instant, and if it is
//! killed first, the next command does so from these links.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use warpsim_store::{entries_of, is_absent, own};

use crate::publishing::drafts::{draft_of, drafted_name};
use crate::publishing::manifest::TABLES;
use crate::publishing::publication::Publication;
use crate::publishing::receipts::{self, JOB};

/// Their folder is a draft of this name.
pub const SPARE_LINKS: &str = "spare-links";

/// They are removed when it is dropped.
pub(crate) struct SpareLinks(PathBuf);

impl SpareLinks {
    /// A file system that has no hard links, or no room, does without.
    pub fn make(out: &Path, names: &[&str]) -> Self {
        let folder = draft_of(out, SPARE_LINKS);
        // `tables` may be more private than the folder around it.
        if DirBuilder::new().mode(0o700).create(&folder).is_ok() {
            for file in names.iter().filter(|name| **name != JOB).map(|name| out.join(name)) {
                _ = fs::hard_link(&file, folder.join(file.file_name().unwrap_or_default()));
            }
        }
        Self(folder)
    }

    /// Only a file that has its receipt is the job's.
    fn put_back(&self, out: &Path) -> io::Result<()> {
        for spare in entries_of(&self.0)? {
            let is_table = spare.path().extension().is_some_and(|kind| kind == "parquet");
            let name = Path::new(if is_table { TABLES } else { "" }).join(spare.file_name());
            let folder = if is_table { own::inside(out, TABLES)? } else { out.into() };
            if is_absent(&out.join(&name))
                && receipts::covers(out, &name.to_string_lossy(), own::open(&spare.path())?)?
            {
                own::make(&folder)?;
                fs::hard_link(spare.path(), out.join(name))?;
                [&folder, out].iter().try_for_each(|folder| File::open(folder)?.sync_all())?;
            }
        }
        Ok(())
    }
}

impl Drop for SpareLinks {
    fn drop(&mut self) {
        _ = fs::remove_dir_all(&self.0);
    }
}

/// Does what a writer that was killed as it named its verdict has left undone.
pub fn finish_publishing(out: &Path) {
    for entry in entries_of(out).unwrap_or_default() {
        if entry.file_name().to_str().and_then(drafted_name) == Some(SPARE_LINKS)
            && own::require(&entry.path(), 1).is_ok()
        {
            let links = SpareLinks(entry.path());
            if Publication::is_in(out) {
                _ = links.put_back(out);
            }
        }
    }
}
