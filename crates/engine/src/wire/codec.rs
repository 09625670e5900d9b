//! Batches as they cross the network, where a byte costs more than a dozen instructions.
//!
//! Entries with the same tag are the rows of a table of words. Down a column, most bits are the same:
//! times are close, senders are neighbours, sizes are few. Only the bits that vary are sent.
//!
//! ```text
//! rows | tables | each table's width | each row's table | for each column: base, mask, the rows' bits
//! ```

use super::bits::{Reader, Writer};
use super::{Malformed, Tag, Word};

/// A table for each tag, and one of a single column for the words that follow a long entry's head.
const TABLES: usize = 257;
const LOOSE_WORDS: usize = TABLES - 1;
const ROWS_BITS: u32 = 24;
const TABLES_BITS: u32 = 9;
const WIDTH_BITS: u32 = 5;

/// Compresses batches and expands them again. It keeps nothing between them but its memory.
#[derive(Default)]
pub struct Codec {
    tables: Vec<Table>,
    /// The table that each row is in.
    order: Vec<u16>,
}

#[derive(Default)]
struct Table {
    width: u32,
    /// Where in the batch each row begins, in words.
    rows: Vec<u32>,
}

impl Codec {
    /// Appends the short form of a batch. Any whole words will do, though only sound entries shrink.
    pub fn compress(&mut self, batch: &[u8], frame: &mut Vec<u8>) {
        let (words, _) = batch.as_chunks::<8>();
        let tables = self.sort_into_tables(words);
        let tables = &self.tables[..tables];
        let mut bits = Writer::new(frame);
        assert!(self.order.len() < 1 << ROWS_BITS, "a batch is too long");
        bits.put(ROWS_BITS, [self.order.len() as u64].into_iter());
        bits.put(TABLES_BITS, [tables.len() as u64].into_iter());
        bits.put(WIDTH_BITS, tables.iter().map(|table| table.width.into()));
        bits.put(bits_to_tell(tables.len()), self.order.iter().map(|&table| table.into()));
        for Table { width, rows } in tables {
            for column in 0..*width as usize {
                let words = &words[column..];
                let cells = rows.iter().map(|&row| u64::from_le_bytes(words[row as usize]));
                let (base, mask) = common_part(cells.clone());
                bits.put(64, [base, mask].into_iter());
                if mask != 0 {
                    bits.put_picked(mask, cells.map(|cell| cell - base));
                }
            }
        }
        bits.finish();
    }

    /// Returns how many tables there are.
    fn sort_into_tables(&mut self, words: &[Word]) -> usize {
        self.clear();
        let (mut numbers, mut tables, mut next) = ([u16::MAX; TABLES], 0, 0);
        let mut add_row = |kind: usize, width: usize, start: usize| {
            if numbers[kind] == u16::MAX {
                (numbers[kind], self.tables[tables].width) = (tables as u16, width as u32);
                tables += 1;
            }
            self.order.push(numbers[kind]);
            self.tables[usize::from(numbers[kind])].rows.push(start as u32);
        };
        while let Some(first) = words.get(next) {
            let (tag, start) = (Tag::of(first), next);
            next += tag.words() + tag.loose_words(first);
            if next > words.len() {
                (start..words.len()).for_each(|loose| add_row(LOOSE_WORDS, 1, loose));
                break;
            }
            add_row(tag.0.into(), tag.words(), start);
            (start + tag.words()..next).for_each(|loose| add_row(LOOSE_WORDS, 1, loose));
        }
        tables
    }

    /// Replaces `batch` with what was compressed. If that was garbled, so may the batch be.
    pub fn expand(&mut self, compressed: &[u8], batch: &mut Vec<Word>) -> Result<(), Malformed> {
        self.clear();
        let mut bits = Reader::new(compressed);
        let (rows, tables) = (bits.take_one(ROWS_BITS)? as usize, bits.take_one(TABLES_BITS)? as usize);
        let tables = self.tables.get_mut(..tables).ok_or(Malformed::Framing)?;
        bits.take(WIDTH_BITS, tables.len())?
            .zip(&mut *tables)
            .for_each(|(width, table)| table.width = width as u32);
        let mut length = 0;
        for table in bits.take(bits_to_tell(tables.len()), rows)? {
            let table = tables.get_mut(table as usize).ok_or(Malformed::Framing)?;
            table.rows.push(length);
            length += table.width;
        }
        batch.resize(length as usize, [0; 8]);
        for Table { width, rows } in tables {
            for column in 0..*width as usize {
                let (base, mask) = (bits.take_one(64)?, bits.take_one(64)?);
                let words = batch.get_mut(column..).ok_or(Malformed::Framing)?;
                bits.take_picked(mask, rows, |row, rest| {
                    words[row as usize] = base.wrapping_add(rest).to_le_bytes()
                })?;
            }
        }
        Ok(())
    }

    fn clear(&mut self) {
        self.tables.resize_with(TABLES, Table::default);
        self.tables.iter_mut().for_each(|table| table.rows.clear());
        self.order.clear();
    }
}

/// It is never none, so that a short frame can't claim to hold a vast batch.
fn bits_to_tell(choices: usize) -> u32 {
    choices.max(2).next_power_of_two().ilog2()
}

/// A base that no cell is below, and a mask of the bits in which any of them exceeds it.
///
/// Each half of a word is taken by itself. One that holds a single number does best with its least value
/// for the base; one that holds several, with the bits that are always set.
#[inline]
fn common_part(cells: impl Iterator<Item = u64>) -> (u64, u64) {
    let (mut always, mut ever, mut least, mut most) = (u64::MAX, 0, [u32::MAX; 2], [0; 2]);
    for cell in cells {
        (always, ever) = (always & cell, ever | cell);
        for half in 0..2 {
            let value = (cell >> (32 * half)) as u32;
            (least[half], most[half]) = (least[half].min(value), most[half].max(value));
        }
    }
    (0..2).fold((0, 0), |(bases, masks), half| {
        let (always, varying) = ((always >> (32 * half)) as u32, ((always ^ ever) >> (32 * half)) as u32);
        let span = u32::MAX.unbounded_shr((most[half] - least[half]).leading_zeros())
            & u32::MAX.unbounded_shl(varying.trailing_zeros());
        let (base, mask) =
            if span.count_ones() < varying.count_ones() { (least[half], span) } else { (always, varying) };
        (bases | u64::from(base) << (32 * half), masks | u64::from(mask) << (32 * half))
    })
}

#[cfg(test)]
mod tests {
    use warpsim_model::{Key, LpId, mix};

    use super::super::push_anti_message;
    use super::super::tests::assorted_batch;
    use super::*;

    fn compressed(batch: &[u8]) -> Vec<u8> {
        let (mut codec, mut frame, mut back) = (Codec::default(), Vec::new(), vec![[7; 8]; 5]);
        codec.compress(batch, &mut frame);
        codec.expand(&frame, &mut back).unwrap();
        assert_eq!(back.as_flattened(), batch);
        frame
    }

    #[test]
    fn entries_of_all_kinds_come_back_in_order() {
        (0..40).for_each(|entries| drop(compressed(&assorted_batch(entries).1)));
    }

    #[test]
    fn only_the_bits_that_vary_are_sent_even_across_a_power_of_two() {
        let mut batch = Vec::new();
        (0..600).for_each(|i| push_anti_message(&mut batch, LpId(1020 + mix(i) as u32 % 8), Key::ZERO));
        assert!(compressed(&batch).len() < 600 * (1 + 3) / 8 + 80);
    }

    #[test]
    fn a_frame_that_is_cut_short_or_garbled_causes_no_panic() {
        let (frame, mut codec) = (compressed(&assorted_batch(20).1), Codec::default());
        for at in 0..frame.len() - 8 {
            assert_eq!(codec.expand(&frame[..at], &mut Vec::new()), Err(Malformed::Framing));
            let mut garbled = frame.clone();
            garbled[at] ^= mix(at as u64) as u8;
            _ = codec.expand(&garbled, &mut Vec::new());
        }
    }
}
