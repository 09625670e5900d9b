//! A NIC's timers. They are its own affair, and no events.
//!
//! Most connections end long before their timeout. So a distant timer first waits in a plain queue, and goes into the
//! heap only if it is still wanted at the end of that.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time, prefetch_at};

use super::pacer::ConnectionId;
use super::table::Handle;
use crate::containers::capacity::ReleaseSpare;

/// For how long a timeout waits in the queue. It is less than any default timeout, and more than most round trips.
const PROBATION: Time = Time::from_ns(14_000);
/// The heap may always keep room for so many.
const SMALL: usize = 16;

/// Those that are due at one time go off in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Portable)]
pub enum Timer {
    /// What a receiver has not acknowledged on a connection may have waited long enough.
    AckDue(Handle),
    /// A receiver stops granting to a connection that has closed.
    EndOfGrants(ConnectionId),
    /// One of a receiver's pacers may give its next grant.
    NextGrant(u16),
    /// A connection's congestion control lets its next packet go.
    Pace(Handle),
    /// A connection's oldest unanswered packet may be overdue.
    Timeout(Handle),
}

#[derive(Debug, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct Timers {
    /// Nothing is due before this.
    alarm: Time,
    heap: BinaryHeap<Reverse<(Time, Timer)>>,
    queue: VecDeque<Waiting>,
}

/// A [`Timer::Timeout`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
struct Waiting {
    until: Time,
    due: Time,
    connection: Handle,
}

impl Default for Timers {
    fn default() -> Self {
        Self { alarm: Time::MAX, heap: BinaryHeap::new(), queue: VecDeque::new() }
    }
}

impl Timers {
    /// When to [take](Self::take) the next, or [`Time::MAX`].
    #[inline(always)]
    pub fn alarm(&self) -> Time {
        self.alarm
    }

    #[inline(never)]
    pub fn set(&mut self, due: Time, timer: Timer) {
        self.heap.push(Reverse((due, timer)));
        self.alarm = self.alarm.min(due);
    }

    /// Sets a connection's timeout `now`.
    #[inline(never)]
    pub fn set_timeout(&mut self, due: Time, connection: Handle, now: Time) {
        let until = now.saturating_add(PROBATION);
        if due < until {
            return self.set(due, Timer::Timeout(connection));
        }
        self.queue.push_back(Waiting { until, due, connection });
        self.alarm = self.alarm.min(until);
    }

    /// At its alarm, which is `now`: a timer that is due, if any is. It forgets the timeouts of connections that `have_ended`.
    #[inline]
    pub fn take(&mut self, now: Time, has_ended: impl Fn(Handle) -> bool) -> Option<Timer> {
        if self.queue.front().is_some_and(|first| first.until <= now) {
            while let Some(Waiting { due, connection, .. }) =
                self.queue.pop_front_if(|it| it.until <= now || has_ended(it.connection))
            {
                if !has_ended(connection) {
                    self.heap.push(Reverse((due, Timer::Timeout(connection))));
                }
            }
            self.queue.release_spare();
        }
        let first = self.next_in_heap().le(&now).then(|| self.heap.pop()).flatten();
        if self.heap.capacity() > SMALL.max(8 * self.heap.len()) {
            self.heap.shrink_to(SMALL.max(2 * self.heap.len()));
        }
        self.alarm = self.queue.front().map_or(Time::MAX, |first| first.until).min(self.next_in_heap());
        first.map(|Reverse((_, timer))| timer)
    }

    #[inline(always)]
    fn next_in_heap(&self) -> Time {
        self.heap.peek().map_or(Time::MAX, |Reverse((due, _))| *due)
    }

    /// Prefetches where the next is, and where a timeout would go.
    #[inline(always)]
    pub fn prefetch(&self) {
        self.heap.peek().inspect(|&first| prefetch_at(first));
        self.queue.back().inspect(|&last| prefetch_at(std::ptr::from_ref(last).wrapping_add(2)));
    }

    /// The one that will probably go off next.
    #[inline(always)]
    pub fn next(&self) -> Option<Timer> {
        self.heap.peek().map(|Reverse((_, timer))| *timer)
    }
}
