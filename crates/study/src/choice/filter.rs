//! `--where`: a condition on a figure of the inventory, which is known before any run.

use std::cmp::Ordering;
use std::str::FromStr;

use miette::miette;
use serde_json::{Map, Value};
use warpsim_command::figures::{self, UNIT_SUFFIXES};
use warpsim_model::expectation::{Relation, Unit};

use crate::failure::Failure;

/// One that begins like another comes before it.
const RELATIONS: [Relation; 7] = [
    ("<=", Ordering::is_le),
    (">=", Ordering::is_ge),
    ("==", Ordering::is_eq),
    ("!=", Ordering::is_ne),
    ("<", Ordering::is_lt),
    (">", Ordering::is_gt),
    ("=", Ordering::is_eq),
];
const INVENTORY: &str = "inventory";

/// An inventory's figures, by the names that a filter has for them.
pub(crate) type Inventory = Map<String, Value>;

pub(crate) fn flatten(inventory: Option<Value>) -> Inventory {
    let mut all = Inventory::new();
    inventory.into_iter().for_each(|inventory| figures::flatten(INVENTORY, inventory, &mut all));
    all
}

#[derive(Clone)]
pub(crate) struct Filter {
    pub text: String,
    figure: String,
    holds: fn(Ordering) -> bool,
    bound: f64,
}

impl FromStr for Filter {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        const FORM: &str =
            "write a figure, one of < <= > >= == !=, and a number, in quotes: 'inventory.price < 2e7'";
        let (figure, rest) = text.split_at(text.find(['<', '>', '=', '!']).ok_or(FORM)?);
        let relation =
            RELATIONS.iter().find_map(|(sign, holds)| Some((rest.strip_prefix(sign)?.trim(), *holds)));
        let (bound, holds) = relation.ok_or(FORM)?;
        let figure = figure.trim().trim_start_matches("network.").trim_start_matches("inventory.");
        let (figure, bound) = match (bound.replace('_', "").parse::<f64>(), Unit::of(figure)) {
            (Ok(number), _) if !number.is_nan() => (figure.to_owned(), number),
            (_, Some(unit)) => (figure.to_owned(), unit.parse(bound)? as f64),
            // As for `--by`, the name may leave its unit out.
            _ => (UNIT_SUFFIXES.iter())
                .find_map(|unit| Some((format!("{figure}{unit}"), Unit::of(unit)?.parse(bound).ok()? as f64)))
                .ok_or(FORM)?,
        };
        Ok(Self { text: text.trim().into(), figure: format!("{INVENTORY}.{figure}"), holds, bound })
    }
}

impl Filter {
    /// Why a design is left out, if it is. A figure that is not known meets no condition.
    pub fn objection(&self, inventory: &Inventory) -> Option<String> {
        let Self { figure, holds, bound, .. } = self;
        match inventory.get(figure).and_then(Value::as_f64) {
            Some(value) if holds(value.total_cmp(bound)) => None,
            Some(value) => Some(format!("{figure} is {}", figures::show(figure, value, 4))),
            None => Some(format!("{figure} is not known")),
        }
    }

    /// Refuses a figure that none of the `inventories` has.
    pub fn require_figure<'a>(
        &self,
        mut inventories: impl Iterator<Item = &'a Inventory> + Clone,
    ) -> Result<(), Failure> {
        let Some(first) = inventories.clone().next() else { return Ok(()) };
        if inventories.any(|inventory| inventory.contains_key(&self.figure)) {
            return Ok(());
        }
        let names = Vec::from_iter(first.keys().map(String::as_str)).join(", ");
        let help = format!("a price and watts need a [cost] table; these designs have: {names}");
        Err(Failure::BadInput(miette!(help = help, "--where: no design has the figure {}", self.figure)))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_condition_takes_units_and_an_unknown_figure_meets_none() {
        let inventory = flatten(Some(json!({ "links": { "global": 8 }, "cut_bps": 8e11, "price": null })));
        let passes = |text: &str| text.parse::<Filter>().unwrap().objection(&inventory).is_none();
        for text in [
            "inventory.links.global<=8",
            "links.global != 7",
            "network.inventory.cut_bps > 400Gbps",
            "cut == 800Gbps",
        ] {
            assert!(passes(text), "{text}");
        }
        for text in ["links.global < 8", "cut_bps >= 1Tbps", "price < 1e9", "price != 1"] {
            assert!(!passes(text), "{text}");
        }
        for text in ["price", "price < cheap", "price =< 1", "price < nan", "cut_bps < 1ms"] {
            assert!(text.parse::<Filter>().is_err(), "{text}");
        }
    }
}
