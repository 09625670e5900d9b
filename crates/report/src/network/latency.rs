//! Latency histograms, as a body and a tail.

use std::collections::BTreeMap;

use serde::Serialize;

use super::figures::rounded;
use crate::Unreadable;
use crate::table::Table;

/// The most bars in a body, and the narrowest: several of the table's bins, or they would show through.
const BARS: f64 = 64.0;
const LEAST_OCTAVES: f64 = 1.0 / 16.0;
/// The points of a tail, for each factor of ten in rarity.
const POINTS_A_DECADE: f64 = 12.0;
/// The most traffic entries that get a curve of their own.
const ENTRIES: usize = 6;

/// Latencies in picoseconds, and how many had each.
type Bins = BTreeMap<u64, f64>;

#[derive(Serialize)]
pub struct Distribution {
    of: &'static str,
    /// The traffic entry, or none for all of them.
    traffic: Option<usize>,
    /// The middle of each bar, and its share. The bars are equally wide on a logarithmic axis.
    body: Vec<[f64; 2]>,
    /// Pairs of a number `n`, and the latency that one in `n` exceeds.
    tail: Vec<[f64; 2]>,
}

/// Packets, messages, and the first few entries' messages if there are several entries.
pub fn read(table: &Table) -> Result<Vec<Distribution>, Unreadable> {
    const OF: [&str; 2] = ["packet", "message"];
    let (mut totals, mut entries) = ([Bins::new(), Bins::new()], BTreeMap::<usize, Bins>::new());
    let rows = table.numbers(["traffic", "latency_ps", "count"])?;
    for (of, [entry, latency, count]) in table.labels("of", &OF)?.into_iter().zip(rows) {
        *totals[of].entry(latency as u64).or_default() += count;
        if !entry.is_nan() {
            *entries.entry(entry as usize).or_default().entry(latency as u64).or_default() += count;
        }
    }
    let shown = if entries.len() > 1 { ENTRIES } else { 0 };
    let parts = entries.iter().take(shown).map(|(&entry, bins)| ("message", Some(entry), bins));
    let all = OF.into_iter().zip(&totals).map(|(of, bins)| (of, None, bins)).chain(parts);
    let latencies = || totals.iter().flat_map(Bins::keys).map(|&latency| octave(latency));
    let span = latencies().fold(0.0, f64::max) - latencies().fold(f64::MAX, f64::min);
    let bar = (span / BARS).max(LEAST_OCTAVES);
    Ok(all
        .filter(|(.., bins)| !bins.is_empty())
        .map(|(of, traffic, bins)| Distribution { of, traffic, body: body(bins, bar), tail: tail(bins) })
        .collect())
}

fn octave(latency: u64) -> f64 {
    (latency.max(1) as f64).log2()
}

/// With an empty bar at each end, so that a line through them comes down to zero.
fn body(bins: &Bins, width: f64) -> Vec<[f64; 2]> {
    let total: f64 = bins.values().sum();
    let mut bars = BTreeMap::<i32, f64>::new();
    for (&latency, count) in bins {
        *bars.entry((octave(latency) / width) as i32).or_default() += count / total;
    }
    let (first, last) = (bars.keys().next().unwrap_or(&0), bars.keys().last().unwrap_or(&0));
    let point = |bar| [((f64::from(bar) + 0.5) * width).exp2(), *bars.get(&bar).unwrap_or(&0.0)].map(rounded);
    (first - 1..=last + 1).map(point).collect()
}

/// From the median to the greatest latency, which is one in all of them.
fn tail(bins: &Bins) -> Vec<[f64; 2]> {
    let total: f64 = bins.values().sum();
    let steps = (0..).map(|step| 10f64.powf(f64::from(step) / POINTS_A_DECADE));
    let rarities = [2.0].into_iter().chain(steps.skip_while(|&rarity| rarity <= 2.0));
    let point = |rarity: f64| {
        let rank = if rarity < total { total - total / rarity } else { total };
        let mut seen = 0.0;
        let reached = bins.iter().find(|&(_, count)| {
            seen += count;
            seen >= rank
        });
        [rounded(rarity), reached.map_or(f64::NAN, |(&latency, _)| latency as f64)]
    };
    rarities.take_while(|&rarity| rarity < total).chain([total]).map(point).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tail_passes_through_the_percentiles_and_ends_at_the_single_worst() {
        let tail = tail(&(1..=1000).map(|latency| (latency, 1.0)).chain([(9999, 1.0)]).collect());
        assert_eq!(tail[0], [2.0, 501.0]);
        assert!(tail.contains(&[100.0, 991.0]));
        assert_eq!(tail.last(), Some(&[1001.0, 9999.0]));
    }
}
