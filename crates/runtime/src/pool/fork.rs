//! Starting a host's worker processes.
//!
//! The host starts one copy of the program, the *template*. That builds the model and the shared heap, forks
//! the workers, hands the host a socket to each, and exits. So all workers have the same addresses and share
//! one copy of the model. The host adopts them, and they die with it. Where workers outnumber the seats, the template
//! has a helper fork the workers of each [seat](crate::pool::seat), since 800 forks in a row take half a second.
#![allow(unsafe_code)]

use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, ExitStatus};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use rustix::net::{
    self, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags,
};
use rustix::process::{self, Pid, Signal, WaitId, WaitIdOptions, WaitOptions};

use crate::failures::process_limit::{PROCESS_ADVICE, explain_refusal};
use crate::pool::control::{self, WorkerConfig};
use crate::pool::seat;
use crate::procfs;
use crate::threads;
use crate::threads::{BUILD_BLOCKED, THREAD_LEFT, THREADS_STATUS};
use crate::{
    ChannelSocket, MEMORY_ADVICE, OUT_OF_MEMORY_STATUS, OUT_OF_THREADS_STATUS, WORKER_COMMAND, Watchdog,
    WatchdogLimits,
};

const ROOM_FOR_ONE_SOCKET: usize = rustix::cmsg_space!(ScmRights(1));
/// A template that is stopped for this long is killed, and the epoch starts again.
const LONGEST_STOP: Duration = Duration::from_secs(2);
/// One that is blocked for this long in building the model is killed too, and the run ends.
pub(crate) const LONGEST_WAIT: Duration = Duration::from_secs(10);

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

    /// Whether a signal has ended it. It is not reaped, or its processor time would count among the past children's too.
    pub fn was_killed(&self) -> bool {
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let Some(status) = self.status else {
            let end = process::waitid(WaitId::Pid(self.pid), options);
            return end.is_ok_and(|end| end.is_some_and(|end| !end.exited()));
        };
        status.signal().is_some()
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
        let pid = self.pid;
        let is_traced =
            || crate::procfs::field(format!("/proc/{}/status", self.id()), "TracerPid:") > Some(0);
        if self.status.is_none() && is_traced() {
            // Its debugger hears of its death first, and may keep that to itself for any time.
            let reap =
                move || rustix::io::retry_on_intr(|| process::waitpid(Some(pid), WaitOptions::empty()));
            _ = thread::Builder::new().stack_size(64 << 10).spawn(reap);
        } else {
            self.wait(WaitOptions::empty());
        }
    }
}

/// For the host: has the template fork the workers, and adopts them. Returns each with the socket to it.
/// An error of the kind `Deadlock` is the model's fault, and would recur on any host.
pub(crate) fn start_workers(
    config: &WorkerConfig,
    channels: &[ChannelSocket],
) -> io::Result<Vec<(WorkerProcess, UnixStream)>> {
    process::set_child_subreaper(Some(process::getpid()))?;
    let (mut template, socket) = spawn_copy(WORKER_COMMAND, None)?;
    let (built, news) = mpsc::channel::<()>();
    let (pid, mut workers) = (Pid::from_child(&template), Vec::new());
    let was_blocked = &AtomicBool::new(false);
    let received = thread::scope(|scope| -> io::Result<()> {
        let built = built;
        thread::Builder::new()
            .stack_size(256 << 10)
            .spawn_scoped(scope, move || kill_if_stuck(pid, &news, LONGEST_WAIT, was_blocked))
            .map_err(explain_refusal)?;
        control::write(&socket, config)?;
        channels.iter().try_for_each(|channel| send_socket(&socket, [0; 2], channel.socket.as_fd()))?;
        // If the template has ended instead, its status will say why.
        _ = (&socket).read_exact(&mut [0]);
        _ = built.send(());
        while workers.len() < config.workers
            && let Some(worker) = receive_worker(&socket)?
        {
            workers.push(worker);
        }
        // The template is not reaped yet, so that its process id can't be reused while the watchdog may still signal
        // it.
        let exit = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        Ok(rustix::io::retry_on_intr(|| process::waitid(WaitId::Pid(pid), exit)).map(drop)?)
    });
    drop(socket);
    // Only now are the workers this process's children.
    let status = template.wait()?;
    if status.code() == Some(OUT_OF_MEMORY_STATUS.into()) {
        return Err(io::Error::new(
            io::ErrorKind::OutOfMemory,
            format!("the run ran out of memory. {MEMORY_ADVICE}"),
        ));
    }
    if status.code() == Some(OUT_OF_THREADS_STATUS.into()) {
        return Err(io::Error::new(io::ErrorKind::WouldBlock, PROCESS_ADVICE));
    }
    if status.code() == Some(THREADS_STATUS.into()) {
        return Err(io::Error::new(io::ErrorKind::Deadlock, THREAD_LEFT));
    }
    if was_blocked.load(Relaxed) {
        return Err(io::Error::new(io::ErrorKind::Deadlock, BUILD_BLOCKED));
    }
    if workers.len() < config.workers {
        let why = received.as_ref().err().map(|error| format!(": {error}")).unwrap_or_default();
        let kind = received.err().map_or(io::ErrorKind::Other, |error| error.kind());
        return Err(io::Error::new(kind, format!("the process that forks them ended ({status}){why}")));
    }
    let too_many = || io::Error::other("it has too many files open. Raise `ulimit -n`, or use fewer workers");
    workers.sort_by_key(|&(number, ..)| number);
    workers.into_iter().map(|(_, worker, socket)| Ok((worker, socket.ok_or_else(too_many)?))).collect()
}

/// Starts a copy of this program, with a socket as its standard input, and perhaps one more variable in its environment.
pub(crate) fn spawn_copy(command: &str, variable: Option<(&str, String)>) -> io::Result<(Child, UnixStream)> {
    let (ours, theirs) = UnixStream::pair()?;
    let child = crate::program_command()
        .arg(command)
        .envs(variable)
        .stdin(OwnedFd::from(theirs))
        .stdout(io::stderr())
        .spawn()
        .map_err(explain_refusal)?;
    Ok((child, ours))
}

/// Nothing else watches the template, and the host would wait for ever for one that is stopped or blocked.
/// `news` brings a message once the model is built, and is closed once the template has ended.
pub(crate) fn kill_if_stuck(
    template: Pid,
    news: &mpsc::Receiver<()>,
    longest_wait: Duration,
    was_blocked: &AtomicBool,
) {
    let (mut watchdog, limits) =
        (Watchdog::default(), WatchdogLimits { handler: Duration::MAX, pause: LONGEST_STOP });
    let (pid, mut is_building) = (template.as_raw_nonzero().get() as u32, true);
    loop {
        match news.recv_timeout(LONGEST_STOP / 4) {
            Ok(()) => is_building = false,
            Err(mpsc::RecvTimeoutError::Timeout) => {}
            Err(mpsc::RecvTimeoutError::Disconnected) => return,
        }
        let is_stopped = watchdog.check(pid, None, limits).is_some();
        // On a busy machine it may wait for long: for threads of `build`, and then for the helpers that fork workers.
        let is_blocked =
            is_building && watchdog.is_blocked_for(longest_wait) && procfs::are_all_threads_asleep(pid);
        was_blocked.fetch_or(is_blocked, Relaxed);
        if is_stopped || was_blocked.load(Relaxed) {
            _ = process::kill_process(template, Signal::KILL);
        }
    }
}

/// The next worker that the template has forked, with its number, unless it has ended. The socket to the worker is missing if this
/// process can open no more files.
fn receive_worker(template: &UnixStream) -> io::Result<Option<(u32, WorkerProcess, Option<UnixStream>)>> {
    let ([pid, number], socket) = receive_socket(template)?;
    let worker = Pid::from_raw(pid as i32).map(|pid| WorkerProcess { pid, status: None });
    Ok(worker.map(|worker| (number, worker, socket.map(UnixStream::from))))
}

/// The two numbers and the socket that [`send_socket`] has sent. The numbers are zero if the sender has ended.
pub(crate) fn receive_socket(from: &UnixStream) -> io::Result<([u32; 2], Option<OwnedFd>)> {
    let (mut numbers, mut room) = ([[0; 4]; 2], [MaybeUninit::uninit(); ROOM_FOR_ONE_SOCKET]);
    let mut ancillary = RecvAncillaryBuffer::new(&mut room);
    rustix::io::retry_on_intr(|| {
        let message = &mut [IoSliceMut::new(numbers.as_flattened_mut())];
        net::recvmsg(from, message, &mut ancillary, RecvFlags::CMSG_CLOEXEC)
    })?;
    let socket = ancillary.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(mut sockets) => sockets.next(),
        _ => None,
    });
    Ok((numbers.map(u32::from_le_bytes), socket))
}

/// For the template: forks the workers of this many seats. In each of them it returns its number and its socket to the
/// host, and in the template nothing.
pub(crate) fn fork_workers(
    host: UnixStream,
    seats: usize,
    workers: usize,
) -> io::Result<Option<(usize, UnixStream)>> {
    if !threads::is_alone() {
        signal_hook::low_level::exit(THREADS_STATUS.into());
    }
    // This tells the host that the model is built.
    (&host).write_all(&[0])?;
    if workers == seats {
        return fork_each(&host, 0..workers);
    }
    let template = std::process::id();
    let mut helpers = 0;
    for seat in 0..seats {
        match fork() {
            Ok(Some(_)) => helpers += 1,
            Ok(None) => {
                die_with(template)?;
                return match fork_each(&host, seat::members(seat, seats, workers))? {
                    None => signal_hook::low_level::exit(0),
                    worker => Ok(worker),
                };
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
            Err(error) => return Err(error),
        }
    }
    // Even in a shortage each is waited for, or the host would adopt it, and it would keep its place for good.
    let mut is_short = helpers < seats;
    for _ in 0..helpers {
        // A helper that is stopped would hold the start up for ever. It dies with the template.
        let helper = rustix::io::retry_on_intr(|| process::wait(WaitOptions::UNTRACED))?;
        match helper.and_then(|(_, status)| status.exit_status()) {
            Some(0) => {}
            Some(status) if status == i32::from(OUT_OF_THREADS_STATUS) => is_short = true,
            _ => return Err(io::Error::other("a process that forks workers has failed")),
        }
    }
    if is_short {
        signal_hook::low_level::exit(OUT_OF_THREADS_STATUS.into());
    }
    Ok(None)
}

fn fork_each(
    host: &UnixStream,
    numbers: impl Iterator<Item = usize>,
) -> io::Result<Option<(usize, UnixStream)>> {
    for number in numbers {
        let (ours, theirs) = UnixStream::pair()?;
        let Some(pid) = fork_or_exit()? else {
            // The host must see the end of the template's socket if the template dies.
            rustix::stdio::dup2_stdin(&ours)?;
            return Ok(Some((number, ours)));
        };
        send_socket(host, [pid.as_raw_nonzero().get() as u32, number as u32], theirs.as_fd())?;
    }
    Ok(None)
}

/// Returns the child's id in the parent, and nothing in the child. The process must [be alone](threads::is_alone).
pub(crate) fn fork() -> io::Result<Option<Pid>> {
    // SAFETY: the process has no other thread, as its callers have checked.
    match unsafe { libc::fork() } {
        -1 => Err(match io::Error::last_os_error() {
            error if error.kind() == io::ErrorKind::WouldBlock => {
                io::Error::new(error.kind(), PROCESS_ADVICE)
            }
            error => error,
        }),
        pid => Ok(Pid::from_raw(pid)),
    }
}

/// Likewise, but a shortage of processes ends this one with a status that tells the host of it.
fn fork_or_exit() -> io::Result<Option<Pid>> {
    match fork() {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
            signal_hook::low_level::exit(OUT_OF_THREADS_STATUS.into())
        }
        forked => forked,
    }
}

fn send_socket(to: &UnixStream, numbers: [u32; 2], socket: BorrowedFd) -> io::Result<()> {
    let (sockets, mut room) = ([socket], [MaybeUninit::uninit(); ROOM_FOR_ONE_SOCKET]);
    let mut ancillary = SendAncillaryBuffer::new(&mut room);
    let message = numbers.map(u32::to_le_bytes);
    ancillary.push(SendAncillaryMessage::ScmRights(&sockets));
    rustix::io::retry_on_intr(|| {
        net::sendmsg(to, &[IoSlice::new(message.as_flattened())], &mut ancillary, SendFlags::empty())
    })?;
    Ok(())
}

/// Ties this process's life to that of its parent, which must be the process `parent`.
pub(crate) fn die_with(parent: u32) -> io::Result<()> {
    process::set_parent_process_death_signal(Some(Signal::KILL))?;
    match std::os::unix::process::parent_id() == parent {
        true => Ok(()),
        false => Err(io::Error::other("its host is gone")),
    }
}

/// Undoes an ignored SIGCHLD, which a process inherits. The kernel would reap its children, and none could be waited for.
pub fn keep_ended_children() {
    // SAFETY: it installs no handler.
    unsafe { libc::signal(libc::SIGCHLD, libc::SIG_DFL) };
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn a_worker_that_has_ended_is_not_reaped_by_a_look_at_it() {
        for (script, was_killed) in [("exit", false), ("kill -9 $$", true)] {
            #[expect(clippy::zombie_processes, reason = "the worker waits for it")]
            let child = Command::new("sh").args(["-c", script]).spawn().unwrap();
            let worker = WorkerProcess { pid: Pid::from_child(&child), status: None };
            let await_end =
                || process::waitid(WaitId::Pid(worker.pid), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT);
            await_end().unwrap();
            assert_eq!(worker.was_killed(), was_killed);
            await_end().expect("it has been reaped");
        }
    }

    /// Whether a template that sleeps is blamed, if it is looked at several times.
    fn is_blamed(is_built: bool) -> bool {
        let mut child = Command::new("sleep").arg("600").spawn().unwrap();
        let ((built, news), pid) = (mpsc::channel(), Pid::from_child(&child));
        let was_blocked = &AtomicBool::new(false);
        is_built.then(|| built.send(()));
        thread::scope(|scope| {
            scope.spawn(move || kill_if_stuck(pid, &news, LONGEST_STOP / 8, was_blocked));
            for _ in 0..if is_built { 30 } else { 1200 } {
                if !was_blocked.load(Relaxed) {
                    thread::sleep(Duration::from_millis(100));
                }
            }
            drop(built);
        });
        child.kill().and(child.wait()).unwrap();
        was_blocked.load(Relaxed)
    }

    #[test]
    fn a_template_that_waits_is_blamed_only_until_it_has_built_the_model() {
        assert_eq!([false, true].map(is_blamed), [true, false]);
    }
}
