//! A Unix socket in a remote host's folder, through which a new launcher attaches to a host that has
//! outlived the old one. Only the host's user can reach it.

use std::io::{self, BufRead, BufReader, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::thread;

use rustix::net::sockopt::socket_peercred;
use warpsim_cluster::Folder;
use warpsim_recovery::HostId;
use warpsim_store::own;
use warpsim_transport::Secret;

use super::protocol;

/// Where the socket is.
pub(super) struct ControlSocket {
    folder: PathBuf,
}

/// A process that has connected to the socket.
pub(super) struct Caller {
    /// Launches with the same flags have the same secret.
    pub secret: Secret,
    pub input: BufReader<UnixStream>,
    pub output: UnixStream,
}

impl ControlSocket {
    pub fn of(out: &Path, host: HostId) -> Self {
        Self { folder: Folder::of(out, host).join("control") }
    }

    /// Opens the socket, and returns its callers as they come.
    pub fn listen(&self) -> io::Result<impl Iterator<Item = Caller> + use<>> {
        Folder::private(&self.folder)?;
        let listener = self.with_short_path(|path| UnixListener::bind(path))?;
        Ok(std::iter::repeat_with(move || accept(&listener)).flatten())
    }

    /// Connects to a running host. If that belongs to a launch with another secret, it hangs up and stops.
    pub fn connect(&self, secret: &Secret) -> io::Result<BufReader<UnixStream>> {
        let mut host = self.with_short_path(|path| UnixStream::connect(path))?;
        require_own_peer(&host)?;
        host.write_all(protocol::encode(secret).as_bytes())?;
        let mut host = BufReader::new(host);
        if host.fill_buf()?.is_empty() { Err(io::ErrorKind::ConnectionRefused.into()) } else { Ok(host) }
    }

    /// Names the socket through a file descriptor, since a socket's path may have about 100 bytes at most.
    fn with_short_path<T>(&self, open: impl FnOnce(&str) -> io::Result<T>) -> io::Result<T> {
        let folder = own::open_folder(&self.folder)?;
        open(&format!("/proc/self/fd/{}/socket", folder.as_raw_fd()))
    }
}

/// The secret goes over the socket, so the process at its other end must be this user's.
fn require_own_peer(socket: &UnixStream) -> io::Result<()> {
    let is_own = own::is_trusted(socket_peercred(socket)?.uid.as_raw());
    if is_own { Ok(()) } else { Err(io::ErrorKind::PermissionDenied.into()) }
}

fn accept(listener: &UnixListener) -> Option<Caller> {
    let (output, _) = listener.accept().ok()?;
    require_own_peer(&output).ok()?;
    let (mut input, mut line) = (BufReader::new(output.try_clone().ok()?), String::new());
    input.read_line(&mut line).ok()?;
    Some(Caller { secret: protocol::decode(&line)?, input, output })
}

/// Joins this process's standard input and output to the host's, until the host ends.
pub(super) fn forward_stdio(host: BufReader<UnixStream>) -> io::Result<()> {
    let mut input = host.get_ref().try_clone()?;
    thread::spawn(move || io::stdin().lines().try_for_each(|line| writeln!(input, "{}", line?)));
    host.lines().try_for_each(|line| writeln!(io::stdout(), "{}", line?))
}
