//! Runs that begin alike: their beginning is computed once, and each is a what-if `--from` it.
//!
//! What is decided here only saves time. Each run checks for itself which checkpoint is safe, and starts from zero if
//! none is.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;

use rayon::prelude::*;
use warpsim_files::{self as fs, Look};
use warpsim_model::Time;
use warpsim_run_folder::Lock;
use warpsim_runtime::{Job, Simulation};

use super::child::{ChildRun, Run, TICK};
use super::plan::Plan;
use super::point::Point;
use super::progress::Progress;
use super::scheduler::Scheduler;
use super::status::{self, Status};
use crate::failure::{Failure, While};
use crate::preemption::StopSignals;
use crate::scenario::{self, ModelKind};
use crate::{claim, directory, kept_checkpoints, what_if};

/// The subfolder of the sweep's folder that holds the shared beginnings.
const FOLDER: &str = "beginnings";
/// A beginning is not worth a run of its own if it is shorter than `1 / SHORTEST` of the traffic's duration.
const SHORTEST: u64 = 10;
/// A beginning is cut into this many steps, and runs that differ within one step share a checkpoint.
const STEPS: u64 = 50;

/// The first part of one run, which several others share.
struct Beginning {
    /// Places in the plan: that run's, and those of all that start from it, itself included.
    trunk: usize,
    runs: Vec<usize>,
    /// When it takes checkpoints. It stops at the last.
    cuts: BTreeSet<Time>,
    folder: PathBuf,
}

/// How long two runs have in common.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Common {
    Until(Time),
    /// They differ only once some endpoint is at the end of its traffic, which all are at about this time.
    UntilTheEnd(Time),
}

pub(super) struct Beginnings<'a> {
    plan: &'a Plan,
    all: Vec<Beginning>,
}

impl<'a> Beginnings<'a> {
    pub fn none(plan: &'a Plan) -> Self {
        Self { plan, all: Vec::new() }
    }

    /// Finds those that are of use to the runs that are still `open`.
    pub fn find(plan: &'a Plan, open: &[usize], models: &[ModelKind]) -> Self {
        // The runs may need the places of these threads, so they are not kept. With too few, nothing is shared.
        let pool = rayon::ThreadPoolBuilder::new().build();
        let found = pool.map(|pool| pool.install(|| Self::search(plan, open, models)));
        // Each of them has built models.
        warpsim_runtime::release_free_memory();
        found.unwrap_or_else(|_| Self::none(plan))
    }

    fn search(plan: &'a Plan, open: &[usize], models: &[ModelKind]) -> Self {
        let Some(models) = &plan.points.first().and_then(|first| Models::new(&first.job, models)) else {
            return Self::none(plan);
        };
        let classes = Vec::from_iter((0..plan.keys.len()).map(|axis| classify_values(plan, axis, models)));
        let mut families = BTreeMap::<Vec<Result<usize, &String>>, Vec<usize>>::new();
        for (index, point) in plan.points.iter().enumerate() {
            // A value that was skipped on the first line is a class of its own.
            let values = point.values.iter().zip(&classes);
            let family = values.map(|(value, classes)| classes.get(&**value).copied().ok_or(value));
            families.entry(family.collect()).or_default().push(index);
        }
        let open = BTreeSet::from_iter(open);
        let count_open = |runs: &[usize]| runs.iter().filter(|run| open.contains(run)).count();
        let families = families.values().filter(|runs| count_open(runs) > 0);
        let all = families.filter_map(|runs| Beginning::of(runs, plan, models));
        Self { plan, all: all.filter(|it| count_open(&it.runs) > 1 || it.folder.is_present()).collect() }
    }

    /// Runs them, and waits for those that another process is running. One that fails only costs its runs time.
    pub fn compute(
        &self,
        scheduler: &Scheduler,
        flags: &[OsString],
        signals: &StopSignals,
        progress: &Progress,
    ) {
        let (mut waiting, mut running) = (VecDeque::from_iter(&self.all), Vec::<(ChildRun, Lock)>::new());
        let mut is_preempted = false;
        while !(signals.is_urgent() || waiting.is_empty() && running.is_empty()) {
            if signals.strongest().is_some() && !std::mem::replace(&mut is_preempted, true) {
                waiting.clear();
                running.iter_mut().for_each(|(run, _)| run.preempt());
            }
            running.retain_mut(|(run, _)| !run.has_ended());
            if let Some(&beginning) = waiting.front() {
                let (point, folder) = (&self.plan.points[beginning.trunk], &beginning.folder);
                let taken = Vec::from_iter(running.iter().map(|(run, _)| run.resources));
                if let Some(resources) = scheduler.fit(point, waiting.len(), &taken) {
                    waiting.pop_front();
                    match self.claim(beginning) {
                        // Another process that has finished its runs may be removing it.
                        Err(_) => {}
                        Ok(None) => waiting.push_back(beginning),
                        Ok(Some(_)) if self.is_used_up(beginning) => {}
                        Ok(Some(claim)) => {
                            progress.sharing(beginning.runs.len(), beginning.until());
                            let flags = [flags, &beginning.flags()].concat();
                            let run = ChildRun::start(beginning.trunk, point, folder, resources, &flags);
                            running.extend(run.ok().map(|run| (run, claim)));
                        }
                    }
                }
            }
            thread::sleep(TICK);
        }
    }

    /// Takes its folder for this process, unless another has it.
    fn claim(&self, Beginning { trunk, folder, .. }: &Beginning) -> Result<Option<Lock>, Failure> {
        self.plan.points[*trunk].require_folder(folder)?;
        status::claim(folder).while_(format_args!("writing in {}", folder.display()))
    }

    /// The folder that the run at a place in the plan starts from, if any.
    pub fn of_run(&self, run: usize) -> Option<&Path> {
        let beginning = self.all.iter().find(|beginning| beginning.runs.binary_search(&run).is_ok())?;
        let (trunk, folder) = (&self.plan.points[beginning.trunk], &beginning.folder);
        (trunk.require_folder(folder).is_ok() && claim::has_job(folder, &trunk.job)).then_some(folder)
    }

    /// Removes those whose runs are all over, since checkpoints are large.
    pub fn remove_used(&self) {
        for beginning in self.all.iter().filter(|beginning| self.is_used_up(beginning)) {
            // A process that has it claimed removes it in its turn.
            if let Ok(Some(_claim)) = self.claim(beginning) {
                directory::remove_run(&beginning.folder);
            }
        }
        _ = fs::remove_dir(self.plan.out.join(FOLDER));
    }

    fn is_used_up(&self, beginning: &Beginning) -> bool {
        beginning.runs.iter().all(|&run| Status::of(&self.plan.path(&self.plan.points[run])).is_final())
    }
}

impl Beginning {
    /// The shared beginning of some runs which are alike in all that acts from time zero.
    fn of(family: &[usize], plan: &Plan, models: &Models) -> Option<Self> {
        let common = |one: usize, other: usize| in_common(&plan.points[one], &plan.points[other], models);
        // The trunk is one of the two that stay alike the longest, such as the run with the latest fault.
        let pairs = family.par_windows(2).filter_map(|pair| Some((common(pair[0], pair[1])?, pair[1])));
        let (longest, trunk) = pairs.max()?;
        let with_trunk = |&run: &usize| Some((run, if run == trunk { longest } else { common(trunk, run)? }));
        let (runs, times): (Vec<_>, Vec<_>) = family.par_iter().filter_map(with_trunk).unzip();

        let (Common::Until(last) | Common::UntilTheEnd(last)) = longest;
        let step = kept_checkpoints::round_step(last, STEPS)?;
        let mut cuts = BTreeSet::new();
        for time in times {
            match time {
                // Links are booked a little ahead, so a checkpoint at the very time of a change is seldom safe.
                Common::Until(time) => _ = cuts.insert(Time(time.0.saturating_sub(step / 4) / step * step)),
                Common::UntilTheEnd(end) => {
                    cuts.extend(kept_checkpoints::spread_over(end).into_iter().take_while(|&cut| cut < end));
                }
            }
        }
        // One more is for a run whose links are booked further ahead.
        cuts.insert(Time(cuts.first()?.0 / 8 * 7));
        cuts.remove(&Time::ZERO);
        let folder = plan.out.join(FOLDER).join(plan.points[trunk].folder.file_name()?);
        (!cuts.is_empty()).then_some(Self { trunk, runs, cuts, folder })
    }

    fn until(&self) -> Time {
        self.cuts.last().copied().unwrap_or_default()
    }

    fn flags(&self) -> Vec<OsString> {
        let cuts = self.cuts.iter().map(|cut| format!("--checkpoint-at={}ps", cut.0));
        let flags = ["--keep-checkpoints".into(), format!("--until={}ps", self.until().0)];
        flags.into_iter().chain(cuts).map(OsString::from).collect()
    }
}

/// Builds runs' models in order to compare them. They borrow the traces that the first run's has compiled, and with those its
/// estimates of their durations.
struct Models<'a> {
    kinds: &'a [ModelKind],
    first: &'a Job,
    _owner_of_traces: Arc<dyn Simulation>,
}

impl<'a> Models<'a> {
    fn new(first: &'a Job, kinds: &'a [ModelKind]) -> Option<Self> {
        Some(Self { kinds, first, _owner_of_traces: scenario::rebuild(first, kinds).ok()? })
    }

    fn build(&self, job: &Job) -> Option<Arc<dyn Simulation>> {
        let mut job = job.clone();
        if Arc::ptr_eq(&job.files, &self.first.files) {
            job.compiled = self.first.compiled.for_another_scenario();
        }
        scenario::rebuild(&job, self.kinds).ok()
    }
}

/// Numbers the values of an axis. A value has the number of the one before it if their runs begin alike, while the other
/// axes have their first values.
fn classify_values<'a>(plan: &'a Plan, axis: usize, models: &Models) -> HashMap<&'a str, usize> {
    let others = |point: &'a Point| point.values[..axis].iter().chain(&point.values[axis + 1..]);
    let line = Vec::from_iter(plan.points.iter().filter(|point| others(point).eq(others(&plan.points[0]))));
    let differ =
        Vec::from_par_iter(line.par_windows(2).map(|pair| in_common(pair[0], pair[1], models).is_none()));
    let numbers = [false].into_iter().chain(differ).scan(0, |number, differs| {
        *number += usize::from(differs);
        Some(*number)
    });
    line.iter().map(|point| &*point.values[axis]).zip(numbers).collect()
}

/// The beginning that two runs have in common, if it is long enough to be worth sharing.
fn in_common(one: &Point, other: &Point, models: &Models) -> Option<Common> {
    let (old, new) = (models.build(&one.job)?, models.build(&other.job)?);
    let time = what_if::converter((&one.job, &*old), (&other.job, &*new)).ok()?.divergence().time;
    let [shorter, longer] =
        [Time::min, Time::max].map(|pick| Some(pick(old.busy_until()?, new.busy_until()?)));
    match time {
        Time::MAX => shorter.map(Common::UntilTheEnd),
        _ => (time.0 > longer?.0 / SHORTEST).then_some(Common::Until(time)),
    }
}
