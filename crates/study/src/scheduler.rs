//! How many runs go side by side, and with how many workers each.
//!
//! Workers of one run wait for each other and workers of different runs don't, so a run gets more
//! than one only if there are too few runs, or too little memory, to keep the cores busy otherwise.

use serde::{Deserialize, Serialize};
use warpsim_model::Bytes;

use crate::point::{Demand, Point};

/// What a process needs, whatever its model.
const PROCESS: Bytes = Bytes(32 << 20);

/// Cores and memory: those at hand, or those that a run takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Resources {
    pub cores: usize,
    pub memory: Bytes,
}

impl Resources {
    /// How many runs that each take this much fit in `all`.
    pub fn times_in(self, all: Self) -> usize {
        (all.cores / self.cores).min((all.memory.0 / self.memory.0) as usize)
    }
}

pub(super) struct Scheduler {
    pub all: Resources,
    pub workers_per_run: Option<usize>,
    /// How many processes, each with the same resources, share the sweep.
    pub tasks: usize,
}

impl Scheduler {
    /// The resources for a run, if enough are left beside those `running`. `waiting` counts it too.
    pub fn fit(&self, point: &Point, waiting: usize, running: &[Resources]) -> Option<Resources> {
        self.fit_demand(point.demand(), waiting, running)
    }

    pub fn fit_demand(&self, demand: Demand, waiting: usize, running: &[Resources]) -> Option<Resources> {
        let workers_per_run = if demand.is_estimate { Some(1) } else { self.workers_per_run };
        Self { workers_per_run, ..*self }.fit_size(demand.useful_workers, demand.footprint, waiting, running)
    }

    fn fit_size(
        &self,
        useful_workers: usize,
        footprint: Bytes,
        waiting: usize,
        running: &[Resources],
    ) -> Option<Resources> {
        // While a checkpoint is being stored, the state is there twice.
        let need = |cores: usize| Bytes(2 * footprint.0 + PROCESS.0 * (cores as u64 + 1));
        let free_cores = self.all.cores.saturating_sub(running.iter().map(|resources| resources.cores).sum());
        let free_memory =
            self.all.memory.0.saturating_sub(running.iter().map(|resources| resources.memory.0).sum());
        let abreast = (waiting + running.len())
            .div_ceil(self.tasks)
            .min((self.all.memory.0 / need(1).0) as usize)
            .max(1);
        let fair = (self.all.cores / abreast).min(useful_workers).min(free_cores).max(1);
        let cores = self.workers_per_run.unwrap_or(fair);
        let fits = cores <= free_cores && need(cores).0 <= free_memory;
        (fits || running.is_empty()).then(|| Resources { cores, memory: need(cores) })
    }
}

/// The machine's cores, or a job's if those are fewer.
pub(super) fn cores() -> usize {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    cores.min(crate::slurm::cores_here().unwrap_or(cores))
}

/// How many runs a study may have under way beside so many `machines`. Each keeps files open here, and so do results that arrive.
pub(super) fn most_runs(machines: usize) -> usize {
    let files = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    let files = files.map_or(usize::MAX, |files| files as usize);
    (files.saturating_sub(64 + 16 * machines) / 2).max(files / 16).max(1)
}

/// Whether this process has met that limit all the same, which passes as runs end.
pub(super) fn lacks_open_files(failure: &crate::failure::Failure) -> bool {
    failure.to_string().contains(&rustix::io::Errno::MFILE.to_string())
}

/// What the machine can give without swapping, or a container's or a job's limit if that is less.
pub(super) fn free_memory() -> Bytes {
    let limits = [warpsim_runtime::available_memory(), crate::slurm::memory_here().map(|memory| memory.0)];
    Bytes(limits.into_iter().flatten().min().unwrap_or(u64::MAX))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::point::useful_workers;

    /// The workers of the runs that start at once, on 32 cores and 64 GiB.
    fn first_wave(runs: usize, lps: usize, gibibytes: u64) -> Vec<usize> {
        let scheduler = Scheduler {
            all: Resources { cores: 32, memory: Bytes(64 << 30) },
            workers_per_run: None,
            tasks: 1,
        };
        let mut running = Vec::new();
        while running.len() < runs
            && let Some(resources) = scheduler.fit_size(
                useful_workers(lps, lps),
                Bytes(gibibytes << 30),
                runs - running.len(),
                &running,
            )
        {
            running.push(resources);
        }
        running.iter().map(|resources| resources.cores).collect()
    }

    #[test]
    fn many_runs_get_a_core_each_and_few_share_them_all() {
        assert_eq!(first_wave(100, 250_000, 0), [1; 32]);
        assert_eq!(first_wave(4, 250_000, 0), [8; 4]);
    }

    #[test]
    fn a_small_run_gets_no_more_workers_than_it_can_use() {
        assert_eq!(first_wave(2, 1000, 0), [3; 2]);
        assert_eq!(useful_workers(5001, 1), 1);
    }

    #[test]
    fn runs_that_fill_the_memory_share_the_cores_and_one_always_starts() {
        assert_eq!(first_wave(100, 250_000, 7), [8; 4]);
        assert_eq!(first_wave(100, 250_000, 40), [32]);
    }
}
