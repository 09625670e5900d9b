//! Partitioning by a run's [history](History): so that each phase is even, and few events cross between hosts.
//!
//! Units are the nodes of a graph, and their traffic gives its edges. The method is the usual one of several levels.
//! Nodes that talk most are [joined](coarsening) again and again, while they would fit on one host in every phase. What
//! is left, such as a rail of a fabric, is [given](assignment) to the hosts. Then the nodes are taken apart again, level
//! by level, and each moves to another host wherever that lowers the cost.
//!
//! All costs are shares of the time that the run's events take.

mod assignment;
mod coarsening;
mod levels;

pub(crate) use levels::divide;
use warpsim_model::LpId;

use crate::history::History;
use crate::units::Units;

/// An event that crosses between hosts costs as much again as this many that do not.
pub(crate) const CROSSING: f64 = 1.0;
/// LPs that have been quiet may not stay so, and busy ones tend to be neighbours. So each of this many regions of the
/// model counts as a phase, by the model's own weights. Together they count for `PRIOR` of what has been measured.
const REGIONS: usize = 8;
const PRIOR: f64 = 0.1;
/// What it costs if no unit is on the host of its neighbour, since each range of LPs needs a block of its own.
const SCATTERING: f64 = 0.02;
/// What it costs to part the ends of all flows that the model expects, though they may not have begun.
const EXPECTED: f64 = 0.25;

struct Graph {
    /// Each node's share of each phase in which it has any, by ascending phase.
    shares: Vec<Vec<(u32, f32)>>,
    /// Each node's neighbours, ascending, with the cost of parting it from them.
    edges: Vec<Vec<(u32, f32)>>,
}

/// What a graph is partitioned for.
struct Aim {
    /// How much each phase counts.
    phases: Vec<f64>,
    /// Each host's fair share of a phase.
    hosts: Vec<f64>,
}

impl Graph {
    /// The graph, and how much each of its phases counts.
    fn new(history: &History, expected: &[[LpId; 2]], units: &Units) -> (Self, Vec<f64>) {
        let last_lps = history.units.ends.iter().map(|end| LpId(end.saturating_sub(1)));
        let node_of = Vec::from_iter(last_lps.map(|lp| units.of(lp)));
        let mut graph = Self { shares: vec![Vec::new(); units.len()], edges: vec![Vec::new(); units.len()] };
        let (events, mut phases) = (history.events(), Vec::new());
        let small = (0..units.len()).map(|node| units.lps(node) / 2).fold(1, u32::max);
        for phase in &history.phases {
            let shares = phase.busy_units().map(|(unit, share)| (node_of[unit], share));
            graph.add_phase(shares.clone(), phase.events / events, &mut phases);
            // The events of a small unit, such as a spine, may cost half as much as those of a leaf with its endpoints. If
            // every host has the same mixture, that does not matter.
            graph.add_phase(
                shares.filter(|&(node, _)| units.lps(node) <= small),
                phase.events / events,
                &mut phases,
            );
        }
        let (region_weight, mut before) = (units.weights.iter().sum::<f64>() / REGIONS as f64, 0.0);
        for (shares, weight) in graph.shares.iter_mut().zip(&units.weights) {
            let region = (((before + weight / 2.0) / region_weight) as usize).min(REGIONS - 1);
            shares.push(((phases.len() + region) as u32, (weight / region_weight) as f32));
            before += weight;
        }
        phases.extend([PRIOR / REGIONS as f64; REGIONS]);
        let each = CROSSING / events;
        let flows = history
            .flows
            .iter()
            .map(|(pair, events)| (pair.map(|unit| node_of[unit as usize]), events * each));
        let seams = (1..units.len()).map(|node| ([node - 1, node], SCATTERING / units.len() as f64));
        let ties = expected.iter().map(|flow| flow.map(|lp| units.of(lp)));
        let ties = ties.map(|ends| (ends, EXPECTED / expected.len() as f64));
        for ([a, b], cost) in flows.chain(seams).chain(ties).filter(|([a, b], _)| a != b) {
            graph.edges[a].push((b as u32, cost as f32));
            graph.edges[b].push((a as u32, cost as f32));
        }
        let [shares, edges] =
            [graph.shares, graph.edges].map(|lists| lists.into_iter().map(added_up).collect());
        (Self { shares, edges }, phases)
    }

    /// Adds to the `phases` one that has these nodes' `shares` of a phase with this `weight`.
    fn add_phase(
        &mut self,
        shares: impl Iterator<Item = (usize, f32)> + Clone,
        weight: f64,
        phases: &mut Vec<f64>,
    ) {
        let total: f32 = shares.clone().map(|(_, share)| share).sum();
        shares.for_each(|(node, share)| self.shares[node].push((phases.len() as u32, share / total)));
        phases.push(weight * f64::from(total));
    }

    fn len(&self) -> usize {
        self.shares.len()
    }
}

/// Sorts a list, and adds up the entries that have the same number.
fn added_up(mut list: Vec<(u32, f32)>) -> Vec<(u32, f32)> {
    list.sort_by_key(|&(number, _)| number);
    list.chunk_by(|a, b| a.0 == b.0).map(|same| (same[0].0, same.iter().map(|entry| entry.1).sum())).collect()
}
