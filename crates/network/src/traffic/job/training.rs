//! Training a transformer with tensor, pipeline, data and expert parallelism.
//!
//! A rank has two streams. The *main* one takes micro-batches forward and backward through its stage's layers, in
//! the order called 1F1B. The *gradient* stream reduces each layer's gradients as soon as the last micro-batch has
//! gone back through that layer, while the main stream goes on. An iteration ends when both have.

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Invalid, Portable, Random, Time};

use super::choice;
use super::collective::{Collective, Operation};
use super::estimate::Estimate;
use super::layout::Layout;
use super::pattern::Job;
use super::program::{Program, Task};
use super::transformer::{Axis, Stragglers, TrainingKeys, Transformer};
use crate::keys::LONGEST_DELAY;
use crate::traffic::blueprint::Blueprint;
use crate::traffic::shuffle::Shuffle;

pub const ABOUT: &str = "A transformer is trained with tensor, pipeline, data and expert parallelism.";

/// The numbers of the two streams' tasks.
const MAIN: u32 = 0;
const GRADIENT: u32 = 1;

/// A quarter of all tags is for each stream's collectives, and a quarter for each direction of the pipeline.
const TAGS: u32 = 1 << 30;
const FORWARD_TAGS: u32 = 2 * TAGS;
const BACKWARD_TAGS: u32 = 3 * TAGS;

/// A part of a layer's work.
#[derive(Clone, Copy)]
enum Work {
    /// So many picoseconds, on the way forward. The way back takes twice as long.
    Compute(f64),
    Collective(Collective, Axis),
}

pub struct Training {
    model: Transformer,
    iterations: u32,
    /// What a layer does with a micro-batch, in order.
    forward: Vec<Work>,
    backward: Vec<Work>,
    /// What it does with its gradients.
    reductions: Vec<Work>,
    /// The stragglers are the first so many in this order.
    order: Shuffle,
    stragglers: Stragglers,
}

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Progress {
    iteration: u32,
    /// How many passes, forward or backward, it has finished in this iteration.
    pass: u32,
    /// Within a pass: 0 for the receive, then each layer's work, then the send.
    position: u32,
    /// How many of this iteration's reductions it has finished.
    reduced: u32,
    /// By stream.
    is_busy: [bool; 2],
    next_tag: [u32; 2],
}

impl Training {
    pub fn job(given: TrainingKeys, entry: &mut Blueprint) -> Result<Job<Self>, Invalid> {
        let keys = entry.keys;
        let model = Transformer::new(&given, keys, entry.members.count)?;
        let iterations = keys.repeats("iterations", given.iterations.unwrap_or(1))?;
        let stragglers = given.stragglers.unwrap_or(Stragglers { count: 0, slowdown: 1.0 });
        keys.within("stragglers.count", stragglers.count, 0..=model.ranks.into())?;
        keys.within("stragglers.slowdown", stragglers.slowdown, 1.0..=1000.0)?;
        choice::check_servers(given.algorithm, entry)?;
        entry.require_flops()?;
        let collective = |operation, vector: Bytes, axis: Axis| {
            let layout = Layout::new(axis.groups(model.ranks), entry);
            let collective = choice::preferring(given.algorithm, operation, vector, &layout, entry);
            (axis.ranks > 1).then_some(Work::Collective(collective, axis))
        };
        let compute = |operations| Some(Work::Compute(entry.host_costs().computing(operations)));
        let (attention, feed_forward) = (compute(model.attention), compute(model.feed_forward));
        let sum = collective(Operation::Allreduce, model.activation, model.tensor);
        let route = collective(Operation::Alltoall, model.routed, model.expert);
        let reductions = [
            collective(Operation::Allreduce, model.shared_gradient, model.replicas),
            model.expert_gradient.and_then(|size| collective(Operation::Allreduce, size, model.data)),
        ];
        let training = Self {
            forward: [attention, sum, route, feed_forward, route, sum].into_iter().flatten().collect(),
            backward: [route, feed_forward, route, sum, attention, sum].into_iter().flatten().collect(),
            reductions: reductions.into_iter().flatten().collect(),
            order: Shuffle::new(model.ranks, &mut entry.random),
            model,
            iterations,
            stragglers,
        };
        let taken = training.forward.iter().chain(&training.reductions).filter_map(|work| match work {
            Work::Collective(collective, _) => Some(collective.algorithm),
            Work::Compute(_) => None,
        });
        choice::ignore_unless_taken(given.algorithm, taken, entry);
        let ranks = training.model.ranks;
        let volume = training.estimate(entry)?.volume(ranks, ["hidden", "iterations"], entry)?;
        Ok(Job::new(training, ranks, iterations, volume, entry))
    }

    fn estimate(&self, entry: &Blueprint) -> Result<Estimate, Invalid> {
        let (model, mut estimate) = (&self.model, Estimate::default());
        let (iterations, micro_batches) = (f64::from(self.iterations), f64::from(model.micro_batches));
        let layers = iterations * f64::from(model.ranks) * f64::from(model.layers_per_stage);
        let passes = self.forward.iter().map(|work| (work, 2.0 * micro_batches * layers));
        for (work, times) in passes.chain(self.reductions.iter().map(|work| (work, layers))) {
            match *work {
                Work::Compute(time) if 2.0 * time * self.stragglers.slowdown > LONGEST_DELAY.0 as f64 => {
                    let problem = "a layer of the training job would take over an hour";
                    return Err(Invalid::new("host.flops", problem, "raise it, or make the model smaller"));
                }
                Work::Compute(time) => estimate.compute(times * 1.5 * time * self.stragglers.slowdown),
                Work::Collective(it, axis) => estimate.collective(times / f64::from(axis.ranks), &it, entry),
            }
        }
        let boundaries = f64::from(model.ranks - model.pipeline.stride);
        estimate.messages(
            2.0 * iterations * micro_batches * boundaries,
            model.activation_slice,
            false,
            entry,
        );
        Ok(estimate)
    }

    /// Whether a stage's pass goes backward, and with which micro-batch. The stage first takes one forward for each
    /// stage after it, then goes forward and backward in turn, and ends with the backward passes that are left.
    fn pass(&self, stage: u32, pass: u32) -> (bool, u32) {
        let micro_batches = self.model.micro_batches;
        let warm_up = (self.model.pipeline.ranks - 1 - stage).min(micro_batches);
        match pass.checked_sub(warm_up) {
            None => (false, pass),
            Some(turn) if turn >= 2 * (micro_batches - warm_up) => (true, pass - micro_batches),
            Some(turn) if turn % 2 == 0 => (false, warm_up + turn / 2),
            Some(turn) => (true, turn / 2),
        }
    }

    /// The position of a pass's send.
    fn last_position(&self) -> u32 {
        1 + self.model.layers_per_stage * self.forward.len() as u32
    }

    /// The main stream's task, unless it is a send or a receive at an end of the pipeline.
    fn main_task(&self, rank: u32, progress: &mut Progress) -> Option<Task> {
        let (stages, stage) = self.model.pipeline.locate(rank);
        let (is_backward, micro_batch) = self.pass(stage, progress.pass);
        let earlier = stage.checked_sub(1);
        let later = Some(stage + 1).filter(|&stage| stage < self.model.pipeline.ranks);
        let (from, to, tags, layer) = match is_backward {
            false => (earlier, later, FORWARD_TAGS, &self.forward),
            true => (later, earlier, BACKWARD_TAGS, &self.backward),
        };
        let tag =
            tags + progress.iteration.wrapping_mul(self.model.micro_batches).wrapping_add(micro_batch) % TAGS;
        match progress.position {
            0 => from.map(|_| Task::Receive { tag }),
            last if last == self.last_position() => to.map(|to| Task::Send {
                to: self.member(stages, to),
                size: self.model.activation_slice,
                tag,
            }),
            position => {
                let work = layer[(position - 1) as usize % layer.len()];
                Some(self.task(work, rank, is_backward, MAIN, progress))
            }
        }
    }

    fn task(&self, work: Work, rank: u32, is_backward: bool, stream: u32, progress: &mut Progress) -> Task {
        match work {
            Work::Compute(time) => {
                let is_straggler = u64::from(self.order.place_of(rank)) < self.stragglers.count;
                let time = if is_straggler { time * self.stragglers.slowdown } else { time };
                Task::Compute(Time(time.round() as u64) * if is_backward { 2 } else { 1 })
            }
            Work::Collective(collective, axis) => {
                let (next, steps) = (&mut progress.next_tag[stream as usize], collective.steps());
                let first = if *next + steps > TAGS { 0 } else { *next };
                *next = first + steps;
                let (group, place) = axis.locate(rank);
                Task::Collective { collective, group, place, first_tag: stream * TAGS + first }
            }
        }
    }

    /// How many reductions have their gradients.
    fn ready_reductions(&self, progress: &Progress) -> u32 {
        let layers = match 2 * self.model.micro_batches - progress.pass {
            0 => self.model.layers_per_stage,
            1 => progress.position.saturating_sub(1) / self.backward.len() as u32,
            _ => 0,
        };
        layers * self.reductions.len() as u32
    }

    fn advance(&self, progress: &mut Progress) {
        progress.position += 1;
        if progress.position > self.last_position() {
            (progress.pass, progress.position) = (progress.pass + 1, 0);
        }
    }
}

impl Program for Training {
    type Progress = Progress;

    fn begin(&self, _: u32) -> Progress {
        Progress::default()
    }

    fn next(&self, rank: u32, progress: &mut Progress) -> Option<(u32, Task)> {
        while progress.iteration < self.iterations {
            let has_passes = progress.pass < 2 * self.model.micro_batches;
            let has_reductions = progress.reduced < self.ready_reductions(progress);
            let (stream, task) = if has_passes && !progress.is_busy[MAIN as usize] {
                let Some(task) = self.main_task(rank, progress) else {
                    self.advance(progress);
                    continue;
                };
                (MAIN, task)
            } else if has_reductions && !progress.is_busy[GRADIENT as usize] {
                let work = self.reductions[progress.reduced as usize % self.reductions.len()];
                (GRADIENT, self.task(work, rank, false, GRADIENT, progress))
            } else if has_passes || has_reductions {
                break;
            } else {
                (progress.iteration, progress.pass, progress.reduced) = (progress.iteration + 1, 0, 0);
                continue;
            };
            progress.is_busy[stream as usize] = true;
            return Some((stream, task));
        }
        None
    }

    fn communications(&self) -> impl Iterator<Item = (u32, Task)> {
        (0..self.model.ranks).flat_map(move |rank| {
            let works = self.forward.iter().chain(&self.reductions);
            let tasks = works.filter(|work| matches!(work, Work::Collective(..)));
            let tasks = tasks.map(move |&work| self.task(work, rank, false, MAIN, &mut Progress::default()));
            let (stages, stage) = self.model.pipeline.locate(rank);
            let neighbours = [stage.wrapping_sub(1), stage + 1].into_iter();
            let sends = neighbours.filter(|&to| to < self.model.pipeline.ranks).map(move |to| Task::Send {
                to: self.member(stages, to),
                size: self.model.activation_slice,
                tag: 0,
            });
            tasks.chain(sends).map(move |task| (rank, task))
        })
    }

    fn iterations_done(&self, progress: &Progress) -> Option<u64> {
        Some(progress.iteration.into())
    }

    fn finish(&self, _: u32, progress: &mut Progress, stream: u32) {
        progress.is_busy[stream as usize] = false;
        match stream {
            MAIN => self.advance(progress),
            _ => progress.reduced += 1,
        }
    }

    /// It is to the next rank of the widest kind of group that has several.
    fn sample_flow(&self, random: &mut Random) -> Option<(u32, u32)> {
        let Transformer { ranks, replicas, pipeline, tensor, .. } = self.model;
        let axis = [replicas, pipeline, tensor].into_iter().find(|axis| axis.ranks > 1)?;
        let rank = random.below(ranks.into()) as u32;
        let (group, place) = axis.locate(rank);
        Some((rank, self.member(group, (place + 1) % axis.ranks)))
    }
}
