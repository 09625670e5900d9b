//! Reads htsim's `.topo`, which gives the tiers of a fat tree, and wires that as htsim does.
//!
//! Routers are numbered tier by tier from the leaves, and the ports that lead down come first.

use std::collections::BTreeMap;

use warpsim_model::LpId;

use super::builder::{Builder, Node, number};
use super::rating::Rating;
use crate::text_file::{self, Flaw, at};
use crate::topology::shape::Size;

const FORM: &str = "begin with `Nodes`, `Tiers` and `Podsize`, and give each `Tier` its `Radix_Down`, `Radix_Up`, \
                    `Downlink_speed_Gbps` and `Downlink_Latency_ns`";
const HEAD: [&str; 3] = ["nodes", "tiers", "podsize"];
/// The keys that are not of the wiring, and the scenario's keys that take their place.
const LEFT_OUT: [(&str, &str); 3] =
    [("switch_latency_ns", "router.delay"), ("queue_up", "router.buffer"), ("queue_down", "router.buffer")];

/// Whether a file's first line is such a file's.
pub fn begins(first: &str) -> bool {
    matches!(setting(first), Ok((key, value)) if HEAD.contains(&&*key) && value.parse::<u64>().is_ok())
}

fn setting(line: &str) -> Result<(String, &str), String> {
    match Vec::from_iter(line.split_whitespace().take(3))[..] {
        [key, value] => Ok((key.to_lowercase(), value)),
        _ => Err("a line has a key and its value".into()),
    }
}

/// The part of the file before its tiers, or one of them.
#[derive(Default)]
struct Section {
    line: u32,
    counts: BTreeMap<String, u64>,
    downlink: Rating,
}

impl Section {
    fn count(&self, key: &str) -> Result<u64, Flaw> {
        let count =
            self.counts.get(key).copied().or((key == "bundle").then_some(1)).filter(|&count| count > 0);
        count.ok_or_else(|| at(self.line, FORM)(format!("`{key}` is missing from here on, or is 0")))
    }

    /// How many times `part` goes into `whole`, which are as `what` says.
    fn share(&self, whole: u64, part: u64, what: &str) -> Result<u64, Flaw> {
        let problem =
            || at(self.line, "make the counts agree")(format!("{what} do not divide: {whole} by {part}"));
        whole.is_multiple_of(part).then_some(whole / part).ok_or_else(problem)
    }
}

pub fn parse(text: &str) -> Result<Builder, Flaw> {
    let (mut builder, mut sections) = (Builder::default(), vec![Section { line: 1, ..Section::default() }]);
    for (line, text) in text_file::lines(text) {
        let (key, value) = setting(text).map_err(at(line, FORM))?;
        let tier = sections.len() - 1;
        let section = &mut sections[tier];
        let read = match (&*key, LEFT_OUT.iter().find(|(known, _)| *known == key)) {
            ("tier", _) if value == tier.to_string() => {
                sections.push(Section { line, ..Section::default() });
                Ok(())
            }
            ("tier", _) => Err(format!("`Tier {tier}` should come next")),
            ("downlink_speed_gbps", _) => section.downlink.read_bandwidth(value, Some(1_000_000_000)),
            ("downlink_latency_ns", _) => section.downlink.read_latency(value, Some(1000)),
            (_, Some((_, ours))) => {
                if value != "0" {
                    builder.warn(
                        line,
                        format!("`{text}` is left out"),
                        &format!("`{ours}` holds in its place"),
                    );
                }
                Ok(())
            }
            // The radices already tell by how much a tier is oversubscribed.
            ("nodes" | "tiers" | "podsize" | "radix_up" | "radix_down" | "bundle" | "oversubscribed", _) => {
                number(value).map(|count| _ = section.counts.insert(key, count.into()))
            }
            _ => Err(format!("htsim has no `{key:.40}`")),
        };
        read.map_err(at(line, FORM))?;
    }
    wire(&sections[0], &sections[1..], &mut builder)?;
    Ok(builder)
}

fn wire(head: &Section, tiers: &[Section], builder: &mut Builder) -> Result<(), Flaw> {
    let (nodes, declared) = (head.count("nodes")?, head.count("tiers")?);
    if !(2..=3).contains(&declared) || (tiers.len() as u64) < declared {
        return Err(at(1, FORM)(format!(
            "the file declares {declared} tiers and has {}, of 2 or 3",
            tiers.len()
        )));
    }
    let per_leaf = tiers[0].count("radix_down")?;
    let pod = if declared == 2 { nodes } else { head.count("podsize")? };
    let pods = head.share(nodes, pod, "the nodes among the pods")?;
    let leaves_in_pod = tiers[0].share(pod, per_leaf, "a pod's nodes among its leaves")?;
    // The switches that each one of the tier below is linked to, given those that each of this tier is linked to.
    let parents = |tier: usize, children: u64| {
        let (bundle, radix) = (tiers[tier].count("bundle")?, tiers[tier].count("radix_down")?);
        if radix != children * bundle {
            let problem =
                format!("`Radix_Down` is {radix}, but {} links come up to each switch", children * bundle);
            return Err(at(tiers[tier].line, "correct it, or `Bundle`")(problem));
        }
        tiers[tier].share(tiers[tier - 1].count("radix_up")?, bundle, "the links from below into bundles")
    };
    let middles_in_pod = parents(1, leaves_in_pod)?;
    let tops_each = if declared == 3 { parents(2, pods)? } else { 0 };
    let (leaves, middles) = (pods * leaves_in_pod, pods * middles_in_pod);
    let links_up = |tier: usize, switches: u64| switches.saturating_mul(tiers[tier].counts["radix_up"]);
    if links_up(0, leaves).saturating_add(if tops_each > 0 { links_up(1, middles) } else { 0 })
        > LpId::LIMIT.into()
    {
        return Err(at(1, "make it smaller")(format!("the tree has over {} links", LpId::LIMIT)));
    }
    let radix = |(tier, section): (u64, &Section)| {
        let used = ["radix_down", "radix_up"].into_iter().take(if tier + 1 < declared { 2 } else { 1 });
        used.filter_map(|key| section.counts.get(key)).sum::<u64>()
    };
    let size = Size {
        routers: (leaves + middles + middles_in_pod * tops_each) as f64,
        endpoints: nodes as f64,
        most_ports: (0..declared).zip(tiers).map(radix).max().unwrap_or(0) as f64,
        most_endpoints: 0,
    };
    size.check("topology.file").map_err(|invalid| at(1, &invalid.fix)(invalid.problem))?;
    let router = |number: u64| Node::router(number as u32);
    let mut link = |tier: usize, ends: [Node; 2]| {
        let Section { line, downlink, .. } = tiers[tier];
        (0..tiers[tier].count("bundle")?)
            .try_for_each(|_| builder.link(ends, downlink, line).map_err(at(line, FORM)))
    };
    for node in 0..nodes {
        link(0, [router(node / per_leaf), Node::endpoint(node as u32)])?;
    }
    for leaf in 0..leaves {
        let first = leaves + leaf / leaves_in_pod * middles_in_pod;
        (first..first + middles_in_pod).try_for_each(|middle| link(1, [router(leaf), router(middle)]))?;
    }
    for middle in 0..middles {
        let mut tops =
            (0..tops_each).map(|top| leaves + middles + middle % middles_in_pod + top * middles_in_pod);
        tops.try_for_each(|top| link(2, [router(leaves + middle), router(top)]))?;
    }
    Ok(())
}
