//! Packing the states of LPs about as fast as they can be read from memory. See journal/cheap-losses.md.
//!
//! States are mostly lists of records, such as packets, which differ from their neighbours in a few bytes. So each *line* of 256
//! bytes is compared with the bytes some *distance* before it, or with zeroes, and only the differences are kept.
//!
//! ```text
//! a line: the distance | a bit for each 8 bytes of which any differs | for each of those, a bit for each that does | the differences
//! ```

mod distance;
mod sieve;

use std::array::from_fn;

use distance::{LEAST_DISTANCE, LINE, Search, line_at, line_before};
use sieve::{Bytes, Loop, Sieve, WIDTH};
use zerocopy::transmute;

const HEADER: usize = 6;
/// The most that a packed line can take.
const WINDOW: usize = HEADER + WIDTH + LINE;

/// Appends the `plain` bytes, which it pads with zeroes. They hold values that may be alike, and that have these `ends`.
pub(super) fn pack(plain: &mut Vec<u8>, ends: &[usize], packed: &mut Vec<u8>) {
    plain.resize(plain.len().next_multiple_of(LINE), 0);
    sieve::run(Packing { plain, ends, packed });
}

/// Puts what was packed in place of the `plain` bytes. It fails if that is malformed.
pub(super) fn unpack(mut packed: &[u8], plain: &mut Vec<u8>) -> Option<()> {
    plain.clear();
    sieve::run(Unpacking { packed: &mut packed, plain });
    packed.is_empty().then_some(())
}

#[inline(always)]
fn at(bytes: &[u8], place: usize) -> &Bytes {
    bytes[place..].first_chunk().expect("there is room")
}

#[inline(always)]
fn at_mut(bytes: &mut [u8], place: usize) -> &mut Bytes {
    bytes[place..].first_chunk_mut().expect("there is room")
}

#[inline(always)]
fn difference(one: &Bytes, other: &Bytes) -> Bytes {
    from_fn(|place| one[place] ^ other[place])
}

struct Packing<'a> {
    plain: &'a [u8],
    ends: &'a [usize],
    packed: &'a mut Vec<u8>,
}

impl Loop for Packing<'_> {
    #[inline(always)]
    fn run(self, sieve: impl Sieve) {
        let Self { plain, ends, packed } = self;
        let mut search = Search::new(ends);
        let (mut masks, mut kept) = ([0; LINE / WIDTH], [0; LINE]);
        for place in (0..plain.len()).step_by(LINE) {
            let distance = search.next(plain, place);
            let (own, other, mut count) = (line_at(plain, place), line_before(plain, place, distance), 0);
            for (part, mask) in masks.iter_mut().enumerate() {
                let differences = difference(at(own, part * WIDTH), at(other, part * WIDTH));
                *mask = sieve.sift(&differences, at_mut(&mut kept, count)).to_le();
                count += mask.count_ones() as usize;
            }
            let (start, mut kept_masks) = (packed.len(), [0; WIDTH]);
            let summary = sieve.sift(&transmute!(masks), &mut kept_masks);
            // A copy of a fixed length, which is then cut short, is quicker than an exact one.
            packed.extend((distance as u16).to_le_bytes());
            packed.extend(summary.to_le_bytes());
            packed.extend_from_slice(&kept_masks);
            packed.truncate(start + HEADER + summary.count_ones() as usize);
            packed.extend_from_slice(&kept);
            packed.truncate(packed.len() - LINE + count);
        }
    }
}

/// It stops at a line that is malformed.
struct Unpacking<'a, 'p> {
    packed: &'a mut &'p [u8],
    plain: &'a mut Vec<u8>,
}

impl Loop for Unpacking<'_, '_> {
    #[inline(always)]
    fn run(self, sieve: impl Sieve) {
        let (Self { packed, plain }, mut padded) = (self, [0; WINDOW]);
        while !packed.is_empty() {
            let window = packed.first_chunk().unwrap_or_else(|| {
                padded[..packed.len()].copy_from_slice(packed);
                &padded
            });
            let (distance, place) = (usize::from(u16::from_le_bytes([window[0], window[1]])), plain.len());
            if distance > place || (1..LEAST_DISTANCE).contains(&distance) {
                return;
            }
            let summary = u32::from_le_bytes(from_fn(|byte| window[2 + byte]));
            let masks: [u32; LINE / WIDTH] = transmute!(sieve.spread(at(window, HEADER), summary));
            plain.extend_from_slice(&[0; LINE]);
            let (lines, mut next) = (&mut plain[place - distance..], HEADER + summary.count_ones() as usize);
            for (part, mask) in masks.into_iter().enumerate() {
                let own =
                    difference(&sieve.spread(at(window, next), u32::from_le(mask)), at(lines, part * WIDTH));
                *at_mut(lines, distance + part * WIDTH) = own;
                next += mask.count_ones() as usize;
            }
            let Some(rest) = packed.get(next..) else { return };
            *packed = rest;
        }
    }
}

#[cfg(test)]
mod tests {
    use warpsim_model::mix;

    use super::*;

    /// Records of this size that differ in two bytes, and then noise.
    fn specimen(size: u64, records: u64, noise: u64) -> Vec<u8> {
        let byte = |place: u64| mix(if place % size < 2 { place } else { place % size }) as u8;
        (0..size * records).map(byte).chain((0..noise).map(|place| mix(!place) as u8)).collect()
    }

    #[test]
    fn every_processor_packs_alike_and_gets_the_bytes_back() {
        for size in 0..600 {
            let (mut plain, mut packed, mut slowly) = (specimen(size, 9, size * 3), Vec::new(), Vec::new());
            pack(&mut plain, &[], &mut packed);
            Packing { plain: &plain, ends: &[], packed: &mut slowly }.run(sieve::ByteByByte);
            assert_eq!(packed, slowly);
            let (mut back, mut slowly) = (vec![1], Vec::new());
            unpack(&packed, &mut back).unwrap();
            Unpacking { packed: &mut &packed[..], plain: &mut slowly }.run(sieve::ByteByByte);
            assert!(back == plain && slowly == plain, "{size}");
        }
    }

    #[test]
    fn records_that_are_alike_take_little_room_if_they_are_short_or_their_ends_are_known() {
        for (size, are_ends_known) in [(20, false), (47, false), (333, false), (5000, true)] {
            let (mut plain, mut packed) = (specimen(size, 200_000 / size, 0), Vec::new());
            let ends = Vec::from_iter(
                (size as usize..=plain.len()).step_by(size as usize).filter(|_| are_ends_known),
            );
            pack(&mut plain, &ends, &mut packed);
            assert!(packed.len() < plain.len() / 4, "{size}: {}", packed.len());
        }
    }

    #[test]
    fn a_line_that_is_cut_short_or_refers_to_nothing_is_refused() {
        let (mut plain, mut packed) = (specimen(1, 0, LINE as u64), Vec::new());
        pack(&mut plain, &[], &mut packed);
        assert!((1..packed.len()).all(|length| unpack(&packed[..length], &mut plain).is_none()));
        let mut with =
            |distance: u16| unpack(&[&packed[..], &distance.to_le_bytes(), &[0; 4]].concat(), &mut plain);
        assert_eq!(
            [0, 31, 32, 256, 257].map(|distance| with(distance).is_some()),
            [true, false, true, true, false]
        );
    }
}
