//! A column of numbers, most of them small, in few bits.
//!
//! A column has one, two or four widths, which are chosen to suit it. Each number takes the least that it fits
//! in, and a *selector* says which. Trailing zeroes that all the numbers have are left out.
//!
//! ```text
//! trailing zeroes | bits in a selector | the widths | for each group of rows: their selectors, their numbers
//! ```

use super::bits::{Reader, Writer};

/// The selectors of this many rows fit in one number.
const GROUP: usize = 16;
/// The widths are chosen by about this many of the numbers, or in a short column by a `FEW`.
const SAMPLE: usize = 96;
const FEW: usize = 20;

/// Writes one column of `rows`. `any` has every bit that is set in any of its numbers, and is not zero.
#[inline]
pub(super) fn write<const N: usize>(bits: &mut Writer, rows: &[[u32; N]], column: usize, any: u32) {
    assert!(column < N);
    let shift = any.trailing_zeros();
    let sample = rows
        .iter()
        .step_by(rows.len().div_ceil(SAMPLE).max(rows.len().min(SAMPLE) / FEW) | 1)
        .map(|row| row[column] >> shift);
    let (selector_bits, widths) = choose_widths(sample, length(any >> shift), rows.len());
    bits.put_all([(shift, 5), (selector_bits, 2)].into_iter());
    bits.put_all(widths[..1 << selector_bits].iter().map(|&width| (width, 6)));
    if selector_bits == 0 {
        return bits.put_all(rows.iter().map(|row| (row[column] >> shift, widths[0])));
    }
    let greatest = widths.map(|width| u32::MAX.unbounded_shr(32 - width));
    for group in rows.chunks(GROUP) {
        let mut numbers = [0; GROUP];
        numbers.iter_mut().zip(group).for_each(|(number, row)| *number = row[column] >> shift);
        let selectors =
            numbers.map(|number| greatest[..3].iter().map(|&most| u32::from(number > most)).sum());
        let all = selectors.iter().rev().fold(0, |all, selector: &u32| all << selector_bits | selector);
        bits.put(all, selector_bits * group.len() as u32);
        bits.put_all(
            (0..group.len().min(GROUP)).map(|row| (numbers[row], widths[selectors[row] as usize % 4])),
        );
    }
}

/// Reads one column of `rows`.
#[inline]
pub(super) fn read<const N: usize>(reader: &mut Reader, rows: &mut [[u32; N]], column: usize) {
    assert!(column < N);
    let mut bits = *reader;
    let (shift, selector_bits, mut widths) = (bits.take(5), bits.take(2).min(2), [0; 4]);
    widths[..1 << selector_bits].fill_with(|| bits.take(6).min(32));
    let selector_mask = (1 << selector_bits) - 1;
    for group in rows.chunks_mut(GROUP) {
        let mut selectors = bits.take(selector_bits * group.len() as u32);
        for row in group {
            row[column] = bits.take(widths[(selectors & selector_mask) as usize % 4]) << shift;
            selectors >>= selector_bits;
        }
    }
    *reader = bits;
}

#[inline]
fn length(number: u32) -> u32 {
    (2 * u64::from(number) + 1).ilog2()
}

/// The bits in a selector, and the widths, ascending and filled up with the `widest`. Each width in turn is the
/// one that saves most on the sample.
fn choose_widths(sample: impl Iterator<Item = u32>, widest: u32, rows: usize) -> (u32, [u32; 4]) {
    let mut best = (0, (0, [widest; 4]));
    if rows < 4 {
        return best.1;
    }
    // How many of the sample are shorter than each length.
    let mut shorter = [0; 34];
    sample.for_each(|number| shorter[length(number) as usize + 1] += 1);
    (1..shorter.len()).for_each(|length| shorter[length] += shorter[length - 1]);
    let (mut widths, mut saved) = ([widest; 4], 0);
    for chosen in 1..4 {
        // What a width saves goes above the width itself, so that finding the best takes no branch.
        let (mut from, mut most) = (0, widest);
        for &next in &widths[..chosen] {
            for width in from..next {
                let fitting = shorter[width as usize + 1] - shorter[from as usize];
                most = most.max((fitting * (next - width)) << 8 | width);
            }
            from = next + 1;
        }
        (saved, widths[chosen]) = (saved + (most >> 8), most % 256);
        for place in (0..chosen).rev() {
            let [a, b] = [widths[place], widths[place + 1]];
            (widths[place], widths[place + 1]) = (a.min(b), a.max(b));
        }
        let selector_bits = length(chosen as u32);
        let gain = saved.saturating_sub(selector_bits * shorter[33]);
        if gain > best.0 {
            best = (gain, (selector_bits, widths));
        } else if chosen == 1 {
            break;
        }
    }
    best.1
}

#[cfg(test)]
mod tests {
    use warpsim_model::mix;

    use super::*;

    /// Checks that the numbers come back, and says how many bits each took.
    fn bits_each(numbers: impl Iterator<Item = u32>) -> f64 {
        let (rows, mut bytes) = (Vec::from_iter(numbers.map(|number| [number])), Vec::new());
        let mut bits = Writer::new(&mut bytes);
        write(&mut bits, &rows, 0, rows.iter().fold(0, |any, [number]| any | number));
        bits.finish();
        let (mut reader, mut back) = (Reader::new(&bytes), vec![[0]; rows.len()]);
        read(&mut reader, &mut back, 0);
        assert_eq!((back, reader.rest()), (rows.clone(), Ok(&[][..])));
        8.0 * bytes.len() as f64 / rows.len() as f64
    }

    #[test]
    fn numbers_of_every_width_come_back() {
        for rows in 1..200 {
            bits_each(
                (0..rows).map(|row| (mix(row ^ rows << 8) as u32 | 1 << 31) >> (mix(row) % rows.min(32))),
            );
        }
    }

    #[test]
    fn a_few_large_numbers_do_not_widen_the_rest() {
        assert!(bits_each((0..1000).map(|row| mix(row) as u32 >> if row % 100 == 7 { 0 } else { 28 })) < 5.5);
    }

    #[test]
    fn numbers_that_are_evenly_spread_take_no_selectors_and_no_trailing_zeroes() {
        assert!(bits_each((0..1000).map(|row| (mix(row) as u32 % 1024) << 7)) < 10.1);
    }
}
