//! How large messages are: all alike, or drawn from a measured distribution.

use warpsim_model::{Bytes, Inputs, Invalid, Random};

use super::Entry;
use crate::scenario::Size;
use crate::text_file;

const FORM: &str = "write a size in bytes and the share of messages that are no larger, as in `4096 0.5`, \
                    in ascending order and ending at 1 or 100";
/// How far rounding may leave the last share from the whole.
const ROUNDING: f64 = 1e-3;

pub enum Sizes {
    Fixed(Bytes),
    Measured(Vec<Band>),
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
        let path = match entry.keys.required(key, given.as_ref())? {
            &Size::Fixed(size) => {
                return entry
                    .keys
                    .within(key, Some(size), Bytes(1)..=entry.largest_message())
                    .map(Self::Fixed);
            }
            Size::Measured(distribution) => &distribution.cdf,
        };
        let key = format!("{key}.cdf");
        parse(&text_file::read(entry.keys, &key, path, inputs)?, entry.largest_message())
            .map(Self::Measured)
            .map_err(|(line, problem)| {
                entry.keys.invalid(&key, format!("{path}, line {line}: {problem}"), FORM)
            })
    }

    #[inline]
    pub fn draw(&self, random: &mut Random) -> Bytes {
        match self {
            Self::Fixed(size) => *size,
            Self::Measured(bands) => {
                let share = random.fraction();
                let band =
                    &bands[bands.partition_point(|band| band.cumulative <= share).min(bands.len() - 1)];
                Bytes(band.least + random.below(band.most - band.least + 1))
            }
        }
    }

    /// It is exact, headers and all, so that a stream's `load` holds.
    pub(super) fn cost(&self, entry: &Entry) -> Cost {
        let bands = match self {
            Self::Fixed(size) => return entry.cost(*size),
            Self::Measured(bands) => bands,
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

/// The bands of a file, or a line's number and what is wrong with it.
fn parse(text: &str, largest: Bytes) -> Result<Vec<Band>, (u32, String)> {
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
            [size, cumulative] => (size.round() as u64, cumulative),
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
