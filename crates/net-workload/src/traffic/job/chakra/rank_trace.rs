//! All that can be made of one rank's file without the others, and so side by side with them.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use foldhash::{HashMap, HashMapExt};

use super::format::{self, Node, RankFile};
use super::keys::Flaw;
use super::pytorch::{self, ProcessGroup};
use super::work::Work;
use crate::traffic::job::program::Task;

pub struct RankTrace {
    pub rank: u32,
    /// In the order of their ids, which settles ties.
    pub steps: Vec<Step>,
    /// Their places in the order of the file, by which those of different ranks are matched.
    pub listed: Vec<u32>,
    /// Each has the places of a node and of one that waits for it. They are in order.
    pub dependencies: Vec<(u32, u32)>,
    /// The groups that it declares, each with the [name](Node::describe) of the node that does.
    pub groups: Vec<(String, ProcessGroup)>,
    /// It knows which rates were needed.
    pub work: Work,
    /// See [`pytorch::lost_wait`].
    pub lost_wait: Option<String>,
}

pub struct Step {
    pub id: u64,
    /// How many nodes it waits for.
    pub inputs: u32,
    pub part: Part,
}

pub enum Part {
    Local(Task),
    /// With its [peer](pytorch::peer), if only its callers have that.
    Communication(Box<(Node, Option<(String, u32)>)>),
}

impl RankTrace {
    pub fn new(rank: u32, path: &str, bytes: &[u8], is_alone: bool, mut work: Work) -> Result<Self, Flaw> {
        let mut nodes = format::decode(bytes)
            .map_err(|problem| Flaw::new(problem, "copy or export the trace again").at(path))?;
        let ids = Vec::from_iter(nodes.iter().map(|node| node.id));
        nodes.sort_by_key(|node| node.id);
        let blame = |node: &Node, flaw: Flaw| flaw.at(&format!("{path}, {}", node.describe()));
        let mut file = RankFile { nodes: &nodes, places: HashMap::with_capacity(nodes.len()) };
        for (place, node) in nodes.iter().enumerate() {
            if file.places.insert(node.id, place).is_some() {
                return Err(blame(node, "an earlier node has the same id".to_owned().into()));
            }
        }
        if !is_alone {
            pytorch::check_kernels(&nodes).map_err(|(node, flaw)| blame(node, flaw))?;
        }
        let groups = pytorch::groups(&nodes).map(|(node, group)| (node.describe(), group)).collect();
        let is_from_pytorch = pytorch::has_made(&nodes);
        let (mut found, mut dependencies) = (Vec::with_capacity(nodes.len()), Vec::new());
        for (place, node) in nodes.iter().enumerate() {
            for on in file.dependencies(node, is_from_pytorch) {
                dependencies.push((on.map_err(|problem| blame(node, problem.into()))? as u32, place as u32));
            }
            let task = match node.kind {
                _ if node.communicates() => None,
                format::INVALID..=format::DATA_OPERATION => {
                    Some(work.local(node).map_err(|flaw| blame(node, flaw))?)
                }
                other => {
                    return Err(blame(node, format!("its type, {other}, is not one of Chakra's").into()));
                }
            };
            let is_message = task.is_none() && node.kind != format::COLLECTIVE;
            found.push((task, is_message.then(|| pytorch::peer(node, &file))));
        }
        dependencies.sort_unstable();
        let lost_wait = is_from_pytorch.then(|| pytorch::lost_wait(&nodes, &dependencies)).flatten();
        dependencies.extend(within_streams(&nodes, &dependencies));
        dependencies.sort_unstable();
        let inputs = count_inputs(nodes.len(), &dependencies);
        let listed = ids.iter().map(|id| file.places[id] as u32).collect();
        let steps = nodes.into_iter().zip(inputs).zip(found).map(|((node, inputs), (task, peer))| Step {
            id: node.id,
            inputs,
            part: task.map_or_else(|| Part::Communication(Box::new((node, peer.flatten()))), Part::Local),
        });
        Ok(Self { rank, steps: steps.collect(), listed, dependencies, groups, work, lost_wait })
    }
}

fn count_inputs(nodes: usize, dependencies: &[(u32, u32)]) -> Vec<u32> {
    let mut inputs = vec![0; nodes];
    dependencies.iter().for_each(|&(_, waiter)| inputs[waiter as usize] += 1);
    inputs
}

/// Has each kernel wait for the one before it in its stream. They go by id, as far as the sorted `dependencies` allow.
fn within_streams(nodes: &[Node], dependencies: &[(u32, u32)]) -> Vec<(u32, u32)> {
    let mut missing = count_inputs(nodes.len(), dependencies);
    let mut ready =
        BinaryHeap::from_iter((0..).zip(&missing).filter(|it| *it.1 == 0).map(|it| Reverse(it.0)));
    let (mut last_in_stream, mut chains) = (HashMap::new(), Vec::new());
    while let Some(Reverse(place)) = ready.pop() {
        let before = pytorch::stream(&nodes[place as usize]).and_then(|it| last_in_stream.insert(it, place));
        chains.extend(before.map(|before| (before, place)));
        let first = dependencies.partition_point(|&(on, _)| on < place);
        for &(_, waiter) in dependencies[first..].iter().take_while(|&&(on, _)| on == place) {
            missing[waiter as usize] -= 1;
            ready.extend((missing[waiter as usize] == 0).then_some(Reverse(waiter)));
        }
    }
    chains
}

impl RankFile<'_> {
    /// The places of the nodes that one depends on.
    fn dependencies(
        &self,
        node: &Node,
        is_from_pytorch: bool,
    ) -> impl Iterator<Item = Result<usize, String>> {
        // Chakra's converter hangs its roots on a node 0 that it never writes. Its other control dependencies are on
        // callers: it may have left them out, and older versions name later nodes, which would make cycles.
        let is_real = move |&id: &&u64| match is_from_pytorch {
            true => *id < node.id && self.places.contains_key(id),
            false => *id != 0 || self.places.contains_key(id),
        };
        let place = |id| {
            self.places.get(id).copied().ok_or_else(|| format!("it depends on node {id}, which is not there"))
        };
        node.ctrl_deps.iter().filter(is_real).chain(&node.data_deps).map(place)
    }
}
