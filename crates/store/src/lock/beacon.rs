//! What shows that a lock is held where neither the file system nor `/proc` does, as between two containers or two mounts of FUSE.
//!
//! The holder listens on loopback, and leaves its ports in a note beside the lock. A rival connects to them. It is the kernel
//! that answers, so it does while the holder is paused, and no longer once that has died. Nothing is ever sent or read.
//! Other machines can't hear it, since a run promises to open no such port to them.

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::OnceLock;
use std::thread;
use std::time::Duration;

use rustix::fs::{AtFlags, major, minor, unlinkat};
use serde::{Deserialize, Serialize};

use super::names::{lock_of, numbered, random};
use crate::{entries_of, own, sync_and_close};

/// Another program may get one port of a holder that has died, but hardly all of them.
const PORTS: usize = 3;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A note is named like a further file of its lock, with a random number from this one on.
const FIRST_NOTE: u32 = 1 << 31;
/// File systems, and options of NFS, Lustre and SMB, that may grant a lock without asking other machines.
const LOCAL_LOCKING: [&str; 9] = [
    "fuse",
    "9p",
    "virtiofs",
    "vboxsf",
    "nolock",
    "local_lock=all",
    "local_lock=posix",
    "localflock",
    "nobrl",
];

#[derive(Serialize, Deserialize)]
struct Note {
    /// The inode of the folder that it was left in. It means nothing in a copy.
    folder: u64,
    exclusive: bool,
    ports: [u16; PORTS],
}

/// This process's note, which is removed when it is dropped.
pub(super) struct Beacon {
    folder: File,
    name: String,
}

impl Beacon {
    /// Leaves a note beside the lock of this `name`.
    pub fn new(folder: &Path, name: &str, exclusive: bool) -> io::Result<Self> {
        static LISTENING: OnceLock<Option<[u16; PORTS]>> = OnceLock::new();
        let ports =
            LISTENING.get_or_init(|| Vec::from_iter((0..PORTS).flat_map(|_| listen())).try_into().ok());
        let ports = ports.ok_or(io::ErrorKind::AddrNotAvailable)?;
        let name = numbered(name.as_ref(), FIRST_NOTE | random()).display().to_string();
        let beacon = Self { folder: own::open_folder(folder)?, name };
        let note = Note { folder: beacon.folder.metadata()?.ino(), exclusive, ports };
        let mut file = own::lock_file(&folder.join(&beacon.name))?;
        file.write_all(&postcard::to_stdvec(&note).map_err(io::Error::other)?)?;
        sync_and_close(file).map(|()| beacon)
    }

    /// Whether a rival has left a note too, and lives. Each looks after leaving its own, so two that try at once may both fail.
    pub fn has_rival(&self, folder: &Path, exclusive: bool) -> io::Result<bool> {
        let inode = self.folder.metadata()?.ino();
        let names = entries_of(folder)?.into_iter().flat_map(|entry| entry.file_name().into_string());
        for name in names.filter(|name| *name != self.name && lock_of(name) == lock_of(&self.name)) {
            let path = folder.join(name);
            // Whoever is still writing one will see this one.
            let Ok(note) = postcard::from_bytes::<Note>(&own::read(&path).unwrap_or_default()) else {
                continue;
            };
            if exclusive || note.exclusive {
                if !note.is_answered() {
                    _ = fs::remove_file(path);
                } else if note.folder == inode {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

impl Drop for Beacon {
    fn drop(&mut self) {
        _ = unlinkat(&self.folder, &self.name, AtFlags::empty());
    }
}

impl Note {
    fn is_answered(&self) -> bool {
        let connect = |port| TcpStream::connect_timeout(&(Ipv4Addr::LOCALHOST, port).into(), CONNECT_TIMEOUT);
        self.ports.iter().all(|&port| connect(port).is_ok())
    }
}

/// Opens a port for as long as this process lives.
fn listen() -> io::Result<u16> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    // The longest backlog that is allowed, since a holder that is paused accepts nothing.
    rustix::net::listen(&listener, i32::MAX)?;
    let port = listener.local_addr()?.port();
    let hang_up =
        move || listener.incoming().filter(Result::is_err).for_each(|_| thread::sleep(CONNECT_TIMEOUT));
    thread::Builder::new().stack_size(64 << 10).spawn(hang_up).map(|_| port)
}

/// Whether a lock that has been granted on this device may be unknown to its other mounts.
pub(super) fn locks_locally(device: u64) -> bool {
    let mounts = fs::read("/proc/self/mountinfo").unwrap_or_default();
    is_mounted_with_local_locks(
        &format!("{}:{}", major(device), minor(device)),
        &String::from_utf8_lossy(&mounts),
    )
}

fn is_mounted_with_local_locks(device: &str, mounts: &str) -> bool {
    let mount = mounts.lines().find(|line| line.split(' ').nth(2) == Some(device));
    let Some((_, file_system)) = mount.and_then(|line| line.split_once(" - ")) else { return false };
    let (kind, options) =
        (file_system.split([' ', '.']).next(), file_system.rsplit(' ').next().unwrap_or_default());
    options.split(',').chain(kind).any(|word| LOCAL_LOCKING.contains(&word))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mounts_kind_and_options_say_whether_its_locks_are_local() {
        let mounts = "30 1 8:1 / / rw - ext4 /dev/sda1 rw\n\
                      31 30 0:51 / /nolock rw shared:2 - nfs4 fuse:/nolock rw,vers=4.2,local_lock=none\n\
                      32 30 0:52 / /a rw - nfs server:/a rw,vers=3,nolock,local_lock=all\n\
                      33 30 0:53 / /b rw - fuse.sshfs server:/b rw,user_id=0";
        let found =
            ["8:1", "0:51", "0:52", "0:53", "0:5"].map(|device| is_mounted_with_local_locks(device, mounts));
        assert_eq!(found, [false, false, true, true, false]);
    }
}
