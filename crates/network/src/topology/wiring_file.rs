//! Reads a graph's links from a CSV edge list or from a BookSim `anynet` file.

use std::collections::BTreeMap;

use warpsim_model::{Bandwidth, Invalid, LpId, Time};

use super::blueprint::KEYS;
use crate::keys::LONGEST_DELAY;
use crate::link::BANDWIDTHS;
use crate::text_file;

/// What a file says. Whatever it leaves open comes from the scenario's `[links]`.
#[derive(Default)]
pub struct Wiring {
    pub routers: u32,
    pub cables: Vec<Cable>,
    /// By the file's own number for each endpoint: its router, and its link.
    pub endpoints: BTreeMap<u32, (u32, Rating)>,
    /// The latency of a link for which neither the file nor the scenario has one.
    pub fallback: Option<Time>,
}

/// A link between two routers, with the rating of the direction that leaves each.
pub struct Cable {
    pub ends: [u32; 2],
    pub ratings: [Rating; 2],
}

#[derive(Clone, Copy, Default)]
pub struct Rating {
    pub latency: Option<Time>,
    pub bandwidth: Option<Bandwidth>,
}

const CSV_FORM: &str = "write a link a line, as in `0,1,50ns,200Gbps`, or `0,e7` for an endpoint";
const ANYNET_FORM: &str = "write a router a line, as in `router 0 node 0 node 1 router 1 5`";

impl Wiring {
    pub fn parse(path: &str, text: &str, cycle: Time) -> Result<Self, Invalid> {
        let lines: Vec<_> = text_file::lines(text).collect();
        let csv = lines.first().is_some_and(|(_, line)| line.contains(','));
        let mut wiring = Self { fallback: (!csv).then_some(cycle), ..Self::default() };
        let mut named = BTreeMap::new();
        for (place, &(number, line)) in lines.iter().enumerate() {
            let is_heading = place == 0 && line.split(',').take(2).all(|field| node(field.trim()).is_err());
            let read = match csv {
                true if is_heading => Ok(()),
                true if place == 0 && may_be_heading(&lines) => Err(
                    "it may be a heading or a link; write a heading as `a,b`, and a link as the others are"
                        .into(),
                ),
                true => wiring.read_edge(line),
                false => wiring.read_anynet(line, cycle, &mut named),
            };
            let form = if csv { CSV_FORM } else { ANYNET_FORM };
            read.map_err(|problem| KEYS.invalid("file", format!("{path}, line {number}: {problem}"), form))?;
        }
        if wiring.routers == 0 {
            return Err(KEYS.invalid("file", format!("{path} names no routers"), CSV_FORM));
        }
        // Every number below the highest is a router, so one slip of the pen could ask for gigabytes.
        if wiring.routers as usize > text.len().max(1 << 16) {
            let problem = format!("{path} names router {}, but few of those below it", wiring.routers - 1);
            return Err(KEYS.invalid("file", problem, "number the routers from 0, without large gaps"));
        }
        Ok(wiring)
    }

    fn read_edge(&mut self, line: &str) -> Result<(), String> {
        let fields: Vec<_> = line.split(',').map(str::trim).collect();
        if !(2..=4).contains(&fields.len()) {
            return Err(format!("it has {} fields, and a link has two to four", fields.len()));
        }
        let field = |place: usize| fields.get(place).filter(|field| !field.is_empty());
        let latency = field(2).map(|field| field.parse().and_then(possible)).transpose()?;
        let bandwidth: Option<Bandwidth> = field(3).map(|field| field.parse()).transpose()?;
        if let Some(bandwidth) = bandwidth.filter(|bandwidth| !BANDWIDTHS.contains(bandwidth)) {
            return Err(format!("{bandwidth} is not from {} to {}", BANDWIDTHS.start(), BANDWIDTHS.end()));
        }
        let rating = Rating { latency, bandwidth };
        match (node(fields[0])?, node(fields[1])?) {
            (Named::Router(a), Named::Router(b)) => self.join([a, b], [rating; 2]),
            (Named::Router(router), Named::Endpoint(endpoint))
            | (Named::Endpoint(endpoint), Named::Router(router)) => self.attach(endpoint, router, rating),
            _ => Err("two endpoints can't be joined without a router".into()),
        }
    }

    /// `named` has the place in [`Self::cables`] of each pair of routers so far, the lesser first.
    fn read_anynet(
        &mut self,
        line: &str,
        cycle: Time,
        named: &mut BTreeMap<[u32; 2], usize>,
    ) -> Result<(), String> {
        let mut words = line.split_whitespace().peekable();
        if words.next() != Some("router") {
            return Err("it does not begin with `router`".into());
        }
        let router = number(words.next().unwrap_or_default())?;
        self.routers = self.routers.max(router + 1);
        while let Some(word) = words.next() {
            let other = number(words.next().unwrap_or_default())?;
            let cycles = words.next_if(|word| word.parse::<u64>().is_ok()).and_then(|word| word.parse().ok());
            let latency = cycles.map(|cycles| possible(Time(cycle.0.saturating_mul(cycles)))).transpose()?;
            match word {
                "node" => self.attach(other, router, Rating { latency, bandwidth: None })?,
                "router" => {
                    let ends = [router.min(other), router.max(other)];
                    let place = *named.entry(ends).or_insert(self.cables.len());
                    if place == self.cables.len() {
                        self.join(ends, Default::default())?;
                    }
                    self.cables[place].ratings[usize::from(router > other)].latency = latency;
                }
                _ => return Err(format!("`{word}` is neither `router` nor `node`")),
            }
        }
        Ok(())
    }

    fn join(&mut self, ends: [u32; 2], ratings: [Rating; 2]) -> Result<(), String> {
        if ends[0] == ends[1] {
            return Err(format!("router {} is joined to itself", ends[0]));
        }
        self.routers = self.routers.max(ends[0].max(ends[1]) + 1);
        self.cables.push(Cable { ends, ratings });
        Ok(())
    }

    fn attach(&mut self, endpoint: u32, router: u32, rating: Rating) -> Result<(), String> {
        self.routers = self.routers.max(router + 1);
        match self.endpoints.insert(endpoint, (router, rating)) {
            Some((other, _)) => Err(format!("endpoint {endpoint} already hangs on router {other}")),
            None => Ok(()),
        }
    }
}

/// Whether the first line is like `router1,router2`, where none of the others spells a router that way.
fn may_be_heading<N>(lines: &[(N, &str)]) -> bool {
    let [(_, first), others @ ..] = lines else { return false };
    ["r", "router"].into_iter().any(|word| {
        let is_spelt = |field: &str| field.trim().starts_with(word);
        first.trim_end_matches([',', ' ']).split(',').map(is_spelt).eq([true, true])
            && others.iter().all(|(_, line)| !line.split(',').any(is_spelt))
            && !others.is_empty()
    })
}

enum Named {
    Router(u32),
    Endpoint(u32),
}

/// Reads `3`, `r3`, `router 3`, `e7` or `endpoint 7`.
fn node(field: &str) -> Result<Named, String> {
    let digits = field.trim_start_matches(char::is_alphabetic);
    match &field[..field.len() - digits.len()] {
        "" | "r" | "router" => number(digits.trim()).map(Named::Router),
        "e" | "endpoint" => number(digits.trim()).map(Named::Endpoint),
        _ => Err(format!("`{field}` is neither a router nor an endpoint")),
    }
}

fn number(word: &str) -> Result<u32, String> {
    let number = word.parse().ok().filter(|&number| number < LpId::LIMIT);
    number.ok_or_else(|| format!("`{word}` is not a number from 0 to {}", LpId::LIMIT - 1))
}

fn possible(latency: Time) -> Result<Time, String> {
    if latency <= LONGEST_DELAY { Ok(latency) } else { Err(format!("a latency of {latency} is too long")) }
}
