//! Looking at what is there, and listing folders.

use std::ffi::OsString;
use std::fs::{self, File, FileType, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::refusal::is_refusal;
use crate::walk::Place;

/// What a path leads to.
pub fn metadata(path: impl AsRef<Path>) -> io::Result<Metadata> {
    fs::metadata(Place::behind(path.as_ref())?)
}

/// What has this name, even if it is a link or another user's.
pub fn symlink_metadata(path: impl AsRef<Path>) -> io::Result<Metadata> {
    fs::symlink_metadata(Place::of_name(path.as_ref())?)
}

/// The full path of what a path leads to, with no link in it.
pub fn canonicalize(path: impl AsRef<Path>) -> io::Result<PathBuf> {
    fs::canonicalize(Place::behind(path.as_ref())?)
}

/// Whether this path is seen to lead to no file, or to another than this one.
pub fn has_lost_name(file: &File, path: &Path) -> bool {
    match (file.metadata(), symlink_metadata(path)) {
        (Ok(open), Ok(named)) => named.ino() != open.ino(),
        (Ok(_), Err(error)) => error.kind() == ErrorKind::NotFound,
        _ => false,
    }
}

/// What takes the place of [`Path`]'s own questions.
pub trait Look {
    /// Whether the name is taken, also by something that would be refused. It is [`Path::try_exists`].
    fn try_is_present(&self) -> io::Result<bool>;
    /// The same, where a look that fails is a no. It is [`Path::exists`].
    fn is_present(&self) -> bool {
        self.try_is_present().unwrap_or(false)
    }
    /// It is [`Path::is_dir`].
    fn is_folder(&self) -> bool;
    /// It is [`Path::is_file`].
    fn is_plain_file(&self) -> bool;
    /// It is [`Path::is_symlink`].
    fn is_link(&self) -> bool;
}

impl Look for Path {
    fn try_is_present(&self) -> io::Result<bool> {
        let found = match symlink_metadata(self) {
            Ok(link) if link.is_symlink() => {
                metadata(self).or_else(|error| if is_refusal(&error) { Ok(link) } else { Err(error) })
            }
            found => found,
        };
        match found {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
            found => found.map(|_| true),
        }
    }

    fn is_folder(&self) -> bool {
        metadata(self).is_ok_and(|found| found.is_dir())
    }

    fn is_plain_file(&self) -> bool {
        metadata(self).is_ok_and(|found| found.is_file())
    }

    fn is_link(&self) -> bool {
        symlink_metadata(self).is_ok_and(|found| found.is_symlink())
    }
}

/// Lists a folder.
pub fn read_dir<P: AsRef<Path>>(
    folder: P,
) -> io::Result<impl Iterator<Item = io::Result<DirEntry>> + use<P>> {
    let folder = folder.as_ref().to_owned();
    let entries = fs::read_dir(Place::behind(&folder)?)?;
    Ok(entries.map(move |entry| entry.map(|entry| DirEntry { path: folder.join(entry.file_name()), entry })))
}

/// One of the things in a folder. Nothing here follows a link.
#[derive(Debug)]
pub struct DirEntry {
    path: PathBuf,
    entry: fs::DirEntry,
}

impl DirEntry {
    /// The folder's path, as it was given, with the name.
    pub fn path(&self) -> PathBuf {
        self.path.clone()
    }

    /// The name alone.
    pub fn file_name(&self) -> OsString {
        self.entry.file_name()
    }

    /// What kind of thing it is.
    pub fn file_type(&self) -> io::Result<FileType> {
        self.entry.file_type()
    }

    /// Its size, owner and times.
    pub fn metadata(&self) -> io::Result<Metadata> {
        self.entry.metadata()
    }
}
