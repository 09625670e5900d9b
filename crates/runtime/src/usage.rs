//! What processes have used of their machine.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// The resources used by some processes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// Their processor time, added up.
    pub cpu: Duration,
    /// The most memory that any one of them had resident, in bytes.
    pub peak_rss: u64,
    /// Their peaks, added up. Shared memory is counted in each.
    pub total_rss: u64,
}

impl Usage {
    /// That of this process so far.
    pub fn own() -> Self {
        // `getrusage` would report the parent's peak, if that was higher when it forked.
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let kibibytes =
            |line: &str| line.strip_prefix("VmHWM:")?.split_whitespace().next()?.parse::<u64>().ok();
        let peak_rss = status.lines().find_map(kibibytes).unwrap_or(0) << 10;
        let cpu = clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default();
        Self { cpu, peak_rss, total_rss: peak_rss }
    }

    /// The processor time of this process's children that are gone, such as the workers of earlier epochs.
    pub fn of_past_children() -> Duration {
        let stat = std::fs::read_to_string("/proc/self/stat").unwrap_or_default();
        // Fields 16 and 17 of proc(5). The second is a name, which may hold anything.
        let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
        from_ticks(fields.skip(16 - 3).take(2).flat_map(str::parse::<u64>).sum())
    }

    /// Adds that of other processes.
    pub fn merge(&mut self, other: Self) {
        self.cpu += other.cpu;
        self.peak_rss = self.peak_rss.max(other.peak_rss);
        self.total_rss += other.total_rss;
    }
}

/// How long these processes' main threads have run, and how long they have waited for a core.
pub(crate) fn ran_and_waited(pids: &[u32]) -> Option<(Duration, Duration)> {
    pids.iter().try_fold(Default::default(), |(ran, waited): (Duration, Duration), pid| {
        let accounts = std::fs::read_to_string(format!("/proc/{pid}/schedstat")).ok()?;
        let mut times = accounts.split(' ').flat_map(str::parse).map(Duration::from_nanos);
        Some((ran + times.next()?, waited + times.next()?))
    })
}

/// The kernel's clock ticks, as a time.
pub(crate) fn from_ticks(ticks: u64) -> Duration {
    Duration::from_millis(ticks * 1000 / rustix::param::clock_ticks_per_second())
}
