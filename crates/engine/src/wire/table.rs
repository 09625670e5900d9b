//! The rows of one form in a batch.
//!
//! A row on a link that both ends know is sent as its difference from that link's last row. Such rows are sorted
//! by link, so that naming the link takes a bit or two. Any other row is a *literal*, and is sent as its difference
//! from the literal before it. If the form has links, a literal makes its link known.
//!
//! ```text
//! the literals | the rows on known links        each: how many | which columns are not all zero | those columns
//! ```

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;

use super::bits::{Reader, Writer};
use super::row::{self, LINK_COLUMNS};
use super::{Malformed, column};

/// The most rows in a batch, so that the work on it stays in the cache.
pub(super) const MOST_ROWS: usize = 1 << ROW_BITS;
const ROW_BITS: u32 = 13;
/// A link's number is two digits of this many bits. Before the numbers can run out, all links are forgotten.
const DIGIT_BITS: u32 = 9;
const MOST_LINKS: usize = (1 << (2 * DIGIT_BITS)) - MOST_ROWS;

/// What one end of a connection remembers of one form.
pub(super) struct Links<const N: usize> {
    /// Only the sending end needs to look links up.
    numbers: FxHashMap<[u32; LINK_COLUMNS], u32>,
    last_rows: Vec<[u32; N]>,
    last_literal: [u32; N],
}

impl<const N: usize> Default for Links<N> {
    fn default() -> Self {
        Self { numbers: FxHashMap::default(), last_rows: Vec::new(), last_literal: [0; N] }
    }
}

impl<const N: usize> Links<N> {
    fn forget_if_full(&mut self) {
        if self.last_rows.len() > MOST_LINKS {
            *self = Self::default();
        }
    }
}

/// Room for writing and reading tables.
#[derive(Default)]
pub(super) struct Table<const N: usize> {
    literals: Vec<[u32; N]>,
    rows: Vec<[u32; N]>,
    /// For each of `rows`, its link's number and then its own, in one number.
    order: Vec<u32>,
    spare_order: Vec<u32>,
    differences: Vec<[u32; N]>,
}

impl<const N: usize> Table<N> {
    pub fn is_empty(&self) -> bool {
        self.literals.is_empty() && self.rows.is_empty()
    }

    /// Adds a row of a form that has no links. Such rows keep their order.
    #[inline(always)]
    pub fn push_literal(&mut self, links: &mut Links<N>, row: [u32; N]) {
        self.literals.push(row::difference(&row, &links.last_literal));
        links.last_literal = row;
    }

    #[inline(always)]
    pub fn push_on_link(&mut self, links: &mut Links<N>, row: [u32; N]) {
        match links.numbers.entry(*row.first_chunk().expect("every row names a link")) {
            Entry::Occupied(number) => {
                self.order.push(number.get() << ROW_BITS | self.rows.len() as u32);
                self.rows.push(row);
            }
            Entry::Vacant(number) => {
                number.insert(links.last_rows.len() as u32);
                links.last_rows.push(row);
                self.push_literal(links, row);
            }
        }
    }

    /// Writes the rows that were added, and empties the table.
    pub fn write(&mut self, links: &mut Links<N>, bits: &mut Writer) {
        write_rows(&self.literals, bits);
        self.sort_by_link();
        let mut previous_link = 0;
        self.differences.clear();
        self.differences.extend(self.order.iter().map(|&both| {
            let (link, row) = (both >> ROW_BITS, &self.rows[both as usize % MOST_ROWS]);
            let last = &mut links.last_rows[link as usize];
            let mut difference = row::difference(row, last);
            *last = *row;
            // The first column is the same all along a link, so its place is free to say which link.
            difference[0] = link - std::mem::replace(&mut previous_link, link);
            difference
        }));
        write_rows(&self.differences, bits);
        self.literals.clear();
        self.rows.clear();
        self.order.clear();
        links.forget_if_full();
    }

    /// Reads a table, and shows `visit` each row.
    #[inline(always)]
    pub fn read(
        &mut self,
        links: &mut Links<N>,
        has_links: bool,
        bits: &mut Reader,
        mut visit: impl FnMut(&[u32; N]) -> Result<(), Malformed>,
    ) -> Result<(), Malformed> {
        read_rows(&mut self.differences, bits)?;
        for difference in &self.differences {
            links.last_literal = row::sum(&links.last_literal, difference);
            links.last_rows.extend(has_links.then_some(links.last_literal));
            visit(&links.last_literal)?;
        }
        read_rows(&mut self.differences, bits)?;
        let mut link = 0_u32;
        for difference in &self.differences {
            link = link.wrapping_add(difference[0]);
            let last = links.last_rows.get_mut(link as usize).ok_or(Malformed::Framing)?;
            let mut row = row::sum(last, difference);
            row[0] = last[0];
            *last = row;
            visit(&row)?;
        }
        links.forget_if_full();
        Ok(())
    }

    /// A radix sort, which takes a third of the time of comparing.
    fn sort_by_link(&mut self) {
        if self.order.len() < 128 {
            return self.order.sort_unstable();
        }
        self.spare_order.resize(self.order.len(), 0);
        for shift in [ROW_BITS, ROW_BITS + DIGIT_BITS] {
            let digit = |both: u32| (both >> shift) as usize % (1 << DIGIT_BITS);
            let (mut places, mut total) = ([0_u16; 1 << DIGIT_BITS], 0);
            self.order.iter().for_each(|&both| places[digit(both)] += 1);
            for place in &mut places {
                (*place, total) = (total, total + *place);
            }
            for &both in &self.order {
                self.spare_order[usize::from(places[digit(both)])] = both;
                places[digit(both)] += 1;
            }
            std::mem::swap(&mut self.order, &mut self.spare_order);
        }
    }
}

fn write_rows<const N: usize>(rows: &[[u32; N]], bits: &mut Writer) {
    bits.put(rows.len() as u32, ROW_BITS + 1);
    if rows.is_empty() {
        return;
    }
    let any = rows.iter().fold([0; N], |any, row| std::array::from_fn(|column| any[column] | row[column]));
    bits.put_all(any.iter().map(|&any| (u32::from(any != 0), 1)));
    for column in (0..N).filter(|&column| any[column] != 0) {
        column::write(bits, rows, column, any[column]);
    }
}

fn read_rows<const N: usize>(rows: &mut Vec<[u32; N]>, bits: &mut Reader) -> Result<(), Malformed> {
    rows.clear();
    let count = bits.take(ROW_BITS + 1) as usize;
    if count == 0 {
        return Ok(());
    }
    // No row equals the one before it, so each takes a bit at least.
    if count > MOST_ROWS.min(bits.bits_left()) {
        return Err(Malformed::Framing);
    }
    rows.resize(count, [0; N]);
    let present = bits.take(N as u32);
    (0..N).filter(|column| present >> column & 1 == 1).for_each(|column| column::read(bits, rows, column));
    bits.rest().map(drop)
}
