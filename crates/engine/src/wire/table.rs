//! The rows of one form in a batch.
//!
//! A row on a link that both ends know is sent as its difference from that link's last row. Such rows are sorted
//! by link, so that naming the link takes a bit or two. Any other row is a *literal*, and is sent as its difference
//! from the literal before it. If the form has links, a literal makes its link known.
//!
//! ```text
//! the literals | the steps from each row's link to the next | the rows on those links
//! each of the three: how many | which columns are not all zero | those columns
//! ```

use warpsim_model::prefetch_one;

use super::bits::{Reader, Writer};
use super::entry::Malformed;
use super::links::{LINK_BITS, Links};
use super::{column, row};

/// The most rows in a batch, so that the work on it stays in the cache.
pub(super) const MOST_ROWS: usize = 1 << ROW_BITS;
const ROW_BITS: u32 = 13;
/// Links are sorted by two digits of this many bits.
const DIGIT_BITS: u32 = LINK_BITS / 2;
/// How many rows ahead a link's last row is fetched.
const AHEAD: usize = 8;

/// Room for writing and reading tables.
#[derive(Default)]
pub(super) struct Table<const N: usize> {
    /// Those that are to be written, and those that were last read.
    pub rows: Vec<[u32; N]>,
    pub rows_read: Vec<[u32; N]>,
    literals: Vec<[u32; N]>,
    /// For each row on a known link: the link's number in the high bits, and the row's index in the low bits.
    order: Vec<u32>,
    spare_order: Vec<u32>,
    steps: Vec<[u32; 1]>,
    differences: Vec<[u32; N]>,
}

impl<const N: usize> Table<N> {
    /// Writes the rows, and empties the table. Those of a form that has no links keep their order.
    pub fn write(&mut self, links: &mut Links<N>, has_links: bool, bits: &mut Writer) {
        self.differences.clear();
        self.order.clear();
        if has_links {
            links.begin_lookups();
            self.rows.iter().for_each(|row| links.anticipate(row));
        }
        for (place, row) in (0..).zip(&self.rows) {
            match has_links.then(|| links.find_or_add(row)).flatten() {
                Some(link) => self.order.push(link << ROW_BITS | place),
                None => self.differences.push(row::replace(&mut links.last_literal, row)),
            }
        }
        let least_end = bits.position() + self.rows.len();
        write_rows(&self.differences, bits);
        self.write_known(&mut links.last_rows, bits);
        bits.put_all((bits.position()..least_end).map(|_| (0, 1)));
        self.rows.clear();
        links.make_room_for(MOST_ROWS);
    }

    fn write_known(&mut self, last_rows: &mut [[u32; N]], bits: &mut Writer) {
        self.sort_by_link();
        let (order, mut previous) = (&self.order[..], 0);
        let links = order.iter().map(|both| both >> ROW_BITS);
        self.steps.clear();
        self.steps.extend(links.map(|link| [link - std::mem::replace(&mut previous, link)]));
        write_rows(&self.steps, bits);
        self.differences.resize(order.len(), [0; N]);
        for (place, (&both, difference)) in order.iter().zip(&mut self.differences).enumerate() {
            let later = order.get(place + AHEAD).unwrap_or(&both);
            prefetch_one(&last_rows[(later >> ROW_BITS) as usize]);
            let (last, row) =
                (&mut last_rows[(both >> ROW_BITS) as usize], &self.rows[both as usize % MOST_ROWS]);
            *difference = row::replace(last, row);
        }
        write_rows(&self.differences, bits);
    }

    /// Reads a table into [`Self::rows_read`].
    pub fn read(
        &mut self,
        links: &mut Links<N>,
        has_links: bool,
        bits: &mut Reader,
    ) -> Result<(), Malformed> {
        let start = bits.position();
        read_rows(&mut self.literals, bits)?;
        self.literals.iter_mut().for_each(|row| row::restore(&mut links.last_literal, row));
        if has_links {
            links.last_rows.extend_from_slice(&self.literals);
        }
        read_rows(&mut self.steps, bits)?;
        let mut link = 0_u32;
        for [step] in &mut self.steps {
            link = link.wrapping_add(*step);
            *step = link;
            prefetch_one(links.last_rows.get(link as usize).ok_or(Malformed::Framing)?);
        }
        read_rows(&mut self.rows_read, bits)?;
        // A table is padded to a bit for each row, so that a short frame can't hold a vast batch.
        bits.skip_to(start + self.literals.len() + self.steps.len())?;
        if self.rows_read.len() != self.steps.len() {
            return Err(Malformed::Framing);
        }
        for (row, &[link]) in self.rows_read.iter_mut().zip(&self.steps) {
            row::restore(&mut links.last_rows[link as usize], row);
        }
        links.make_room_for(MOST_ROWS);
        self.rows_read.extend_from_slice(&self.literals);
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
    let mut any = [0; N];
    for row in rows {
        any.iter_mut().zip(row).for_each(|(any, number)| *any |= number);
    }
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
    if count > MOST_ROWS {
        return Err(Malformed::Framing);
    }
    rows.resize(count, [0; N]);
    let present = bits.take(N as u32);
    (0..N).filter(|column| present >> column & 1 == 1).for_each(|column| column::read(bits, rows, column));
    bits.rest().map(drop)
}
