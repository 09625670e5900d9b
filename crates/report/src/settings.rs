//! A scenario as a flat list, so that two can be compared line by line.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use serde::Serializer;
use toml::Value;

pub type Settings = BTreeMap<String, Value>;

/// Every value under the key that `--set` would give it, and a checksum of each file that was read.
pub fn flatten(model: &str, scenario: &Value, files: &BTreeMap<String, String>) -> Settings {
    let mut settings = BTreeMap::from([("model".to_owned(), model.into())]);
    add(scenario, "", &mut settings);
    for (name, text) in files {
        let mut hasher = DefaultHasher::new();
        text.hash(&mut hasher);
        let contents = format!("{} bytes, checksum {:08x}", text.len(), hasher.finish() as u32);
        settings.insert(format!("file {name}"), contents.into());
    }
    settings
}

fn add(value: &Value, key: &str, settings: &mut Settings) {
    let within = |part: &str| if key.is_empty() { part.to_owned() } else { format!("{key}.{part}") };
    match value {
        // An empty table can turn something on, and an empty list can turn something off.
        Value::Table(table) if !table.is_empty() || key.is_empty() => {
            table.iter().for_each(|(name, value)| add(value, &within(name), settings))
        }
        Value::Array(entries) if !entries.is_empty() && entries.iter().all(Value::is_table) => {
            (0..).zip(entries).for_each(|(place, entry)| add(entry, &within(&place.to_string()), settings))
        }
        other => _ = settings.insert(key.to_owned(), other.clone()),
    }
}

/// As a person would write it on a command line.
fn text(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), str::to_owned)
}

pub fn as_text<S: Serializer>(settings: &Settings, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_map(settings.iter().map(|(key, value)| (key, text(value))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_table_or_list_is_a_setting() {
        let of = |text: &str| flatten("network", &Value::Table(text.parse().unwrap()), &BTreeMap::new());
        assert_ne!(of("router = { delay = 1, ecn = {} }"), of("router = { delay = 1 }"));
        assert_ne!(of("job = { layers = 1, overlap = [] }"), of("job = { layers = 1 }"));
    }
}
