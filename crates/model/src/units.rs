//! Quantities with units, and how scenarios spell them: `"500ns"`, `"64KiB"`, `"200Gbps"`.

use std::borrow::Cow;
use std::fmt;
use std::ops::{Add, AddAssign, Mul, Sub, SubAssign};
use std::str::FromStr;

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// How one kind of quantity is spelt.
struct Units {
    what: &'static str,
    example: &'static str,
    /// Ascending; the first is the unit that values are held in.
    scales: &'static [(&'static str, u64)],
    /// Other endings for the names of those, which are read but not written: the usual one, the other, and its factor.
    endings: &'static [(&'static str, &'static str, u64)],
}

impl Units {
    /// Every spelling of a unit, and its scale.
    fn spellings(&self) -> impl Iterator<Item = (String, u64)> {
        let others = self.endings.iter().flat_map(|&(usual, other, factor)| {
            let respell = move |&(name, scale): &(&str, u64)| {
                Some((format!("{}{other}", name.strip_suffix(usual)?), scale * factor))
            };
            self.scales.iter().filter_map(respell)
        });
        self.scales.iter().map(|&(name, scale)| (name.to_owned(), scale)).chain(others)
    }

    /// Parses in integers, so that `"0.1ns"` is exactly 100 ps.
    fn parse(&self, text: &str) -> Result<u64, String> {
        let Units { what, example, scales, .. } = self;
        let trimmed = text.trim();
        let digits = trimmed.find(|c: char| !matches!(c, '0'..='9' | '.' | '_')).unwrap_or(trimmed.len());
        let (number, unit) = (trimmed[..digits].replace('_', ""), trimmed[digits..].trim());
        let (whole, fraction) = number.split_once('.').unwrap_or((&number, ""));
        let Ok(mantissa) = format!("{whole}{fraction}").parse::<u128>() else {
            return Err(format!(
                "\"{text}\" is not {what}: write a number and a unit, such as \"{example}\""
            ));
        };
        let (exponent, unit) = split_exponent(unit);
        let unit = unit.replace(['µ', 'μ'], "u");
        let usual = scales.iter().find(|(name, _)| *name == unit).map(|&(_, scale)| scale);
        let Some(scale) = usual.or_else(|| Some(self.spellings().find(|(name, _)| *name == unit)?.1)) else {
            let names: Vec<_> = scales.iter().map(|(name, _)| *name).collect();
            return Err(format!(
                "\"{text}\" has no known unit: write one of {}, as in \"{example}\"",
                names.join(", ")
            ));
        };
        let too_large = || format!("\"{text}\" is too large");
        let exponent = i64::from(exponent) - fraction.len() as i64;
        let scaled = 10u128
            .checked_pow(exponent.max(0) as u32)
            .and_then(|power| power.checked_mul(mantissa)?.checked_mul(scale.into()));
        let scaled = scaled.ok_or_else(too_large)?;
        match 10u128.checked_pow((-exponent).max(0) as u32) {
            Some(divisor) if scaled % divisor == 0 => (scaled / divisor).try_into().map_err(|_| too_large()),
            _ => Err(format!("\"{text}\" is not a whole number of {}", scales[0].0)),
        }
    }

    fn schema(&self) -> Schema {
        let names: Vec<_> = self.spellings().map(|(name, _)| name).collect();
        json_schema!({
            "type": "string",
            "title": self.what,
            "pattern": format!("^ *[0-9._]+([eE][-+]?[0-9]+)? *({}) *$", names.join("|").replace('u', "[uµμ]")),
            "examples": [self.example],
            "x-units": names,
        })
    }

    /// Writes the value exactly, in the largest unit that needs three decimals at most. With a precision, as in `{:.4}`, one
    /// that would take more digits than that is rounded to so many.
    fn write(&self, value: u64, f: &mut fmt::Formatter) -> fmt::Result {
        let exact = self.exactly(value);
        let Some(digits) = f.precision() else { return f.pad(&exact) };
        if exact.bytes().filter(u8::is_ascii_digit).count() <= digits {
            return f.write_str(&exact);
        }
        let (name, scale) = self.scales.iter().rfind(|(_, scale)| value >= *scale).unwrap_or(&self.scales[0]);
        let decimals = digits.saturating_sub((value / scale).max(1).ilog10() as usize + 1);
        let number = format!("{:.decimals$}", value as f64 / *scale as f64);
        let number = if decimals > 0 { number.trim_end_matches('0').trim_end_matches('.') } else { &number };
        write!(f, "{number}{name}")
    }

    fn exactly(&self, value: u64) -> String {
        let thousandths = u128::from(value) * 1000;
        let fits = |(_, scale): &&(&str, u64)| value >= *scale && thousandths % u128::from(*scale) == 0;
        let (name, scale) = self.scales.iter().rfind(fits).unwrap_or(&self.scales[0]);
        let fraction = format!(".{:03}", thousandths / u128::from(*scale) % 1000);
        format!("{}{}{name}", value / scale, fraction.trim_end_matches('0').trim_end_matches('.'))
    }
}

/// Parts `e-3 ms` into -3 and `ms`. Without an exponent, it is 0.
fn split_exponent(text: &str) -> (i16, &str) {
    let split = text.strip_prefix(['e', 'E']).and_then(|rest| {
        let unit = rest.trim_start_matches(|c: char| matches!(c, '0'..='9' | '-' | '+'));
        Some((rest[..rest.len() - unit.len()].parse().ok()?, unit.trim_start()))
    });
    split.unwrap_or((0, text))
}

impl de::Visitor<'_> for &Units {
    type Value = u64;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} with its unit, in quotes, such as \"{}\"", self.what, self.example)
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<u64, E> {
        self.parse(text).map_err(E::custom)
    }
}

/// Defines a quantity: text with a unit in scenarios, and a bare integer in binary formats.
macro_rules! quantity {
    ($(#[$doc:meta])* $name:ident, $overflow:literal, $units:expr) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, crate::Portable)]
        #[derive(zerocopy::IntoBytes, zerocopy::FromBytes, zerocopy::Immutable)]
        #[repr(transparent)]
        pub struct $name(pub u64);

        impl $name {
            const UNITS: Units = $units;
            /// None at all.
            pub const ZERO: Self = Self(0);
            /// The most that can be held.
            pub const MAX: Self = Self(u64::MAX);

            /// The message of the panic when a sum or a product is too large, in any build.
            pub const OVERFLOW: &str = $overflow;

            #[cold]
            #[track_caller]
            pub(crate) fn overflow() -> ! {
                panic!("{}", Self::OVERFLOW)
            }

            /// The sum, or [`Self::MAX`] if that is less.
            #[inline]
            pub const fn saturating_add(self, other: Self) -> Self {
                Self(self.0.saturating_add(other.0))
            }

            /// The difference, or zero if that is more.
            #[inline]
            pub const fn saturating_sub(self, other: Self) -> Self {
                Self(self.0.saturating_sub(other.0))
            }
        }

        impl Add for $name {
            type Output = Self;
            #[inline]
            fn add(self, other: Self) -> Self {
                Self(self.0.checked_add(other.0).unwrap_or_else(|| Self::overflow()))
            }
        }

        impl Sub for $name {
            type Output = Self;
            #[inline]
            fn sub(self, other: Self) -> Self {
                Self(self.0 - other.0)
            }
        }

        impl Mul<u64> for $name {
            type Output = Self;
            #[inline]
            fn mul(self, factor: u64) -> Self {
                Self(self.0.checked_mul(factor).unwrap_or_else(|| Self::overflow()))
            }
        }

        impl AddAssign for $name {
            #[inline]
            fn add_assign(&mut self, other: Self) {
                *self = *self + other;
            }
        }

        impl SubAssign for $name {
            #[inline]
            fn sub_assign(&mut self, other: Self) {
                self.0 -= other.0;
            }
        }

        impl FromStr for $name {
            type Err = String;
            fn from_str(text: &str) -> Result<Self, String> {
                Self::UNITS.parse(text).map(Self)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                Self::UNITS.write(self.0, f)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                fmt::Display::fmt(self, f)
            }
        }

        impl JsonSchema for $name {
            fn schema_name() -> Cow<'static, str> {
                stringify!($name).into()
            }

            fn json_schema(_: &mut SchemaGenerator) -> Schema {
                Self::UNITS.schema()
            }
        }

        impl Serialize for $name {
            #[inline]
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() { serializer.collect_str(self) } else { self.0.serialize(serializer) }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            #[inline]
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    deserializer.deserialize_str(&Self::UNITS).map(Self)
                } else {
                    u64::deserialize(deserializer).map(Self)
                }
            }
        }
    };
}

const KILO: u64 = 1000;

quantity! {
    /// An instant or a span of virtual time, in picoseconds.
    Time,
    "the run needs a time beyond the end of virtual time, which lasts 213 days",
    Units {
        what: "a time",
        example: "500ns",
        scales: &[("ps", 1), ("ns", KILO), ("us", KILO.pow(2)), ("ms", KILO.pow(3)), ("s", KILO.pow(4))],
        endings: &[],
    }
}

quantity! {
    /// An amount of data.
    Bytes,
    "a size does not fit in 64 bits",
    Units {
        what: "a size",
        example: "64KiB",
        scales: &[
            ("B", 1),
            ("kB", KILO),
            ("KB", KILO),
            ("KiB", 1 << 10),
            ("MB", KILO.pow(2)),
            ("MiB", 1 << 20),
            ("GB", KILO.pow(3)),
            ("GiB", 1 << 30),
            ("TB", KILO.pow(4)),
            ("TiB", 1 << 40),
        ],
        endings: &[],
    }
}

quantity! {
    /// A rate of transmission, in bits a second.
    Bandwidth,
    "a bandwidth does not fit in 64 bits",
    Units {
        what: "a bandwidth",
        example: "200Gbps",
        scales: &[
            ("bps", 1),
            ("kbps", KILO),
            ("Kbps", KILO),
            ("Mbps", KILO.pow(2)),
            ("Gbps", KILO.pow(3)),
            ("Tbps", KILO.pow(4)),
        ],
        endings: &[("bps", "b/s", 1), ("bps", "bit/s", 1), ("bps", "B/s", 8), ("bps", "Bps", 8)],
    }
}

impl Time {
    /// This many nanoseconds.
    pub const fn from_ns(ns: u64) -> Self {
        Self(ns * KILO)
    }
}

impl Bandwidth {
    /// How long `size` takes to transmit, rounded up to a picosecond.
    #[inline]
    pub fn time_for(self, size: Bytes) -> Time {
        // A division of one word is much quicker.
        if let Some(bit_picoseconds) = size.0.checked_mul(8 * KILO.pow(4)) {
            return Time(bit_picoseconds.div_ceil(self.0));
        }
        let bit_picoseconds = u128::from(size.0) * 8 * u128::from(KILO.pow(4));
        Time(bit_picoseconds.div_ceil(self.0.into()).try_into().unwrap_or(u64::MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_precision_rounds_only_what_would_take_more_digits() {
        assert_eq!(format!("{:.4}", Time(58_097_600)), "58.1us");
        assert_eq!(format!("{:.4}", Bytes(225_361_008)), "214.9MiB");
        assert_eq!(format!("{:.4}", Bytes(2_392_000)), "2.392MB");
        assert_eq!(format!("{:.2} {:.2}", Bytes(1000 << 20), Bytes(0)), "1GB 0B");
    }

    #[test]
    fn decimals_are_read_exactly() {
        assert_eq!("0.1ns".parse(), Ok(Time(100)));
        assert_eq!("1.5 KiB".parse(), Ok(Bytes(1536)));
        assert_eq!("2µs".parse(), Ok(Time(2_000_000)));
    }

    #[test]
    fn exponents_are_read_exactly() {
        assert_eq!("1e-3 ms".parse(), Ok(Time(1_000_000)));
        assert_eq!("2.5E+6B".parse(), Ok(Bytes(2_500_000)));
        assert!("1e99B".parse::<Bytes>().is_err() && "1e-99B".parse::<Bytes>().is_err());
    }

    #[test]
    fn a_capital_b_in_a_bandwidth_means_bytes() {
        for text in ["200Gbps", "200 Gb/s", "200Gbit/s", "25GB/s", "25 GBps", "25000MB/s"] {
            assert_eq!(text.parse(), Ok(Bandwidth(200_000_000_000)), "{text}");
        }
        assert!("25gb/s".parse::<Bandwidth>().is_err());
    }

    #[test]
    fn nonsense_is_refused() {
        for text in ["", "ns", "5", "-5ns", "0.5ps", "1.2.3ns", "5 parsecs", "99999999999s"] {
            assert!(text.parse::<Time>().is_err(), "{text}");
        }
    }

    #[test]
    fn what_is_printed_reads_back_the_same() {
        for value in [0, 1, 999, 1000, 1500, 1536, 65_536, 123_456_789, u64::MAX] {
            assert_eq!(Time(value).to_string().parse(), Ok(Time(value)));
            assert_eq!(Bytes(value).to_string().parse(), Ok(Bytes(value)));
        }
        assert_eq!(Time(166_400).to_string(), "166.4ns");
    }

    #[test]
    fn transmission_time_rounds_up() {
        assert_eq!(Bandwidth(200_000_000_000).time_for(Bytes(4160)), Time(166_400));
        assert_eq!(Bandwidth(3_000_000_000_000).time_for(Bytes(1)), Time(3));
    }
}
