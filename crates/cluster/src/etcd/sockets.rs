//! Where a member's sockets are: in its own folder, or in a temporary one if that file system can't hold sockets.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard};

use tempfile::TempDir;

/// etcd wants their names to look like addresses.
pub const CLIENT_SOCKET: &str = "client:0";
pub const PEER_SOCKET: &str = "peer:0";
/// The host listens on this one.
pub const PROXY_SOCKET: &str = "proxy:1";

pub struct Sockets {
    folder: PathBuf,
    spare: Mutex<Option<TempDir>>,
}

impl Sockets {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, spare: Mutex::default() }
    }

    fn spare(&self) -> MutexGuard<'_, Option<TempDir>> {
        self.spare.lock().expect("nothing panics with the lock")
    }

    /// Tries to make a socket in the member's folder. If that fails, makes a private folder for them, and returns it.
    pub fn spare_if_needed(&self) -> io::Result<Option<PathBuf>> {
        let folder = File::open(&self.folder)?;
        let probe = short_path(&folder, PEER_SOCKET);
        if UnixListener::bind(&probe).is_ok() {
            return fs::remove_file(probe).map(|()| None);
        }
        let private = Permissions::from_mode(0o700);
        let spare = tempfile::Builder::new().prefix("warpsim-etcd-").permissions(private).tempdir()?;
        Ok(Some(self.spare().insert(spare).path().to_owned()))
    }

    pub fn remove_spare(&self) {
        *self.spare() = None;
    }

    pub fn connect(&self, socket: &str) -> io::Result<UnixStream> {
        UnixStream::connect(short_path(&self.open()?, socket))
    }

    pub fn listen(&self, socket: &str) -> io::Result<UnixListener> {
        UnixListener::bind(short_path(&self.open()?, socket))
    }

    fn open(&self) -> io::Result<File> {
        // It is opened under the lock, since anyone may take its name once it is removed.
        let spare = self.spare().as_ref().map(File::open);
        spare.unwrap_or_else(|| File::open(&self.folder))
    }
}

/// Names a socket through a file descriptor, since its path may have about 100 bytes at most.
fn short_path(folder: &File, socket: &str) -> String {
    format!("/proc/self/fd/{}/{socket}", folder.as_raw_fd())
}
