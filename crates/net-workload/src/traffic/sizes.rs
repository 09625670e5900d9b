//! How large messages are: all alike, or drawn from a measured distribution.

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer};
use warpsim_model::{Bytes, Invalid, Random, Warning};

use super::blueprint::Blueprint;
use super::size_file::{self, Counted, FORM, Point, Points};
use super::volume::Cost;
use crate::scenario::text_or_table::text_or_table;
use crate::text_file::{self, Flaw, at};

/// How far rounding may leave the last share from the whole.
const ROUNDING: f64 = 1e-3;
/// A distribution whose median is below this may count packets, as the well-known web search and data mining ones do.
const SUSPECT_MEDIAN: u64 = 100;

/// The size of messages: a quantity such as `"64KiB"`, or `{ cdf = "FILE" }` to draw each one's from a
/// measured distribution.
#[derive(Clone, Debug, JsonSchema)]
#[schemars(untagged)]
pub enum Size {
    /// The size of every message.
    Fixed(Bytes),
    /// A measured distribution of sizes.
    Measured(SizeFile),
}

/// A measured distribution of sizes.
#[derive(Clone, Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SizeFile {
    /// A file with lines of bytes and cumulative share, ascending to 1 or to 100.
    cdf: String,
    /// What a size of 1 in the file stands for: `"1460B"`, say, if it counts packets. Default: the unit in its heading, or
    /// `"1B"` if it has no title or comment.
    unit: Option<Bytes>,
    #[serde(skip)]
    counts_tokens: bool,
}

impl Size {
    /// For a file of counts of tokens, each of which then stands for as many bytes.
    pub(super) fn counts_in(path: &str) -> Self {
        Self::Measured(SizeFile { cdf: path.into(), unit: None, counts_tokens: true })
    }
}

impl<'de> Deserialize<'de> for Size {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let expected = "a size in quotes, such as \"64KiB\", or { cdf = \"FILE\" }";
        text_or_table(deserializer, expected, Self::Fixed, Self::Measured)
    }
}

/// The sizes that a key of the type [`Size`] stands for.
pub enum Sizes {
    /// All are alike.
    Fixed(Bytes),
    /// Each is drawn at random.
    Measured(Distribution),
}

pub struct Distribution {
    bands: Vec<Band>,
    warning: Option<Warning>,
}

/// Sizes that are all equally likely.
pub struct Band {
    least: u64,
    most: u64,
    /// The share of messages in this band and those before it.
    cumulative: f64,
}

impl Sizes {
    /// Checks the value of `key`, and reads any file that it names.
    pub fn new(key: &str, given: &Size, entry: &mut Blueprint) -> Result<Self, Invalid> {
        match given {
            &Size::Fixed(size) => {
                entry.keys.within(key, size, Bytes(1)..=entry.largest_message()).map(Self::Fixed)
            }
            Size::Measured(given) => Distribution::new(key, given, entry).map(Self::Measured),
        }
    }

    /// A warning, if they look as if they were meant to be in packets.
    pub fn warning(&self) -> Option<Warning> {
        match self {
            Self::Fixed(_) => None,
            Self::Measured(distribution) => distribution.warning.clone(),
        }
    }

    /// The size of the next message. A fixed one draws no random number.
    #[inline]
    pub fn draw(&self, random: &mut Random) -> Bytes {
        match self {
            Self::Fixed(size) => *size,
            Self::Measured(Distribution { bands, .. }) => {
                let share = random.fraction();
                let band =
                    &bands[bands.partition_point(|band| band.cumulative <= share).min(bands.len() - 1)];
                Bytes(band.least + random.below(band.most - band.least + 1))
            }
        }
    }

    /// The mean of a size.
    pub fn mean(&self) -> f64 {
        let (bands, mut below) = match self {
            Self::Fixed(size) => return size.0 as f64,
            Self::Measured(distribution) => (&distribution.bands, 0.0),
        };
        let part = |band: &Band| {
            (band.cumulative - std::mem::replace(&mut below, band.cumulative))
                * (band.least + band.most) as f64
                / 2.0
        };
        bands.iter().map(part).sum()
    }

    /// The mean square of a size, over the square of the mean.
    pub fn burstiness(&self) -> f64 {
        let Self::Measured(Distribution { bands, .. }) = self else { return 1.0 };
        let (mut mean, mut square, mut below) = (0.0, 0.0, 0.0);
        for band in bands {
            let share = band.cumulative - std::mem::replace(&mut below, band.cumulative);
            let (least, most) = (band.least as f64, band.most as f64);
            mean += share * (least + most) / 2.0;
            square += share * (least * least + least * most + most * most) / 3.0;
        }
        square / (mean * mean)
    }

    /// What a message takes on average. It is exact, headers and all, so that a stream's `load` holds.
    pub fn cost(&self, entry: &Blueprint) -> Cost {
        let bands = match self {
            Self::Fixed(size) => return entry.cost(*size),
            Self::Measured(distribution) => &distribution.bands,
        };
        let mtu = u128::from(entry.mtu().0);
        let packets_of_all_up_to = |size: u64| {
            let (full, rest) = (u128::from(size) / mtu, u128::from(size) % mtu);
            mtu * full * (full + 1) / 2 + rest * (full + 1)
        };
        let (mut bytes, mut packets, mut below) = (0.0, 0.0, 0.0);
        for &Band { least, most, cumulative } in bands {
            let share = cumulative - std::mem::replace(&mut below, cumulative);
            let in_band = packets_of_all_up_to(most) - packets_of_all_up_to(least - 1);
            bytes += share * (least + most) as f64 / 2.0;
            packets += share * in_band as f64 / (most - least + 1) as f64;
        }
        entry.cost_of(bytes, packets)
    }
}

impl Distribution {
    fn new(key: &str, given: &SizeFile, entry: &mut Blueprint) -> Result<Self, Invalid> {
        let (keys, path, largest) = (entry.keys, &given.cdf, entry.largest_message());
        let unit = given
            .unit
            .map(|unit| keys.within(&format!("{key}.unit"), unit, Bytes(1)..=largest))
            .transpose()?;
        let file_key = format!("{key}.cdf");
        let text = text_file::read(keys, &file_key, path, entry.inputs)?;
        let counted =
            unit.map_or(if given.counts_tokens { Counted::Tokens } else { Counted::Unsaid }, Counted::In);
        let points =
            size_file::parse(&text, counted).and_then(|points| Ok((bands(&points, largest)?, points)));
        let (bands, points) = points.map_err(|flaw| flaw.blame(keys, &file_key, path))?;
        if let Some(unused) = points.unused {
            entry.inputs.warn(unused.blame(keys, &file_key, path));
        }
        let median = median(&bands);
        let warning = (!points.has_unit && median < SUSPECT_MEDIAN).then(|| Warning {
            code: "size_unit",
            text: format!(
                "Half of the messages in {path} have {median} bytes or fewer, so its sizes may be in packets. If they \
                 are, give `{}.{key}` a `unit` such as \"1460B\". If they are in bytes, say so with `unit = \"1B\"`.",
                keys.0
            ),
        });
        Ok(Self { bands, warning })
    }
}

fn median(bands: &[Band]) -> u64 {
    let middle = bands.partition_point(|band| band.cumulative < 0.5);
    let below = middle.checked_sub(1).map_or(0.0, |before| bands[before].cumulative);
    let Band { least, most, cumulative } = bands[middle];
    least + ((most - least) as f64 * (0.5 - below) / (cumulative - below)) as u64
}

fn bands(file: &Points, largest: Bytes) -> Result<Vec<Band>, Flaw> {
    let mut bands = Vec::<Band>::new();
    for &Point { line, size, cumulative } in &file.points {
        let flaw = |problem: &str| Err(at(line, FORM)(problem.into()));
        if size > largest.0 {
            return flaw(&format!("a message can have {largest} at most"));
        }
        let most = size.max(1);
        let least = match bands.last() {
            Some(before) if most < before.most => return flaw("the size goes down"),
            Some(before) if cumulative < before.cumulative => return flaw("the share goes down"),
            Some(before) if !file.is_in_steps => most.min(before.most + 1),
            _ => most,
        };
        bands.push(Band { least, most, cumulative });
    }
    let last = file.points.last().ok_or_else(|| at(1, FORM)("there are no sizes".into()))?;
    let whole = last.cumulative;
    if [1.0, 100.0].iter().all(|scale| (whole / scale - 1.0).abs() > ROUNDING) {
        return Err(at(last.line, FORM)(format!("the shares end at {whole}")));
    }
    bands.iter_mut().for_each(|band| band.cumulative /= whole);
    Ok(bands)
}
