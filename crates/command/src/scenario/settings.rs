//! A job as a flat list of keys and values, so that two can be compared.

use std::collections::{BTreeMap, BTreeSet};

use toml::Value;
use warpsim_runtime::Job;

/// Each value as TOML, under the key that `--set` would give it.
pub type Settings = BTreeMap<String, String>;

pub fn of(job: &Job) -> Settings {
    let mut settings = Settings::from([("model".to_owned(), format!("{:?}", job.model))]);
    for (name, value) in &job.scenario.parse::<toml::Table>().unwrap_or_default() {
        add(name.clone(), value, &mut settings);
    }
    settings
}

fn add(key: String, value: &Value, settings: &mut Settings) {
    match value {
        // An empty one can turn something on.
        Value::Table(table) if !table.is_empty() => {
            table.iter().for_each(|(name, inner)| add(format!("{key}.{name}"), inner, settings));
        }
        Value::Array(entries) if entries.iter().all(Value::is_table) => {
            (0..).zip(entries).for_each(|(at, entry)| add(format!("{key}.{at}"), entry, settings));
        }
        plain => _ = settings.insert(key, plain.to_string()),
    }
}

/// A line for each key and each file that is not the same in both jobs.
pub(crate) fn differences(old: &Job, new: &Job) -> Vec<String> {
    let (before, after) = (of(old), of(new));
    let keys = BTreeSet::from_iter(before.keys().chain(after.keys()));
    let changed_keys = keys.into_iter().filter(|&key| before.get(key) != after.get(key)).map(|key| {
        let [was, is] =
            [&before, &after].map(|settings| settings.get(key).map_or("not given", |value| value));
        format!("{key} was {was}, and is now {is}")
    });
    let is_changed = |name: &&String| new.files.get(*name).is_some_and(|text| *text != old.files[*name]);
    let changed_files =
        old.files.keys().filter(is_changed).map(|name| format!("the file {name} has changed"));
    changed_keys.chain(changed_files).collect()
}
