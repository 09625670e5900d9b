//! What the whole run did in some rounds of GVT, as the [window](super) measures it.

use std::time::Duration;

use warpsim_model::Time;

use crate::gvt::Report;

/// Speculation can't pay if each worker has so many events in a round, and waits for less than this share of its time.
const AMPLE: f64 = 128.0;
const LITTLE_WAITING: f64 = 0.7;
/// Nor can it with so many, however long they wait. They then wait for a slower host, which speculation slows further.
const PLENTY: f64 = 2048.0;
/// The first guess at a width is no more than so many strides of GVT.
const WIDEST_GUESS: f64 = 16.0;
/// Events undone for each that is committed.
const LITTLE_UNDONE: f64 = 0.02;
const MUCH_UNDONE: f64 = 0.125;

/// The run's counts after some round.
#[derive(Clone, Copy, Default)]
pub(super) struct Reading {
    pub rounds: u64,
    pub gvt: Time,
    pub elapsed: Duration,
    waited: Duration,
    workers: u32,
    committed: u64,
    rolled_back: u64,
}

/// The difference between two readings.
#[derive(Clone, Copy)]
pub(super) struct Period {
    pub rounds: u64,
    pub time: Duration,
    /// In picoseconds of virtual time.
    advance: f64,
    /// By all workers together.
    waited: Duration,
    workers: f64,
    committed: f64,
    rolled_back: f64,
}

impl Reading {
    #[inline]
    pub fn of(run: &Report, rounds: u64) -> Self {
        let Report { committed, rolled_back, pace, .. } = *run;
        let [elapsed, waited] = [pace.elapsed, pace.waited].map(Duration::from_nanos);
        Self { rounds, gvt: run.gvt().time(), elapsed, waited, workers: pace.workers, committed, rolled_back }
    }
}

impl Period {
    /// No quantity that is divided by is zero.
    #[inline]
    pub fn between(start: &Reading, end: &Reading) -> Self {
        Self {
            rounds: (end.rounds - start.rounds).max(1),
            time: end.elapsed.saturating_sub(start.elapsed).max(Duration::from_nanos(1)),
            advance: end.gvt.saturating_sub(start.gvt).0.max(1) as f64,
            waited: end.waited.saturating_sub(start.waited),
            workers: end.workers.max(1).into(),
            committed: end.committed.saturating_sub(start.committed).max(1) as f64,
            rolled_back: end.rolled_back.saturating_sub(start.rolled_back) as f64,
        }
    }

    /// How many times as fast as `other` it surely was. Denser traffic alone commits more events in a second, and
    /// thinner traffic alone covers more virtual time, so it must have done both.
    pub fn speedup_over(&self, other: &Self) -> f64 {
        let progress = (self.committed / other.committed).min(self.advance / other.advance);
        progress * other.time.div_duration_f64(self.time)
    }

    /// Committed events in a picosecond of virtual time.
    pub fn density(&self) -> f64 {
        self.committed / self.advance
    }

    /// How far GVT moved in a round.
    pub fn stride(&self) -> f64 {
        self.advance / self.rounds as f64
    }

    /// Events undone for each that was committed.
    pub fn share_undone(&self) -> f64 {
        self.rolled_back / self.committed
    }

    /// How much sooner it would surely have been over at the speed of `other`.
    pub fn time_lost_against(&self, other: &Self) -> Duration {
        self.time.mul_f64((1.0 - other.speedup_over(self).recip()).max(0.0))
    }

    /// For a period without speculation: whether its rounds were short, or its workers had time to spare.
    pub fn is_worth_speculating(&self) -> bool {
        let events_in_a_round = self.events_per_worker() / self.rounds as f64;
        let has_waited = self.waited.div_duration_f64(self.time) > LITTLE_WAITING * self.workers;
        events_in_a_round < if has_waited { PLENTY } else { AMPLE }
    }

    /// For a period without speculation: a first guess at a width, which holds ample work if that is not far to go.
    pub fn first_width(&self) -> f64 {
        self.stride() * (AMPLE * self.rounds as f64 / self.events_per_worker()).clamp(1.0, WIDEST_GUESS)
    }

    pub fn events_per_worker(&self) -> f64 {
        self.committed / self.workers
    }

    /// Whether a window of this `width` was wider than GVT could follow, or had much undone.
    pub fn was_too_wide(&self, width: u64) -> bool {
        self.share_undone() > MUCH_UNDONE || width as f64 > 1.5 * self.stride()
    }

    /// Whether GVT kept up with a window of this `width`, and next to nothing was undone.
    pub fn was_calm(&self, width: u64) -> bool {
        self.share_undone() < LITTLE_UNDONE && !self.was_too_wide(width)
    }

    pub fn was_stormy(&self) -> bool {
        self.share_undone() > 2.0 * MUCH_UNDONE
    }
}
