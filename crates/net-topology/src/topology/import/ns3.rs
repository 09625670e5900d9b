//! Reads the topology of ns-3's RDMA simulators: counts, the numbers of the switches, and then a link a line.
//!
//! HPCC's counts are `nodes switches links`. SimAI's are `nodes gpus_per_server nvswitches switches links gpu_type`,
//! and its NVSwitches come first among the switches. They become the servers' scale-up switches.

use std::collections::{BTreeMap, BTreeSet};

use warpsim_model::{Bandwidth, Time};

use super::builder::{Builder, Node, number};
use super::rating::Rating;
use crate::scenario::server_keys::{ScaleUpKeys, ServerKeys};
use crate::text_file::{self, Flaw, at};

const HEAD: &str =
    "begin with the counts of nodes, switches and links, and list the switches' numbers on the next line";
const LINK: &str = "write a link a line, as in `0 4 100Gbps 1us 0`";
const SERVERS: &str =
    "link each GPU alike to the NVSwitches of its server, and number the GPUs server by server";

#[derive(Default)]
struct Counts {
    nodes: u32,
    per_server: u32,
    nvswitches: u32,
    switches: u32,
    links: u32,
}

/// Whether a file and its `first` line are such a file's. Three numbers alone might be a link and its weight.
pub fn begins(first: &str, text: &str) -> bool {
    let is_link = |line: &str| {
        let mut words = line.split_whitespace().skip(2);
        words.next().is_some_and(|rate| {
            rate.parse::<Bandwidth>().is_ok()
                || rate.parse::<f64>().is_ok()
                    && words.next().is_some_and(|delay| delay.parse::<Time>().is_ok())
        })
    };
    counts(first).is_ok() && text.lines().any(is_link)
}

fn counts(line: &str) -> Result<Counts, String> {
    let numbers = line.split_whitespace().take(5).map(number).collect::<Result<Vec<_>, _>>()?;
    match numbers[..] {
        [nodes, switches, links] => Ok(Counts { nodes, switches, links, ..Counts::default() }),
        [nodes, per_server, nvswitches, switches, links] => {
            Ok(Counts { nodes, per_server, nvswitches, switches, links })
        }
        _ => Err(format!("it has {} counts, where HPCC has three and SimAI five", numbers.len())),
    }
}

pub fn parse(text: &str) -> Result<Builder, Flaw> {
    let mut lines = text_file::lines(text);
    let (head, first) = lines.next().unwrap_or((1, ""));
    let counts = counts(first).map_err(at(head, HEAD))?;
    let node = |word| match number(word)? {
        node if node < counts.nodes => Ok(node),
        node => Err(format!("there is no node {node}, since the file declares {}", counts.nodes)),
    };
    let (mut listed, declared) = (Vec::new(), (counts.nvswitches + counts.switches) as usize);
    while listed.len() < declared
        && let Some((line, text)) = lines.next()
    {
        listed.extend(
            text.split_whitespace().map(node).collect::<Result<Vec<_>, _>>().map_err(at(line, HEAD))?,
        );
    }
    if listed.len() != declared {
        return Err(at(head, HEAD)(format!(
            "the file declares {declared} switches but lists {}",
            listed.len()
        )));
    }
    let (nvswitches, switches) = listed.split_at(counts.nvswitches as usize);
    let [nvswitches, switches] = [nvswitches, switches].map(|list| BTreeSet::from_iter(list.iter().copied()));
    let (mut builder, mut nvlinks, mut found) = (Builder::default(), Vec::new(), 0);
    // ns-3 reads as many links as are declared, and files have notes after them.
    for (line, text) in lines.by_ref().take(counts.links as usize) {
        let mut read = || {
            let [a, b, bandwidth, latency, ref rest @ ..] = Vec::from_iter(text.split_whitespace())[..]
            else {
                return Err("a link has two nodes, a rate and a delay".to_owned());
            };
            let (ends, mut rating) = ([node(a)?, node(b)?], Rating::default());
            rating.read_bandwidth(bandwidth, Some(1))?;
            rating.read_latency(latency, None)?;
            if rest.iter().any(|word| word.parse() != Ok(0.0)) {
                let fix = "`links.loss` gives all links one, and [[faults]] takes links down";
                builder.warn(line, "the error rates of single links are left out".into(), fix);
            }
            if let Some(nvswitch) = ends.iter().position(|end| nvswitches.contains(end)) {
                nvlinks.push(NvLink { line, gpu: ends[1 - nvswitch], nvswitch: ends[nvswitch], rating });
                return Ok(());
            }
            let kind = |end| if switches.contains(&end) { Node::router(end) } else { Node::endpoint(end) };
            builder.link(ends.map(kind), rating, line)
        };
        read().map_err(at(line, LINK))?;
        found += 1;
    }
    if found < counts.links {
        let problem = format!("the file declares {} links but has {found}", counts.links);
        return Err(at(head, "add the lines that are missing, or correct the count")(problem));
    }
    if let Some((line, _)) = lines.next().filter(|(_, text)| text.starts_with(|c: char| c.is_ascii_digit())) {
        let problem = format!("as in ns-3, all after the {found} links that the file declares is left out");
        builder.warn(line, problem, "correct the count, if these links exist");
    }
    for host in (0..counts.nodes).filter(|node| !switches.contains(node) && !nvswitches.contains(node)) {
        builder.declare(Node::endpoint(host), head);
    }
    builder.wiring.servers = servers(&nvlinks, counts.per_server, &builder)?;
    Ok(builder)
}

struct NvLink {
    line: u32,
    gpu: u32,
    nvswitch: u32,
    rating: Rating,
}

/// A GPU's port has the bandwidth of all its NVLinks, and a message crosses two of them.
fn servers(links: &[NvLink], size: u32, builder: &Builder) -> Result<ServerKeys, Flaw> {
    let Some(first) = links.first() else { return Ok(ServerKeys::default()) };
    let gpus = Vec::from_iter(builder.wiring.endpoints.keys().copied());
    let (mut server_of, mut ports) = (BTreeMap::new(), vec![(Bandwidth(0), Time::ZERO); gpus.len()]);
    for &NvLink { line, gpu, nvswitch, rating } in links {
        let fits = |position: &usize| {
            let server = position / size.max(1) as usize;
            *server_of.entry(nvswitch).or_insert(server) == server
        };
        let Some(position) = gpus.binary_search(&gpu).ok().filter(fits) else {
            return Err(at(line, SERVERS)(format!(
                "this NVLink does not fit servers of {size} GPUs, each with a NIC"
            )));
        };
        let (bandwidth, latency) = &mut ports[position];
        *bandwidth = rating.bandwidth.map_or(*bandwidth, |own| bandwidth.saturating_add(own));
        *latency = rating.latency.map_or(*latency, |own| own.max(*latency));
    }
    let (bandwidth, latency) = ports[0];
    if let Some((gpu, (own, delay))) = gpus.iter().zip(&ports).find(|(_, port)| **port != ports[0]) {
        return Err(at(first.line, SERVERS)(format!(
            "GPU {gpu} has NVLinks of {own} in all and {delay}, and GPU {} of {bandwidth} and {latency}",
            gpus[0]
        )));
    }
    let scale_up = Some(ScaleUpKeys {
        bandwidth: Some(bandwidth),
        latency: Some(latency * 2),
        ..ScaleUpKeys::default()
    });
    Ok(ServerKeys { endpoints: Some(size.into()), scale_up, ..ServerKeys::default() })
}
