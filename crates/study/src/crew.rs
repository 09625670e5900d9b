//! Getting a plan's runs done, on this machine or on hosts.

use std::collections::{HashSet, VecDeque};
use std::ffi::OsString;
use std::thread;

use warpsim_files::Look;
use warpsim_run_folder::Lock;

use crate::arguments::{Fidelity, wall_time};
use crate::beginnings::Beginnings;
use crate::child::{ChildRun, Run, Setback, TICK, folder_flag};
use crate::failure::{Failure, While};
use crate::flags::Flags;
use crate::plan::Plan;
use crate::point::Point;
use crate::preemption::StopSignals;
use crate::progress::Progress;
use crate::remote::{Dealer, Leftovers, Limits, Machines};
use crate::scenario::ModelKind;
use crate::scheduler::{self, Resources, Scheduler};
use crate::status::{self, Status};
use crate::{console, slurm};

/// The machines of a sweep. They serve its estimates, and then its finalists.
pub(super) struct Crew<'a> {
    flags: &'a Flags,
    signals: &'a StopSignals,
    scheduler: Scheduler,
    /// The other machines, until a run needs them.
    machines: Option<Machines>,
    dealer: Option<Dealer>,
    /// For packets.
    run_flags: Vec<OsString>,
}

/// Why a plan's runs were broken off.
pub(super) enum Halt {
    NoHosts(Failure),
    Other(Failure),
}

impl<'a> Crew<'a> {
    pub fn new(
        flags: &'a Flags,
        run_flags: Vec<OsString>,
        machines: Option<Machines>,
        signals: &'a StopSignals,
    ) -> Self {
        let all = Resources {
            cores: flags.workers.map_or_else(scheduler::cores, usize::from),
            memory: flags.total_memory.unwrap_or_else(scheduler::free_memory),
        };
        let workers_per_run = flags.workers_per_run.map(usize::from);
        let scheduler = Scheduler { all, workers_per_run, tasks: slurm::count_tasks().max(1) };
        Self { flags, signals, scheduler, machines, dealer: None, run_flags }
    }

    /// Those of hosts are known once they have answered.
    pub fn cores(&self) -> Option<usize> {
        let own = self.machines.is_none().then_some(self.scheduler.all.cores);
        self.dealer.as_ref().map(|dealer| dealer.size().1).or(own)
    }

    /// Unless the sweep `is_over`, machines that have joined wait for it to be started again.
    pub fn dismiss(mut self, is_over: bool) {
        self.dealer.iter_mut().for_each(|dealer| dealer.is_over = is_over);
    }

    /// Calls the other machines, if the plan needs them or they may be waiting for it. That may refuse the command.
    pub fn connect(&mut self, plan: &Plan) -> Result<(), Failure> {
        let flags = self.flags;
        let is_wanted = || flags.hosts.listen.is_some() || (0..plan.points.len()).any(|it| is_open(plan, it));
        if let Some(machines) = self.machines.take_if(|_| !plan.is_stored && is_wanted()) {
            let (cores, workers_per_run) = (flags.workers.map(usize::from), self.scheduler.workers_per_run);
            let checkpoint_every = flags.checkpoint_every.as_deref().and_then(|text| wall_time(text).ok());
            let limits = Limits { cores, memory: flags.total_memory, workers_per_run, checkpoint_every };
            let dealer = Dealer::connect(machines, &plan.out, limits, flags.json, self.signals)?;
            self.dealer.insert(dealer).await_a_host()?;
        }
        Ok(())
    }

    /// Returns how many runs were this process's to do, and are not over. With the `models`, runs may share their beginnings.
    pub fn run(&mut self, plan: &Plan, models: Option<&[ModelKind]>) -> Result<usize, Halt> {
        let (flags, signals) = (self.flags, self.signals);
        let mut waiting = Vec::from_iter((0..plan.points.len()).filter(|&index| is_open(plan, index)));
        // A long run that started last would leave most cores idle.
        let length = |&index: &usize| (plan.points[index].core_s.unwrap_or(f64::MAX), plan.points[index].lps);
        waiting.sort_by(|one, other| {
            length(other).partial_cmp(&length(one)).unwrap_or(std::cmp::Ordering::Equal)
        });
        self.connect(plan).map_err(Halt::Other)?;
        let (is_estimated, cores) =
            (plan.fidelity == Fidelity::Flow, self.cores().unwrap_or(self.scheduler.all.cores));
        let mut sweep = Sweep {
            plan,
            beginnings: match models.filter(|_| !is_estimated) {
                Some(models) => Beginnings::find(plan, &waiting, models),
                None => Beginnings::none(plan),
            },
            scheduler: &self.scheduler,
            leftovers: Leftovers::in_study(&plan.out),
            dealer: self.dealer.as_ref(),
            run_flags: if is_estimated { vec!["--fidelity=flow".into()] } else { self.run_flags.clone() },
            progress: Progress::new(plan, flags.json, plan.points.len() - waiting.len(), cores),
            begun: waiting
                .iter()
                .copied()
                .filter(|&index| self.dealer.is_some() && plan.path(&plan.points[index]).is_present())
                .collect(),
            waiting: waiting.into(),
            taken: Vec::new(),
            awaits_others: is_estimated && flags.choice.refine.is_some(),
            running: Vec::new(),
            abandoned: 0,
            is_preempted: false,
        };
        sweep.beginnings.compute(sweep.scheduler, &sweep.run_flags, signals, &sweep.progress);
        while !signals.is_urgent() && sweep.step(signals)? {
            thread::park_timeout(TICK);
        }
        let awaited =
            sweep.taken.iter().filter(|&&index| sweep.awaits_others && is_open(plan, index)).count();
        let left = sweep.abandoned + sweep.waiting.len() + sweep.running.drain(..).count() + awaited;
        if self.dealer.is_none() && !plan.is_stored && sweep.leftovers.has_shelf() {
            sweep.leftovers.tidy();
        }
        sweep.beginnings.remove_used();
        Ok(left)
    }
}

pub(super) fn is_open(plan: &Plan, index: usize) -> bool {
    !plan.is_stored && !Status::of(&plan.path(&plan.points[index])).is_final()
}

struct Sweep<'a> {
    plan: &'a Plan,
    beginnings: Beginnings<'a>,
    scheduler: &'a Scheduler,
    leftovers: Leftovers,
    /// With `--hosts` or `--listen`, it has all the runs.
    dealer: Option<&'a Dealer>,
    run_flags: Vec<OsString>,
    progress: Progress<'a>,
    /// Places in the plan.
    waiting: VecDeque<usize>,
    /// Those that an earlier command has dealt out, and this one has not.
    begun: HashSet<usize>,
    /// Those that another process had when their turn came.
    taken: Vec<usize>,
    /// Whether it must see those end, since the finalists follow from them.
    awaits_others: bool,
    /// Each run under way, with the locked file that keeps other processes from starting it.
    running: Vec<(Box<dyn Run>, Lock)>,
    /// How many runs this process has given up, because of a signal.
    abandoned: usize,
    is_preempted: bool,
}

impl Sweep<'_> {
    /// Returns whether any run goes on, or is still to start.
    fn step(&mut self, signals: &StopSignals) -> Result<bool, Halt> {
        if signals.strongest().is_some() {
            self.preempt();
        }
        self.reap();
        warpsim_run_folder::known_loss().while_("sweeping").map_err(Halt::Other)?;
        self.dealer.map_or(Ok(()), Dealer::require_hosts).map_err(Halt::NoHosts)?;
        self.fill();
        if self.running.is_empty() && self.waiting.is_empty() && self.abandoned == 0 && !self.is_preempted {
            // A process that has died or been stopped meanwhile has left its runs to whoever is last.
            let is_open = |&index: &usize| {
                matches!(Status::of(&self.plan.path(&self.plan.points[index])), Status::Unfinished)
            };
            self.waiting = self.taken.drain(..).filter(is_open).collect();
            self.fill();
        }
        if let Some(dealer) = self.dealer.filter(|_| self.waiting.is_empty()) {
            for (index, host) in dealer.use_idle_machines() {
                self.progress.challenged(&self.plan.points[index], host);
            }
        }
        if self.progress.is_due() {
            let running = Vec::from_iter(self.running.iter().map(|(run, _)| &**run));
            self.progress.update(&running, self.waiting.len(), self.dealer.map(|dealer| dealer.size().0));
        }
        let is_waiting =
            self.awaits_others && !self.taken.is_empty() && self.abandoned == 0 && !self.is_preempted;
        Ok(!self.running.is_empty() || !self.waiting.is_empty() || is_waiting)
    }

    fn reap(&mut self) {
        for (mut run, _claim) in Vec::from_iter(self.running.extract_if(.., |(run, _)| run.has_ended())) {
            let (index, plan) = (run.index(), self.plan);
            match run.setback() {
                Some(Setback::Failed(why)) => self.close(&plan.points[index], Some(why)),
                None => self.close(&plan.points[index], None),
                Some(_) if self.is_preempted => self.close(&plan.points[index], None),
                Some(Setback::HostFailed) => self.waiting.push_front(index),
                Some(Setback::KeepsLosingHosts) => self.waiting.push_back(index),
            }
        }
    }

    fn awaits_a_host(&self, index: usize) -> bool {
        self.dealer.is_some_and(|it| it.awaits_a_host(&self.plan.points[index], self.begun.contains(&index)))
    }

    /// Starts runs for as long as there is room.
    fn fill(&mut self) {
        if let Some(rank) = self.dealer.and_then(Dealer::take_findings) {
            self.waiting.make_contiguous().sort_by_cached_key(|&index| rank(&self.plan.points[index]));
        }
        let (mut place, most) = (0, scheduler::most_runs(self.dealer.map_or(0, |dealer| dealer.size().0)));
        while let Some(found) = (place..self.waiting.len()).find(|&at| !self.awaits_a_host(self.waiting[at]))
        {
            place = found;
            let index = self.waiting[place];
            if self.running.len() >= most {
                break;
            }
            let (point, waiting) = (&self.plan.points[index], self.waiting.len());
            let booked = self.dealer.as_ref().and_then(|dealer| dealer.book(index, point, waiting));
            let resources = match self.dealer {
                Some(_) => booked.as_ref().map(Run::resources),
                None => {
                    let taken = Vec::from_iter(self.running.iter().map(|(run, _)| run.resources()));
                    self.scheduler.fit(point, waiting, &taken)
                }
            };
            let Some(resources) = resources else {
                // No machine need ever come for a run that another process has finished.
                if self.running.is_empty() && !is_open(self.plan, index) {
                    self.waiting.remove(place);
                    continue;
                }
                break;
            };
            self.waiting.remove(place);
            self.begun.remove(&index);
            let folder = self.plan.path(point);
            let claim = status::claim(&folder).while_(format_args!("writing in {}", folder.display()));
            if claim.as_ref().is_err_and(scheduler::lacks_open_files) && !self.running.is_empty() {
                self.waiting.insert(place, index);
                break;
            }
            let Ok(claim) = claim.inspect_err(|failure| self.leave(failure)) else { continue };
            self.taken.extend(claim.is_none().then_some(index));
            let Some(claim) = claim.filter(|_| !Status::of(&folder).is_final()) else { continue };
            self.progress.started(point, resources.cores, booked.as_ref().map(|run| run.host));
            let from = self.beginnings.of_run(index).map(|parent| folder_flag("--from", parent));
            let flags = Vec::from_iter(self.run_flags.iter().cloned().chain(from));
            let started = match booked {
                Some(run) => {
                    run.start(point, &folder, &flags);
                    Ok(Box::new(run) as Box<dyn Run>)
                }
                None => {
                    self.leftovers.give_to(point, &folder);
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
        console::warn(&format!("A run is left undone: {failure}"));
        self.abandoned += 1;
    }

    fn close(&mut self, point: &Point, failure: Option<String>) {
        let folder = self.plan.path(point);
        match failure {
            _ if Status::of(&folder).is_final() => self.leftovers.forget(point),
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
}
