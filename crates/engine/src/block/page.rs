//! A page of the [history](super::history): a few steps, with all that they saved, sent and observed.

use std::ops::Range;

use warpsim_model::{Counters, Envelope, Event, Key, Model};

use crate::Ledger;

/// How many steps a page holds.
pub(super) const LINES: u32 = 32;

pub(super) struct Page<M: Model> {
    pub steps: Vec<Step<M::Event>>,
    pub sends: Vec<Envelope<M::Event>>,
    pub observations: Vec<M::Observation>,
    pub saved: Vec<u8>,
    /// How many steps are open, and a key that none of those is before.
    pub open: u32,
    pub earliest: Key,
    /// Pages are numbered in the order in which they were begun.
    pub number: u64,
    /// The first page that undoing any of its steps may have to read.
    pub needs: u64,
    /// How often it has been wiped.
    pub edition: u32,
}

/// Where a step is. The mark of a step that has been forgotten leads nowhere.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Mark {
    place: u32,
    edition: u32,
}

/// An event that an LP took on speculation.
pub(super) struct Step<E> {
    pub envelope: Envelope<E>,
    pub status: Status,
    /// The LP's step before this one.
    pub previous: Mark,
    /// `None` if the step changed nothing, or is never to be undone.
    pub before: Option<Before>,
    pub sends: Range<u32>,
    pub observations: Range<u32>,
}

/// What has become of a step. The first three are *open*.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Status {
    Ran,
    /// The LP found it impossible, and is suspended.
    Failed,
    /// The LP was already suspended, and only kept it.
    Deferred,
    Committed,
    Undone,
}

/// How to get back to the state before a step.
#[derive(Clone, Copy)]
pub(super) struct Before {
    pub counters: Counters,
    /// Where the state is in the page's `saved`. If it is not, an earlier step has it.
    pub snapshot: Option<u32>,
    /// The number of the page that has the snapshot.
    pub snapshot_page: u64,
    /// How many more steps may share that snapshot.
    pub shares: u32,
}

impl Mark {
    /// That of an LP that has not speculated, or of whose speculation nothing is left.
    pub const NOWHERE: Self = Self { place: u32::MAX, edition: 0 };
    /// That of an LP with no steps, whose sends may still be unconfirmed.
    pub const BEGINNING: Self = Self { place: u32::MAX, edition: 1 };

    #[inline]
    pub fn slot(self) -> usize {
        (self.place / LINES) as usize
    }
}

impl Status {
    #[inline]
    pub fn is_open(self) -> bool {
        !matches!(self, Self::Committed | Self::Undone)
    }
}

impl<M: Model> Page<M> {
    pub fn new() -> Self {
        Self {
            steps: Vec::with_capacity(LINES as usize),
            sends: Vec::new(),
            observations: Vec::new(),
            saved: Vec::new(),
            open: 0,
            earliest: Key::MAX,
            number: 0,
            needs: u64::MAX,
            edition: 0,
        }
    }

    /// The mark that its next step will have, if the page is in `slot`.
    #[inline]
    pub fn next_mark(&self, slot: u32) -> Mark {
        Mark { place: slot * LINES + self.steps.len() as u32, edition: self.edition }
    }

    /// Which of its steps a mark for its slot leads to.
    #[inline]
    pub fn line(&self, mark: Mark) -> Option<usize> {
        (mark.edition == self.edition).then_some((mark.place % LINES) as usize)
    }

    /// Commits the steps before `bound`, which nothing can undo any more, as far as they are known to
    /// belong to the run: up to `last_real`, which they may raise.
    pub fn commit(&mut self, bound: Key, last_real: &mut Key, model: &M, ledger: &mut Ledger<M::Statistics>) {
        let mut earliest = Key::MAX;
        for step in self.steps.iter_mut().filter(|step| step.status.is_open()) {
            let key = step.envelope.key;
            // A real event that is final belongs to the run, because a maintenance event may send one
            // only once it is known to belong to the run itself.
            let belongs = !step.envelope.event.is_maintenance() || key <= *last_real;
            if key >= bound || step.status != Status::Ran || !belongs {
                earliest = earliest.min(key);
                continue;
            }
            step.status = Status::Committed;
            self.open -= 1;
            ledger.totals.count(&step.envelope);
            let real_sends =
                part(&self.sends, &step.sends).iter().filter(|sent| !sent.event.is_maintenance());
            *last_real = real_sends.fold(key.max(*last_real), |last, sent| last.max(sent.key));
            for &observation in part(&self.observations, &step.observations) {
                model.tally(observation, &mut ledger.output);
            }
        }
        self.earliest = earliest;
    }

    /// The memory that it holds, and that its sends hold in someone's queue.
    #[inline]
    pub fn footprint(&self) -> usize {
        size_of_val(&self.steps[..])
            + 2 * size_of_val(&self.sends[..])
            + size_of_val(&self.observations[..])
            + self.saved.len()
    }

    /// Forgets its steps, and keeps about as much room as they took.
    pub fn wipe(&mut self) {
        fn empty<T>(list: &mut Vec<T>) {
            list.shrink_to(4 * list.len().max(LINES as usize));
            list.clear();
        }
        self.steps.clear();
        empty(&mut self.sends);
        empty(&mut self.observations);
        empty(&mut self.saved);
        (self.earliest, self.needs, self.edition) = (Key::MAX, u64::MAX, self.edition + 1);
    }
}

/// A step's part of one of its page's lists.
#[inline]
pub(super) fn part<'a, T>(list: &'a [T], range: &Range<u32>) -> &'a [T] {
    &list[range.start as usize..range.end as usize]
}
