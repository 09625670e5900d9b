//! Rows of equal length, for a network on which a byte costs less than the time to sort it.
//!
//! Every eight bytes of a row are a column. A column loses the bits that are the same in all its rows, and takes as many
//! whole bytes as the others need. There is no dictionary, no sorting and no branch.
//!
//! ```text
//! how many rows | the first row | the bits that vary, as a row | each row's columns
//! ```

use std::array::from_fn;

use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::entry::Malformed;
use super::gathering::{self, Gatherer, Loop};
use super::table::MOST_ROWS;

const MOST_COLUMNS: usize = 16;
/// Every number is stored and loaded as eight bytes, at an offset that fits in one. So a row is handled in a
/// window of this length, and needs no checks of bounds.
const WINDOW: usize = 256 + 8;

/// A few words, of which any values are valid.
pub(super) trait Row: FromBytes + IntoBytes + Immutable + Copy {
    const COLUMNS: usize = {
        assert!(size_of::<Self>() <= 8 * MOST_COLUMNS);
        size_of::<Self>().div_ceil(8)
    };

    #[inline(always)]
    fn get(&self, column: usize) -> u64 {
        let (mut word, length) = ([0; 8], (size_of::<Self>() - 8 * column).min(8));
        word[..length].copy_from_slice(&self.as_bytes()[8 * column..][..length]);
        u64::from_le_bytes(word)
    }

    #[inline(always)]
    fn set(&mut self, column: usize, word: u64) {
        let length = (size_of::<Self>() - 8 * column).min(8);
        self.as_mut_bytes()[8 * column..][..length].copy_from_slice(&word.to_le_bytes()[..length]);
    }
}

impl<T: FromBytes + IntoBytes + Immutable + Copy> Row for T {}

/// What the rows of a table have in common.
#[derive(Clone, Copy)]
struct Shape<T> {
    first: T,
    varying: T,
    /// Where each column begins in a row.
    offsets: [u8; MOST_COLUMNS],
    /// That of a row. It is never zero, so a short frame can't hold a vast table.
    length: usize,
}

impl<T: Row> Shape<T> {
    fn new(first: T, varying: T) -> Self {
        let mut length = 0;
        let offsets = from_fn(|column| {
            let bits = if column < T::COLUMNS { varying.get(column).count_ones() } else { 0 };
            let end = length + bits.div_ceil(8) as u8;
            std::mem::replace(&mut length, end)
        });
        Self { first, varying, offsets, length: usize::from(length.max(1)) }
    }
}

/// Appends the `rows`, of which there must be some.
pub(super) fn write<T: Row>(rows: &[T], frame: &mut Vec<u8>) {
    let (first, mut differing, mut varying) = (rows[0], [0; MOST_COLUMNS], T::new_zeroed());
    for row in rows {
        (0..T::COLUMNS).for_each(|column| differing[column] |= row.get(column) ^ first.get(column));
    }
    (0..T::COLUMNS).for_each(|column| varying.set(column, differing[column]));
    frame.extend((rows.len() as u16).to_le_bytes());
    frame.extend([first, varying].as_bytes());
    let (shape, start) = (Shape::new(first, varying), frame.len());
    frame.resize(start + rows.len() * shape.length + WINDOW, 0);
    gathering::run(Writing { shape, rows, room: &mut frame[start..] });
    frame.truncate(start + rows.len() * shape.length);
}

struct Writing<'a, T> {
    shape: Shape<T>,
    rows: &'a [T],
    room: &'a mut [u8],
}

impl<T: Row> Loop for Writing<'_, T> {
    #[inline(always)]
    fn run(self, gatherer: impl Gatherer) {
        let Self { shape: Shape { varying, offsets, length, .. }, rows, room } = self;
        for (place, row) in rows.iter().enumerate() {
            let window: &mut [u8; WINDOW] = room[place * length..].first_chunk_mut().expect("there is room");
            // Each number overwrites the zeroes above the one before.
            for column in 0..T::COLUMNS {
                let number = gatherer.gather(row.get(column), varying.get(column));
                window[offsets[column].into()..][..8].copy_from_slice(&number.to_le_bytes());
            }
        }
    }
}

/// Rows that have yet to be read.
pub(super) struct Table<'frame, T> {
    shape: Shape<T>,
    bytes: &'frame [u8],
}

impl<'frame, T: Row> Table<'frame, T> {
    /// Takes one off the front of `bytes`.
    pub fn take(bytes: &mut &'frame [u8]) -> Result<Self, Malformed> {
        let (count, rest) = bytes.split_first_chunk().ok_or(Malformed::Framing)?;
        let ([first, varying], rest) = <[T; 2]>::read_from_prefix(rest).map_err(|_| Malformed::Framing)?;
        let (count, shape) = (usize::from(u16::from_le_bytes(*count)), Shape::new(first, varying));
        let parts = rest.split_at_checked(count * shape.length).filter(|_| count <= MOST_ROWS);
        let own;
        (own, *bytes) = parts.ok_or(Malformed::Framing)?;
        Ok(Self { shape, bytes: own })
    }

    pub fn len(&self) -> usize {
        self.bytes.len() / self.shape.length
    }

    /// Puts them in place of as many `rows`.
    pub fn read(self, rows: &mut [T]) {
        gathering::run((self, rows));
    }
}

impl<T: Row> Loop for (Table<'_, T>, &mut [T]) {
    #[inline(always)]
    fn run(self, gatherer: impl Gatherer) {
        let (Table { shape: Shape { first, varying, offsets, length }, bytes }, rows) = self;
        let mut padded = [0; WINDOW];
        for (place, row) in rows.iter_mut().enumerate() {
            let rest = &bytes[place * length..];
            let window = rest.first_chunk().unwrap_or_else(|| {
                padded[..rest.len()].copy_from_slice(rest);
                &padded
            });
            for column in 0..T::COLUMNS {
                let number = window[offsets[column].into()..].first_chunk().expect("the window is longer");
                let (mask, number) = (varying.get(column), u64::from_le_bytes(*number));
                row.set(column, first.get(column) & !mask | gatherer.scatter(number, mask));
            }
        }
    }
}

/// Takes a table off the front of `bytes`, and puts its rows in place of `rows`.
pub(super) fn read<T: Row>(bytes: &mut &[u8], rows: &mut Vec<T>) -> Result<(), Malformed> {
    let table = Table::take(bytes)?;
    rows.resize(table.len(), T::new_zeroed());
    table.read(rows);
    Ok(())
}
