//! Events and anti-messages on their way between the tasks of one host.
//!
//! A worker has a mailbox for each link, and one for all blocks, which it [sorts](super::sorted_mail). What it sends in
//! one round is read in the next, straight from its memory, by whichever worker runs the task.

use std::mem::take;

use crossbeam_utils::CachePadded;

use super::mailbox::{Bundle, Mailbox};
use super::routes::Routes;
use super::sorted_mail::SortedMail;
use super::summary::Receivers;

/// All that one worker sends in one round.
pub(crate) struct Mail<E> {
    /// By link, and then the one for blocks.
    boxes: CachePadded<Vec<Mailbox<E>>>,
    sorted: SortedMail<E>,
    /// Whether that has just given up its room, as the next mailbox that is lent should.
    has_shrunk: bool,
}

impl<E> Default for Mail<E> {
    fn default() -> Self {
        Self { boxes: vec![Mailbox::default()].into(), sorted: SortedMail::default(), has_shrunk: false }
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
            self.sorted.add(unsorted, tasks, routes);
            unsorted.forget_contents();
        }
    }

    #[inline]
    pub fn for_block(&self, task: usize) -> impl Iterator<Item = Bundle<'_, E>> + Clone {
        self.sorted.bundles(task)
    }

    /// The blocks that it has sorted anything for.
    pub fn receivers(&self) -> Receivers {
        self.sorted.hint
    }

    /// Starts to fetch what says where that is.
    #[inline]
    pub fn prefetch_for_block(&self, task: usize) {
        self.sorted.prefetch(task);
    }

    pub fn for_link(&self, task: usize) -> Option<&Mailbox<E>> {
        self.boxes.get(task).filter(|mailbox| !mailbox.is_empty())
    }

    /// How many events it has.
    pub fn len(&self) -> usize {
        self.boxes.iter().map(Mailbox::len).sum::<usize>() + self.sorted.len()
    }

    pub fn clear(&mut self) {
        let (unsorted, links) = self.boxes.split_last_mut().expect("there is one for blocks");
        debug_assert!(unsorted.is_empty(), "mail was left unsorted");
        links.iter_mut().for_each(Mailbox::clear);
        if self.sorted.clear() {
            (self.sorted, self.has_shrunk) = (SortedMail::default(), true);
        }
    }
}
