//! The names that a topology's file gives to routers and endpoints.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use crate::Unreadable;
use crate::table::Table;

/// By number.
#[derive(Default, Serialize)]
pub struct Names {
    router: BTreeMap<usize, String>,
    endpoint: BTreeMap<usize, String>,
}

/// Those of all routers, and of the endpoints that are `shown`.
pub fn read(table: &Table, shown: &BTreeSet<usize>) -> Result<Names, Unreadable> {
    let mut names = Names::default();
    let owners = table.labels("kind", &["router", "endpoint"])?.into_iter().zip(table.numbers(["number"])?);
    for ((kind, [number]), name) in owners.zip(table.texts("name")?) {
        if kind == 0 {
            names.router.insert(number as usize, name);
        } else if shown.contains(&(number as usize)) {
            names.endpoint.insert(number as usize, name);
        }
    }
    Ok(names)
}

/// A router or an endpoint as a scenario gives it.
pub fn number_or_name(given: &toml::Value) -> String {
    given.as_str().map_or_else(|| given.to_string(), str::to_owned)
}
