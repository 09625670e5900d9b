//! Joins the ranks' files into one graph, and refuses those that do not fit together.
//!
//! The k-th collective of a group is the same one in each member's file. Likewise the k-th send from one rank to
//! another with some tag is for the k-th such receive. Neither need be the k-th to run.

use std::cell::RefCell;
use std::collections::BTreeMap;

use warpsim_model::{Bytes, Invalid};

use super::files::Files;
use super::format::{self, Node};
use super::graph::Graph;
use super::groups::{GroupId, Groups, Members};
use super::keys::{ChakraKeys, Flaw};
use super::rank_trace::{Part, RankTrace, Step};
use super::work::Work;
use super::{cycles, turns};
use crate::traffic::batches;
use crate::traffic::blueprint::Blueprint;
use crate::traffic::collectives::collective::{Algorithm, Collective, Operation};
use crate::traffic::job::choice::{self, quoted};
use crate::traffic::job::program::{CONFIRMED, Task};

/// How many nodes of a cycle a refusal names.
const NAMED_IN_CYCLE: usize = 6;
/// Decoding a byte takes so many times the memory that parsing one of text does.
const SWELLING: usize = 2;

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

/// By a group and the number of one of its all-to-alls: the collective of the member that has most to send, and
/// whether another would choose another algorithm.
type Alltoalls = BTreeMap<(GroupId, usize), (Collective, bool)>;

struct Linker<'a> {
    files: &'a Files,
    algorithm: choice::Named,
    work: Work,
    groups: Groups<'a>,
    graph: Graph,
    /// Each node's number in its file.
    ids: Vec<u64>,
    /// The node that is being matched.
    current: u32,
    meetings: BTreeMap<Channel, Vec<Meeting>>,
    /// How many nodes each rank has listed on a channel, and whether they are receives.
    listed: BTreeMap<(Channel, u32, bool), usize>,
    next_tag: u32,
    alltoalls: Alltoalls,
    /// The first of any rank.
    lost_wait: Option<String>,
}

pub fn link(files: &Files, given: &ChakraKeys, entry: &mut Blueprint) -> Result<Graph, Invalid> {
    let keys = entry.keys;
    let mut linker = Linker::read(files, given, Alltoalls::new(), entry)?;
    // Only the last file tells which member has most.
    if linker.alltoalls.values().any(|&(_, is_disputed)| is_disputed) {
        let alltoalls = std::mem::take(&mut linker.alltoalls);
        drop(linker);
        linker = Linker::read(files, given, alltoalls, entry)?;
    }
    let checked = linker.check_meetings().and_then(|()| match turns::assign(&mut linker.graph, entry) {
        true => Ok(()),
        false => linker.check_cycles(),
    });
    checked.map_err(|problem| Flaw::from(problem).refusal(keys))?;
    // A first rank that never communicates has no peers that could be missing.
    let is_alone = files.ranks == 1 && linker.meetings.is_empty();
    files.check_count(is_alone || linker.groups.tell_the_count(), entry)?;
    linker.work.check_rates(entry)?;
    if let Some(problem) = linker.lost_wait {
        let fix = "PyTorch records few waits between streams, so the job will seem less sensitive to the network than it \
                   is; add them to the nodes' `data_deps`";
        entry.inputs.warn(keys.invalid("file", problem, fix));
    }
    linker.graph.outline.members = linker.groups.members;
    Ok(linker.graph)
}

impl<'a> Linker<'a> {
    fn read(
        files: &'a Files,
        given: &'a ChakraKeys,
        alltoalls: Alltoalls,
        entry: &mut Blueprint,
    ) -> Result<Self, Invalid> {
        let keys = entry.keys;
        let mut linker = Linker {
            files,
            algorithm: given.algorithm,
            work: Work::new(given, *entry.host_costs(), keys)?,
            groups: Groups::new(files, given.dimensions.as_deref(), keys)?,
            graph: Graph::default(),
            ids: Vec::new(),
            current: 0,
            meetings: BTreeMap::new(),
            listed: BTreeMap::new(),
            next_tag: 0,
            alltoalls,
            lost_wait: None,
        };
        let (work, entry) = (linker.work, RefCell::new(entry));
        batches::map(
            (0..files.ranks).map(|rank| (rank, files.bytes(rank, &mut entry.borrow_mut()))),
            |(_, bytes)| SWELLING * bytes.as_ref().map_or(0, Vec::len),
            |(rank, bytes)| {
                RankTrace::new(rank, &files.path(rank), &bytes?, files.ranks == 1, work)
                    .map_err(|flaw| flaw.refusal(keys))
            },
            |trace| linker.add_rank(trace, &entry.borrow()).map_err(|flaw| flaw.refusal(keys)),
        )?;
        Ok(linker)
    }

    fn add_rank(&mut self, trace: RankTrace, entry: &Blueprint) -> Result<(), Flaw> {
        let (RankTrace { rank, steps, listed, dependencies, groups, work, lost_wait }, files) =
            (trace, self.files);
        self.lost_wait =
            self.lost_wait.take().or(lost_wait.map(|node| format!("{}, {node}", files.path(rank))));
        let blame = |node: String, flaw: Flaw| flaw.at(&format!("{}, {node}", files.path(rank)));
        self.groups.begin_rank(groups).map_err(|(node, flaw)| blame(node, flaw))?;
        self.work.merge(&work);
        // For each step, the number of its first vertex. A send has two.
        let starts = Vec::from_iter(steps.iter().map(|step| {
            let start = self.ids.len() as u32;
            let is_send = matches!(&step.part, Part::Communication(it) if it.0.kind == format::SEND);
            self.ids.extend(std::iter::repeat_n(step.id, 1 + usize::from(is_send)));
            start
        }));
        let mut tasks = vec![None; steps.len()];
        for place in listed.into_iter().map(|place| place as usize) {
            self.current = starts[place];
            tasks[place] = Some(match &steps[place].part {
                Part::Local(task) => *task,
                Part::Communication(call) => match &**call {
                    (node, _) if node.kind == format::COLLECTIVE => self.collective(rank, node, entry),
                    (node, peer) => self.message(rank, node, peer.clone(), entry),
                }
                .map_err(|flaw| blame(call.0.describe(), flaw))?,
            });
        }
        let mut dependencies = dependencies.into_iter().peekable();
        for ((place, Step { inputs, .. }), task) in (0..).zip(steps).zip(tasks.into_iter().flatten()) {
            let waiters = std::iter::from_fn(|| dependencies.next_if(|&(on, _)| on == place));
            let waiters = waiters.map(|(_, waiter)| starts[waiter as usize]);
            if let Task::Send { tag, .. } = task {
                self.graph.add(task, inputs, [starts[place as usize] + 1]);
                self.graph.add(Task::Confirmation { tag }, 1, waiters);
            } else {
                self.graph.add(task, inputs, waiters);
            }
        }
        self.graph.end_rank();
        Ok(())
    }

    fn message(
        &mut self,
        rank: u32,
        node: &Node,
        in_call: Option<(String, u32)>,
        entry: &Blueprint,
    ) -> Result<Task, Flaw> {
        let is_receive = node.kind == format::RECEIVE;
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
                let (name, place) = in_call.ok_or_else(unknown)?;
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
        let tag = CONFIRMED | self.meet((channel, rank, is_receive), (None, size), 1)?;
        Ok(if is_receive { Task::Receive { tag } } else { Task::Send { to, size, tag } })
    }

    fn collective(&mut self, rank: u32, node: &Node, entry: &Blueprint) -> Result<Task, Flaw> {
        let comm_type = node.required("comm_type")?;
        let operation =
            format::operation(comm_type).ok_or(format!("its `comm_type`, {comm_type}, is unknown"))?;
        let (id, place) = self.groups.of_collective(rank, node, entry)?;
        let &mut Members { group, ref layout, ref mut chosen, .. } = &mut self.groups[id];
        // A trace gives the size of a rank's input.
        let (algorithm, vector) = match operation {
            _ if comm_type == format::BARRIER => (Some(Algorithm::Bruck), Bytes::ZERO),
            Operation::Allgather | Operation::Gather => {
                (self.algorithm.of(operation), self.work.size(node, layout.ranks)?)
            }
            _ => (self.algorithm.of(operation), self.work.size(node, 1)?),
        };
        let choose = || choice::preferring(algorithm, operation, vector, layout, entry);
        let mut collective = *chosen.entry((comm_type, vector)).or_insert_with(choose);
        let own = (Channel::Group(id), rank, false);
        let mut uneven = None;
        if operation == Operation::Alltoall {
            let nth = self.listed.get(&own).copied().unwrap_or(0);
            let (largest, is_disputed) = self.alltoalls.entry((id, nth)).or_insert((collective, false));
            *is_disputed |= Collective { vector, ..*largest } != collective;
            uneven = (vector != largest.vector).then_some(vector.max(largest.vector).0);
            if vector > largest.vector {
                *largest = collective;
            }
            collective = Collective { vector, ..*largest };
        }
        let first_tag = self.meet(own, (Some(operation), collective.input()), collective.steps().max(1))?;
        self.graph.outline.largest_vectors.extend(uneven.map(|largest| (first_tag, largest)));
        Ok(Task::Collective { collective, group, place, first_tag })
    }

    /// Adds the current node to the next meeting of its channel, and returns the first of that one's `tags`.
    fn meet(
        &mut self,
        own: (Channel, u32, bool),
        what: (Option<Operation>, Bytes),
        tags: u32,
    ) -> Result<u32, String> {
        let meetings = self.meetings.entry(own.0).or_default();
        let listed = self.listed.entry(own).or_default();
        if *listed == meetings.len() {
            let (first_node, (operation, size)) = (self.current, what);
            meetings.push(Meeting { first_node, operation, size, tag: self.next_tag, present: 0 });
            let next = self.next_tag.checked_add(tags).filter(|&next| next <= CONFIRMED);
            self.next_tag = next.ok_or("the trace has over two billion steps")?;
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
