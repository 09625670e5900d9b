//! The buckets of a block's calendar: a ring of unsorted lists, each a chain of pages.
//!
//! A page that has just been emptied is the next to be filled, so most writes hit the cache. Each calendar keeps its own
//! empty pages. If blocks shared them, a block's pages would soon be scattered over the whole heap, and each would
//! miss the TLB.
//!
//! Every list has a cursor that always points to room for one more event, so adding one takes no test until it has
//! been written. That keeps calls out of the middle of a handler, which then stays in its registers. The cursor of a
//! list with no page points to a *landing place* that all such lists share, which is one event long.
#![allow(unsafe_code)]

use std::mem::{MaybeUninit, offset_of};
use std::num::NonZero;
use std::ops::Range;
use std::ptr::NonNull;

use super::copy_fresh;
use crate::{Envelope, Key, LpId, prefetch_one, touch};

/// How many buckets the ring holds. Bucket `b` shares its place with bucket `b + RING`.
pub const RING: u64 = 1024;
/// After the buckets come two more lists: of a quantum's sends that go elsewhere, and one that never gets a page.
pub(super) const UNFILED: usize = RING as usize;
pub(super) const TRAP: usize = UNFILED + 1;

const PAGE: usize = 16;
const WORDS: usize = RING as usize / 64;
const _: () = assert!(WORDS == u16::BITS as usize);
/// No more empty pages than this are kept.
const MOST_SPARE: usize = 1024;

/// The ring, and the empty pages that it may fill.
pub struct Buckets<E: Copy> {
    /// It is owned like a `Box`. The cursors point into it.
    ring: NonNull<Ring<E>>,
    /// The last is the most likely to be in the cache.
    spare: Vec<Box<MaybeUninit<Page<E>>>>,
}

// SAFETY: it owns its ring and its pages, and shares them with nothing.
unsafe impl<E: Copy + Send> Send for Buckets<E> {}
// SAFETY: nothing is written through a shared reference to it.
unsafe impl<E: Copy + Sync> Sync for Buckets<E> {}

#[repr(C)]
struct Ring<E> {
    cursors: [Cursor<E>; TRAP + 1],
    /// A bit for each word of `occupied` that is not zero.
    occupied_words: u16,
    /// A bit for each bucket that has a page.
    occupied: [u64; WORDS],
    landing: MaybeUninit<Envelope<E>>,
}

/// The room that is left in a list's last page, or else the landing place. All before `next` in that page is filled,
/// and so are the pages before it.
struct Cursor<E> {
    next: *mut Envelope<E>,
    end: *mut Envelope<E>,
}

impl<E> Cursor<E> {
    /// Moves past the event that has been `written` to it, and returns whether it has run out.
    #[inline(always)]
    fn advance(&mut self, written: *mut Envelope<E>) -> bool {
        self.next = written.wrapping_add(1);
        self.next == self.end
    }
}

#[repr(C)]
struct Page<E> {
    /// The page that was filled before it, which it owns.
    previous: Option<NonNull<Page<E>>>,
    events: [MaybeUninit<Envelope<E>>; PAGE],
}

impl<E: Copy> Default for Buckets<E> {
    fn default() -> Self {
        let cursors =
            std::array::from_fn(|_| Cursor { next: std::ptr::null_mut(), end: std::ptr::null_mut() });
        let ring = Box::new(Ring {
            cursors,
            occupied_words: 0,
            occupied: [0; WORDS],
            landing: MaybeUninit::uninit(),
        });
        let mut buckets = Self { ring: Box::leak(ring).into(), spare: Vec::new() };
        (0..=TRAP).for_each(|list| buckets.reset(list));
        buckets
    }
}

impl<E: Copy> Drop for Buckets<E> {
    fn drop(&mut self) {
        (0..TRAP).for_each(|list| self.take_list(list, |_| {}));
        // SAFETY: it came from a `Box`, and is not used again.
        drop(unsafe { Box::from_raw(self.ring.as_ptr()) });
    }
}

impl<E: Copy> Buckets<E> {
    /// Adds an event to a bucket.
    #[inline(always)]
    pub fn push(&mut self, bucket: u64, envelope: &Envelope<E>) {
        let list = (bucket % RING) as usize;
        if self.copy(list, envelope) {
            self.make_room(list);
        }
    }

    /// Adds an event to a list. If it returns true, [`Self::make_room`] must be called before anything else, or for the
    /// trap [`Self::take_trapped`].
    #[inline(always)]
    pub(crate) fn write(&mut self, list: usize, key: Key, to: LpId, event: impl FnOnce() -> E) -> bool {
        let cursor = self.cursor_mut(list);
        let slot = cursor.next;
        // SAFETY: a cursor always points to room for an event.
        unsafe {
            (&raw mut (*slot).key).write(key);
            (&raw mut (*slot).to).write(to);
            (&raw mut (*slot).event).write(event());
        }
        cursor.advance(slot)
    }

    /// The same for an event that has its envelope already.
    #[inline(always)]
    fn copy(&mut self, list: usize, envelope: &Envelope<E>) -> bool {
        let cursor = self.cursor_mut(list);
        let slot = cursor.next;
        // SAFETY: likewise.
        unsafe { slot.write(*envelope) };
        cursor.advance(slot)
    }

    /// Takes the event that has just been written to the [`TRAP`].
    #[inline(always)]
    pub(super) fn take_trapped(&mut self) -> Envelope<E> {
        assert!(self.cursor(TRAP).next != self.landing());
        self.reset(TRAP);
        // SAFETY: the cursor has moved on from the landing place, so that has been written.
        copy_fresh(unsafe { &*self.landing() })
    }

    /// Gives a list whose cursor has run out a new page.
    #[cold]
    #[inline(never)]
    pub(super) fn make_room(&mut self, list: usize) {
        let previous = self.last_page(list);
        // SAFETY: a list with no page has run out by a write to the landing place.
        let landed = previous.is_none().then(|| unsafe { self.landing().read() });
        let page = Box::into_raw(self.spare.pop().unwrap_or_else(Box::new_uninit)).cast::<Page<E>>();
        // A list that has filled a page will probably fill this one and want another.
        previous.and(self.spare.last()).inspect(|next| prefetch_one(&***next));
        // SAFETY: the page is allocated, and belongs to the list from now on.
        *self.cursor_mut(list) = unsafe {
            (&raw mut (*page).previous).write(previous);
            let next = (&raw mut (*page).events).cast::<Envelope<E>>();
            Cursor { next, end: next.add(PAGE) }
        };
        if let Some(first) = landed {
            self.copy(list, &first);
            self.set_occupied(list, true);
        }
    }

    #[inline(always)]
    fn landing(&self) -> *mut Envelope<E> {
        self.ring.as_ptr().wrapping_byte_add(offset_of!(Ring<E>, landing)).cast()
    }

    /// Fills the landing place with zeros.
    pub(super) fn wipe_landing(&mut self) {
        // SAFETY: it is room for one event, which is only read just after it has been written.
        unsafe { self.landing().write_bytes(0, 1) };
    }

    #[inline(always)]
    fn cursor(&self, list: usize) -> &Cursor<E> {
        // SAFETY: the ring lives as long as `self`, and nothing else points to its cursors.
        unsafe { &(*self.ring.as_ptr()).cursors[list] }
    }

    #[inline(always)]
    fn cursor_mut(&mut self, list: usize) -> &mut Cursor<E> {
        // SAFETY: likewise.
        unsafe { &mut (*self.ring.as_ptr()).cursors[list] }
    }

    #[inline]
    fn reset(&mut self, list: usize) {
        let next = self.landing();
        *self.cursor_mut(list) = Cursor { next, end: next.wrapping_add(1) };
    }

    #[inline]
    fn last_page(&self, list: usize) -> Option<NonNull<Page<E>>> {
        let end = self.cursor(list).end;
        let page = end.wrapping_sub(PAGE).wrapping_byte_sub(offset_of!(Page<E>, events));
        NonNull::new(page.cast()).filter(|_| end != self.landing().wrapping_add(1))
    }

    #[inline]
    fn set_occupied(&mut self, list: usize, is_occupied: bool) {
        // SAFETY: as in `cursor`.
        let (words, summary) =
            unsafe { (&mut (*self.ring.as_ptr()).occupied, &mut (*self.ring.as_ptr()).occupied_words) };
        if let Some(word) = words.get_mut(list / 64) {
            *word = *word & !(1 << (list % 64)) | u64::from(is_occupied) << (list % 64);
            *summary = *summary & !(1 << (list / 64)) | u16::from(*word != 0) << (list / 64);
        }
    }

    /// The first bucket with events among the [`RING`] that begin with `start`.
    #[inline]
    pub fn first_from(&self, start: u64) -> Option<u64> {
        // SAFETY: as in `cursor`.
        let (words, summary) =
            unsafe { (&(*self.ring.as_ptr()).occupied, (*self.ring.as_ptr()).occupied_words) };
        let word = (start / 64) as usize % WORDS;
        let ahead = words[word] >> (start % 64);
        if ahead != 0 {
            return Some(start + u64::from(ahead.trailing_zeros()));
        }
        let skipped = NonZero::new(summary.rotate_right(word as u32 + 1))?.trailing_zeros();
        let within = words[(word + 1 + skipped as usize) % WORDS].trailing_zeros();
        (start | 63).checked_add(u64::from(1 + 64 * skipped + within))
    }

    /// A list's pages, the last first, each with the events that it holds.
    #[inline]
    fn chain(&self, list: usize) -> impl Iterator<Item = (NonNull<Page<E>>, *mut [Envelope<E>])> + use<E> {
        let (mut next, Cursor { next: free, end }) = (self.last_page(list), self.cursor(list));
        let mut length = PAGE - (end.addr() - free.addr()) / size_of::<Envelope<E>>();
        std::iter::from_fn(move || {
            let page = next?;
            // SAFETY: the page is in the list. Callers free none before they have been given it.
            let events = unsafe {
                next = (*page.as_ptr()).previous;
                (&raw mut (*page.as_ptr()).events).cast()
            };
            Some((page, std::ptr::slice_from_raw_parts_mut(events, std::mem::replace(&mut length, PAGE))))
        })
    }

    /// A bucket's events, page by page.
    #[inline]
    pub fn pages(&self, bucket: u64) -> impl Iterator<Item = &[Envelope<E>]> {
        // SAFETY: that part of the page is filled, and can't change while `self` is borrowed.
        self.chain((bucket % RING) as usize).map(|(_, events)| unsafe { &*events })
    }

    /// Empties a bucket, and shows `read` the events of each page.
    #[inline]
    pub fn take(&mut self, bucket: u64, read: impl FnMut(&[Envelope<E>])) {
        self.take_list((bucket % RING) as usize, read);
    }

    /// Empties a bucket onto the end of a list.
    #[inline]
    pub fn take_into(&mut self, bucket: u64, list: &mut Vec<Envelope<E>>) {
        self.take(bucket, |page| {
            list.reserve(page.len());
            // SAFETY: there is room for the page's events, which are `Copy`. The compiler would copy them field by field.
            unsafe {
                page.as_ptr().copy_to_nonoverlapping(list.as_mut_ptr().add(list.len()), page.len());
                list.set_len(list.len() + page.len());
            }
        });
    }

    /// Brings the pages of some buckets into the cache. It follows their chains side by side, since each link of one
    /// has to wait for the memory.
    pub fn warm_up(&self, buckets: Range<u64>) {
        const SIDE_BY_SIDE: usize = 16;
        let mut lists = buckets.take(RING as usize).map(|bucket| self.chain((bucket % RING) as usize));
        loop {
            let mut chains: [_; SIDE_BY_SIDE] = std::array::from_fn(|_| lists.next());
            if chains[0].is_none() {
                return;
            }
            // SAFETY: as in `pages`.
            let warm = |(_, events): (_, *mut [Envelope<E>])| touch(unsafe { &*events });
            while chains.iter_mut().flatten().filter_map(|chain| chain.next().map(warm)).count() > 0 {}
        }
    }

    /// As [`Self::take`], for the events that a quantum has sent elsewhere.
    #[inline]
    pub fn take_unfiled(&mut self, read: impl FnMut(&[Envelope<E>])) {
        self.take_list(UNFILED, read);
    }

    #[inline]
    fn take_list(&mut self, list: usize, mut read: impl FnMut(&[Envelope<E>])) {
        if self.last_page(list).is_none() {
            return;
        }
        let chain = self.chain(list);
        self.reset(list);
        self.set_occupied(list, false);
        for (page, events) in chain {
            // SAFETY: the list no longer has these pages, each of which came from a `Box`.
            unsafe {
                read(&*events);
                self.spare.push(Box::from_raw(page.as_ptr().cast()));
            }
        }
        self.spare.truncate(MOST_SPARE);
    }

    /// Keeps empty pages for so many events at most.
    #[inline]
    pub fn trim(&mut self, events: usize) {
        self.spare.truncate(events / PAGE);
    }

    /// Removes the event at `key` from a bucket, and says whether there was one.
    pub fn remove(&mut self, bucket: u64, key: Key) -> bool {
        let list = (bucket % RING) as usize;
        // SAFETY: those parts of the pages are filled, and `self` is borrowed mutably.
        let mut events = self.chain(list).flat_map(|(_, events)| unsafe { &mut *events }.iter_mut().rev());
        let Some(newest) = events.next() else { return false };
        if newest.key != key {
            let Some(found) = events.find(|envelope| envelope.key == key) else { return false };
            *found = *newest;
        }
        self.drop_last_page_if_empty(list);
        self.cursor_mut(list).next = self.cursor(list).next.wrapping_sub(1);
        if self.pages(bucket).all(<[_]>::is_empty) {
            self.take_list(list, |_| {});
        }
        true
    }

    /// Only for a list that has events, and whose cursor is about to be moved back.
    fn drop_last_page_if_empty(&mut self, list: usize) {
        let mut chain = self.chain(list);
        if let (Some((last, events)), Some((_, full))) = (chain.next(), chain.next())
            && events.is_empty()
        {
            let end = full.cast::<Envelope<E>>().wrapping_add(PAGE);
            *self.cursor_mut(list) = Cursor { next: end, end };
            // SAFETY: the list no longer has the page, which came from a `Box`.
            self.spare.push(unsafe { Box::from_raw(last.as_ptr().cast()) });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::Random;

    #[test]
    fn each_bucket_holds_what_was_added_and_not_removed_across_the_ends_of_pages() {
        let (mut random, mut buckets) = (Random::new(1, 0), Buckets::default());
        let mut expected: [BTreeSet<Key>; 3] = Default::default();
        for _ in 0..50_000 {
            let (bucket, key) = (random.below(3), Key::from_bits(random.below(4 * PAGE as u64).into()));
            let set = &mut expected[bucket as usize];
            if random.chance(0.002) {
                buckets.take(bucket, |page| assert!(page.iter().all(|envelope| set.remove(&envelope.key))));
                assert!(set.is_empty());
            } else if random.chance(0.5) {
                assert_eq!(buckets.remove(bucket, key), set.remove(&key));
            } else if set.insert(key) {
                buckets.push(bucket, &Envelope { key, to: LpId(0), event: 0_u8 });
            }
            assert_eq!(buckets.pages(bucket).flatten().count(), set.len());
            assert_eq!(buckets.first_from(0), (0..3).find(|&bucket| !expected[bucket as usize].is_empty()));
        }
    }
}
