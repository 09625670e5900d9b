//! What a handler's sends go into while the engine runs a *quantum* of safe events.
//!
//! Nearly every send is *routine*: it keeps to the lookahead, and is due after the quantum. Its checks then take a few
//! comparisons, and it is written straight into its bucket of the block's calendar, or into the list of those that
//! go elsewhere. Any other send goes to [`Effects::sends`](super::Effects::sends), as all do outside a quantum.

use std::hint::select_unpredictable;

use super::buckets::{TRAP, UNFILED};
use super::{Buckets, LpSpan, RING};
use crate::{Credit, Envelope, Event, LpId, Time};

/// The settings of the quantum in hand, and the buckets that the block has lent it.
pub struct Quantum<E: Copy> {
    /// The delays that are not routine: by the receiver's [closeness](super::Neighbours::closeness), and then for the sender.
    too_soon: [Threshold; 4],
    /// A send goes into a bucket if it is for one of these LPs, and is due before this time.
    pub block: LpSpan,
    /// See [`Self::block`].
    pub filed_before: Time,
    /// A bucket is `1 << shift` picoseconds long.
    pub shift: u32,
    /// The buckets of ordinary events.
    pub events: Buckets<E>,
    /// Those of credits, which take less than half the room.
    pub credits: Buckets<Credit>,
    /// The quantum's own credits.
    pub early: EarlyCredits,
    /// Set when a handler has made a send that is not routine, or has recalled a credit.
    pub needs_attention: bool,
}

/// The longest delay that is too short. It is signed, so that the same comparison also refuses one that could overflow.
#[derive(Clone, Copy)]
struct Threshold(i64);

impl Threshold {
    const NEVER: Self = Self(i64::MAX);

    #[inline]
    fn below(least: Time) -> Self {
        Self((least.0 - 1).try_into().unwrap_or(i64::MAX))
    }
}

impl<E: Copy> Default for Quantum<E> {
    fn default() -> Self {
        Self {
            too_soon: [Threshold::NEVER; 4],
            block: LpSpan::default(),
            filed_before: Time::ZERO,
            shift: 0,
            events: Buckets::default(),
            credits: Buckets::default(),
            early: EarlyCredits::default(),
            needs_attention: false,
        }
    }
}

impl<E: Event> Quantum<E> {
    /// The closeness of an LP to itself.
    pub(crate) const ITSELF: usize = 3;

    /// Begins a quantum that ends at `end`, and is at most a bucket long. It is given the least delay for each closeness.
    #[inline]
    pub fn open(&mut self, end: Time, [far, near, immediate]: [Time; 3]) {
        self.needs_attention = false;
        if i64::try_from(end.0).is_ok() {
            let length = Time(1 << self.shift);
            self.too_soon = [far, near, immediate, length].map(|least| Threshold::below(least.max(length)));
        }
    }

    /// Ends it, so that no send is routine.
    #[inline]
    pub fn close(&mut self) {
        self.too_soon = [Threshold::NEVER; 4];
    }

    #[inline(always)]
    pub(crate) fn is_routine(&self, delay: Time, closeness: usize) -> bool {
        delay.0 as i64 > self.too_soon[closeness].0
    }

    /// The list that a send is written to.
    #[inline(always)]
    pub(crate) fn list_for(&self, to: LpId, time: Time, is_routine: bool) -> usize {
        if !is_routine {
            std::hint::cold_path();
            return TRAP;
        }
        let stays = self.block.holds(to) & (time < self.filed_before);
        select_unpredictable(stays, (time.0 >> self.shift) as usize % RING as usize, UNFILED)
    }

    /// Returns the send that has just been written, if it was not routine.
    #[inline(always)]
    pub(crate) fn make_room(&mut self, is_credit: bool, list: usize) -> Option<Envelope<E>> {
        match (is_credit, list) {
            (false, TRAP) => return Some(self.events.take_trapped()),
            (true, TRAP) => return Some(as_event(&self.credits.take_trapped())),
            (false, _) => self.events.make_room(list),
            (true, _) => self.credits.make_room(list),
        }
        None
    }
}

/// A credit as the model's own event.
#[inline(always)]
pub fn as_event<E: Event>(credit: &Envelope<Credit>) -> Envelope<E> {
    credit.map(|credit| E::from_credit(credit).expect("an event that has `as_credit` needs `from_credit`"))
}

/// The credits that are due in a quantum. They are counted before it runs, and in no order.
///
/// Each has a *mark*, which no other credit of the epoch has. A port's [`Credits`](crate::Credits) keep the mark of the
/// last that was counted for them, and so need no clearing when the quantum ends.
#[derive(Default)]
pub struct EarlyCredits {
    /// The credits.
    pub credits: Vec<Envelope<Credit>>,
    /// For each, the mark that its port had before.
    pub previous: Vec<u64>,
    /// The mark of the first.
    pub first_mark: u64,
    /// Those that were taken back, to happen in their turn like any other event.
    pub recalled: Vec<Envelope<Credit>>,
}

impl EarlyCredits {
    /// Whether a mark is that of one of these credits.
    #[inline(always)]
    pub(crate) fn has(&self, mark: u64) -> bool {
        mark.wrapping_sub(self.first_mark) < self.credits.len() as u64
    }

    /// The places of the credits that were counted for the port that has this mark.
    #[inline]
    pub(crate) fn chain(&self, mut mark: u64) -> impl Iterator<Item = usize> {
        std::iter::from_fn(move || {
            let place = mark.wrapping_sub(self.first_mark) as usize;
            mark = *self.previous.get(place)?;
            Some(place)
        })
    }

    /// Ends the quantum.
    #[inline]
    pub fn clear(&mut self) {
        self.first_mark += self.credits.len() as u64;
        self.credits.clear();
        self.previous.clear();
    }
}
