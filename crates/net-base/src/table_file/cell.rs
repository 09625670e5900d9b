//! The numbers in a table's cells, as programs and spreadsheets write them.

use std::str::FromStr;

use warpsim_model::{Bandwidth, Bytes, Time};

/// Whether a cell holds a number, a quantity, or the error that stands in a number's place.
pub fn is_numeric(cell: &str) -> bool {
    cell.starts_with(|c: char| c.is_ascii_digit() || "#-+.".contains(c)) && !cell.starts_with("# ")
        || cell.parse::<f64>().is_ok()
}

/// Whether it is a number without a unit.
pub fn is_bare(cell: &str) -> bool {
    cell.replace(',', ".").parse::<f64>().is_ok()
}

/// Whether it is a number whose amount depends on a unit that it does not have.
pub fn lacks_a_unit(cell: &str) -> bool {
    cell.ends_with(|c: char| c.is_ascii_digit() || c == '.') && cell.parse() != Ok(0.0)
}

/// A whole number, which may be written as `12.0` or `1e6`.
pub fn integer<T: FromStr>(word: &str) -> Option<T> {
    word.parse().ok().or_else(|| {
        let is_exact = |number: &f64| number.fract() == 0.0 && number.abs() <= (1u64 << 53) as f64;
        (word.parse().ok().filter(is_exact)? as i64).to_string().parse().ok()
    })
}

/// So many of a `unit`. Whole numbers are exact, and others are rounded.
pub fn scaled(word: &str, unit: u64) -> Option<u64> {
    match word.parse::<u64>() {
        Ok(count) => Some(count.saturating_mul(unit)),
        Err(_) => word
            .parse()
            .ok()
            .filter(|&count| count >= 0.0)
            .map(|count: f64| (count * unit as f64).round() as u64),
    }
}

/// The picoseconds in a unit of time, whatever its case.
pub fn time_unit(word: &str) -> Option<u64> {
    one(&word.to_lowercase(), &[], |Time(picoseconds)| picoseconds)
}

/// The bytes in a unit of size.
pub fn size_unit(word: &str) -> Option<u64> {
    one(word, &["B", "kB", "KiB", "MB", "MiB", "GB", "GiB"], |Bytes(bytes)| bytes)
}

/// The bits a second in a unit of bandwidth.
pub fn bandwidth_unit(word: &str) -> Option<u64> {
    one(word, &["bps", "kbps", "Mbps", "Gbps", "Tbps"], |Bandwidth(rate)| rate)
}

/// The amount of a unit, which may be a quantity such as `100ns`.
fn one<T: FromStr>(word: &str, units: &[&str], amount: fn(T) -> u64) -> Option<u64> {
    let (count, unit) = word.split_at(word.find(char::is_alphabetic)?);
    let count = if count.is_empty() { "1" } else { count };
    format!("{count}{}", respelt(unit, units)).parse().ok().map(amount).filter(|&amount| amount > 0)
}

/// A heading that is all in one case tells nothing by it. Otherwise the case tells bits from bytes.
fn respelt<'a>(word: &'a str, units: &[&'a str]) -> &'a str {
    let is_in_one_case = !(word.contains(char::is_lowercase) && word.contains(char::is_uppercase));
    units.iter().find(|unit| is_in_one_case && unit.eq_ignore_ascii_case(word)).unwrap_or(&word)
}
