//! Storm control: how far a worker may run past what is safe.
//!
//! Speculation buys longer rounds and nothing else. So the window widens while rounds are short, and
//! narrows when the worker wastes more time than it would have spent waiting, or when the run as a whole
//! undoes too much. The window is measured from the safe horizon, which follows GVT, and GVT leaps over
//! idle virtual time.

use std::time::Duration;

use warpsim_model::{Key, Time};

use super::{Optimism, Tuning};
use crate::gvt::{Report, horizon};

/// Work, waste and idle are all counted in quick events, which take about this long.
const QUICK_EVENT: Duration = Duration::from_nanos(100);
/// The work of an event that is run, taken back and cancelled.
const UNDOING: u64 = 4;

/// While rounds are quick, windows halve, narrow or widen warily if more than one in so many of the whole
/// run's events is undone.
const HALVE_AT: u64 = 2;
const NARROW_AT: u64 = 8;
const WARY_AT: u64 = 32;

/// A window is never wider than so many strides of GVT, since the rest could only be far ahead of whoever
/// holds GVT back.
const WIDEST: u64 = 6;
/// Room for a window to open when there is no lookahead, and so no stride.
const LEAST_WIDTH: u64 = 16;

pub(super) struct Window {
    optimism: Optimism,
    tuning: Tuning,
    lookahead: Time,
    width: u64,
    /// Events run in this round, safe or not, and the time spent waiting.
    events: usize,
    waited: Duration,
    workers: u64,
    /// What the workers have done since the width was last adapted.
    since: Feedback,
    /// How far GVT has lately moved in a round, and how long the worker has waited in one.
    stride: u64,
    idle: u64,
    /// Recent speculative events, and recent work on saving and undoing. Both fade by the round.
    done: u64,
    wasted: u64,
    /// The events that the whole run has processed, and undone.
    processed: Trend,
    rolled_back: Trend,
}

/// What workers have done, as far as the window needs to know. Amounts of work are in events.
#[derive(Clone, Copy, Default)]
pub(crate) struct Feedback {
    /// Events run, those of them that were speculative, and events undone.
    pub events: u64,
    pub speculated: u64,
    pub undone: u64,
    /// Work on saving and restoring state.
    pub overhead: u64,
    /// Speculative events that are yet to be committed or undone.
    pub uncommitted: u64,
    pub waited: Duration,
    /// Some block had events left, and none of them inside the window.
    pub was_too_narrow: bool,
    pub is_short_of_memory: bool,
}

impl Feedback {
    pub fn merge(&mut self, other: &Self) {
        self.events += other.events;
        self.speculated += other.speculated;
        self.undone += other.undone;
        self.overhead += other.overhead;
        self.uncommitted += other.uncommitted;
        self.waited += other.waited;
        self.was_too_narrow |= other.was_too_narrow;
        self.is_short_of_memory |= other.is_short_of_memory;
    }
}

/// A count, and how much it has lately grown.
#[derive(Default)]
struct Trend {
    total: u64,
    recent: u64,
}

impl Trend {
    fn note(&mut self, total: u64) {
        self.recent = (self.recent / 2).saturating_add(total.saturating_sub(self.total));
        self.total = total;
    }
}

impl Window {
    pub fn new(optimism: Optimism, tuning: Tuning, lookahead: Time, workers: usize) -> Self {
        Self {
            optimism,
            tuning,
            lookahead,
            width: 0,
            events: 0,
            waited: Duration::ZERO,
            workers: workers as u64,
            since: Feedback::default(),
            stride: 0,
            idle: 0,
            done: 0,
            wasted: 0,
            processed: Trend::default(),
            rolled_back: Trend::default(),
        }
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

    /// Takes what the workers did in one of the host's rounds.
    pub fn note_round(&mut self, round: &Feedback) {
        self.since.merge(round);
        self.since.uncommitted = round.uncommitted;
    }

    /// Adapts the width, now that GVT has got `further`.
    pub fn adapt(&mut self, run: &Report, further: Time) {
        let since = std::mem::take(&mut self.since);
        let (speculative, short_of_memory) =
            ((since.uncommitted / self.workers) as usize, since.is_short_of_memory);
        (self.events, self.waited) =
            ((since.events / self.workers) as usize, since.waited / self.workers as u32);
        self.done += since.speculated.div_ceil(self.workers);
        self.wasted += (since.overhead + UNDOING * since.undone).div_ceil(self.workers);
        self.update_averages(run, further);
        let tolerable = 2 * self.idle + self.done;
        if short_of_memory || self.wasted > 3 * tolerable || self.is_worse_than(HALVE_AT) {
            self.width /= 2;
        } else if self.wasted > tolerable
            || self.is_worse_than(NARROW_AT)
            || self.is_ample(further, speculative)
        {
            self.width -= self.width.div_ceil(8);
        } else if since.was_too_narrow {
            // All workers widen by the same step and narrow by the same factor, so their windows converge.
            let is_calm = 4 * self.wasted <= tolerable && !self.is_worse_than(WARY_AT);
            let step = self.stride / if is_calm { 2 } else { 8 };
            self.width = self
                .width
                .saturating_add(step + 1)
                .min(self.stride.saturating_mul(WIDEST).saturating_add(LEAST_WIDTH));
        }
        // A great waste, such as saving an LP with a long backlog, is paid off before the next.
        self.wasted -= self.wasted.div_ceil(2).min(tolerable + 1);
        self.done /= 2;
    }

    fn update_averages(&mut self, run: &Report, further: Time) {
        self.processed.note(run.processed);
        self.rolled_back.note(run.rolled_back);
        // A leap over idle virtual time says nothing about the rounds to come.
        let reach = self.width.saturating_add(self.lookahead.0).max(LEAST_WIDTH);
        blend(&mut self.stride, further.0.min(reach.saturating_mul(2)));
        blend(&mut self.idle, self.tuning.most_idle.min(self.waited.div_duration_f64(QUICK_EVENT) as u64));
    }

    fn are_rounds_quick(&self) -> bool {
        self.idle <= self.tuning.ample as u64
    }

    /// Whether the run undoes more than one event in so many, and has no time for that. A worker can't go
    /// by its own rollbacks alone: one that is far ahead causes them in those that are behind.
    fn is_worse_than(&self, one_in: u64) -> bool {
        self.are_rounds_quick() && self.rolled_back.recent > self.processed.recent / one_in
    }

    /// Whether rounds are long enough, or lookahead alone would make them so. Even speculation that is
    /// never undone costs more than safe work.
    fn is_ample(&self, further: Time, speculative: usize) -> bool {
        let safe_share = self.lookahead.0 as f64 / further.max(self.lookahead).0.max(1) as f64;
        let safe_alone = (self.events as f64 * safe_share) as usize;
        speculative.max(8 * safe_alone) > self.tuning.ample.max(self.idle as usize)
    }
}

/// Moves an average a quarter of the way to the latest value.
fn blend(average: &mut u64, latest: u64) {
    *average = *average - average.div_ceil(4) + latest.div_ceil(4);
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOOKAHEAD: Time = Time(1000);

    /// The width after a hundred rounds like this one, in each of which the run processes 1000 events.
    fn width_after(undone: u64, round: Feedback) -> u64 {
        let mut window = Window::new(Optimism::Auto, Tuning::default(), LOOKAHEAD, 1);
        for rounds in 1..=100 {
            window.note_round(&Feedback { was_too_narrow: true, ..round });
            let run = Report { processed: 1000 * rounds, rolled_back: undone * rounds, ..Report::EMPTY };
            window.adapt(&run, LOOKAHEAD);
        }
        window.width
    }

    fn safe(events: u64) -> Feedback {
        Feedback { events, ..Feedback::default() }
    }

    #[test]
    fn it_opens_when_safe_work_is_scarce_but_only_by_a_few_strides() {
        let width = width_after(0, safe(10));
        assert!((LOOKAHEAD.0..10 * LOOKAHEAD.0).contains(&width), "{width}");
        assert_eq!(width_after(0, safe(1000)), 0);
    }

    #[test]
    fn it_stays_shut_while_other_hosts_undo_much() {
        assert_eq!(width_after(200, safe(10)), 0);
    }

    #[test]
    fn time_that_would_go_on_waiting_may_be_wasted() {
        let round = |waited| Feedback { overhead: 1000, waited, ..safe(1000) };
        assert_eq!(width_after(200, round(Duration::from_micros(10))), 0);
        assert!(width_after(200, round(Duration::from_millis(1))) > LOOKAHEAD.0);
    }
}
