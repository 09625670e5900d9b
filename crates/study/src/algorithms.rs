//! Runs whose collectives took different algorithms differ in their workload, and not only in their network.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::Value;

/// The algorithms of each operation of each traffic entry.
fn algorithms(result: &Value) -> BTreeMap<(usize, &str), BTreeSet<&str>> {
    let mut all = BTreeMap::<_, BTreeSet<_>>::new();
    for (number, entry) in result["network"]["traffic"].as_array().into_iter().flatten().enumerate() {
        for collective in entry["collectives"].as_array().into_iter().flatten() {
            if let [Some(operation), Some(algorithm)] =
                ["operation", "algorithm"].map(|key| collective[key].as_str())
            {
                all.entry((number, operation)).or_default().insert(algorithm);
            }
        }
    }
    all
}

/// A warning for each operation in which two of the `runs` differ. Each is a label and a result.
pub(super) fn warnings<'a>(runs: impl Iterator<Item = (&'a str, &'a Value)>) -> Vec<String> {
    let (mut first, mut warnings) = (BTreeMap::new(), BTreeMap::new());
    for (label, result) in runs {
        for (key @ (number, operation), names) in algorithms(result) {
            let own = Vec::from_iter(names).join(" and ");
            let (first_label, other) = first.entry(key).or_insert((label, own.clone()));
            if *other != own {
                warnings.entry(key).or_insert(format!(
                    "warning (different_algorithms): The {operation} of traffic {number} ran as {other} at {first_label}, and as {own} at \
                     {label}. To compare the networks alone, set `traffic.{number}.algorithm`."
                ));
            }
        }
    }
    warnings.into_values().collect()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_an_operation_whose_algorithm_differs_is_named() {
        let run = |allreduce| {
            let collectives = [("allgather", "ring"), ("allreduce", allreduce)]
                .map(|(operation, algorithm)| json!({ "operation": operation, "algorithm": algorithm }));
            json!({ "network": { "traffic": [{}, { "collectives": collectives }] } })
        };
        let (ring, tree, older) =
            (run("ring"), run("double-tree"), json!({ "network": { "traffic": [{}, {}] } }));
        assert!(warnings([("a", &ring), ("b", &older), ("c", &ring)].into_iter()).is_empty());
        let [warning] = &warnings([("a", &ring), ("b", &tree), ("c", &tree)].into_iter())[..] else {
            panic!()
        };
        assert!(
            warning.contains("allreduce of traffic 1 ran as ring at a, and as double-tree at b"),
            "{warning}"
        );
    }
}
