//! The order of events: by their keys, and then by their serialised bytes.
//!
//! Only an LP's [wake-ups](warpsim_model::Context::wake_at) of one instant rightly share a key. Such *twins* are all asked for
//! by its earlier events, so all are pending when the first is due.

use std::cmp::Ordering;

use serde::Serialize;
use warpsim_model::kernel::Envelope;

use crate::panics::hook;
use crate::wire;

/// Whether one event happens before another.
#[inline(always)]
pub(crate) fn compare<E: Serialize>(one: &Envelope<E>, other: &Envelope<E>) -> Ordering {
    one.key.cmp(&other.key).then_with(|| bytes_of(&one.event).cmp(&bytes_of(&other.event)))
}

/// What orders an event among its twins.
#[cold]
#[inline(never)]
pub(crate) fn bytes_of(event: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    hook("an event's `Serialize`", || wire::append(event, &mut bytes));
    bytes
}

/// For events that are sorted by their keys, with the earliest last: puts their twins in order too.
#[inline]
pub(crate) fn sort_twins<E: Serialize>(events: &mut [Envelope<E>]) {
    for twins in events.chunk_by_mut(|one, other| one.key == other.key).filter(|twins| twins.len() > 1) {
        twins.sort_by_cached_key(|twin| std::cmp::Reverse(bytes_of(&twin.event)));
    }
}

/// An event in a heap, whose top is the earliest.
pub(crate) struct Earliest<E>(pub Envelope<E>);

impl<E: Serialize> Ord for Earliest<E> {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        compare(&other.0, &self.0)
    }
}

impl<E: Serialize> PartialOrd for Earliest<E> {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<E: Serialize> PartialEq for Earliest<E> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl<E: Serialize> Eq for Earliest<E> {}
