//! What the attributes of nodes and edges mean, in DOT and in GraphML.

use super::builder::{Builder, Id, Kind, Node};
use super::rating::{BANDWIDTH, LATENCY, Rating};

/// A name and a value. Of two with the same name, the later holds.
pub type Attribute = (String, String);

const KIND_KEYS: [&str; 4] = ["kind", "type", "role", "function"];
const ENDPOINT_KINDS: [&str; 6] = ["endpoint", "host", "server", "gpu", "nic", "compute"];

pub fn node<'a>(
    name: &'a str,
    attributes: &[Attribute],
    endpoint_prefix: Option<&str>,
) -> Result<Node<'a>, String> {
    let is_in = |list: &[&str], word: &str| list.iter().any(|known| known.eq_ignore_ascii_case(word));
    if name.contains(char::is_control) {
        return Err(format!("the name `{:.40}` has a control character", name.escape_debug().to_string()));
    }
    let node = Node::parse(name, endpoint_prefix)?;
    let Some((_, kind)) = attributes.iter().rfind(|(key, _)| is_in(&KIND_KEYS, key)) else { return Ok(node) };
    let kind = if is_in(&ENDPOINT_KINDS, kind) { Kind::Endpoint } else { Kind::Router };
    Ok(match endpoint_prefix {
        Some(_) => node,
        // An edge switch may be called `e0`.
        None if kind != node.kind && name.starts_with(char::is_alphabetic) => {
            Node { kind, id: Id::Name(name) }
        }
        None => Node { kind, ..node },
    })
}

/// A router that a file declares exists, even if it has no link.
pub fn add_routers(nodes: &[Node], builder: &mut Builder) {
    nodes.iter().filter(|node| node.kind == Kind::Router).for_each(|&node| _ = builder.add(node));
}

pub fn rating(attributes: &[Attribute]) -> Result<Rating, String> {
    let mut rating = Rating::default();
    for (key, value) in attributes.iter().filter(|(_, value)| !value.is_empty()) {
        let read = match (LATENCY.naming(key), BANDWIDTH.naming(key)) {
            (Some(naming), _) => rating.read_latency(value, naming.unit()),
            (_, Some(naming)) => rating.read_bandwidth(value, naming.unit()),
            _ => Ok(()),
        };
        read.map_err(|problem| format!("its `{key:.40}`: {problem}"))?;
    }
    attributes.iter().try_for_each(|(key, value)| rating.check_unread(key, value))?;
    Ok(rating)
}
