//! The marks between a number's thousands, and before its decimals.

use std::borrow::Cow;

/// They part thousands in some languages, and decimals in none.
const GAPS: [char; 5] = [' ', '\u{a0}', '\u{202f}', '\'', '’'];

/// What the mark in `1,234` and `1.234` means in a table. All other numbers have one meaning by themselves.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Marks {
    /// The point is decimal, and the comma may be either.
    #[default]
    Plain,
    /// Both may be either.
    Doubtful,
    /// This one parts thousands, and the other is decimal.
    Thousands(char),
}

/// The marks that a table's numbers have shown.
#[derive(Clone, Copy, Default)]
pub struct Evidence {
    /// For the comma and the point: whether it is known to part thousands.
    thousands: [bool; 2],
    decimal: [bool; 2],
    has_a_comma: bool,
}

impl Evidence {
    pub fn note(&mut self, cell: &str) {
        let number = split(cell).0;
        let mut marks = number.bytes().filter(|byte| !byte.is_ascii_digit());
        // Most numbers show nothing new.
        if let (None, _, _) | (Some(b'.'), None, true) = (marks.next(), marks.next(), self.decimal[1]) {
            return;
        }
        self.has_a_comma |= number.contains(',');
        for (nth, (mark, other)) in [(',', '.'), ('.', ',')].into_iter().enumerate() {
            if number.contains(mark) {
                let [parts, is_decimal] = [mark, other].map(|thousands| plain(number, thousands).is_some());
                self.thousands[nth] |= parts && !is_decimal;
                self.decimal[nth] |= is_decimal && !parts;
            }
        }
    }

    /// Adds what other rows of the table have shown.
    pub fn add(&mut self, other: Self) {
        for nth in 0..2 {
            self.thousands[nth] |= other.thousands[nth];
            self.decimal[nth] |= other.decimal[nth];
        }
        self.has_a_comma |= other.has_a_comma;
    }

    /// Where `has_semicolons`, the table comes from a language whose points part thousands.
    pub fn marks(&self, has_semicolons: bool) -> Marks {
        match (self.thousands, self.decimal) {
            ([true, false], [false, _]) => Marks::Thousands(','),
            ([false, true], [_, false]) => Marks::Thousands('.'),
            ([_, false], _) if !self.has_a_comma && !has_semicolons => Marks::Plain,
            _ => Marks::Doubtful,
        }
    }
}

impl Marks {
    /// The mark of a number whose meaning depends on the table's others.
    pub fn in_doubt(cell: &str) -> Option<char> {
        let number = split(cell).0;
        let mark =
            *number.as_bytes().iter().nth_back(3).filter(|_| number.len() < 8 && !cell.starts_with('0'))?;
        (b",.".contains(&mark) && Self::Doubtful.read(cell).is_err()).then_some(mark.into())
    }

    /// The cell with a point for any decimal mark, and nothing between thousands.
    pub fn read(self, cell: &str) -> Result<Cow<'_, str>, String> {
        let (number, rest) = split(cell);
        let mut marks = number.bytes().filter(|byte| !byte.is_ascii_digit());
        if let (None, _, _) | (Some(b'.'), None, Self::Plain) = (marks.next(), marks.next(), self) {
            return Ok(cell.into());
        }
        let [by_commas, by_points] = [',', '.'].map(|thousands| plain(number, thousands));
        let read = match (by_commas, by_points, self) {
            (Some(one), Some(other), _) if one == other => one,
            (Some(one), Some(other), _) if rest.starts_with(['e', 'E']) => {
                if one.contains('.') {
                    one
                } else {
                    other
                }
            }
            (Some(read), None, _) | (Some(read), _, Self::Thousands(',')) => read,
            (None, Some(read), _) if !read.contains('.') && self == Self::Plain => {
                // The rows before it may have had such points too, and they were taken for decimal ones.
                return Err(format!("`{cell:.40}` has points between its thousands: take them out"));
            }
            (None, Some(read), _) | (_, Some(read), Self::Thousands(_)) => read,
            (None, None, _) => return Ok(cell.into()),
            (Some(_), Some(_), _) => {
                let mark = if number.contains(',') { ',' } else { '.' };
                let advice = "write no mark between thousands, and more or fewer than three decimals";
                return Err(format!(
                    "in `{cell:.40}`, the `{mark}` may part thousands or decimals: {advice}"
                ));
            }
        };
        Ok((read + rest).into())
    }
}

/// The digits and marks with which a cell begins, and the rest.
fn split(cell: &str) -> (&str, &str) {
    let rest = cell.trim_start_matches(|c: char| c.is_ascii_digit() || ",.".contains(c) || GAPS.contains(&c));
    cell.split_at(cell[..cell.len() - rest.len()].trim_end_matches(GAPS).len())
}

/// A number as programs write it, if it is well formed where this mark parts thousands. In India, groups but the last have two digits.
fn plain(number: &str, thousands: char) -> Option<String> {
    let decimal = if thousands == ',' { '.' } else { ',' };
    let (whole, fraction) = number.split_once(decimal).map_or((number, None), |(a, b)| (a, Some(b)));
    let groups = match whole.contains(GAPS) {
        true => Vec::from_iter(whole.split(GAPS)),
        false => whole.split(thousands).collect(),
    };
    let is_grouped = match groups[..] {
        [first, ref between @ .., last] => {
            (1..=3).contains(&first.len())
                && !first.starts_with('0')
                && last.len() == 3
                && [2, 3].iter().any(|&size| between.iter().all(|group| group.len() == size))
        }
        _ => true,
    };
    let has_only_digits =
        groups.iter().chain(&fraction).all(|it| it.bytes().all(|byte| byte.is_ascii_digit()));
    (is_grouped && has_only_digits)
        .then(|| groups.concat() + &fraction.map_or(String::new(), |fraction| format!(".{fraction}")))
}
