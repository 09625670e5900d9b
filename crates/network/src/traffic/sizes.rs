//! How large messages are: all alike, or drawn from a measured distribution.

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer};
use warpsim_model::{Bytes, Invalid, Random, Warning};

use super::blueprint::Blueprint;
use super::volume::Cost;
use crate::text_file;
use crate::text_or_table::text_or_table;

const FORM: &str = "write a size in bytes and the share of messages that are no larger, as in `4096 0.5`, \
                    in ascending order and ending at 1 or 100";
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
    /// What a size of 1 in the file stands for: `"1460B"`, say, if it counts packets. Default: `"1B"`.
    unit: Option<Bytes>,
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
        let unit = keys.within(&format!("{key}.unit"), given.unit.or(Some(Bytes(1))), Bytes(1)..=largest)?;
        let file_key = format!("{key}.cdf");
        let bands = parse(&text_file::read(keys, &file_key, path, entry.inputs)?, unit, largest).map_err(
            |(line, problem)| keys.invalid(&file_key, format!("{path}, line {line}: {problem}"), FORM),
        )?;
        let median = median(&bands);
        let warning = (given.unit.is_none() && median < SUSPECT_MEDIAN).then(|| Warning {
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

/// The bands of a file, or a line's number and what is wrong with it.
fn parse(text: &str, unit: Bytes, largest: Bytes) -> Result<Vec<Band>, (u32, String)> {
    let (mut bands, mut in_steps, mut last_line) = (Vec::<Band>::new(), false, 1);
    for (line, row) in text_file::lines(text) {
        let fields = row.split(|c: char| c == ',' || c.is_whitespace()).filter(|field| !field.is_empty());
        let number = |field: &str| {
            let number = field.parse().ok().filter(|number: &f64| number.is_finite() && *number >= 0.0);
            number.ok_or_else(|| (line, format!("`{field:.40}` is not a number, from 0 up")))
        };
        let (size, cumulative) = match fields.map(number).collect::<Result<Vec<_>, _>>()?[..] {
            [] => continue,
            [_mean] if bands.is_empty() && !in_steps => {
                in_steps = true;
                continue;
            }
            [size, cumulative] => ((size * unit.0 as f64).round() as u64, cumulative),
            ref other => return Err((line, format!("a row has two numbers, and this has {}", other.len()))),
        };
        if size > largest.0 {
            return Err((line, format!("a message can have {largest} at most")));
        }
        let most = size.max(1);
        let least = match bands.last() {
            Some(before) if most < before.most => return Err((line, "the size goes down".into())),
            Some(before) if cumulative < before.cumulative => {
                return Err((line, "the share goes down".into()));
            }
            Some(before) if !in_steps => most.min(before.most + 1),
            _ => most,
        };
        bands.push(Band { least, most, cumulative });
        last_line = line;
    }
    let whole = bands.last().ok_or((last_line, "there are no sizes".to_owned()))?.cumulative;
    if [1.0, 100.0].iter().all(|scale| (whole / scale - 1.0).abs() > ROUNDING) {
        return Err((last_line, format!("the shares end at {whole}")));
    }
    bands.iter_mut().for_each(|band| band.cumulative /= whole);
    Ok(bands)
}
