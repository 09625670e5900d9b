//! `warpsim schema`: the keys that a model's scenarios may have.

use miette::miette;
use serde_json::{Value, json};

use super::{ModelKind, choose, reference};
use crate::console;
use crate::failure::Failure;

#[derive(clap::Args)]
pub struct Arguments {
    /// The scenarios' `model` [default: that of scenarios which name none; with --markdown, all]
    model: Option<String>,

    // Off, since editors want the schema; turn it on to renew the scenario reference. No gain was measured. See
    // journal/schema.md.
    /// Print a reference to read, in place of the JSON Schema
    #[arg(long)]
    markdown: bool,
}

pub fn print(Arguments { model, markdown }: &Arguments, models: &[ModelKind]) -> Result<(), Failure> {
    let kind = choose(model.clone().map(toml::Value::String), models)
        .map_err(|invalid| Failure::BadInput(miette!(help = invalid.fix, "{}", invalid.problem)))?;
    let offered = |kind: &ModelKind| schema(kind, kind.name == models[0].name);
    let chosen = offered(kind).ok_or_else(|| {
        let help = "derive `JsonSchema` for its scenario, and implement `FromScenario::schema`";
        Failure::BadInput(miette!(help = help, "the {} model offers no schema", kind.name))
    })?;
    console::print(&match (markdown, model) {
        (false, _) => format!("{chosen:#}"),
        (true, Some(_)) => reference::page(&[chosen]),
        (true, None) => reference::page(&Vec::from_iter(models.iter().filter_map(offered))),
    });
    Ok(())
}

/// The model's own schema, with the `model` key that selects it.
fn schema(kind: &ModelKind, is_default: bool) -> Option<Value> {
    let mut schema = (kind.schema)().clone();
    let root = schema.as_object_mut()?;
    let mut key = json!({ "description": "The model to simulate.", "type": "string", "const": kind.name });
    if is_default {
        key["default"] = kind.name.into();
    } else {
        root.entry("required").or_insert(json!([])).as_array_mut()?.insert(0, "model".into());
    }
    root.entry("properties").or_insert(json!({})).as_object_mut()?.shift_insert(0, "model".to_owned(), key);
    root.insert("title".to_owned(), format!("The {} model", kind.name).into());
    Some(schema)
}
