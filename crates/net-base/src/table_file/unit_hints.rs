//! Units that a file states apart from a column's name: in a title, in a comment, or in a column of their own.

use super::cell;
use super::heading::{Column, Heading, words};

/// A line, and the words in it that may give a column's unit.
pub type Hint = (u32, String);

/// Words after which a unit may be that of any column, even with a number, as in `timescale 1ns`.
const SCALES: [&str; 2] = ["unit", "timescale"];

/// Words that say nothing of what a unit is for.
const FILLERS: [&str; 13] = [
    "in",
    "is",
    "are",
    "all",
    "everything",
    "values",
    "numbers",
    "trace",
    "given",
    "measured",
    "counted",
    "resolution",
    "precision",
];

/// Units whose picoseconds or bytes only the scenario can tell.
const COUNTED_TIMES: [&str; 5] = ["cycle", "tick", "clock", "slot", "step"];
const COUNTED_SIZES: [&str; 7] = ["packet", "pkt", "flit", "cell", "segment", "frame", "bit"];

pub fn in_heading<const N: usize>(heading: &Heading<N>, column: &Column) -> Option<Hint> {
    heading.cells.iter().find(|name| has_units_of(name, column)).map(|name| (heading.line, name.clone()))
}

/// Whether it is the name of a column such as `unit` or `Size Unit`.
pub fn has_units_of(name: &str, column: &Column) -> bool {
    match words(name)[..] {
        [unit] => singular(unit) == "unit",
        [name, unit] => singular(unit) == "unit" && column.is_among_the_words_of(name),
        _ => false,
    }
}

/// A unit other than the least that follows the column's name, as in `times are in us` and `t[us]`, stands just before
/// it, as in `microsecond timestamps`, or is said of nothing else, as in `all in kilobytes`.
pub fn in_text((line, text): (u32, &str), column: &Column) -> Option<Hint> {
    let (unit, all) = (column.unit?, words(text));
    let is_scale = |word: &str| SCALES.contains(&singular(word).as_str());
    let is_subject = |word: &str| is_scale(word) || column.is_among_the_words_of(&singular(word));
    let counted = if unit("B").is_some() { &COUNTED_SIZES[..] } else { &COUNTED_TIMES };
    let is_counted = |word: &str| counted.contains(&singular(word).as_str());
    let is_telling = |word: &&str| !FILLERS.contains(&word.to_lowercase().as_str()) && !is_counted(word);
    let (subject, has_scale) = (all.iter().position(|it| is_subject(it)), all.iter().any(|it| is_scale(it)));
    let is_stated = |&(place, word): &(usize, &str)| {
        let name = word.trim_start_matches(|c: char| c.is_ascii_digit());
        if !is_counted(word) && (cell::is_numeric(name) || unit(&abbreviated(name)) <= Some(1)) {
            return false;
        }
        let start = word.as_ptr().addr() - text.as_ptr().addr();
        let (head, tail) = (&text[..start], &text[start + word.len()..]);
        let before = all[..place].last().copied().unwrap_or_default();
        let (follows_in, follows_subject) =
            (before.eq_ignore_ascii_case("in"), subject.is_some_and(|it| it < place));
        // As in `size 4 kB`.
        let is_a_numbers = (name != word || before.parse::<f64>().is_ok()) && !has_scale;
        // As in `t s d n`.
        let is_an_initial =
            word == "s" && !follows_in && !["(s)", "[s]", "_s"].iter().any(|it| text.contains(it));
        if is_a_numbers || is_an_initial || begins_with_a_value(tail) {
            return false;
        }
        let earlier = head.rsplit([',', ';']).take(1).flat_map(words).filter(is_telling).last();
        let later = tail.split([',', ';', '(']).take(1).flat_map(words).find(is_telling);
        let is_alone = earlier.or(later).is_none() && (follows_in || !text.contains([',', ';']));
        is_alone
            || match is_counted(word) {
                // These are everyday words too, as in `sizes of packets`.
                true => {
                    earlier.is_some_and(is_subject)
                        && (follows_in || has_scale || head.trim_end().ends_with(['(', '[', '_', ':']))
                }
                false => follows_subject || later.is_some_and(is_subject) && !follows_in,
            }
    };
    all.iter().copied().enumerate().find(is_stated).map(|(_, word)| (line, word.to_owned()))
}

/// Whether a unit that this text follows goes with one number, as in `buffer size (MB): 32` and `ns-3`, and unlike
/// `times in us, 4 ranks`.
fn begins_with_a_value(text: &str) -> bool {
    let (gap, rest) = text.split_at(text.find(char::is_alphanumeric).unwrap_or(text.len()));
    let is_a_cell = rest.split([',', ';', '\t', '"']).take(1).any(|it| it.trim().parse::<f64>().is_ok());
    rest.starts_with(|c: char| c.is_ascii_digit())
        && !gap.contains(['(', '['])
        && (["", "-"].contains(&gap) || gap.contains([':', '=']) || is_a_cell)
}

/// The same in the comment of a row, unless that spells out an amount of its own, as in `starts a second later`.
pub fn beside_row((line, row): (u32, &str), column: &Column) -> Option<Hint> {
    const AMOUNTS: [&str; 10] = ["a", "one", "two", "three", "four", "five", "ten", "few", "first", "every"];
    let (_, comment) = row.split_once('#')?;
    let has_amount =
        |unit: &str| words(comment).array_windows().any(|[it, next]| *next == unit && AMOUNTS.contains(it));
    in_text((line, comment), column).filter(|(_, unit)| !has_amount(unit))
}

/// A unit other than bytes anywhere in these lines. Where sizes are a table's only quantity, it needs no name beside it.
pub fn of_any_size<'t>(lines: impl Iterator<Item = (u32, &'t str)>) -> Option<Hint> {
    let (mut multiple, mut counted, mut says_bytes) = (None, None, false);
    for (line, text) in lines {
        let words = [vec![""], words(text), vec![""]].concat();
        let says = |part| text.to_lowercase().contains(part);
        let (converts, names_a_unit) = (says("multiply") || says("multiplied"), says("units of"));
        // One that follows a number is that number's, as in `mean 3 kB`, and unlike `in units of 1 kB`.
        for &[_, word, next] in words
            .array_windows::<3>()
            .filter(|[before, ..]| converts || names_a_unit || !cell::is_numeric(before))
        {
            let lower = word.to_lowercase();
            let singular = lower.strip_suffix('s');
            let thing = singular.or(next.eq_ignore_ascii_case("count").then_some(&lower));
            if singular.unwrap_or(&lower) == "byte" {
                says_bytes |= !converts;
            } else if lower.contains("byte") || !cell::is_numeric(word) && is_multiple(word) {
                multiple.get_or_insert((line, word));
            } else if thing.is_some_and(|thing| COUNTED_SIZES.contains(&thing)) {
                counted.get_or_insert((line, word));
            }
        }
    }
    multiple.or(counted.filter(|_| !says_bytes)).map(|(line, word)| (line, word.to_owned()))
}

/// Whether it is a unit of several bytes or bits.
fn is_multiple(word: &str) -> bool {
    let prefix = ["bits", "bit", "b"].iter().find_map(|bits| word.strip_suffix(bits));
    cell::size_unit(word).or_else(|| cell::size_unit(&format!("{}B", prefix?))) > Some(1)
}

fn singular(word: &str) -> String {
    word.to_lowercase().trim_end_matches('s').into()
}

fn abbreviated(word: &str) -> String {
    const PARTS: [(&str, &str); 12] = [
        ("nano", "n"),
        ("micro", "u"),
        ("milli", "m"),
        ("kilo", "k"),
        ("mega", "m"),
        ("giga", "g"),
        ("kibi", "ki"),
        ("mebi", "mi"),
        ("gibi", "gi"),
        ("second", "s"),
        ("sec", "s"),
        ("byte", "b"),
    ];
    let long = singular(word);
    let short = PARTS.iter().fold(long.clone(), |word, (long, short)| word.replace(long, short));
    if short == long { word.into() } else { short }
}
