//! What the attributes of nodes and edges mean, in DOT and in GraphML.

use foldhash::HashMap;

use super::builder::{Builder, Id, Kind, Node};
use super::fields::Fields;
use super::options::Options;
use super::spellings::Spellings;

/// A name and a value. One whose value is empty is as good as absent.
pub type Attribute<'a> = (&'a str, &'a str);

pub const KIND_KEYS: [&str; 4] = ["kind", "type", "role", "function"];
const ENDPOINT_KINDS: [&str; 6] = ["endpoint", "host", "server", "gpu", "nic", "compute"];
const ROUTER_KINDS: [&str; 4] = ["router", "switch", "leaf", "spine"];

/// A graph whose nodes are declared, and whose edges refer to them by their places.
#[derive(Default)]
pub struct Graph<'a> {
    pub builder: Builder,
    endpoint_prefix: Option<&'a str>,
    nodes: Vec<Node<'a>>,
    /// What the file calls each node, by its kind and its key.
    names: HashMap<(Kind, u32), &'a str>,
    spellings: Spellings,
}

impl<'a> Graph<'a> {
    pub fn new(Options { endpoint_prefix, both_ways }: Options<'a>) -> Self {
        Self { builder: Builder::new(both_ways), endpoint_prefix, ..Self::default() }
    }

    pub fn add_node(&mut self, name: &'a str, attributes: &[Attribute], line: u32) -> Result<(), String> {
        if name.contains(char::is_control) {
            return Err(format!(
                "the name `{:.40}` has a control character",
                name.escape_debug().to_string()
            ));
        }
        let node = Node::parse(name, self.endpoint_prefix)?;
        self.spellings.add(node, self.endpoint_prefix)?;
        let node = match if self.endpoint_prefix.is_some() { None } else { kind(name, attributes)? } {
            None => node,
            // An edge switch may be called `e0`.
            Some(kind) if kind != node.kind && name.starts_with(char::is_alphabetic) => {
                Node { kind, id: Id::Name(name) }
            }
            Some(kind) => Node { kind, ..node },
        };
        self.nodes.push(node);
        match self.names.insert((node.kind, self.builder.declare(node, line)), name) {
            Some(other) => {
                Err(format!("`{other:.40}` and `{name:.40}` would be one node, so rename one of them"))
            }
            None => Ok(()),
        }
    }

    pub fn add_edge(
        &mut self,
        ends: [usize; 2],
        attributes: &[Attribute],
        is_directed: bool,
        line: u32,
    ) -> Result<(), String> {
        let (names, values): (Vec<_>, Vec<_>) =
            attributes.iter().copied().filter(|it| !it.1.is_empty()).unzip();
        let fields = Fields::new(&names)?;
        let rating = fields.read(&values, |word| Ok(word.into()), line, &mut self.builder)?;
        let link = if is_directed { Builder::one_way_link } else { Builder::listed_link };
        (0..fields.cables(&values)?)
            .try_for_each(|_| link(&mut self.builder, ends.map(|end| self.nodes[end]), rating, line))
    }
}

fn kind(name: &str, attributes: &[Attribute]) -> Result<Option<Kind>, String> {
    let is_in = |list: &[&str], word: &str| list.iter().any(|known| known.eq_ignore_ascii_case(word));
    let given = || attributes.iter().filter(|it| is_in(&KIND_KEYS, it.0) && !it.1.is_empty()).map(|it| it.1);
    match [&ENDPOINT_KINDS[..], &ROUTER_KINDS].map(|kinds| given().find(|kind| is_in(kinds, kind))) {
        [Some(one), Some(other)] => Err(format!(
            "`{name:.40}` is called both `{one}` and `{other}`, so give `topology.endpoint_prefix`"
        )),
        [Some(_), None] => Ok(Some(Kind::Endpoint)),
        [None, _] => Ok(given().next().map(|_| Kind::Router)),
    }
}
