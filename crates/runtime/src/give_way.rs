//! A run that has been short of places for a while, and has got no work done, gives up all that it holds.
//!
//! Otherwise runs could each keep some, and wait for the rest for ever. Only `exec` ends the threads of libraries too,
//! so the process starts afresh, waits with one place until there is room for all that it needs, and resumes.
#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::ffi::CString;
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Read, Seek, Write};
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::{Duration, Instant};
use std::{env, mem, ptr, thread};

use libc::{SIGINT, SIGTERM, SIGUSR1};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{self, Signal, WaitOptions};
use serde::{Deserialize, Serialize};

use crate::Job;
use crate::places::{PROCESS_ADVICE, Processes, too_many_waiters};

pub(crate) const RETRY: Duration = Duration::from_millis(200);

pub(crate) const STOPPED: &str = "it was stopped while it waited to start threads";

/// It has a process's id, since children inherit it, and the descriptor of its [`Handover`].
const VARIABLE: &str = "WARPSIM_HANDOVER";
const GIVING_WAY: &str = "waiting for room for the whole run, with all its threads given up";
const STOP_SIGNALS: [libc::c_int; 3] = [SIGINT, SIGTERM, SIGUSR1];

/// The longest that a run is short before it gives way. With several hosts it doubles each time, since they may be only
/// slow to start.
const PATIENCE: Duration = Duration::from_secs(12);
/// Likewise if hosts elsewhere may go on without this one, which they do once it has tried twice.
const PATIENCE_WITH_PEERS: Duration = Duration::from_secs(60);
/// A host that is refused nothing for this long has been relieved of its work, and is holding nobody up.
const RELIEF: Duration = Duration::from_secs(25);
/// Runs that give way together must not come back together.
const LONGEST_PAUSE: Duration = Duration::from_secs(8);
/// How many threads a start takes is partly luck, so a run tries this often before it concludes that it can't fit.
const TRIES: u32 = 4;

/// What a process keeps when it starts afresh.
#[derive(Default, Serialize, Deserialize)]
struct Handover {
    /// Its input, which may have been edited since, or have come through a pipe.
    texts: BTreeMap<String, String>,
    files: Arc<BTreeMap<String, String>>,
    /// What `ps` calls it.
    name: CString,
    age: Duration,
    times: u32,
    /// How many more places it needs, as far as it knows.
    room: usize,
    /// The descriptors of its locks, which stay open so that no second run gets into its folder meanwhile.
    locks: Vec<RawFd>,
}

/// A shortage during which the run has got no work done.
#[derive(Clone, Copy)]
struct Shortage {
    last_refusal: Instant,
    /// When it is to give way.
    deadline: Instant,
}

impl Shortage {
    /// What it is after one more refusal, for a process that has given way so many `times`.
    fn after(before: Option<Self>, now: Instant, peers: Peers, times: u32) -> Self {
        let first = if peers == Peers::Elsewhere { PATIENCE_WITH_PEERS } else { PATIENCE };
        let half = first / 2 * if peers == Peers::None { 1 } else { 1 << times.min(16) };
        let before = before.filter(|it| peers != Peers::Elsewhere || now - it.last_refusal < RELIEF);
        Self {
            last_refusal: now,
            deadline: before.map_or(now + half + random_part_of(half), |it| it.deadline),
        }
    }
}

/// Where a run's other hosts are.
#[derive(Clone, Copy, PartialEq)]
pub enum Peers {
    /// It has one host.
    None,
    /// All are this process's children, and share its limit.
    Here,
    /// They may have room while this process has none.
    Elsewhere,
}

/// What is known of a process once it may give way.
struct Allowance {
    launch: Instant,
    peers: Peers,
    /// What it is to get if its parent dies.
    death_signal: Option<Signal>,
}

static HANDOVER: LazyLock<Mutex<Handover>> = LazyLock::new(|| Mutex::new(receive().unwrap_or_default()));
static ALLOWED: OnceLock<Allowance> = OnceLock::new();
static SHORTAGE: Mutex<Option<Shortage>> = Mutex::new(None);

static IS_SIGNALLED: OnceLock<Box<dyn Fn() -> bool + Send + Sync>> = OnceLock::new();

/// A process that catches signals must say how a wait for threads can tell that one has come.
pub fn stop_waiting_if(is_signalled: impl Fn() -> bool + Send + Sync + 'static) {
    _ = IS_SIGNALLED.set(Box::new(is_signalled));
}

pub(crate) fn is_signalled() -> bool {
    IS_SIGNALLED.get().is_some_and(|is_signalled| is_signalled())
}

/// Takes note that the run needs this many places, of which the process itself has one.
pub(crate) fn note_need(places: usize) {
    let room = &mut lock(&HANDOVER).room;
    *room = places.saturating_sub(1).max(*room);
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn receive() -> Option<Handover> {
    let descriptor =
        env::var(VARIABLE).ok()?.strip_prefix(&format!("{} ", std::process::id()))?.parse().ok()?;
    // SAFETY: this very process has left it open for this, and it is taken only once.
    let (mut file, mut bytes) = (unsafe { File::from_raw_fd(descriptor) }, Vec::new());
    file.rewind().and_then(|()| file.read_to_end(&mut bytes)).ok()?;
    postcard::from_bytes(&bytes).ok()
}

/// Reads the input with this name, unless the process did so before it gave way.
pub fn read_input(name: &str, read: impl FnOnce() -> io::Result<String>) -> io::Result<String> {
    if has_given_way()
        && let Some(text) = lock(&HANDOVER).texts.get(name)
    {
        return Ok(text.clone());
    }
    read().inspect(|text| _ = lock(&HANDOVER).texts.insert(name.into(), text.clone()))
}

/// The files that its scenario named, if the process has given way.
pub fn files_read_before() -> Arc<BTreeMap<String, String>> {
    if has_given_way() { lock(&HANDOVER).files.clone() } else { Arc::default() }
}

/// Whether this process has started afresh.
pub fn has_given_way() -> bool {
    lock(&HANDOVER).times > 0
}

/// Call it first, once signals are caught. If the process has given way, it pauses. Returns when the process was
/// launched, and how many threads it is to [wait for](crate::await_threads).
pub fn come_back() -> io::Result<(Instant, usize)> {
    let (age, room, name) = match &*lock(&HANDOVER) {
        Handover { times: 0, .. } => return Ok((Instant::now(), 0)),
        Handover { age, room, name, .. } => (*age, *room, name.clone()),
    };
    let now = Instant::now();
    _ = rustix::thread::set_name(&name);
    mask_signals(libc::SIG_UNBLOCK);
    let end = now + RETRY + random_part_of(LONGEST_PAUSE);
    while Instant::now() < end && !is_signalled() {
        thread::sleep(RETRY);
    }
    // A child that died with its thread keeps its place until it is reaped.
    while let Ok(Some(_)) = process::wait(WaitOptions::NOHANG) {}
    if is_signalled() {
        return Err(io::Error::other(STOPPED));
    }
    Ok((now.checked_sub(age).unwrap_or(now), room))
}

/// Call it on the main thread, once the run could be resumed from its folder.
pub fn allow_giving_way(job: &Job, peers: Peers, launch: Instant) {
    let mut handover = lock(&HANDOVER);
    (handover.files, handover.name) = (job.files.clone(), rustix::thread::name().unwrap_or_default());
    let death_signal = process::parent_process_death_signal().ok().flatten();
    _ = ALLOWED.set(Allowance { launch, peers, death_signal });
}

pub(crate) fn may_give_way() -> bool {
    ALLOWED.get().is_some()
}

/// Whether the process would start afresh a few more times before it took its thread count for a verdict.
pub fn has_tries_left() -> bool {
    may_give_way() && lock(&HANDOVER).times < TRIES
}

/// For a launcher, which can't tell how much its hosts need. Fails if giving way has not helped, and never will.
pub fn refuse_endless_turns() -> io::Result<()> {
    match lock(&HANDOVER).times + 1 >= TRIES && Processes::list().are_all_waiting() {
        true => Err(too_many_waiters()),
        false => Ok(()),
    }
}

/// Takes note that the run has got on, so whatever it has been refused is not holding it up.
pub fn note_work() {
    *lock(&SHORTAGE) = None;
}

/// Takes note that the run has been refused a place, and returns whether it is time to [give way](give_way).
pub fn note_refusal() -> bool {
    let Some(allowance) = ALLOWED.get() else { return false };
    let (times, now) = (lock(&HANDOVER).times, Instant::now());
    let mut shortage = lock(&SHORTAGE);
    let next = Shortage::after(*shortage, now, allowance.peers, times);
    now > shortage.insert(next).deadline && !is_signalled()
}

/// Gives up the locks that the process had before it gave way. Call it just before they are taken again.
pub fn release_former_locks() {
    for descriptor in mem::take(&mut lock(&HANDOVER).locks) {
        // SAFETY: this very process has left it open, and nothing else knows of it.
        drop(unsafe { File::from_raw_fd(descriptor) });
    }
}

/// Copies of the descriptors by which this process holds locks. They outlast `exec`. A lock of the older kind, such
/// as a wrapper's, is left alone: closing any copy would end it.
fn copy_locks() -> Vec<OwnedFd> {
    let holds_lock =
        |entry: &fs::DirEntry| fs::read_to_string(entry.path()).is_ok_and(|it| it.contains("OFDLCK"));
    let entries =
        Vec::from_iter(fs::read_dir("/proc/self/fdinfo").into_iter().flatten().flatten().filter(holds_lock));
    let descriptors = entries.iter().filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    // SAFETY: `dup` fails for a descriptor that has been closed since, and otherwise returns one that nothing owns.
    descriptors
        .filter_map(|it| unsafe {
            Some(libc::dup(it)).filter(|&copy| copy >= 0).map(|copy| OwnedFd::from_raw_fd(copy))
        })
        .collect()
}

/// Starts afresh, unless a signal has come or the system refuses. The process must have no children but those that
/// die with another of its threads. To the folder and to other hosts, it is as if it had been killed and started again.
pub fn give_way() -> io::Error {
    let Err(error) = start_afresh();
    mask_signals(libc::SIG_UNBLOCK);
    note_work();
    error
}

fn start_afresh() -> io::Result<std::convert::Infallible> {
    let &Allowance { launch, death_signal, .. } = ALLOWED.get().ok_or(io::ErrorKind::Unsupported)?;
    // The lock keeps a second thread from doing the same.
    let kept = lock(&HANDOVER);
    let (texts, files, name) = (kept.texts.clone(), kept.files.clone(), kept.name.clone());
    let (age, times, room) = (launch.elapsed(), kept.times + 1, kept.room);
    let file = File::from(memfd_create("handover", MemfdFlags::empty())?);
    let copies = copy_locks();
    let locks = copies.iter().map(AsRawFd::as_raw_fd).collect();
    postcard::to_io(&Handover { texts, files, name, age, times, room, locks }, &file)
        .map_err(io::Error::other)?;
    // Only the main thread has it so far.
    process::set_parent_process_death_signal(death_signal)?;
    _ = writeln!(io::stderr(), "{GIVING_WAY}. {PROCESS_ADVICE}");

    // A signal that is pending for this thread outlasts `exec`, so any other that gets one passes it on.
    mask_signals(libc::SIG_BLOCK);
    // SAFETY: it can't fail.
    let me = unsafe { libc::pthread_self() };
    // SAFETY: the call is allowed in a handler, and this thread outlives the handler.
    let pass_on = |signal| unsafe {
        signal_hook::low_level::register(signal, move || _ = libc::pthread_kill(me, signal))
    };
    let handlers = STOP_SIGNALS.map(pass_on);
    let mut arguments = env::args_os();
    let error = match is_signalled() {
        true => io::Error::other(STOPPED),
        // Not the program's path, at which another build may have been installed since.
        false => Command::new("/proc/self/exe")
            .arg0(arguments.next().unwrap_or_default())
            .args(arguments)
            .env(VARIABLE, format!("{} {}", std::process::id(), file.as_raw_fd()))
            .exec(),
    };
    handlers.into_iter().flatten().for_each(|handler| _ = signal_hook::low_level::unregister(handler));
    Err(error)
}

fn mask_signals(how: libc::c_int) {
    // SAFETY: a set of zeros is empty, and the pointers are valid.
    unsafe {
        let mut set = mem::zeroed();
        STOP_SIGNALS.into_iter().for_each(|signal| _ = libc::sigaddset(&raw mut set, signal));
        libc::pthread_sigmask(how, &raw const set, ptr::null_mut());
    }
}

fn random_part_of(time: Duration) -> Duration {
    time.mul_f64(RandomState::new().hash_one(()) as f64 / u64::MAX as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a host with peers gives way, if it is refused at these seconds.
    fn gives_way(refusals: impl IntoIterator<Item = u64>) -> bool {
        let (start, mut shortage) = (Instant::now(), None);
        refusals.into_iter().map(|second| start + Duration::from_secs(second)).any(|now| {
            let next = Shortage::after(shortage, now, Peers::Elsewhere, 0);
            now > shortage.insert(next).deadline
        })
    }

    #[test]
    fn a_host_whose_peers_go_on_without_it_stays_with_them() {
        assert!(!gives_way([0, 12, 54, 66, 138, 150]));
        assert!(gives_way((0..7).map(|tries| tries * 12)));
    }
}
