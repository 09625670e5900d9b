//! Which bytes of its file a lock covers. They say which folder it is for, since a copy of hard links has the very same file.
//!
//! Each folder has a region, by its inode's number. A sharer locks one byte there. An exclusive lock covers all regions, and its
//! length has the folder's number.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;

use nix::fcntl::{FcntlArg, fcntl};
use nix::libc::{self, c_short, flock, off_t};

const FIRST_REGION: off_t = 1 << 62;
const REGION: off_t = 1 << 32;
const REGIONS: off_t = 1 << 29;
const END_OF_REGIONS: off_t = FIRST_REGION + REGIONS * REGION;
/// A range's length, for all from its start on.
pub(super) const TO_THE_END: off_t = 0;

pub(super) fn range(kind: libc::c_int, l_start: off_t, l_len: off_t) -> flock {
    flock { l_type: kind as c_short, l_whence: libc::SEEK_SET as c_short, l_start, l_len, l_pid: 0 }
}

/// One of the locks that are in the way of this one.
pub(super) fn obstacle(file: &File, mut wanted: flock) -> io::Result<Option<flock>> {
    fcntl(file, FcntlArg::F_OFD_GETLK(&mut wanted))?;
    Ok(Some(wanted).filter(|found| libc::c_int::from(found.l_type) != libc::F_UNLCK))
}

/// A lock that is wanted.
pub(super) struct Request {
    folder: off_t,
    exclusive: bool,
    pub range: flock,
}

impl Request {
    pub fn new(folders_inode: u64, exclusive: bool) -> Self {
        // Some file systems keep what differs between two inodes in the high bits.
        let hash = blake3::hash(&folders_inode.to_le_bytes());
        let folder =
            off_t::from(u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("it is longer"))) % REGIONS;
        let range = match exclusive {
            true => range(libc::F_WRLCK, 0, END_OF_REGIONS + folder),
            false => {
                range(libc::F_WRLCK, FIRST_REGION + folder * REGION + off_t::from(super::names::random()), 1)
            }
        };
        Self { folder, exclusive, range }
    }

    /// Whether a writer holds this file against it. One that holds it under another name, for another folder, does not.
    pub fn has_rival(&self, file: &File) -> io::Result<bool> {
        let has_other_names = file.metadata()?.nlink() > 1;
        let is_rival =
            |found| !has_other_names || folder_of(found).is_none_or(|folder| folder == self.folder);
        let is_in =
            |start, length| Ok(obstacle(file, range(libc::F_RDLCK, start, length))?.is_some_and(is_rival));
        match self.exclusive {
            true if has_other_names && is_in(FIRST_REGION + self.folder * REGION, REGION)? => Ok(true),
            true => is_in(0, TO_THE_END),
            // Sharers keep off the first byte, so a lock on that is an exclusive one.
            false => is_in(0, 1),
        }
    }
}

/// Another program's lock names none.
fn folder_of(lock: flock) -> Option<off_t> {
    let folder = match lock.l_start {
        0 => lock.l_len - END_OF_REGIONS,
        start => (start - FIRST_REGION).div_euclid(REGION),
    };
    (0..REGIONS).contains(&folder).then_some(folder)
}
