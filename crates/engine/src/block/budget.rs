//! What a worker's guesses may cost, in memory and in time. `journal/budget-of-speculation.md` has the reasons.
//!
//! A wrong guess can make a handler allocate or compute without bound, so counting events is not enough. The runtime lends a
//! [`Meter`], which is read after each guessed call of the model's, with a history or in a long window.
//!
//! - **Memory** that such a call takes is charged to its block's quota.
//! - **Time** is weighed a [`SLICE`] at a time. Guesses *overrun* if they took far longer than the run's own events do. The
//!   worker then guesses no more in this round, and the whole run *rests* from guessing for [`REST`] times as long.

use std::time::Duration;

use crate::panics::give_up;

const SLICE: Duration = Duration::from_millis(50);
const REST: u32 = 16;
/// A guess may take so many times as long as the run takes for each event that stands, and so many nanoseconds in any case.
const LENIENCY: u64 = 16;
const LEAST_ALLOWED: u64 = 10_000;

/// How a worker measures what it spends. Only differences between readings count, and both must be quick to read.
#[derive(Clone, Copy)]
pub struct Meter {
    /// The bytes that its thread has allocated, less those that it has freed.
    pub bytes: fn() -> i64,
    /// The nanoseconds for which its thread has run. It may move in steps of a few milliseconds.
    pub time: fn() -> u64,
}

impl Default for Meter {
    /// One by which nothing costs anything.
    fn default() -> Self {
        Self { bytes: || 0, time: || 0 }
    }
}

#[derive(Default)]
pub(crate) struct Budget {
    pub meter: Meter,
    /// The meter's time when the stretch began and at its last reading, and how many nanoseconds each guess may take.
    began: u64,
    read_at: u64,
    allowed: u64,
    /// The nanoseconds and the events of the slice so far.
    time: u64,
    events: u64,
    /// How long the run is to rest for what this worker has done since it last reported.
    pub rest: Duration,
    /// While it runs a long window: the meter's bytes at which that is given up.
    ceiling: Option<i64>,
}

impl Budget {
    /// Begins a stretch of guesses, in a run whose events take `event_time` nanoseconds each.
    pub fn begin(&mut self, event_time: u64) {
        self.read_at = (self.meter.time)();
        self.began = self.read_at;
        self.allowed = event_time.saturating_mul(LENIENCY).max(LEAST_ALLOWED);
    }

    #[inline(always)]
    pub fn bytes(&self) -> i64 {
        (self.meter.bytes)()
    }

    #[inline(always)]
    pub fn has_overrun(&self) -> bool {
        !self.rest.is_zero()
    }

    /// Follows guesses that stood for so many `events`.
    #[inline(always)]
    pub fn spend(&mut self, events: usize) {
        self.events += events as u64;
        let now = (self.meter.time)();
        if now != self.read_at {
            self.note_time(now);
        }
    }

    #[inline(never)]
    fn note_time(&mut self, now: u64) {
        const NANOSECONDS: u64 = SLICE.as_nanos() as u64;
        self.time += now.saturating_sub(std::mem::replace(&mut self.read_at, now));
        if self.time >= NANOSECONDS {
            let (time, events) = (std::mem::take(&mut self.time), std::mem::take(&mut self.events));
            // Many quick guesses do not pay for one that is very slow.
            if time > events.saturating_mul(self.allowed).min(self.allowed.saturating_add(2 * NANOSECONDS)) {
                self.rest += REST * Duration::from_nanos(time);
            }
        }
    }

    /// Has what follows be part of a long window that may take so much more `room`, or else of none.
    pub fn set_window(&mut self, room: Option<i64>) {
        self.ceiling = room.map(|room| self.bytes().saturating_add(room));
    }

    #[inline(always)]
    pub fn is_in_window(&self) -> bool {
        self.ceiling.is_some()
    }

    /// As [`Self::spend`], if a long window is running. It [gives that up](give_up) once the budget is spent.
    #[inline(never)]
    pub fn spend_in_window(&mut self, events: usize) {
        let Some(ceiling) = self.ceiling else { return };
        self.spend(events);
        if self.has_overrun() {
            give_up();
        } else if self.bytes() > ceiling {
            // The next window may well meet the same storm.
            self.rest += REST * Duration::from_nanos(self.read_at.saturating_sub(self.began));
            give_up();
        }
    }
}
