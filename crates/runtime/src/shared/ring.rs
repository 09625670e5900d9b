//! A queue of messages in shared memory, with many writers and one reader.
//!
//! Writers take turns by a lock bit in the tail. Nobody ever waits for it: a writer that finds the ring
//! locked or full keeps its message and tries again later, and the reader ignores the lock.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use super::word::{LINE, Word};

/// The words before the data.
pub(super) const HEADER: usize = 2 * LINE;
const LOCKED: u64 = 1 << 63;

/// One process's view of a ring. Each message is a word with its tag and length, and then its bytes.
pub(crate) struct Ring<'a, W = AtomicU64> {
    /// How many words were ever written, and read.
    tail: &'a W,
    head: &'a W,
    data: &'a [W],
    /// The head when a writer last looked, so that it seldom need fetch the reader's cache line.
    known_head: u64,
}

impl<'a, W: Word> Ring<'a, W> {
    pub fn new(words: &'a [W]) -> Self {
        let data = &words[HEADER..];
        assert!(data.len().is_power_of_two());
        Self { tail: &words[0], head: &words[LINE], data, known_head: 0 }
    }

    /// Adds a message, unless the ring is locked or full.
    pub fn try_push(&mut self, tag: u32, message: &[u8]) -> bool {
        let (needed, capacity) = (words_for(message.len()), self.data.len() as u64);
        let tail = self.tail.fetch_or(LOCKED, Acquire);
        if tail & LOCKED != 0 {
            return false;
        }
        if tail + needed > self.known_head + capacity {
            self.known_head = self.head.load(Acquire);
        }
        let fits = tail + needed <= self.known_head + capacity;
        if fits {
            self.word(tail).store(u64::from(tag) << 32 | message.len() as u64, Relaxed);
            let ((words, rest), mut last) = (message.as_chunks::<8>(), [0; 8]);
            last[..rest.len()].copy_from_slice(rest);
            let [first, second] = self.words(tail + 1, words.len());
            // SAFETY: the lock keeps other writers out, and the reader stops at the tail.
            #[expect(unsafe_code)]
            unsafe {
                W::copy_in(first, &words[..first.len()]);
                W::copy_in(second, &words[first.len()..]);
            }
            self.word(tail + needed - 1).store(u64::from_ne_bytes(last), Relaxed);
        }
        // Adding the top bit to itself clears it.
        self.tail.fetch_add(if fits { LOCKED + needed } else { LOCKED }, Release);
        fits
    }

    /// Whether the reader has nothing to read.
    pub fn is_empty(&self) -> bool {
        self.tail.load(Acquire) & !LOCKED == self.head.load(Relaxed)
    }

    /// Appends the next message, if there is one, to the buffer for its tag. Returns the tag.
    pub fn pop<'b>(&self, buffer_for: impl FnOnce(u32) -> &'b mut Vec<u8>) -> Option<u32> {
        if self.is_empty() {
            return None;
        }
        let head = self.head.load(Relaxed);
        let first = self.word(head).load(Relaxed);
        let (tag, length) = ((first >> 32) as u32, first as u32 as usize);
        let (buffer, next) = (buffer_for(tag), head + words_for(length));
        let start = buffer.len();
        for words in self.words(head + 1, (next - head - 1) as usize) {
            // SAFETY: no writer touches what lies between the head and the tail.
            #[expect(unsafe_code)]
            unsafe {
                W::copy_out(words, buffer);
            }
        }
        buffer.truncate(start + length);
        self.head.store(next, Release);
        Some(tag)
    }

    /// So many words from a `position` on: those before the ring's end, and the rest.
    #[inline]
    fn words(&self, position: u64, count: usize) -> [&[W]; 2] {
        let (before, after) = self.data.split_at(position as usize & (self.data.len() - 1));
        let first = count.min(after.len());
        [&after[..first], &before[..count - first]]
    }

    #[inline]
    fn word(&self, position: u64) -> &W {
        &self.data[position as usize & (self.data.len() - 1)]
    }
}

/// The first word, the whole words, and one for the bytes that are left over.
fn words_for(bytes: usize) -> u64 {
    2 + bytes as u64 / 8
}

#[cfg(test)]
mod tests {
    use super::super::loom_words;
    use super::*;

    #[test]
    fn every_accepted_message_is_read_once_and_whole_in_any_interleaving() {
        let mut model = loom::model::Builder::new();
        model.preemption_bound = Some(3);
        model.check(|| {
            // Room for one message at a time, so the second wraps round and must wait for the reader.
            let words = loom_words(HEADER + 4);
            let writers = [1, 2].map(|byte| {
                let words = words.clone();
                loom::thread::spawn(move || {
                    Ring::new(&words).try_push(7, &[byte; 13]).then_some(vec![byte; 13])
                })
            });
            let mut read = Vec::new();
            let mut drain = || {
                let mut message = Vec::new();
                while Ring::new(&words).pop(|_| &mut message) == Some(7) {
                    read.push(std::mem::take(&mut message));
                }
            };
            drain();
            let accepted: Vec<_> = writers.into_iter().filter_map(|writer| writer.join().unwrap()).collect();
            drain();
            read.sort();
            assert!(!accepted.is_empty());
            assert_eq!(read, accepted);
        });
    }
}
