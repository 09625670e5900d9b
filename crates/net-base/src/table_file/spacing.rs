//! Blanks can't show an empty cell, or tell a name of two words from two names. So among them, the cells of a row that
//! is shorter than its heading may belong to other columns than their places say.

use std::ops::Range;
use std::sync::OnceLock;

use foldhash::HashSet;

use super::cell::is_bare;
use super::heading::{Column, Heading};

/// The cells of some rows: the place of each, and whether it is a bare number.
pub type CellKinds = HashSet<(usize, bool)>;

#[derive(Clone, Default)]
pub struct Spacing {
    /// The heading's line, and where in it each name stands.
    line: u32,
    names: Vec<Range<usize>>,
    /// Whether blanks part the whole table, and not only some of its rows.
    has_blanks: bool,
    width: usize,
    required: usize,
    /// How many of the heading's cells name a column that is read, and how many of those stand before any other.
    known: usize,
    leading: usize,
    /// The place of the last column that is read.
    last: usize,
    /// Those of the full rows. Only a doubtful row needs them.
    kinds: OnceLock<CellKinds>,
}

impl Spacing {
    pub fn under<const N: usize>(
        heading: &Heading<N>,
        written: &str,
        columns: &[Column; N],
        has_blanks: bool,
    ) -> Self {
        let width = heading.cells.len();
        Self {
            line: heading.line,
            names: extents(&written.replacen('#', " ", 1)),
            has_blanks,
            width,
            required: columns.iter().filter(|column| column.is_required).count(),
            known: width - heading.others().count(),
            leading: heading.others().next().unwrap_or(width),
            last: heading.columns.iter().flatten().map(|&(place, _)| place).max().unwrap_or(0),
            kinds: OnceLock::new(),
        }
    }

    /// A row may leave off remarks at its end, and quantities too if those that it has are told by their units.
    /// `kinds_in` finds those of the rows below a line that have a width.
    pub fn check(
        &self,
        cells: &[&str],
        written: &str,
        kinds_in: impl Fn(u32, usize) -> CellKinds,
    ) -> Result<(), String> {
        let (count, width, last) = (cells.len(), self.width, self.last);
        if count >= width {
            return Ok(());
        }
        let kinds = || self.kinds.get_or_init(|| kinds_in(self.line, width));
        // A full row shows that each name is one word.
        let may_be_shifted =
            self.leading < self.known.min(count) && (count <= last || !self.has_blanks || kinds().is_empty());
        let may_lack_a_quantity =
            count < self.known && cells.iter().skip(self.required).any(|it| is_bare(it));
        let fits_later =
            |by| (last..count).all(|place| kinds().contains(&(place + by, is_bare(cells[place]))));
        let may_have_a_gap = || match self.aligned_places(written).filter(|places| places.len() == count) {
            Some(places) => places.into_iter().zip(0..=last).any(|(place, own)| place != own),
            None => {
                last >= self.required
                    && count > last
                    && is_bare(cells[last])
                    && (1..=width - count).any(fits_later)
            }
        };
        if may_be_shifted || may_lack_a_quantity || may_have_a_gap() {
            return Err(format!(
                "it has {count} fields and the heading has {width} words, so spaces can't tell which is which"
            ));
        }
        Ok(())
    }

    /// For a row that is padded so that each cell begins or ends where a name does, the places of those names.
    fn aligned_places(&self, written: &str) -> Option<Vec<usize>> {
        if self.names.len() != self.width || !written.trim().contains("  ") {
            return None;
        }
        let place = |cell: Range<usize>| {
            self.names.iter().position(|name| name.start == cell.start || name.end == cell.end)
        };
        extents(written).into_iter().map(place).collect()
    }
}

/// Where each word of a line stands, in characters. A unit in brackets belongs to the word before it.
fn extents(line: &str) -> Vec<Range<usize>> {
    let mut extents = Vec::<Range<usize>>::new();
    for (place, c) in line.chars().enumerate().filter(|(_, c)| !c.is_whitespace()) {
        match extents.last_mut().filter(|word| word.end == place || "([".contains(c)) {
            Some(word) => word.end = place + 1,
            None => extents.push(place..place + 1),
        }
    }
    extents
}
