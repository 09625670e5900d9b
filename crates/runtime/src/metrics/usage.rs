//! What processes have used of their machine.

use std::sync::OnceLock;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::procfs;
use crate::procfs::field;

/// The processor time of the children that this process had before it ran this program.
static INHERITED: OnceLock<Duration> = OnceLock::new();

/// The resources used by some processes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// Their processor time, added up.
    pub cpu: Duration,
    /// The most memory that any one of them had resident, in bytes.
    pub peak_rss: u64,
    /// Their peaks, added up. Shared memory counts more than once, as it does not in [`WorkerStats`](crate::WorkerStats).
    pub total_rss: u64,
}

impl Usage {
    /// That of this process so far.
    pub fn own() -> Self {
        // `getrusage` would report the parent's peak, if that was higher when it forked.
        let bytes = memory_status("VmHWM:");
        Self { cpu: Self::own_cpu(), peak_rss: bytes, total_rss: bytes }
    }

    /// The processor time of this process so far.
    pub fn own_cpu() -> Duration {
        clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
    }

    /// What this process has resident outside shared memory and files.
    pub(crate) fn private_bytes() -> u64 {
        memory_status("RssAnon:")
    }

    /// The processor time of this process's children that are gone, such as the workers of earlier epochs.
    pub fn of_past_children() -> Duration {
        reaped().saturating_sub(INHERITED.get().copied().unwrap_or_default())
    }

    /// Leaves out the children of a program that has become this one, as `cargo run` does once it has compiled.
    pub fn disown_past_children() {
        INHERITED.get_or_init(reaped);
    }

    /// Adds that of other processes.
    pub fn merge(&mut self, other: Self) {
        self.cpu += other.cpu;
        self.peak_rss = self.peak_rss.max(other.peak_rss);
        self.total_rss += other.total_rss;
    }
}

fn reaped() -> Duration {
    procfs::from_ticks(procfs::stat("self").map_or(0, |stat| (stat.cutime + stat.cstime) as u64))
}

fn memory_status(name: &str) -> u64 {
    field("/proc/self/status", name).unwrap_or(0) << 10
}
