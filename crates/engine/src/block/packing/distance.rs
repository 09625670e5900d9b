//! Finding the earlier bytes that a line is most like.

use super::sieve::WIDTH;

pub(super) const LINE: usize = 8 * WIDTH;
/// A line is unpacked by so many bytes at a time, which must not depend on each other.
pub(super) const LEAST_DISTANCE: usize = WIDTH;
/// Records of up to this size are searched for, by so many of a line's bytes.
const REACH: usize = 512;
const SAMPLES: usize = 32;
/// A distance at which more of a line's bytes differ is no good, however long it has been the best.
const MOST_TOLERATED: u32 = 192;

#[inline(always)]
pub(super) fn line_at(plain: &[u8], place: usize) -> &[u8; LINE] {
    plain[place..].first_chunk().expect("lines are whole")
}

/// What the line at a place is compared with.
#[inline(always)]
pub(super) fn line_before(plain: &[u8], place: usize, distance: usize) -> &[u8; LINE] {
    if distance == 0 { &[0; LINE] } else { line_at(plain, place - distance) }
}

/// Keeps a distance while it does about as well as it did at first, and then tries others.
pub(super) struct Search<'a> {
    /// Where the values end that the bytes hold, and the one that it has come to.
    ends: &'a [usize],
    value: usize,
    distance: usize,
    /// How many bytes of a line may differ.
    tolerated: u32,
}

impl<'a> Search<'a> {
    pub fn new(ends: &'a [usize]) -> Self {
        Self { ends, value: 0, distance: 0, tolerated: 0 }
    }

    /// The distance for the line at a place. Lines are taken in order.
    #[inline(always)]
    pub fn next(&mut self, plain: &[u8], place: usize) -> usize {
        let mut least = count_differences(plain, place, self.distance);
        if least > self.tolerated && place >= REACH {
            self.value += self.ends[self.value..].iter().take_while(|&&end| end <= place + LINE / 2).count();
            // Two values are most alike if their beginnings are side by side, or their ends.
            let [last, own] = [self.value.saturating_sub(1), self.value].map(|value| self.length_of(value));
            for other in [0, likeliest(plain, place), last, own] {
                if (other == 0 || (LEAST_DISTANCE..=place.min(u16::MAX.into())).contains(&other))
                    && let count = count_differences(plain, place, other)
                    && count < least
                {
                    (self.distance, least) = (other, count);
                }
            }
            self.tolerated = least + least / 4 + 4;
        }
        self.tolerated = self.tolerated.min(least + least / 2 + 8).min(MOST_TOLERATED);
        self.distance
    }

    fn length_of(&self, value: usize) -> usize {
        let start = value.checked_sub(1).map_or(0, |last| self.ends[last]);
        self.ends.get(value).map_or(0, |end| end - start)
    }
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

/// The shortest distance at which most samples recur.
#[inline(always)]
fn likeliest(plain: &[u8], place: usize) -> usize {
    let mut matches = [0_u8; REACH];
    // A line's worth of counts fits in the registers.
    for (part, matches) in matches.as_chunks_mut::<LINE>().0.iter_mut().enumerate() {
        for sample in (0..SAMPLES).map(|count| place + LINE - 1 - 7 * count) {
            let (own, earlier) = (plain[sample], line_at(plain, sample - REACH + part * LINE));
            for byte in 0..LINE {
                matches[byte] += u8::from(earlier[byte] == own);
            }
        }
    }
    matches[REACH + 1 - LEAST_DISTANCE..].fill(0);
    let mut best = 0;
    for (byte, &count) in matches.iter().enumerate() {
        best = best.max(u16::from(count) * REACH as u16 + byte as u16);
    }
    REACH - usize::from(best) % REACH
}
