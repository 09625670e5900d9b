//! Units that a file states apart from a column's name: in a title, in a comment, or in a column of their own.

use super::cell;
use super::heading::{Column, Heading, words};

/// A line, and the words in it that may give a column's unit.
pub type Hint = (u32, String);

/// Words that announce a unit, as a column's name does too.
const CUES: [&str; 3] = ["in", "unit", "are"];

/// A column such as `unit` or `Size Unit`.
pub fn in_heading<const N: usize>(heading: &Heading<N>, column: &Column) -> Option<Hint> {
    let has_units = |cell: &&String| match words(cell)[..] {
        [unit] => singular(unit) == "unit",
        [name, unit] => singular(unit) == "unit" && column.is_among_the_words_of(name),
        _ => false,
    };
    heading.cells.iter().find(has_units).map(|cell| (heading.line, cell.clone()))
}

/// A unit other than the least, as in `times in us`, `t[us]` and `sizes in kilobytes`.
pub fn in_text((line, text): (u32, &str), column: &Column) -> Option<Hint> {
    let (unit, words) = (column.unit?, [words(text), vec![""]].concat());
    let is_stated = |&&[cue, word, next]: &&[&str; 3]| {
        let cue = singular(cue);
        let is_announced = CUES.contains(&cue.as_str()) || column.is_among_the_words_of(&cue);
        // The simulators ns-2 and ns-3 are no units.
        let is_a_name = word == "ns" && ["2", "3"].contains(&next);
        is_announced && !is_a_name && !cell::is_numeric(word) && unit(&abbreviated(word)) > Some(1)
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
