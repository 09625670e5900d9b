//! Reading what `/proc` says of a process, or of the machine.

use std::fmt::Display;
use std::path::Path;
use std::time::Duration;

use procfs_core::FromRead;
use procfs_core::process::{Schedstat, Stat};
use warpsim_files::outside as fs;

/// The `stat` file of a process id, or of `"self"`.
pub(crate) fn stat(process: impl Display) -> Option<Stat> {
    Stat::from_file(format!("/proc/{process}/stat")).ok()
}

/// Whether none of a process's threads is running, or waits for a core or a disk.
pub(crate) fn are_all_threads_asleep(pid: u32) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    threads
        .filter_map(|thread| Stat::from_file(thread.path().join("stat")).ok())
        .all(|stat| stat.state == 'S')
}

pub(crate) fn resident_bytes(stat: &Stat) -> u64 {
    stat.rss * rustix::param::page_size() as u64
}

/// Converts a time of a `stat` file.
pub(crate) fn from_ticks(ticks: u64) -> Duration {
    Duration::from_millis(ticks * 1000 / rustix::param::clock_ticks_per_second())
}

/// How long these processes' main threads have run, and how long they have waited for a core, added up.
pub(crate) fn ran_and_waited(pids: &[u32]) -> Option<(Duration, Duration)> {
    pids.iter().try_fold((Duration::ZERO, Duration::ZERO), |(ran, waited), pid| {
        let times = Schedstat::from_file(format!("/proc/{pid}/schedstat")).ok()?;
        Some((
            ran + Duration::from_nanos(times.sum_exec_runtime),
            waited + Duration::from_nanos(times.run_delay),
        ))
    })
}

/// The time that other VMs have taken from this machine since it booted, as a percentage of the time that it has run.
pub fn stolen_percent() -> u32 {
    let text = fs::read_to_string("/proc/stat").unwrap_or_default();
    let ticks = Vec::from_iter(text.split_whitespace().skip(1).map_while(|ticks| ticks.parse::<u64>().ok()));
    let [user, nice, system, _idle, _iowait, irq, softirq, stolen, ..] = ticks[..] else { return 0 };
    (100 * stolen / (user + nice + system + irq + softirq).max(1)) as u32
}

/// The number after `name`, in a file that has a name and a number on each line.
pub(crate) fn field(file: impl AsRef<Path>, name: &str) -> Option<u64> {
    let text = fs::read_to_string(file).ok()?;
    let line = text.lines().find(|line| line.split_whitespace().next() == Some(name))?;
    line.split_whitespace().nth(1)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use rustix::time::{ClockId, clock_gettime};

    use super::*;

    /// A sound host would otherwise look starved.
    #[test]
    fn work_counts_as_running_and_neither_work_nor_sleep_as_waiting_for_a_core() {
        let (me, began) = ([stat("thread-self").unwrap().pid as u32], std::time::Instant::now());
        let worked = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
        let ((_, waited_before), worked_before) = (ran_and_waited(&me).unwrap(), worked());
        let spell = Duration::from_millis(100);
        while worked() < worked_before + spell {}
        std::thread::sleep(spell);
        let (least, (ran, waited), most) = (worked(), ran_and_waited(&me).unwrap(), worked());
        assert!((least..=most).contains(&ran), "{ran:?} for {least:?}");
        assert!(waited - waited_before + spell * 3 / 2 <= began.elapsed(), "{waited:?}");
    }
}
