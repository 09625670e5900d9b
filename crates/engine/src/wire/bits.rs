//! Streams of bits, the lowest first.

use super::entry::Malformed;

/// Appends bits to some bytes.
pub(super) struct Writer<'a> {
    bytes: &'a mut Vec<u8>,
    /// The byte that is being filled, the bits that it has so far, and how many they are.
    next: usize,
    pending: u64,
    filled: u32,
}

impl<'a> Writer<'a> {
    pub fn new(bytes: &'a mut Vec<u8>) -> Self {
        Self { next: bytes.len(), bytes, pending: 0, filled: 0 }
    }

    /// Writes a number that is below `1 << width`. No width may be above 32.
    pub fn put(&mut self, number: u32, width: u32) {
        self.put_all([(number, width)].into_iter());
    }

    /// Writes numbers, each with its width.
    #[inline(always)]
    pub fn put_all(&mut self, numbers: impl ExactSizeIterator<Item = (u32, u32)>) {
        let most = self.next + 4 * numbers.len() + 16;
        if self.bytes.len() < most {
            self.bytes.resize(most + 256, 0);
        }
        let (bytes, mut next, mut pending, mut filled) =
            (&mut self.bytes[..], self.next, self.pending, self.filled);
        for (number, width) in numbers {
            pending |= u64::from(number) << filled;
            filled += width;
            bytes[next..next + 8].copy_from_slice(&pending.to_le_bytes());
            next += filled as usize / 8;
            pending >>= filled & !7;
            filled %= 8;
        }
        (self.next, self.pending, self.filled) = (next, pending, filled);
    }

    pub fn position(&self) -> usize {
        8 * self.next + self.filled as usize
    }

    /// Fills up the last byte.
    pub fn finish(self) {
        self.bytes.truncate(self.next + usize::from(self.filled > 0));
    }
}

/// Reads what a [`Writer`] wrote. Past the end it reads zeroes, and [`Self::rest`] fails.
#[derive(Clone, Copy)]
pub(super) struct Reader<'a> {
    bytes: &'a [u8],
    position: usize,
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, position: 0 }
    }

    /// Reads a number of at most 32 bits.
    #[inline(always)]
    pub fn take(&mut self, width: u32) -> u32 {
        let start = self.position / 8;
        let word = match self.bytes.get(start..start + 8) {
            Some(word) => u64::from_le_bytes(word.try_into().expect("it has eight bytes")),
            None => last_word(self.bytes, start),
        };
        let number = word >> (self.position % 8) & !(u64::MAX << width);
        self.position += width as usize;
        number as u32
    }

    pub fn position(&self) -> usize {
        self.position
    }

    /// Goes on to a `position`, unless it has passed that. Fails if that is past the end.
    pub fn skip_to(&mut self, position: usize) -> Result<(), Malformed> {
        self.position = self.position.max(position);
        self.rest().map(drop)
    }

    /// The whole bytes that follow what has been read.
    pub fn rest(self) -> Result<&'a [u8], Malformed> {
        self.bytes.get(self.position.div_ceil(8)..).ok_or(Malformed::Framing)
    }
}

#[cold]
fn last_word(bytes: &[u8], start: usize) -> u64 {
    bytes.iter().skip(start).rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
}
