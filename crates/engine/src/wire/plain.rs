//! Rows of equal length, for a network on which a byte costs less than the time to save it.
//!
//! Each word of a row is a column. A row is sent as the bits in which it differs from the first, and a column takes as many
//! whole bytes as its widest number needs. There is no dictionary, no sorting and no branch.
//!
//! ```text
//! how many rows | the bytes of each column | the first row | each row's columns
//! ```

use std::array::from_fn;

use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::entry::Malformed;
use super::table::MOST_ROWS;

const MOST_COLUMNS: usize = 32;
/// Every number is stored and loaded as four bytes, at an offset that fits in one. So a row is handled in a
/// window of this length, and needs no checks of bounds.
const WINDOW: usize = 256 + 4;

/// A few words, of which any values are valid.
pub(super) trait Row: FromBytes + IntoBytes + Immutable + Copy {
    const COLUMNS: usize = {
        assert!(size_of::<Self>().is_multiple_of(4) && size_of::<Self>() <= 4 * MOST_COLUMNS);
        size_of::<Self>() / 4
    };
}

impl<T: FromBytes + IntoBytes + Immutable + Copy> Row for T {}

/// Where each column begins in a row, and the length of a row. That is never zero, so a short frame can't hold a
/// vast table.
fn offsets(widths: &[u8; MOST_COLUMNS]) -> ([u8; MOST_COLUMNS], usize) {
    let mut length = 0;
    let offsets = widths.map(|width| {
        length += width;
        length - width
    });
    (offsets, usize::from(length.max(1)))
}

/// Appends the `rows`, of which there must be some.
pub(super) fn write<T: Row>(rows: &[T], frame: &mut Vec<u8>) {
    let (first, mut differing) = (rows[0], [0; MOST_COLUMNS]);
    let difference = |row: &T, column: usize| {
        number_at(row.as_bytes(), 4 * column) ^ number_at(first.as_bytes(), 4 * column)
    };
    for row in rows {
        (0..T::COLUMNS).for_each(|column| differing[column] |= difference(row, column));
    }
    let widths = differing.map(|bits| 4 - bits.leading_zeros() as u8 / 8);
    frame.extend((rows.len() as u16).to_le_bytes());
    frame.extend(&widths[..T::COLUMNS]);
    frame.extend(first.as_bytes());
    let ((offsets, length), start) = (offsets(&widths), frame.len());
    frame.resize(start + rows.len() * length + WINDOW, 0);
    let room = &mut frame[start..];
    for (place, row) in rows.iter().enumerate() {
        let window: &mut [u8; WINDOW] = room[place * length..].first_chunk_mut().expect("there is room");
        // Each number overwrites the zeroes above the one before.
        for column in 0..T::COLUMNS {
            window[offsets[column].into()..][..4].copy_from_slice(&difference(row, column).to_le_bytes());
        }
    }
    frame.truncate(start + rows.len() * length);
}

/// Rows that have yet to be read.
pub(super) struct Table<'frame, T> {
    widths: [u8; MOST_COLUMNS],
    first: T,
    count: usize,
    bytes: &'frame [u8],
}

impl<'frame, T: Row> Table<'frame, T> {
    /// Takes one off the front of `bytes`.
    pub fn take(bytes: &mut &'frame [u8]) -> Result<Self, Malformed> {
        let head = bytes.split_off(..2 + 5 * T::COLUMNS).ok_or(Malformed::Framing)?;
        let count = usize::from(u16::from_le_bytes([head[0], head[1]]));
        let (widths, first) = head[2..].split_at(T::COLUMNS);
        let widths = from_fn(|column| widths.get(column).map_or(0, |&width| width.min(4)));
        let bytes = bytes.split_off(..count * offsets(&widths).1).filter(|_| count <= MOST_ROWS);
        let first = T::read_from_bytes(first).expect("it has a row's length");
        Ok(Self { widths, first, count, bytes: bytes.ok_or(Malformed::Framing)? })
    }

    pub fn len(&self) -> usize {
        self.count
    }

    /// Puts them in place of as many `rows`.
    pub fn read(self, rows: &mut [T]) {
        let masks = self.widths.map(|width| u32::MAX.unbounded_shr(32 - 8 * u32::from(width)));
        let ((offsets, length), mut padded) = (offsets(&self.widths), [0; WINDOW]);
        for (place, row) in rows.iter_mut().enumerate() {
            let rest = &self.bytes[place * length..];
            let window = rest.first_chunk().unwrap_or_else(|| {
                padded[..rest.len()].copy_from_slice(rest);
                &padded
            });
            for column in 0..T::COLUMNS {
                let difference = number_at(window, offsets[column].into()) & masks[column];
                let number = difference ^ number_at(self.first.as_bytes(), 4 * column);
                row.as_mut_bytes()[4 * column..][..4].copy_from_slice(&number.to_le_bytes());
            }
        }
    }
}

/// Takes a table off the front of `bytes`, and puts its rows in place of `rows`.
pub(super) fn read<T: Row>(bytes: &mut &[u8], rows: &mut Vec<T>) -> Result<(), Malformed> {
    let table = Table::take(bytes)?;
    rows.resize(table.len(), table.first);
    table.read(rows);
    Ok(())
}

#[inline(always)]
fn number_at(bytes: &[u8], offset: usize) -> u32 {
    u32::from_le_bytes(*bytes[offset..].first_chunk().expect("it has four bytes"))
}
