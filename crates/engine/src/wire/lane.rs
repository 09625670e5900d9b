//! Compressing a lane of narrow events, with no state and no knowledge of what their words mean.
//!
//! The events are sorted by link, and each of their words is a column. A column loses the bits that are the same in
//! all its rows. What is left is sent as it is, or as the differences between neighbours if those are shorter.
//!
//! ```text
//! for each column: its first word | whether others differ | the bits that do | whether differences follow | the rest
//! ```

use super::bits::{Reader, Writer};
use super::entry::Malformed;
use super::{column, gathering};

/// So many rows decide whether a column is sent as differences.
const SAMPLE: usize = 16;

/// Room for the work.
#[derive(Default)]
pub(super) struct LaneCoder {
    /// For each row: its link in the high bits, and where its words begin in the low ones.
    order: Vec<u64>,
    words: Vec<u32>,
    numbers: Vec<u32>,
}

/// A lane has fewer words than one shifted by this.
pub(super) const PLACE_BITS: u32 = 20;

impl LaneCoder {
    /// Appends some `rows` of so many words each, which are on these `links`.
    pub fn write(&mut self, rows: &[u32], width: usize, links: impl Iterator<Item = u64>, out: &mut Vec<u8>) {
        self.order.clear();
        self.order.extend(links.enumerate().map(|(row, link)| link << PLACE_BITS | (row * width) as u64));
        self.write_in_order(rows, width, out);
    }

    fn write_in_order(&mut self, rows: &[u32], width: usize, out: &mut Vec<u8>) {
        self.order.sort_unstable();
        let mut bits = Writer::new(out);
        for column in 0..width {
            let rows = &rows[column..];
            self.words.clear();
            self.words.extend(self.order.iter().map(|&both| rows[both as usize % (1 << PLACE_BITS)]));
            self.write_column(&mut bits);
        }
        bits.finish();
    }

    fn write_column(&mut self, bits: &mut Writer) {
        let Self { words, numbers, .. } = self;
        let first = words[0];
        let varying = words.iter().fold(0, |varying, word| varying | word ^ first);
        bits.put_all([(first, 32), (u32::from(varying != 0), 1)].into_iter());
        if varying == 0 {
            return;
        }
        numbers.clear();
        numbers.resize(words.len(), 0);
        for (run, gap) in runs(varying) {
            numbers.iter_mut().zip(&*words).for_each(|(number, word)| *number |= (word & run) >> gap);
        }
        let (spare, differences) = (varying.count_zeros(), &mut words[1..]);
        for (difference, (before, number)) in differences.iter_mut().zip(numbers.iter().zip(&numbers[1..])) {
            // It wraps round within the bits that vary, so it is never the longer.
            let signed = (number.wrapping_sub(*before) << spare) as i32 >> spare;
            *difference = (signed << 1 ^ signed >> 31) as u32;
        }
        let length = |numbers: &[u32]| -> u32 {
            let sample = numbers.iter().step_by((numbers.len() / SAMPLE) | 1);
            sample.map(|&number| (2 * u64::from(number) + 1).ilog2()).sum()
        };
        let sends_differences = length(differences) < length(&numbers[1..]);
        bits.put_all([(varying, 32), (sends_differences.into(), 1)].into_iter());
        let rest = if sends_differences { differences } else { &numbers[1..] };
        column::write::<1>(bits, rest.as_chunks().0, 0, rest.iter().fold(1, |any, number| any | number));
    }

    /// Fills `rows` of so many words each, from exactly the `bytes` that were written for them.
    pub fn read(&mut self, bytes: &[u8], rows: &mut [u32], width: usize) -> Result<(), Malformed> {
        let (mut bits, count) = (Reader::new(bytes), rows.len() / width);
        for column in 0..width {
            self.read_column(&mut bits, count);
            rows.chunks_exact_mut(width).zip(&self.words).for_each(|(row, &word)| row[column] = word);
        }
        if bits.rest()?.is_empty() { Ok(()) } else { Err(Malformed::Framing) }
    }

    fn read_column(&mut self, bits: &mut Reader, count: usize) {
        let Self { words, numbers, .. } = self;
        let first = bits.take(32);
        let varying = if bits.take(1) == 1 { bits.take(32) } else { 0 };
        words.clear();
        words.resize(count, first & !varying);
        if varying == 0 {
            return;
        }
        let has_differences = bits.take(1) == 1;
        numbers.resize(count, 0);
        let mut last = runs(varying).fold(0, |number, (run, gap)| number | (first & run) >> gap);
        numbers[0] = last;
        column::read::<1>(bits, numbers[1..].as_chunks_mut().0, 0);
        if has_differences {
            for number in &mut numbers[1..] {
                last = last.wrapping_add(*number >> 1 ^ (*number & 1).wrapping_neg());
                *number = last;
            }
        }
        for (run, gap) in runs(varying) {
            words.iter_mut().zip(&*numbers).for_each(|(word, number)| *word |= number << gap & run);
        }
    }
}

fn runs(mask: u32) -> impl Iterator<Item = (u32, u32)> {
    gathering::runs(mask.into()).map(|(run, gap)| (run as u32, gap))
}
