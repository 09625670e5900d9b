//! Anonymous memory that other processes can map, seen as atomics.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::slice;
use std::sync::atomic::{AtomicU32, AtomicU64};

use memmap2::MmapRaw;
use rustix::fs::{MemfdFlags, memfd_create};

/// Some 32-bit words, which is what futexes are, and then 64-bit ones. It has no name in any file
/// system, so it vanishes with its last user however that one ends.
pub(super) struct Mapping {
    file: File,
    map: MmapRaw,
    futexes: usize,
}

impl Mapping {
    pub fn create(futexes: usize, words: usize) -> io::Result<Self> {
        let file = File::from(memfd_create("warpsim", MemfdFlags::CLOEXEC)?);
        file.set_len((4 * futexes + 8 * words) as u64)?;
        Self::map(file, futexes)
    }

    #[expect(clippy::disallowed_methods, reason = "the path is in /proc, and the file is in no folder")]
    pub fn open(path: &Path, futexes: usize) -> io::Result<Self> {
        Self::map(File::options().read(true).write(true).open(path)?, futexes)
    }

    fn map(file: File, futexes: usize) -> io::Result<Self> {
        let map = MmapRaw::map_raw(&file)?;
        assert!(futexes.is_multiple_of(2) && 4 * futexes <= map.len());
        Ok(Self { file, map, futexes })
    }

    /// Where this user's other processes can open it.
    pub fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.file.as_raw_fd()).into()
    }

    #[inline]
    pub fn futexes(&self) -> &[AtomicU32] {
        // SAFETY: the map is page-aligned, holds this many (checked in `map`) and lives as long as
        // `self`. Any bits are a valid atomic, and every process uses these bytes only as these atomics.
        unsafe { slice::from_raw_parts(self.map.as_ptr().cast(), self.futexes) }
    }

    #[inline]
    pub fn words(&self) -> &[AtomicU64] {
        let start = 4 * self.futexes;
        // SAFETY: as above, for the rest of the map. An even number of futexes keeps it aligned.
        unsafe { slice::from_raw_parts(self.map.as_ptr().add(start).cast(), (self.map.len() - start) / 8) }
    }
}
