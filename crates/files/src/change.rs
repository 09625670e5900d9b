//! Making, renaming and removing names. None of these calls follows a link in its last step.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::walk::{Place, Reached, split};

/// Makes a folder.
pub fn create_dir(path: impl AsRef<Path>) -> io::Result<()> {
    fs::create_dir(Place::of_name(path.as_ref())?)
}

/// Makes a folder that only its owner can enter.
pub fn create_private_dir(path: impl AsRef<Path>) -> io::Result<()> {
    DirBuilder::new().mode(0o700).create(Place::of_name(path.as_ref())?)
}

/// Makes a folder, and those above it, if need be. No other user's link may lead to it.
pub fn create_dir_all(path: impl AsRef<Path>) -> io::Result<()> {
    let path = path.as_ref();
    let create =
        || split(path).and_then(|(above, _)| above.require_unguided(path)).and_then(|()| create_dir(path));
    let made = match (create(), path.parent()) {
        (Err(error), Some(parent)) if error.kind() == ErrorKind::NotFound => {
            create_dir_all(parent).and_then(|()| create())
        }
        (made, _) => made,
    };
    made.or_else(|error| match Reached::folder(path) {
        Ok(folder) => folder.require_unguided(path),
        Err(unseen) if matches!(unseen.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Err(error),
        Err(unseen) => Err(unseen),
    })
}

/// Removes anything but a folder.
pub fn remove_file(path: impl AsRef<Path>) -> io::Result<()> {
    fs::remove_file(Place::of_name(path.as_ref())?)
}

/// Removes an empty folder.
pub fn remove_dir(path: impl AsRef<Path>) -> io::Result<()> {
    fs::remove_dir(Place::of_name(path.as_ref())?)
}

/// Removes a folder with all that is in it. Of a link, only the link goes.
pub fn remove_dir_all(path: impl AsRef<Path>) -> io::Result<()> {
    // A slash at the end would have a link followed.
    fs::remove_dir_all(Place::of_name(path.as_ref().components().as_path())?)
}

/// Gives a file or a folder another name, in place of whatever had it.
pub fn rename(from: impl AsRef<Path>, to: impl AsRef<Path>) -> io::Result<()> {
    fs::rename(Place::of_name(from.as_ref())?, Place::of_name(to.as_ref())?)
}

/// Likewise, unless that name is taken. Not every file system can do so.
pub fn rename_new(from: impl AsRef<Path>, to: impl AsRef<Path>) -> io::Result<()> {
    let (from, to) = (Place::of_name(from.as_ref())?, Place::of_name(to.as_ref())?);
    Ok(renameat_with(CWD, from.as_ref(), CWD, to.as_ref(), RenameFlags::NOREPLACE)?)
}

/// Gives a file a second name.
pub fn hard_link(original: impl AsRef<Path>, link: impl AsRef<Path>) -> io::Result<()> {
    fs::hard_link(Place::of_name(original.as_ref())?, Place::of_name(link.as_ref())?)
}

/// A file that has no name, on the disk of this folder.
pub fn unnamed_file_in(folder: impl AsRef<Path>) -> io::Result<File> {
    let (path, folder) = (folder.as_ref(), Reached::folder(folder.as_ref())?);
    folder.require_unguided(path)?;
    let place = folder.place(None, path);
    tempfile::tempfile_in(&place)
}
