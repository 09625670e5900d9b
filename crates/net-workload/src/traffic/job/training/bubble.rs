//! Tells a job's bubble from its exposed communication, by running its pipelines again on a network that takes no time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use foldhash::HashMap;
use warpsim_model::Time;

use super::executor::{Pace, Progress};
use super::plan::Training;
use super::recipe::Sharding;
use crate::traffic::job::program::Task;
use crate::traffic::job::split::Split;
use crate::traffic::job::transformer::grid::KINDS;
use crate::traffic::job::transformer::grid::Kind::{self, Context, Data, Expert, Pipeline, Tensor};

/// An iteration on an ideal network, in picoseconds.
#[derive(Default)]
struct Ideal {
    /// That of the slowest pipeline, and the mean of all.
    slowest: f64,
    mean: f64,
    /// How long the average stage computes, at the pace of its slowest rank.
    busy: f64,
}

/// The stages of a pipeline that have stragglers, each with the bits of the highest load of experts among those.
type SlowStages = BTreeMap<u32, u64>;

impl Training {
    /// `lost` is what ranks have lost to each kind in an iteration, on average.
    pub(super) fn divide_idle_time(&self, split: &mut Split, lost: impl Fn(Kind) -> f64) {
        let ideal = self.ideal();
        split.bubble =
            (ideal.slowest.round() as u64).clamp(split.computing, split.iteration) - split.computing;
        let exposed = split.exposed() as f64;

        // Waiting for a slower rank is part of the bubble. All other waits within a pass also hold up the other stages.
        let in_passes = [Tensor, Context, Expert].map(&lost);
        let all = in_passes.iter().sum::<f64>().max(1.0);
        let for_network = (all - (ideal.busy - split.computing as f64)).max(0.0);
        let stretch = if ideal.busy > 0.0 { ideal.mean / ideal.busy } else { 1.0 };
        let [tensor, context, expert] = in_passes.map(|lost| lost / all * for_network * stretch);
        let of_data = if self.sharding == Sharding::Full { stretch } else { 1.0 };
        let mut data = (lost(Data) - (ideal.slowest - ideal.mean)).max(0.0) * of_data;
        let mut pipeline = 0.0;
        if self.pipeline.stages > 1 {
            let left = (exposed - tensor - context - expert).max(0.0);
            (data, pipeline) = (data.min(left), (left - data).max(0.0));
        }

        let scale = exposed / (tensor + context + expert + data + pipeline).max(1.0);
        let mut parts = [tensor, context, expert, data, pipeline].map(|part| (part * scale) as u64);
        let rounded_off = split.exposed() as i64 - parts.iter().sum::<u64>() as i64;
        let largest = parts.iter_mut().max().expect("there are five");
        *largest = largest.saturating_add_signed(rounded_off);
        split.by_kind = Some(KINDS.map(|kind| (kind.name(), parts[kind as usize])));
    }

    fn ideal(&self) -> Ideal {
        let mut slow_stages = BTreeMap::<u32, SlowStages>::new();
        for rank in (0..self.stragglers.count as u32).map(|nth| self.order.at(nth)) {
            let [replica, stage, place] = [Data, Pipeline, Expert].map(|kind| self.grid.place(kind, rank));
            let load = slow_stages.entry(replica).or_default().entry(stage).or_default();
            *load = f64::from_bits(*load).max(self.loads[place as usize]).to_bits();
        }
        let (replicas, mut alike) = (self.grid.degree(Data), BTreeMap::new());
        for replica in 0..replicas {
            *alike.entry(slow_stages.remove(&replica).unwrap_or_default()).or_insert(0.0) +=
                1.0 / f64::from(replicas);
        }
        let mut ideal = Ideal::default();
        for (slow_stages, share) in alike {
            let [time, busy] =
                self.run_ideally(&slow_stages).map(|time| time / f64::from(self.iterations.max(1)));
            ideal = Ideal {
                slowest: ideal.slowest.max(time),
                mean: ideal.mean + share * time,
                busy: ideal.busy + share * busy,
            };
        }
        ideal
    }

    /// The time of one pipeline, and how long its average stage computes. One rank stands for each stage.
    fn run_ideally(&self, slow_stages: &SlowStages) -> [f64; 2] {
        let (stages, busiest) = (self.pipeline.stages, self.loads.iter().copied().fold(0.0, f64::max));
        let mut ranks =
            Vec::from_iter((0..stages).map(|stage| Progress::of(self.grid.moved(Pipeline, 0, stage))));
        let mut events = BinaryHeap::from_iter((0..stages).map(|stage| Reverse((Time::ZERO, stage, None))));
        // By stage and tag: a message that has come, or the task that waits for it.
        let mut mailboxes = HashMap::<(u32, u32), Option<u32>>::default();
        let (mut end, mut busy) = (Time::ZERO, 0.0);
        while let Some(Reverse((now, stage, finished))) = events.pop() {
            let progress = &mut ranks[stage as usize];
            let slow_load = slow_stages.get(&stage).copied().map(f64::from_bits);
            let slowdown = slow_load.map_or(1.0, |_| self.stragglers.slowdown);
            // The busiest experts need not be a straggler's.
            let load = (busiest / slowdown).max(slow_load.unwrap_or(0.0));
            finished.into_iter().for_each(|task| self.finish_task(progress, task));
            while let Some((id, task)) = self.next_task(progress, &|| Pace { load, slowdown }) {
                let mut finish = |stage, id, time| events.push(Reverse((now + time, stage, Some(id))));
                match task {
                    Task::Compute(time) => {
                        busy += time.0 as f64 / f64::from(stages);
                        finish(stage, id, time);
                    }
                    Task::Receive { tag } => match mailboxes.remove(&(stage, tag)) {
                        Some(_) => self.finish_task(progress, id),
                        None => _ = mailboxes.insert((stage, tag), Some(id)),
                    },
                    Task::Send { to, tag, .. } => {
                        let to = self.grid.place(Pipeline, to);
                        match mailboxes.remove(&(to, tag)).flatten() {
                            Some(receive) => finish(to, receive, Time::ZERO),
                            None => _ = mailboxes.insert((to, tag), None),
                        }
                        self.finish_task(progress, id);
                    }
                    _ => self.finish_task(progress, id),
                }
            }
            end = now;
        }
        [end.0 as f64, busy]
    }
}
