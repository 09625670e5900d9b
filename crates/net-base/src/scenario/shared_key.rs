//! One schema for a key of a table, from the schemas that the kinds which have it give it.

use serde_json::{Value, json};

/// `owners` has the name of each kind that has the key, and its schema for it. The description begins with their
/// names, as [`warpsim_model::schema_of`] asks, unless the key is for all kinds.
pub fn describe(owners: &[(&str, &Value)], is_for_all: bool) -> Value {
    let mut variants: Vec<(Vec<&str>, &Value)> = Vec::new();
    for &(kind, schema) in owners {
        match variants.iter_mut().find(|(_, known)| *known == schema) {
            Some((kinds, _)) => kinds.push(kind),
            None => variants.push((vec![kind], schema)),
        }
    }
    let (mut merged, text) = match variants[..] {
        [(_, schema)] => (schema.clone(), description(schema).to_owned()),
        _ => (any_form(&variants), each_description(&variants)),
    };
    merged["description"] = match is_for_all {
        true => text.into(),
        false => format!("For {}: {}", list(owners.iter().map(|owner| owner.0)), uncapitalised(&text)).into(),
    };
    merged
}

/// A schema that accepts what any of the kinds does. It has no default, since they may differ in that.
fn any_form(variants: &[(Vec<&str>, &Value)]) -> Value {
    let mut forms = Vec::new();
    for (_, schema) in variants {
        let mut form = schema.as_object().cloned().unwrap_or_default();
        form.retain(|keyword, _| keyword != "description" && keyword != "default");
        if !forms.contains(&form) {
            forms.push(form);
        }
    }
    if let [form] = &forms[..] { form.clone().into() } else { json!({ "anyOf": forms }) }
}

/// What the first kind says, and then what the others do.
fn each_description(variants: &[(Vec<&str>, &Value)]) -> String {
    let texts = variants.iter().enumerate().map(|(place, (kinds, schema))| {
        let text = description(schema).replace(" Default: ", " The default is ");
        if place == 0 {
            text
        } else {
            format!("In {}: {}", list(kinds.iter().copied()), uncapitalised(&text))
        }
    });
    Vec::from_iter(texts).join(" ")
}

fn description(schema: &Value) -> &str {
    schema["description"].as_str().unwrap_or_default()
}

fn list<'a>(kinds: impl Iterator<Item = &'a str>) -> String {
    format!("`{}`", Vec::from_iter(kinds).join("`, `"))
}

/// A sentence as it goes on after a colon. An abbreviation such as "CSV" stays as it is.
fn uncapitalised(text: &str) -> String {
    let (first, rest) = text.split_at(text.ceil_char_boundary(1));
    if rest.starts_with(char::is_uppercase) { text.to_owned() } else { first.to_lowercase() + rest }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn kinds_that_mean_different_things_by_a_key_each_have_their_say() {
        let count = json!({ "description": "A count. Default: `1`.", "type": "integer", "default": 1 });
        let path = json!({ "description": "CSV.", "type": "string" });
        assert_eq!(
            describe(&[("a", &count), ("b", &path), ("c", &count)], false),
            json!({
                "anyOf": [{ "type": "integer" }, { "type": "string" }],
                "description": "For `a`, `b`, `c`: a count. The default is `1`. In `b`: CSV.",
            })
        );
        assert_eq!(describe(&[("a", &count), ("c", &count)], true), count);
    }
}
