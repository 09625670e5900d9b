//! A forked process that repeats some calls, and finds the model as it was built.

use std::cell::Cell;
use std::hash::RandomState;
use std::io::{self, BufReader};
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{self, Resource, Rlimit, Signal, WaitOptions};
use serde::{Deserialize, Serialize};
use warpsim_engine::current_event::CurrentEvent;

use crate::pool::{control, fork};
use crate::shared::shared_slice;
use crate::shared::undo::{Changes, UndoLog};
use crate::{OUT_OF_MEMORY_STATUS, Watchdog, WatchdogLimits, on_out_of_memory};

const WATCH_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };
/// After so many calls, a hash map that is made on first use gets other keys, and so another order.
const CALLS_PER_KEY: usize = 64;
/// A call that leaves so many bytes outside its LP has filled a *large cache*.
const LARGE_CACHE: usize = 64 << 10;

/// What a process that [undoes its calls](Passes::undoing) tells the witness.
#[derive(Serialize, Deserialize)]
pub(super) enum Report {
    /// It can undo nothing, since the program has an allocator of its own.
    OtherAllocator,
    /// It has made the calls that come first, and they have left these changes.
    Entered(Changes),
    Wrote(usize, Changes),
    /// This call has filled a large cache, and was not undone.
    Kept(usize),
}

/// Forks the processes. Calls are known by their places in a batch.
pub(super) struct Passes {
    handler_limit: Duration,
    current_event: CurrentEvent<'static>,
    /// How many calls of the last process did what they had done in the run.
    agreed: &'static AtomicUsize,
}

/// Makes a call, and says whether it does what it did in the run.
pub(super) type Agrees<'a> = &'a dyn Fn(usize) -> bool;

impl Passes {
    pub fn new(handler_limit: Duration) -> io::Result<Self> {
        let current_event = CurrentEvent(&shared_slice(1, |_| [const { AtomicU64::new(0) }; 3])?[0]);
        current_event.install();
        on_out_of_memory(|| OUT_OF_MEMORY_STATUS);
        // A call that starts a thread ends an undoing process with a fault, which should leave no core file.
        process::setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
        Ok(Self { handler_limit, current_event, agreed: &shared_slice(1, |_| AtomicUsize::new(0))?[0] })
    }

    /// Makes some calls one after the other, and returns how many agree before one does not. Hash maps get the keys that
    /// they have when [`Self::undoing`] has `undone` so many calls.
    pub fn plain(&self, agrees: Agrees, calls: &[usize], undone: usize) -> io::Result<usize> {
        let work = |_: &UnixStream| {
            (0..undone / CALLS_PER_KEY).for_each(|_| _ = RandomState::new());
            self.make(agrees, calls);
        };
        match self.fork(work, drop)? {
            // A call that hangs or aborts only here has done something else too.
            Some(status) if !status.success() && status.signal() != Some(Signal::ABORT.as_raw()) => {
                Err(failure(status))
            }
            _ => Ok(self.agreed.load(Relaxed)),
        }
    }

    /// Makes the `unwatched` and the `first` calls, and then each of the `others` on the memory that those have left. Returns how
    /// many agree before one does not, or can't be undone. Large caches are kept once `refilling` bytes of them were undone.
    pub fn undoing(
        &self,
        agrees: Agrees,
        [unwatched, first, others]: [&[usize]; 3],
        refilling: usize,
        listen: impl FnMut(Report),
    ) -> io::Result<usize> {
        let work = |witness: &UnixStream| {
            let report = |report| _ = control::write(witness, &report);
            self.make(agrees, unwatched);
            _ = UndoLog::run_and_exit(|log| match log.has_the_allocator() {
                true => self.make_and_undo(log, agrees, (first, others), refilling, &report),
                false => report(Report::OtherAllocator),
            });
            signal_hook::low_level::exit(OUT_OF_MEMORY_STATUS.into())
        };
        match self.fork(work, listen)? {
            Some(status) if status.code() == Some(OUT_OF_MEMORY_STATUS.into()) => Err(failure(status)),
            _ => Ok(self.agreed.load(Relaxed)),
        }
    }

    /// It ends the process at a call that does not agree.
    fn make(&self, agrees: Agrees, calls: &[usize]) {
        for &call in calls {
            if !agrees(call) {
                signal_hook::low_level::exit(0);
            }
            self.agreed.fetch_add(1, Relaxed);
        }
    }

    /// Makes some calls, and then tells what they have written. That may be too much to tell, so until it is done the last
    /// call counts as one that can't be undone.
    fn make_and_tell<T>(&self, agrees: Agrees, calls: &[usize], tell: impl FnOnce() -> T) -> T {
        self.make(agrees, calls);
        let agreed = self.agreed.fetch_sub(calls.len().min(1), Relaxed);
        let told = tell();
        self.agreed.store(agreed, Relaxed);
        told
    }

    fn make_and_undo(
        &self,
        log: &UndoLog,
        agrees: Agrees,
        (first, others): (&[usize], &[usize]),
        refilling: usize,
        report: &dyn Fn(Report),
    ) {
        // Each new hash map moves the keys on. That would give nearly every model states without end.
        let keys = Cell::new(None);
        log.keep_if(&|| {
            _ = RandomState::new();
            keys.set(log.changes(None).bytes.first().map(|&(address, _)| address));
            false
        });
        log.keep_if(&|| {
            self.make_and_tell(agrees, first, || report(Report::Entered(log.changes(keys.get()))));
            true
        });
        let spent = Cell::new(0);
        for (made, &call) in (1..).zip(others) {
            let tell = || {
                let changes = log.changes(keys.get());
                if changes.bytes.is_empty() {
                    return false;
                }
                let size = changes.size;
                report(Report::Wrote(call, changes));
                let keeps = size >= LARGE_CACHE && spent.replace(spent.get() + size) >= refilling;
                keeps.then(|| report(Report::Kept(call))).is_some()
            };
            log.keep_if(&|| self.make_and_tell(agrees, &[call], tell));
            if made % CALLS_PER_KEY == 0 {
                log.keep_if(&|| {
                    _ = RandomState::new();
                    true
                });
            }
        }
    }

    /// Returns how the process has ended, or nothing if it was killed in a handler that did not return.
    fn fork(
        &self,
        work: impl FnOnce(&UnixStream),
        mut listen: impl FnMut(Report),
    ) -> io::Result<Option<ExitStatus>> {
        let ((ours, theirs), me) = (UnixStream::pair()?, std::process::id());
        self.agreed.store(0, Relaxed);
        self.current_event.0.iter().for_each(|word| word.store(0, Relaxed));
        let Some(pid) = fork::fork()? else {
            let is_tied = fork::die_with(me).map(|()| work(&theirs)).is_ok();
            signal_hook::low_level::exit((!is_tied).into())
        };
        drop(theirs);
        let (mut reports, mut watchdog) = (BufReader::new(&ours), Watchdog::default());
        let limits = WatchdogLimits { handler: self.handler_limit, pause: Duration::MAX };
        let is_stuck = loop {
            let is_ready = || poll(&mut [PollFd::new(&ours, PollFlags::IN)], Some(&WATCH_EVERY)) == Ok(1);
            if !reports.buffer().is_empty() || is_ready() {
                let Ok(report) = control::read(&mut reports) else { break false };
                listen(report);
            } else if watchdog.check(pid.as_raw_pid() as u32, self.current_event.read(), limits).is_some() {
                process::kill_process(pid, Signal::KILL)?;
                break true;
            }
        };
        let ending = rustix::io::retry_on_intr(|| process::waitpid(Some(pid), WaitOptions::empty()))?;
        Ok(ending.filter(|_| !is_stuck).map(|(_, status)| ExitStatus::from_raw(status.as_raw())))
    }
}

fn failure(status: ExitStatus) -> io::Error {
    match status.code() == Some(OUT_OF_MEMORY_STATUS.into()) {
        true => io::Error::other("it ran out of memory"),
        false => io::Error::other(format!("it has ended ({status})")),
    }
}
