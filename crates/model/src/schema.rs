//! A scenario's keys as a JSON Schema, from the doc comments on its types.

use schemars::generate::SchemaSettings;
use schemars::transform::RecursiveTransform;
use schemars::{JsonSchema, Schema};
use serde_json::Value;

/// The schema of a scenario type, for [`FromScenario::schema`](crate::FromScenario::schema).
///
/// Editors show each key's doc comment. The reference gives two parts of it columns of their own: a
/// start like ``For `mesh`, `torus`: `` and an end like ``Default: `"4KiB"`.`` or `Default: never.`
///
/// Such a start also binds: where the `kind` beside the key is none of those named, the program warns that
/// the key is ignored, and the model never sees it.
pub fn schema_of<Scenario: JsonSchema>() -> Schema {
    // Editors that check TOML know no later draft, and show no comment that stands beside a reference.
    let settings = SchemaSettings::draft07().with(|settings| settings.inline_subschemas = true);
    settings.with_transform(RecursiveTransform(tidy)).into_generator().into_root_schema_for::<Scenario>()
}

fn tidy(schema: &mut Schema) {
    let Some(keywords) = schema.as_object_mut() else { return };
    // TOML has no null: an optional key is left out.
    if let Some(Value::Array(options)) = keywords.get_mut("anyOf") {
        options.retain(|option| option["type"] != "null");
        if let [Value::Object(only)] = &options.clone()[..] {
            keywords.shift_remove("anyOf");
            for (keyword, value) in only {
                keywords.entry(keyword).or_insert_with(|| value.clone());
            }
        }
    }
    if let Some(Value::Array(types)) = keywords.get("type")
        && let [some, none] = &types.clone()[..]
        && none == "null"
    {
        keywords["type"] = some.clone();
    }
    // Rust's names for its numbers, such as `uint64`, are not formats that validators know.
    keywords.retain(|keyword, value| keyword != "format" && !(keyword == "default" && value.is_null()));
    if let Some(Value::String(text)) = keywords.get_mut("description") {
        *text = text.replace('\n', " ");
    }
    if let Some(text) = keywords.get("description").and_then(Value::as_str)
        && let Some((_, default)) = text.split_once("Default: `")
        && let Some(Ok(value)) = default.strip_suffix("`.").map(serde_json::from_str)
    {
        keywords.insert("default".to_owned(), value);
    }
}
