//! Many unsorted lists of one type, each a chain of pages.
//!
//! A page that has just been emptied is the next to be filled, so most writes hit the cache. Each calendar keeps its own
//! empty pages. If blocks shared them, a block's pages would soon be scattered over the whole heap, and each would
//! miss the TLB.
//!
//! Every list has a cursor that always points to room for one more item, so adding one takes no test until it has
//! been written. That keeps calls out of the middle of a handler, which then stays in its registers. The cursor of a
//! list with no page points to a *landing place* that all such lists share, which is one item long.
#![allow(unsafe_code)]

use std::mem::{MaybeUninit, offset_of};
use std::ptr::NonNull;

use crate::{prefetch_at, prefetch_one, touch};

/// How many lists are a calendar's own.
pub const FILED: usize = 1024;
/// After those come two more: of a quantum's sends that go elsewhere, and one that never gets a page.
pub(crate) const UNFILED: usize = FILED;
pub(crate) const TRAP: usize = UNFILED + 1;

/// No more empty pages than this are kept.
const MOST_SPARE: usize = 1024;

/// The lists, and the empty pages that they may fill. A page holds `PAGE` items.
pub struct Lists<T: Copy, const PAGE: usize> {
    /// It is owned like a `Box`. The cursors point into it.
    heads: NonNull<Heads<T, PAGE>>,
}

// SAFETY: it owns its heads and its pages, and shares them with nothing.
unsafe impl<T: Copy + Send, const PAGE: usize> Send for Lists<T, PAGE> {}
// SAFETY: nothing is written through a shared reference to it.
unsafe impl<T: Copy + Sync, const PAGE: usize> Sync for Lists<T, PAGE> {}

#[repr(C)]
struct Heads<T, const PAGE: usize> {
    cursors: [Cursor<T>; TRAP + 1],
    landing: MaybeUninit<T>,
    spare: SparePages<T, PAGE>,
}

/// The last is the most likely to be in the cache.
type SparePages<T, const PAGE: usize> = Vec<Box<MaybeUninit<Page<T, PAGE>>>>;

/// The room that is left in a list's last page, or else the landing place. All before `next` in that page is filled,
/// and so are the pages before it.
struct Cursor<T> {
    next: *mut T,
    end: *mut T,
}

#[repr(C)]
struct Page<T, const PAGE: usize> {
    /// The page that was filled before it, which it owns.
    previous: Option<NonNull<Self>>,
    items: [MaybeUninit<T>; PAGE],
}

impl<T: Copy, const PAGE: usize> Default for Lists<T, PAGE> {
    fn default() -> Self {
        let cursors =
            std::array::from_fn(|_| Cursor { next: std::ptr::null_mut(), end: std::ptr::null_mut() });
        let heads = Box::new(Heads { cursors, landing: MaybeUninit::uninit(), spare: Vec::new() });
        let mut lists = Self { heads: Box::leak(heads).into() };
        (0..=TRAP).for_each(|list| lists.reset(list));
        lists
    }
}

impl<T: Copy, const PAGE: usize> Drop for Lists<T, PAGE> {
    fn drop(&mut self) {
        (0..TRAP).for_each(|list| self.take(list, |_| {}));
        // SAFETY: it came from a `Box`, and is not used again.
        drop(unsafe { Box::from_raw(self.heads.as_ptr()) });
    }
}

impl<T: Copy, const PAGE: usize> Lists<T, PAGE> {
    /// Adds an item to a list, and amends it there. If it returns true, [`Self::make_room`] must be called before anything else, or for the
    /// trap [`Self::take_trapped`].
    #[inline(always)]
    pub(crate) fn write(
        &mut self,
        list: usize,
        item: impl FnOnce() -> T,
        amend: impl FnOnce(&mut T),
    ) -> bool {
        let cursor = self.cursor_mut(list);
        let slot = cursor.next;
        // SAFETY: a cursor always points to room for an item.
        amend(unsafe { &mut *slot.cast::<MaybeUninit<T>>() }.write(item()));
        cursor.next = slot.wrapping_add(1);
        prefetch_at(slot.wrapping_byte_add(size_of::<T>() + 96));
        cursor.next == cursor.end
    }

    /// The item that has just been written to the [`TRAP`].
    #[inline(always)]
    pub(super) fn take_trapped(&mut self) -> &T {
        assert!(self.cursor(TRAP).next != self.landing());
        self.reset(TRAP);
        // SAFETY: the cursor has moved on from the landing place, so that has been written.
        unsafe { &*self.landing() }
    }

    /// Gives a list whose cursor has run out a new page. Returns whether that is its first.
    #[inline(always)]
    pub(super) fn make_room(&mut self, list: usize) -> bool {
        if list == TRAP {
            self.reset(TRAP);
            return false;
        }
        let previous = self.last_page(list);
        let page = Box::into_raw(self.spare().pop().unwrap_or_else(Box::new_uninit)).cast::<Page<T, PAGE>>();
        // A list that has filled a page will probably fill this one and want another.
        previous.and(self.spare().last()).inspect(|next| prefetch_one(&***next));
        // SAFETY: the page is allocated, and belongs to the list from now on. A list with no page has run out by a
        // write to the landing place.
        *self.cursor_mut(list) = unsafe {
            (&raw mut (*page).previous).write(previous);
            let first = (&raw mut (*page).items).cast::<T>();
            if previous.is_none() {
                first.write(self.landing().read());
            }
            Cursor { next: first.add(previous.is_none().into()), end: first.add(PAGE) }
        };
        previous.is_none()
    }

    #[inline(always)]
    fn landing(&self) -> *mut T {
        self.heads.as_ptr().wrapping_byte_add(offset_of!(Heads<T, PAGE>, landing)).cast()
    }

    /// Fills the landing place with zeros.
    pub(super) fn wipe_landing(&mut self) {
        // SAFETY: it is room for one item, which is only read just after it has been written.
        unsafe { self.landing().write_bytes(0, 1) };
    }

    #[inline(always)]
    fn cursor(&self, list: usize) -> &Cursor<T> {
        // SAFETY: the heads live as long as `self`, and nothing else points to their cursors.
        unsafe { &(*self.heads.as_ptr()).cursors[list] }
    }

    #[inline(always)]
    fn cursor_mut(&mut self, list: usize) -> &mut Cursor<T> {
        // SAFETY: likewise.
        unsafe { &mut (*self.heads.as_ptr()).cursors[list] }
    }

    #[inline(always)]
    fn spare(&mut self) -> &mut SparePages<T, PAGE> {
        // SAFETY: likewise.
        unsafe { &mut (*self.heads.as_ptr()).spare }
    }

    #[inline]
    fn reset(&mut self, list: usize) {
        let next = self.landing();
        *self.cursor_mut(list) = Cursor { next, end: next.wrapping_add(1) };
    }

    #[inline]
    fn last_page(&self, list: usize) -> Option<NonNull<Page<T, PAGE>>> {
        let end = self.cursor(list).end;
        let page = end.wrapping_sub(PAGE).wrapping_byte_sub(offset_of!(Page<T, PAGE>, items));
        NonNull::new(page.cast()).filter(|_| end != self.landing().wrapping_add(1))
    }

    /// Whether a list has no items.
    #[inline(always)]
    pub fn is_empty(&self, list: usize) -> bool {
        self.cursor(list).end == self.landing().wrapping_add(1)
    }

    /// A list's pages, the last first, each with the items that it holds.
    #[inline]
    fn chain(&self, list: usize) -> impl Iterator<Item = (NonNull<Page<T, PAGE>>, *mut [T])> + use<T, PAGE> {
        let (mut next, Cursor { next: free, end }) = (self.last_page(list), self.cursor(list));
        let mut length = PAGE - (end.addr() - free.addr()) / size_of::<T>();
        std::iter::from_fn(move || {
            let page = next?;
            // SAFETY: the page is in the list. Callers free none before they have been given it.
            let items = unsafe {
                next = (*page.as_ptr()).previous;
                (&raw mut (*page.as_ptr()).items).cast()
            };
            Some((page, std::ptr::slice_from_raw_parts_mut(items, std::mem::replace(&mut length, PAGE))))
        })
    }

    /// A list's items, page by page.
    #[inline]
    pub fn pages(&self, list: usize) -> impl Iterator<Item = &[T]> {
        // SAFETY: that part of the page is filled, and can't change while `self` is borrowed.
        self.chain(list).map(|(_, items)| unsafe { &*items })
    }

    /// Empties a list, and shows `read` the items of each page, in the order in which they were added.
    #[inline(always)]
    pub(super) fn take(&mut self, list: usize, read: impl FnMut(&[T])) {
        if !self.is_empty(list) {
            self.take_pages(list, read);
        }
    }

    #[inline]
    fn take_pages(&mut self, list: usize, mut read: impl FnMut(&[T])) {
        let (chain, first) = (self.chain(list), self.spare().len());
        self.reset(list);
        let mut last_length = PAGE;
        for (page, items) in chain {
            last_length = last_length.min(items.len());
            // SAFETY: the list no longer has the page, which came from a `Box`.
            self.spare().push(unsafe { Box::from_raw(page.as_ptr().cast()) });
        }
        for (nth, page) in self.spare()[first..].iter().enumerate().rev() {
            let length = if nth == 0 { last_length } else { PAGE };
            // SAFETY: all pages but the last were full, and nothing has been written to them since.
            read(unsafe { std::slice::from_raw_parts((&raw const (*page.as_ptr()).items).cast(), length) });
        }
        self.spare().truncate(MOST_SPARE);
    }

    /// Empties a list onto the end of a vector.
    #[inline(always)]
    pub(super) fn take_into(&mut self, list: usize, taken: &mut Vec<T>) {
        self.take(list, |page| {
            taken.reserve(page.len());
            // SAFETY: there is room for the page's items, which are `Copy`. The compiler would copy them field by field.
            unsafe {
                page.as_ptr().copy_to_nonoverlapping(taken.as_mut_ptr().add(taken.len()), page.len());
                taken.set_len(taken.len() + page.len());
            }
        });
    }

    /// As [`Self::take`], for what a quantum has sent elsewhere.
    #[inline(always)]
    pub fn take_unfiled(&mut self, read: impl FnMut(&[T])) {
        self.take(UNFILED, read);
    }

    /// Brings the pages of some lists into the cache. It follows their chains side by side, since each link of one
    /// has to wait for the memory.
    pub(super) fn warm_up(&self, lists: impl Iterator<Item = usize>) {
        const SIDE_BY_SIDE: usize = 16;
        let mut lists = lists.map(|list| self.chain(list));
        loop {
            let mut chains: [_; SIDE_BY_SIDE] = std::array::from_fn(|_| lists.next());
            if chains[0].is_none() {
                return;
            }
            // SAFETY: as in `pages`.
            let warm = |(_, items): (_, *mut [T])| touch(unsafe { &*items });
            while chains.iter_mut().flatten().filter_map(|chain| chain.next().map(warm)).count() > 0 {}
        }
    }

    /// Starts to fetch the room for a list's next few items.
    #[inline(always)]
    pub(super) fn prefetch_room(&self, list: usize) {
        let next = self.cursor(list).next;
        (0..3 * size_of::<T>()).step_by(64).for_each(|offset| prefetch_at(next.wrapping_byte_add(offset)));
    }

    /// Starts to fetch a list's cursor.
    #[inline(always)]
    pub(super) fn prefetch_cursor(&self, list: usize) {
        prefetch_at(self.cursor(list));
    }

    /// Starts to fetch the beginnings of the empty pages that will be used next.
    #[inline]
    pub(super) fn prefetch_spare(&mut self) {
        const PAGES: usize = 8;
        for page in self.spare().iter().rev().take(PAGES) {
            [0, 64, 128].into_iter().for_each(|offset| prefetch_at(page.as_ptr().wrapping_byte_add(offset)));
        }
    }

    /// Exchanges its empty pages for those of some `others`.
    #[inline]
    pub fn swap_spare(&mut self, others: &mut Self) {
        std::mem::swap(self.spare(), others.spare());
    }

    /// Keeps empty pages for so many items at most.
    #[inline]
    pub(super) fn trim(&mut self, items: usize) {
        self.spare().truncate(items / PAGE);
    }

    /// Removes an item that `matches` from a list, if there is one.
    pub(super) fn remove(&mut self, list: usize, matches: impl Fn(&T) -> bool) -> Option<T> {
        // SAFETY: those parts of the pages are filled, and `self` is borrowed mutably.
        let mut items = self.chain(list).flat_map(|(_, items)| unsafe { &mut *items }.iter_mut().rev());
        let newest = *items.next()?;
        let found = if matches(&newest) {
            newest
        } else {
            std::mem::replace(items.find(|item| matches(item))?, newest)
        };
        self.drop_last_page_if_empty(list);
        self.cursor_mut(list).next = self.cursor(list).next.wrapping_sub(1);
        if self.pages(list).all(<[_]>::is_empty) {
            self.take(list, |_| {});
        }
        Some(found)
    }

    /// Only for a list that has items, and whose cursor is about to be moved back.
    fn drop_last_page_if_empty(&mut self, list: usize) {
        let mut chain = self.chain(list);
        if let (Some((last, items)), Some((_, full))) = (chain.next(), chain.next())
            && items.is_empty()
        {
            let end = full.cast::<T>().wrapping_add(PAGE);
            *self.cursor_mut(list) = Cursor { next: end, end };
            // SAFETY: the list no longer has the page, which came from a `Box`.
            self.spare().push(unsafe { Box::from_raw(last.as_ptr().cast()) });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::Random;

    #[test]
    fn each_list_holds_what_was_added_and_not_removed_across_the_ends_of_pages() {
        let (mut random, mut lists) = (Random::new(1, 0), Lists::<u64, 16>::default());
        let mut expected: [BTreeSet<u64>; 3] = Default::default();
        for _ in 0..50_000 {
            let (list, item) = (random.below(3) as usize, random.below(64));
            let set = &mut expected[list];
            if random.chance(0.002) {
                lists.take(list, |page| assert!(page.iter().all(|item| set.remove(item))));
                assert!(set.is_empty());
            } else if random.chance(0.5) {
                assert_eq!(lists.remove(list, |&other| other == item), set.take(&item));
            } else if set.insert(item) && lists.write(list, || item, |_| {}) {
                assert_eq!(lists.make_room(list), set.len() == 1);
            }
            assert_eq!(lists.pages(list).flatten().count(), set.len());
            assert_eq!(lists.is_empty(list), set.is_empty());
        }
    }
}
