//! Input files that a host has compiled, and that its workers map into memory instead of reading them again.
//!
//! The memory has no name in any file system, so it vanishes with its last user however that one ends. Only
//! the pages that a process touches count as its own, even if it was forked from one that touched them all.
//! A large one is on disk if it can be, so that a host keeps in memory only the pages that its own workers use.
#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use memmap2::Mmap;
use rustix::fs::{MemfdFlags, Mode, OFlags, SealFlags, fcntl_add_seals, fcntl_get_seals, memfd_create};
use serde::{Deserialize, Serialize};
use warpsim_files::outside as fs;
use warpsim_model::SharedBytes;

const IMMUTABLE: SealFlags = SealFlags::WRITE.union(SealFlags::SHRINK).union(SealFlags::GROW);
const BYTES_AT_ONCE: usize = 8 << 20;
const MOST_IN_MEMORY: usize = 64 << 20;

/// A job's compiled files, by the scenario's key that names each. Clones share one list.
#[derive(Clone, Debug, Default)]
pub struct CompiledFiles(Arc<Mutex<BTreeMap<String, Entry>>>);

#[derive(Clone, Debug)]
enum Entry {
    /// This process compiled the file at `source`. The memory is freed when the model is.
    Own { source: String, memory: Weak<SealedMemory> },
    /// Another process on this machine did.
    Elsewhere(Location),
}

/// Where other processes on this machine find a compiled file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Location {
    key: String,
    pub(crate) source: String,
    path: PathBuf,
}

impl CompiledFiles {
    /// What has been compiled for `key`, if anything.
    pub fn get(&self, key: &str) -> io::Result<Option<SharedBytes>> {
        let memory = match self.entries().get(key) {
            Some(Entry::Own { memory, .. }) => memory.upgrade(),
            Some(Entry::Elsewhere(location)) => Some(Arc::new(SealedMemory::open(&location.path)?)),
            None => None,
        };
        Ok(memory.map(|memory| SharedBytes::from_owner(Owner(memory))))
    }

    /// Shares the compiled form of the file at `source`. If that fails, workers will compile their own.
    pub fn insert(&self, key: &str, source: &str, mut bytes: Vec<u8>) -> SharedBytes {
        let on_disk =
            (bytes.len() > MOST_IN_MEMORY).then(|| SealedMemory::on_disk(&mut bytes).ok()).flatten();
        let memory = on_disk.or_else(|| SealedMemory::in_memory(&mut bytes).ok());
        memory.map_or_else(|| bytes.into(), |memory| self.keep(key, source, memory))
    }

    /// The same for so many bytes, which `write` gives without holding them.
    pub fn insert_written(
        &self,
        key: &str,
        source: &str,
        size: usize,
        write: &dyn Fn(&mut dyn io::Write) -> io::Result<()>,
    ) -> io::Result<SharedBytes> {
        let on_disk =
            || nameless_file().and_then(|mut file| write(&mut file).and_then(|()| SealedMemory::map(file)));
        if let Some(Ok(memory)) = (size > MOST_IN_MEMORY).then(on_disk) {
            return Ok(self.keep(key, source, memory));
        }
        let mut bytes = Vec::with_capacity(size);
        write(&mut bytes).map(|()| self.insert(key, source, bytes))
    }

    fn keep(&self, key: &str, source: &str, memory: SealedMemory) -> SharedBytes {
        let memory = Arc::new(memory);
        if memory.map.len() > MOST_IN_MEMORY {
            // Compiling it has taken as much again.
            crate::failures::memory::release_free_memory();
        }
        let entry = Entry::Own { source: source.to_owned(), memory: Arc::downgrade(&memory) };
        self.entries().insert(key.to_owned(), entry);
        SharedBytes::from_owner(Owner(memory))
    }

    /// Where they are, for as long as the process that compiled them keeps its model.
    pub fn locations(&self) -> Vec<Location> {
        let locate = |(key, entry): (&String, &Entry)| match entry {
            Entry::Own { source, memory } => {
                Some(Location { key: key.clone(), source: source.clone(), path: memory.upgrade()?.path() })
            }
            Entry::Elsewhere(location) => Some(location.clone()),
        };
        self.entries().iter().filter_map(locate).collect()
    }

    /// Those that another process on this machine has compiled.
    pub fn at(locations: Vec<Location>) -> Self {
        let entries =
            locations.into_iter().map(|location| (location.key.clone(), Entry::Elsewhere(location)));
        Self(Arc::new(Mutex::new(entries.collect())))
    }

    /// A new list, of those whose keys quote their file. The others are known only by their place in one scenario.
    pub fn for_another_scenario(&self) -> Self {
        let mut entries = self.entries().clone();
        entries.retain(
            |key, it| matches!(it, Entry::Own { source, .. } if key.contains(&format!("{source:?}"))),
        );
        Self(Arc::new(Mutex::new(entries)))
    }

    fn entries(&self) -> MutexGuard<'_, BTreeMap<String, Entry>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Shared memory that nobody can change any more.
#[derive(Debug)]
struct SealedMemory {
    file: File,
    map: Mmap,
}

impl SealedMemory {
    fn in_memory(bytes: &mut Vec<u8>) -> io::Result<Self> {
        let file = memfd_create("warpsim-input", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        Self::fill(file.into(), bytes, |file| Ok(fcntl_add_seals(file, IMMUTABLE)?))
    }

    fn on_disk(bytes: &mut Vec<u8>) -> io::Result<Self> {
        Self::fill(nameless_file()?, bytes, |_| Ok(()))
    }

    /// Moves the bytes in a piece at a time, so that they are never there twice. If that fails, they are put back.
    fn fill(file: File, bytes: &mut Vec<u8>, seal: fn(&File) -> io::Result<()>) -> io::Result<Self> {
        let length = bytes.len();
        let mut fill = || {
            while !bytes.is_empty() {
                let kept = bytes.len().saturating_sub(BYTES_AT_ONCE);
                file.write_all_at(&bytes[kept..], kept as u64)?;
                bytes.truncate(kept);
                bytes.shrink_to_fit();
            }
            seal(&file)?;
            Self::map(file.try_clone()?)
        };
        fill().inspect_err(|_| {
            let kept = bytes.len();
            bytes.resize(length, 0);
            file.read_exact_at(&mut bytes[kept..], kept as u64).expect("memory that was written can be read");
        })
    }

    fn open(path: &Path) -> io::Result<Self> {
        Self::map(fs::open(path)?)
    }

    fn map(file: File) -> io::Result<Self> {
        let found = file.metadata()?;
        if !(found.nlink() == 0 && found.permissions().readonly()
            || fcntl_get_seals(&file)?.contains(IMMUTABLE))
        {
            return Err(io::Error::other("a compiled file is not sealed"));
        }
        // SAFETY: as checked above, the file is sealed, or has no name and may only be read. Its maker writes it no more.
        let map = unsafe { Mmap::map(&file)? };
        Ok(Self { file, map })
    }

    /// Where this user's other processes can open it.
    fn path(&self) -> PathBuf {
        format!("/proc/{}/fd/{}", std::process::id(), self.file.as_raw_fd()).into()
    }
}

/// It can't be opened for writing again.
#[expect(clippy::disallowed_methods, reason = "the file is in no folder")]
fn nameless_file() -> io::Result<File> {
    let flags = OFlags::TMPFILE | OFlags::EXCL | OFlags::RDWR | OFlags::CLOEXEC;
    Ok(rustix::fs::open(std::env::temp_dir(), flags, Mode::RUSR)?.into())
}

struct Owner(Arc<SealedMemory>);

impl AsRef<[u8]> for Owner {
    fn as_ref(&self) -> &[u8] {
        &self.0.map
    }
}
