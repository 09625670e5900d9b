//! How many of this machine's cores other programs leave free.

use std::time::{Duration, Instant};

use rustix::thread::sched_getaffinity;
use rustix::time::{ClockId, clock_gettime};

use crate::usage::{from_ticks, ran_and_waited};

/// A program that uses less of a core than this is no trouble.
const TOLERATED: f64 = 0.6;

/// Running totals of the time of the cores that this process may use.
pub(crate) struct Census {
    taken: Instant,
    cores: u32,
    /// What no program had, or only one that gives way.
    spare: Duration,
    /// What this process and its workers had.
    ours: Duration,
}

impl Census {
    pub fn take(workers: &[u32]) -> Option<Self> {
        let allowed = sched_getaffinity(None).ok()?;
        let stat = std::fs::read_to_string("/proc/stat").ok()?;
        let spare_ticks = |line: &str| {
            let (core, columns) = line.strip_prefix("cpu")?.split_once(' ')?;
            let columns = Vec::from_iter(columns.split(' ').flat_map(str::parse::<u64>));
            // proc(5): user, nice, system, idle, iowait, irq, softirq, steal.
            let &[_, nice, _, ref rest @ ..] = columns.first_chunk::<8>()?;
            allowed.is_set(core.parse().ok()?).then(|| nice + rest.iter().sum::<u64>())
        };
        let (cores, ticks) =
            stat.lines().filter_map(spare_ticks).fold((0, 0), |(n, sum), ticks| (n + 1, sum + ticks));
        let own: Duration = clock_gettime(ClockId::ProcessCPUTime).try_into().ok()?;
        Some(Self {
            taken: Instant::now(),
            cores,
            spare: from_ticks(ticks),
            ours: own + ran_and_waited(workers)?.0,
        })
    }

    /// How many cores other programs have left alone, since the census before.
    pub fn free_since(&self, before: &Self) -> u32 {
        let left = (self.spare + self.ours).saturating_sub(before.spare + before.ours);
        self.cores.min((left.div_duration_f64(self.taken - before.taken) + TOLERATED) as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_core_is_taken_once_other_programs_use_most_of_it() {
        let (taken, ms) = (Instant::now(), Duration::from_millis);
        let census =
            |at, spare, ours| Census { taken: taken + ms(at), cores: 8, spare: ms(spare), ours: ms(ours) };
        let free = |spare, ours| census(1000, spare, ours).free_since(&census(0, 0, 0));
        assert_eq!([free(100, 7400), free(1000, 6200), free(0, 6000)], [8, 7, 6]);
    }
}
