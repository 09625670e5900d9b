//! Starting a host's worker processes.
//!
//! The host starts one copy of the program, the *template*. That builds the model and the shared heap, forks
//! the workers, hands the host a socket to each, and exits. So all workers have the same addresses and share
//! one copy of the model. The host adopts them, and they die with it.
#![allow(unsafe_code)]

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, Command, ExitStatus};

use rustix::net::{
    self, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags,
};
use rustix::process::{self, Pid, Signal, WaitOptions};

use crate::WORKER_COMMAND;

const ROOM_FOR_ONE_SOCKET: usize = rustix::cmsg_space!(ScmRights(1));

/// A worker process, as its host sees it. It is killed when this is dropped.
pub(crate) struct WorkerProcess {
    pid: Pid,
    status: Option<ExitStatus>,
}

impl WorkerProcess {
    pub fn id(&self) -> u32 {
        self.pid.as_raw_nonzero().get() as u32
    }

    /// How it ended, if it has.
    pub fn try_wait(&mut self) -> Option<ExitStatus> {
        self.wait(WaitOptions::NOHANG)
    }

    pub fn kill(&self) {
        if self.status.is_none() {
            _ = process::kill_process(self.pid, Signal::KILL);
        }
    }

    fn wait(&mut self, options: WaitOptions) -> Option<ExitStatus> {
        if self.status.is_none() {
            let found = rustix::io::retry_on_intr(|| process::waitpid(Some(self.pid), options)).ok()?;
            self.status = found.map(|(_, status)| ExitStatus::from_raw(status.as_raw()));
        }
        self.status
    }
}

impl Drop for WorkerProcess {
    fn drop(&mut self) {
        self.kill();
        self.wait(WaitOptions::empty());
    }
}

/// For the host: starts the template, with a socket as its standard input.
pub(crate) fn spawn_template() -> io::Result<(Child, UnixStream)> {
    process::set_child_subreaper(Some(process::getpid()))?;
    let (ours, theirs) = UnixStream::pair()?;
    // Not the program's path, at which another build may have been installed since.
    let child = Command::new("/proc/self/exe")
        .arg0(std::env::args_os().next().unwrap_or_default())
        .arg(WORKER_COMMAND)
        .stdin(OwnedFd::from(theirs))
        .stdout(io::stderr())
        .spawn()?;
    Ok((child, ours))
}

/// For the host: the next worker that the template has forked, and the socket to it.
pub(crate) fn receive_worker(template: &UnixStream) -> io::Result<(WorkerProcess, UnixStream)> {
    let (mut pid, mut room) = ([0; 4], [MaybeUninit::uninit(); ROOM_FOR_ONE_SOCKET]);
    let mut ancillary = RecvAncillaryBuffer::new(&mut room);
    rustix::io::retry_on_intr(|| {
        net::recvmsg(template, &mut [IoSliceMut::new(&mut pid)], &mut ancillary, RecvFlags::CMSG_CLOEXEC)
    })?;
    let socket = ancillary.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut sockets) => sockets.next(),
        _ => None,
    });
    let (pid, socket) =
        Pid::from_raw(i32::from_le_bytes(pid)).zip(socket).ok_or(io::ErrorKind::UnexpectedEof)?;
    Ok((WorkerProcess { pid, status: None }, socket.into()))
}

/// For the template: forks so many workers. In each of them it returns its number and its socket to the host,
/// and in the template nothing.
pub(crate) fn fork_workers(host: UnixStream, workers: usize) -> io::Result<Option<(usize, UnixStream)>> {
    for me in 0..workers {
        let (ours, theirs) = UnixStream::pair()?;
        // SAFETY: any other thread, such as one that helped to build the model, is idle by now and holds no lock.
        match unsafe { libc::fork() } {
            -1 => return Err(io::Error::last_os_error()),
            0 => {
                // The host must see the end of the template's socket if the template dies.
                rustix::stdio::dup2_stdin(&ours)?;
                return Ok(Some((me, ours)));
            }
            pid => {
                let (sockets, mut room) = ([theirs.as_fd()], [MaybeUninit::uninit(); ROOM_FOR_ONE_SOCKET]);
                let mut ancillary = SendAncillaryBuffer::new(&mut room);
                ancillary.push(SendAncillaryMessage::ScmRights(&sockets));
                rustix::io::retry_on_intr(|| {
                    net::sendmsg(
                        &host,
                        &[IoSlice::new(&pid.to_le_bytes())],
                        &mut ancillary,
                        SendFlags::empty(),
                    )
                })?;
            }
        }
    }
    Ok(None)
}

/// Ties this process's life to that of its parent, which must be the process `host`.
pub(crate) fn die_with(host: u32) -> io::Result<()> {
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    match std::os::unix::process::parent_id() == host {
        true => Ok(()),
        false => Err(io::Error::other("its host is gone")),
    }
}
