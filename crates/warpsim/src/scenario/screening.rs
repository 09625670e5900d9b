//! What is done to a scenario, by the models' schemas, before its own model reads it.

use serde_json::Value;
use toml::Table;
use warpsim_model::Invalid;

use super::keys;

/// Removes the keys that only the `other` model has, and returns their paths.
pub(super) fn remove_foreign(table: &mut Table, own: &Value, other: &Value) -> Vec<String> {
    let mut removed = Vec::new();
    table.retain(|name, value| {
        let (ours, theirs) = (&own["properties"][name], &other["properties"][name]);
        if let Some(inner) = value.as_table_mut() {
            removed.extend(remove_foreign(inner, ours, theirs).iter().map(|rest| format!("{name}.{rest}")));
        }
        let is_foreign = keys::is_table(own) && ours.is_null() && is_known(value, theirs);
        removed.extend(is_foreign.then(|| name.to_owned()));
        !is_foreign
    });
    removed
}

/// Whether the schema has this key, and every key within it.
fn is_known(value: &toml::Value, key: &Value) -> bool {
    let is_whole = match value {
        toml::Value::Table(table) if keys::is_table(key) => {
            table.iter().all(|(name, inner)| is_known(inner, &key["properties"][name]))
        }
        toml::Value::Array(list) => list.iter().all(|item| is_known(item, keys::item(key))),
        _ => true,
    };
    !key.is_null() && is_whole
}

/// `serde` would read a list as a table's values in order: `endpoints = [1, 5]` as five, from the first.
pub(super) fn refuse_lists_for_tables(table: &Table, schema: &Value, path: &str) -> Result<(), Invalid> {
    table
        .iter()
        .try_for_each(|(name, value)| screen(value, &schema["properties"][name], &format!("{path}{name}")))
}

fn screen(value: &toml::Value, key: &Value, path: &str) -> Result<(), Invalid> {
    match value {
        toml::Value::Table(table) => refuse_lists_for_tables(table, key, &format!("{path}.")),
        toml::Value::Array(_) if keys::is_table(key) => {
            let fix = match path.contains('.') {
                true => format!("write {}", keys::sketch(key)),
                false => format!("write [{path}]"),
            };
            Err(Invalid::new(path, "this is one table, not a list", fix))
        }
        toml::Value::Array(list) => {
            (0..).zip(list).try_for_each(|(at, item)| screen(item, &key["items"], &format!("{path}.{at}")))
        }
        _ => Ok(()),
    }
}
