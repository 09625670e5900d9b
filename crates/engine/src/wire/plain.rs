//! A table as rows of equal length, for a network on which a byte costs less than the time to save it.
//!
//! A row is sent as the bits in which it differs from the first, and a column takes as many whole bytes as its
//! widest number needs. There is no dictionary, no sorting and no branch.
//!
//! ```text
//! how many rows | the bytes of each column | the first row | each row's columns
//! ```

use std::array::from_fn;

use super::entry::Malformed;
use super::table::MOST_ROWS;

/// Every number is stored and loaded as four bytes, at an offset that fits in one. So a row is handled in a
/// window of this length, and needs no checks of bounds.
const WINDOW: usize = 256 + 4;

/// Where each column begins in a row, and the length of a row. That is never zero, so a short frame can't hold a
/// vast table.
fn offsets<const N: usize>(widths: &[u8; N]) -> ([u8; N], usize) {
    let mut length = 0;
    let offsets = widths.map(|width| {
        length += width;
        length - width
    });
    (offsets, usize::from(length.max(1)))
}

/// Appends the `rows`, of which there must be some.
pub(super) fn write<const N: usize>(rows: &[[u32; N]], frame: &mut Vec<u8>) {
    let (first, mut differing) = (rows[0], [0; N]);
    for row in rows {
        differing = from_fn(|column| differing[column] | row[column] ^ first[column]);
    }
    let widths = differing.map(|bits| 4 - bits.leading_zeros() as u8 / 8);
    frame.extend((rows.len() as u16).to_le_bytes());
    frame.extend(widths);
    frame.extend(first.iter().flat_map(|number| number.to_le_bytes()));
    let ((offsets, length), start) = (offsets(&widths), frame.len());
    frame.resize(start + rows.len() * length + WINDOW, 0);
    for (place, row) in rows.iter().enumerate() {
        let window: &mut [u8; WINDOW] =
            frame[start + place * length..].first_chunk_mut().expect("there is room");
        // Each number overwrites the zeroes above the one before.
        for column in 0..N {
            window[offsets[column].into()..][..4]
                .copy_from_slice(&(row[column] ^ first[column]).to_le_bytes());
        }
    }
    frame.truncate(start + rows.len() * length);
}

/// Takes a table off the front of `bytes`, and puts its rows in place of `rows`.
pub(super) fn read<const N: usize>(bytes: &mut &[u8], rows: &mut Vec<[u32; N]>) -> Result<(), Malformed> {
    let head = bytes.split_off(..2 + 5 * N).ok_or(Malformed::Framing)?;
    let count = usize::from(u16::from_le_bytes([head[0], head[1]]));
    let widths: [u8; N] = from_fn(|column| head[2 + column].min(4));
    let first: [u32; N] = from_fn(|column| number_at(head, 2 + N + 4 * column));
    let ((offsets, length), masks) =
        (offsets(&widths), widths.map(|width| u32::MAX.unbounded_shr(32 - 8 * u32::from(width))));
    let all = bytes.split_off(..count * length).filter(|_| count <= MOST_ROWS).ok_or(Malformed::Framing)?;
    let mut padded = [0; WINDOW];
    rows.clear();
    rows.extend((0..count).map(|place| {
        let rest = &all[place * length..];
        let window = rest.first_chunk().unwrap_or_else(|| {
            padded[..rest.len()].copy_from_slice(rest);
            &padded
        });
        from_fn(|column| number_at(window, offsets[column].into()) & masks[column] ^ first[column])
    }));
    Ok(())
}

#[inline(always)]
fn number_at(bytes: &[u8], offset: usize) -> u32 {
    u32::from_le_bytes(*bytes[offset..].first_chunk().expect("it has four bytes"))
}
