//! The tables of a run that has stopped at `--until`. They have the names of the result's, and must never replace those.
//!
//! Both writers make a draft first, and then look for the other's. The writer of partial tables gives up if it sees one, or a
//! verdict. The writer of a verdict removes the other's, from which nothing can then be renamed, nor into it.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use warpsim_store::{entries_of, is_absent, unless_absent};

use crate::publishing::manifest::TABLES;
use crate::publishing::receipts;
use crate::{Publication, draft_of, drafted_name};

/// What the drafts of partial tables are named for.
pub const PARTIAL_TABLES: &str = "partial-tables";

/// A folder among a run's drafts, which is removed when this is dropped.
pub struct DraftFolder(PathBuf);

impl DraftFolder {
    /// Makes an empty one.
    pub fn new(out: &Path, name: &str) -> io::Result<Self> {
        let path = draft_of(out, name);
        fs::create_dir(&path).map(|()| Self(path))
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.0
    }
}

impl Drop for DraftFolder {
    fn drop(&mut self) {
        _ = fs::remove_dir_all(&self.0);
    }
}

fn drafts_of(out: &Path, name: &str) -> io::Result<Vec<PathBuf>> {
    let is_one = |entry: &fs::DirEntry| entry.file_name().to_str().and_then(drafted_name) == Some(name);
    Ok(entries_of(out)?.into_iter().filter(is_one).map(|entry| entry.path()).collect())
}

/// Keeps partial tables out of a folder. Hold what it returns until the verdict is there.
pub fn shut_out_partial_tables(out: &Path) -> io::Result<DraftFolder> {
    let sign = DraftFolder::new(out, TABLES)?;
    for (number, draft) in drafts_of(out, PARTIAL_TABLES)?.into_iter().enumerate() {
        unless_absent(fs::rename(draft, sign.path().join(number.to_string())))?;
    }
    Ok(sign)
}

/// Replaces the tables of a run that is not over with those in a draft of [`PARTIAL_TABLES`], which may have none.
pub fn reveal_partial_tables(draft: DraftFolder, out: &Path) -> io::Result<()> {
    if !drafts_of(out, TABLES)?.is_empty() || Publication::look_in(out)? {
        return Ok(());
    }
    let reveal = || {
        if !entries_of(draft.path())?.is_empty() {
            File::open(draft.path())?.sync_all()?;
            return Publication::reveal_tables(draft.path(), out);
        }
        receipts::withdraw_by(out, TABLES, |earlier| fs::rename(earlier, draft.path().join("earlier")))
    };
    reveal().or_else(|error| if is_absent(draft.path()) { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::publishing::publication_writer::tests::published;

    #[test]
    fn late_partial_tables_neither_replace_nor_remove_those_of_a_verdict() {
        for has_table in [true, false] {
            let folder = published();
            let (out, table) = (folder.path(), folder.path().join("tables/c.parquet"));
            let right = fs::read(&table).unwrap();
            let draft = || {
                let draft = DraftFolder::new(out, PARTIAL_TABLES).unwrap();
                if has_table {
                    fs::write(draft.path().join("c.parquet"), "partial").unwrap();
                }
                draft
            };
            let is_harmless = |draft| {
                reveal_partial_tables(draft, out).unwrap();
                fs::read(&table).is_ok_and(|found| found == right)
            };
            assert!(is_harmless(draft()));
            fs::remove_file(out.join("result.json")).unwrap();
            let (early, sign) = (draft(), shut_out_partial_tables(out).unwrap());
            assert!(is_harmless(draft()));
            drop(sign);
            assert!(is_harmless(early));
            assert!(!is_harmless(draft()));
        }
    }
}
