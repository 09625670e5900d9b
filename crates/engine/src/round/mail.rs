//! Events and anti-messages on their way between the tasks of one host.
//!
//! A worker has a mailbox for each link. Its packets and credits for blocks go into [pages](super::paged_mail), and its envelopes into one
//! more mailbox, which it [sorts](super::sorted_mail). What it sends in one round is read in the next, straight from its memory, by
//! whichever worker runs the task.

use std::mem::take;

use crossbeam_utils::CachePadded;
use warpsim_model::kernel::{Arrival, Refund};

use super::mailbox::{Bundle, Mailbox, Mailed, NarrowPages};
use super::paged_mail::Page;
use super::routes::Routes;
use super::sorted_mail::SortedMail;
use super::summary::Receivers;

/// All that one worker sends in one round.
pub(crate) struct Mail<E> {
    /// By link, and then the one for blocks.
    boxes: CachePadded<Vec<Mailbox<E>>>,
    pages: CachePadded<NarrowPages>,
    sorted: SortedMail<E>,
    /// Whether the sorted mail has just given up its room, as the next mailbox that is lent should.
    has_shrunk: bool,
}

impl<E> Default for Mail<E> {
    fn default() -> Self {
        let (pages, sorted) = Default::default();
        Self { boxes: vec![Mailbox::default()].into(), pages, sorted, has_shrunk: false }
    }
}

impl<E: Copy> Mail<E> {
    /// The mailboxes, by [their numbers](Routes::mailboxes).
    #[inline(always)]
    pub fn boxes(&mut self, routes: &Routes) -> &mut [Mailbox<E>] {
        if self.boxes.len() <= routes.links() {
            std::hint::cold_path();
            self.boxes.resize_with(routes.links() + 1, Mailbox::default);
        }
        &mut self.boxes
    }

    /// The same, and the pages.
    #[inline(always)]
    pub fn boxes_and_pages(&mut self, routes: &Routes) -> (&mut [Mailbox<E>], &mut NarrowPages) {
        self.boxes(routes);
        (&mut self.boxes, &mut self.pages)
    }

    /// The mailbox for a task.
    #[inline(always)]
    pub fn to(&mut self, task: usize, routes: &Routes) -> &mut Mailbox<E> {
        &mut self.boxes(routes)[task.min(routes.links())]
    }

    /// Gives it an empty mailbox for blocks. A worker's mail of two rounds is alive at once, but they can share that.
    pub fn lend(&mut self, mailbox: Mailbox<E>) {
        if !take(&mut self.has_shrunk) {
            *self.unsorted() = mailbox;
        }
    }

    /// The mailbox for blocks.
    pub fn unsorted(&mut self) -> &mut Mailbox<E> {
        self.boxes.last_mut().expect("there is one for blocks")
    }

    /// Sorts what has been sent to the blocks among a host's `tasks`, if that is at `least` so many events. Blocks see
    /// only what has been sorted.
    #[inline]
    pub fn sort(&mut self, least: usize, tasks: usize, routes: &Routes) {
        let is_due = |mailbox: &&mut Mailbox<E>| !mailbox.is_empty() && mailbox.len() >= least;
        if let Some(unsorted) = self.boxes.last_mut().filter(is_due) {
            self.sorted.add(unsorted.contents(), tasks, routes);
            move_to_pages(&unsorted.narrow.arrivals, &mut self.pages, routes);
            move_to_pages(&unsorted.narrow.refunds, &mut self.pages, routes);
            unsorted.forget_contents();
        }
    }

    /// What it has for a block, if anything.
    #[inline]
    pub fn for_block(&self, task: usize) -> Option<Letters<'_, E>> {
        let letters = Letters { mail: self, task };
        let has_narrow = letters.arrivals().is_some() || letters.refunds().is_some();
        (has_narrow || letters.bundles().next().is_some()).then_some(letters)
    }

    /// The blocks that it has sorted anything for.
    pub fn receivers(&self) -> Receivers {
        self.sorted.hint.union(self.pages.arrivals.hint).union(self.pages.refunds.hint)
    }

    /// Starts to fetch what says where that is.
    #[inline]
    pub fn prefetch_for_block(&self, task: usize) {
        self.sorted.prefetch(task);
        self.pages.arrivals.prefetch(task);
        self.pages.refunds.prefetch(task);
    }

    pub fn for_link(&self, task: usize) -> Option<&Mailbox<E>> {
        self.boxes.get(task).filter(|mailbox| !mailbox.is_empty())
    }

    /// How many events it has, or takes room for.
    pub fn len(&self) -> usize {
        let in_pages = self.pages.arrivals.room_in_use() + self.pages.refunds.room_in_use();
        self.boxes.iter().map(Mailbox::len).sum::<usize>() + self.sorted.len() + in_pages
    }

    pub fn clear(&mut self) {
        let (unsorted, links) = self.boxes.split_last_mut().expect("there is one for blocks");
        debug_assert!(unsorted.is_empty(), "mail was left unsorted");
        links.iter_mut().for_each(Mailbox::clear);
        self.pages.arrivals.clear();
        self.pages.refunds.clear();
        if self.sorted.clear() {
            (self.sorted, self.has_shrunk) = (SortedMail::default(), true);
        }
    }
}

/// For those that have come from other hosts.
fn move_to_pages<T: Mailed>(items: &[T], pages: &mut NarrowPages, routes: &Routes) {
    let (pages, task_of) = (T::pages(pages), routes.finder());
    items.iter().for_each(|item| pages.push(task_of(item.address().to()), item));
}

/// What one worker has sent to one block in one round.
#[derive(Clone, Copy)]
pub(crate) struct Letters<'a, E> {
    mail: &'a Mail<E>,
    task: usize,
}

impl<'a, E: Copy> Letters<'a, E> {
    /// In the order in which they were sent.
    #[inline]
    pub fn bundles(self) -> impl Iterator<Item = Bundle<'a, E>> + Clone {
        self.mail.sorted.bundles(self.task)
    }

    /// These and the refunds must be read last, since one may have the key of an event that is cancelled.
    #[inline]
    pub fn arrivals(self) -> Option<Page<'a, Arrival>> {
        self.mail.pages.arrivals.last_page(self.task)
    }

    #[inline]
    pub fn refunds(self) -> Option<Page<'a, Refund>> {
        self.mail.pages.refunds.last_page(self.task)
    }
}
