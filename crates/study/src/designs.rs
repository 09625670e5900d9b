//! `--designs FILE`: named sets of overrides, each a table of a TOML file.

use std::path::Path;

use miette::miette;
use toml::de::{DeTable, DeValue};

use super::axis::Axis;
use crate::failure::Failure;
use crate::scenario::{Override, read_text};

/// The column that has a design's name, where others have a key's value.
pub(super) const KEY: &str = "design";

/// Each name with its overrides, in the file's order.
#[derive(Default)]
pub(super) struct Designs(Vec<(String, Vec<Override>)>);

impl Designs {
    pub fn read(file: &Path) -> Result<Self, Failure> {
        let help = "give each design a table: a line such as [ugal], and under it routing.kind = \"ugal\"";
        let designs = read_text(file).map_err(|error| error.to_string()).and_then(|text| Self::parse(&text));
        designs.map_err(|why| {
            Failure::BadInput(miette!(help = help, "can't use the designs in {}: {why}", file.display()))
        })
    }

    fn parse(text: &str) -> Result<Self, String> {
        let values: toml::Table = text.parse().map_err(|error: toml::de::Error| error.to_string())?;
        let places = DeTable::parse(text).map_err(|error| error.to_string())?.into_inner();
        let mut tables = Vec::from_iter(&places);
        tables.sort_by_key(|(name, _)| name.span().start);
        let mut designs = Vec::new();
        for (name, table) in tables.into_iter().map(|(name, table)| (name.get_ref(), table.get_ref())) {
            let DeValue::Table(table) = table else { return Err(format!("`{name}` is not a table")) };
            let settings = flatten("", table, &values[&**name], text)?;
            let overrides = settings.iter().map(|setting| setting.parse::<Override>());
            designs.push((name.to_string(), overrides.collect::<Result<_, _>>()?));
        }
        if designs.is_empty() { Err("it has none".into()) } else { Ok(Self(designs)) }
    }

    /// Their names, unless there are none.
    pub fn axis(&self) -> Option<Axis> {
        let values = Vec::from_iter(self.0.iter().map(|(name, _)| name.clone()));
        (!values.is_empty()).then(|| Axis { key: KEY.into(), values })
    }

    /// What a value of any of the sweep's axes sets.
    pub fn overrides(&self, key: &str, value: &str) -> Vec<Override> {
        match self.0.iter().find(|(name, _)| key == KEY && name == value) {
            Some((_, overrides)) => overrides.clone(),
            None => vec![format!("{key}={value}").parse().expect("the key was parsed before")],
        }
    }
}

/// Each `KEY=VALUE` in a table. A table in braces is one value, as for `--set`, and only the text can tell which are.
fn flatten(prefix: &str, places: &DeTable, values: &toml::Value, text: &str) -> Result<Vec<String>, String> {
    let (mut places, mut settings) = (Vec::from_iter(places), Vec::new());
    // A list grows only at its end, so entry 2 must be set before entry 10. Other keys keep the file's order.
    places.sort_by_key(|(name, _)| (name.get_ref().parse::<usize>().ok(), name.span().start));
    for (name, place) in places {
        let (key, value) = (format!("{prefix}{}", name.get_ref()), &values[&**name.get_ref()]);
        match place.get_ref() {
            DeValue::Table(inner) if !text[place.span()].starts_with('{') => {
                if inner.is_empty() {
                    return Err(format!(
                        "`{key}` sets no key; leave it out, or write {key} = {{}} for its defaults"
                    ));
                }
                settings.extend(flatten(&format!("{key}."), inner, value, text)?);
            }
            _ => settings.push(format!("{key}={value}")),
        }
    }
    Ok(settings)
}
