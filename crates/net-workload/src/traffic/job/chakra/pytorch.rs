//! What a trace from Chakra's PyTorch converter says only in the names and arguments of the calls that it recorded.

use serde::Deserialize;

use super::format::{self, Node, RankFile};
use super::keys::Flaw;

/// A kernel's call of the library is no more than so many callers above it.
const DEEPEST_CALL: usize = 4;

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

/// Refuses a trace of the host alone, which would run with none of its communication.
pub fn check_kernels(nodes: &[Node]) -> Result<(), (&Node, Flaw)> {
    match nodes.iter().find(|node| node.name.starts_with("nccl:")) {
        Some(call) if !nodes.iter().any(Node::communicates) => {
            let fix =
                "join the host's trace and the GPU's with `chakra_trace_link`, and convert what that writes";
            Err((call, Flaw::new("it calls NCCL, but the file has no node that communicates".into(), fix)))
        }
        _ => Ok(()),
    }
}
