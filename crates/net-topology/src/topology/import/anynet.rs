//! Reads BookSim's `anynet`: a router a line, with its nodes and the routers that it is linked to.

use foldhash::HashMap;
use warpsim_model::Time;

use super::builder::{Builder, Kind, Node, number};
use super::rating::Rating;
use crate::text_file::{self, Flaw, at};

const FORM: &str = "write a router a line, as in `router 0 node 0 node 1 router 1 5`";

/// Whether a file's first line is such a file's.
pub fn begins(first: &str) -> bool {
    let mut words = first.split_whitespace();
    node(words.next().unwrap_or_default(), words.next()).is_ok() && !first.contains([',', ';'])
}

pub fn parse(text: &str, cycle: Time) -> Result<Builder, Flaw> {
    let (mut builder, mut cables) = (Builder::default(), HashMap::default());
    builder.wiring.fallback = Some(cycle);
    for (line, text) in text_file::lines(text) {
        read((line, text), cycle, &mut cables, &mut builder).map_err(at(line, FORM))?;
    }
    Ok(builder)
}

/// `cables` has the place of the cable of each pair of routers so far, the lesser first.
fn read(
    (line, text): (u32, &str),
    cycle: Time,
    cables: &mut HashMap<[u32; 2], usize>,
    builder: &mut Builder,
) -> Result<(), String> {
    let mut words = text.split_whitespace().peekable();
    let head = node(words.next().unwrap_or_default(), words.next())?;
    let from = builder.declare(head, line);
    while let Some(word) = words.next() {
        let (other, mut rating) = (node(word, words.next())?, Rating::default());
        if let Some(cycles) = words.next_if(|word| word.parse::<u64>().is_ok()) {
            rating.read_latency(cycles, Some(cycle.0))?;
        }
        let to = builder.add(other);
        if [head.kind, other.kind] != [Kind::Router; 2] || from == to {
            builder.link([head, other], rating, line)?;
            continue;
        }
        let ends = [from.min(to), from.max(to)];
        let place = *cables.entry(ends).or_insert(builder.wiring.cables.len());
        if place == builder.wiring.cables.len() {
            builder.link(ends.map(Node::router), Rating::default(), line)?;
        }
        builder.wiring.cables[place].ratings[usize::from(from > to)] = rating;
    }
    Ok(())
}

fn node(word: &str, digits: Option<&str>) -> Result<Node<'static>, String> {
    let number = number(digits.unwrap_or_default());
    match word {
        "router" => number.map(Node::router),
        "node" => number.map(Node::endpoint),
        _ => Err(format!("`{word:.40}` is neither `router` nor `node`")),
    }
}
