//! Finds a link's latency, its bandwidth and its count of cables among the columns or the attributes of any format.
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

/// How many parallel cables a row or an edge stands for.
const CABLES: Column = Column {
    names: &["cables", "links", "count", "quantity", "qty"],
    fillers: &["number", "num", "no", "n", "of", "parallel", "cable", "link"],
    unit: None,
    is_required: false,
};
const MOST_CABLES: u32 = 256;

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

#[derive(Default)]
struct Source {
    /// The place of the field that has it, and the unit in that one's name.
    named: Option<(usize, Option<u64>)>,
    /// Whether that name says so whatever the value, as `lat` does not.
    is_certain: bool,
    /// The places of the names that come close.
    suggested: Vec<usize>,
    /// The places of fields such as `unit`.
    units: Vec<usize>,
}

pub struct Fields<'a> {
    names: &'a [&'a str],
    sources: [Source; 2],
    cables: Option<usize>,
}

impl<'a> Fields<'a> {
    pub fn new(names: &'a [&'a str]) -> Result<Self, String> {
        let source = |Quantity { columns, .. }: &Quantity| {
            let mut source = Source::default();
            for (column, is_usual) in columns.iter().zip([true, false]) {
                let mut found = column.candidates(names);
                found.retain(|&(_, naming)| naming != Naming::InUnknownUnit);
                if let Some((place, naming)) = column.sole(&found, names)? {
                    (source.named, source.is_certain) =
                        (Some((place, naming.unit())), is_usual || naming != Naming::Bare);
                    break;
                }
            }
            let doubtful = (0..names.len()).take_while(|_| !source.is_certain);
            let has_odd_unit = |name: &str| {
                name.ends_with([')', ']'])
                    && columns[1].naming(name) == Some(Naming::InUnknownUnit)
                    && columns[0].is_among_the_words_of(name)
            };
            let is_close =
                |&place: &usize| columns[0].is_suggested_by(names[place]) || has_odd_unit(names[place]);
            source.suggested = doubtful.filter(is_close).collect();
            source.units =
                (0..names.len()).filter(|&place| columns[1].has_its_units_in(names[place])).collect();
            Ok::<_, String>(source)
        };
        let cables = CABLES.sole(&CABLES.candidates(names), names)?.map(|(place, _)| place);
        Ok(Self { names, cables, sources: [source(&QUANTITIES[0])?, source(&QUANTITIES[1])?] })
    }

    /// Whether the field at this place has been read for any link.
    pub fn has_used(&self, place: usize, builder: &Builder) -> bool {
        let has_fitted = builder.doubts.get(self.names[place]).is_some_and(|doubt| doubt.0);
        let is_source = |source: &Source| {
            source.named.is_some_and(|named| named.0 == place && (source.is_certain || has_fitted))
        };
        self.cables == Some(place) || self.sources.iter().any(is_source)
    }

    /// How many cables a link with these values has.
    pub fn cables(&self, values: &[&str]) -> Result<u32, String> {
        let Some(place) = self.cables else { return Ok(1) };
        cell::integer(values[place]).filter(|&count| count <= MOST_CABLES).ok_or_else(|| {
            let (name, value) = (self.names[place], values[place]);
            format!("its `{name:.40}`, `{value:.40}`, is not a number of cables from 0 to {MOST_CABLES}")
        })
    }

    /// Whether a field of this name can say anything of a link.
    pub fn is_read(name: &str) -> bool {
        let mut columns = QUANTITIES.iter().flat_map(|quantity| &quantity.columns).chain([&CABLES]);
        columns.any(|column| column.naming(name).is_some_and(|naming| naming != Naming::InUnknownUnit))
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
            let fits = |value: &str| fits(&value.replace(',', "."));
            let mut named = source.named;
            if let Some((place, _)) = named.filter(|_| !source.is_certain) {
                let (value, does_fit) = (values[place], fits(values[place]));
                if !value.is_empty() {
                    note_doubtful(self.names[place], (value, does_fit), line, builder)?;
                }
                named = named.filter(|_| does_fit);
            }
            let what = columns[0].names[0];
            if let Some(&place) =
                source.units.iter().find(|&&place| is_dropped(values[place], &columns[0], named, values))
            {
                return Err(format!(
                    "`{:.40}` in `{:.40}` may be the unit of the link's {what}: name that like `{example}`, and take this out",
                    values[place], self.names[place]
                ));
            }
            if let Some((place, unit)) = named {
                if !values[place].is_empty() {
                    read(&mut rating, &with_point(values[place])?, unit)
                        .map_err(|problem| format!("its `{:.40}`: {problem}", self.names[place]))?;
                }
                continue;
            }
            for (place, (name, value)) in self.names.iter().zip(values).enumerate() {
                let is_bare = cell::is_bare(value);
                if source.suggested.contains(&place) && (is_bare || fits(value)) {
                    return Err(format!(
                        "`{name:.40}` may be the link's {what}: if so, name it like `{example}`, and if not, take it out"
                    ));
                } else if !is_bare && cell::is_numeric(value) && fits(value) {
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

/// Whether a `word` is a unit of this column, and may be that of a bare number which is not read in it.
fn is_dropped(word: &str, column: &Column, named: Option<(usize, Option<u64>)>, values: &[&str]) -> bool {
    let stated = column.unit.filter(|_| word.starts_with(char::is_alphabetic)).and_then(|unit| unit(word));
    stated.is_some()
        && match named {
            Some((place, unit)) => cell::is_bare(values[place]) && unit.is_some() && unit != stated,
            None => values.iter().any(|value| cell::is_bare(value)),
        }
}

/// A field that has a latency or a bandwidth for one link means that for all.
fn note_doubtful(
    name: &str,
    (value, fits): (&str, bool),
    line: u32,
    builder: &mut Builder,
) -> Result<(), String> {
    let (has_fitted, misfit) = builder.doubts.entry(name.to_owned()).or_default();
    *has_fitted |= fits;
    if !fits && misfit.is_none() {
        *misfit = Some(format!(
            "`{name:.40}` has a number with a unit for some links, but `{value:.40}` in line {line}"
        ));
    }
    misfit.clone().filter(|_| *has_fitted).map_or(Ok(()), Err)
}
