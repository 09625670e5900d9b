//! Refuses a list where the schema has a table.
//!
//! `serde` would read it as the table's values in order: `endpoints = [1, 5]` as five, from the first.

use serde_json::Value;
use toml::Table;
use warpsim_model::Invalid;

use super::keys;

pub(super) fn refuse_lists_for_tables(table: &Table, schema: &Value, path: &str) -> Result<(), Invalid> {
    table
        .iter()
        .try_for_each(|(name, value)| check(value, &schema["properties"][name], &format!("{path}{name}")))
}

fn check(value: &toml::Value, key: &Value, path: &str) -> Result<(), Invalid> {
    match value {
        toml::Value::Table(table) => refuse_lists_for_tables(table, key, &format!("{path}.")),
        toml::Value::Array(_) if keys::is_table(key) => {
            let fix = match path.contains('.') {
                true => format!("write {}", keys::template(key)),
                false => format!("write [{path}]"),
            };
            Err(Invalid::new(path, "this is one table, not a list", fix))
        }
        toml::Value::Array(list) => {
            (0..).zip(list).try_for_each(|(at, item)| check(item, &key["items"], &format!("{path}.{at}")))
        }
        _ => Ok(()),
    }
}
