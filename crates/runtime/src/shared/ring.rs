//! A queue of batches in shared memory, with many writers and one reader.
//!
//! Writers take turns by a lock bit in the tail. Nobody ever waits for it: a writer that finds the ring
//! locked or full keeps its batch and tries again later, and the reader ignores the lock.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use super::{LINE, Word};

/// The words before the data.
pub(super) const HEADER: usize = 2 * LINE;
const LOCKED: u64 = 1 << 63;

/// One process's view of a ring. Each batch is its length, and then its words.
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

    /// Adds a batch of whole words, unless the ring is locked or full.
    pub fn try_push(&mut self, batch: &[u8]) -> bool {
        let (words, []) = batch.as_chunks::<8>() else { panic!("a batch ends within a word") };
        let (needed, capacity) = (1 + words.len() as u64, self.data.len() as u64);
        assert!(needed <= capacity, "an event is too large to send");
        let tail = self.tail.fetch_or(LOCKED, Acquire);
        if tail & LOCKED != 0 {
            return false;
        }
        if tail + needed > self.known_head + capacity {
            self.known_head = self.head.load(Acquire);
        }
        let fits = tail + needed <= self.known_head + capacity;
        if fits {
            self.word(tail).store(words.len() as u64, Relaxed);
            for (position, bytes) in (tail + 1..).zip(words) {
                self.word(position).store(u64::from_le_bytes(*bytes), Relaxed);
            }
        }
        // Adding the top bit to itself clears it.
        self.tail.fetch_add(if fits { LOCKED + needed } else { LOCKED }, Release);
        fits
    }

    /// Whether the reader has nothing to read.
    pub fn is_empty(&self) -> bool {
        self.tail.load(Acquire) & !LOCKED == self.head.load(Relaxed)
    }

    /// Reads every batch that was in the ring when the call began, through `buffer`.
    pub fn drain(&self, buffer: &mut Vec<[u8; 8]>, mut read: impl FnMut(&[u8])) {
        let tail = self.tail.load(Acquire) & !LOCKED;
        let mut head = self.head.load(Relaxed);
        while head < tail {
            let next = head + 1 + self.word(head).load(Relaxed);
            buffer.clear();
            buffer.extend((head + 1..next).map(|position| self.word(position).load(Relaxed).to_le_bytes()));
            head = next;
            self.head.store(head, Release);
            read(buffer.as_flattened());
        }
    }

    #[inline]
    fn word(&self, position: u64) -> &W {
        &self.data[position as usize & (self.data.len() - 1)]
    }
}

#[cfg(test)]
mod tests {
    use super::super::loom_words;
    use super::*;

    #[test]
    fn every_accepted_batch_is_read_once_and_whole_in_any_interleaving() {
        let mut model = loom::model::Builder::new();
        model.preemption_bound = Some(3);
        model.check(|| {
            // Room for one batch at a time, so the second wraps round and must wait for the reader.
            let words = loom_words(HEADER + 4);
            let writers = [1, 2].map(|byte| {
                let words = words.clone();
                loom::thread::spawn(move || Ring::new(&words).try_push(&[byte; 16]).then_some(vec![byte; 16]))
            });
            let mut read = Vec::new();
            Ring::new(&words).drain(&mut Vec::new(), |batch| read.push(batch.to_vec()));
            let accepted: Vec<_> = writers.into_iter().filter_map(|writer| writer.join().unwrap()).collect();
            Ring::new(&words).drain(&mut Vec::new(), |batch| read.push(batch.to_vec()));
            read.sort();
            assert!(!accepted.is_empty());
            assert_eq!(read, accepted);
        });
    }
}
