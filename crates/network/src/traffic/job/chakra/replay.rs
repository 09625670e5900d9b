//! Running a trace: each node starts as soon as all that it depends on have finished.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Invalid, Portable, Random};

use super::files::Files;
use super::graph::Graph;
use super::keys::ChakraKeys;
use super::{linking, turns};
use crate::traffic::blueprint::Blueprint;
use crate::traffic::job::choice;
use crate::traffic::job::estimate::Estimate;
use crate::traffic::job::pattern::Job;
use crate::traffic::job::program::{Group, Program, Resource, Task};

pub struct Replay {
    graph: Graph,
}

#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Progress {
    ready: VecDeque<u32>,
    /// How many inputs each node has had, if some but not all.
    inputs: BTreeMap<u32, u32>,
}

/// The job of the trace whose first file is at `path`.
pub fn job(path: &str, given: &ChakraKeys, entry: &mut Blueprint) -> Result<Job<Replay>, Invalid> {
    choice::check_servers(given.algorithm, entry)?;
    let files = Files::find(path, entry)?;
    let mut graph = linking::link(&files, given, entry)?;
    let taken = graph.nodes.iter().filter_map(|node| match node.task {
        Task::Collective { collective, .. } => Some(collective.algorithm),
        _ => None,
    });
    choice::ignore_unless_taken(given.algorithm, taken, entry);
    let mut estimate = Estimate::default();
    for node in &graph.nodes {
        match node.task {
            Task::Compute(time) | Task::Occupy(Resource::Host | Resource::Storage, time) => {
                estimate.compute(time.0 as f64)
            }
            Task::Collective { collective, place: 0, .. } => estimate.collective(1.0, &collective, entry),
            Task::Send { size, .. } => estimate.messages(1.0, size, false, entry),
            _ => {}
        }
    }
    let volume = estimate.volume(files.ranks, ["file", "file"], entry)?;
    turns::assign(&mut graph, entry);
    Ok(Job::new(Replay { graph }, files.ranks, 1, volume, entry))
}

impl Program for Replay {
    type Progress = Progress;

    fn begin(&self, rank: u32) -> Progress {
        let nodes = self.graph.ranks[rank as usize].clone();
        let ready = nodes.filter(|&node| self.graph.nodes[node as usize].inputs == 0).collect();
        Progress { ready, inputs: BTreeMap::new() }
    }

    fn next(&self, _: u32, progress: &mut Progress) -> Option<(u32, Task)> {
        progress.ready.pop_front().map(|node| (node, self.graph.nodes[node as usize].task))
    }

    fn finish(&self, _: u32, progress: &mut Progress, node: u32) {
        for waiter in self.graph.waiters_of(node) {
            let inputs = progress.inputs.remove(&waiter).unwrap_or(0) + 1;
            if inputs == self.graph.nodes[waiter as usize].inputs {
                progress.ready.push_back(waiter);
            } else {
                progress.inputs.insert(waiter, inputs);
            }
        }
    }

    fn communications(&self) -> impl Iterator<Item = (u32, Task)> {
        let ranks = (0..).zip(&self.graph.ranks);
        ranks.flat_map(move |(rank, nodes)| {
            nodes.clone().map(move |node| (rank, self.graph.nodes[node as usize].task))
        })
    }

    fn member(&self, group: Group, place: u32) -> u32 {
        self.graph.members[(group.first + place) as usize]
    }

    fn sample_flow(&self, random: &mut Random) -> Option<(u32, u32)> {
        let count = self.graph.nodes.len() as u64;
        (0..count.min(32)).find_map(|_| {
            let node = random.below(count) as u32;
            let to = match self.graph.nodes[node as usize].task {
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
        Bytes((size_of_val(&self.graph.nodes[..]) + size_of_val(&self.graph.waiters[..])) as u64)
    }
}
