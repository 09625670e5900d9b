//! How the routers' outputs were used: as maps, as a spread, and the worst by name.

use std::collections::BTreeSet;

use serde::Serialize;

use super::figures::{ranking, rounded};
use super::floor_plan::FloorPlan;
use super::heat_map::{HeatMap, Layout, Link};
use crate::Unreadable;
use crate::table::Table;

const KINDS: [&str; 3] = ["endpoint", "local", "global"];
/// The points of a spread.
const POINTS: usize = 200;

pub fn read(links: &Table, outages: &Table) -> Result<Vec<Link>, Unreadable> {
    let outages = outages.numbers(["router", "port"])?;
    let failed: BTreeSet<_> = outages.iter().map(|port| port.map(|number| number as usize)).collect();
    let rows = links.numbers(["router", "port", "to", "utilisation", "stalls", "peak_queue_bytes"])?;
    if rows.iter().flat_map(|row| &row[..3]).any(|&number| number > u32::MAX.into()) {
        return Err(links.damaged());
    }
    let link = |(kind, [router, port, to, utilisation, stalls, peak_queue_bytes]): (usize, [f64; 6])| {
        let [router, port, to] = [router, port, to].map(|number| number as usize);
        let (kind, failed) = (KINDS[kind], failed.contains(&[router, port]));
        Link { router, port, kind, to, utilisation, stalls, peak_queue_bytes, failed }
    };
    Ok(links.labels("kind", &KINDS)?.into_iter().zip(rows).map(link).collect())
}

#[derive(Serialize)]
pub struct Charts {
    maps: Vec<HeatMap>,
    spreads: Vec<Spread>,
    by_queue: Vec<Link>,
    by_stalls: Vec<Link>,
    by_utilisation: Vec<Link>,
}

/// The utilisation of all links of one kind, from the idlest to the busiest, at equal steps.
#[derive(Serialize)]
struct Spread {
    kind: &'static str,
    links: usize,
    utilisation: Vec<f64>,
}

impl Charts {
    /// No map has more than this many `cells`.
    pub fn new(links: &[Link], topology: Option<&toml::Value>, cells: usize) -> Self {
        // A file's numbers may have gaps, which are not drawn.
        let numbers = Vec::from_iter(BTreeSet::from_iter(links.iter().map(|link| link.router)));
        let place = |router| numbers.partition_point(|&number| number < router);
        let tiled = numbers.last().is_some_and(|&last| last >= numbers.len());
        let (edge, fabric): (Vec<_>, Vec<_>) = links.iter().partition(|link| link.kind == "endpoint");
        let leaves = BTreeSet::from_iter(edge.iter().map(|link| link.router));
        let plan = topology
            .and_then(|topology| topology.get("file"))
            .and_then(|_| FloorPlan::of_file(&Vec::from_iter(numbers.iter().map(|it| leaves.contains(it)))))
            .unwrap_or_else(|| FloorPlan::new(topology, numbers.len().max(1)));
        let (unit, size) = plan.unit();
        let (from, to) = (format!("from {unit}"), format!("to {unit}"));
        let (floor, ports) = (plan.layout(), Layout { tiled, ..Layout::plain("router", "port") });
        let all: Vec<_> = links.iter().collect();
        let maps = [
            HeatMap::new("fabric", &fabric, floor.clone(), cells, |link| plan.place(place(link.router))),
            HeatMap::new("edge", &edge, floor, cells, |link| plan.place(place(link.router))),
            HeatMap::new("ports", &all, ports, cells, |link| [place(link.router), link.port]),
            HeatMap::new(
                "pairs",
                &fabric,
                Layout { tiled, ..Layout::plain(&to, &from) },
                cells / 2,
                |link| [place(link.to) / size, place(link.router) / size],
            ),
        ];
        Self {
            maps: maps.into_iter().flatten().collect(),
            spreads: KINDS.into_iter().filter_map(|kind| spread(links, kind)).collect(),
            by_queue: ranking(links, |link| link.peak_queue_bytes),
            by_stalls: ranking(links, |link| link.stalls),
            by_utilisation: ranking(links, |link| link.utilisation),
        }
    }

    /// The endpoints that its rankings name.
    pub fn endpoints(&self) -> impl Iterator<Item = usize> {
        let ranked = self.by_queue.iter().chain(&self.by_stalls).chain(&self.by_utilisation);
        ranked.filter(|link| link.kind == "endpoint").map(|link| link.to)
    }
}

fn spread(links: &[Link], kind: &'static str) -> Option<Spread> {
    let mut all: Vec<_> =
        links.iter().filter(|link| link.kind == kind).map(|link| link.utilisation).collect();
    all.sort_by(f64::total_cmp);
    let last = all.len().checked_sub(1)?;
    let steps = last.clamp(1, POINTS);
    let utilisation = (0..=steps).map(|step| rounded(all[step * last / steps])).collect();
    Some(Spread { kind, links: all.len(), utilisation })
}
