//! The kind `trace`: the job that a file describes.

use warpsim_model::Invalid;

use super::blueprint::Blueprint;
use super::job::Job;
use super::job::chakra::{self, ChakraKeys, Replay};
use super::pattern::{AnyPattern, Pattern};
use super::trace::{Format, Trace, TraceKeys, read};
use crate::scenario::key_set::Both;
use crate::state::StateType;
use crate::traffic::simai;

pub const ABOUT: &str = "The messages of a `file`, with their dependencies.";

pub type Keys = Both<TraceKeys, ChakraKeys>;

pub fn new(Both(given, for_chakra): Keys, entry: &mut Blueprint) -> Result<Box<dyn AnyPattern>, Invalid> {
    let format = read::format(&given, entry)?;
    let own = [
        ("time_unit", given.time_unit.is_some()),
        ("size_unit", given.size_unit.is_some()),
        ("eager_limit", given.eager_limit.is_some()),
        ("nics", given.nics.is_some()),
    ];
    for (key, _) in for_chakra.given().into_iter().chain(own).filter(|&(_, is_given)| is_given) {
        let what = match (key, format) {
            ("time_unit" | "size_unit" | "eager_limit" | "nics", Format::Chakra) => "a Chakra trace",
            ("time_unit", _)
            | ("size_unit", Format::Csv)
            | ("eager_limit" | "nics", Format::Goal)
            | ("algorithm", Format::Simai)
            | (_, Format::Chakra) => continue,
            ("size_unit", _) => "not a list of messages",
            ("eager_limit" | "nics", _) => "not a GOAL schedule",
            _ => "not a Chakra trace",
        };
        entry.ignore(key, &format!("{} is {what}", given.file));
    }
    Ok(match format {
        Format::Chakra => Box::new(chakra::job(&given.file, &for_chakra, entry)?),
        Format::Simai => Box::new(simai::job(&given, for_chakra.algorithm, entry)?),
        _ => Box::new(Trace::new(given, format, entry)?),
    })
}

pub fn state_types() -> [StateType; 3] {
    [
        StateType::of::<<Trace as Pattern>::State>(),
        StateType::of::<<Job<Replay> as Pattern>::State>(),
        StateType::of::<<Job<simai::Layers> as Pattern>::State>(),
    ]
}
