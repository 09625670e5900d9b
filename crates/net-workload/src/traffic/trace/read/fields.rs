//! The numbers that all formats have, with complaints in a designer's words.

use std::fmt::Display;
use std::ops::RangeInclusive;

use warpsim_model::{Bytes, Invalid, Time};

use crate::table_file::cell;
pub(crate) use crate::text_file::{Flaw, at};
use crate::traffic::blueprint::Blueprint;
use crate::traffic::trace::keys::TraceKeys;
use crate::traffic::volume::LONGEST;

const DEFAULT_EAGER_LIMIT: Bytes = Bytes(65_535);

/// What the scenario says of how a file is to be read.
#[derive(Clone, Copy)]
pub struct Terms {
    /// How many endpoints take part.
    pub endpoints: u32,
    pub time_unit: Time,
    pub is_time_unit_given: bool,
    pub size_unit: Option<u64>,
    pub largest_message: Bytes,
    pub eager_limit: Bytes,
    pub mtu: Bytes,
}

impl Terms {
    pub fn new(given: &TraceKeys, usual_unit: Time, entry: &Blueprint) -> Result<Self, Invalid> {
        let time_unit = given.time_unit.as_ref().map_or(Ok(usual_unit), |unit| {
            let time = cell::time_unit(unit).map(Time);
            let fix = "write \"ps\", \"ns\", \"us\", \"ms\", \"s\", or a time such as \"2.5ns\"";
            time.ok_or_else(|| {
                entry.keys.invalid("time_unit", format!("\"{unit}\" is not a unit of time"), fix)
            })
        })?;
        let size_unit = given
            .size_unit
            .map(|unit| entry.keys.within("size_unit", unit, Bytes(1)..=entry.largest_message()));
        Ok(Self {
            endpoints: entry.members.count,
            size_unit: size_unit.transpose()?.map(|unit| unit.0),
            time_unit,
            is_time_unit_given: given.time_unit.is_some(),
            largest_message: entry.largest_message(),
            eager_limit: given.eager_limit.unwrap_or(DEFAULT_EAGER_LIMIT),
            mtu: entry.mtu(),
        })
    }

    /// Checks that a file's ranks all have endpoints.
    pub fn seat(&self, ranks: u32, line: u32) -> Result<u32, Flaw> {
        if ranks <= self.endpoints {
            return Ok(ranks);
        }
        let fix = "use a larger network, or let more of its `endpoints` take part";
        Err(at(line, fix)(format!("this needs {ranks} endpoints, and {} take part", self.endpoints)))
    }

    pub fn size(&self, word: Option<&str>, least: u64) -> Result<Bytes, String> {
        whole(word, "a size in bytes", least..=self.largest_message.0).map(Bytes)
    }

    /// Whole numbers are exact. Others, which htsim's generators write, are rounded to a picosecond. A time may have its own unit.
    pub fn time(&self, word: Option<&str>) -> Result<Time, String> {
        let word = word.ok_or("a time is missing")?;
        let picoseconds =
            cell::scaled(word, self.time_unit.0).or_else(|| word.parse().ok().map(|Time(time)| time));
        let picoseconds =
            picoseconds.ok_or_else(|| format!("`{word:.40}` is not a time, which is a number from 0 up"))?;
        if picoseconds > LONGEST.0 {
            return Err(format!("{word:.40} times {} is longer than any run can be", self.time_unit));
        }
        Ok(Time(picoseconds))
    }
}

/// A whole number that stands for `what`.
pub fn whole<T>(word: Option<&str>, what: &str, range: RangeInclusive<T>) -> Result<T, String>
where
    T: std::str::FromStr + PartialOrd + Display,
{
    let word = word.ok_or_else(|| format!("{what} is missing"))?;
    cell::integer(word).filter(|number| range.contains(number)).ok_or_else(|| {
        format!(
            "`{word:.40}` is not {what}, which is a whole number from {} to {}",
            range.start(),
            range.end()
        )
    })
}

/// One of a file's `ranks`, of which it has some.
pub fn rank(word: Option<&str>, ranks: u32) -> Result<u32, String> {
    whole(word, "a rank", 0..=ranks - 1)
}

/// Complains of a word that is not the one `wanted`.
pub fn unexpected(word: Option<&str>, wanted: &str) -> String {
    match word {
        Some(word) => format!("`{word:.40}` stands where {wanted} should"),
        None => format!("{wanted} is missing"),
    }
}
