//! A run's first partition, where its [expected flows](warpsim_model::FastPaths::expected_flows) fall into *islands*: sets of
//! units that talk mostly among themselves, as the leaves of one rail do.
//!
//! Nothing crosses between hosts that have whole islands, so they run long windows. Measurements would show an island only
//! once its traffic has begun, and each that had been cut until then would take another move.

use std::collections::BTreeSet;

use warpsim_catalog::Owners;
use warpsim_model::{LpId, Segment, Time};

use crate::units::{Units, lookaheads};

/// Islands are of no use if the busiest host would have this many times its share of them.
const MOST_UNEVEN: f64 = 1.5;

/// Deals the islands to hosts with these `capacities`, unless they are too few. Neighbours tend to be busy together, so
/// they go to different hosts. So do the stretches of other units between them, which have the spines. Each pod deals
/// those alike, so that a packet which goes up by one spine comes down by another of the same host.
pub(crate) fn deal(layout: &[Segment], flows: &[[LpId; 2]], capacities: &[usize]) -> Option<Owners> {
    let units = Units::new(layout, Time::ZERO);
    let (islands, weight_of) =
        (find(&units, flows), |it: &[usize]| it.iter().map(|&unit| units.weights[unit]).sum());
    let heaviest = islands.iter().map(|it| weight_of(it)).reduce(f64::max)?;
    let mut hosts = vec![None; units.len()];
    let unevenness = deal_in_turn(&islands, weight_of, capacities, &mut hosts);
    let mut stretches: Vec<Vec<usize>> = Vec::new();
    for unit in (0..units.len()).filter(|&unit| hosts[unit].is_none()) {
        match stretches.last_mut() {
            Some(last) if last[last.len() - 1] + 1 == unit && weight_of(last) < heaviest => last.push(unit),
            _ => stretches.push(vec![unit]),
        }
    }
    let pods = Units::new(layout, lookaheads(layout).first().copied().unwrap_or_default());
    let pod_of = |stretch: &[usize]| pods.ends.partition_point(|&end| end < units.ends[stretch[0]]);
    let by_pod = Vec::from_iter(stretches.chunk_by(|a, b| pod_of(a) == pod_of(b)));
    let are_pods_large = by_pod.len() * capacities.len() <= stretches.len();
    for part in if are_pods_large { by_pod } else { vec![&stretches[..]] } {
        deal_in_turn(part, |_| 1.0, capacities, &mut hosts);
    }
    let ends = units.ends.iter().copied().zip(hosts.into_iter().flatten());
    (islands.len() >= capacities.len() && unevenness <= MOST_UNEVEN)
        .then(|| Owners::new(capacities.len(), ends))
}

/// The connected parts of the graph of `flows`, in the order of their first units.
fn find(units: &Units, flows: &[[LpId; 2]]) -> Vec<Vec<usize>> {
    let edges = flows.iter().map(|flow| flow.map(|lp| units.of(lp)));
    let edges = BTreeSet::from_iter(edges.flat_map(|[a, b]| [(a, b), (b, a)]));
    let (mut left, mut islands) = (BTreeSet::from_iter(edges.iter().map(|&(unit, _)| unit)), Vec::new());
    while let Some(first) = left.pop_first() {
        let (mut island, mut visited) = (vec![first], 0);
        while let Some(&unit) = island.get(visited) {
            island.extend(edges.range((unit, 0)..(unit + 1, 0)).filter_map(|(_, other)| left.take(other)));
            visited += 1;
        }
        islands.push(island);
    }
    islands
}

/// Gives each group of units to the host that has least so far. Returns how many times its share the busiest one has.
fn deal_in_turn(
    groups: &[Vec<usize>],
    weight_of: impl Fn(&[usize]) -> f64,
    capacities: &[usize],
    hosts: &mut [Option<usize>],
) -> f64 {
    let mut loads = vec![0.0; capacities.len()];
    for group in groups {
        let weight = weight_of(group);
        let burden = |host: usize| (loads[host] + weight) / capacities[host] as f64;
        let host = (0..loads.len()).min_by(|&a, &b| burden(a).total_cmp(&burden(b))).unwrap_or(0);
        loads[host] += weight;
        group.iter().for_each(|&unit| hosts[unit] = Some(host));
    }
    let busiest =
        loads.iter().zip(capacities).map(|(load, &capacity)| load / capacity as f64).fold(0.0, f64::max);
    busiest * capacities.iter().sum::<usize>() as f64 / loads.iter().sum::<f64>()
}
