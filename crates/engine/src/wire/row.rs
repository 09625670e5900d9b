//! An entry as a row of numbers.
//!
//! ```text
//! receiver | sender | first field | time, low | time, high | the sender's count | the other fields
//! ```
//!
//! The first two name the entry's *link*, so a model has only as many as it has pairs of neighbours.
//! A key's depth is nearly always zero, and goes above the two LPs.

use warpsim_model::kernel::{Envelope, Key};
use warpsim_model::{LpId, Packed};

/// The columns that name the link, and those that all rows have.
pub(super) const LINK_COLUMNS: usize = 2;
const HEAD: usize = 6;

/// The widths of rows with one number in two fields, and of those with a [`Packed`] event's.
pub(super) const NARROW: usize = 8;
pub(super) const WIDE: usize = HEAD + Packed::FIELDS - 1;

const LP_BITS: u32 = LpId::LIMIT.ilog2();

#[inline(always)]
pub(super) fn from_fields<const N: usize, const F: usize>(key: Key, to: LpId, fields: [u32; F]) -> [u32; N] {
    // The order has the sender in its low bits, then 12 bits of depth, and then the count.
    let [time, order] = key.to_plain();
    let receiver = to.0 | ((order >> 32) as u32 % 16) << LP_BITS;
    let head = [receiver, order as u32, fields[0], time as u32, (time >> 32) as u32, (order >> 36) as u32];
    let mut row = [0; N];
    row[..HEAD].copy_from_slice(&head);
    row[HEAD..][..F - 1].copy_from_slice(&fields[1..]);
    row
}

#[inline(always)]
pub(super) fn to_fields<const N: usize, const F: usize>(row: &[u32; N]) -> Envelope<[u32; F]> {
    let [receiver, sender, first, low, high, count] = *row.first_chunk().expect("every row has a head");
    let order = u64::from(count) << 36 | u64::from((receiver >> LP_BITS) % 16) << 32 | u64::from(sender);
    let mut fields = [first; F];
    fields[1..].copy_from_slice(&row[HEAD..][..F - 1]);
    let key = Key::from_plain([Packed::join(low, high), order]);
    Envelope { key, to: LpId(receiver % LpId::LIMIT), event: fields }
}

/// Makes `row` the `last`, and returns the differences, each with its sign in the lowest bit.
#[inline(always)]
pub(super) fn replace<const N: usize>(last: &mut [u32; N], row: &[u32; N]) -> [u32; N] {
    let mut differences = std::mem::replace(last, *row);
    for column in 0..N {
        let signed = row[column].wrapping_sub(differences[column]) as i32;
        differences[column] = (signed << 1 ^ signed >> 31) as u32;
    }
    differences
}

/// The inverse of [`replace`]: turns the differences into their row, and makes that the `last`.
#[inline(always)]
pub(super) fn restore<const N: usize>(last: &mut [u32; N], row: &mut [u32; N]) {
    for column in 0..N {
        row[column] = last[column].wrapping_add(row[column] >> 1 ^ (row[column] & 1).wrapping_neg());
    }
    *last = *row;
}
