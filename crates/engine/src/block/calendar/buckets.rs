//! The days of a [calendar](super): a ring of unsorted lists that share a pool of pages.
//!
//! A page that has just been emptied is the next to be filled, so writes mostly hit the cache, and
//! memory follows the number of events and not the number of days.

use std::ops::Range;

use warpsim_model::{Envelope, Key};

/// How many days the ring holds. Day `d` shares its place with day `d + DAYS`.
pub(super) const DAYS: u64 = 1024;
const PAGE: u32 = 16;
const WORDS: usize = DAYS as usize / 64;

pub(super) struct Days<E> {
    days: Box<[Day; DAYS as usize]>,
    /// A bit for each day that has events.
    occupied: [u64; WORDS],
    pool: Vec<Envelope<E>>,
    /// For each page in use, the day's page before it.
    previous: Vec<u32>,
    free: Vec<u32>,
}

#[derive(Clone, Copy, Default)]
struct Day {
    /// The place in the pool after its last event. Only that event's page may not be full.
    end: u32,
    pages: u32,
}

impl<E: Copy> Days<E> {
    pub fn new() -> Self {
        Self {
            days: Box::new([Day::default(); DAYS as usize]),
            occupied: [0; WORDS],
            pool: Vec::new(),
            previous: Vec::new(),
            free: Vec::new(),
        }
    }

    #[inline(always)]
    pub fn push(&mut self, day: u64, envelope: &Envelope<E>) {
        let day = (day % DAYS) as usize;
        let mut place = self.days[day].end;
        if place.is_multiple_of(PAGE) {
            place = self.add_page(day, envelope) * PAGE;
        }
        self.days[day].end = place + 1;
        self.pool[place as usize] = *envelope;
    }

    fn add_page(&mut self, day: usize, filler: &Envelope<E>) -> u32 {
        let page = self.free.pop().unwrap_or_else(|| {
            self.pool.extend([*filler; PAGE as usize]);
            self.previous.push(0);
            self.previous.len() as u32 - 1
        });
        self.previous[page as usize] = self.days[day].end.wrapping_sub(1) / PAGE;
        self.days[day].pages += 1;
        self.occupied[day / 64] |= 1 << (day % 64);
        page
    }

    /// The first day with events among the [`DAYS`] that begin with `start`.
    pub fn first_from(&self, start: u64) -> Option<u64> {
        let mut day = start;
        while day - start < DAYS {
            let ahead = self.occupied[(day / 64) as usize % WORDS] >> (day % 64);
            if ahead != 0 {
                return Some(day + u64::from(ahead.trailing_zeros()));
            }
            day = (day | 63).checked_add(1)?;
        }
        None
    }

    /// How many events a day has, or up to a page more.
    pub fn size(&self, day: u64) -> usize {
        (self.days[(day % DAYS) as usize].pages * PAGE) as usize
    }

    pub fn events(&self, day: u64) -> impl Iterator<Item = &Envelope<E>> {
        pages_of(self.days[(day % DAYS) as usize], &self.previous).flat_map(|places| &self.pool[places])
    }

    /// Empties a day, and shows `read` each of its pages with that page's place in the
    /// [pool](Self::pool). The events stay there until the next push.
    #[inline]
    pub fn take(&mut self, day: u64, mut read: impl FnMut(usize, &[Envelope<E>])) {
        let day = (day % DAYS) as usize;
        self.occupied[day / 64] &= !(1 << (day % 64));
        for places in pages_of(std::mem::take(&mut self.days[day]), &self.previous) {
            self.free.push(places.start as u32 / PAGE);
            read(places.start, &self.pool[places]);
        }
    }

    #[inline]
    pub fn pool(&self) -> &[Envelope<E>] {
        &self.pool
    }

    /// Removes the event at `key` from a day, and says whether there was one.
    pub fn remove(&mut self, day: u64, key: Key) -> bool {
        let index = (day % DAYS) as usize;
        let day = &mut self.days[index];
        let found = pages_of(*day, &self.previous).flatten().find(|&place| self.pool[place].key == key);
        let Some(place) = found else { return false };
        day.end -= 1;
        self.pool[place] = self.pool[day.end as usize];
        if day.end.is_multiple_of(PAGE) {
            let page = day.end / PAGE;
            self.free.push(page);
            *day = Day { end: (self.previous[page as usize] + 1).wrapping_mul(PAGE), pages: day.pages - 1 };
        }
        if day.pages == 0 {
            self.occupied[index / 64] &= !(1 << (index % 64));
        }
        true
    }
}

/// The places that are used in each of a day's pages.
#[inline]
fn pages_of(day: Day, previous: &[u32]) -> impl Iterator<Item = Range<usize>> {
    let mut end = day.end;
    (0..day.pages).map(move |_| {
        let page = (end - 1) / PAGE;
        let places = (page * PAGE) as usize..end as usize;
        end = (previous[page as usize] + 1).wrapping_mul(PAGE);
        places
    })
}
