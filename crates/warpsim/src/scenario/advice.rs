//! `serde`'s complaints in a designer's words, each with its likeliest fix.

use serde_json::Value;
use serde_path_to_error::Segment;
use warpsim_model::{Invalid, Schema};

/// With the model's `schema`, it can also say where a stray key belongs, and what a table holds.
pub(super) fn from_serde(
    error: serde_path_to_error::Error<toml::de::Error>,
    schema: Option<Schema>,
) -> Invalid {
    let part = |segment: &Segment| match segment {
        Segment::Seq { index } => Some(index.to_string()),
        Segment::Map { key } => Some(key.clone()),
        Segment::Enum { .. } | Segment::Unknown => None,
    };
    let mut path: Vec<_> = error.path().iter().filter_map(part).collect();
    let schema = schema.map_or(Value::Null, Schema::to_value);
    let message = error.inner().message();
    let quoted: Vec<_> = message.split('`').skip(1).step_by(2).collect();

    // `serde` reads a list as a table's values in order, and would complain of those.
    let is_table = |depth: &usize| describe(&schema, &path[..*depth])["properties"].is_object();
    let is_in_list = |depth: &usize| matches!(error.path().iter().nth(*depth), Some(Segment::Seq { .. }));
    if let Some(depth) = (1..path.len()).filter(is_in_list).find(is_table) {
        let table = path[..depth].join(".");
        return Invalid::new(&table, "this is one table, not a list", format!("write [{table}]"));
    }

    let (problem, fix) = match (message.split(" `").next(), quoted.as_slice()) {
        (Some("unknown field"), [name, known @ ..]) => {
            let fix = match homes(&schema, name).as_slice() {
                [] => suggest(name, known),
                homes => format!("{}; or is this {}?", suggest(name, known), homes.join(" or ")),
            };
            ("there is no such key".to_owned(), fix)
        }
        (Some("unknown variant"), [name, known @ ..]) => {
            (format!("`{name}` is not a choice"), suggest(name, known))
        }
        (Some("missing field"), [name]) => {
            path.push((*name).to_owned());
            let is_table = describe(&schema, &path)["properties"].is_object();
            let fix =
                if is_table { format!("add a [{}] table", path.join(".")) } else { format!("add `{name}`") };
            ("this key is missing".to_owned(), fix)
        }
        _ => match message.split_once(", expected ").or_else(|| message.split_once(": write ")) {
            Some(("invalid type: map", "a sequence")) => {
                ("this is a list of tables".to_owned(), format!("write [[{}]] above each", path.join(".")))
            }
            Some((problem, expected)) => {
                (problem.to_owned(), format!("write {}", in_plain_words(expected, describe(&schema, &path))))
            }
            None => (message.to_owned(), "correct the value".to_owned()),
        },
    };
    Invalid::new(path.join("."), problem, fix)
}

/// What the schema says of the key at `path`, or null.
fn describe<'a>(schema: &'a Value, path: &[String]) -> &'a Value {
    path.iter().fold(schema, |outer, part| outer.get("items").unwrap_or(&outer["properties"][part]))
}

/// The full path of every key with this name, in backticks.
fn homes(schema: &Value, name: &str) -> Vec<String> {
    fn search(schema: &Value, path: &str, name: &str, found: &mut Vec<String>) {
        if let Some(item) = schema.get("items") {
            search(item, &format!("{path}0."), name, found);
        }
        for (key, inner) in schema["properties"].as_object().into_iter().flatten() {
            found.extend((key == name).then(|| format!("`{path}{key}`")));
            search(inner, &format!("{path}{key}."), name, found);
        }
    }
    let mut found = Vec::new();
    search(schema, "", name, &mut found);
    found
}

fn in_plain_words(expected: &str, key: &Value) -> String {
    match (expected, key["properties"].as_object()) {
        ("u64" | "usize", _) => "a whole number, 0 or more, in digits".to_owned(),
        ("u8" | "u16" | "u32", _) => {
            let bits: u32 = expected[1..].parse().unwrap_or(32);
            format!("a whole number from 0 to {}", (1u64 << bits) - 1)
        }
        ("i64", _) => "a whole number".to_owned(),
        ("f32" | "f64", _) => "a number, such as 0.5".to_owned(),
        ("a sequence", _) => "a list, such as [1, 2]; a list of tables is written [[name]]".to_owned(),
        (_, Some(keys)) => {
            format!(
                "a table: {{ {} }}",
                Vec::from_iter(keys.keys().map(|key| format!("{key} = …"))).join(", ")
            )
        }
        _ if expected.starts_with("struct ") => "a table of keys and values".to_owned(),
        _ => expected.to_owned(),
    }
}

/// The likeliest of `known` that `name` was meant to be, and all of them.
pub(super) fn suggest(name: &str, known: &[&str]) -> String {
    let name = &name.to_lowercase();
    let likeness = |other: &str| {
        strsim::jaro_winkler(name, other).max(strsim::normalized_damerau_levenshtein(name, other) + 0.15)
    };
    let all = format!("the choices are {}", known.join(", "));
    match known.iter().max_by(|a, b| likeness(a).total_cmp(&likeness(b))) {
        Some(best) if likeness(best) > 0.75 => format!("did you mean `{best}`? ({all})"),
        _ => all,
    }
}
