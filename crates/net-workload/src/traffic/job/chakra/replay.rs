//! Running a trace: each node starts as soon as all that it depends on have finished.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Invalid, Portable, Random, SharedBytes};

use super::files::Files;
use super::graph::Graph;
use super::keys::ChakraKeys;
use super::{linking, turns};
use crate::traffic::blueprint::Blueprint;
use crate::traffic::job::estimate::Estimate;
use crate::traffic::job::pattern::Job;
use crate::traffic::job::program::{Group, Program, Resource, Task};
use crate::traffic::job::split::Split;
use crate::traffic::tally::Totals;

pub struct Replay {
    graph: Graph<SharedBytes>,
    has_sends: bool,
}

#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Progress {
    ready: VecDeque<u32>,
    /// How many inputs each node has had, if some but not all.
    inputs: BTreeMap<u32, u32>,
}

/// The job of the trace whose first file is at `path`.
pub fn job(path: &str, given: &ChakraKeys, entry: &mut Blueprint) -> Result<Job<Replay>, Invalid> {
    let keys = entry.keys;
    let unmapped = |error| keys.invalid("file", format!("can't map {path}: {error}"), "free some memory");
    let graph = match Graph::shared(keys.0, entry.inputs).map_err(unmapped)? {
        Some(graph) => graph,
        None => compile(path, given, entry)?.share(keys.0, path, entry.inputs),
    };
    let (ranks, volume) = (graph.outline.ranks.len() as u32, graph.outline.volume);
    let has_sends = graph.outline.forms.iter().any(|(_, task)| matches!(task, Task::Send { .. }));
    Ok(Job::new(Replay { graph, has_sends }, ranks, 1, volume, entry))
}

fn compile(path: &str, given: &ChakraKeys, entry: &mut Blueprint) -> Result<Graph, Invalid> {
    given.algorithm.check(entry)?;
    let files = Files::find(path, entry)?;
    let mut graph = linking::link(&files, given, entry)?;
    let taken = graph.outline.forms.iter().filter_map(|(_, task)| match task {
        Task::Collective { collective, .. } => Some((collective.operation, collective.algorithm)),
        _ => None,
    });
    given.algorithm.ignore_unless_taken(taken, entry);
    let mut estimate = Estimate::default();
    for (_, task) in graph.tasks() {
        match task {
            Task::Compute(time) | Task::Occupy(Resource::Host | Resource::Storage, time) => {
                estimate.compute(time.0 as f64)
            }
            Task::Collective { collective, place: 0, .. } => estimate.collective(1.0, &collective, entry),
            Task::Send { size, .. } => estimate.messages(1.0, size, false, entry),
            _ => {}
        }
    }
    graph.outline.volume = estimate.volume(files.ranks, ["file", "file"], entry)?;
    Ok(graph)
}

impl Program for Replay {
    type Progress = Progress;

    fn begin(&self, rank: u32) -> Progress {
        let nodes = self.graph.outline.ranks[rank as usize].clone();
        let ready = nodes.filter(|&node| self.graph.nodes()[node as usize].inputs == 0).collect();
        Progress { ready, inputs: BTreeMap::new() }
    }

    fn next(&self, _: u32, progress: &mut Progress) -> Option<(u32, Task)> {
        progress.ready.pop_front().map(|node| (node, self.graph.task(node)))
    }

    fn finish(&self, _: u32, progress: &mut Progress, node: u32) {
        for waiter in self.graph.waiters_of(node) {
            let inputs = progress.inputs.remove(&waiter).unwrap_or(0) + 1;
            if inputs == self.graph.nodes()[waiter as usize].inputs {
                progress.ready.push_back(waiter);
            } else {
                progress.inputs.insert(waiter, inputs);
            }
        }
    }

    fn has_gpus(&self) -> bool {
        true
    }

    fn divide(&self, split: &mut Split, _: &Totals) {
        split.set_ideal(turns::ideal_time(&self.graph).0);
    }

    fn largest_vector(&self, task: &Task) -> Option<Bytes> {
        let Task::Collective { first_tag, .. } = task else { return None };
        self.graph.outline.largest_vectors.get(first_tag).copied().map(Bytes)
    }

    fn confirms(&self) -> bool {
        self.has_sends
    }

    fn communications(&self) -> impl Iterator<Item = (u32, Task)> {
        self.graph.outline.forms.iter().copied()
    }

    fn member(&self, group: Group, place: u32) -> u32 {
        self.graph.outline.members[(group.first + place) as usize]
    }

    fn sample_flow(&self, random: &mut Random) -> Option<(u32, u32)> {
        let count = self.graph.nodes().len() as u64;
        (0..count.min(32)).find_map(|_| {
            let node = random.below(count) as u32;
            let to = match self.graph.task(node) {
                Task::Send { to, .. } => to,
                Task::Collective { collective, group, place, .. } => {
                    self.member(group, collective.step(place, 0)?.peers().next()?)
                }
                _ => return None,
            };
            Some((self.graph.rank_of(node), to))
        })
    }

    fn footprint(&self) -> Bytes {
        Bytes(self.graph.bytes() as u64)
    }
}
