//! For engines: how a handler's sends are sorted as it makes them, while its events are known to be safe.
//!
//! Nearly every send is routine: it keeps to the lookahead, and is due after the events that are being run and
//! before the last real event that is known. Its
//! checks then take a few comparisons, and it goes straight to the list for its kind and its destination. Any
//! other send goes to [`Effects::sends`](crate::Effects::sends) and calls for the engine's attention, as all do
//! while the fast path is off.

use std::ops::Range;

use crate::{Envelope, LpId, Time};

/// Consecutive LPs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LpSpan {
    first: u32,
    length: u32,
}

impl LpSpan {
    const NONE: Self = Self { first: 0, length: 0 };

    /// Whether `lp` is among them, by one comparison and so with no branch.
    #[inline(always)]
    pub fn holds(self, lp: LpId) -> bool {
        lp.0.wrapping_sub(self.first) < self.length
    }
}

impl From<Range<u32>> for LpSpan {
    fn from(lps: Range<u32>) -> Self {
        Self { first: lps.start, length: lps.len() as u32 }
    }
}

/// Consecutive times.
#[derive(Clone, Copy, Debug)]
pub struct TimeSpan {
    first: u64,
    length: u64,
}

impl TimeSpan {
    /// No times.
    pub const NONE: Self = Self { first: 0, length: 0 };

    /// Those that are later than `after` and earlier than `before`.
    #[inline]
    pub fn between(after: Time, before: Time) -> Self {
        let first = after.0.saturating_add(1);
        Self { first, length: before.0.saturating_sub(first) }
    }

    #[inline(always)]
    pub(crate) fn holds(self, time: Time) -> bool {
        time.0.wrapping_sub(self.first) < self.length
    }
}

/// The LPs around one sender, for which less than the layout's longest lookahead is promised.
#[derive(Clone, Copy, Debug)]
pub struct Neighbours {
    /// No seam with any lookahead lies between the sender and these.
    pub immediate: LpSpan,
    /// No seam with the longest lookahead does.
    pub near: LpSpan,
}

impl Neighbours {
    /// How many of the two spans hold `lp`, which is its place in [`FastPath::lookaheads`].
    #[inline(always)]
    pub fn closeness(&self, lp: LpId) -> usize {
        usize::from(self.near.holds(lp)) + usize::from(self.immediate.holds(lp))
    }
}

/// What the fast path needs to know of one LP.
#[derive(Clone, Copy, Debug)]
pub struct Hints {
    /// See [`Neighbours`].
    pub neighbours: Neighbours,
    /// The place of one of its events in [`FastPath::deferred`], which leads to the others.
    pub deferred: u32,
}

impl Hints {
    /// For a handler that runs while the fast path is off.
    pub const NONE: Self = Self {
        neighbours: Neighbours { immediate: LpSpan::NONE, near: LpSpan::NONE },
        deferred: Deferred::NONE,
    };
}

/// The [passive](crate::Event::to_passive) events that the engine holds back, linked into a list for each LP.
#[derive(Default)]
pub struct Deferred {
    /// The events.
    pub events: Vec<Envelope<u32>>,
    /// For each, the place of the next for the same LP. [`Self::TAKEN`] is added once it is no longer held back.
    pub links: Vec<u32>,
}

impl Deferred {
    /// The place that ends a list.
    pub const NONE: u32 = Self::TAKEN - 1;
    /// See [`Self::links`].
    pub const TAKEN: u32 = 1 << 31;

    /// Shows `take` each event that is held back in the list that begins at `first`, and takes those that it wants.
    #[inline]
    pub fn take_if(&mut self, first: u32, mut take: impl FnMut(&Envelope<u32>) -> bool) {
        let mut place = first as usize;
        while let Some((link, envelope)) = self.links.get_mut(place).zip(self.events.get(place)) {
            place = (*link % Self::TAKEN) as usize;
            if *link < Self::TAKEN && take(envelope) {
                *link += Self::TAKEN;
            }
        }
    }
}

/// The settings and the lists of the fast path.
pub struct FastPath<E> {
    /// Only a send that is due in this span is routine. An empty one turns the fast path off.
    pub times: TimeSpan,
    /// The least delay to an LP, by its [closeness](Neighbours::closeness).
    pub lookaheads: [Time; 3],
    /// The LPs that share a queue with the sender.
    pub block: LpSpan,
    /// Whether passive events go to lists of their own.
    pub defers: bool,
    /// The events that leave the block, and those that stay in it.
    pub events: [Vec<Envelope<E>>; 2],
    /// The same for passive events.
    pub passive: [Vec<Envelope<u32>>; 2],
    /// The passive events that are held back while the others of a short stretch of time run.
    pub deferred: Deferred,
    /// Whether the handler has called [`Context::catch_up`](crate::Context::catch_up), and had any.
    pub has_caught_up: bool,
}

impl<E> Default for FastPath<E> {
    fn default() -> Self {
        Self {
            times: TimeSpan::NONE,
            lookaheads: [Time::MAX; 3],
            block: LpSpan::NONE,
            defers: false,
            events: Default::default(),
            passive: Default::default(),
            deferred: Deferred::default(),
            has_caught_up: false,
        }
    }
}
