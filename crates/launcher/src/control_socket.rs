//! A Unix socket in a remote host's folder, through which a new launcher attaches to a host that has
//! outlived the old one. Only the host's user can reach it.

use std::io::{self, BufRead, BufReader, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::thread;
use std::time::{Duration, Instant};

use rustix::net::sockopt::socket_peercred;
use serde::{Deserialize, Serialize};
use warpsim_catalog::RunId;
use warpsim_cluster::Folder;
use warpsim_recovery::HostId;
use warpsim_store::own;
use warpsim_transport::Secret;

use super::protocol::{self, HostMessage};
use super::starts::{Login, StartNumber};

/// How long a host of another launch gets to answer, and to stop. One that is paused stops when it wakes.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
const STOP_TIMEOUT: Duration = Duration::from_secs(30);
const STOP_POLL: Duration = Duration::from_millis(20);

/// Where the socket is.
pub(super) struct ControlSocket {
    folder: PathBuf,
}

/// Why a process calls.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Purpose {
    /// It speaks for a launcher.
    Attach(Login),
    /// It is a host that starts in the same folder, where those of other launches are to stop.
    MakeRoom(StartNumber),
    /// The run goes on elsewhere, so the hosts of its launcher's earlier starts are to stop. So are those of the launcher that it is
    /// the heir of, unless that is still logged in.
    Recall { by: StartNumber, heir_of: Option<RunId> },
}

/// A process that has connected to the socket.
pub(super) struct Caller {
    /// Launches with the same flags have the same secret.
    pub secret: Secret,
    /// That of another build is not known.
    pub purpose: Option<Purpose>,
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

    /// Connects to a running host. If that belongs to a launch with another secret, it hangs up and stops, unless that launch is the later one.
    pub fn connect(&self, secret: &Secret, login: Login) -> io::Result<BufReader<UnixStream>> {
        self.call(secret, Purpose::Attach(login), None)
    }

    fn call(
        &self,
        secret: &Secret,
        purpose: Purpose,
        timeout: Option<Duration>,
    ) -> io::Result<BufReader<UnixStream>> {
        // That host is another run's, and would stop.
        if Folder::has_from_original(&self.folder.with_file_name(""), &self.folder.join("socket")) {
            return Err(io::ErrorKind::NotFound.into());
        }
        let mut host = self.with_short_path(|path| UnixStream::connect(path))?;
        require_own_peer(&host)?;
        host.set_read_timeout(timeout)?;
        host.write_all(protocol::encode(&(secret, purpose)).as_bytes())?;
        let mut host = BufReader::new(host);
        if host.fill_buf()?.is_empty() { Err(io::ErrorKind::ConnectionAborted.into()) } else { Ok(host) }
    }

    /// Names the socket through a file descriptor, since a socket's path may have about 100 bytes at most.
    fn with_short_path<T>(&self, open: impl FnOnce(&str) -> io::Result<T>) -> io::Result<T> {
        let folder = own::open_folder(&self.folder)?;
        open(&format!("/proc/self/fd/{}/socket", folder.as_raw_fd()))
    }
}

/// Stops the hosts that other launches have left on this machine, whatever their numbers were, and waits until they
/// have let go of their folders. Returns the number of a later start, if a host of that refuses.
pub(super) fn stop_other_launches(out: &Path, secret: &Secret, purpose: Purpose) -> Option<u64> {
    let (began, later) = (Instant::now(), OnceLock::new());
    let stop = |host| {
        while began.elapsed() < STOP_TIMEOUT {
            match ControlSocket::of(out, host).call(secret, purpose, Some(ANSWER_TIMEOUT)) {
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => thread::sleep(STOP_POLL),
                answer => {
                    let line = answer.ok().and_then(|answer| answer.lines().next()?.ok());
                    if let Some(HostMessage::Superseded(number)) = line.and_then(|it| protocol::decode(&it)) {
                        _ = later.set(number);
                    }
                    return;
                }
            }
        }
    };
    thread::scope(|scope| {
        for (host, _) in Folder::all(out).unwrap_or_default() {
            if thread::Builder::new().spawn_scoped(scope, move || stop(host)).is_err() {
                stop(host);
            }
        }
    });
    later.into_inner()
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
    // Whatever else a caller of another build sends, its secret comes first.
    let purpose = protocol::decode::<(Secret, _)>(&line).map(|(_, purpose)| purpose);
    Some(Caller { secret: protocol::decode(&line)?, purpose, input, output })
}

/// Joins this process's standard input and output to the host's, until the host ends.
pub(super) fn forward_stdio(host: BufReader<UnixStream>) -> io::Result<()> {
    let mut input = host.get_ref().try_clone()?;
    thread::spawn(move || io::stdin().lines().try_for_each(|line| writeln!(input, "{}", line?)));
    host.lines().try_for_each(|line| writeln!(io::stdout(), "{}", line?))
}
