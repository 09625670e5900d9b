//! Reading the kernel's accounts of a process.

use std::fmt::Display;
use std::path::Path;
use std::time::Duration;

/// A process's `stat` file, from its third field on.
pub(crate) struct Stat(String);

impl Stat {
    /// That of a process id, or of `"self"`.
    pub fn of(process: impl Display) -> Option<Self> {
        let text = std::fs::read_to_string(format!("/proc/{process}/stat")).ok()?;
        // The second field is a name, which may hold anything.
        Some(Self(text.rsplit_once(')')?.1.to_owned()))
    }

    pub fn is_stopped(&self) -> bool {
        self.0.split_whitespace().next() == Some("T")
    }

    /// Whether its main thread is waiting for something other than a disk.
    pub fn is_asleep(&self) -> bool {
        self.0.split_whitespace().next() == Some("S")
    }

    pub fn threads(&self) -> Option<u64> {
        self.field(20)
    }

    /// The processor time that the process has used.
    pub fn cpu(&self) -> Option<Duration> {
        Some(from_ticks(self.field(14)? + self.field(15)?))
    }

    /// That of the children that it has waited for.
    pub fn cpu_of_children(&self) -> Option<Duration> {
        Some(from_ticks(self.field(16)? + self.field(17)?))
    }

    /// The bytes that it has resident.
    pub fn resident(&self) -> Option<u64> {
        Some(self.field(24)? * rustix::param::page_size() as u64)
    }

    /// Fields are numbered as in proc(5).
    fn field(&self, number: usize) -> Option<u64> {
        self.0.split_whitespace().nth(number - 3)?.parse().ok()
    }
}

fn from_ticks(ticks: u64) -> Duration {
    Duration::from_millis(ticks * 1000 / rustix::param::clock_ticks_per_second())
}

/// How long a thread has run and how long it has waited for a core, from its `schedstat` file.
pub(crate) fn parse_schedstat(text: &str) -> Option<(Duration, Duration)> {
    let mut times = text.split(' ').map(|number| number.parse().ok().map(Duration::from_nanos));
    Some((times.next()??, times.next()??))
}

/// The same for these processes' main threads, added up.
pub(crate) fn ran_and_waited(pids: &[u32]) -> Option<(Duration, Duration)> {
    pids.iter().try_fold((Duration::ZERO, Duration::ZERO), |sums, pid| {
        let (ran, waited) =
            parse_schedstat(&std::fs::read_to_string(format!("/proc/{pid}/schedstat")).ok()?)?;
        Some((sums.0 + ran, sums.1 + waited))
    })
}

/// The number after `name`, in a file that has a name and a number on each line.
pub(crate) fn field(file: impl AsRef<Path>, name: &str) -> Option<u64> {
    let text = std::fs::read_to_string(file).ok()?;
    let line = text.lines().find(|line| line.split_whitespace().next() == Some(name))?;
    line.split_whitespace().nth(1)?.parse().ok()
}
