//! Input files that a host has compiled, and that its workers map into memory instead of reading them again.
//!
//! The memory has no name in any file system, so it vanishes with its last user however that one ends. Only
//! the pages that a process touches count as its own, even if it was forked from one that touched them all.
#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use memmap2::Mmap;
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, fcntl_get_seals, memfd_create};
use serde::{Deserialize, Serialize};
use warpsim_model::SharedBytes;

const IMMUTABLE: SealFlags = SealFlags::WRITE.union(SealFlags::SHRINK).union(SealFlags::GROW);

/// A job's compiled files, by the scenario's key that names each. Clones share one list.
#[derive(Clone, Debug, Default)]
pub struct CompiledFiles(Arc<Mutex<BTreeMap<String, Entry>>>);

#[derive(Debug)]
enum Entry {
    /// This process compiled the file at `source`. The memory is freed when the model is.
    Own { source: String, memory: Weak<SealedMemory> },
    /// The host did, and it can be opened here.
    Host(PathBuf),
}

/// Where a worker finds one of its host's compiled files.
#[derive(Serialize, Deserialize)]
pub(crate) struct Location {
    key: String,
    pub source: String,
    path: PathBuf,
}

impl CompiledFiles {
    /// What has been compiled for `key`, if anything.
    pub fn get(&self, key: &str) -> io::Result<Option<SharedBytes>> {
        let memory = match self.entries().get(key) {
            Some(Entry::Own { memory, .. }) => memory.upgrade(),
            Some(Entry::Host(path)) => Some(Arc::new(SealedMemory::open(path)?)),
            None => None,
        };
        Ok(memory.map(|memory| SharedBytes::from_owner(Owner(memory))))
    }

    /// Shares the compiled form of the file at `source`. If that fails, workers will compile their own.
    pub fn insert(&self, key: &str, source: &str, bytes: Vec<u8>) -> SharedBytes {
        let Ok(memory) = SealedMemory::create(&bytes).map(Arc::new) else { return bytes.into() };
        let entry = Entry::Own { source: source.to_owned(), memory: Arc::downgrade(&memory) };
        self.entries().insert(key.to_owned(), entry);
        SharedBytes::from_owner(Owner(memory))
    }

    pub(crate) fn locations(&self) -> Vec<Location> {
        let locate = |(key, entry): (&String, &Entry)| {
            let Entry::Own { source, memory } = entry else { return None };
            Some(Location { key: key.clone(), source: source.clone(), path: memory.upgrade()?.path() })
        };
        self.entries().iter().filter_map(locate).collect()
    }

    pub(crate) fn at(locations: Vec<Location>) -> Self {
        let entries = locations.into_iter().map(|location| (location.key, Entry::Host(location.path)));
        Self(Arc::new(Mutex::new(entries.collect())))
    }

    fn entries(&self) -> MutexGuard<'_, BTreeMap<String, Entry>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// They follow from the rest of the job, so they are no part of its identity.
impl PartialEq for CompiledFiles {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for CompiledFiles {}

/// Shared memory that nobody can change any more.
#[derive(Debug)]
struct SealedMemory {
    file: File,
    map: Mmap,
}

impl SealedMemory {
    fn create(bytes: &[u8]) -> io::Result<Self> {
        let mut file =
            File::from(memfd_create("warpsim-input", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
        file.write_all(bytes)?;
        fcntl_add_seals(&file, IMMUTABLE)?;
        Self::map(file)
    }

    fn open(path: &Path) -> io::Result<Self> {
        Self::map(File::open(path)?)
    }

    fn map(file: File) -> io::Result<Self> {
        if !fcntl_get_seals(&file)?.contains(IMMUTABLE) {
            return Err(io::Error::other("a compiled file is not sealed"));
        }
        // SAFETY: the seals, checked above, keep every process from changing the file's contents or size.
        let map = unsafe { Mmap::map(&file)? };
        Ok(Self { file, map })
    }

    /// Where this user's other processes can open it.
    fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.file.as_raw_fd()).into()
    }
}

struct Owner(Arc<SealedMemory>);

impl AsRef<[u8]> for Owner {
    fn as_ref(&self) -> &[u8] {
        &self.0.map
    }
}
