//! Joins the ranks' files into one graph, and refuses those that do not fit together.
//!
//! The k-th collective of a group is the same one in each member's file. Likewise the k-th send from one rank to
//! another with some tag is for the k-th such receive. Neither need be the k-th to run.

use std::collections::BTreeMap;

use warpsim_model::{Bytes, Invalid};

use super::files::Files;
use super::format::{self, Node, RankFile};
use super::graph::{Graph, Vertex};
use super::groups::{GroupId, Groups};
use super::keys::{ChakraKeys, Flaw};
use super::work::Work;
use super::{cycles, pytorch};
use crate::traffic::blueprint::Blueprint;
use crate::traffic::job::choice::{self, quoted};
use crate::traffic::job::collective::{Algorithm, Collective, Operation};
use crate::traffic::job::program::Task;

/// How many nodes of a cycle a refusal names.
const NAMED_IN_CYCLE: usize = 6;

/// Ranks that list the same collectives, or the two ends of the same messages.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Channel {
    Group(GroupId),
    /// It has a group where the trace gives peers as places in one.
    Pair {
        from: u32,
        to: u32,
        tag: u64,
        group: Option<GroupId>,
    },
}

/// A collective or a message, as the first rank to list it has it.
struct Meeting {
    first_node: u32,
    /// A message has none.
    operation: Option<Operation>,
    size: Bytes,
    tag: u32,
    /// How many nodes are part of it.
    present: usize,
}

struct Linker<'a> {
    files: &'a Files,
    algorithm: Option<Algorithm>,
    work: Work,
    groups: Groups<'a>,
    graph: Graph,
    /// Each node's number in its file.
    ids: Vec<u64>,
    meetings: BTreeMap<Channel, Vec<Meeting>>,
    /// How many nodes each rank has listed on a channel, and whether they are receives.
    listed: BTreeMap<(Channel, u32, bool), usize>,
    next_tag: u32,
}

pub fn link(files: &Files, given: &ChakraKeys, entry: &mut Blueprint) -> Result<Graph, Invalid> {
    let keys = entry.keys;
    let mut linker = Linker {
        files,
        algorithm: given.algorithm,
        work: Work::new(given, keys)?,
        groups: Groups::new(files, given.dimensions.as_deref(), keys)?,
        graph: Graph::default(),
        ids: Vec::new(),
        meetings: BTreeMap::new(),
        listed: BTreeMap::new(),
        next_tag: 0,
    };
    for rank in 0..files.ranks {
        let nodes = files.nodes(rank, entry)?;
        linker.add_rank(rank, &nodes, entry).map_err(|(node, flaw)| {
            let name = if node.name.is_empty() { String::new() } else { format!(" ({:.80})", node.name) };
            flaw.at(&format!("{}, node {}{name}", files.path(rank), node.id)).refusal(keys)
        })?;
    }
    let checked = linker.check_meetings().and_then(|()| linker.check_cycles());
    checked.map_err(|problem| Flaw::from(problem).refusal(keys))?;
    files.check_count(linker.groups.tell_the_count(), entry)?;
    linker.work.check_rates(entry)?;
    Ok(Graph { members: linker.groups.members, ..linker.graph })
}

impl RankFile<'_> {
    /// The places of the nodes that one depends on.
    fn dependencies(&self, node: &Node, is_from_pytorch: bool) -> Result<Vec<usize>, String> {
        // Chakra's converter hangs its roots on a node 0 that it never writes. Its other control dependencies are on
        // callers: it may have left them out, and older versions name later nodes, which would make cycles.
        let is_real = |&id: &&u64| match is_from_pytorch {
            true => *id < node.id && self.places.contains_key(id),
            false => *id != 0 || self.places.contains_key(id),
        };
        let place =
            |id| self.places.get(id).ok_or_else(|| format!("it depends on node {id}, which is not there"));
        node.ctrl_deps.iter().filter(is_real).chain(&node.data_deps).map(|id| place(id).copied()).collect()
    }
}

impl Linker<'_> {
    fn add_rank<'n>(
        &mut self,
        rank: u32,
        nodes: &'n [Node],
        entry: &Blueprint,
    ) -> Result<(), (&'n Node, Flaw)> {
        let mut file = RankFile { rank, nodes, places: BTreeMap::new() };
        for (place, node) in nodes.iter().enumerate() {
            if file.places.insert(node.id, place).is_some() {
                return Err((node, "an earlier node has the same id".to_owned().into()));
            }
        }
        if self.files.ranks > 1 {
            pytorch::check_kernels(nodes)?;
        }
        self.groups.begin_rank(nodes)?;
        let (first, is_from_pytorch) = (self.graph.nodes.len(), pytorch::has_made(nodes));
        // By place in the file: the number of its first vertex, and those of its waiters.
        let (mut starts, mut waiters) = (Vec::new(), vec![Vec::new(); nodes.len()]);
        let mut last_in_stream = BTreeMap::new();
        for (place, node) in nodes.iter().enumerate() {
            let number = self.graph.nodes.len() as u32;
            let mut inputs = file.dependencies(node, is_from_pytorch).map_err(|flaw| (node, flaw.into()))?;
            inputs.extend(pytorch::stream(node).and_then(|stream| last_in_stream.insert(stream, place)));
            inputs.iter().for_each(|&on| waiters[on].push(number));
            starts.push(number);
            self.ids.push(node.id);
            let task = self.task(&file, node, entry).map_err(|flaw| (node, flaw))?;
            self.graph.nodes.push(Vertex::new(task, inputs.len() as u32));
            if let Task::Send { to, size, .. } = task {
                self.ids.push(node.id);
                self.graph.nodes.push(Vertex::new(Work::sending([rank, to], size, entry), 1));
            }
        }
        let graph = &mut self.graph;
        for (mut number, waiters) in starts.into_iter().zip(waiters) {
            if let Task::Send { .. } = graph.nodes[number as usize].task {
                graph.add_waiters(number, [number + 1]);
                number += 1;
            }
            graph.add_waiters(number, waiters);
        }
        graph.ranks.push(first as u32..graph.nodes.len() as u32);
        Ok(())
    }

    fn task(&mut self, file: &RankFile, node: &Node, entry: &Blueprint) -> Result<Task, Flaw> {
        match node.kind {
            format::COLLECTIVE if node.communicates() => self.collective(file.rank, node, entry),
            _ if node.communicates() => self.message(file, node, entry),
            format::INVALID..=format::DATA_OPERATION => self.work.local(node, entry),
            other => Err(format!("its type, {other}, is not one of Chakra's").into()),
        }
    }

    fn message(&mut self, file: &RankFile, node: &Node, entry: &Blueprint) -> Result<Task, Flaw> {
        let (rank, is_receive) = (file.rank, node.kind == format::RECEIVE);
        let (own_key, peer_key) =
            if is_receive { ("comm_dst", "comm_src") } else { ("comm_src", "comm_dst") };
        if let Some(own) = node.number(own_key)?.filter(|&own| own != u64::from(rank)) {
            let problem = format!("its `{own_key}` is {own}, in the file of rank {rank}");
            return Err(Flaw::new(problem, "give each file the number of its rank"));
        }
        let (peer, group) = match node.number(peer_key)? {
            Some(peer) => (u32::try_from(peer).unwrap_or(u32::MAX), None),
            None => {
                let unknown =
                    || Flaw::new(format!("it has no `{peer_key}`"), "add that: it is the peer's rank");
                let (name, place) = pytorch::peer(node, file).ok_or_else(unknown)?;
                let group = self.groups.named(&name, entry)?;
                let peer = self.groups.rank_at(group, place);
                (peer.ok_or_else(|| format!("its group, {name}, has no place {place}"))?, Some(group))
            }
        };
        if peer >= self.files.ranks {
            return Err(format!("its peer is rank {peer}, but there is no {}", self.files.path(peer)).into());
        }
        let (from, to) = if is_receive { (peer, rank) } else { (rank, peer) };
        let channel = Channel::Pair { from, to, tag: node.number("comm_tag")?.unwrap_or(0), group };
        let size = self.work.size(node, 1)?;
        let tag = self.meet((channel, rank, is_receive), (None, size), 1)?;
        Ok(if is_receive { Task::Receive { tag } } else { Task::Send { to, size, tag } })
    }

    fn collective(&mut self, rank: u32, node: &Node, entry: &Blueprint) -> Result<Task, Flaw> {
        let comm_type = node.required("comm_type")?;
        let operation =
            format::operation(comm_type).ok_or(format!("its `comm_type`, {comm_type}, is unknown"))?;
        let (id, place) = self.groups.of_collective(rank, node, entry)?;
        let members = &self.groups[id];
        let (group, layout) = (members.group, &members.layout);
        // A trace gives the size of a rank's input.
        let (algorithm, vector) = match operation {
            _ if comm_type == format::BARRIER => (Some(Algorithm::Bruck), Bytes::ZERO),
            Operation::Allgather | Operation::Gather => (self.algorithm, self.work.size(node, layout.ranks)?),
            _ => (self.algorithm, self.work.size(node, 1)?),
        };
        let collective: Collective = choice::preferring(algorithm, operation, vector, layout, entry);
        let own = (Channel::Group(id), rank, false);
        let first_tag = self.meet(own, (Some(operation), collective.input()), collective.steps().max(1))?;
        Ok(Task::Collective { collective, group, place, first_tag })
    }

    /// Adds the latest node to the next meeting of its channel, and returns the first of that one's `tags`.
    fn meet(
        &mut self,
        own: (Channel, u32, bool),
        what: (Option<Operation>, Bytes),
        tags: u32,
    ) -> Result<u32, String> {
        let meetings = self.meetings.entry(own.0).or_default();
        let listed = self.listed.entry(own).or_default();
        if *listed == meetings.len() {
            let (first_node, (operation, size)) = (self.ids.len() as u32 - 1, what);
            meetings.push(Meeting { first_node, operation, size, tag: self.next_tag, present: 0 });
            self.next_tag = self.next_tag.checked_add(tags).ok_or("the trace has over four billion steps")?;
        }
        let meeting = &mut meetings[*listed];
        *listed += 1;
        meeting.present += 1;
        let Meeting { first_node, operation, size, tag, .. } = *meeting;
        // Each rank of a mixture of experts has its own amount for an all-to-all.
        if operation == what.0 && (size == what.1 || operation == Some(Operation::Alltoall)) {
            return Ok(tag);
        }
        let [own, other] = [what, (operation, size)].map(|(operation, size)| {
            format!("{} of {size}", operation.map_or("a message".to_owned(), quoted))
        });
        Err(format!("it is {own}, but its counterpart ({}) is {other}", self.name(first_node)))
    }

    fn name(&self, node: u32) -> String {
        format!("{}, node {}", self.files.path(self.graph.rank_of(node)), self.ids[node as usize])
    }

    fn check_meetings(&self) -> Result<(), String> {
        for (channel, meetings) in &self.meetings {
            let parties = match channel {
                Channel::Group(id) => self.groups[*id].places.keys().map(|&rank| (rank, false)).collect(),
                Channel::Pair { from, to, .. } => vec![(*from, false), (*to, true)],
            };
            let Some(nth) = meetings.iter().position(|meeting| meeting.present < parties.len()) else {
                continue;
            };
            for (rank, is_receive) in parties {
                if self.listed.get(&(*channel, rank, is_receive)).is_none_or(|&listed| listed <= nth) {
                    let what = match (channel, is_receive) {
                        (Channel::Group(_), _) => "collective",
                        (_, true) => "receive",
                        (_, false) => "send",
                    };
                    let (node, path) = (self.name(meetings[nth].first_node), self.files.path(rank));
                    return Err(format!("{node}: {path} has no {what} to match it"));
                }
            }
        }
        Ok(())
    }

    fn check_cycles(&self) -> Result<(), String> {
        let Some(cycle) = cycles::find(&self.graph) else { return Ok(()) };
        let way =
            cycle[1..].iter().take(NAMED_IN_CYCLE).map(|&node| format!("\n  by way of {}", self.name(node)));
        let (first, length) = (self.name(cycle[0]), cycle.len());
        Err(format!("{first}: it waits for itself, in a cycle of {length} nodes{}", String::from_iter(way)))
    }
}
