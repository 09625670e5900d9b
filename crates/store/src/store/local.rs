//! What is done to a store's folder directly, without opening it.

use std::collections::BTreeSet;
use std::io;

use object_store::path::Path;
use warpsim_files::{self as fs, Look};
use warpsim_model::Time;

use super::Store;
use crate::folder::{entries_of, make_folder_with};
use crate::name;

impl Store {
    /// Whether a folder has been made a store.
    pub fn is_in(folder: &std::path::Path) -> bool {
        name::FOLDERS.iter().any(|part| folder.join(part).is_folder())
    }

    /// Whether a folder is seen to lack any of those that a store is made with.
    pub fn lacks_a_part(folder: &std::path::Path) -> bool {
        name::FOLDERS.iter().any(|part| crate::is_absent(&folder.join(part)))
    }

    /// Removes the half-written files that a crash left in a folder. Nobody may be writing to it.
    pub fn remove_partial_files(folder: &std::path::Path) {
        let entries = name::FOLDERS.map(|part| fs::read_dir(folder.join(part)));
        for entry in entries.into_iter().flatten().flatten().flatten() {
            if entry.file_name().as_encoded_bytes().contains(&b'#') {
                _ = fs::remove_file(entry.path());
            }
        }
    }

    /// Gives up all of a folder's [claims](Self::claim).
    pub fn forget_claims(folder: &std::path::Path) -> io::Result<()> {
        let claims = folder.join(name::EPOCHS);
        for claim in entries_of(&claims)? {
            crate::unless_absent(fs::remove_file(claim.path()))?;
        }
        crate::unless_absent(fs::open_dir(claims))?.map_or(Ok(()), |claims| claims.sync_all())
    }

    /// Whether a folder is seen to have the record of a commit.
    pub fn has_record(folder: &std::path::Path) -> bool {
        Self::last_recorded(folder).is_ok_and(|time| time > Time::ZERO)
    }

    /// The latest time that a commit record in this folder is named for, even one that is damaged.
    pub fn last_recorded(folder: &std::path::Path) -> io::Result<Time> {
        Ok(Self::recorded_times(folder)?.pop_last().unwrap_or_default())
    }

    /// All the times that its commit records are named for.
    pub fn recorded_times(folder: &std::path::Path) -> io::Result<BTreeSet<Time>> {
        let names = entries_of(&folder.join(name::COMMITS))?.into_iter().map(|entry| entry.file_name());
        let recorded = names.filter_map(|file| name::to_checkpoint(&Path::from(file.to_str()?)));
        Ok(recorded.map(|checkpoint| checkpoint.time).collect())
    }

    /// Moves the files of one folder into another on the same disk. Two hosts may race to do so.
    ///
    /// A file that can never be moved stays where it is. One whose move fails otherwise does not hold up the rest.
    pub fn move_files(from: &std::path::Path, into: &std::path::Path) -> io::Result<()> {
        use io::ErrorKind::{CrossesDevices, NotFound, PermissionDenied, ReadOnlyFilesystem};
        let mut outcome = Ok(());
        for part in name::FOLDERS {
            fs::create_dir_all(into.join(part))?;
            for entry in entries_of(&from.join(part))? {
                match fs::rename(entry.path(), into.join(part).join(entry.file_name())) {
                    Err(it)
                        if matches!(
                            it.kind(),
                            NotFound | CrossesDevices | PermissionDenied | ReadOnlyFilesystem
                        ) => {}
                    moved => outcome = outcome.and(moved),
                }
            }
            fs::open_dir(into.join(part))?.sync_all()?;
        }
        outcome
    }

    /// Gives another folder all the files of one, the commit records last. It fails unless they are on one file system.
    pub fn link_files(from: &std::path::Path, into: &std::path::Path) -> io::Result<()> {
        Self::link_parts(from, into, &name::FOLDERS)
    }

    /// The same, but without its [claims](Self::claim).
    pub fn link_checkpoints(from: &std::path::Path, into: &std::path::Path) -> io::Result<()> {
        Self::link_parts(from, into, &[name::KEPT, name::CHECKPOINTS, name::ROWS, name::COMMITS])
    }

    fn link_parts(from: &std::path::Path, into: &std::path::Path, parts: &[&str]) -> io::Result<()> {
        make_folder_with(into, &name::FOLDERS)?;
        for part in parts {
            for entry in fs::read_dir(from.join(part))? {
                let entry = entry?;
                let link = into.join(part).join(entry.file_name());
                fs::hard_link(entry.path(), &link)
                    .or_else(|error| if link.is_present() { Ok(()) } else { Err(error) })?;
            }
            fs::open_dir(into.join(part))?.sync_all()?;
        }
        Ok(())
    }
}
