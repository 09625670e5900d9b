//! Notices a process that is stopped, or stuck inside one call of a handler.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use warpsim_engine::current_event::Call;

use crate::ProcessFailure;
use crate::procfs;
use crate::procfs::ran_and_waited;

/// A speculative call that is seen to take this much memory is stopped, before it takes all of the machine's.
const GROWTH_LIMIT: u64 = 1 << 30;
/// A longer gap between two samples means that the watchdog was held up too, so it counts as only this long.
const LONGEST_GAP: Duration = Duration::from_secs(1);

/// The limits that a [`Watchdog`] enforces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WatchdogLimits {
    /// The processor time of one call of a handler, and the time for which one is blocked.
    pub handler: Duration,
    /// The time for which a process is stopped.
    pub pause: Duration,
}

/// Watches one process, by sampling its state now and then.
#[derive(Default)]
pub struct Watchdog {
    /// Whether the process may run handlers on speculation.
    speculates: bool,
    /// The call that was last seen, and the process when it was first seen.
    call: Option<(Call, Sample)>,
    /// When it was first seen stopped, and for how long it had run by then.
    stop: Option<(Instant, Option<Duration>)>,
    sleep: Option<Sleep>,
    disk_wait: Option<Sleep>,
}

/// A stretch of time in which a process's main thread has been asleep, and has not run at all.
#[derive(Clone, Copy)]
struct Sleep {
    length: Duration,
    last_seen: Instant,
    /// How long that thread had run when it began.
    ran: Duration,
    /// The processor time of all threads, when it began and when it was last seen.
    cpu: [Duration; 2],
}

#[derive(Clone, Copy)]
struct Sample {
    is_stopped: bool,
    is_asleep: bool,
    waits_for_disk: bool,
    /// Not wall time, so that a handler is not blamed for a busy or paused machine.
    cpu: Duration,
    resident: u64,
}

impl Watchdog {
    pub(crate) fn new(speculates: bool) -> Self {
        Self { speculates, ..Self::default() }
    }

    /// Samples the process, which is in `call`, and says what is wrong with it, if anything.
    pub fn check(&mut self, pid: u32, call: Option<Call>, limits: WatchdogLimits) -> Option<ProcessFailure> {
        let now = Sample::of(pid)?;
        self.stop = now.is_stopped.then(|| {
            // One that has run between two looks was not stopped throughout.
            let ran = ran_and_waited(&[pid]).map(|(ran, _)| ran);
            self.stop.filter(|&(_, then)| then == ran).unwrap_or((Instant::now(), ran))
        });
        if self.stop.is_some_and(|(since, _)| since.elapsed() >= limits.pause) {
            return Some(ProcessFailure::Interfered(format!("its worker with pid {pid} is stopped")));
        }
        self.sleep = now.is_asleep.then(|| Sleep::extend(self.sleep, pid, now)).flatten();
        self.disk_wait = now.waits_for_disk.then(|| Sleep::extend(self.disk_wait, pid, now)).flatten();
        self.call = call.map(|call| self.call.filter(|(last, _)| *last == call).unwrap_or((call, now)));
        let (call, first) = self.call?;
        if now.cpu.saturating_sub(first.cpu) >= limits.handler {
            return Some(ProcessFailure::Looping(call, limits.handler));
        }
        if self.is_blocked_for(limits.handler) {
            return Some(ProcessFailure::Blocked(call, limits.handler));
        }
        (self.speculates && now.resident > first.resident + GROWTH_LIMIT)
            .then_some(ProcessFailure::Growing(call))
    }

    /// For how long the process has been waiting for a disk, without running at all.
    pub(crate) fn disk_wait(&self) -> Duration {
        self.disk_wait.map_or(Duration::ZERO, |wait| wait.length)
    }

    /// Whether the main thread has been asleep for this long, while no other thread was at work for it.
    pub(crate) fn is_blocked_for(&self, limit: Duration) -> bool {
        self.sleep.is_some_and(|Sleep { length, cpu: [began, now], .. }| {
            length >= limit && now.saturating_sub(began) < length / 20
        })
    }
}

impl Sleep {
    fn extend(earlier: Option<Self>, pid: u32, now: Sample) -> Option<Self> {
        let (ran, _) = ran_and_waited(&[pid])?;
        let (length, began) = match earlier.filter(|sleep| sleep.ran == ran) {
            Some(sleep) => (sleep.length + sleep.last_seen.elapsed().min(LONGEST_GAP), sleep.cpu[0]),
            None => (Duration::ZERO, now.cpu),
        };
        Some(Self { length, last_seen: Instant::now(), ran, cpu: [began, now.cpu] })
    }
}

impl Sample {
    fn of(pid: u32) -> Option<Self> {
        let stat = procfs::stat(pid)?;
        Some(Self {
            // By a signal, or by a debugger.
            is_stopped: matches!(stat.state, 'T' | 't'),
            is_asleep: stat.state == 'S',
            waits_for_disk: stat.state == 'D',
            cpu: procfs::from_ticks(stat.utime + stat.stime),
            resident: procfs::resident_bytes(&stat),
        })
    }
}

#[cfg(test)]
mod tests {
    use rustix::process::{Pid, Signal, kill_process};

    use super::*;

    #[test]
    fn a_process_that_runs_between_two_stops_has_not_been_stopped_throughout() {
        let mut child = std::process::Command::new("sleep").arg("600").spawn().unwrap();
        let (pid, mut watchdog) = (child.id(), Watchdog::default());
        let turn = |signal, is_stopped| {
            kill_process(Pid::from_child(&child), signal).unwrap();
            while Sample::of(pid).unwrap().is_stopped != is_stopped {
                std::thread::yield_now();
            }
        };
        let mut stopped_since = || {
            watchdog.check(pid, None, WatchdogLimits { handler: Duration::MAX, pause: Duration::MAX });
            watchdog.stop.unwrap().0
        };
        turn(Signal::STOP, true);
        let (first, ran) = (stopped_since(), ran_and_waited(&[pid]));
        turn(Signal::CONT, false);
        while ran.is_some() && ran_and_waited(&[pid]).map(|now| now.0) == ran.map(|then| then.0) {
            std::thread::yield_now();
        }
        turn(Signal::STOP, true);
        let second = stopped_since();
        child.kill().and(child.wait()).unwrap();
        assert!(second > first || ran.is_none());
    }
}
