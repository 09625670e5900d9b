//! A scenario as a flat list, so that two can be compared line by line.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use toml::Value;

/// Every value under the key that `--set` would give it, and a checksum of each file that was read.
pub fn flatten(model: &str, scenario: &Value, files: &BTreeMap<String, String>) -> BTreeMap<String, String> {
    let mut settings = BTreeMap::from([("model".to_owned(), model.to_owned())]);
    add(scenario, "", &mut settings);
    for (name, text) in files {
        let mut hasher = DefaultHasher::new();
        text.hash(&mut hasher);
        let contents = format!("{} bytes, checksum {:08x}", text.len(), hasher.finish() as u32);
        settings.insert(format!("file {name}"), contents);
    }
    settings
}

fn add(value: &Value, key: &str, settings: &mut BTreeMap<String, String>) {
    let within = |part: &str| if key.is_empty() { part.to_owned() } else { format!("{key}.{part}") };
    match value {
        // An empty table can turn something on.
        Value::Table(table) if table.is_empty() && !key.is_empty() => {
            _ = settings.insert(key.to_owned(), "{}".into())
        }
        Value::Table(table) => table.iter().for_each(|(name, value)| add(value, &within(name), settings)),
        Value::Array(entries) if entries.iter().all(Value::is_table) => {
            (0..).zip(entries).for_each(|(place, entry)| add(entry, &within(&place.to_string()), settings))
        }
        Value::String(text) => _ = settings.insert(key.to_owned(), text.clone()),
        other => _ = settings.insert(key.to_owned(), other.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_table_is_a_setting() {
        let of = |text: &str| flatten("network", &Value::Table(text.parse().unwrap()), &BTreeMap::new());
        assert_ne!(of("router = { delay = 1, ecn = {} }"), of("router = { delay = 1 }"));
    }
}
