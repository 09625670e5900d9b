//! The limit on processes, which counts threads too.
//!
//! A run that can't have a thread or a process does not wait where it is refused. It fails, and the same command resumes it.

use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Once, OnceLock, mpsc};
use std::{panic, thread};

use rustix::process::{Resource, getrlimit};

use crate::failures::memory::{MEMORY_ADVICE, exit_out_of_memory};

/// What a user is told to do when no more threads or processes can be started.
pub const PROCESS_ADVICE: &str = "There are too many processes: raise `ulimit -u` or the container's limit on them, or \
    use fewer workers. Then run it again on the same folder, to go on from its last checkpoint";

/// The exit status of a launched host that can start no more threads, and of a process that can fork no more workers.
/// It is `EAGAIN`.
pub const OUT_OF_THREADS_STATUS: u8 = 11;

/// With this much left to map, it was not memory that kept a thread from starting.
const ROOM_FOR_STACKS: usize = 64 << 20;

static IS_LAUNCHED: AtomicBool = AtomicBool::new(false);

/// Takes note that this process is a host which a launcher starts again, and tells by its exit status why it has ended.
pub fn note_launched() {
    IS_LAUNCHED.store(true, Relaxed);
}

static LAST_RESORT: OnceLock<fn()> = OnceLock::new();

/// Has a function called before the process is ended for want of a thread. It need not return.
pub fn on_out_of_threads(last_resort: fn()) {
    _ = LAST_RESORT.set(last_resort);
}

/// Ends the process with advice if a library panics because it can't start a thread. Where there is no room for the
/// thread's stack, that is treated like a failed allocation.
pub fn catch_failed_threads() {
    let previous = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        previous(info);
        match Shortage::behind(info.payload_as_str().unwrap_or_default()) {
            Some(Shortage::Memory) => exit_out_of_memory(),
            Some(Shortage::Processes) => exit_out_of_threads(),
            None => {}
        }
    }));
}

/// Why a thread could not be started.
#[derive(Debug, PartialEq)]
enum Shortage {
    Memory,
    Processes,
}

impl Shortage {
    /// The C library gives one error for both, so this tries whether there is room for a stack.
    fn behind_refusal() -> Self {
        if memmap2::MmapMut::map_anon(ROOM_FOR_STACKS).is_ok() { Self::Processes } else { Self::Memory }
    }

    fn behind(panic: &str) -> Option<Self> {
        let mentions = |words: &[&str]| words.iter().any(|word| panic.contains(word));
        if !mentions(&["thread", "stack"]) {
            None
        } else if mentions(&["Resource temporarily unavailable"]) {
            Some(Self::behind_refusal())
        } else {
            mentions(&["Cannot allocate memory"]).then_some(Self::Memory)
        }
    }
}

/// Ends a process that can't do without a thread that it could not start.
fn exit_out_of_threads() -> ! {
    LAST_RESORT.get().into_iter().for_each(|call| call());
    _ = writeln!(io::stderr(), "warpsim can't start a thread. {PROCESS_ADVICE}.");
    super::abrupt_exit::exit_abruptly(if IS_LAUNCHED.load(Relaxed) { OUT_OF_THREADS_STATUS } else { 1 })
}

/// Starts a thread that is not joined.
pub fn start_thread(builder: thread::Builder, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    builder.spawn(work).map(drop).map_err(explain_refusal)
}

/// Says what a thread or a process could not start for want of.
pub fn explain_refusal(error: io::Error) -> io::Error {
    match (error.kind() == io::ErrorKind::WouldBlock).then(Shortage::behind_refusal) {
        Some(Shortage::Processes) => io::Error::new(error.kind(), PROCESS_ADVICE),
        Some(Shortage::Memory) => {
            io::Error::new(io::ErrorKind::OutOfMemory, format!("the run ran out of memory. {MEMORY_ADVICE}"))
        }
        None => error,
    }
}

static RAYON_STARTED: Once = Once::new();

/// Has rayon start no threads, for a process that has too little work to pay for them.
pub fn start_rayon_on_this_thread() {
    RAYON_STARTED
        .call_once(|| _ = rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global());
}

/// Call it before rayon is used. Left to itself, that wants a thread for each core, and fails for good if it lacks one.
pub fn start_rayon() {
    RAYON_STARTED.call_once(|| {
        let chosen = std::env::var("RAYON_NUM_THREADS").ok().and_then(|count| count.parse().ok());
        let wanted =
            chosen.filter(|&count| count > 0).or(thread::available_parallelism().ok().map(usize::from));
        // A model's `finish` gets the stack that it has in a worker, unless address space is scarce.
        let is_scarce = [Resource::As, Resource::Data].into_iter().any(|it| getrlimit(it).current.is_some());
        let stack = if is_scarce { 2 << 20 } else { 8 << 20 };
        let start = || {
            let (sender, orders) = mpsc::channel::<rayon::ThreadBuilder>();
            thread::Builder::new()
                .stack_size(stack)
                .spawn(move || orders.recv().map(|it| it.run()))
                .ok()
                .map(|_| sender)
        };
        let mut threads = Vec::from_iter((0..wanted.unwrap_or(1)).map_while(|_| start()));
        // The rest of the run needs threads too.
        if Some(threads.len()) < wanted {
            threads.truncate(threads.len().div_ceil(2));
        }
        match threads.is_empty().then(Shortage::behind_refusal) {
            Some(Shortage::Memory) => exit_out_of_memory(),
            Some(Shortage::Processes) => exit_out_of_threads(),
            None => {}
        }
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads.len());
        // It fails if there is a pool already.
        _ = pool
            .spawn_handler(|it| threads[it.index()].send(it).map_err(|_| io::ErrorKind::Other.into()))
            .build_global();
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_cannot_start_while_there_is_memory_is_put_down_to_the_limit_on_processes() {
        let behind = |error| Shortage::behind(&format!("failed to spawn thread: {error}"));
        assert_eq!(behind("Resource temporarily unavailable"), Some(Shortage::Processes));
        assert_eq!(behind("Cannot allocate memory"), Some(Shortage::Memory));
        assert_eq!(behind("butterfingers"), None);
    }
}
