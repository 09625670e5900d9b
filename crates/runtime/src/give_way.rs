//! A run that has been short of places for a while, and has got no work done, gives up all that it holds.
//!
//! Otherwise runs could each keep some, and wait for the rest for ever. Only `exec` ends the threads of libraries too,
//! so the process starts afresh, waits with one place until there is room for all that it needs, and resumes.
#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::ffi::CString;
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Read, Seek, Write};
use std::os::fd::{AsRawFd, FromRawFd};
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

/// The longest that a run is short before it gives way. With several hosts it doubles each time, since the others may
/// be enough, and only slow to start.
const PATIENCE: Duration = Duration::from_secs(12);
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
}

/// What is known of a process once it may give way.
struct Allowance {
    launch: Instant,
    hosts: usize,
    /// What it is to get if its parent dies.
    death_signal: Option<Signal>,
}

static HANDOVER: LazyLock<Mutex<Handover>> = LazyLock::new(|| Mutex::new(receive().unwrap_or_default()));
static ALLOWED: OnceLock<Allowance> = OnceLock::new();
/// When it is to give way, unless it gets work done first.
static DEADLINE: Mutex<Option<Instant>> = Mutex::new(None);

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
pub fn allow_giving_way(job: &Job, hosts: usize, launch: Instant) {
    let mut handover = lock(&HANDOVER);
    (handover.files, handover.name) = (job.files.clone(), rustix::thread::name().unwrap_or_default());
    let death_signal = process::parent_process_death_signal().ok().flatten();
    _ = ALLOWED.set(Allowance { launch, hosts, death_signal });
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
    *lock(&DEADLINE) = None;
}

/// Takes note that the run has been refused a place, and returns whether it is time to [give way](give_way).
pub fn note_refusal() -> bool {
    let Some(allowance) = ALLOWED.get() else { return false };
    let doublings = if allowance.hosts > 1 { lock(&HANDOVER).times.min(16) } else { 0 };
    let half = PATIENCE / 2 * (1 << doublings);
    let deadline = *lock(&DEADLINE).get_or_insert_with(|| Instant::now() + half + random_part_of(half));
    !is_signalled() && Instant::now() > deadline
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
    postcard::to_io(&Handover { texts, files, name, age, times, room }, &file).map_err(io::Error::other)?;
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
