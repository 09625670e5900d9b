//! Keys that are known but do not apply, such as the `load` of an allreduce.
//!
//! A model's schema says which kinds each key is for, and the others are removed before the model sees
//! them. What only the model can know, such as that a mesh has no global links, it reports through
//! [`warpsim_model::Inputs::ignore`].

use serde_json::Value;
use toml::Table;
use warpsim_model::Invalid;

use super::keys;

/// A key that has no effect on its scenario.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IgnoredKey {
    /// As `--set` spells it.
    pub key: String,
    /// Why it does not apply, as a clause that can follow "because".
    pub reason: String,
}

impl IgnoredKey {
    /// Whether `key` is this one, or a part of it.
    pub fn covers(&self, key: &str) -> bool {
        is_within(key, &self.key)
    }

    pub fn warning(&self) -> Invalid {
        Invalid::new(&self.key, format!("this is ignored, because {}", self.reason), "you can leave it out")
    }

    /// The error for someone who asked for this key to be changed.
    pub fn error(&self) -> Invalid {
        let problem = format!("setting this would have no effect, because {}", self.reason);
        Invalid::new(&self.key, problem, "leave it out, or add --lenient to get only a warning")
    }
}

/// Whether the key `inner` is `outer`, or a part of it.
pub(super) fn is_within(inner: &str, outer: &str) -> bool {
    inner.strip_prefix(outer).is_some_and(|rest| rest.is_empty() || rest.starts_with('.'))
}

/// A table's `kind`, as the descriptions of keys write it.
fn kind_of(table: &Table, schema: &Value) -> Option<String> {
    let given = table.get("kind").and_then(toml::Value::as_str);
    given.or(schema["properties"]["kind"]["default"].as_str()).map(|kind| format!("`{kind}`"))
}

/// Why a key does not apply, if it is only for other kinds than this.
fn objection(key: &Value, kind: &str) -> Option<String> {
    let kinds = keys::split_description(key).0.filter(|kinds| !kinds.contains(kind))?;
    Some(format!("it is for {kinds}, and the kind is {kind}"))
}

/// Whether the key of this `name` is only for other kinds than that of the `scenario`'s table at `path`.
pub(super) fn is_for_other_kinds(path: &[String], name: &str, scenario: &Table, schema: &Value) -> bool {
    let schema = keys::as_table(keys::at(schema, path));
    let kind = table_at(scenario, path).and_then(|table| kind_of(table, schema));
    kind.is_some_and(|kind| objection(&schema["properties"][name], &kind).is_some())
}

/// The table within a `scenario` at `path`, whose parts are names and positions.
fn table_at<'a>(scenario: &'a Table, path: &[String]) -> Option<&'a Table> {
    let (first, rest) = path.split_first()?;
    let within = |outer: &'a toml::Value, part: &String| match part.parse::<usize>() {
        Ok(position) => outer.get(position),
        Err(_) => outer.get(part),
    };
    rest.iter().try_fold(scenario.get(first)?, within)?.as_table()
}

/// Removes the keys that are not for the `kind` of their table, at any depth.
pub(super) fn remove_other_kinds(table: &mut Table, schema: &Value, path: &str) -> Vec<IgnoredKey> {
    let kind = kind_of(table, schema);
    let mut removed = Vec::new();
    table.retain(|name, value| {
        let (key, path) = (&schema["properties"][name], format!("{path}{name}"));
        if let Some(reason) = kind.as_deref().and_then(|kind| objection(key, kind)) {
            removed.push(IgnoredKey { key: path, reason });
            return false;
        }
        for (path, inner) in tables_in(value, &path) {
            removed.extend(remove_other_kinds(inner, keys::as_table(keys::item(key)), &path));
        }
        true
    });
    removed
}

/// The value if it is a table, or the tables that it lists, each with the start of its keys' paths.
fn tables_in<'a>(value: &'a mut toml::Value, path: &str) -> Vec<(String, &'a mut Table)> {
    match value {
        toml::Value::Table(table) => vec![(format!("{path}."), table)],
        toml::Value::Array(list) => {
            let entries = list.iter_mut().enumerate();
            entries.filter_map(|(at, entry)| Some((format!("{path}.{at}."), entry.as_table_mut()?))).collect()
        }
        _ => Vec::new(),
    }
}

/// Removes the keys that only the `other` model has, and returns their paths.
pub(super) fn remove_other_model(table: &mut Table, own: &Value, other: &Value) -> Vec<String> {
    let mut removed = Vec::new();
    table.retain(|name, value| {
        let (ours, theirs) = (&own["properties"][name], &other["properties"][name]);
        if let Some(inner) = value.as_table_mut() {
            let paths = remove_other_model(inner, ours, theirs);
            removed.extend(paths.iter().map(|rest| format!("{name}.{rest}")));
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
