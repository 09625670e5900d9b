//! A worker's envelopes for the blocks of its host, sorted by task.
//!
//! A turn sends a few events each to hundreds of blocks, so with a list for each, every send would miss the cache. They all
//! go into one [mailbox](super::mailbox) instead, which is sorted by counting when it is full or the worker has run out of tasks. The
//! cost follows the amount of mail, and not the number of tasks. See journal/sorted-mail.md.

use std::mem::take;

use crossbeam_utils::CachePadded;
use fixedbitset::FixedBitSet;
use warpsim_model::kernel::Envelope;
use warpsim_model::{LpId, prefetch_at, prefetch_one};

use super::mailbox::{AntiMessage, Bundle, SPARE_ROOM};
use super::paged_mail::PATIENCE;
use super::routes::Routes;
use super::summary::Receivers;

/// Most of a mailbox has left the cache by the time that it is sorted. It is fetched so many items ahead.
const AHEAD: usize = 48;

pub(super) struct SortedMail<E> {
    /// Every worker reads this, and it changes only when a list needs more room or less.
    lists: CachePadded<Lists<E>>,
    /// How much of each lane is filled, and how many labels there are beyond each task's first.
    filled: [u32; LANES],
    later_labels: usize,
    /// The tasks that have mail, and the place of each one's last label.
    receivers: FixedBitSet,
    last_labels: Vec<u32>,
    pub hint: Receivers,
    sorter: Sorter,
    too_roomy: u8,
}

struct Lists<E> {
    /// Each task's first, and then any others.
    labels: Vec<Label>,
    tasks: usize,
    events: Vec<Envelope<E>>,
    anti_messages: Vec<(usize, AntiMessage)>,
}

const EVENTS: usize = 0;
const ANTI_MESSAGES: usize = 1;
const LANES: usize = 2;

/// Where a [`Bundle`] is.
#[derive(Clone, Copy, Default)]
struct Label {
    /// Its start and its end in each lane.
    spans: [[u32; 2]; LANES],
    /// The place of the task's next label, or `u32::MAX`. It is zero if there is no bundle.
    next: u32,
}

impl<E> Default for SortedMail<E> {
    fn default() -> Self {
        let (labels, events, anti_messages) = Default::default();
        let lists = Lists { labels, tasks: 0, events, anti_messages }.into();
        let (filled, later_labels, receivers, last_labels, hint, sorter, too_roomy) = Default::default();
        Self { lists, filled, later_labels, receivers, last_labels, hint, sorter, too_roomy }
    }
}

impl<E: Copy> SortedMail<E> {
    /// Adds a bundle for each of a host's `tasks` that this one has anything for.
    #[inline(never)]
    pub fn add(&mut self, bundle: Bundle<E>, tasks: usize, routes: &Routes) {
        let Self { lists, filled, sorter, .. } = self;
        if lists.tasks < tasks {
            (lists.labels, lists.tasks) = (vec![Label::default(); tasks], tasks);
            self.last_labels.resize(tasks, 0);
            (self.receivers, *sorter) = (FixedBitSet::with_capacity(tasks), Sorter::new(tasks));
        }
        let Bundle { events, anti_messages } = bundle;
        sorter.deal((events, |it| it.to), routes, &mut lists.events, (EVENTS, filled));
        let anti_messages = sorter.renumber(anti_messages, routes);
        sorter.deal(
            (&anti_messages, |(_, it)| it.to),
            routes,
            &mut lists.anti_messages,
            (ANTI_MESSAGES, filled),
        );
        for task in sorter.receivers.ones() {
            self.hint.insert(task);
            let mut place = task;
            if self.receivers.put(task) {
                (place, self.later_labels) = (tasks + self.later_labels, self.later_labels + 1);
                lists.labels[self.last_labels[task] as usize].next = place as u32;
                grow(&mut lists.labels, place + 1, Label::default());
            }
            lists.labels[place] = Label { spans: take(&mut sorter.spans[task]), next: u32::MAX };
            self.last_labels[task] = place as u32;
        }
        sorter.receivers.clear();
    }

    /// Starts to fetch a task's first label.
    #[inline]
    pub fn prefetch(&self, task: usize) {
        if self.hint.may_have(task) {
            self.lists.labels.get(task).inspect(|&label| prefetch_one(label));
        }
    }

    /// A task's bundles, in the order in which they were sent.
    #[inline]
    pub fn bundles(&self, task: usize) -> impl Iterator<Item = Bundle<'_, E>> + Clone {
        fn part<T>(lane: &[T], [start, end]: [u32; 2]) -> &[T] {
            &lane[start as usize..end as usize]
        }
        let Lists { labels, tasks, events, anti_messages } = &*self.lists;
        let first = labels[..*tasks].get(task).filter(|label| self.hint.may_have(task) && label.next != 0);
        std::iter::successors(first, |label| labels.get(label.next as usize)).map(
            |Label { spans, .. }| Bundle {
                events: part(events, spans[EVENTS]),
                anti_messages: part(anti_messages, spans[ANTI_MESSAGES]),
            },
        )
    }

    /// How many events it has.
    pub fn len(&self) -> usize {
        self.filled[EVENTS] as usize
    }

    /// Empties it, and says whether it has long had too much room.
    pub fn clear(&mut self) -> bool {
        let Lists { labels, events, anti_messages, .. } = &mut *self.lists;
        self.receivers.ones().for_each(|task| labels[task].next = 0);
        self.receivers.clear();
        (self.later_labels, self.hint) = Default::default();
        let room = events.len() + anti_messages.len();
        let needed = take(&mut self.filled).iter().map(|&filled| SPARE_ROOM + 8 * filled as usize).sum();
        self.too_roomy = if room > needed { self.too_roomy + 1 } else { 0 };
        self.too_roomy >= PATIENCE
    }
}

/// Makes a list at least so long.
#[inline]
fn grow<T: Copy>(list: &mut Vec<T>, length: usize, filler: T) {
    if list.len() < length {
        std::hint::cold_path();
        let length = length + length / 4;
        list.reserve_exact(length - list.len());
        list.resize(length, filler);
    }
}

/// The memory for sorting one mailbox. It is all zeros between two.
#[derive(Default)]
struct Sorter {
    receivers: FixedBitSet,
    /// By task.
    counts: Vec<u32>,
    spans: Vec<[[u32; 2]; LANES]>,
    /// The task of each item of the lane that was dealt last.
    tasks: Vec<u32>,
}

impl Sorter {
    fn new(tasks: usize) -> Self {
        let (counts, spans) = (vec![0; tasks], vec![Default::default(); tasks]);
        Self { receivers: FixedBitSet::with_capacity(tasks), counts, spans, tasks: Vec::new() }
    }

    /// Appends the items to their lane, by task and then in the order that they have.
    #[inline(always)]
    fn deal<T: Copy>(
        &mut self,
        (items, receiver): (&[T], impl Fn(&T) -> LpId),
        routes: &Routes,
        sorted: &mut Vec<T>,
        (lane, filled): (usize, &mut [u32; LANES]),
    ) {
        self.tasks.clear();
        if let Some(&filler) = items.first() {
            let task_of = routes.finder();
            self.tasks.extend(items.iter().map(|item| {
                prefetch_at(std::ptr::from_ref(item).wrapping_add(AHEAD));
                task_of(receiver(item)) as u32
            }));
            self.allot(lane, &mut filled[lane]);
            grow(sorted, filled[lane] as usize, filler);
            self.scatter(items, sorted);
        }
    }

    /// Gives each task its span of a lane, from `filled` on. Its count becomes the start of that.
    #[inline(never)]
    fn allot(&mut self, lane: usize, filled: &mut u32) {
        let counts = &mut self.counts[..];
        assert!(self.tasks.len() < (u32::MAX - *filled) as usize, "a worker sent 2³² events in one round");
        self.tasks.iter().for_each(|&task| counts[task as usize] += 1);
        if self.tasks.len() < counts.len() {
            self.tasks.iter().for_each(|&task| self.receivers.insert(task as usize));
        } else {
            (0..counts.len()).filter(|&task| counts[task] > 0).for_each(|task| self.receivers.insert(task));
        }
        for task in self.receivers.ones() {
            let end = *filled + std::mem::replace(&mut counts[task], *filled);
            self.spans[task][lane] = [std::mem::replace(filled, end), end];
        }
    }

    #[inline(never)]
    fn scatter<T: Copy>(&mut self, items: &[T], sorted: &mut [T]) {
        let places = &mut self.counts[..];
        for (item, &task) in items.iter().zip(&self.tasks) {
            let place = &mut places[task as usize];
            let slot = &mut sorted[*place as usize];
            (*slot, *place) = (*item, *place + 1);
            prefetch_at(std::ptr::from_ref(slot).wrapping_byte_add(size_of::<T>() + 63));
        }
        self.receivers.ones().for_each(|task| places[task] = 0);
    }

    /// Just after the events have been dealt: has each anti-message count only the earlier ones for its own task.
    fn renumber(
        &mut self,
        anti_messages: &[(usize, AntiMessage)],
        routes: &Routes,
    ) -> Vec<(usize, AntiMessage)> {
        let mut counted = 0;
        let renumbered = Vec::from_iter(anti_messages.iter().map(|&(before, anti_message)| {
            let newer = &self.tasks[std::mem::replace(&mut counted, before)..before];
            newer.iter().for_each(|&task| self.counts[task as usize] += 1);
            (self.counts[routes.task_of(anti_message.to)] as usize, anti_message)
        }));
        self.tasks[..counted].iter().for_each(|&task| self.counts[task as usize] = 0);
        renumbered
    }
}
