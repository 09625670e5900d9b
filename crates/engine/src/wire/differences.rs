//! Packing the states of LPs, as fast as they can be read from memory. See journal/cheap-losses.md.
//!
//! States are mostly lists of records, such as packets, which differ from their neighbours in a few bytes. So each *line* of 256
//! bytes is compared with the bytes some *distance* before it, and only those that differ are kept.
//!
//! ```text
//! a line: the distance | a bit for each word that differs | for each of those, a bit for each byte that does | those bytes
//! ```

use warpsim_model::kernel::with_avx2;

use super::gathering::{self, Gatherer, Loop};

const WORDS: usize = 32;
const LINE: usize = 8 * WORDS;
const HEADER: usize = 6;
/// Every word's bytes are stored and loaded as eight, at an offset that fits in one byte. So a line needs no checks of bounds.
const WINDOW: usize = HEADER + WORDS + LINE + 8;
/// So many of a line's bytes decide on its distance.
const SAMPLES: usize = 48;
const LOW_BITS: u64 = u64::MAX / 0xff;

/// Appends the `plain` bytes, which it pads with zeroes. They hold values that may be alike, and that end in these places.
pub(crate) fn pack(plain: &mut Vec<u8>, ends: &[usize], packed: &mut Vec<u8>) {
    plain.resize(plain.len().next_multiple_of(LINE), 0);
    let distances = with_avx2(
        #[inline(always)]
        || choose_distances(plain, ends),
    );
    gathering::run(Packing { plain, distances, packed });
}

/// Puts what was packed in place of the `plain` bytes. It fails if that is malformed.
pub(crate) fn unpack(mut packed: &[u8], plain: &mut Vec<u8>) -> Option<()> {
    plain.clear();
    gathering::run(Unpacking { packed: &mut packed, plain });
    packed.is_empty().then_some(())
}

#[inline(always)]
fn line_at(plain: &[u8], place: usize) -> &[u8; LINE] {
    plain[place..].first_chunk().expect("lines are whole")
}

/// What the line at a place is compared with.
#[inline(always)]
fn line_before(plain: &[u8], place: usize, distance: usize) -> &[u8; LINE] {
    if distance == 0 { &[0; LINE] } else { line_at(plain, place - distance) }
}

/// How many bytes of a line differ. The first does not count, so that the sum fits in a byte.
#[inline(always)]
fn count_differences(plain: &[u8], place: usize, distance: usize) -> u32 {
    let (own, other, mut count) = (line_at(plain, place), line_before(plain, place, distance), 0_u8);
    for byte in 0..LINE {
        count = count.wrapping_add(u8::from(own[byte] != other[byte]));
    }
    count.wrapping_sub(u8::from(own[0] != other[0])).into()
}

/// The distance, up to a line, at which most of some of the line's bytes recur.
#[inline(always)]
fn likeliest_distance(plain: &[u8], place: usize) -> usize {
    let mut matches = [0_u8; LINE];
    for sample in (0..SAMPLES).map(|count| place + LINE - 1 - 3 * count) {
        let (own, earlier) = (plain[sample], line_at(plain, sample - LINE));
        for byte in 0..LINE {
            matches[byte] += u8::from(earlier[byte] == own);
        }
    }
    matches[LINE - 7..].fill(0);
    let mut best = 0;
    for (byte, &count) in matches.iter().enumerate() {
        best = best.max(u16::from(count) << 8 | byte as u16);
    }
    LINE - usize::from(best as u8)
}

/// A distance is kept while it does about as well as it did at first. Then others are tried.
#[inline(always)]
fn choose_distances(plain: &[u8], ends: &[usize]) -> Vec<u16> {
    let (mut distances, mut distance, mut tolerated, mut value) = (vec![0; plain.len() / LINE], 0, 0, 0);
    let length = |value: usize| ends.get(value).map_or(0, |end| end - value.checked_sub(1).map_or(0, |last| ends[last]));
    for (line, chosen) in distances.iter_mut().enumerate().skip(1) {
        let place = line * LINE;
        let mut least = count_differences(plain, place, distance);
        if least > tolerated {
            value += ends[value..].iter().take_while(|&&end| end <= place + LINE / 2).count();
            // Two values are most alike if their beginnings are side by side, or their ends.
            for other in [0, likeliest_distance(plain, place), length(value.saturating_sub(1)), length(value)] {
                if (other == 0 || (8..=place.min(u16::MAX.into())).contains(&other))
                    && let count = count_differences(plain, place, other)
                    && count < least
                {
                    (distance, least) = (other, count);
                }
            }
            tolerated = least + least / 4 + 4;
        }
        tolerated = tolerated.min(least + least / 2 + 8);
        *chosen = distance as u16;
    }
    distances
}

/// How many of a word's bytes are 1, if all others are 0.
#[inline(always)]
fn count(flags: u64) -> u8 {
    (flags.wrapping_mul(LOW_BITS) >> 56) as u8
}

#[inline(always)]
fn word_at(bytes: &[u8], place: usize) -> u64 {
    u64::from_le_bytes(*bytes[place..].first_chunk().expect("a word is whole"))
}

struct Packing<'a> {
    plain: &'a [u8],
    distances: Vec<u16>,
    packed: &'a mut Vec<u8>,
}

impl Loop for Packing<'_> {
    #[inline(always)]
    fn run(self, gatherer: impl Gatherer) {
        let Self { plain, distances, packed } = self;
        let (mut masks, mut bytes) = ([0; WORDS], [0; LINE + 8]);
        for (line, (own, distance)) in plain.as_chunks::<LINE>().0.iter().zip(distances).enumerate() {
            let other = line_before(plain, line * LINE, distance.into());
            let (mut words, mut mask_count, mut byte_count) = (0_u32, 0, 0);
            for word in 0..WORDS {
                let difference = word_at(own, 8 * word) ^ word_at(other, 8 * word);
                let flags = (((difference & (LOW_BITS * 0x7f)) + LOW_BITS * 0x7f) | difference) >> 7 & LOW_BITS;
                masks[mask_count % WORDS] = (flags.wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8;
                bytes[byte_count % LINE..][..8].copy_from_slice(&gatherer.gather(difference, flags * 0xff).to_le_bytes());
                words |= u32::from(flags != 0) << word;
                mask_count += usize::from(flags != 0);
                byte_count += usize::from(count(flags));
            }
            packed.extend(distance.to_le_bytes());
            packed.extend(words.to_le_bytes());
            packed.extend_from_slice(&masks[..mask_count]);
            packed.extend_from_slice(&bytes[..byte_count]);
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
    fn run(self, gatherer: impl Gatherer) {
        let (Self { packed, plain }, mut padded) = (self, [0; WINDOW]);
        while !packed.is_empty() {
            let window = packed.first_chunk().unwrap_or_else(|| {
                padded[..packed.len()].copy_from_slice(packed);
                &padded
            });
            let header = word_at(window, 0);
            let (distance, mut words, place) = (usize::from(header as u16), (header >> 16) as u32, plain.len());
            let (mut masks, mut next) = (window[HEADER..].iter(), HEADER + words.count_ones() as usize);
            let mut differences = [0; WORDS];
            while words != 0 {
                let flags = FLAGS[usize::from(*masks.next().expect("the window is longer"))];
                differences[words.trailing_zeros() as usize] = gatherer.scatter(word_at(window, next), flags * 0xff);
                (words, next) = (words & (words - 1), next + usize::from(count(flags)));
            }
            if next > packed.len() || distance > place || (1..8).contains(&distance) {
                return;
            }
            *packed = &packed[next..];
            plain.resize(place + LINE, 0);
            let lines = &mut plain[place - distance..];
            for (word, difference) in differences.into_iter().enumerate() {
                let own = word_at(lines, 8 * word) ^ difference;
                lines[distance + 8 * word..][..8].copy_from_slice(&own.to_le_bytes());
            }
        }
    }
}

/// For each mask, the word that has a byte for each of its bits.
const FLAGS: [u64; 256] = {
    let (mut flags, mut mask) = ([0; 256], 1);
    while mask < 256 {
        flags[mask] = flags[mask / 2] << 8 | mask as u64 & 1;
        mask += 1;
    }
    flags
};
