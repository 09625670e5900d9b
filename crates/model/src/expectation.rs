//! How a result's `expectations` are written, for the model that judges them and the commands that show them.

use std::cmp::Ordering;

use serde_json::Value;

use crate::{Bandwidth, Bytes, Time};

/// The only key of an [open list](open_list).
const ANY_POSITION: &str = "0";

/// A key, and how a figure must compare with its value.
pub type Relation = (&'static str, fn(Ordering) -> bool);
/// Those that an expectation can have.
pub const RELATIONS: [Relation; 3] =
    [("at_least", Ordering::is_ge), ("at_most", Ordering::is_le), ("equals", Ordering::is_eq)];

/// An entry of a result's `expectations` for people to read: its exact `text`, with the value in its bound's unit.
pub fn describe_verdict(verdict: &Value) -> String {
    let text = verdict["text"].as_str().unwrap_or_default();
    match (verdict["figure"].as_str(), in_unit_of_bound(verdict), text.split_once(", and must be ")) {
        (Some(figure), Some(value), Some((_, terms))) => format!("{figure} is {value}, and must be {terms}"),
        _ => text.to_owned(),
    }
}

/// To four significant digits, or as many more as tell it from its bounds.
fn in_unit_of_bound(verdict: &Value) -> Option<String> {
    let (unit, value) = (Unit::of(verdict["figure"].as_str()?)?, verdict["value"].as_f64()?);
    let bounds = Vec::from_iter(RELATIONS.iter().filter_map(|(key, _)| verdict[key].as_f64()));
    let bound = unit.show(bounds.last().filter(|&&bound| bound > 0.0)?.round() as u64);
    let name = bound.trim_start_matches(|c: char| !c.is_alphabetic());
    let scale = unit.parse(&format!("1{name}")).ok()? as f64;
    let is_faithful =
        |shown: &f64| bounds.iter().all(|it| shown.total_cmp(&(it / scale)) == value.total_cmp(it));
    let mut roundings = (3..17).filter_map(|decimals| format!("{:.decimals$e}", value / scale).parse().ok());
    roundings.find(is_faithful).map(|shown| format!("{shown}{name}"))
}

/// One step along a figure's path: a table's key, or a list's entry by its position or else its `name`.
pub fn part_of<'a>(value: &'a Value, step: &str) -> Option<&'a Value> {
    match (value, step.parse::<usize>()) {
        (Value::Array(list), Ok(position)) => list.get(position),
        (Value::Array(list), Err(_)) => list.iter().find(|entry| entry["name"] == step),
        (_, Ok(_)) => value.get(ANY_POSITION),
        _ => value.get(step),
    }
}

/// What a blank result has in place of a list that only a run can fill, such as a job's `collectives`. Every position in it
/// gives the `sample`.
pub fn open_list(sample: Value) -> Value {
    Value::Object([(ANY_POSITION.to_owned(), sample)].into_iter().collect())
}

/// What a figure counts, as its name tells.
#[derive(Clone, Copy)]
pub enum Unit {
    Picoseconds,
    BitsASecond,
    Bytes,
}

impl Unit {
    pub fn of(figure: &str) -> Option<Self> {
        // An entry's name may be any word.
        let after_entry = figure.split_once("traffic.").and_then(|(_, rest)| rest.split_once('.'));
        after_entry.map_or(figure, |(_, rest)| rest).split(['.', '_']).find_map(|word| match word {
            "ps" => Some(Self::Picoseconds),
            "bps" => Some(Self::BitsASecond),
            "bytes" => Some(Self::Bytes),
            _ => None,
        })
    }

    pub fn parse(self, text: &str) -> Result<u64, String> {
        match self {
            Self::Picoseconds => text.parse().map(|Time(count)| count),
            Self::BitsASecond => text.parse().map(|Bandwidth(count)| count),
            Self::Bytes => text.parse().map(|Bytes(count)| count),
        }
    }

    pub fn show(self, count: u64) -> String {
        match self {
            Self::Picoseconds => Time(count).to_string(),
            Self::BitsASecond => Bandwidth(count).to_string(),
            Self::Bytes => Bytes(count).to_string(),
        }
    }
}
