//! `summary.csv`: a row for each point of a sweep, with the mean over its seeds and a 95% confidence interval.

use std::collections::{BTreeSet, HashMap};

use serde_json::{Map, Value, json};

use super::plan::SEED;
use super::status::{DONE, ESTIMATED, UNMET};

pub(super) type Row = Map<String, Value>;

/// Follows a column's name, for half the width of its mean's interval.
pub(super) const INTERVAL: &str = ".ci95";

/// Pools the rows that differ only in their seed. Runs that did not complete are counted, and not averaged, and a
/// figure that a run did not measure is left out of its mean. A point has the warnings of all its runs.
pub(super) fn summarise(rows: &[Row], varied: &[String]) -> Vec<Row> {
    let keys = Vec::from_iter(varied.iter().filter(|&key| key != SEED));
    let (mut places, mut points) = (HashMap::new(), Vec::<Vec<&Row>>::new());
    for row in rows {
        let place = *places.entry(Vec::from_iter(keys.iter().map(|&key| &row[key]))).or_insert(points.len());
        points.resize_with(points.len().max(place + 1), Vec::new);
        points[place].push(row);
    }
    let pool = |runs: &Vec<&Row>| {
        let done =
            Vec::from_iter(runs.iter().filter(|run| run["status"] == DONE || run["status"] == ESTIMATED));
        let mut pooled = Row::from_iter(keys.iter().map(|&key| (key.clone(), runs[0][key].clone())));
        pooled.extend([("seeds".into(), json!(runs.len())), (DONE.into(), json!(done.len()))]);
        for name in
            ["warnings", UNMET].into_iter().filter(|&name| runs.iter().any(|run| run.contains_key(name)))
        {
            let words = runs.iter().filter_map(|run| run.get(name)?.as_str()).flat_map(str::split_whitespace);
            pooled.insert(name.into(), json!(Vec::from_iter(BTreeSet::from_iter(words)).join(" ")));
        }
        for name in done.iter().take(1).flat_map(|run| run.keys()).filter(|name| !varied.contains(name)) {
            let samples = Vec::from_iter(done.iter().filter_map(|run| run.get(name)?.as_f64()));
            if let Some((mean, interval)) = estimate(&samples) {
                pooled.extend([(name.clone(), json!(mean)), (format!("{name}{INTERVAL}"), json!(interval))]);
            }
        }
        pooled
    };
    points.iter().map(pool).collect()
}

/// The mean, and from two samples on, half the width of its 95% interval.
fn estimate(samples: &[f64]) -> Option<(f64, Option<f64>)> {
    let (first, count) = (samples.first()?, samples.len() as f64);
    // This way the mean of equal samples is exact.
    let mean = first + samples.iter().map(|sample| sample - first).sum::<f64>() / count;
    let variance = samples.iter().map(|sample| (sample - mean).powi(2)).sum::<f64>() / (count - 1.0);
    Some((mean, (samples.len() > 1).then(|| student(samples.len() - 1) * (variance / count).sqrt())))
}

/// The 97.5th percentile of Student's t, to three decimals: from a table, and then by Fisher's series.
fn student(freedom: usize) -> f64 {
    let series =
        [1.5895, 2.5558, 2.8225, 2.3723, 1.96].iter().fold(0.0, |sum, term| sum / freedom as f64 + term);
    [12.706, 4.303, 3.182, 2.776].get(freedom - 1).copied().unwrap_or(series)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn students_percentile_is_that_of_the_tables() {
        for (freedom, percentile) in [(1, 12.706), (5, 2.571), (9, 2.262), (30, 2.042), (1000, 1.962)] {
            assert!((student(freedom) - percentile).abs() < 0.001, "{freedom}");
        }
    }
}
