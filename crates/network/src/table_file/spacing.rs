//! Blanks can't show an empty cell, or tell a name of two words from two names. So among them, the cells of a row that
//! is shorter than its heading may belong to other columns than their places say.

use super::heading::{Column, Heading};

#[derive(Clone, Copy, Default)]
pub struct Spacing {
    width: usize,
    required: usize,
    /// How many of the heading's cells name a column that is read, and how many of those stand before any other.
    known: usize,
    leading: usize,
    /// From how many cells on a row has all that are read. That is known if another row shows that each name is one word.
    enough: usize,
}

impl Spacing {
    pub fn under<const N: usize>(heading: &Heading<N>, columns: &[Column; N], has_full_row: bool) -> Self {
        let width = heading.cells.len();
        let last = heading.columns.iter().flatten().map(|&(place, _)| place).max();
        Self {
            enough: last.filter(|_| has_full_row).map_or(width, |last| last + 1),
            width,
            required: columns.iter().filter(|column| column.is_required).count(),
            known: width - heading.others().count(),
            leading: heading.others().next().unwrap_or(width),
        }
    }

    /// A row may leave off remarks at its end, and quantities too if those that it has are told by their units.
    pub fn check(&self, cells: &[&str]) -> Result<(), String> {
        let (count, width) = (cells.len(), self.width);
        let is_bare = |cell: &&str| cell.replace(',', ".").parse::<f64>().is_ok();
        let may_be_shifted = || self.leading < self.known.min(count);
        let may_have_a_gap = || count < self.known && cells.iter().skip(self.required).any(is_bare);
        if count < self.enough && (may_be_shifted() || may_have_a_gap()) {
            return Err(format!(
                "it has {count} fields and the heading has {width} words, so spaces can't tell which is which"
            ));
        }
        Ok(())
    }
}
