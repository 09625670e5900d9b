//! Training a transformer. `docs/training.md` describes it.
//!
//! A rank has three streams. The *main* one takes micro-batches forward and backward through its layers, in the order of
//! its [schedule]. The *gradient* stream reduces each layer's gradients as soon as they are whole, and the *weight* stream
//! gathers sharded weights ahead of the main one. An iteration ends when all have.

pub mod keys;
mod schedule;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::json;
use warpsim_model::{Bytes, Portable, Random, Summary, Time};

use self::schedule::{Pass, Schedule};
use super::collective::Collective;
use super::program::{Group, Planned, Program, Task, take_tags};
use super::transformer::experts::Way;
use super::transformer::grid::Kind::{Context, Data, Expert, Pipeline, Tensor};
use super::transformer::grid::{Axis, Grid};
use crate::traffic::shuffle::Shuffle;

pub const ABOUT: &str =
    "A transformer is trained with tensor, context, pipeline, data and expert parallelism.";

/// The numbers of the streams' tasks.
const MAIN: u32 = 0;
const WEIGHT: u32 = 1;
const GRADIENT: u32 = 2;

/// Each stream's collectives have so many tags, and so has each direction of the pipeline.
const TAGS: u32 = 1 << 29;
const FORWARD_TAGS: u32 = 4 * TAGS;
const BACKWARD_TAGS: u32 = 6 * TAGS;

#[derive(Clone, Copy, PartialEq, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
enum Sharding {
    /// Nothing: gradients are summed by an allreduce.
    None,
    /// The optimiser's state: weights are gathered, and gradients scattered, once in an iteration.
    Optimizer,
    /// The weights too: they are gathered for each pass, and gradients are scattered after each backward pass.
    Full,
}

#[derive(Clone, Copy, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct Stragglers {
    /// How many ranks, drawn at random.
    count: u64,
    /// How many times as long they take to compute, as in `1.3`.
    slowdown: f64,
}

/// A part of a layer's work.
#[derive(Clone, Copy)]
enum Work {
    /// The picoseconds for a rank's own tokens, and for an even share of those that are routed to experts. The way
    /// back takes twice as long.
    Compute { own: f64, routed: f64 },
    /// It has a way if it routes tokens unevenly.
    Collective(Collective, Axis, Option<Way>),
}

pub struct Training {
    grid: Grid,
    schedule: Schedule,
    sharding: Sharding,
    iterations: u32,
    /// What a layer does with a micro-batch, in order.
    forward: Vec<Work>,
    backward: Vec<Work>,
    /// What it does with its weights, and with its gradients.
    gathers: Vec<Work>,
    reductions: Vec<Work>,
    /// What a rank sends to the next stage.
    activation_slice: Bytes,
    /// Of each place in an expert group, over the mean.
    loads: Vec<f64>,
    /// The stragglers are the first so many in this order.
    order: Shuffle,
    stragglers: Stragglers,
    /// Of all ranks in an iteration.
    tokens: f64,
    operations: f64,
}

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Progress {
    iteration: u32,
    /// How many passes, forward or backward, it has finished in this iteration.
    pass: u32,
    /// Within a pass: 0 for the receive, then each layer's work, then the send.
    position: u64,
    /// How often in this iteration the main stream has finished with a layer's gathered weights, and with its gradients.
    used: u64,
    derived: u64,
    /// How many collectives the other streams have finished in it.
    gathered: u64,
    reduced: u64,
    /// That of the main stream's latest collective.
    way: Option<Way>,
    /// By stream.
    is_busy: [bool; 3],
    next_tag: [u32; 3],
}

impl Training {
    fn collectives(&self) -> impl Iterator<Item = (Collective, Axis)> {
        // The way back has all those of the way forward.
        self.backward.iter().chain(&self.gathers).chain(&self.reductions).filter_map(|work| match *work {
            Work::Collective(collective, axis, _) => Some((collective, axis)),
            Work::Compute { .. } => None,
        })
    }

    /// The main stream's pass, and what each layer does in it.
    fn pass(&self, rank: u32, progress: &Progress) -> (Pass, &[Work]) {
        let pass = self.schedule.pass(self.grid.place(Pipeline, rank), progress.pass);
        (pass, if pass.is_backward { &self.backward } else { &self.forward })
    }

    fn gathers_weights(&self, pass: Pass) -> bool {
        self.sharding == Sharding::Full || !pass.is_backward && pass.micro_batch == 0
    }

    fn reduces_gradients(&self, pass: Pass) -> bool {
        pass.is_backward
            && (self.sharding == Sharding::Full || pass.micro_batch + 1 == self.schedule.micro_batches)
    }

    /// The main stream's task, unless it waits for weights or has had all its passes.
    fn main_task(&self, rank: u32, progress: &mut Progress) -> Option<Task> {
        while progress.pass < self.schedule.passes() {
            let (pass, works) = self.pass(rank, progress);
            let each = works.len() as u64;
            if (1..=u64::from(pass.layers) * each).contains(&progress.position) {
                let lacks_weights = progress.gathered < (progress.used + 1) * self.gathers.len() as u64;
                if lacks_weights && self.gathers_weights(pass) {
                    return None;
                }
                let work = works[((progress.position - 1) % each) as usize];
                return Some(self.task(work, rank, pass.is_backward, MAIN, progress));
            }
            match self.transfer(rank, pass, progress) {
                Some(task) => return Some(task),
                None => self.advance(rank, progress),
            }
        }
        None
    }

    /// The receive that begins a pass or the send that ends it, unless the pipeline ends there.
    fn transfer(&self, rank: u32, pass: Pass, progress: &Progress) -> Option<Task> {
        let Schedule { stages, interleave, micro_batches, .. } = self.schedule;
        let earlier = pass.virtual_stage.checked_sub(1);
        let later = Some(pass.virtual_stage + 1).filter(|&stage| stage < self.schedule.virtual_stages());
        let (from, to, tags, ahead) = match pass.is_backward {
            false => (earlier, later, FORWARD_TAGS, 1),
            true => (later, earlier, BACKWARD_TAGS, stages - 1),
        };
        let nth = progress.iteration.wrapping_mul(micro_batches).wrapping_add(pass.micro_batch);
        let tag = |receiver: u32| tags + nth.wrapping_mul(interleave).wrapping_add(receiver / stages) % TAGS;
        match progress.position {
            0 => from.map(|_| Task::Receive { tag: tag(pass.virtual_stage) }),
            _ => to.map(|to| self.send(rank, ahead, tag(to))),
        }
    }

    fn send(&self, rank: u32, stages_ahead: u32, tag: u32) -> Task {
        Task::Send { to: self.grid.ahead(Pipeline, rank, stages_ahead), size: self.activation_slice, tag }
    }

    /// Fully sharded weights are gathered only one layer ahead, since there is no room for more.
    fn weight_task(&self, rank: u32, progress: &mut Progress) -> Option<Task> {
        let each = self.gathers.len() as u64;
        let layer = progress.gathered.checked_div(each)?;
        let own = u64::from(self.schedule.layers_of(self.grid.place(Pipeline, rank)));
        let wanted = match self.sharding {
            Sharding::Full => (2 * u64::from(self.schedule.micro_batches) * own).min(progress.used + 2),
            _ => own,
        };
        let work = self.gathers[(progress.gathered % each) as usize];
        (layer < wanted).then(|| self.task(work, rank, false, WEIGHT, progress))
    }

    fn gradient_task(&self, rank: u32, progress: &mut Progress) -> Option<Task> {
        let each = self.reductions.len() as u64;
        let work = self.reductions[progress.reduced.checked_rem(each)? as usize];
        (progress.reduced < progress.derived * each).then(|| self.task(work, rank, false, GRADIENT, progress))
    }

    fn task(&self, work: Work, rank: u32, is_backward: bool, stream: u32, progress: &mut Progress) -> Task {
        match work {
            Work::Compute { own, routed } => {
                let time = own + routed * self.loads[self.grid.place(Expert, rank) as usize];
                let is_straggler = u64::from(self.order.place_of(rank)) < self.stragglers.count;
                let time = if is_straggler { time * self.stragglers.slowdown } else { time };
                Task::Compute(Time(time.round() as u64) * if is_backward { 2 } else { 1 })
            }
            Work::Collective(collective, axis, way) => {
                if stream == MAIN {
                    progress.way = way;
                }
                let first = take_tags(&mut progress.next_tag[stream as usize], collective.steps(), TAGS);
                let (group, place) = self.grid.locate(axis, rank);
                Task::Collective { collective, group, place, first_tag: stream * TAGS + first }
            }
        }
    }

    fn advance(&self, rank: u32, progress: &mut Progress) {
        let ((pass, works), position) = (self.pass(rank, progress), progress.position);
        if position > u64::from(pass.layers) * works.len() as u64 {
            (progress.pass, progress.position) = (progress.pass + 1, 0);
            return;
        }
        if position > 0 && position.is_multiple_of(works.len() as u64) {
            progress.used += u64::from(self.gathers_weights(pass));
            progress.derived += u64::from(self.reduces_gradients(pass));
        }
        progress.position += 1;
    }
}

impl Program for Training {
    type Progress = Progress;

    fn begin(&self, _: u32) -> Progress {
        Progress::default()
    }

    fn next(&self, rank: u32, progress: &mut Progress) -> Option<(u32, Task)> {
        while progress.iteration < self.iterations {
            for stream in [MAIN, WEIGHT, GRADIENT] {
                let task = match stream {
                    _ if progress.is_busy[stream as usize] => None,
                    MAIN => self.main_task(rank, progress),
                    WEIGHT => self.weight_task(rank, progress),
                    _ => self.gradient_task(rank, progress),
                };
                if let Some(task) = task {
                    progress.is_busy[stream as usize] = true;
                    return Some((stream, task));
                }
            }
            if progress.is_busy.contains(&true) {
                break;
            }
            *progress = Progress {
                iteration: progress.iteration + 1,
                next_tag: progress.next_tag,
                ..Progress::default()
            };
        }
        None
    }

    fn finish(&self, rank: u32, progress: &mut Progress, stream: u32) {
        progress.is_busy[stream as usize] = false;
        match stream {
            MAIN => self.advance(rank, progress),
            WEIGHT => progress.gathered += 1,
            _ => progress.reduced += 1,
        }
    }

    fn iterations_done(&self, progress: &Progress) -> Option<u64> {
        Some(progress.iteration.into())
    }

    fn communications(&self) -> impl Iterator<Item = (u32, Task)> {
        let Schedule { stages, interleave, .. } = self.schedule;
        (0..self.grid.ranks).flat_map(move |rank| {
            let collectives = self.collectives().map(move |(collective, axis)| {
                let (group, place) = self.grid.locate(axis, rank);
                Task::Collective { collective, group, place, first_tag: 0 }
            });
            let stage = self.grid.place(Pipeline, rank);
            let ways = [(1, stage + 1 < stages), (stages - 1, stage > 0)].into_iter();
            let ways = ways.filter(move |&(_, has_neighbour)| has_neighbour || interleave > 1);
            collectives
                .chain(ways.map(move |(ahead, _)| self.send(rank, ahead, 0)))
                .map(move |task| (rank, task))
        })
    }

    fn member(&self, group: Group, place: u32) -> u32 {
        self.grid.member(group, place)
    }

    fn message_size(&self, planned: Planned, progress: &Progress, _: &mut Random) -> Bytes {
        let Some(way) = progress.way.filter(|_| planned.task == MAIN) else { return planned.size };
        let [_, server] = way.owner_and_server(planned.places);
        Bytes((planned.size.0 as f64 * self.loads[server]).round() as u64)
    }

    fn smallest_message(&self) -> Bytes {
        let is_uneven = self.backward.iter().any(|work| matches!(work, Work::Collective(.., Some(_))));
        let sizes = self.collectives().map(|(collective, _)| collective.smallest_message());
        sizes.fold(if is_uneven { Bytes::ZERO } else { self.activation_slice }, Bytes::min)
    }

    /// It is to the next rank of the widest kind of group that has several.
    fn sample_flow(&self, random: &mut Random) -> Option<(u32, u32)> {
        let axes = [&[Context, Expert, Data][..], &[Pipeline], &[Tensor]].map(|kinds| self.grid.axis(kinds));
        let axis = axes.into_iter().find(|&axis| self.grid.group_size(axis) > 1)?;
        let rank = random.below(self.grid.ranks.into()) as u32;
        let (group, place) = self.grid.locate(axis, rank);
        Some((rank, self.member(group, (place + 1) % self.grid.group_size(axis))))
    }

    fn add_figures(&self, iteration: Option<Time>, label: &str, summary: &mut Summary) {
        let each_second =
            |all: f64| iteration.filter(|&it| it > Time::ZERO).map(|it| all * 1e12 / it.0 as f64);
        let [tokens, flops] = [self.tokens, self.operations / f64::from(self.grid.ranks)].map(each_second);
        summary
            .json
            .extend([("tokens_per_second".into(), json!(tokens)), ("flops_per_rank".into(), json!(flops))]);
        if let Some((tokens, flops)) = tokens.zip(flops) {
            summary.text += &format!(
                "\nthroughput       {tokens:.0} tokens/s, and {:.1} TFLOP/s for each rank ({label})",
                flops / 1e12
            );
        }
    }
}
