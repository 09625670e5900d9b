//! Turns DOT's subgraphs, chains and defaults into plain nodes and edges, by Graphviz's rules.

use std::collections::BTreeMap;
use std::rc::Rc;

use foldhash::{HashMap, HashSet};

use super::syntax::{self, Attribute, FORM, Graph, Group, Statement, Subject, Text};
use crate::text_file::{Flaw, LineIndex, at};

/// `{…} -- {…}` makes many links of few words.
const MOST_EDGES: usize = 1 << 22;
/// Of one node or edge. Each may have a copy of the defaults.
const MOST_ATTRIBUTES: usize = 256;

type Attributes = Rc<BTreeMap<Text, Text>>;

/// A node with its name, or an edge with the places of its nodes.
pub struct Item<T> {
    pub is: T,
    pub line: u32,
    attributes: Attributes,
}

impl<T> Item<T> {
    pub fn attributes(&self) -> Vec<(&str, &str)> {
        self.attributes.iter().map(|(name, value)| (&**name, &**value)).collect()
    }
}

/// What `node […]` and `edge […]` have set.
type Defaults = [Attributes; 2];
const NODE: usize = 0;
const EDGE: usize = 1;

/// One that is opened again by its name still has its defaults and its nodes.
#[derive(Default)]
struct Subgraph {
    own_defaults: Defaults,
    nodes: Rc<Vec<usize>>,
}

#[derive(Default)]
pub struct Flattened {
    pub nodes: Vec<Item<Text>>,
    pub edges: Vec<Item<[usize; 2]>>,
    node_places: HashMap<Text, usize>,
    /// Of the edges that can be named again: by their ends in a strict graph, and otherwise by a `key` too.
    edge_places: HashMap<([usize; 2], Option<Text>), usize>,
    edges_named: usize,
    subgraphs: Vec<Subgraph>,
    /// By the subgraph that each is in, and its name.
    subgraph_places: HashMap<(Option<usize>, Text), usize>,
    /// Each subgraph with each of its nodes.
    memberships: HashSet<[usize; 2]>,
    /// The subgraphs that the current statement is in, the outermost first.
    open: Vec<usize>,
    lines: LineIndex,
    file_size: usize,
}

impl Flattened {
    pub fn new(text: &str) -> Result<(Self, Graph), Flaw> {
        let mut flat = Self { lines: LineIndex::new(text), file_size: text.len(), ..Self::default() };
        let mut defaults = Defaults::default();
        let graph = syntax::parse(text, |graph, statement| {
            flat.add_all(std::slice::from_ref(statement), &mut defaults, graph)?;
            match flat.nodes.len().max(flat.subgraphs.len()) > MOST_EDGES {
                true => {
                    let line = flat.lines.line_at(text.len() - statement.rest);
                    Err(at(line, "make it smaller")(format!("it has over {MOST_EDGES} nodes or subgraphs")))
                }
                false => Ok(()),
            }
        })?;
        Ok((flat, graph))
    }

    fn add_all(
        &mut self,
        statements: &[Statement],
        defaults: &mut Defaults,
        graph: &Graph,
    ) -> Result<(), Flaw> {
        for Statement { rest, subject, attributes } in statements {
            let line = self.lines.line_at(self.file_size - rest);
            match subject {
                Subject::Graph => {}
                Subject::LaterNodes | Subject::LaterEdges => {
                    let kind = if matches!(subject, Subject::LaterNodes) { NODE } else { EDGE };
                    set(&mut defaults[kind], attributes, line)?;
                    if let Some(&inner) = self.open.last() {
                        set(&mut self.subgraphs[inner].own_defaults[kind], attributes, line)?;
                    }
                }
                Subject::Chain(groups) => {
                    let is_about_nodes = matches!(groups[..], [Group::Nodes(_)]);
                    let groups = groups.iter().map(|group| self.nodes_of(group, defaults, line, graph));
                    let groups = groups.collect::<Result<Vec<_>, _>>()?;
                    for &node in groups[0].iter().take_while(|_| is_about_nodes) {
                        set(&mut self.nodes[node].attributes, attributes, line)?;
                    }
                    for pair in groups.windows(2) {
                        self.join([&pair[0], &pair[1]], (&defaults[EDGE], attributes), line, graph)?;
                    }
                }
            }
        }
        Ok(())
    }

    fn nodes_of(
        &mut self,
        group: &Group,
        defaults: &Defaults,
        line: u32,
        graph: &Graph,
    ) -> Result<Rc<Vec<usize>>, Flaw> {
        let (name, statements) = match group {
            Group::Nodes(names) => {
                return Ok(Rc::new(
                    names.iter().map(|name| self.node(name, &defaults[NODE], line)).collect(),
                ));
            }
            Group::Subgraph(name, statements) => (name, statements),
        };
        let identity = name.clone().map(|name| (self.open.last().copied(), name));
        let new = self.subgraphs.len();
        let place = identity.map_or(new, |identity| *self.subgraph_places.entry(identity).or_insert(new));
        self.subgraphs.extend((place == new).then(Subgraph::default));
        let mut defaults = defaults.clone();
        for (all, own) in defaults.iter_mut().zip(&self.subgraphs[place].own_defaults) {
            set(all, &Vec::from_iter(BTreeMap::clone(own)), line)?;
        }
        self.open.push(place);
        self.add_all(statements, &mut defaults, graph)?;
        self.open.pop();
        Ok(self.subgraphs[place].nodes.clone())
    }

    fn node(&mut self, name: &Text, defaults: &Attributes, line: u32) -> usize {
        let place = *self.node_places.entry(name.clone()).or_insert_with(|| {
            self.nodes.push(Item { is: name.clone(), line, attributes: defaults.clone() });
            self.nodes.len() - 1
        });
        for &subgraph in self.open.iter().filter(|&&subgraph| self.memberships.insert([subgraph, place])) {
            Rc::make_mut(&mut self.subgraphs[subgraph].nodes).push(place);
        }
        place
    }

    fn join(
        &mut self,
        [tails, heads]: [&[usize]; 2],
        (defaults, own): (&Attributes, &[Attribute]),
        line: u32,
        graph: &Graph,
    ) -> Result<(), Flaw> {
        self.edges_named += tails.len() * heads.len().max(1);
        if self.edges_named > MOST_EDGES {
            return Err(at(line, "make it smaller")(format!("it has over {MOST_EDGES} edges")));
        }
        let mut attributes = defaults.clone();
        set(&mut attributes, own, line)?;
        let key = own.iter().rfind(|(name, _)| &**name == "key" && !graph.is_strict).map(|(_, key)| key);
        // Edges that have shared their attributes go on doing so.
        let mut last_change = (defaults.clone(), attributes.clone());
        for [a, b] in tails.iter().flat_map(|&a| heads.iter().map(move |&b| [a, b])) {
            let (ends, new) =
                (if graph.is_directed { [a, b] } else { [a.min(b), a.max(b)] }, self.edges.len());
            let place = match graph.is_strict || key.is_some() {
                true => *self.edge_places.entry((ends, key.cloned())).or_insert(new),
                false => new,
            };
            match self.edges.get_mut(place) {
                Some(edge) => {
                    if !Rc::ptr_eq(&edge.attributes, &last_change.0) {
                        last_change = (edge.attributes.clone(), edge.attributes.clone());
                        set(&mut last_change.1, own, line)?;
                    }
                    edge.attributes = last_change.1.clone();
                }
                None => self.edges.push(Item { is: [a, b], line, attributes: attributes.clone() }),
            }
        }
        Ok(())
    }
}

fn set(attributes: &mut Attributes, given: &[Attribute], line: u32) -> Result<(), Flaw> {
    for (name, value) in given {
        if attributes.get(name) != Some(value) {
            Rc::make_mut(attributes).insert(name.clone(), value.clone());
        }
    }
    match attributes.len() > MOST_ATTRIBUTES {
        true => {
            Err(at(line, FORM)(format!("a node or an edge would have over {MOST_ATTRIBUTES} attributes")))
        }
        false => Ok(()),
    }
}
