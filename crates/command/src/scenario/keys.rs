//! Reading what a model's JSON Schema says of its keys. Null stands for a key of which it says nothing.

use serde_json::Value;

/// The key at `path`, whose parts are names and positions.
pub(super) fn at<'a>(schema: &'a Value, path: &[String]) -> &'a Value {
    path.iter().fold(schema, |outer, part| outer.get("items").unwrap_or(&as_table(outer)["properties"][part]))
}

/// Of a key that may be a table or something else, the table. Otherwise the key itself.
pub(super) fn as_table(key: &Value) -> &Value {
    key["anyOf"].as_array().into_iter().flatten().find(|form| is_table(form)).unwrap_or(key)
}

/// One item of a list, or else the key itself.
pub(super) fn item(key: &Value) -> &Value {
    key.get("items").unwrap_or(key)
}

pub(super) fn is_table(key: &Value) -> bool {
    key["properties"].is_object()
}

/// The keys of a table, by name.
pub(super) fn properties(table: &Value) -> impl Iterator<Item = (&String, &Value)> {
    table["properties"].as_object().into_iter().flatten()
}

/// How a table is written, without its values.
pub(super) fn template(table: &Value) -> String {
    format!("{{ {} }}", Vec::from_iter(properties(table).map(|(name, _)| format!("{name} = …"))).join(", "))
}

/// The words that a key may be, if it is a choice.
pub(super) fn choices(key: &Value) -> Vec<&str> {
    let described = key["oneOf"].as_array().into_iter().flatten().map(|option| &option["const"]);
    described.chain(key["enum"].as_array().into_iter().flatten()).filter_map(Value::as_str).collect()
}

/// The full path of every key with this name.
pub(super) fn paths_named(schema: &Value, name: &str) -> Vec<String> {
    let position = if schema.get("items").is_some() { "0." } else { "" };
    let mut found = Vec::new();
    for (key, inner) in properties(as_table(item(schema))) {
        found.extend((key == name).then(|| format!("{position}{key}")));
        found.extend(paths_named(inner, name).iter().map(|rest| format!("{position}{key}.{rest}")));
    }
    found
}

/// A key's description in two parts: the kinds that it is for, as written (`` `mesh`, `torus` ``), if it is
/// not for all of them; and the rest.
pub(super) fn split_description(key: &Value) -> (Option<&str>, &str) {
    let whole = key["description"].as_str().unwrap_or_default();
    let opening = whole.strip_prefix("For ").filter(|rest| rest.starts_with('`'));
    let (kinds, rest) = opening.and_then(|rest| rest.split_once(": ")).unzip();
    (kinds, rest.unwrap_or(whole))
}
