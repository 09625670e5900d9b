//! Gathers the nodes and links of a file, and numbers them. Only the routers that it names exist.

use std::collections::{BTreeMap, VecDeque};

use foldhash::{HashMap, HashSet};
use warpsim_model::LpId;

use super::options::BothWays;
use super::rating::Rating;
use super::wiring::{Cable, Wiring};
use crate::names::Names;
use crate::table_file::cell;
use crate::text_file::{Flaw, at};

/// An edge back is compared with so many parallel edges, to find the one that it belongs to.
const MOST_COMPARED: usize = 64;
/// For one file.
const MOST_WARNINGS: usize = 20;

/// A router or an endpoint, as a file calls it.
#[derive(Clone, Copy)]
pub struct Node<'a> {
    pub kind: Kind,
    pub id: Id<'a>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Kind {
    Router,
    Endpoint,
}

#[derive(Clone, Copy)]
pub enum Id<'a> {
    Number(u32),
    Name(&'a str),
}

impl<'a> Node<'a> {
    pub fn router(number: u32) -> Self {
        Self { kind: Kind::Router, id: Id::Number(number) }
    }

    pub fn endpoint(number: u32) -> Self {
        Self { kind: Kind::Endpoint, id: Id::Number(number) }
    }

    /// Reads `3`, `r3`, `router 3`, `e7`, `endpoint 7`, or else a name. With a prefix, that alone marks endpoints.
    pub fn parse(word: &'a str, endpoint_prefix: Option<&str>) -> Result<Self, String> {
        let named = |kind| Ok(Self { kind, id: Id::Name(word) });
        let digits = word.trim_start_matches(|c: char| c.is_ascii_alphabetic());
        let (letters, digits) = (&word[..word.len() - digits.len()], digits.trim_start());
        let is_one_of = |words: [&str; 2]| {
            words.iter().any(|word| word.eq_ignore_ascii_case(letters))
                && !digits.is_empty()
                && digits.bytes().all(|byte| byte.is_ascii_digit())
        };
        match endpoint_prefix {
            None | Some("e") if is_one_of(["e", "endpoint"]) => number(digits).map(Self::endpoint),
            Some(prefix) if word.starts_with(prefix) => named(Kind::Endpoint),
            _ if is_one_of(["r", "router"]) => number(digits).map(Self::router),
            _ if letters.is_empty() && word.parse::<f64>().is_ok() => number(word).map(Self::router),
            _ => named(Kind::Router),
        }
    }
}

pub fn number(word: &str) -> Result<u32, String> {
    let number = cell::integer(word).filter(|&number| number < LpId::LIMIT);
    number.ok_or_else(|| format!("`{word:.40}` is not a number from 0 to {}", LpId::LIMIT - 1))
}

/// The kind and the key of each end of a link.
type Ends = [(Kind, u32); 2];

/// Until it finishes, a node's key is its number. Those that have names have keys from [`LpId::LIMIT`] up.
#[derive(Default)]
pub struct Builder {
    pub wiring: Wiring,
    /// For each field whose name leaves a doubt: whether any of its values is a latency or a bandwidth, and the first that is not.
    pub doubts: HashMap<String, (bool, Option<String>)>,
    routers: HashSet<u32>,
    /// For each kind of node, the keys of its names.
    names: [HashMap<String, u32>; 2],
    /// The links of named endpoints after their first, as for [`Wiring::endpoints`].
    more_links: BTreeMap<u32, Vec<(u32, Rating)>>,
    /// The links of a directed graph whose way back has yet to be named, by the ends of that. Each has its place
    /// among the cables, or among its endpoint's links.
    one_way: HashMap<Ends, VecDeque<(usize, Rating)>>,
    /// The key and the line of each endpoint that was declared, with or without a link.
    declared: Vec<(u32, u32)>,
    both_ways: Option<BothWays>,
    /// Without that: the first line that lists each pair in this order, and the first that lists a pair again the other way round.
    listed: HashMap<Ends, u32>,
    pub mirrored: Option<Flaw>,
}

impl Builder {
    pub fn new(both_ways: Option<BothWays>) -> Self {
        Self { both_ways, ..Self::default() }
    }

    /// Notes that a node exists, and returns its key.
    pub fn add(&mut self, node: Node) -> u32 {
        let names = &mut self.names[node.kind as usize];
        let key = match node.id {
            Id::Number(number) => number,
            Id::Name(name) => names.get(name).copied().unwrap_or_else(|| {
                let key = LpId::LIMIT + names.len() as u32;
                names.insert(name.to_owned(), key);
                key
            }),
        };
        if node.kind == Kind::Router {
            self.routers.insert(key);
        }
        key
    }

    /// The same for a node that the file declares apart from its links.
    pub fn declare(&mut self, node: Node, line: u32) -> u32 {
        let key = self.add(node);
        self.declared.extend((node.kind == Kind::Endpoint).then_some((key, line)));
        key
    }

    /// Of several problems that have the same fix, only the first is told.
    pub fn warn(&mut self, line: u32, problem: String, fix: &str) {
        let warnings = &mut self.wiring.warnings;
        if warnings.len() < MOST_WARNINGS && warnings.iter().all(|warning| warning.fix != fix) {
            warnings.push(at(line, fix)(problem));
        }
    }

    /// Adds a link. Naming the same routers again adds a parallel one.
    pub fn link(&mut self, nodes: [Node; 2], rating: Rating, line: u32) -> Result<(), String> {
        let ends = nodes.map(|node| self.add(node));
        match nodes.map(|node| node.kind) {
            [Kind::Router, Kind::Router] if ends[0] == ends[1] => {
                let problem =
                    format!("a link joins router {} to itself", self.describe(Kind::Router, ends[0]));
                self.warn(line, problem, "such links carry nothing, and are left out");
            }
            [Kind::Router, Kind::Router] => self.wiring.cables.push(Cable { ends, ratings: [rating; 2] }),
            [Kind::Router, Kind::Endpoint] => self.attach(ends[1], ends[0], rating)?,
            [Kind::Endpoint, Kind::Router] => self.attach(ends[0], ends[1], rating)?,
            [Kind::Endpoint, Kind::Endpoint] => {
                return Err("two endpoints can't be joined without a router".into());
            }
        }
        Ok(())
    }

    /// Adds a link that has no direction, and that its file may list from both of its ends.
    pub fn listed_link(&mut self, nodes: [Node; 2], rating: Rating, line: u32) -> Result<(), String> {
        match self.both_ways {
            Some(BothWays::OneCable) => return self.pair_up(nodes, rating, line, Rating::or),
            Some(BothWays::TwoCables) => return self.link(nodes, rating, line),
            None => {}
        }
        let [from, to] = nodes.map(|node| (node.kind, self.add(node)));
        let Some(&earlier) = self.listed.get(&[to, from]).filter(|_| from != to) else {
            self.listed.entry([from, to]).or_insert(line);
            return self.link(nodes, rating, line);
        };
        let fix = "say `both_ways = \"one-cable\"` in `[topology]` if they are the two ends of one cable, and otherwise \
                   `both_ways = \"two-cables\"`";
        self.mirrored.get_or_insert_with(|| {
            at(line, fix)(format!("line {earlier} has the same link the other way round"))
        });
        Ok(())
    }

    /// Adds one direction of a link. It and a link back are one cable.
    pub fn one_way_link(&mut self, nodes: [Node; 2], rating: Rating, line: u32) -> Result<(), String> {
        self.pair_up(nodes, rating, line, |own, _| own)
    }

    /// `rate` gives a direction's rating from its own and the other's.
    fn pair_up(
        &mut self,
        nodes: [Node; 2],
        rating: Rating,
        line: u32,
        rate: fn(Rating, Rating) -> Rating,
    ) -> Result<(), String> {
        let [from, to] = nodes.map(|node| (node.kind, self.add(node)));
        let endpoint = [from, to].into_iter().find(|end| end.0 == Kind::Endpoint).map(|end| end.1);
        let forth = self.one_way.get_mut(&[from, to]).and_then(|waiting| {
            waiting.remove(waiting.iter().take(MOST_COMPARED).position(|it| it.1 == rating).unwrap_or(0))
        });
        match (forth, endpoint) {
            (Some((place, forth)), None) => {
                self.wiring.cables[place].ratings = [rate(forth, rating), rate(rating, forth)]
            }
            (Some((place, forth)), Some(endpoint)) => {
                let both =
                    forth.merged(rating).ok_or("an endpoint's link must be alike in both directions")?;
                self.links_of(endpoint).nth(place).expect("it was attached").1 = both;
            }
            (None, _) => {
                let place = endpoint.map_or(self.wiring.cables.len(), |it| self.links_of(it).count());
                self.one_way.entry([to, from]).or_default().extend((from != to).then_some((place, rating)));
                self.link(nodes, rating, line)?;
            }
        }
        Ok(())
    }

    fn links_of(&mut self, endpoint: u32) -> impl Iterator<Item = &mut (u32, Rating)> {
        let more = self.more_links.get_mut(&endpoint).map(Vec::as_mut_slice).unwrap_or_default();
        self.wiring.endpoints.get_mut(&endpoint).into_iter().chain(more)
    }

    fn attach(&mut self, endpoint: u32, router: u32, rating: Rating) -> Result<(), String> {
        if endpoint >= LpId::LIMIT && self.wiring.endpoints.contains_key(&endpoint) {
            self.more_links.entry(endpoint).or_default().push((router, rating));
            return Ok(());
        }
        let Some((other, _)) = self.wiring.endpoints.insert(endpoint, (router, rating)) else {
            return Ok(());
        };
        Err(format!(
            "endpoint {endpoint} already hangs on router {}, and one that has a number has only one link: \
             cut the file down to one plane, and give their number as `topology.planes`",
            self.describe(Kind::Router, other)
        ))
    }

    fn describe(&self, kind: Kind, node: u32) -> String {
        let name = self.names[kind as usize].iter().find(|(_, key)| **key == node);
        name.map_or(node.to_string(), |(name, _)| format!("`{name:.40}`"))
    }

    fn warn_of_loose_endpoints(&mut self) {
        let mut loose = self.declared.iter();
        let Some(&(key, line)) = loose.next() else { return };
        let others = match loose.count() {
            0 => String::new(),
            count => format!(", and nor have {count} more"),
        };
        let problem = format!("endpoint {} has no link{others}", self.describe(Kind::Endpoint, key));
        self.warn(line, problem, "such endpoints are left out, and no others take their numbers");
    }

    pub fn has_name(&self, name: &str) -> bool {
        self.names.iter().any(|names| names.contains_key(name))
    }

    pub fn has_numbered_routers(&self) -> bool {
        self.routers.len() > self.names[Kind::Router as usize].len()
    }

    /// Nodes keep their numbers. Those with names follow, in the order of their names. It is `None` if there are no routers.
    pub fn finish(mut self) -> Option<Wiring> {
        self.declared.retain(|(key, _)| !self.wiring.endpoints.contains_key(key));
        self.warn_of_loose_endpoints();
        let Self { mut wiring, routers, names: [router_names, host_names], more_links, declared, .. } = self;
        let endpoint_names = split_hosts(host_names, more_links, &mut wiring);
        let (router_number, router_names) = number_names(Vec::from_iter(router_names), &mut routers.iter());
        let (endpoint_number, mut endpoint_names) =
            number_names(endpoint_names, &mut wiring.endpoints.keys());
        let mut keys = Vec::from_iter(routers);
        keys.sort_unstable_by_key(|&key| router_number(key));
        let places: HashMap<u32, u32> = keys.iter().copied().zip(0..).collect();
        wiring.cables.iter_mut().for_each(|cable| cable.ends = cable.ends.map(|key| places[&key]));
        let renumber = |(key, (router, rating))| (endpoint_number(key), (places[&router], rating));
        wiring.endpoints = wiring.endpoints.into_iter().map(renumber).collect();
        endpoint_names.retain(|number, _| wiring.endpoints.contains_key(number));
        wiring.radices = wiring.radices.into_iter().map(|(key, radix)| (places[&key], radix)).collect();
        wiring.loose = declared.into_iter().map(|(key, _)| endpoint_number(key)).collect();
        wiring.routers = keys.len() as u32;
        wiring.names =
            Names::new(keys.into_iter().map(router_number).collect(), [router_names, endpoint_names]);
        (wiring.routers > 0).then_some(wiring)
    }
}

/// Gives a named host that has several links an endpoint for each, as in `node1/2`. Returns all names and their keys.
fn split_hosts(
    hosts: HashMap<String, u32>,
    mut more_links: BTreeMap<u32, Vec<(u32, Rating)>>,
    wiring: &mut Wiring,
) -> Vec<(String, u32)> {
    let (mut names, mut free_keys) = (Vec::new(), LpId::LIMIT + hosts.len() as u32..);
    for (name, key) in hosts {
        let Some(links) = more_links.remove(&key) else {
            names.push((name, key));
            continue;
        };
        names.push((format!("{name}/1"), key));
        for ((number, link), key) in (2..).zip(links).zip(&mut free_keys) {
            names.push((format!("{name}/{number}"), key));
            wiring.endpoints.insert(key, link);
        }
    }
    names
}

/// The number for each of the `keys`, and the names by their numbers.
fn number_names(
    mut names: Vec<(String, u32)>,
    keys: &mut dyn Iterator<Item = &u32>,
) -> (impl Fn(u32) -> u32 + use<>, BTreeMap<u32, String>) {
    let first = keys.filter(|&&key| key < LpId::LIMIT).max().map_or(0, |highest| highest + 1);
    names.sort_by_cached_key(|(name, _)| (natural_order(name), name.clone()));
    let numbers: HashMap<u32, u32> = names.iter().map(|&(_, key)| key).zip(first..).collect();
    let names = (first..).zip(names.into_iter().map(|(name, _)| name)).collect();
    (move |key| numbers.get(&key).copied().unwrap_or(key), names)
}

/// It puts `leaf2` before `leaf10`.
fn natural_order(name: &str) -> Vec<u8> {
    let runs = name.as_bytes().chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit());
    let padding = |run: &[u8]| if run[0].is_ascii_digit() { 20_usize.saturating_sub(run.len()) } else { 0 };
    runs.flat_map(|run| std::iter::repeat_n(b'0', padding(run)).chain(run.iter().copied())).collect()
}
