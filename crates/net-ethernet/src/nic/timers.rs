//! A NIC's timers. They are its own affair, and no events.
//!
//! Most connections end long before their timeout, and a large heap misses the cache at each level. So a distant timer is
//! only noted at its connection's slot, where the next connection's replaces it. A scan of those notes sorts the few that are near.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fmt;

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time, prefetch_at};

use super::handle::Handle;

/// How far a scan looks ahead: at least, and for each note that it reads.
const LEAST_REACH: Time = Time::from_ns(4000);
const REACH_PER_NOTE: Time = Time::from_ns(16);
/// A list may always keep room for so many.
const SMALL: usize = 16;

/// Those that are due at one time go off in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Timer {
    /// What a receiver has not acknowledged on a connection may have waited long enough.
    AckDue(Handle),
    /// One of a receiver's pacers may give its next grant.
    NextGrant(u16),
    /// A connection's congestion control lets its next packet go.
    Pace(Handle),
    /// Some [lone packets](super::lone) may have been unanswered for long.
    LonePackets,
    /// A connection's oldest unanswered packet may be overdue.
    Timeout(Handle),
    /// A table that has been empty for a while gives back its memory.
    Shrink,
}

/// A timer and when it is due, as one number that has their order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Portable)]
struct Entry(u128);

impl Entry {
    const SLOT_BITS: u32 = 29;

    #[inline(always)]
    fn new(due: Time, timer: Timer) -> Self {
        let (kind, Handle { serial, slot }) = match timer {
            Timer::AckDue(handle) => (0, handle),
            Timer::NextGrant(pacer) => (1, Handle { serial: pacer.into(), slot: 0 }),
            Timer::Pace(handle) => (2, handle),
            Timer::LonePackets => (3, Handle::default()),
            Timer::Timeout(handle) => (4, handle),
            Timer::Shrink => (5, Handle::default()),
        };
        let low = (kind << u32::BITS | u64::from(serial)) << Self::SLOT_BITS | u64::from(slot);
        Self(u128::from(due.0) << u64::BITS | u128::from(low))
    }

    #[inline(always)]
    fn due(self) -> Time {
        Time((self.0 >> u64::BITS) as u64)
    }

    #[inline(always)]
    fn timer(self) -> Timer {
        let (above, slot) = (self.0 as u64 >> Self::SLOT_BITS, self.0 as u32 % (1 << Self::SLOT_BITS));
        let handle = Handle { serial: above as u32, slot };
        match above >> u32::BITS {
            0 => Timer::AckDue(handle),
            1 => Timer::NextGrant(handle.serial as u16),
            2 => Timer::Pace(handle),
            3 => Timer::LonePackets,
            4 => Timer::Timeout(handle),
            _ => Timer::Shrink,
        }
    }
}

impl fmt::Debug for Entry {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        (self.due(), self.timer()).fmt(f)
    }
}

#[derive(Debug, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct Timers {
    /// Nothing is due before this.
    alarm: Time,
    /// The last time at which its NIC has ever said that it has work. Whether it was asked to be woken then depends on how its calls
    /// were split, and the last wake-up ends the run. So its alarm does go off then.
    latest: Time,
    /// Once it has had any.
    lists: Option<Box<Lists>>,
    /// What the last scan has found, the earliest last.
    sorted: Vec<Entry>,
}

#[derive(Debug, Serialize, Deserialize, Portable)]
#[repr(C)]
struct Lists {
    /// No note is due before the first; and all that were due before the second have been sorted.
    next_scan: Time,
    scanned_until: Time,
    /// By slot: of [`Timer::AckDue`], and of [`Timer::Timeout`].
    notes: [Vec<Note>; 2],
    others: BinaryHeap<Reverse<Entry>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
#[repr(C, packed(4))]
struct Note {
    due: Time,
    serial: u32,
}

impl Note {
    const NONE: Self = Self { due: Time::MAX, serial: 0 };
}

impl Default for Timers {
    fn default() -> Self {
        Self { alarm: Time::MAX, latest: Time::ZERO, lists: None, sorted: Vec::new() }
    }
}

impl Default for Lists {
    fn default() -> Self {
        let (notes, others) = Default::default();
        Self { next_scan: Time::MAX, scanned_until: Time::ZERO, notes, others }
    }
}

impl Timers {
    /// When to [take](Self::take) the next, or [`Time::MAX`].
    #[inline(always)]
    pub fn alarm(&self) -> Time {
        self.alarm
    }

    /// A connection may have only one timeout, and one timer for its acknowledgement.
    #[inline]
    pub fn set(&mut self, due: Time, timer: Timer) {
        if due < self.alarm {
            (self.alarm, self.latest) = (due, self.latest.max(due));
        }
        let lists = self.lists.get_or_insert_default();
        match timer {
            Timer::AckDue(handle) if due >= lists.scanned_until => lists.note(0, handle, due),
            Timer::Timeout(handle) if due >= lists.scanned_until => lists.note(1, handle, due),
            _ => lists.others.push(Reverse(Entry::new(due, timer))),
        }
    }

    /// Has its alarm go off at a `time` or later, though nothing may be due then.
    #[inline]
    pub fn last_until(&mut self, time: Time) {
        self.latest = self.latest.max(time);
        if self.alarm == Time::MAX {
            self.alarm = time;
        }
    }

    /// At its alarm, which is `now`: a timer that is due, if any is. It may drop those that are no longer `wanted`.
    #[inline]
    pub fn take(&mut self, now: Time, wanted: impl Fn(Timer) -> bool) -> Option<Timer> {
        let lists = self.lists.get_or_insert_default();
        if lists.next_scan <= now {
            lists.scan(now, wanted, &mut self.sorted);
        }
        let first = lists.first(&self.sorted).filter(|first| first.due() <= now);
        if first.is_some() && self.sorted.pop_if(|last| Some(*last) == first).is_none() {
            lists.others.pop();
        }
        self.alarm = lists.first(&self.sorted).map_or(Time::MAX, Entry::due).min(lists.next_scan);
        if self.alarm == Time::MAX {
            (self.lists, self.sorted) = (None, Vec::new());
        }
        if self.alarm < Time::MAX {
            self.latest = self.latest.max(self.alarm);
        } else if self.latest > now {
            self.alarm = self.latest;
        }
        first.map(Entry::timer)
    }

    /// Those that will probably go off next, up to a time.
    #[inline(always)]
    pub fn upcoming(&self, through: Time) -> impl Iterator<Item = Timer> {
        self.sorted.iter().rev().take_while(move |it| it.due() <= through).map(|it| it.timer())
    }

    /// Prefetches its lists, and the next few to go off.
    #[inline(always)]
    pub fn prefetch(&self) {
        self.lists.as_ref().inspect(|lists| warpsim_model::prefetch_one(&***lists));
        if let Some(last) = self.sorted.last() {
            (0..3).for_each(|line| prefetch_at(std::ptr::from_ref(last).wrapping_byte_sub(64 * line)));
        }
    }

    /// Prefetches the note of the first slot's timeout, once it has been [prefetched](Self::prefetch) itself.
    #[inline(always)]
    pub fn prefetch_first_note(&self) {
        self.lists.as_ref().and_then(|lists| lists.notes[1].first()).inspect(|&note| prefetch_at(note));
    }
}

impl Lists {
    #[inline]
    fn note(&mut self, list: usize, Handle { serial, slot }: Handle, due: Time) {
        let notes = &mut self.notes[list];
        if notes.len() <= slot as usize {
            notes.resize(slot as usize + 1, Note::NONE);
        }
        notes[slot as usize] = Note { due, serial };
        self.next_scan = self.next_scan.min(due);
    }

    #[inline(always)]
    fn first(&self, sorted: &[Entry]) -> Option<Entry> {
        match (sorted.last(), self.others.peek()) {
            (Some(&one), Some(&Reverse(other))) => Some(one.min(other)),
            (one, other) => one.copied().or(other.map(|&Reverse(other)| other)),
        }
    }

    #[inline(never)]
    fn scan(&mut self, now: Time, wanted: impl Fn(Timer) -> bool, sorted: &mut Vec<Entry>) {
        let reach =
            LEAST_REACH.max(REACH_PER_NOTE * self.notes.iter().map(|it| it.len() as u64).sum::<u64>());
        let (until, mut next_scan) = (now.saturating_add(reach), Time::MAX);
        for (list, notes) in self.notes.iter_mut().enumerate() {
            for (slot, note) in (0..).zip(notes.iter_mut()) {
                if { note.due } >= until {
                    next_scan = next_scan.min(note.due);
                    continue;
                }
                let Note { due, serial } = std::mem::replace(note, Note::NONE);
                let timer = if list == 0 { Timer::AckDue } else { Timer::Timeout }(Handle { serial, slot });
                sorted.extend(wanted(timer).then(|| Entry::new(due, timer)));
            }
            while notes.pop_if(|note| { note.due } == Time::MAX).is_some() {}
            release_spare(notes);
        }
        (self.scanned_until, self.next_scan) = (until, next_scan);
        sorted.sort_unstable_by(|one, other| other.cmp(one));
        release_spare(sorted);
    }
}

fn release_spare<T>(list: &mut Vec<T>) {
    if list.capacity() > SMALL.max(16 * list.len()) {
        list.shrink_to(SMALL.max(4 * list.len()));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use warpsim_model::Random;

    use super::*;

    #[test]
    fn an_alarm_that_was_once_the_first_goes_off_though_its_timer_is_dropped() {
        let (mut timers, handle, [early, late]) =
            (Timers::default(), Handle::default(), [1000, 2000].map(Time::from_ns));
        timers.set(late, Timer::Timeout(handle));
        timers.set(early, Timer::AckDue(handle));
        assert_eq!(timers.take(early, |timer| timer == Timer::AckDue(handle)), Some(Timer::AckDue(handle)));
        assert_eq!((timers.alarm(), timers.take(late, |_| true), timers.alarm()), (late, None, Time::MAX));
    }

    #[test]
    fn timers_go_off_in_their_order_and_on_time_however_far_ahead_they_are_set() {
        let (mut random, mut timers, mut expected) = (Random::new(1, 0), Timers::default(), BTreeSet::new());
        let mut set = |timer, now: Time, timers: &mut Timers, expected: &mut BTreeSet<_>| {
            let range = 1 << random.below(12);
            let due = now + Time::from_ns(100 * random.below(range));
            timers.set(due, timer);
            expected.insert((due, timer));
        };
        for handle in (0..700).map(|slot| Handle { serial: slot + 5, slot }) {
            for timer in [Timer::AckDue(handle), Timer::Pace(handle), Timer::Timeout(handle)] {
                set(timer, Time::ZERO, &mut timers, &mut expected);
            }
        }
        let mut taken = 0;
        while let Some(now) = Some(timers.alarm()).filter(|&time| time < Time::MAX) {
            let Some(timer) = timers.take(now, |_| true) else { continue };
            assert_eq!(expected.pop_first(), Some((now, timer)));
            taken += 1;
            if taken < 20_000 {
                set(timer, now, &mut timers, &mut expected);
            }
        }
        assert!(expected.is_empty() && timers.lists.is_none());
    }
}
