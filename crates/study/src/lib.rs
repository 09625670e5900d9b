//! `warpsim sweep`: a run for every combination of some values, and one table of their results.
//!
//! All that it knows is in the runs' folders. So it can be stopped at any moment, and any number of
//! processes can work on one sweep, each taking the runs that no other has claimed.

#![allow(missing_docs, reason = "only what the `warpsim` crate exports is for users")]
// Some helpers serve only `saturate`. The full build still finds what nothing uses.
#![cfg_attr(not(feature = "network"), allow(dead_code, unused_imports))]

mod algorithms;
mod axis;
mod backlog;
mod beginnings;
#[cfg(feature = "network")]
mod capacity;
mod child;
#[cfg(feature = "network")]
mod conditions;
mod designs;
mod flags;
mod formats;
mod goal;
mod inputs;
mod overview;
mod plan;
mod point;
#[cfg(feature = "network")]
mod probe;
mod progress;
pub mod remote;
#[cfg(feature = "network")]
pub mod saturate;
mod scheduler;
mod status;
#[cfg(feature = "network")]
mod stored_search;
mod stored_sweep;
mod study;
mod summary;
mod table;
#[cfg(feature = "network")]
mod tail;
mod validation;
#[cfg(feature = "network")]
mod waits;

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::ffi::OsString;
use std::thread;

use beginnings::Beginnings;
use child::{ChildRun, Run, Setback, TICK, folder_flag};
pub use flags::Flags;
use miette::miette;
use plan::Plan;
use point::Point;
use progress::Progress;
use remote::{Dealer, Limits};
use scheduler::{Resources, Scheduler};
use status::Status;
use table::Table;
use warpsim_command::{
    arguments, claim, directory, display, failure, host, kept_checkpoints, outcome, preemption, publish,
    run_names, scenario, slurm, tables, upgrade, what_if,
};
use warpsim_launcher as launch;
use warpsim_run_folder::{Lock, finish_publishing};

use crate::failure::{Failure, While};
use crate::preemption::StopSignals;
use crate::scenario::ModelKind;
use crate::upgrade::MODELS_MAY_DIFFER;

struct Sweep<'a> {
    plan: &'a Plan,
    beginnings: Beginnings<'a>,
    scheduler: Scheduler,
    /// With `--hosts`, it has all the runs.
    dealer: Option<Dealer>,
    run_flags: Vec<OsString>,
    progress: Progress<'a>,
    /// Places in the plan.
    waiting: VecDeque<usize>,
    /// Those that another process had when their turn came.
    taken: Vec<usize>,
    /// Each run under way, with the locked file that keeps other processes from starting it.
    running: Vec<(Box<dyn Run>, Lock)>,
    /// How many runs this process has given up, because of a signal.
    abandoned: usize,
    is_preempted: bool,
}

pub fn command(flags: &Flags, models: &[ModelKind]) -> Result<(), Failure> {
    let fleet = flags.hosts.fleet()?;
    let ((run_flags, may_share), plan) = (flags.run_flags()?, Plan::new(flags, models)?.claim()?);
    let signals = StopSignals::catch()?;
    signals.catch_interrupt()?;

    let all = Resources {
        cores: flags.workers.map_or_else(scheduler::cores, usize::from),
        memory: flags.total_memory.unwrap_or_else(scheduler::free_memory),
    };
    let is_open = |&index: &usize| !plan.is_stored && !Status::of(&plan.path(&plan.points[index])).is_final();
    let mut waiting = Vec::from_iter((0..plan.points.len()).filter(is_open));
    // A large run that started last would leave most cores idle.
    waiting.sort_by_key(|&index| Reverse(plan.points[index].lps));
    let workers_per_run = flags.workers_per_run.map(usize::from);
    let limits =
        Limits { cores: flags.workers.map(usize::from), memory: flags.total_memory, workers_per_run };
    let connect = |fleet| Dealer::connect(fleet, &plan.out, limits, true, &signals);
    let dealer = fleet.filter(|_| !waiting.is_empty()).map(connect).transpose()?;
    let cores = dealer.as_ref().map_or(all.cores, Dealer::cores);
    let mut sweep = Sweep {
        plan: &plan,
        beginnings: if may_share {
            Beginnings::find(&plan, &waiting, models)
        } else {
            Beginnings::none(&plan)
        },
        scheduler: Scheduler { all, workers_per_run, tasks: slurm::count_tasks().max(1) },
        dealer,
        run_flags,
        progress: Progress::new(&plan, flags.json, plan.points.len() - waiting.len(), cores),
        waiting: waiting.into(),
        taken: Vec::new(),
        running: Vec::new(),
        abandoned: 0,
        is_preempted: false,
    };
    sweep.beginnings.compute(&sweep.scheduler, &sweep.run_flags, &signals, &sweep.progress);
    while !signals.is_urgent() && sweep.step(&signals)? {
        thread::park_timeout(TICK);
    }
    let left = sweep.abandoned + sweep.waiting.len() + sweep.running.drain(..).count();
    let outcome = sweep.conclude(left);
    if flags.requeue && left > 0 {
        signals.requeue_if_warned();
    }
    outcome
}

impl Sweep<'_> {
    /// Returns whether any run goes on, or is still to start.
    fn step(&mut self, signals: &StopSignals) -> Result<bool, Failure> {
        if signals.strongest().is_some() {
            self.preempt();
        }
        self.reap();
        warpsim_run_folder::known_loss().while_("sweeping")?;
        if let Some(Err(failure)) = self.dealer.as_ref().map(Dealer::require_hosts) {
            // The table then has the runs that have finished.
            return Table::publish(self.plan).and(Err(failure));
        }
        self.fill();
        if self.running.is_empty() && self.waiting.is_empty() && self.abandoned == 0 && !self.is_preempted {
            // A process that has died or been stopped meanwhile has left its runs to whoever is last.
            let is_open = |&index: &usize| {
                matches!(Status::of(&self.plan.path(&self.plan.points[index])), Status::Unfinished)
            };
            self.waiting = self.taken.drain(..).filter(is_open).collect();
            self.fill();
        }
        self.progress.update(&Vec::from_iter(self.running.iter().map(|(run, _)| &**run)), self.waiting.len());
        Ok(!self.running.is_empty() || !self.waiting.is_empty())
    }

    fn reap(&mut self) {
        for (mut run, _claim) in Vec::from_iter(self.running.extract_if(.., |(run, _)| run.has_ended())) {
            let (index, plan) = (run.index(), self.plan);
            match run.setback() {
                Some(Setback::Failed(why)) => self.close(&plan.points[index], Some(why)),
                None => self.close(&plan.points[index], None),
                Some(_) if self.is_preempted => self.close(&plan.points[index], None),
                Some(Setback::HostFailed) => self.waiting.push_front(index),
            }
        }
    }

    fn awaits_a_host(&self, index: usize) -> bool {
        self.dealer.as_ref().is_some_and(|dealer| dealer.awaits_a_host(&self.plan.points[index]))
    }

    /// Starts runs for as long as there is room.
    fn fill(&mut self) {
        while let Some(place) = self.waiting.iter().position(|&index| !self.awaits_a_host(index)) {
            let index = self.waiting[place];
            let (point, waiting) = (&self.plan.points[index], self.waiting.len());
            let booked = self.dealer.as_ref().and_then(|dealer| dealer.book(index, point, waiting));
            let resources = match self.dealer {
                Some(_) => booked.as_ref().map(Run::resources),
                None => {
                    let taken = Vec::from_iter(self.running.iter().map(|(run, _)| run.resources()));
                    self.scheduler.fit(point.useful_workers, point.footprint, waiting, &taken)
                }
            };
            let Some(resources) = resources else { break };
            self.waiting.remove(place);
            let folder = self.plan.path(point);
            let claim = status::claim(&folder).while_(format_args!("writing in {}", folder.display()));
            let Ok(claim) = claim.inspect_err(|failure| self.leave(failure)) else { continue };
            self.taken.extend(claim.is_none().then_some(index));
            let Some(claim) = claim.filter(|_| !Status::of(&folder).is_final()) else { continue };
            self.progress.started(point, resources.cores, booked.as_ref().map(|run| run.host));
            let from = self.beginnings.of_run(index).map(|parent| folder_flag("--from", parent));
            let flags = Vec::from_iter(self.run_flags.iter().cloned().chain(from));
            let started = match booked {
                Some(run) => run.start(point, &folder, &flags).map(|()| Box::new(run) as Box<dyn Run>),
                None => {
                    ChildRun::start(index, point, &folder, resources, &flags).map(|run| Box::new(run) as _)
                }
            };
            match started {
                Ok(run) => self.running.push((run, claim)),
                Err(failure) => self.close(point, Some(failure.to_string())),
            }
        }
    }

    /// Leaves a run for the next command, since its folder can't be written. The others may yet have room.
    fn leave(&mut self, failure: &Failure) {
        display::warn(&format!("A run is left undone: {failure}"));
        self.abandoned += 1;
    }

    fn close(&mut self, point: &Point, failure: Option<String>) {
        let folder = self.plan.path(point);
        match failure {
            _ if Status::of(&folder).is_final() => {}
            Some(why) => status::record_failure(&folder, &why).unwrap_or_else(|failure| self.leave(&failure)),
            None => self.abandoned += 1,
        }
        self.progress.ended(point);
    }

    /// Starts no more runs, and has the others stop at a checkpoint.
    fn preempt(&mut self) {
        if !std::mem::replace(&mut self.is_preempted, true) {
            self.progress.stopping();
            self.abandoned += self.waiting.drain(..).count();
            self.running.iter_mut().for_each(|(run, _)| run.preempt());
        }
    }

    /// `left` runs were this process's to do, and are not over.
    fn conclude(self, left: usize) -> Result<(), Failure> {
        self.beginnings.remove_used();
        let runs = self.plan.points.iter().filter(|_| !self.plan.is_stored);
        runs.for_each(|point| finish_publishing(&self.plan.path(point)));
        let table = Table::publish(self.plan)?;
        self.progress.conclude(&table);
        let of = |count: usize| format!("{count} of the {} runs", table.rows.len());
        if self.plan.is_stored {
            display::warn(&format!("Another release of warpsim made this sweep. {MODELS_MAY_DIFFER}"));
            if let open @ 1.. = table.statuses.iter().filter(|status| !status.is_final()).count() {
                return Err(Failure::Other(miette!("that release did not finish {}", of(open))));
            }
        }
        let unfinished = table.statuses.iter().filter(|status| matches!(status, Status::Unfinished)).count();
        if left == 0 && unfinished > 0 {
            display::warn(&format!(
                "Other processes still have {}. The last to finish writes the whole table.",
                of(unfinished)
            ));
        }
        match (table.count("failed"), table.count("bug")) {
            _ if left > 0 => {
                Err(Failure::Other(miette!("stopped with {} to go; run again to resume", of(left))))
            }
            (0, 0) => match table.count_unmet() {
                0 => Ok(()),
                unmet => Err(Failure::Unmet(format!("In {}, an expectation is not met.", of(unmet)))),
            },
            (0, bugs) => {
                Err(Failure::Bugs(format!("In {}, the design reached an impossible state.", of(bugs))))
            }
            (failed, _) => Err(Failure::Other(miette!("{} failed; run again to retry", of(failed)))),
        }
    }
}
