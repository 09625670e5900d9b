//! A worker's packets or credits for the blocks of its host, in a list of small pages for each task.
//!
//! Each is written once, where its block will read it. Pages are taken one after another from one stretch of memory, which can
//! therefore be fetched ahead of the writes, however many tasks there are. See journal/paged-mail.md.

use smallvec::SmallVec;
use warpsim_model::kernel::prefetch_to_write;
use warpsim_model::prefetch_at;
use zerocopy::FromZeros;

use super::summary::Receivers;

/// So many items fill a page.
const PAGE: usize = 16;
/// A page is fetched so many pages before it is taken.
const AHEAD: usize = 4;
/// The same before it is read.
const READ_AHEAD: usize = 6;
/// There may always be so many pages, however few are used.
const SPARE_PAGES: usize = 64;
/// A host in a cluster has several rounds for each that brings much mail. So mail keeps its room until it has
/// been too much so many times in a row.
pub(super) const PATIENCE: u8 = 16;

pub(crate) struct PagedMail<T> {
    /// All the pages. A list is named by the place after its last item, or by zero if it is empty.
    items: Vec<T>,
    /// By page: the list of all that came before it.
    earlier: Vec<u32>,
    /// By task.
    lists: Vec<u32>,
    /// The tasks that have any items.
    receivers: Vec<u32>,
    pub(super) hint: Receivers,
    too_roomy: u8,
}

impl<T> Default for PagedMail<T> {
    fn default() -> Self {
        let (items, earlier, lists, receivers, hint, too_roomy) = Default::default();
        Self { items, earlier, lists, receivers, hint, too_roomy }
    }
}

impl<T: Copy + FromZeros> PagedMail<T> {
    #[inline(always)]
    pub fn push(&mut self, task: usize, item: &T) {
        let list = self.lists.get(task).copied().unwrap_or(0) as usize;
        let place = if list.is_multiple_of(PAGE) { self.add_page(task, list) } else { list };
        (self.items[place], self.lists[task]) = (*item, place as u32 + 1);
    }

    /// Returns where the new page of a task's `list` begins.
    #[inline(never)]
    fn add_page(&mut self, task: usize, list: usize) -> usize {
        let place = PAGE * self.earlier.len();
        if place == self.items.len() || task >= self.lists.len() {
            self.grow(place, task);
        }
        self.earlier.push(list as u32);
        if list == 0 {
            self.receivers.push(task as u32);
            self.hint.insert(task);
        }
        let later = self.items.as_ptr().wrapping_add(place + AHEAD * PAGE);
        (0..PAGE * size_of::<T>())
            .step_by(64)
            .for_each(|offset| prefetch_to_write(later.wrapping_byte_add(offset)));
        place
    }

    #[cold]
    fn grow(&mut self, place: usize, task: usize) {
        self.lists.resize(self.lists.len().max(task + 1), 0);
        if place == self.items.len() {
            let more = (place / 4 + 1).next_multiple_of(PAGE);
            assert!(place + more < u32::MAX as usize, "a worker sent 2³² events in one round");
            self.items.reserve_exact(more);
            self.items.resize(place + more, T::new_zeroed());
        }
    }

    /// Starts to fetch what says where a task's pages are.
    #[inline]
    pub fn prefetch(&self, task: usize) {
        if self.hint.may_have(task) {
            prefetch_at(self.lists.as_ptr().wrapping_add(task));
        }
    }

    /// That of a task's items, if it has any.
    #[inline]
    pub fn last_page(&self, task: usize) -> Option<Page<'_, T>> {
        Page::of(self, *self.lists.get(task).filter(|_| self.hint.may_have(task))?)
    }

    /// How many items its pages could hold.
    pub fn room_in_use(&self) -> usize {
        PAGE * self.earlier.len()
    }

    /// Empties it, and gives up its room if that has long been too much.
    pub fn clear(&mut self) {
        let is_too_roomy = self.items.len() / PAGE > SPARE_PAGES + 8 * self.earlier.len();
        // A write would take the cache line from the workers that only look whether there is mail.
        if is_too_roomy || !self.earlier.is_empty() {
            self.too_roomy = if is_too_roomy { self.too_roomy + 1 } else { 0 };
            self.receivers.drain(..).for_each(|task| self.lists[task as usize] = 0);
            self.earlier.clear();
            self.hint = Receivers::default();
            if self.too_roomy >= PATIENCE {
                *self = Self::default();
            }
        }
    }
}

/// The last page of a list.
#[derive(Clone, Copy)]
pub(crate) struct Page<'a, T> {
    mail: &'a PagedMail<T>,
    number: u32,
    length: u32,
}

impl<'a, T> Page<'a, T> {
    #[inline(always)]
    fn of(mail: &'a PagedMail<T>, list: u32) -> Option<Self> {
        let last = list.checked_sub(1)?;
        Some(Self { mail, number: last / PAGE as u32, length: last % PAGE as u32 + 1 })
    }

    #[inline(always)]
    fn items(&self) -> &'a [T] {
        &self.mail.items[self.number as usize * PAGE..][..self.length as usize]
    }

    #[inline(always)]
    fn prefetch(&self) {
        let (start, last) = (self.items().as_ptr(), size_of_val(self.items()) - 1);
        (0..PAGE * size_of::<T>() + 63)
            .step_by(64)
            .for_each(|offset| prefetch_at(start.wrapping_byte_add(offset.min(last))));
    }
}

/// Shows `read` the items of each page of some lists, given their `last` ones.
///
/// They lie in other cores' caches. So the lists are followed side by side, and each page is fetched while earlier ones are read.
#[inline(always)]
pub(crate) fn read_pages<'a, T: 'a>(last: impl Iterator<Item = Page<'a, T>>, mut read: impl FnMut(&'a [T])) {
    let pages = &mut SmallVec::<[Page<T>; 128]>::new();
    let add = |pages: &mut SmallVec<_>, page: Page<'a, T>| {
        prefetch_at(page.mail.earlier.as_ptr().wrapping_add(page.number as usize));
        if pages.len() < READ_AHEAD {
            page.prefetch();
        }
        pages.push(page);
    };
    last.for_each(|page| add(pages, page));
    let mut followed = 0;
    while let Some(&Page { mail, number, .. }) = pages.get(followed) {
        Page::of(mail, mail.earlier[number as usize]).into_iter().for_each(|page| add(pages, page));
        followed += 1;
    }
    let pages = pages.as_slice();
    for (nth, page) in pages.iter().enumerate() {
        pages.get(nth + READ_AHEAD).inspect(|later| later.prefetch());
        read(page.items());
    }
}

#[cfg(test)]
mod tests {
    use warpsim_model::Random;

    use super::*;

    #[test]
    fn each_task_gets_what_was_sent_to_it_in_that_round_alone() {
        let (mut mail, mut random) = (PagedMail::<u64>::default(), Random::new(1, 0));
        for round in 0..200 {
            let mut expected = vec![Vec::new(); 1 + random.below(150) as usize];
            for item in 0..if round % 50 == 0 { 20_000 } else { random.below(100) } {
                let task = random.below(expected.len() as u64) as usize;
                mail.push(task, &item);
                expected[task].push(item);
            }
            expected.resize(200, Vec::new());
            for (task, expected) in expected.iter().enumerate() {
                let mut items = Vec::<u64>::new();
                read_pages(mail.last_page(task).into_iter(), |page| items.extend(page));
                items.sort_unstable();
                assert_eq!(&items, expected);
            }
            mail.clear();
        }
        assert!(mail.items.len() < 4000, "it has kept the room of a flood");
    }
}
