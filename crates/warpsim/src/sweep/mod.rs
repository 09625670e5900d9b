//! `warpsim sweep`: a run for every combination of some values, and one table of their results.
//!
//! All that it knows is in the runs' folders. So it can be stopped at any moment, and any number of
//! processes can work on one sweep, each taking the runs that no other has claimed.

mod axis;
mod board;
mod flags;
mod formats;
mod packing;
mod plan;
mod standing;
mod table;
mod trial;
mod validation;

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::ffi::OsString;
use std::fs::File;
use std::thread;
use std::time::Duration;

use board::Board;
pub(crate) use flags::Flags;
use miette::miette;
use packing::{Packing, Room};
use plan::{Plan, Point};
use standing::Standing;
use table::Table;
use trial::Trial;

use crate::failure::{Failure, While};
use crate::preemption::Notices;
use crate::scenario::ModelKind;
use crate::slurm;

const TICK: Duration = Duration::from_millis(10);

struct Sweep<'a> {
    plan: &'a Plan,
    packing: Packing,
    run_flags: Vec<OsString>,
    board: Board<'a>,
    /// Places in the plan.
    waiting: VecDeque<usize>,
    /// Each with its claim.
    running: Vec<(Trial, File)>,
    /// How many runs this process has given up, because of a signal.
    abandoned: usize,
    is_preempted: bool,
}

pub(crate) fn command(flags: &Flags, models: &[ModelKind]) -> Result<(), Failure> {
    let (run_flags, plan) = (flags.run_flags()?, Plan::new(flags, models)?);
    plan.publish()?;
    let notices = Notices::for_whole()?;
    notices.catch_interrupt()?;

    let cores = thread::available_parallelism().map_or(1, usize::from);
    let all = Room {
        cores: flags.workers.map_or(cores.min(slurm::cores_here().unwrap_or(cores)), usize::from),
        memory: flags.total_memory.unwrap_or_else(packing::free_memory),
    };
    let is_open = |&index: &usize| !Standing::of(&plan.path(&plan.points[index])).is_final();
    let mut waiting = Vec::from_iter((0..plan.points.len()).filter(is_open));
    // A large run that started last would leave most cores idle.
    waiting.sort_by_key(|&index| Reverse(plan.points[index].lps));
    let mut sweep = Sweep {
        plan: &plan,
        packing: Packing {
            all,
            workers_per_run: flags.workers_per_run.map(usize::from),
            tasks: slurm::count_tasks().max(1),
        },
        run_flags,
        board: Board::new(&plan, flags.json, plan.points.len() - waiting.len(), all.cores),
        waiting: waiting.into(),
        running: Vec::new(),
        abandoned: 0,
        is_preempted: false,
    };
    while !notices.is_urgent() && sweep.step()? {
        thread::sleep(TICK);
        if notices.gravest().is_some() {
            sweep.preempt();
        }
    }
    let left = sweep.abandoned + sweep.waiting.len() + sweep.running.drain(..).count();
    let outcome = sweep.conclude(left);
    if flags.requeue && left > 0 {
        slurm::requeue_if_warned(&notices);
    }
    outcome
}

impl Sweep<'_> {
    /// Returns whether any run goes on.
    fn step(&mut self) -> Result<bool, Failure> {
        self.reap()?;
        self.fill()?;
        self.board.progress(&Vec::from_iter(self.running.iter().map(|(trial, _)| trial)), self.waiting.len());
        Ok(!self.running.is_empty())
    }

    fn reap(&mut self) -> Result<(), Failure> {
        for (mut trial, _claim) in Vec::from_iter(self.running.extract_if(.., |(trial, _)| trial.has_ended()))
        {
            self.close(&self.plan.points[trial.index], trial.complaint())?;
        }
        Ok(())
    }

    /// Starts runs for as long as there is room.
    fn fill(&mut self) -> Result<(), Failure> {
        while let Some(&index) = self.waiting.front() {
            let (point, taken) = (&self.plan.points[index], self.running.iter().map(|(trial, _)| trial.room));
            let room =
                self.packing.fit(point.lps, point.footprint, self.waiting.len(), &Vec::from_iter(taken));
            let Some(room) = room else { break };
            self.waiting.pop_front();
            let folder = self.plan.path(point);
            let claim = standing::claim(&folder).while_(format_args!("writing in {}", folder.display()))?;
            let Some(claim) = claim.filter(|_| !Standing::of(&folder).is_final()) else { continue };
            self.board.started(point, room.cores);
            match Trial::start(index, point, &folder, room, &self.run_flags) {
                Ok(trial) => self.running.push((trial, claim)),
                Err(failure) => self.close(point, Some(failure.to_string()))?,
            }
        }
        Ok(())
    }

    fn close(&mut self, point: &Point, complaint: Option<String>) -> Result<(), Failure> {
        let folder = self.plan.path(point);
        match complaint {
            _ if Standing::of(&folder).is_final() => {}
            Some(why) => standing::record_failure(&folder, &why)?,
            None => self.abandoned += 1,
        }
        self.board.ended(point);
        Ok(())
    }

    /// Starts no more runs, and has the others stop at a checkpoint.
    fn preempt(&mut self) {
        if !std::mem::replace(&mut self.is_preempted, true) {
            self.board.stopping();
            self.abandoned += self.waiting.drain(..).count();
            self.running.iter_mut().for_each(|(trial, _)| trial.preempt());
        }
    }

    /// `left` runs were this process's to do, and are not over.
    fn conclude(self, left: usize) -> Result<(), Failure> {
        let table = Table::publish(self.plan)?;
        self.board.conclude(&table);
        let of = |count: usize| format!("{count} of the {} runs", table.rows.len());
        match (table.count("failed"), table.count("bug")) {
            _ if left > 0 => {
                Err(Failure::Other(miette!("stopped with {} to go; run again to resume", of(left))))
            }
            (0, 0) => Ok(()),
            (0, bugs) => {
                Err(Failure::Bugs(format!("In {}, the design reached an impossible state.", of(bugs))))
            }
            (failed, _) => Err(Failure::Other(miette!("{} failed; run again to retry", of(failed)))),
        }
    }
}
