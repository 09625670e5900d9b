//! How large messages are: all alike, or drawn from a measured distribution.

use warpsim_model::{Bytes, Inputs, Invalid, Random, Warning};

use super::Entry;
use crate::scenario::{self, Size};
use crate::text_file;

const FORM: &str = "write a size in bytes and the share of messages that are no larger, as in `4096 0.5`, \
                    in ascending order and ending at 1 or 100";
/// How far rounding may leave the last share from the whole.
const ROUNDING: f64 = 1e-3;
/// A distribution whose median is below this may count packets, as the well-known web search and data mining ones do.
const SUSPECT_MEDIAN: u64 = 100;

pub enum Sizes {
    Fixed(Bytes),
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

/// What one message takes on average.
#[derive(Clone, Copy)]
pub struct Cost {
    pub packets: f64,
    /// How long it takes to leave an endpoint, in picoseconds.
    pub wire_time: f64,
}

impl Sizes {
    pub(super) fn new(
        key: &str,
        given: &Option<Size>,
        entry: &Entry,
        inputs: &mut dyn Inputs,
    ) -> Result<Self, Invalid> {
        match entry.keys.required(key, given.as_ref())? {
            &Size::Fixed(size) => {
                entry.keys.within(key, Some(size), Bytes(1)..=entry.largest_message()).map(Self::Fixed)
            }
            Size::Measured(given) => Distribution::new(key, given, entry, inputs).map(Self::Measured),
        }
    }

    /// A warning, if they look as if they were meant to be in packets.
    pub fn warning(&self) -> Option<Warning> {
        match self {
            Self::Fixed(_) => None,
            Self::Measured(distribution) => distribution.warning.clone(),
        }
    }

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

    /// The mean square of a size, over the square of the mean.
    pub(super) fn burstiness(&self) -> f64 {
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

    /// It is exact, headers and all, so that a stream's `load` holds.
    pub(super) fn cost(&self, entry: &Entry) -> Cost {
        let bands = match self {
            Self::Fixed(size) => return entry.cost(*size),
            Self::Measured(distribution) => &distribution.bands,
        };
        let mtu = u128::from(entry.network.transport.mtu);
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
    fn new(
        key: &str,
        given: &scenario::Distribution,
        entry: &Entry,
        inputs: &mut dyn Inputs,
    ) -> Result<Self, Invalid> {
        let (keys, path, largest) = (entry.keys, &given.cdf, entry.largest_message());
        let unit = keys.within(&format!("{key}.unit"), given.unit.or(Some(Bytes(1))), Bytes(1)..=largest)?;
        let file_key = format!("{key}.cdf");
        let bands = parse(&text_file::read(keys, &file_key, path, inputs)?, unit, largest).map_err(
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
