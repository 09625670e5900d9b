//! Reads Graphviz's DOT. Ports, and attributes that are only for drawing, are passed over.

mod flatten;
mod syntax;

use self::flatten::Flattened;
use self::syntax::FORM;
use super::attributed::Graph;
use super::builder::Builder;
use super::options::Options;
use crate::text_file::{self, Flaw, at};

/// Whether a file begins like such a file.
pub fn begins(text: &str) -> bool {
    let mut lines = text_file::lines(text).map(|(_, line)| line).skip_while(|line| line.starts_with("//"));
    let first = lines.next().unwrap_or_default().to_lowercase();
    let word = first.split([' ', '\t', '{']).next().unwrap_or_default();
    (["graph", "digraph", "strict"].contains(&word) || word.starts_with("/*")) && text.contains('{')
}

pub fn parse(text: &str, options: Options) -> Result<Builder, Flaw> {
    let (Flattened { nodes, edges, .. }, parsed) = Flattened::new(text)?;
    let mut graph = Graph::new(options);
    for node in &nodes {
        graph.add_node(&node.is, &node.attributes(), node.line).map_err(at(node.line, FORM))?;
    }
    for edge in &edges {
        let attributes = edge.attributes();
        // Such an edge only steers the drawing.
        if attributes.iter().any(|&(name, value)| name == "style" && value.contains("invis")) {
            continue;
        }
        graph.add_edge(edge.is, &attributes, parsed.is_directed, edge.line).map_err(|problem| {
            let [a, b] = edge.is.map(|end| &nodes[end].is);
            at(edge.line, FORM)(format!("the edge from `{a:.40}` to `{b:.40}`: {problem}"))
        })?;
    }
    Ok(graph.builder)
}
