//! The lists that a worker writes its [mail](super::mail) to, and the bundles in which that is read.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use warpsim_model::kernel::{Arrival, Envelope, Key, REACH, Refund};
use warpsim_model::{Event, LpId, Time, prefetch_at};

use super::paged_mail::{PATIENCE, PagedMail};
use crate::wire::{self, Parcelled};

/// A mailbox keeps room for so many events however few it had.
pub(super) const SPARE_ROOM: usize = 256;

/// A list is fetched so many bytes ahead of its end.
const AHEAD: usize = 1024;

/// What one worker sends to one link, or to all blocks, in order.
pub(crate) struct Mailbox<E> {
    events: Vec<Envelope<E>>,
    /// Each with the number of events that were sent before it.
    anti_messages: Vec<(usize, AntiMessage)>,
    /// These must be read last, since one may have the key of an event that is cancelled.
    pub narrow: NarrowMail,
    /// For a link: the parcels that it is to relay. They too go last.
    pub parcels: Vec<u8>,
    /// How many times in a row the lanes have had too much room.
    too_roomy: u8,
}

/// Packets and credits, whose [base](super::plan::RoundPlan::base) is that of the round in which they were sent.
#[derive(Default)]
pub(crate) struct NarrowMail {
    pub arrivals: Vec<Arrival>,
    pub refunds: Vec<Refund>,
}

/// The same, by the blocks that they are for.
#[derive(Default)]
pub(crate) struct NarrowPages {
    pub arrivals: PagedMail<Arrival>,
    pub refunds: PagedMail<Refund>,
}

/// A narrow event, which has a list of its own in a mailbox, and pages of its own.
pub(crate) trait Mailed: Parcelled {
    fn list(mail: &mut NarrowMail) -> &mut Vec<Self>;
    fn pages(mail: &mut NarrowPages) -> &mut PagedMail<Self>;
}

impl Mailed for Arrival {
    #[inline(always)]
    fn list(mail: &mut NarrowMail) -> &mut Vec<Self> {
        &mut mail.arrivals
    }

    #[inline(always)]
    fn pages(mail: &mut NarrowPages) -> &mut PagedMail<Self> {
        &mut mail.arrivals
    }
}

impl Mailed for Refund {
    #[inline(always)]
    fn list(mail: &mut NarrowMail) -> &mut Vec<Self> {
        &mut mail.refunds
    }

    #[inline(always)]
    fn pages(mail: &mut NarrowPages) -> &mut PagedMail<Self> {
        &mut mail.refunds
    }
}

/// Cancels one event that has this receiver, this key and this identity.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct AntiMessage {
    pub to: LpId,
    pub key: Key,
    /// A key on a link is unique only in a correct run: on a wrong guess, a second packet or credit may be sent to the
    /// same port for the same time. So those are told apart by a hash of the event, as are wake-ups. Of two equal ones, either will do.
    pub identity: u64,
}

impl AntiMessage {
    pub fn of<E: Event>(&Envelope { key, to, ref event }: &Envelope<E>) -> Self {
        let hash = || {
            let mut bytes = Vec::new();
            wire::append(event, &mut bytes);
            BuildHasherDefault::<DefaultHasher>::new().hash_one(bytes)
        };
        Self { to, key, identity: if key.is_on_link() || key.is_wake_up() { hash() } else { 0 } }
    }
}

impl<E> Default for Mailbox<E> {
    fn default() -> Self {
        Self {
            events: Vec::new(),
            anti_messages: Vec::new(),
            narrow: NarrowMail::default(),
            parcels: Vec::new(),
            too_roomy: 0,
        }
    }
}

impl<E: Copy> Mailbox<E> {
    #[inline(always)]
    pub fn push_event(&mut self, envelope: &Envelope<E>) {
        push(&mut self.events, envelope);
    }

    /// Takes an item that is due at `time`. All that are sent in one round have the same `base`.
    #[inline(always)]
    pub fn push_narrow<T: Mailed>(&mut self, item: &T, time: Time, base: Time)
    where
        E: Event,
    {
        if time >= base && time - base < REACH {
            self.push_in_reach(item);
        } else {
            std::hint::cold_path();
            self.push_event(&item.widen(time));
        }
    }

    /// The same for one that is known to be within reach of the base.
    #[inline(always)]
    pub fn push_in_reach<T: Mailed>(&mut self, item: &T) {
        push(T::list(&mut self.narrow), item);
    }

    pub fn push_anti_message(&mut self, anti_message: AntiMessage) {
        self.anti_messages.push((self.events.len(), anti_message));
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        let NarrowMail { arrivals, refunds } = &self.narrow;
        self.events.len() | arrivals.len() | refunds.len() | self.anti_messages.len() | self.parcels.len()
            == 0
    }

    pub fn has_anti_messages(&self) -> bool {
        !self.anti_messages.is_empty()
    }

    /// How many events it has.
    pub fn len(&self) -> usize {
        self.events.len() + self.narrow.arrivals.len() + self.narrow.refunds.len()
    }

    /// Its envelopes and its anti-messages.
    #[inline]
    pub fn contents(&self) -> Bundle<'_, E> {
        Bundle { events: &self.events, anti_messages: &self.anti_messages }
    }

    /// Forgets all but its parcels, and keeps their room.
    pub fn forget_contents(&mut self) {
        self.events.clear();
        self.anti_messages.clear();
        self.narrow.arrivals.clear();
        self.narrow.refunds.clear();
    }

    #[inline]
    pub fn clear(&mut self) {
        fn is_too_roomy<T>(list: &Vec<T>) -> bool {
            list.capacity() > SPARE_ROOM + 8 * list.len()
        }
        fn clear<T>(list: &mut Vec<T>, may_shrink: bool) {
            if may_shrink && is_too_roomy(list) {
                list.shrink_to(2 * list.len());
            }
            list.clear();
        }
        let room =
            self.events.capacity().max(self.narrow.arrivals.capacity()).max(self.narrow.refunds.capacity());
        // A write would take the cache line from the workers that only look whether there is mail.
        if !self.is_empty() || room > SPARE_ROOM {
            let NarrowMail { arrivals, refunds } = &mut self.narrow;
            let is_too_roomy = is_too_roomy(arrivals) || is_too_roomy(refunds) || is_too_roomy(&self.parcels);
            self.too_roomy = if is_too_roomy { self.too_roomy % PATIENCE + 1 } else { 0 };
            clear(arrivals, self.too_roomy == PATIENCE);
            clear(refunds, self.too_roomy == PATIENCE);
            clear(&mut self.parcels, self.too_roomy == PATIENCE);
            clear(&mut self.events, true);
            clear(&mut self.anti_messages, true);
        }
    }
}

/// Some of the envelopes that one worker has sent to one task in one round.
#[derive(Clone, Copy)]
pub(crate) struct Bundle<'a, E> {
    pub events: &'a [Envelope<E>],
    /// Each with the number of those events that were sent before it.
    pub anti_messages: &'a [(usize, AntiMessage)],
}

impl<'a, E> Bundle<'a, E> {
    /// Its envelopes in order: runs of events, each with the anti-message that follows it, if any.
    #[inline]
    pub fn runs(self) -> impl Iterator<Item = (&'a [Envelope<E>], Option<AntiMessage>)> {
        let ends = self.anti_messages.iter().map(|&(end, anti_message)| (end, Some(anti_message)));
        ends.chain([(self.events.len(), None)]).scan(0, |start, (end, anti_message)| {
            Some((&self.events[std::mem::replace(start, end)..end], anti_message))
        })
    }
}

/// There are workers × links mailboxes, so doubling their room would waste much.
#[inline(always)]
fn push<T: Copy>(list: &mut Vec<T>, item: &T) {
    if list.len() == list.capacity() {
        std::hint::cold_path();
        list.reserve_exact(list.len() / 4 + 8);
    }
    list.push(*item);
    prefetch_at(list.as_ptr_range().end.wrapping_byte_add(AHEAD));
}
