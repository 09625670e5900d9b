//! Schemas as a page of Markdown: a section for each table of a scenario, and a row for each key.

use std::collections::HashMap;

use serde_json::Value;

use super::keys::{self, item};

const PREFACE: &str = "# Scenario reference

<!-- Printed by `warpsim schema --markdown` from the doc comments on the scenarios' types. Edit those. -->

A scenario is a TOML file. On the command line, `--set traffic.0.load=0.6` overrides a key. If that entry has a `name`, you can write the name in place of the 0.

- A key that has no default must be given, if it is for the `kind` that you chose. An unknown key is an error.
- A key that does not apply, such as one for another kind, is ignored with a warning.
- It is an error to `--set` such a key in a single run, or to `--vary` one that applies in none of a sweep's runs.

For completion and checks as you type, save what `warpsim schema` prints, and start the scenario with a line such as
`#:schema network.json`. Editors that use Taplo or Tombi read it.";

pub(super) fn page(schemas: &[Value]) -> String {
    let mut page = Page::default();
    for schema in schemas {
        page.blocks.push(format!("## {}", text(&schema["title"])));
        page.table("", schema);
    }
    let mut preface = vec![PREFACE.to_owned()];
    if !page.quantities.is_empty() {
        let heading = "A quantity is a number and a unit, in quotes.\n\n| value | units | example |\n| --- | --- | --- |";
        preface.push(format!("{heading}\n{}", page.quantities.join("\n")));
    }
    [preface, page.blocks].concat().join("\n\n")
}

#[derive(Default)]
struct Page {
    blocks: Vec<String>,
    /// A row for each kind of quantity that has come up.
    quantities: Vec<String>,
    /// The rows of each table so far, with the path that first had them.
    paths: HashMap<String, String>,
}

impl Page {
    /// A table's own keys, then the words that they choose from, and then the tables within it.
    fn table(&mut self, path: &str, schema: &Value) {
        let plain = || keys::properties(schema).filter(|(_, key)| !keys::is_table(item(key)));
        let has_kinds = plain().any(|(_, key)| Comment::of(key).kinds.is_some());
        let row = |[key, kinds, rest @ ..]: [&str; 5]| match has_kinds {
            true => format!("| {key} | {kinds} | {} |", rest.join(" | ")),
            false => format!("| {key} | {} |", rest.join(" | ")),
        };
        let mut rows = vec![row(["key", "for", "value", "default", "meaning"]), row(["---"; 5])];
        for (name, key) in plain() {
            let Comment { kinds, meaning, default } = Comment::of(key);
            rows.push(row([
                &format!("`{name}`"),
                kinds.unwrap_or("all"),
                &self.value(key),
                &default,
                &meaning,
            ]));
        }
        self.blocks.extend(schema["description"].as_str().map(str::to_owned));
        if plain().next().is_some() {
            let rows = rows.join("\n");
            let first = self.paths.entry(rows.clone()).or_insert_with(|| path.to_owned());
            self.blocks.push(match first.strip_suffix('.').filter(|_| first.as_str() != path) {
                Some(first) => format!("It has the same keys as `[{first}]`."),
                None => rows,
            });
        }
        self.blocks.extend(plain().filter_map(|(name, key)| choices(name, item(key))));
        for (name, key) in plain().filter(|(_, key)| has_kind(keys::as_table(key)) || is_flag_or_table(key)) {
            self.blocks.push(format!("### `[{path}{name}]`"));
            self.table(&format!("{path}{name}."), keys::as_table(key));
        }
        for (name, key) in keys::properties(schema).filter(|(_, key)| keys::is_table(item(key))) {
            let brackets = if key["type"] == "array" { 2 } else { 1 };
            self.blocks.push(format!("### `{}{path}{name}{}`", "[".repeat(brackets), "]".repeat(brackets)));
            let mut inner = item(key).clone();
            inner["description"] = key["description"].clone();
            self.table(&format!("{path}{name}."), &inner);
        }
    }

    /// What is written after the `=`.
    fn value(&mut self, key: &Value) -> String {
        if let Some(units) = key["x-units"].as_array() {
            let units = Vec::from_iter(units.iter().map(text)).join(", ");
            let row = format!("| {} | {units} | `{}` |", text(&key["title"]), key["examples"][0]);
            if !self.quantities.contains(&row) {
                self.quantities.push(row);
            }
            return text(&key["title"]).to_owned();
        }
        if !key["const"].is_null() {
            return format!("`{}`", key["const"]);
        }
        if options(key).is_some() {
            let mut values = Vec::new();
            for value in forms(key).into_iter().map(|form| self.value(form)) {
                if !values.contains(&value) {
                    values.push(value);
                }
            }
            return values.join(" or ");
        }
        if let Some(words) = key["enum"].as_array() {
            return Vec::from_iter(words.iter().map(|word| format!("`{word}`"))).join(" or ");
        }
        match text(&key["type"]) {
            _ if has_kind(key) => "`{ kind = …, … }`".to_owned(),
            _ if keys::is_table(key) => format!("`{}`", keys::template(key)),
            "array" => format!("a list, each {}", self.value(&key["items"])),
            "object" if key["additionalProperties"]["type"] == "number" => "a table of numbers".to_owned(),
            "integer" => "a whole number".to_owned(),
            "number" => "a number".to_owned(),
            "boolean" => "`true` or `false`".to_owned(),
            "string" => "text".to_owned(),
            "object" => "a table".to_owned(),
            _ => "any".to_owned(),
        }
    }
}

fn options(key: &Value) -> Option<&Vec<Value>> {
    key["oneOf"].as_array().or(key["anyOf"].as_array())
}

/// Each form that a key may take, however its options are nested. A quantity is one form.
fn forms(key: &Value) -> Vec<&Value> {
    match options(key).filter(|_| key["x-units"].is_null()) {
        Some(options) => options.iter().flat_map(forms).collect(),
        None => vec![key],
    }
}

/// Whether it is a table whose keys depend on its `kind`. Such a table gets a section even if a name can stand for it.
fn has_kind(table: &Value) -> bool {
    table["properties"]["kind"].is_object()
}

/// Such a table gets a section too.
fn is_flag_or_table(key: &Value) -> bool {
    key["anyOf"][0]["type"] == "boolean" && keys::is_table(keys::as_table(key))
}

/// A key's doc comment, in the parts that [`warpsim_model::schema_of`] describes.
struct Comment<'a> {
    kinds: Option<&'a str>,
    meaning: String,
    default: String,
}

impl<'a> Comment<'a> {
    fn of(key: &'a Value) -> Self {
        let (kinds, rest) = keys::split_description(key);
        let (meaning, default) = match (rest.split_once(" Default: "), &key["default"]) {
            (Some((meaning, default)), _) => (meaning, default.trim_end_matches('.').to_owned()),
            (None, Value::Null) => (rest, String::new()),
            (None, default) => (rest, format!("`{default}`")),
        };
        let (first, others) = meaning.split_at(meaning.ceil_char_boundary(1));
        Self { kinds, meaning: first.to_uppercase() + others, default }
    }
}

/// The words that a key may be, each with its meaning.
fn choices(name: &str, key: &Value) -> Option<String> {
    let row = |option: &Value| {
        Some(format!("\n| `{}` | {} |", option["const"].as_str()?, option["description"].as_str()?))
    };
    let words = key["oneOf"].as_array().or(key["anyOf"][0]["oneOf"].as_array())?;
    let rows: String = words.iter().map(row).collect::<Option<_>>()?;
    Some(format!("| `{name}` | meaning |\n| --- | --- |{rows}"))
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap_or("")
}
