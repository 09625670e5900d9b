//! Storm control: how far past the safe horizon events may run.
//!
//! Speculation buys fewer rounds, and pays with snapshots and rollbacks. Which is dearer depends on the model, the
//! traffic and the machines, so the window finds out by *trials*. It runs for a few rounds with another width, and keeps
//! that if the run committed events faster. A trial that loses is put off for so long that trials take little of the time.
//!
//! It goes by the reports of the whole run alone. All hosts see the same ones, and so choose the same widths.

mod period;
#[cfg(test)]
mod tests;

use std::time::Duration;

use period::{Period, Reading};
use warpsim_model::{Key, Time};

use super::{Optimism, Tuning};
use crate::gvt::{Report, horizon};

/// A trial wins if it is faster by this factor.
const MARGIN: f64 = 1.03;
/// A period has so many rounds at least. A trial ends after fewer if it is already [`CLEAR`] times as fast or as slow.
const ROUNDS: u64 = 8;
const FEWEST_ROUNDS: u64 = 3;
const CLEAR: f64 = 1.7;
/// A trial that loses is put off for a few periods, and for so many times the time that it lost, by its defeats in a row.
/// The first may have been bad luck. A wider window begins at the second, since it can lose much more.
const BACKOFF: [u32; 3] = [8, 32, 128];
const PERIODS_OFF: u32 = 4;
/// The workload has changed when the events in a stretch of virtual time have grown or shrunk by this factor. Trials
/// that lost before are then put off for only a part of their time.
const CHANGE: f64 = 3.0;
const SOONER: u32 = 16;
/// A shut window is opened only after so many of the shortest periods in which that looked worthwhile. A run's first
/// rounds are thin however dense the rest are.
const PATIENCE: u32 = 8;

/// A window is not widened beyond so many strides of GVT, since the rest is only far ahead of whoever holds GVT back.
const WIDEST: f64 = 3.0;
/// The factors by which a trial changes the width: the smallest after repeated defeats, and the largest in a calm or a storm.
const STEPS: [f64; 3] = [1.4, 2.0, 3.0];
/// A width that is the widest yet needs new memory, which is slow to touch for the first time. So it is not rejected
/// until each worker has run so many events with it, unless it causes a storm.
const WARM_UP: f64 = 8192.0;

pub(super) struct Window {
    optimism: Optimism,
    shortest_period: Duration,
    /// The width that is in force, and the best that is known.
    width: u64,
    chosen: u64,
    /// When the width last changed or a period ended, and when measuring began, if it has.
    changed: Reading,
    measured_from: Option<Reading>,
    /// Measuring waits until GVT has passed this, so that no width is credited with the speculation of the one before.
    old_limit: Time,
    /// The last period with the chosen width.
    reference: Option<Period>,
    trial: Option<Trial>,
    /// The last defeat of each kind of trial.
    defeats: [Option<Defeat>; 3],
    /// The factor by which defeats have corrected the first guess at a width.
    correction: f64,
    /// For how long speculation has looked worthwhile, while the window was shut.
    promise: Duration,
    /// The widest window yet, and the events that each worker has yet to run to warm up for it.
    widest: u64,
    warm_up: f64,
    now: Reading,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Trial {
    /// It opens the window, if that is shut.
    Wider,
    Narrower,
    Shut,
}

#[derive(Clone, Copy)]
struct Defeat {
    at: Duration,
    backoff: Duration,
    /// Its place in [`BACKOFF`].
    level: usize,
    density: f64,
}

impl Window {
    pub fn new(optimism: Optimism, tuning: &Tuning) -> Self {
        Self {
            optimism,
            shortest_period: tuning.shortest_period,
            width: 0,
            chosen: 0,
            changed: Reading::default(),
            measured_from: None,
            old_limit: Time::ZERO,
            reference: None,
            trial: None,
            defeats: [None; 3],
            correction: 1.0,
            promise: Duration::ZERO,
            widest: 0,
            warm_up: 0.0,
            now: Reading::default(),
        }
    }

    /// Whether it needs the reports' [pace](crate::gvt::Pace).
    pub fn is_adaptive(&self) -> bool {
        self.optimism == Optimism::Auto
    }

    /// No event at or after this key may run, even if it is safe.
    pub fn ceiling(&self, gvt: Key) -> Key {
        match self.optimism {
            Optimism::Within(span) => horizon(gvt, span),
            _ => Key::MAX,
        }
    }

    /// No event at or after this key may run on speculation.
    pub fn limit(&self, gvt: Key, safe: Key) -> Key {
        match self.optimism {
            Optimism::Auto => safe.max(Key::at(safe.time().saturating_add(Time(self.width)))),
            Optimism::Unbounded | Optimism::Within(_) => self.ceiling(gvt),
            Optimism::None => Key::ZERO,
        }
    }

    /// Takes the report of a round of GVT. One that is not `is_routine`, such as a checkpoint's, says nothing of the width.
    #[inline]
    pub fn adapt(&mut self, run: &Report, is_routine: bool) {
        self.now = Reading::of(run, self.now.rounds + 1);
        match self.measured_from {
            _ if !is_routine => self.set_width(self.width),
            None => self.settle(),
            Some(start) if self.now.rounds < start.rounds + FEWEST_ROUNDS => {}
            Some(start) if self.now.elapsed < start.elapsed + self.shortest_period / 4 => {}
            Some(start) => self.review(Period::between(&start, &self.now)),
        }
    }

    fn set_width(&mut self, width: u64) {
        if width > self.widest {
            (self.widest, self.warm_up) = (width, WARM_UP);
        }
        self.old_limit = self.now.gvt.saturating_add(Time(if width < self.width { self.width } else { 0 }));
        (self.width, self.changed, self.measured_from) = (width, self.now, None);
    }

    /// Begins to measure, once the last change of width has taken effect.
    fn settle(&mut self) {
        let since = Period::between(&self.changed, &self.now);
        if since.rounds < 2 {
            return;
        }
        let overdue = self.reference.filter(|reference| since.time > 2 * reference.time);
        match self.trial.zip(overdue) {
            Some((trial @ (Trial::Narrower | Trial::Shut), reference))
                if reference.speedup_over(&since) > CLEAR =>
            {
                self.reject(trial, &since, &reference);
            }
            _ if overdue.is_some() || self.now.gvt >= self.old_limit => self.measured_from = Some(self.now),
            _ => {}
        }
    }

    fn review(&mut self, period: Period) {
        let is_complete = period.rounds >= ROUNDS && period.time >= self.shortest_period;
        let Some((trial, reference)) = self.trial.zip(self.reference) else {
            if self.is_sudden_storm(&period) {
                (self.reference, self.defeats) = (Some(period), [None; 3]);
                self.begin(Trial::Shut, &period);
            } else if is_complete || self.reference.is_none() {
                self.end_period(period);
            }
            return;
        };
        let (gain, loss) = (period.speedup_over(&reference), reference.speedup_over(&period));
        if !is_complete && gain.max(loss) <= CLEAR {
            return;
        }
        let wins = match trial {
            // Speculation has to prove its worth, so a shut window gets the benefit of any doubt.
            Trial::Shut => gain > loss,
            // So does a longer round that costs no rollbacks, though its gain may be too small to measure.
            Trial::Wider if self.chosen > 0 && period.was_calm(self.width) => loss < MARGIN,
            Trial::Wider | Trial::Narrower => gain > MARGIN,
        };
        let is_cold = trial == Trial::Wider && self.warm_up > 0.0 && !period.was_stormy();
        self.warm_up -= period.events_per_worker();
        if wins {
            self.accept(trial, period);
        } else if is_cold {
            (self.changed, self.measured_from) = (self.now, Some(self.now));
        } else {
            self.reject(trial, &period, &reference);
        }
    }

    /// Whether more is undone than committed, which was not nearly so before. Thin traffic has then turned dense.
    fn is_sudden_storm(&self, period: &Period) -> bool {
        let before = self.reference.map_or(0.0, |reference| reference.share_undone());
        self.chosen > 0 && period.share_undone() > (CHANGE * before).max(1.0)
    }

    /// Ends a period with the chosen width, and begins a trial if one is due.
    fn end_period(&mut self, period: Period) {
        // A period in which a worker lost its core would make any trial look good, so it takes two in a row to count.
        let last = self.reference.replace(period).filter(|last| last.speedup_over(&period) > CLEAR);
        self.measured_from = Some(self.now);
        let is_promising = self.chosen == 0 && period.is_worth_speculating();
        self.promise = if is_promising { self.promise.saturating_add(period.time) } else { self.promise / 4 };
        if last.is_none() {
            let order = match period.was_stormy() {
                true => [Trial::Narrower, Trial::Shut, Trial::Wider],
                false => [Trial::Wider, Trial::Shut, Trial::Narrower],
            };
            order.into_iter().any(|trial| self.is_due(trial, &period) && self.begin(trial, &period));
        }
    }

    fn is_due(&self, trial: Trial, period: &Period) -> bool {
        self.defeats[trial as usize].is_none_or(|Defeat { at, backoff, density, .. }| {
            let has_changed = !(1.0 / CHANGE..CHANGE).contains(&(period.density() / density));
            self.now.elapsed >= at.saturating_add(if has_changed { backoff / SOONER } else { backoff })
        })
    }

    /// Begins a trial, unless it makes no sense after such a `period`.
    fn begin(&mut self, trial: Trial, period: &Period) -> bool {
        let (chosen, was_calm) = (self.chosen as f64, period.was_calm(self.chosen));
        let is_near_best = self.defeats[trial as usize].is_some_and(|last| last.level + 1 == BACKOFF.len());
        let step = |is_far: bool| STEPS[if is_near_best { 0 } else { 1 + usize::from(is_far) }];
        let width = match trial {
            Trial::Wider if self.chosen == 0 => (period.is_worth_speculating()
                && self.promise >= self.shortest_period * PATIENCE)
                .then(|| (period.first_width() * self.correction).max(1.0)),
            Trial::Wider => (chosen < WIDEST * period.stride()).then_some(chosen * step(was_calm)),
            Trial::Narrower => (self.chosen > 1 && !was_calm).then_some(chosen / step(period.was_stormy())),
            Trial::Shut => (self.chosen > 0).then_some(0.0),
        };
        let Some(width) = width else { return false };
        self.trial = Some(trial);
        self.set_width(width as u64);
        true
    }

    /// Keeps the width of a trial, and goes on in the same direction.
    fn accept(&mut self, trial: Trial, period: Period) {
        let (was_shut, reference) = (self.chosen == 0, self.reference.replace(period));
        (self.trial, self.chosen, self.measured_from) = (None, self.width, Some(self.now));
        // The width that has just lost need not be tried again at once.
        let back = match trial {
            Trial::Wider if was_shut => Trial::Shut,
            Trial::Wider => Trial::Narrower,
            Trial::Narrower | Trial::Shut => Trial::Wider,
        };
        let lost = reference.map_or(Duration::ZERO, |reference| reference.time_lost_against(&period));
        self.defeats[back as usize] = Some(self.defeat(back, lost, &period));
        self.defeats[trial as usize] = None;
        self.begin(trial, &period);
    }

    fn reject(&mut self, trial: Trial, period: &Period, reference: &Period) {
        if self.chosen == 0 {
            let step = if period.was_too_wide(self.width) { 1.0 / 3.0 } else { 3.0 };
            self.correction = (self.correction * step).clamp(1.0 / 9.0, 9.0);
        }
        let whole = Period::between(&self.changed, &self.now);
        let lost = whole.time_lost_against(reference).max(period.time_lost_against(reference));
        self.defeats[trial as usize] = Some(self.defeat(trial, lost, reference));
        self.trial = None;
        self.set_width(self.chosen);
    }

    fn defeat(&self, trial: Trial, lost: Duration, winner: &Period) -> Defeat {
        let first = usize::from(trial == Trial::Wider);
        let level =
            self.defeats[trial as usize].map_or(first, |last| (last.level + 1).min(BACKOFF.len() - 1));
        let backoff =
            lost.saturating_mul(BACKOFF[level]).saturating_add(winner.time.saturating_mul(PERIODS_OFF));
        Defeat { at: self.now.elapsed, backoff, level, density: winner.density() }
    }
}
