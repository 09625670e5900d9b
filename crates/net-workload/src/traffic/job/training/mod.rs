//! Training a transformer. `docs/training.md` describes it.
//!
//! ```text
//!  keys ─▶ recipe ─┬─▶ computing, dispatch ─▶ layer ─┬─▶ plan ─▶ executor ─▶ tasks
//!                  └─▶ schedule ─▶ streams ─▶ stage ─┘              └─▶ clock, pacers, ideal ─▶ bubble
//! ```

mod bubble;
mod clock;
mod computing;
mod dispatch;
mod executor;
mod ideal;
pub mod keys;
mod layer;
mod pacers;
mod plan;
mod recipe;
mod schedule;
mod stage;
mod streams;
mod team;

use serde_json::json;
use warpsim_model::{Bytes, Random, Summary, Time, Warning};

use self::executor::{FORWARD_TAGS, Progress};
use self::plan::Training;
use super::program::{Group, News, Planned, Program, Task};
use super::split::Split;
use super::transformer::grid::Grid;
use super::transformer::grid::Kind::{self, Context, Data, Expert, Pipeline, Tensor};
use crate::traffic::host::{Activity, Host};
use crate::traffic::job::transformer::experts::Way;
use crate::traffic::tally::{Tally, Totals};

pub const ABOUT: &str =
    "A transformer is trained with tensor, context, pipeline, data and expert parallelism.";

/// From this number on, the tally has a sum for each [`Kind`]: the picoseconds that each stage's pacers have lost to it.
const LOST: u8 = 240;
/// Two more have the low and the high halves of each rank's [time in transit](clock::Clock::in_transit).
const IN_TRANSIT: u8 = LOST + 5;

impl Program for Training {
    type Progress = Progress;

    fn begin(&self, rank: u32) -> Progress {
        Progress::of(rank)
    }

    fn teams(&self) -> Option<&Grid> {
        Some(&self.grid).filter(|grid| grid.team_size() > 1)
    }

    fn lead(&self, progress: &mut Progress) {
        progress.team = Some(Box::new(self.team_of(progress.rank)));
    }

    fn begin_turn(&self, progress: &mut Progress, host: &dyn Host) {
        progress.clock.now = host.now();
    }

    fn hear(&self, _: u32, progress: &mut Progress, _: News) {
        progress.clock.start();
    }

    fn note_arrival(&self, progress: &mut Progress, tag: u32) {
        if tag >= FORWARD_TAGS {
            progress.clock.receive();
        }
    }

    fn has_gpus(&self) -> bool {
        true
    }

    fn next(&self, rank: u32, progress: &mut Progress) -> Option<(u32, Task)> {
        match progress.team {
            Some(_) => self.next_task_of_team(progress),
            None => self.next_task(progress, &|_| self.pace(rank)),
        }
    }

    fn finish(&self, _: u32, progress: &mut Progress, task: u32) {
        self.finish_task(progress, task);
    }

    fn activity(&self, progress: &Progress, number: u32, task: &Task) -> Option<Activity> {
        self.name_task(progress, number, task).or(task.activity())
    }

    fn iterations_done(&self, progress: &Progress) -> Option<u64> {
        Some(progress.iteration.into())
    }

    fn communications(&self) -> impl Iterator<Item = (u32, Task)> {
        let schedule::Pipeline { stages, interleave, .. } = self.pipeline;
        (0..self.grid.ranks).flat_map(move |rank| {
            let stage = self.grid.place(Pipeline, rank);
            let has_table = self.stages[stage as usize].gradients.counts()[1] > 0;
            let collectives = self.layer.communications(has_table).map(move |it| {
                let (group, place) = self.grid.locate(it.axis, rank);
                Task::Collective { collective: it.collective, group, place, first_tag: 0 }
            });
            let ways = [(1, stage + 1 < stages), (stages - 1, stage > 0)].into_iter();
            let ways = ways.filter(move |&(_, has_neighbour)| has_neighbour || interleave > 1);
            collectives
                .chain(ways.map(move |(ahead, _)| self.send(rank, (stage + ahead) % stages, 0)))
                .map(move |task| (rank, task))
        })
    }

    fn member(&self, group: Group, place: u32) -> u32 {
        self.grid.member(group, place)
    }

    /// Tokens that are routed unevenly have a rule for each way at each level.
    fn sizing(&self, task: u32, progress: &Progress) -> Option<u8> {
        Some(progress.routing(task).map_or(0, |(way, level)| 1 + 2 * level as u8 + way as u8))
    }

    fn size_by(&self, sizing: u8, rank: u32, planned: Planned) -> Bytes {
        let Some(rule) = usize::from(sizing).checked_sub(1) else { return planned.size };
        let places = [Way::ToExperts, Way::Back][rule % 2].owner_and_server(planned.places);
        let weight = self.dispatch.weight(rule / 2, &self.grid, rank, places);
        Bytes((planned.size.0 as f64 * weight).round() as u64)
    }

    /// It is to the next rank of the widest kind of group that has several.
    fn sample_flow(&self, random: &mut Random) -> Option<(u32, u32)> {
        let axes = [&[Context, Expert, Data][..], &[Pipeline], &[Tensor]].map(|kinds| self.grid.axis(kinds));
        let axis = axes.into_iter().find(|&axis| self.grid.group_size(axis) > 1)?;
        let rank = random.below(self.grid.ranks.into()) as u32;
        let (group, place) = self.grid.locate(axis, rank);
        Some((rank, self.member(group, (place + 1) % self.grid.group_size(axis))))
    }

    fn close(&self, progress: &Progress, tally: &mut Tally) {
        self.close_for(progress.rank, progress, tally);
    }

    fn close_for(&self, rank: u32, progress: &Progress, tally: &mut Tally) -> Option<Time> {
        let say = self.say(rank);
        for (kind, lost) in (0..).zip(self.lost(progress)) {
            *tally.sums.at(LOST + kind) += (lost.0 as f64 * say).round() as u64;
        }
        *tally.sums.at(IN_TRANSIT) += progress.clock.in_transit % (1 << 32);
        *tally.sums.at(IN_TRANSIT + 1) += progress.clock.in_transit >> 32;
        progress.team.as_ref().map(|team| self.computed_by(rank, team))
    }

    fn divide(&self, split: &mut Split, totals: &Totals) {
        let sum = |number: u8| totals.sums.get(&number).copied().unwrap_or(0);
        let in_transit = sum(IN_TRANSIT).wrapping_add(sum(IN_TRANSIT + 1) << 32);
        let lost = |kind: Kind| sum(LOST + kind as u8) as f64 / f64::from(self.iterations.max(1));
        self.divide_idle_time(split, lost, Time((in_transit as f64 / self.sends().max(1.0)) as u64));
    }

    fn add_figures(&self, iteration: Option<Time>, label: &str, summary: &mut Summary) {
        let each_second =
            |all: f64| iteration.filter(|&it| it > Time::ZERO).map(|it| all * 1e12 / it.0 as f64);
        let [tokens, flops] = [self.tokens, self.operations / f64::from(self.grid.ranks)].map(each_second);
        summary.json.entry("exposed_by_kind_ps").or_insert(json!(null));
        summary.json.extend([
            ("memory_bytes".into(), json!(stage::memory(&self.stages).total().0)),
            ("tokens_per_second".into(), json!(tokens)),
            ("flops_per_rank".into(), json!(flops)),
        ]);
        if let Some((tokens, flops)) = tokens.zip(flops) {
            summary.text += &format!(
                "\nthroughput       {tokens:.0} tokens/s, and {:.1} TFLOP/s for each rank ({label})",
                flops / 1e12
            );
        }
        summary.text += &format!("\nmemory           {} ({label})", stage::memory(&self.stages));
        if !self.has_memory_traffic {
            summary.text += "\ncomputing        counts operations alone, since no machine or `host.memory_bandwidth` is given";
        }
    }

    fn describe(&self) -> Vec<String> {
        let schedule::Pipeline { order, micro_batches, .. } = self.pipeline;
        let batch = format!(
            "a batch of {} sequences, in {micro_batches} micro-batches for each pipeline, by \"{}\"",
            self.batch,
            order.name()
        );
        vec![self.grid.to_string(), batch, stage::memory(&self.stages).to_string()]
    }

    fn warnings(&self) -> Vec<Warning> {
        self.warnings.clone()
    }

    fn footprint(&self) -> Bytes {
        Bytes(self.stages.iter().map(|stage| size_of_val(&stage.turns[..]) as u64).sum())
    }
}
