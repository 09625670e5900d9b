//! Reads GraphML, as networkx, igraph, yEd and the Internet Topology Zoo write it.

use foldhash::{HashMap, HashSet};
use roxmltree::{Document, Node as Element, ParsingOptions};

use super::attributed::{Attribute, Graph, KIND_KEYS};
use super::builder::{Builder, number};
use super::fields::Fields;
use super::options::Options;
use crate::text_file::{Flaw, LineIndex, at};

const FORM: &str = "give one `graph` of `node`s and `edge`s, whose `latency` and `bandwidth` have units, \
                    or are named as in `latency_ns`";
const ONE_DEFAULT: &str = "give them the same default, or this element a value of its own";

const ZOO_SPEEDS: [&str; 3] = ["LinkSpeedRaw", "LinkSpeed", "LinkSpeedUnits"];

/// The bytes that a file's own entities may stand for, all together.
const MOST_EXPANDED: usize = 1 << 26;
/// The parser lets one reference lead to so many.
const MOST_NESTED_REFERENCES: usize = 256;
/// Every node and edge is given each key's default.
const MOST_KEYS: usize = 1024;
const LONGEST_DEFAULT: usize = 1024;
/// The parser makes room for them all at once.
const MOST_TAGS: usize = 1 << 25;
const LABEL_KEYS: [&str; 2] = ["name", "label"];

pub fn parse(text: &str, options: Options) -> Result<Builder, Flaw> {
    check_entities(text)?;
    if text.bytes().filter(|&byte| byte == b'<').count() > MOST_TAGS {
        return Err(at(1, "write it as a list of edges")(format!("it has over {MOST_TAGS} tags")));
    }
    let document =
        Document::parse_with_options(text, ParsingOptions { allow_dtd: true, ..Default::default() })
            .map_err(|error| at(error.pos().row, FORM)(format!("it is not XML: {error}")))?;
    let lines = LineIndex::new(text);
    let line = |element: Element| lines.line_at(element.range().start);
    let blame = |element: Element, problem| at(line(element), FORM)(problem);
    let root = document.root_element();
    let all = |tag: &'static str| root.descendants().filter(move |element| element.has_tag_name(tag));
    if let Some(other) = children(root, "graph").nth(1).or(all("hyperedge").next()) {
        return Err(blame(other, "a second graph or a hyperedge can't be read".into()));
    }
    let keys = Vec::from_iter(all("key"));
    let is_too_long =
        |key: &&Element| children(**key, "default").any(|it| text_of(it).len() > LONGEST_DEFAULT);
    if let Some(&key) = keys.get(MOST_KEYS).or(keys.iter().find(is_too_long)) {
        let problem = format!("it has over {MOST_KEYS} keys, or a default of over {LONGEST_DEFAULT} bytes");
        return Err(at(line(key), "remove the keys that say nothing about the network")(problem));
    }
    // A node that holds a graph is only a box around other nodes.
    let elements = Vec::from_iter(all("node").filter(|&node| children(node, "graph").next().is_none()));
    let ids = Vec::from_iter(elements.iter().map(|node| node.attribute("id").unwrap_or_default()));
    let tells_kind =
        |name: &str| options.endpoint_prefix.is_none() && KIND_KEYS.contains(&name.to_lowercase().as_str());
    let is_of_nodes =
        |key: &Element| name_of(*key).is_some_and(|name| tells_kind(name) || LABEL_KEYS.contains(&name));
    let node_keys = Vec::from_iter(keys.iter().copied().filter(is_of_nodes));
    let data = elements
        .iter()
        .map(|&node| attributes(node, &node_keys, tells_kind).map_err(at(line(node), ONE_DEFAULT)));
    let data = data.collect::<Result<Vec<_>, _>>()?;
    let labels = Vec::from_iter(elements.iter().zip(&data).filter_map(|(&node, data)| label(node, data)));
    // Ids such as `n0` are the writer's, and the labels are the user's.
    let are_labelled =
        HashSet::from_iter(&labels).len() == ids.len() && ids.iter().any(|id| number(id).is_err());
    let mut graph = Graph::new(options);
    for (place, &node) in elements.iter().enumerate() {
        let name = if are_labelled { &labels[place] } else { ids[place] };
        graph.add_node(name, &borrowed(&data[place]), line(node)).map_err(|problem| blame(node, problem))?;
    }
    let places = HashMap::from_iter(ids.iter().copied().zip(0..));
    for edge in all("edge") {
        let end = |key| {
            let id = edge.attribute(key).unwrap_or_default();
            places
                .get(id)
                .copied()
                .ok_or_else(|| blame(edge, format!("its {key}, `{id:.40}`, is not a node")))
        };
        let is_directed = match edge.attribute("directed") {
            Some(given) => ["true", "1"].iter().any(|yes| yes.eq_ignore_ascii_case(given.trim())),
            None => edge.parent().and_then(|graph| graph.attribute("edgedefault")) == Some("directed"),
        };
        let is_read = |name: &str| Fields::is_read(name) || ZOO_SPEEDS.contains(&name);
        let data = with_one_speed(attributes(edge, &keys, is_read).map_err(at(line(edge), ONE_DEFAULT))?);
        graph
            .add_edge([end("source")?, end("target")?], &borrowed(&data), is_directed, line(edge))
            .map_err(|problem| blame(edge, problem))?;
    }
    Ok(graph.builder)
}

/// The parser bounds what one reference leads to, but not how many there are.
fn check_entities(text: &str) -> Result<(), Flaw> {
    let values = text.split("<!ENTITY").skip(1).map(|rest| {
        let quote = rest.chars().find(|&c| c == '"' || c == '\'');
        quote.and_then(|quote| rest.split_once(quote)?.1.split_once(quote)).map_or(text, |(value, _)| value)
    });
    let references = if values.clone().any(|value| value.contains('&')) { MOST_NESTED_REFERENCES } else { 1 };
    let longest = values.map(str::len).max().unwrap_or(0) * references;
    if longest.saturating_mul(text.matches('&').count()) > MOST_EXPANDED {
        let problem = format!("its entities may stand for over {} MiB", MOST_EXPANDED >> 20);
        return Err(at(1, "write them out")(problem));
    }
    Ok(())
}

fn children<'a, 't>(element: Element<'a, 't>, tag: &'static str) -> impl Iterator<Item = Element<'a, 't>> {
    element.children().filter(move |child| child.has_tag_name(tag))
}

fn name_of<'a>(key: Element<'a, '_>) -> Option<&'a str> {
    key.attribute("attr.name").or(key.attribute("id"))
}

/// Without its comments.
fn text_of(element: Element) -> String {
    let parts = element.children().filter(Element::is_text).filter_map(|part| part.text());
    String::from_iter(parts).trim().into()
}

/// Those of a node or an edge, with the defaults of their `keys`. networkx gives a name a key for each type of value.
fn attributes<'a>(
    element: Element,
    keys: &[Element<'a, '_>],
    is_read: impl Fn(&str) -> bool,
) -> Result<Vec<(&'a str, String)>, String> {
    let applies =
        |key: &&Element| key.attribute("for").is_none_or(|tag| tag == "all" || element.has_tag_name(tag));
    let keys = keys.iter().filter(applies).filter_map(|&key| Some((name_of(key)?, key)));
    let mut data = HashMap::default();
    for given in children(element, "data") {
        data.entry(given.attribute("key")).or_insert(given);
    }
    let given = keys.clone().filter_map(|(name, key)| Some((name, data.remove(&key.attribute("id"))?)));
    let mut values = Vec::from_iter(given.map(|(name, given)| (name, text_of(given))));
    let (own, mut taken) = (HashSet::from_iter(values.iter().map(|&(name, _)| name)), HashMap::default());
    let defaults = keys.filter_map(|(name, key)| Some((name, text_of(children(key, "default").next()?))));
    for (name, value) in defaults.filter(|(name, value)| !own.contains(name) && !value.is_empty()) {
        let differs =
            |first: &str| first != value && !first.parse().is_ok_and(|it: f64| value.parse() == Ok(it));
        match values.get(*taken.entry(name).or_insert(values.len())) {
            None => values.push((name, value)),
            Some((_, first)) if differs(first) && is_read(name) => {
                return Err(format!(
                    "the keys called `{name:.40}` have the defaults `{first:.40}` and `{value:.40}`"
                ));
            }
            Some(_) => {}
        }
    }
    values.retain(|(_, value)| !value.is_empty());
    Ok(values)
}

/// The Topology Zoo has a speed in bits a second, or as a number and a prefix, or in both ways.
fn with_one_speed(mut data: Vec<(&str, String)>) -> Vec<(&str, String)> {
    let mut take = |name| data.iter().position(|it| it.0 == name).map(|place| data.remove(place).1);
    match ZOO_SPEEDS.map(&mut take) {
        [Some(raw), ..] => data.push(("bandwidth_bps", raw)),
        [None, Some(count), Some(prefix)] => {
            data.push(("LinkSpeed", format!("{count}{}bps", prefix.replace('K', "k"))))
        }
        [None, whole, _] => data.extend(whole.map(|whole| ("LinkSpeed", whole))),
    }
    data
}

fn borrowed<'a>(data: &'a [(&str, String)]) -> Vec<Attribute<'a>> {
    data.iter().map(|(name, value)| (*name, value.as_str())).collect()
}

fn label(node: Element, data: &[(&str, String)]) -> Option<String> {
    let given = data.iter().find(|(key, _)| LABEL_KEYS.contains(key)).map(|(_, value)| value.clone());
    let in_yed = || node.descendants().find(|element| element.has_tag_name("NodeLabel")).map(text_of);
    given.or_else(in_yed).filter(|label| !label.is_empty() && !label.contains('\n'))
}
