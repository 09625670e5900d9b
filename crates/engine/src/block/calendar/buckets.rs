//! The buckets of a [calendar](super): a ring of unsorted lists, each a chain of pages.
//!
//! Empty pages belong to the worker, which [lends](Buckets::swap_spare_pages) them to each block for its turn. A
//! page that has just been emptied is the next to be filled, so writes hit the cache, and memory follows the number
//! of events and not the number of buckets or blocks.

use std::num::NonZero;
use warpsim_model::{Envelope, Key, prefetch_one};

/// How many buckets the ring holds. Bucket `b` shares its place with bucket `b + RING`.
pub(crate) const RING: u64 = 1024;
pub(super) const PAGE: usize = 16;
const WORDS: usize = RING as usize / 64;
const _: () = assert!(WORDS == u16::BITS as usize);
/// A worker keeps no more empty pages than this from turn to turn.
const MOST_SPARE: usize = 4096;

pub(crate) struct Buckets<E> {
    /// A bit for each bucket that has events.
    occupied: [u64; WORDS],
    /// A bit for each of those words that is not zero.
    occupied_words: u16,
    buckets: Box<[Bucket<E>; RING as usize]>,
    spare: SparePages<E>,
}

#[repr(C)]
pub(crate) struct Page<E> {
    /// The page that was filled before it.
    previous: Option<Box<Page<E>>>,
    pub events: [Envelope<E>; PAGE],
}

/// Pages that hold no events. The last is the most likely to be in the cache.
pub(crate) type SparePages<E> = Vec<Box<Page<E>>>;

struct Bucket<E> {
    /// The only page that may not be full.
    last: Option<Box<Page<E>>>,
    events: usize,
}

/// A long chain would overflow the stack if each page dropped the next.
impl<E> Drop for Bucket<E> {
    fn drop(&mut self) {
        while let Some(page) = self.last.take() {
            self.last = page.previous;
        }
    }
}

impl<E: Copy> Buckets<E> {
    pub fn new() -> Self {
        let buckets = Box::new(std::array::from_fn(|_| Bucket { last: None, events: 0 }));
        Self { occupied: [0; WORDS], occupied_words: 0, buckets, spare: Vec::new() }
    }

    /// Takes a worker's empty pages at the start of a turn, or gives them back at its end.
    #[inline]
    pub fn swap_spare_pages(&mut self, pages: &mut SparePages<E>) {
        self.spare.truncate(MOST_SPARE);
        std::mem::swap(&mut self.spare, pages);
    }

    #[inline(always)]
    pub fn push(&mut self, bucket: u64, envelope: &Envelope<E>) {
        let Bucket { last, events } = &mut self.buckets[(bucket % RING) as usize];
        match last {
            Some(page) if *events % PAGE != 0 => page.events[*events % PAGE] = *envelope,
            _ => {
                let mut page = self.spare.pop().unwrap_or_else(|| new_page(envelope));
                page.events[0] = *envelope;
                std::mem::forget(std::mem::replace(&mut page.previous, last.take()));
                std::mem::forget(last.replace(page));
                self.occupied[(bucket % RING / 64) as usize] |= 1 << (bucket % 64);
                self.occupied_words |= 1 << (bucket % RING / 64);
            }
        }
        *events += 1;
    }

    /// The first bucket with events among the [`RING`] that begin with `start`.
    #[inline]
    pub fn first_from(&self, start: u64) -> Option<u64> {
        let word = (start / 64) as usize % WORDS;
        let ahead = self.occupied[word] >> (start % 64);
        if ahead != 0 {
            return Some(start + u64::from(ahead.trailing_zeros()));
        }
        let skipped = NonZero::new(self.occupied_words.rotate_right(word as u32 + 1))?.trailing_zeros();
        let within = self.occupied[(word + 1 + skipped as usize) % WORDS].trailing_zeros();
        (start | 63).checked_add(u64::from(1 + 64 * skipped + within))
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.occupied_words == 0
    }

    #[inline]
    fn vacate(&mut self, place: usize) {
        self.occupied[place / 64] &= !(1 << (place % 64));
        self.occupied_words &= !(u16::from(self.occupied[place / 64] == 0) << (place / 64));
    }

    /// How many events a bucket has.
    #[inline]
    pub fn size(&self, bucket: u64) -> usize {
        self.buckets[(bucket % RING) as usize].events
    }

    pub fn events(&self, bucket: u64) -> impl Iterator<Item = &Envelope<E>> {
        let Bucket { last, events } = &self.buckets[(bucket % RING) as usize];
        let pages = std::iter::successors(last.as_deref(), |page| page.previous.as_deref());
        let lengths = [events.wrapping_sub(1) % PAGE + 1].into_iter().chain(std::iter::repeat(PAGE));
        pages.zip(lengths).flat_map(|(page, length)| &page.events[..length])
    }

    /// Empties a bucket, and shows `read` the events of each page with that page's place among the
    /// [spare ones](Self::spare_pages). The events stay there until the next push.
    #[inline]
    pub fn take(&mut self, bucket: u64, mut read: impl FnMut(usize, &[Envelope<E>])) {
        self.vacate((bucket % RING) as usize);
        let Bucket { last, events } = &mut self.buckets[(bucket % RING) as usize];
        let (mut next, mut length) = (last.take(), std::mem::take(events).wrapping_sub(1) % PAGE + 1);
        while let Some(mut page) = next {
            next = page.previous.take();
            next.as_deref().map(prefetch_one);
            read(self.spare.len(), &page.events[..length]);
            self.spare.push(page);
            length = PAGE;
        }
    }

    #[inline]
    pub fn spare_pages(&self) -> &[Box<Page<E>>] {
        &self.spare
    }

    /// Removes the event at `key` from a bucket, and says whether there was one.
    pub fn remove(&mut self, bucket: u64, key: Key) -> bool {
        let Bucket { last, events } = &mut self.buckets[(bucket % RING) as usize];
        let Some(newest) = last.as_deref_mut() else { return false };
        let (mut length, filler) = ((*events - 1) % PAGE + 1, newest.events[(*events - 1) % PAGE]);
        let mut next = Some(newest);
        loop {
            let Some(page) = next else { return false };
            if let Some(found) = page.events[..length].iter_mut().find(|envelope| envelope.key == key) {
                *found = filler;
                break;
            }
            (next, length) = (page.previous.as_deref_mut(), PAGE);
        }
        *events -= 1;
        if let Some(mut emptied) = last.take_if(|_| *events % PAGE == 0) {
            *last = emptied.previous.take();
            self.spare.push(emptied);
        }
        if *events == 0 {
            self.vacate((bucket % RING) as usize);
        }
        true
    }
}

#[cold]
#[inline(never)]
fn new_page<E: Copy>(filler: &Envelope<E>) -> Box<Page<E>> {
    Box::new(Page { previous: None, events: [*filler; PAGE] })
}
