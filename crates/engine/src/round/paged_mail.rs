//! A worker's packets or credits for the blocks of its host, in a list of small pages for each task.
//!
//! Each is written once, where its block will read it. Pages are taken one after another from one stretch of memory, which can
//! therefore be fetched ahead of the writes, however many tasks there are. See journal/paged-mail.md.

use warpsim_model::kernel::prefetch_to_write;
use warpsim_model::prefetch_at;
use zerocopy::FromZeros;

use super::mailbox::PATIENCE;
use super::summary::Receivers;

/// So many items fill a page.
const PAGE: usize = 16;
/// A page is fetched so many pages before it is taken.
const AHEAD: usize = 4;
/// There may always be so many pages, however few are used.
const SPARE_PAGES: usize = 64;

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

    /// A task's items, page by page from the last.
    #[inline]
    pub fn pages(&self, task: usize) -> impl Iterator<Item = &[T]> + Clone {
        let mut list =
            self.lists.get(task).filter(|_| self.hint.may_have(task)).map_or(0, |&list| list as usize);
        std::iter::from_fn(move || {
            let page = list.checked_sub(1)? / PAGE;
            Some(&self.items[page * PAGE..std::mem::replace(&mut list, self.earlier[page] as usize)])
        })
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
                let mut items = Vec::from_iter(mail.pages(task).flatten().copied());
                items.sort_unstable();
                assert_eq!(&items, expected);
            }
            mail.clear();
        }
        assert!(mail.items.len() < 4000, "it has kept the room of a flood");
    }
}
