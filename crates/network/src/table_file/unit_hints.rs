//! Units that a file states apart from a column's name: in a title, in a comment, or in a column of their own.

use super::cell;
use super::heading::{Column, Heading, words};

/// A line, and the words in it that may give a column's unit.
pub type Hint = (u32, String);

/// Words after which a unit may be that of any column, even with a number, as in `timescale 1ns`.
const SCALES: [&str; 2] = ["unit", "timescale"];

/// A column such as `unit` or `Size Unit`.
pub fn in_heading<const N: usize>(heading: &Heading<N>, column: &Column) -> Option<Hint> {
    let has_units = |cell: &&String| match words(cell)[..] {
        [unit] => singular(unit) == "unit",
        [name, unit] => singular(unit) == "unit" && column.is_among_the_words_of(name),
        _ => false,
    };
    heading.cells.iter().find(has_units).map(|cell| (heading.line, cell.clone()))
}

/// A unit other than the least that follows the column's name, as in `times are in us`, `t[us]` and `sizes in kilobytes`.
pub fn in_text((line, text): (u32, &str), column: &Column) -> Option<Hint> {
    let (unit, words) = (column.unit?, [words(text), vec![""]].concat());
    let is_scale = |word: &&str| SCALES.contains(&singular(word).as_str());
    let is_subject = |word: &&str| is_scale(word) || column.is_among_the_words_of(&singular(word));
    let words = &words[words.iter().position(is_subject)?..];
    let is_stated = |&&[before, word, next]: &&[&str; 3]| {
        let name = word.trim_start_matches(|c: char| c.is_ascii_digit());
        // As in `size 4 kB`, `buffer size (MB): 32` and `ns-3`.
        let is_a_numbers = next.parse::<f64>().is_ok()
            || (name != word || before.parse::<f64>().is_ok()) && !words.iter().any(is_scale);
        // As in `t s d n`.
        let is_an_initial =
            word == "s" && before != "in" && !["(s)", "[s]", "_s"].iter().any(|it| text.contains(it));
        !is_a_numbers && !is_an_initial && !cell::is_numeric(name) && unit(&abbreviated(name)) > Some(1)
    };
    words.array_windows().find(is_stated).map(|[_, word, _]| (line, (*word).to_owned()))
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
