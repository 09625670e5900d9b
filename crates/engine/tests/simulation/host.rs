//! One simulated host, whose workers are each run a step at a time.
//!
//! It does no more for them than the engine asks of a runtime: a worker with nothing to claim sleeps, and only a
//! full round is sure to wake it.

use std::time::Duration;

use warpsim_engine::partition::HostPlan;
use warpsim_engine::worker::{
    Activity, Checkpoint, Demand, FastPathFailure, Options, Outcome, Pool, Step, Worker,
};
use warpsim_model::kernel::Rows;
use warpsim_model::{Random, Time};

use crate::coverage::{Coverage, Situation};
use crate::network::{Access, Port};
use crate::progress::Progress;
use crate::setup::{Setup, Timing};
use crate::tangle::Tangle;
use crate::tangle::mishap::METER;

/// A worker that misses this many rounds has been away for long.
const LONG_ABSENCE: u64 = 32;

pub struct Host<'m> {
    rank: usize,
    workers: Vec<Process<'m>>,
    pub port: Port,
    timing: Timing,
    options: Options,
    /// The time of the cut at which workers stop.
    until: Option<Time>,
    /// How many rounds have opened, and for whom the last did.
    rounds: u64,
    demand: Demand,
    reached: Vec<Situation>,
}

struct Process<'m> {
    worker: Worker<'m, Tangle>,
    state: State,
    /// The round in which it last worked.
    last_round: u64,
    /// Whether the task that it has in hand is known to be another's.
    holds_stolen_task: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Awake { may_steal: bool },
    Asleep,
    Gone,
}

impl<'m> Host<'m> {
    pub fn new(
        model: &'m Tangle,
        plan: &HostPlan,
        pool: &'m Pool<Tangle>,
        setup: &Setup,
        from: Option<&Checkpoint>,
    ) -> Self {
        let may_steal = setup.timing.eagerness == 1.0;
        let process = |me: usize| {
            let mut origin = from.cloned();
            if let Some(origin) = &mut origin {
                origin.shards.retain(|shard| plan.blocks[me].iter().any(|lps| shard.overlaps(lps)));
            }
            let (mut worker, state) = (Worker::new(model, pool, me, origin), State::Awake { may_steal });
            worker.set_meter(METER);
            Process { worker, state, last_round: 0, holds_stolen_task: false }
        };
        Self {
            rank: plan.rank,
            workers: (0..plan.workers()).map(process).collect(),
            port: Port::default(),
            timing: setup.timing,
            options: setup.options_of(plan.rank),
            until: setup.options.until.map(|until| until.max(from.map_or(Time::ZERO, |from| from.time))),
            rounds: 0,
            demand: Demand::Everyone,
            reached: Vec::new(),
        }
    }

    pub fn activities(&self) -> impl Iterator<Item = Activity> {
        self.workers.iter().map(|process| process.worker.activity())
    }

    pub fn take_rows(&mut self, worker: usize) -> Rows {
        self.workers[worker].worker.take_rows(1).unwrap_or_default()
    }

    pub fn step_worker(
        &mut self,
        me: usize,
        progress: &mut Progress,
        random: &mut Random,
    ) -> Option<Result<Outcome<()>, FastPathFailure>> {
        let Process { worker, state: State::Awake { may_steal }, holds_stolen_task, .. } =
            &mut self.workers[me]
        else {
            return None;
        };
        if random.chance(self.timing.cut_requests) {
            worker.request_cut();
        }
        let before = worker.activity();
        let mut transport = Access { port: &mut self.port, timing: &self.timing, random };
        let step = match worker.step(&mut transport, *may_steal) {
            Err(error) => {
                return Some(Err(error.in_doubt(&self.options).unwrap_or_else(|| panic!("{error}"))));
            }
            Ok(step) => step,
        };
        let after = worker.activity();
        let bounded = |it: Activity| it.processed - it.speculated + it.in_long_windows;
        progress.note_bounded_events(bounded(after) - bounded(before));
        *holds_stolen_task = after.stolen > before.stolen && matches!(step, Step::Worked(_));
        match step {
            Step::Worked(_) => self.note_work(me),
            Step::Idle => self.idle(me, random),
            Step::Closed(run) => run
                .filter(|_| self.rank == 0)
                .into_iter()
                .for_each(|run| progress.note_gvt(run.gvt(), run.finished)),
            Step::AwaitsFrames => {
                let Process { worker, state, .. } = &mut self.workers[me];
                worker.note_wait(Duration::from_millis(1));
                let is_listening = worker.listened_to().next().is_some();
                if is_listening {
                    *state = State::Awake { may_steal: random.chance(self.timing.eagerness) };
                }
                self.reach(if is_listening { Situation::Listening } else { Situation::ParkedRound }, true);
            }
            Step::Opened(demand) => self.open_round(me, demand, random),
            Step::Outcome(outcome) => {
                if !matches!(&outcome, Outcome::Cut(cut) if Some(cut.time) != self.until) {
                    self.workers[me].state = State::Gone;
                }
                return Some(Ok(outcome));
            }
        }
        None
    }

    fn idle(&mut self, me: usize, random: &mut Random) {
        let Process { worker, state, .. } = &mut self.workers[me];
        if worker.could_steal() || worker.is_new_round() {
            *state = State::Awake { may_steal: random.chance(self.timing.eagerness) };
        } else {
            *state = State::Asleep;
            worker.note_wait(Duration::from_millis(1));
        }
    }

    fn open_round(&mut self, opener: usize, demand: Demand, random: &mut Random) {
        let is_shared = self.workers.len() > 1;
        self.reach(Situation::SoloRound, is_shared && demand == Demand::Solo);
        let follows_solo = is_shared && self.demand == Demand::Solo;
        self.reach(Situation::FullRoundAfterSolo, follows_solo && demand == Demand::Everyone);
        (self.rounds, self.demand) = (self.rounds + 1, demand);
        for (me, process) in self.workers.iter_mut().enumerate() {
            let is_woken = process.state == State::Asleep
                && match demand {
                    Demand::Solo => false,
                    Demand::Many => random.chance(self.timing.wake_ups),
                    Demand::Everyone => process.worker.is_needed(),
                };
            if is_woken || me == opener {
                process.state = State::Awake { may_steal: false };
            }
        }
    }

    fn note_work(&mut self, me: usize) {
        let absence = self.rounds - std::mem::replace(&mut self.workers[me].last_round, self.rounds);
        self.reach(Situation::ReturnAfterAbsence, absence >= LONG_ABSENCE && self.demand == Demand::Many);
    }

    /// Takes note that a worker will not run for a while.
    pub fn note_stall(&mut self, worker: usize) {
        self.reach(Situation::StalledThief, self.workers[worker].holds_stolen_task);
    }

    fn reach(&mut self, situation: Situation, is_reached: bool) {
        if is_reached && !self.reached.contains(&situation) {
            self.reached.push(situation);
        }
    }

    pub fn note_situations(&self, coverage: &mut Coverage) {
        self.reached.iter().for_each(|&situation| coverage.note(situation, true));
        coverage.note(Situation::PartialFrame, self.port.gave_partial_frame);
    }
}
