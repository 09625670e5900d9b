//! Streams of bits, and picking bits out of words.
#![allow(unsafe_code)]

use super::Malformed;

/// Writes bits, the lowest first.
pub(super) struct Writer<'a> {
    bytes: &'a mut Vec<u8>,
    /// The last bits, which do not fill a word yet, and how many they are.
    pending: u64,
    filled: u32,
}

impl<'a> Writer<'a> {
    pub fn new(bytes: &'a mut Vec<u8>) -> Self {
        Self { bytes, pending: 0, filled: 0 }
    }

    /// Writes numbers that are below `1 << width`.
    #[inline(always)]
    pub fn put(&mut self, width: u32, numbers: impl ExactSizeIterator<Item = u64>) {
        let start = self.bytes.len();
        let whole_words = (self.filled as usize + numbers.len() * width as usize) / 64;
        self.bytes.resize(start + 8 * (whole_words + 1), 0);
        let (words, _) = self.bytes[start..].as_chunks_mut::<8>();
        let (mut pending, mut filled, mut next) = (self.pending, self.filled, 0);
        // Whether a word has filled up is too irregular to branch on.
        for number in numbers {
            pending |= number << filled;
            words[next] = pending.to_le_bytes();
            let is_full = filled + width >= 64;
            pending = std::hint::select_unpredictable(is_full, number >> 1 >> (63 - filled), pending);
            next += usize::from(is_full);
            filled = (filled + width) % 64;
        }
        (self.pending, self.filled) = (pending, filled);
        self.bytes.truncate(start + 8 * whole_words);
    }

    /// Writes the bits of each word that `mask` picks.
    pub fn put_picked(&mut self, mask: u64, words: impl ExactSizeIterator<Item = u64>) {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("bmi2") {
            #[target_feature(enable = "bmi2")]
            fn quickly(writer: &mut Writer, mask: u64, words: impl ExactSizeIterator<Item = u64>) {
                writer.put(mask.count_ones(), words.map(|word| std::arch::x86_64::_pext_u64(word, mask)));
            }
            // SAFETY: the processor has the instructions.
            return unsafe { quickly(self, mask, words) };
        }
        self.put(mask.count_ones(), words.map(|word| pick(word, mask)));
    }

    /// Writes the last bits, and the spare bytes that let a reader load any number in one go.
    pub fn finish(self) {
        self.bytes.extend_from_slice(&u128::from(self.pending).to_le_bytes());
        self.bytes.extend_from_slice(&[0; 8]);
    }
}

/// Reads what a [`Writer`] wrote.
pub(super) struct Reader<'a> {
    bytes: &'a [u8],
    position: usize,
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, position: 0 }
    }

    /// Reads `count` numbers of `width` bits.
    #[inline(always)]
    pub fn take(
        &mut self,
        width: u32,
        count: usize,
    ) -> Result<impl Iterator<Item = u64> + use<'a>, Malformed> {
        let (bytes, start) = (self.bytes, self.position);
        self.position += count * width as usize;
        if self.position / 8 + 16 > bytes.len() {
            return Err(Malformed::Framing);
        }
        let low_bits = ((1u128 << width) - 1) as u64;
        Ok((0..count).map(move |i| {
            let position = start + i * width as usize;
            let wide = bytes[position / 8..].first_chunk().expect("the length was checked");
            (u128::from_le_bytes(*wide) >> (position % 8)) as u64 & low_bits
        }))
    }

    pub fn take_one(&mut self, width: u32) -> Result<u64, Malformed> {
        self.take(width, 1)?.next().ok_or(Malformed::Framing)
    }

    /// Reads a word for each of `places`, with its bits put back where `mask` picked them.
    pub fn take_picked(
        &mut self,
        mask: u64,
        places: &[u32],
        mut set: impl FnMut(u32, u64),
    ) -> Result<(), Malformed> {
        let numbers = places.iter().copied().zip(self.take(mask.count_ones(), places.len())?);
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("bmi2") {
            #[target_feature(enable = "bmi2")]
            fn quickly(mask: u64, numbers: impl Iterator<Item = (u32, u64)>, mut set: impl FnMut(u32, u64)) {
                for (place, number) in numbers {
                    set(place, std::arch::x86_64::_pdep_u64(number, mask));
                }
            }
            // SAFETY: the processor has the instructions.
            unsafe { quickly(mask, numbers, set) };
            return Ok(());
        }
        numbers.for_each(|(place, number)| set(place, spread(number, mask)));
        Ok(())
    }
}

/// Each run of ones in a mask, and how far down its bits move when the gaps are closed.
fn runs(mut mask: u64) -> impl Iterator<Item = (u64, u32)> {
    let mut picked = 0;
    std::iter::from_fn(move || {
        let run = mask & !mask.wrapping_add(mask & mask.wrapping_neg());
        let shift = (run != 0).then(|| run.trailing_zeros() - picked)?;
        (mask, picked) = (mask ^ run, picked + run.count_ones());
        Some((run, shift))
    })
}

fn pick(word: u64, mask: u64) -> u64 {
    runs(mask).fold(0, |number, (run, shift)| number | (word & run) >> shift)
}

fn spread(number: u64, mask: u64) -> u64 {
    runs(mask).fold(0, |word, (run, shift)| word | number << shift & run)
}

#[cfg(test)]
mod tests {
    use warpsim_model::mix;

    use super::*;

    #[test]
    fn processors_with_and_without_the_instructions_understand_each_other() {
        for mask in (0..200).map(|i| mix(i) & mix(i + 999)).chain([0, 1, 1 << 63, u64::MAX]) {
            let (words, mut bytes) = ([0, 1, 2].map(|i| mix(mask ^ i)), Vec::new());
            let mut writer = Writer::new(&mut bytes);
            writer.put_picked(mask, words.into_iter());
            writer.put(mask.count_ones(), words.map(|word| pick(word, mask)).into_iter());
            writer.finish();
            let mut reader = Reader::new(&bytes);
            let mut read: Vec<_> =
                reader.take(mask.count_ones(), 3).unwrap().map(|n| spread(n, mask)).collect();
            reader.take_picked(mask, &[0; 3], |_, word| read.push(word)).unwrap();
            assert_eq!(read, [words.map(|word| word & mask); 2].concat());
        }
    }
}
