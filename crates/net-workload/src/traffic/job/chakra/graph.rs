//! A trace as it is run: every rank's tasks, and which of them wait for which.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use warpsim_model::{Inputs, SharedBytes, Time};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::traffic::job::program::Task;
use crate::traffic::volume::Volume;

const NONE: u32 = u32::MAX;

/// Nodes are numbered rank by rank, and within a rank in the order of their ids.
///
/// A send has two: one hands the message over, and the next waits until that has arrived.
///
/// Its large tables are bytes, so that a host's processes can share them.
#[derive(Default)]
pub struct Graph<B = Vec<u8>> {
    pub outline: Outline,
    nodes: B,
    /// The nodes that wait for each node, one node's after another's. Once it is shared, the outline follows them.
    waiters: B,
    /// While a rank is added: the places of its forms.
    known: HashMap<Task, u32>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Outline {
    /// The nodes of each.
    pub ranks: Vec<Range<u32>>,
    /// The ranks of every group, one group after another. A task's group begins at a position in this.
    pub members: Vec<u32>,
    /// Each rank's tasks that differ in more than a time or a tag.
    pub forms: Vec<(u32, Task)>,
    /// By the first tag of each all-to-all whose ranks send unequal amounts.
    pub largest_vectors: BTreeMap<u32, u64>,
    pub volume: Volume,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C, packed)]
pub struct Vertex {
    time_or_tag: u64,
    form: u32,
    /// How many of its rank's nodes it waits for.
    pub inputs: u32,
    /// Where its waiters end, and the next node's begin.
    waiters_end: u32,
    /// Of a collective: the rank's node for the next one of its group, which waits for it too.
    next_in_group: u32,
}

impl Graph {
    /// Adds a node to the rank after the last that has been [ended](Self::end_rank).
    pub fn add(&mut self, mut task: Task, inputs: u32, waiters: impl IntoIterator<Item = u32>) {
        let (time_or_tag, Outline { ranks, forms, .. }) =
            (replace_time_or_tag(&mut task, 0), &mut self.outline);
        let form = *self.known.entry(task).or_insert_with(|| {
            forms.push((ranks.len() as u32, task));
            forms.len() as u32 - 1
        });
        waiters.into_iter().for_each(|waiter| self.waiters.extend(waiter.to_ne_bytes()));
        let waiters_end = (self.waiters.len() / size_of::<u32>()) as u32;
        self.nodes.extend(Vertex { time_or_tag, form, inputs, waiters_end, next_in_group: NONE }.as_bytes());
    }

    pub fn end_rank(&mut self) {
        let nodes = self.outline.ranks.last().map_or(0, |last| last.end)..self.nodes().len() as u32;
        self.outline.ranks.push(nodes);
        self.known.clear();
    }

    /// Has a collective wait for the one before it in its group.
    pub fn put_in_turn(&mut self, earlier: u32, later: u32) {
        let nodes = <[Vertex]>::mut_from_bytes(&mut self.nodes).unwrap_or_default();
        nodes[earlier as usize].next_in_group = later;
        nodes[later as usize].inputs += 1;
    }

    /// Gives it to the host's other processes, which find it by the `key` of the entry.
    pub fn share(self, key: &str, path: &str, inputs: &mut dyn Inputs) -> Graph<SharedBytes> {
        let mut share = |part, bytes| inputs.share_compiled(&format!("{key} {part}"), path, bytes);
        let nodes = share("nodes", self.nodes);
        let mut rest = self.waiters;
        postcard::to_io(&self.outline, &mut rest).expect("it is plain data");
        Graph { outline: self.outline, nodes, waiters: share("rest", rest), known: self.known }
    }
}

impl Graph<SharedBytes> {
    /// The one that has been [shared](Graph::share), if any.
    pub fn shared(key: &str, inputs: &mut dyn Inputs) -> io::Result<Option<Self>> {
        let mut find = |part| inputs.compiled(&format!("{key} {part}"));
        let Some((nodes, waiters)) = find("nodes")?.zip(find("rest")?) else { return Ok(None) };
        let mut graph = Self { nodes, waiters, ..Self::default() };
        let length = graph.nodes().last().map_or(0, |last| last.waiters_end as usize * size_of::<u32>());
        graph.outline = postcard::from_bytes(&graph.waiters[length..]).map_err(io::Error::other)?;
        Ok(Some(graph))
    }
}

impl<B: AsRef<[u8]>> Graph<B> {
    pub fn nodes(&self) -> &[Vertex] {
        <[Vertex]>::ref_from_bytes(self.nodes.as_ref()).unwrap_or_default()
    }

    pub fn task(&self, node: u32) -> Task {
        let Vertex { time_or_tag, form, .. } = self.nodes()[node as usize];
        let (_, mut task) = self.outline.forms[form as usize];
        replace_time_or_tag(&mut task, time_or_tag);
        task
    }

    /// All of them, each with its node.
    pub fn tasks(&self) -> impl Iterator<Item = (u32, Task)> {
        (0..self.nodes().len() as u32).map(|node| (node, self.task(node)))
    }

    pub fn waiters_of(&self, node: u32) -> impl Iterator<Item = u32> {
        let (nodes, (waiters, _)) = (self.nodes(), self.waiters.as_ref().as_chunks());
        let end = |node: u32| nodes[node as usize].waiters_end as usize;
        let dependants = waiters[node.checked_sub(1).map_or(0, end)..end(node)].iter();
        let next = Some(nodes[node as usize].next_in_group).filter(|&next| next != NONE);
        dependants.map(|&bytes| u32::from_ne_bytes(bytes)).chain(next)
    }

    pub fn rank_of(&self, node: u32) -> u32 {
        self.outline.forms[self.nodes()[node as usize].form as usize].0
    }

    pub fn bytes(&self) -> usize {
        self.nodes.as_ref().len() + self.waiters.as_ref().len() + size_of_val(&self.outline.forms[..])
    }
}

fn replace_time_or_tag(task: &mut Task, new: u64) -> u64 {
    match task {
        Task::Compute(time) | Task::Occupy(_, time) => std::mem::replace(time, Time(new)).0,
        Task::Collective { first_tag: tag, .. }
        | Task::Send { tag, .. }
        | Task::Receive { tag }
        | Task::Confirmation { tag } => std::mem::replace(tag, new as u32).into(),
        _ => 0,
    }
}
