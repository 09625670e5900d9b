//! What shows that a lock is held where the file system does not: a note beside the lock, which its holder rewrites every second.
//!
//! A rival watches the note. If it changes, the lock is held. If it does not for [`SILENCE`], the rival removes it: it came with a
//! copy of the folder, or its holder has died, or is paused and will meet the [fence](super::fence).
//!
//! On its own machine a holder is known without that wait, and also while it is paused: it has bound a name among the kernel's
//! abstract sockets. Nothing listens there.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, Mode, OFlags, fstat, openat, unlinkat};
use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType, socket_with};
use serde::{Deserialize, Serialize};
use warpsim_files as fs;
use warpsim_store::{entries_of, is_absent, own, sync_and_close, unless_absent};

use super::fence::Tenure;
use super::names::{lock_of, numbered, random};

const INTERVAL: Duration = Duration::from_secs(1);
const SILENCE: Duration = Duration::from_secs(6);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A note is named like a further file of its lock, with a random number from this one on.
const FIRST_NOTE: u32 = 1 << 31;

/// From then on a note's date is believed, or the folders of many hosts that were killed together would each cost the whole wait.
static HAS_WAITED_IN_VAIN: AtomicBool = AtomicBool::new(false);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Note {
    /// It is all that changes, so no write is ever seen half done.
    beat: u8,
    exclusive: bool,
    /// The inode of the folder that it was left in. Another mount may give that another number.
    folder: u64,
    /// The boot and the network namespace in which its socket has its name.
    namespace: Option<[u8; 32]>,
    socket_name: [u32; 2],
    socket_inode: u64,
}

/// This process's note, which is removed when it is dropped.
pub(super) struct Heartbeat {
    folder: Arc<File>,
    name: String,
    note: Note,
    _socket: Option<OwnedFd>,
    _keep_beating: mpsc::Sender<()>,
}

impl Heartbeat {
    /// Leaves a note beside the lock of this `name`.
    pub fn start(folder: &Path, name: &str, exclusive: bool) -> io::Result<Self> {
        let (open, socket_name) = (Arc::new(own::open_folder(folder)?), [random(), random()]);
        let socket = bind(socket_name).ok();
        let mut note = Note {
            beat: 0,
            exclusive,
            folder: open.metadata()?.ino(),
            namespace: socket.as_ref().and(namespace()),
            socket_name,
            socket_inode: socket.as_ref().and_then(|it| fstat(it).ok()).map_or(0, |it| it.st_ino),
        };
        let name = numbered(name.as_ref(), FIRST_NOTE | random()).display().to_string();
        let (_keep_beating, ended) = mpsc::channel();
        let this = Self { folder: open.clone(), name: name.clone(), note, _socket: socket, _keep_beating };
        note.write(own::lock_file(&folder.join(&name))?)?;
        thread::Builder::new().stack_size(64 << 10).spawn(move || {
            while ended.recv_timeout(INTERVAL) == Err(mpsc::RecvTimeoutError::Timeout) {
                note.beat = note.beat.wrapping_add(1);
                // It is never made again, which would keep its folder from being removed.
                let flags = OFlags::WRONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
                #[expect(clippy::disallowed_methods, reason = "it is one name in an open folder")]
                let file = openat(&open, &name, flags, Mode::empty());
                _ = file.map(|file| note.write(file.into()));
            }
        })?;
        Ok(this)
    }

    /// Has the fence watch it, now that the lock with this file is held.
    pub fn begin_tenure(&self, folder: &Path, lock: (PathBuf, u64)) -> Arc<Tenure> {
        let (path, note) = (folder.into(), self.name.clone());
        Tenure { folder: self.folder.clone(), path, lock, note }.begin()
    }

    /// Whether a rival has left a note too, and lives. Each looks after leaving its own, so two that try at once may both fail.
    pub fn has_rival(&self, folder: &Path) -> io::Result<bool> {
        let names = entries_of(folder)?.into_iter().flat_map(|entry| entry.file_name().into_string());
        let mut unsure = Vec::new();
        for name in names.filter(|name| *name != self.name && lock_of(name) == lock_of(&self.name)) {
            let path = folder.join(name);
            // Whoever is still writing one will see this one.
            let Some(note) = Note::read(&path).filter(|it| it.exclusive || self.note.exclusive) else {
                continue;
            };
            match self.is_alive(&path, note) {
                Some(true) => return Ok(true),
                Some(false) => _ = unless_absent(fs::remove_file(path))?,
                None => unsure.push((path, note)),
            }
        }
        does_any_beat(unsure)
    }

    /// Whether a note's writer holds this folder's lock, if that can be told at once.
    fn is_alive(&self, path: &Path, note: Note) -> Option<bool> {
        let (found, is_for_this_folder) = (fs::symlink_metadata(path).ok()?, note.folder == self.note.folder);
        let is_near = note.namespace.is_some() && note.namespace == self.note.namespace;
        // One that came with a copy of hard links beats for the original.
        if (found.nlink() > 1 && !is_for_this_folder) || (is_near && bind(note.socket_name).is_ok()) {
            return Some(false);
        }
        // The file system has stamped both notes.
        let age = || {
            let now = fs::symlink_metadata(path.with_file_name(&self.name)).ok()?.modified().ok()?;
            now.duration_since(found.modified().ok()?).ok().filter(|age| !age.is_zero())
        };
        match is_near {
            true => (is_for_this_folder && note.has_socket()).then_some(true),
            false if is_for_this_folder && age()? <= INTERVAL => Some(true),
            false => (HAS_WAITED_IN_VAIN.load(Relaxed) && age()? > SILENCE).then_some(false),
        }
    }
}

impl Drop for Heartbeat {
    #[expect(clippy::disallowed_methods, reason = "it is one name in an open folder")]
    fn drop(&mut self) {
        _ = unlinkat(&self.folder, &self.name, AtFlags::empty());
    }
}

impl Note {
    fn read(path: &Path) -> Option<Self> {
        postcard::from_bytes(&own::read(path).ok()?).ok()
    }

    /// Other machines are sure to see it once it is closed.
    fn write(&self, mut file: File) -> io::Result<()> {
        file.write_all(&postcard::to_stdvec(self).map_err(io::Error::other)?)?;
        sync_and_close(file)
    }

    /// Another user may have taken the name of its socket, but can't choose the inode.
    fn has_socket(&self) -> bool {
        let wanted = format!(" {} @{}\n", self.socket_inode, text_of(self.socket_name));
        fs::outside::read("/proc/self/net/unix")
            .is_ok_and(|list| String::from_utf8_lossy(&list).contains(&wanted))
    }
}

/// Watches these notes. If none changes, they are removed.
fn does_any_beat(mut notes: Vec<(PathBuf, Note)>) -> io::Result<bool> {
    let began = Instant::now();
    while !notes.is_empty() && began.elapsed() < SILENCE {
        thread::sleep(POLL_INTERVAL);
        if notes.iter().any(|(path, first)| Note::read(path).is_some_and(|now| now != *first)) {
            return Ok(true);
        }
        notes.retain(|(path, _)| !is_absent(path));
    }
    HAS_WAITED_IN_VAIN.fetch_or(!notes.is_empty(), Relaxed);
    notes.into_iter().try_for_each(|(path, _)| unless_absent(fs::remove_file(path)).map(drop)).map(|()| false)
}

fn namespace() -> Option<[u8; 32]> {
    let (boot, network) = (
        fs::outside::read("/proc/sys/kernel/random/boot_id").ok()?,
        fs::outside::read_link("/proc/self/ns/net").ok()?,
    );
    Some(blake3::hash(&[&boot, network.as_os_str().as_encoded_bytes()].concat()).into())
}

fn text_of([high, low]: [u32; 2]) -> String {
    format!("warpsim-lock-{high:08x}{low:08x}")
}

fn bind(name: [u32; 2]) -> io::Result<OwnedFd> {
    let socket = socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
    rustix::net::bind(&socket, &SocketAddrUnix::new_abstract_name(text_of(name).as_bytes())?)?;
    Ok(socket)
}
