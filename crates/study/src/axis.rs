//! `--vary KEY=A,B,C`, where each value may be a range `FIRST:LAST:STEP`.

use std::str::FromStr;

use crate::scenario::Override;

pub(super) const MOST_RUNS: usize = 100_000;

/// A scenario key, and the values that it is to take, as they would be typed.
#[derive(Clone, Debug)]
pub struct Axis {
    pub key: String,
    pub values: Vec<String>,
}

impl FromStr for Axis {
    type Err = &'static str;

    fn from_str(argument: &str) -> Result<Self, Self::Err> {
        const FORM: &str = "write a key, = and values with commas between, as in traffic.0.load=0.2,0.4";
        let Override { key, .. } = argument.parse().map_err(|_| FORM)?;
        let values =
            split(argument.split_once('=').ok_or(FORM)?.1).ok_or("a bracket or a quote is unmatched")?;
        if values.contains(&"") {
            return Err("one of the values is empty");
        }
        Ok(Self { key, values: values.into_iter().map(expand).collect::<Result<Vec<_>, _>>()?.concat() })
    }
}

/// The values of a range such as `0.1:0.9:0.1` or `8KiB:64KiB:x2`. Anything else stands for itself.
fn expand(text: &str) -> Result<Vec<String>, &'static str> {
    const FORM: &str =
        "write a range as FIRST:LAST:STEP, rising and in one unit, as in 0.1:0.9:0.1 or 8KiB:64KiB:x2";
    let is_digit = |character: char| character.is_ascii_digit() || character == '.';
    if !text.starts_with(is_digit) || !text.contains(':') {
        return Ok(vec![text.to_owned()]);
    }
    let [first, last, step] = Vec::from_iter(text.split(':'))[..] else { return Err(FORM) };
    let unit = first.trim_start_matches(is_digit);
    let factor = step.strip_prefix('x').map(str::parse::<u8>).transpose().map_err(|_| FORM)?;
    let numbers = [first, last, if factor.is_some() { first } else { step }]
        .map(|part| part.strip_suffix(unit).map(|number| number.split_once('.').unwrap_or((number, ""))));

    // Counting in units of the last decimal keeps 0.3 from becoming 0.30000000000000004.
    let decimals = numbers.iter().flatten().map(|(_, fraction)| fraction.len()).max().unwrap_or(0);
    if decimals > u64::MAX.ilog10() as usize {
        return Err("a range can't have so many decimals");
    }
    let count = |(whole, fraction)| format!("{whole}{fraction:0<decimals$}").parse::<u64>().ok();
    let [Some(first), Some(last), Some(step @ 1..)] = numbers.map(|number| number.and_then(count)) else {
        return Err(FORM);
    };
    let next = |&value: &u64| factor.map_or(value.checked_add(step), |by| value.checked_mul(by.into()));
    if first > last || factor.is_some_and(|factor| factor < 2) {
        return Err(FORM);
    }
    let show = |value: u64| {
        let digits = format!("{value:0width$}", width = decimals + 1);
        let (whole, fraction) = digits.split_at(digits.len() - decimals);
        format!("{}{unit}", format!("{whole}.{fraction}").trim_end_matches('0').trim_end_matches('.'))
    };
    let values = std::iter::successors(Some(first), next).take_while(|&value| value <= last);
    // One too many is enough for the plan to be refused.
    Ok(values.take(MOST_RUNS + 1).map(show).collect())
}

/// Splits at the commas that are in no TOML list, table or string.
fn split(text: &str) -> Option<Vec<&str>> {
    let (mut values, mut start, mut depth, mut quote) = (Vec::new(), 0, 0_usize, None);
    let mut characters = text.char_indices();
    while let Some((at, character)) = characters.next() {
        match (quote, character) {
            (Some('"'), '\\') => _ = characters.next(),
            (Some(opening), _) => quote = quote.filter(|_| character != opening),
            (None, '"' | '\'') => quote = Some(character),
            (None, '[' | '{') => depth += 1,
            (None, ']' | '}') => depth = depth.checked_sub(1)?,
            (None, ',') if depth == 0 => {
                values.push(text[start..at].trim());
                start = at + 1;
            }
            (None, _) => {}
        }
    }
    values.push(text[start..].trim());
    (depth == 0 && quote.is_none()).then_some(values)
}

/// One value from each axis, in every way. The last axis varies fastest.
pub(super) fn combinations(axes: &[Axis]) -> Vec<Vec<String>> {
    axes.iter().fold(vec![Vec::new()], |heads, axis| {
        let extend = |head: Vec<String>| {
            axis.values.iter().map(move |value| [&head[..], std::slice::from_ref(value)].concat())
        };
        heads.into_iter().flat_map(extend).collect()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commas_in_lists_tables_and_strings_do_not_split() {
        let axis: Axis = r#"a.b=1, [2,[3,4]],{c=5,d="],"},"e\",f",'g,\'"#.parse().unwrap();
        assert_eq!(axis.key, "a.b");
        assert_eq!(axis.values, ["1", "[2,[3,4]]", r#"{c=5,d="],"}"#, r#""e\",f""#, r"'g,\'"]);
    }

    #[test]
    fn ranges_are_exact_and_keep_their_unit() {
        let axis: Axis = "a=0:0.35:0.1,9.5:10.5:0.5,8KiB:32KiB:x2,'1:2:3',b:c".parse().unwrap();
        assert_eq!(axis.values.join(" "), "0 0.1 0.2 0.3 9.5 10 10.5 8KiB 16KiB 32KiB '1:2:3' b:c");
        for range in ["1:2", "2:1:1", "1:2:0", "0:8:x2", "1:8:x1", "1KiB:1MiB:x2", "1:2ns:1", "1:2:-1"] {
            assert!(format!("a={range}").parse::<Axis>().is_err(), "{range}");
        }
    }

    #[test]
    fn a_range_with_countless_decimals_is_refused() {
        assert!(format!("a=0.{}:1:1", "0".repeat(70_000)).parse::<Axis>().is_err());
    }

    #[test]
    fn nonsense_is_refused() {
        for text in ["a", "=1", "a=", "a=1,,2", "a=[1,2", "a=1]", "a=\"1,2"] {
            assert!(text.parse::<Axis>().is_err(), "{text}");
        }
    }
}
