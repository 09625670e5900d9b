//! The buckets of a [calendar](super): a ring of unsorted lists that share a pool of pages.
//!
//! A page that has just been emptied is the next to be filled, so writes mostly hit the cache, and
//! memory follows the number of events and not the number of buckets.

use std::ops::Range;

use warpsim_model::{Envelope, Key};

/// How many buckets the ring holds. Bucket `d` shares its place with bucket `d + RING`.
pub(crate) const RING: u64 = 1024;
const PAGE: u32 = 16;
const WORDS: usize = RING as usize / 64;

pub(crate) struct Buckets<E> {
    buckets: Box<[Bucket; RING as usize]>,
    /// A bit for each bucket that has events.
    occupied: [u64; WORDS],
    pool: Vec<Envelope<E>>,
    /// For each page in use, the bucket's page before it.
    previous: Vec<u32>,
    free: Vec<u32>,
}

#[derive(Clone, Copy, Default)]
struct Bucket {
    /// The place in the pool after its last event. Only that event's page may not be full.
    end: u32,
    pages: u32,
}

impl<E: Copy> Buckets<E> {
    pub fn new() -> Self {
        Self {
            buckets: Box::new([Bucket::default(); RING as usize]),
            occupied: [0; WORDS],
            pool: Vec::new(),
            previous: Vec::new(),
            free: Vec::new(),
        }
    }

    #[inline(always)]
    pub fn push(&mut self, bucket: u64, envelope: &Envelope<E>) {
        let bucket = (bucket % RING) as usize;
        let mut place = self.buckets[bucket].end;
        if place.is_multiple_of(PAGE) {
            place = self.add_page(bucket, envelope) * PAGE;
        }
        self.buckets[bucket].end = place + 1;
        self.pool[place as usize] = *envelope;
    }

    #[inline(never)]
    fn add_page(&mut self, bucket: usize, filler: &Envelope<E>) -> u32 {
        let page = self.free.pop().unwrap_or_else(|| {
            self.pool.extend([*filler; PAGE as usize]);
            self.previous.push(0);
            self.previous.len() as u32 - 1
        });
        self.previous[page as usize] = self.buckets[bucket].end.wrapping_sub(1) / PAGE;
        self.buckets[bucket].pages += 1;
        self.occupied[bucket / 64] |= 1 << (bucket % 64);
        page
    }

    /// The first bucket with events among the [`RING`] that begin with `start`.
    pub fn first_from(&self, start: u64) -> Option<u64> {
        let mut bucket = start;
        while bucket - start < RING {
            let ahead = self.occupied[(bucket / 64) as usize % WORDS] >> (bucket % 64);
            if ahead != 0 {
                return Some(bucket + u64::from(ahead.trailing_zeros()));
            }
            bucket = (bucket | 63).checked_add(1)?;
        }
        None
    }

    /// How many events a bucket has.
    #[inline]
    pub fn size(&self, bucket: u64) -> usize {
        let Bucket { end, pages } = self.buckets[(bucket % RING) as usize];
        (pages * PAGE - end.wrapping_neg() % PAGE) as usize
    }

    pub fn events(&self, bucket: u64) -> impl Iterator<Item = &Envelope<E>> {
        pages_of(self.buckets[(bucket % RING) as usize], &self.previous).flat_map(|places| &self.pool[places])
    }

    /// Empties a bucket, and shows `read` each of its pages with that page's place in the
    /// [pool](Self::pool). The events stay there until the next push.
    #[inline]
    pub fn take(&mut self, bucket: u64, mut read: impl FnMut(usize, &[Envelope<E>])) {
        let bucket = (bucket % RING) as usize;
        self.occupied[bucket / 64] &= !(1 << (bucket % 64));
        for places in pages_of(std::mem::take(&mut self.buckets[bucket]), &self.previous) {
            self.free.push(places.start as u32 / PAGE);
            read(places.start, &self.pool[places]);
        }
    }

    #[inline]
    pub fn pool(&self) -> &[Envelope<E>] {
        &self.pool
    }

    /// Removes the event at `key` from a bucket, and says whether there was one.
    pub fn remove(&mut self, bucket: u64, key: Key) -> bool {
        let index = (bucket % RING) as usize;
        let bucket = &mut self.buckets[index];
        let found = pages_of(*bucket, &self.previous).flatten().find(|&place| self.pool[place].key == key);
        let Some(place) = found else { return false };
        bucket.end -= 1;
        self.pool[place] = self.pool[bucket.end as usize];
        if bucket.end.is_multiple_of(PAGE) {
            let page = bucket.end / PAGE;
            self.free.push(page);
            *bucket = Bucket {
                end: (self.previous[page as usize] + 1).wrapping_mul(PAGE),
                pages: bucket.pages - 1,
            };
        }
        if bucket.pages == 0 {
            self.occupied[index / 64] &= !(1 << (index % 64));
        }
        true
    }
}

/// The places that are used in each of a bucket's pages.
#[inline]
fn pages_of(bucket: Bucket, previous: &[u32]) -> impl Iterator<Item = Range<usize>> {
    let mut end = bucket.end;
    (0..bucket.pages).map(move |_| {
        let page = (end - 1) / PAGE;
        let places = (page * PAGE) as usize..end as usize;
        end = (previous[page as usize] + 1).wrapping_mul(PAGE);
        places
    })
}
