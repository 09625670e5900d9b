//! One simulated host: its workers and its gateway, each run a step at a time.

use std::time::Duration;

use warpsim_engine::gvt::Gateway;
use warpsim_engine::partition::HostPlan;
use warpsim_engine::worker::{Activity, Checkpoint, Outcome, Worker};
use warpsim_model::{Random, Rows, Time};

use crate::dice::Dice;
use crate::progress::Progress;
use crate::setup::{Setup, Timing};
use crate::switchboard::{Lanes, Part, Switchboard};
use crate::tangle::Tangle;

pub struct Host<'m> {
    rank: usize,
    lookahead: Time,
    workers: Vec<Process<'m>>,
    gateway: Option<Gateway>,
    switchboard: Switchboard,
    /// Frames on their way here, by sender.
    pub frames: Lanes<Vec<u8>>,
    timing: Timing,
    /// The time of the cut at which workers stop.
    until: Option<Time>,
}

struct Process<'m> {
    worker: Worker<'m, Tangle>,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Busy,
    /// It said that it has nothing to do, so only input wakes it.
    Asleep,
    Gone,
}

impl<'m> Host<'m> {
    pub fn new(model: &'m Tangle, plan: &HostPlan, setup: &Setup, from: Option<&Checkpoint>) -> Self {
        let worker = |me| match from {
            None => Worker::start(model, plan, me, setup.options.clone()),
            Some(checkpoint) => {
                let mut needed = checkpoint.clone();
                needed.shards.retain(|shard| shard.overlaps(&plan.worker_lps(me)));
                Worker::resume(model, plan, me, setup.options.clone(), &needed).unwrap()
            }
        };
        let gateway = (setup.shape.hosts() > 1).then(|| Gateway::new(plan, setup.grid));
        Self {
            rank: plan.rank,
            lookahead: plan.far,
            workers: (0..plan.workers())
                .map(|me| Process { worker: worker(me), state: State::Busy })
                .collect(),
            switchboard: Switchboard::new(plan.workers() + usize::from(gateway.is_some())),
            gateway,
            frames: Lanes::default(),
            timing: setup.timing,
            until: setup.options.until.map(|until| until.max(from.map_or(Time::ZERO, |from| from.time))),
        }
    }

    pub fn ports(&self) -> usize {
        self.switchboard.ports()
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
    ) -> Option<Outcome<()>> {
        let Process { worker, state } = &mut self.workers[me];
        if *state == State::Gone {
            return None;
        }
        let (batches, round) = self.switchboard.receive(me, self.timing.attention, random);
        if !batches.is_empty() || round.is_some() {
            *state = State::Busy;
        }
        batches.iter().for_each(|batch| worker.handle_batch(batch).unwrap());
        if let Some(round) = round {
            if me == 0 {
                progress.note_round(self.rank, self.lookahead, &round);
            }
            if let Some(outcome) = worker.handle_round(&round) {
                if !matches!(&outcome, Outcome::Cut(cut) if Some(cut.time) != self.until) {
                    *state = State::Gone;
                }
                return Some(outcome);
            }
        }
        if *state == State::Busy {
            if random.chance(self.timing.cut_requests) {
                worker.request_cut();
            }
            worker.set_backlog(self.switchboard.backlog(me));
            // A runtime may ask for output as often or as seldom as it likes.
            if !(0..random.pick(&[0, 1, 1, 1, 1, 3])).all(|_| worker.advance()) {
                *state = State::Asleep;
                worker.note_wait(Duration::from_millis(1));
            }
            let report = worker.poll_output(|to, batch| self.switchboard.send(me, to, batch));
            self.finish_step(me, report.map(Part::Worker), random);
        }
        None
    }

    /// Returns the frames that the gateway sends, each with its receiver.
    pub fn step_gateway(&mut self, random: &mut Random) -> Vec<(usize, Vec<u8>)> {
        let (me, gateway) = (self.workers.len(), self.gateway.as_mut().expect("the host has a gateway"));
        let (batches, round) = self.switchboard.receive(me, self.timing.attention, random);
        batches.iter().for_each(|batch| gateway.handle_batch(batch).unwrap());
        if let Some(round) = round {
            gateway.handle_round(&round);
        }
        for _ in 0..random.index(4) {
            if let Some((peer, frame)) = self.frames.pop(random) {
                gateway.handle_frame(peer, &frame).unwrap();
            }
        }
        let frames = std::iter::from_fn(|| gateway.poll_frame()).collect();
        let round = gateway.poll_output(|to, batch| self.switchboard.send(me, to, batch));
        self.finish_step(me, round.map(Part::Gateway), random);
        frames
    }

    /// Delivers one of the batches that a port has sent.
    pub fn step_courier(&mut self, port: usize, random: &mut Random) {
        self.switchboard.deliver(port, random);
    }

    fn finish_step(&mut self, port: usize, part: Option<Part>, random: &mut Random) {
        if let Some(part) = part {
            self.switchboard.speak(port, part);
        }
        while random.chance(self.timing.promptness) && self.switchboard.deliver(port, random) {}
    }
}
