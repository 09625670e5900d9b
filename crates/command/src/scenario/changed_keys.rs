//! The keys in which two scenarios differ.

use std::collections::BTreeSet;

use toml::Value;
use warpsim_runtime::Job;

/// The keys whose values differ, as `--set` spells them. A table that only one has is given by the keys in it, or else by its
/// own, since even an empty one may turn something on.
pub(crate) fn changed_keys(old: &Job, new: &Job) -> Vec<String> {
    let [old, new] = [old, new].map(|job| job.scenario.parse().ok().map(Value::Table));
    let mut keys = Vec::new();
    compare("", [old.as_ref(), new.as_ref()], &mut keys);
    keys
}

fn compare(key: &str, values @ [old, new]: [Option<&Value>; 2], changed: &mut Vec<String>) {
    if old == new {
        return;
    }
    let (before, names) = (changed.len(), values.map(|value| value.map_or(Some(Vec::new()), names_in)));
    if let [Some(old_names), Some(new_names)] = names {
        for name in BTreeSet::from_iter(old_names.into_iter().chain(new_names)) {
            let inner =
                values.map(|value| value?.get(&name).or_else(|| value?.get(name.parse::<usize>().ok()?)));
            compare(format!("{key}.{name}").trim_start_matches('.'), inner, changed);
        }
    }
    if changed.len() == before {
        changed.push(key.to_owned());
    }
}

/// The names in a table, or the positions in a list of tables.
fn names_in(value: &Value) -> Option<Vec<String>> {
    match value {
        Value::Table(table) => Some(table.keys().cloned().collect()),
        Value::Array(list) if list.iter().all(Value::is_table) => {
            Some((0..list.len()).map(|at| at.to_string()).collect())
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn between(old: &str, new: &str) -> Vec<String> {
        let job = |scenario: &str| Job {
            warnings: Vec::new(),
            model: String::new(),
            version: 0,
            scenario: scenario.into(),
            files: Default::default(),
            large_files: Default::default(),
            compiled: Default::default(),
        };
        changed_keys(&job(old), &job(new))
    }

    #[test]
    fn an_added_entry_is_given_by_its_keys_and_an_empty_table_by_its_name() {
        assert_eq!(
            between("faults = []", "faults = [{ at = 1, routers = [1, 2] }]"),
            ["faults.0.at", "faults.0.routers"]
        );
        assert_eq!(between("router = { delay = 1 }", "router = { delay = 1, ecn = {} }"), ["router.ecn"]);
        assert_eq!(between("output.measure = 'steady'", "output.measure.to = 1"), ["output.measure"]);
    }
}
