//! `serde`'s complaints in a designer's words, each with its likeliest fix.

use serde_json::Value;
use warpsim_model::{Invalid, Malformed};

use super::{ignored, keys};

/// With the model's `schema`, it can also say where a stray key belongs, and what a table holds.
/// It offers only the keys that are for the kinds which the `scenario` has chosen.
pub(super) fn explain(
    Malformed { mut path, message }: Malformed,
    scenario: &toml::Table,
    schema: &Value,
) -> Invalid {
    let quoted: Vec<_> = message.split('`').skip(1).step_by(2).collect();

    let key = keys::at(schema, &path);
    let words = keys::choices(key);

    let (problem, fix) = match (message.split(" `").next(), quoted.as_slice()) {
        (Some("unknown field"), [name, known @ ..]) => {
            let table = &path[..path.len().saturating_sub(1)];
            let applies = |key: &&str| !ignored::is_for_other_kinds(table, key, scenario, schema);
            let guess = suggest(name, &Vec::from_iter(known.iter().copied().filter(applies)));
            let fix = match keys::paths_named(schema, name).as_slice() {
                [] => guess,
                paths => format!("{guess}; or is this `{}`?", paths.join("` or `")),
            };
            ("there is no such key".to_owned(), fix)
        }
        (Some("unknown variant"), [name, known @ ..]) => {
            (format!("`{name}` is not a choice"), suggest(name, known))
        }
        (Some("missing field"), [name]) => {
            path.push((*name).to_owned());
            let fix = match keys::is_table(keys::at(schema, &path)) {
                true => format!("add a [{}] table", path.join(".")),
                false => format!("add `{name}`"),
            };
            ("this key is missing".to_owned(), fix)
        }
        _ if !words.is_empty() => ("this is not a choice".to_owned(), suggest("", &words)),
        _ => match message.split_once(", expected ").or_else(|| message.split_once(": write ")) {
            Some((_, "a sequence")) if keys::is_table(keys::item(key)) => {
                ("this is a list of tables".to_owned(), format!("write [[{}]] above each", path.join(".")))
            }
            Some((problem, expected)) => {
                (problem.to_owned(), format!("write {}", in_plain_words(expected, key)))
            }
            None => (message.clone(), "correct the value".to_owned()),
        },
    };
    Invalid::new(path.join("."), problem, fix)
}

fn in_plain_words(expected: &str, key: &Value) -> String {
    let up_to = |most: u32| format!("a whole number from 0 to {most}");
    match expected {
        "u64" | "usize" => "a whole number, 0 or more, in digits".to_owned(),
        "u32" => up_to(u32::MAX),
        "u16" => up_to(u16::MAX.into()),
        "u8" => up_to(u8::MAX.into()),
        "i64" => "a whole number".to_owned(),
        "f32" | "f64" => "a number, such as 0.5".to_owned(),
        "a sequence" => match keys::choices(keys::item(key)).first() {
            Some(word) => format!("a list, such as [\"{word}\"]"),
            None => "a list, such as [1, 2]".to_owned(),
        },
        _ if keys::is_table(key) => format!("a table: {}", keys::template(key)),
        _ if expected.starts_with("struct ") => "a table of keys and values".to_owned(),
        _ => expected.to_owned(),
    }
}

const MOST_BESIDE_A_GUESS: usize = 20;

/// The likeliest of `known` that `name` was meant to be, and all of them unless they are many.
pub(super) fn suggest(name: &str, known: &[&str]) -> String {
    let name = &name.to_lowercase();
    // The first measure favours a shared beginning, and the second catches a slip in a short word.
    let likeness = |other: &str| {
        strsim::jaro_winkler(name, other).max(strsim::normalized_damerau_levenshtein(name, other) + 0.15)
    };
    let all = format!("the choices are {}", known.join(", "));
    match known.iter().max_by(|a, b| likeness(a).total_cmp(&likeness(b))) {
        Some(best) if likeness(best) > 0.75 && known.len() > MOST_BESIDE_A_GUESS => {
            format!("did you mean `{best}`?")
        }
        Some(best) if likeness(best) > 0.75 => format!("did you mean `{best}`? ({all})"),
        _ => all,
    }
}
