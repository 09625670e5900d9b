//! What a trace from Chakra's PyTorch converter says only in the names and arguments of the calls that it recorded.

use serde::Deserialize;

use super::format::{self, Node, RankFile};
use super::keys::Flaw;

/// A kernel's call of the library is no more than so many callers above it.
const DEEPEST_CALL: usize = 4;
/// How the calls begin of those of PyTorch's back ends for which the converter writes no node that communicates.
const HOST_LIBRARIES: [&str; 3] = ["gloo:", "mpi:", "ucc:"];

#[derive(Deserialize)]
pub struct ProcessGroup {
    pub pg_name: String,
    /// It has none if all ranks are in it.
    pub ranks: Vec<u32>,
    pub group_size: Option<u32>,
}

/// The converter gives nodes PyTorch's own ids.
pub fn has_made(nodes: &[Node]) -> bool {
    nodes.iter().any(|node| node.has("rf_id"))
}

/// The groups that a rank is in, and the node that declares each.
///
/// PyTorch cuts a long list short, and then it declares nothing: the file of groups must have those that are used.
pub fn groups(nodes: &[Node]) -> impl Iterator<Item = (&Node, ProcessGroup)> {
    let may_declare =
        |node: &&Node| node.kind == format::METADATA || node.name.contains("process_group:init");
    nodes.iter().filter(may_declare).flat_map(|node| {
        let text = node.arguments();
        let list = text.find("[{").zip(text.rfind("}]")).and_then(|(start, end)| text.get(start..end + 2));
        let groups = list.and_then(|list| serde_json::from_str::<Vec<ProcessGroup>>(list).ok());
        groups.into_iter().flatten().map(move |group| (node, group))
    })
}

/// The group of a send or a receive, and its peer's place in that.
pub fn peer(node: &Node, file: &RankFile) -> Option<(String, u32)> {
    let caller = |node: &&Node| Some(&file.nodes[*file.places.get(node.ctrl_deps.first()?)?]);
    let call = if node.kind == format::SEND { ", 'send'" } else { ", 'recv'" };
    let mut callers = std::iter::successors(Some(node), caller).take(DEEPEST_CALL);
    // The arguments go: tensors, sequence number, ['group', 'description'], peer, 'send', and others.
    let (before, place) = callers.find_map(|node| node.arguments().split_once(call))?.0.rsplit_once(", ")?;
    let named_in_call =
        || Some(before.strip_suffix("']")?.rsplit_once("['")?.1.split_once('\'')?.0.to_owned());
    Some((node.group().or_else(named_in_call)?, place.parse().ok()?))
}

/// The stream of a node on the GPU, whose kernels run in the order of their launch. The converter writes 0 for none.
pub fn stream(node: &Node) -> Option<u64> {
    node.number("stream").ok()?.filter(|&stream| stream != 0 && node.is_on_host() == Ok(false))
}

/// The first node whose wait for the network the file does not record, and what is wrong with it. `dependencies` are the
/// file's own, in order: the places of a node and of one that waits for it.
pub fn lost_wait(nodes: &[Node], dependencies: &[(u32, u32)]) -> Option<String> {
    const RECORDED: &str = "it keeps its recorded wait, however fast the network is";
    let first = nodes.iter().position(Node::communicates)?;
    if let Some(call) = nodes.iter().find(|node| !node.communicates() && calls(node, &HOST_LIBRARIES)) {
        return Some(format!("{}: {RECORDED}", call.describe()));
    }
    let last_local = nodes.iter().rposition(|node| !node.communicates())?;
    let is_awaited = |place: usize| {
        let waiters = &dependencies[dependencies.partition_point(|&(on, _)| (on as usize) < place)..];
        let mut waiters = waiters.iter().take_while(|&&(on, _)| on as usize == place);
        waiters.any(|&(_, waiter)| !nodes[waiter as usize].communicates())
    };
    (first..=last_local).find_map(|place| {
        let node = &nodes[place];
        let problem = match node.communicates() {
            true if !is_awaited(place) => {
                "no computation waits for it, so it may overlap more than it really did"
            }
            false if node.name.ends_with("Synchronize") => RECORDED,
            _ => return None,
        };
        Some(format!("{}: {problem}", node.describe()))
    })
}

/// Refuses a trace of the host alone, which would run with none of its communication.
pub fn check_kernels(nodes: &[Node]) -> Result<(), (&Node, Flaw)> {
    const JOIN: &str =
        "join the host's trace and the GPU's with `chakra_trace_link`, and convert what that writes";
    const RECORD: &str =
        "record the job with NCCL, since the converter finds communication only in a GPU's kernels";
    if nodes.iter().any(Node::communicates) {
        return Ok(());
    }
    for (libraries, what, fix) in [
        (&["nccl:"][..], "NCCL", JOIN),
        (&HOST_LIBRARIES, "a library on the host", RECORD),
        (&["c10d::", "_c10d_functional::"], "for communication", JOIN),
    ] {
        if let Some(call) = nodes.iter().find(|node| calls(node, libraries)) {
            return Err((
                call,
                Flaw::new(format!("it calls {what}, but the file has no node that communicates"), fix),
            ));
        }
    }
    Ok(())
}

fn calls(node: &Node, libraries: &[&str]) -> bool {
    libraries.iter().any(|prefix| node.name.starts_with(prefix))
}
