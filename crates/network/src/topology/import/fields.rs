//! Finds a link's latency and bandwidth among the columns or the attributes of any format.
//!
//! Only a name says that a field is one of the two. Where no name does, a field whose value would fit is never passed
//! over in silence: it is refused if its name comes close, and otherwise gets a warning.

use std::borrow::Cow;

use warpsim_model::Time;

use super::builder::Builder;
use super::rating::{self, Rating};
use crate::table_file::{Column, Naming, cell};

const OF_LINKS: &[&str] = &["link", "cable", "wire", "one", "way", "oneway", "propagation", "in"];
pub const LATENCY: Column = Column {
    names: &["latency", "delay"],
    fillers: OF_LINKS,
    unit: Some(cell::time_unit),
    is_required: false,
};
pub const BANDWIDTH: Column = Column {
    names: &["bandwidth", "bw", "speed", "rate", "capacity"],
    fillers: OF_LINKS,
    unit: Some(cell::bandwidth_unit),
    is_required: false,
};

struct Quantity {
    /// Its usual names, and those that count only where none of these is.
    columns: [Column; 2],
    example: &'static str,
    fits: fn(&str) -> bool,
    read: fn(&mut Rating, &str, Option<u64>) -> Result<(), String>,
}

const QUANTITIES: [Quantity; 2] = [
    Quantity {
        columns: [
            LATENCY,
            Column {
                names: &["latency", "delay", "lat"],
                fillers: &["link", "prop", "mean", "in"],
                ..LATENCY
            },
        ],
        example: "latency_ns",
        fits: |word| word.parse::<Time>().is_ok(),
        read: Rating::read_latency,
    },
    Quantity {
        columns: [
            BANDWIDTH,
            Column {
                names: &["bandwidth", "bw", "speed", "rate", "capacity", "cap", "datarate", "bitrate"],
                fillers: &["link", "port", "interface", "data", "line", "bit", "top", "max", "in"],
                ..BANDWIDTH
            },
        ],
        example: "bandwidth_Gbps",
        fits: |word| rating::bandwidth(word).is_ok(),
        read: Rating::read_bandwidth,
    },
];

enum Source {
    /// The field at this place, whose name may have a unit.
    Named(usize, Option<u64>),
    /// There is none, but the names at these places come close.
    Suggested(Vec<usize>),
}

pub struct Fields<'a> {
    names: &'a [&'a str],
    sources: [Source; 2],
}

impl<'a> Fields<'a> {
    pub fn new(names: &'a [&'a str]) -> Result<Self, String> {
        let source = |Quantity { columns, .. }: &Quantity| {
            for column in columns {
                let mut found = column.candidates(names);
                found.retain(|&(_, naming)| naming != Naming::InUnknownUnit);
                if let Some((place, naming)) = column.sole(&found, names)? {
                    return Ok::<_, String>(Source::Named(place, naming.unit()));
                }
            }
            Ok(Source::Suggested(
                (0..names.len()).filter(|&place| columns[0].is_suggested_by(names[place])).collect(),
            ))
        };
        Ok(Self { names, sources: [source(&QUANTITIES[0])?, source(&QUANTITIES[1])?] })
    }

    /// From a value for each name. `with_point` gives one a point for any other decimal mark.
    pub fn read<'v>(
        &self,
        values: &[&'v str],
        with_point: impl Fn(&'v str) -> Result<Cow<'v, str>, String>,
        line: u32,
        builder: &mut Builder,
    ) -> Result<Rating, String> {
        let mut rating = Rating::default();
        for (Quantity { columns, example, fits, read }, source) in QUANTITIES.iter().zip(&self.sources) {
            let suggested = match *source {
                Source::Named(place, _) if values[place].is_empty() => continue,
                Source::Named(place, unit) => {
                    read(&mut rating, &with_point(values[place])?, unit)
                        .map_err(|problem| format!("its `{:.40}`: {problem}", self.names[place]))?;
                    continue;
                }
                Source::Suggested(ref places) => places,
            };
            let what = columns[0].names[0];
            for (place, (name, value)) in self.names.iter().zip(values).enumerate() {
                let value = value.replace(',', ".");
                let is_bare = value.parse::<f64>().is_ok();
                if suggested.contains(&place) && (is_bare || fits(&value)) {
                    return Err(format!(
                        "`{name:.40}` may be the link's {what}: if so, name it like `{example}`, and if not, take it out"
                    ));
                } else if !is_bare && cell::is_numeric(&value) && fits(&value) {
                    let problem =
                        format!("`{name:.40}` is left out, though `{value:.40}` looks like a {what}");
                    builder.warn(
                        line,
                        problem,
                        &format!("if `{name:.40}` is the link's {what}, call it `{what}`"),
                    );
                }
            }
        }
        Ok(rating)
    }
}
