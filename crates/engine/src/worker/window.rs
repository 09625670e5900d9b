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

/// Work, waste and leisure are all counted in quick events, which take about this long.
const QUICK_EVENT: Duration = Duration::from_nanos(100);
/// The work of an event that is run, taken back and cancelled.
const UNDOING: u64 = 4;

/// While rounds are quick, windows halve, narrow or widen warily if more than one in so many of the whole
/// run's events is undone.
const STORMY: u64 = 2;
const ROUGH: u64 = 8;
const CHOPPY: u64 = 32;

/// Saving a state is allowed to take this much work, in events. Larger states are saved on credit: the
/// worker speculates no more until it has run [`REPAYMENT`] events for each one of the excess. So saving takes
/// a bounded share of the time however long a queue grows. Waiting does not repay, since workers wait for
/// each other's saving.
const FREE_SAVING: usize = 32;
const REPAYMENT: usize = 8;

/// A window is never wider than so many strides of GVT, since the rest could only be far ahead of whoever
/// holds GVT back.
const WIDEST: u64 = 6;
/// Room for a window to open when there is no lookahead, and so no stride.
const CHINK: u64 = 16;

pub(super) struct Window {
    optimism: Optimism,
    tuning: Tuning,
    lookahead: Time,
    width: u64,
    /// Events run in this round, safe or not, and the time spent waiting.
    events: usize,
    waited: Duration,
    /// The worker ran out of events inside the window in this round.
    was_too_narrow: bool,
    /// How far GVT has lately moved in a round, and how long the worker has waited in one.
    stride: u64,
    leisure: u64,
    /// Recent speculative events, and recent work on saving and undoing. Both fade by the round.
    done: u64,
    wasted: u64,
    /// The events that must be run before any more is saved.
    saving_debt: usize,
    /// The events that the whole run has processed, and undone.
    processed: Trend,
    rolled_back: Trend,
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
    pub fn new(optimism: Optimism, tuning: Tuning, lookahead: Time) -> Self {
        Self {
            optimism,
            tuning,
            lookahead,
            width: 0,
            events: 0,
            waited: Duration::ZERO,
            was_too_narrow: false,
            stride: 0,
            leisure: 0,
            done: 0,
            wasted: 0,
            saving_debt: 0,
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
            Optimism::Auto if self.saving_debt > 0 => Key::ZERO,
            Optimism::Auto => safe.max(Key::at(safe.time().saturating_add(Time(self.width)))),
            Optimism::Unbounded | Optimism::Within(_) => self.ceiling(gvt),
            Optimism::None => Key::ZERO,
        }
    }

    /// How much of a full `stretch` of speculation to do before the round has its turn. Until speculation
    /// makes GVT's stride longer, it must not make rounds slower.
    pub fn ration(&self, stretch: usize) -> usize {
        let pays = self.optimism != Optimism::Auto || self.stride / 2 >= self.lookahead.0;
        if pays || !self.are_rounds_quick() { stretch } else { stretch.div_ceil(16) }
    }

    #[inline]
    pub fn note_safe(&mut self, events: usize) {
        self.events += events;
        self.saving_debt = self.saving_debt.saturating_sub(events);
    }

    #[inline]
    pub fn note_speculative(&mut self) {
        self.events += 1;
        self.done += 1;
    }

    #[inline]
    pub fn note_waste(&mut self, events: usize) {
        self.wasted += events as u64;
    }

    /// Notes the work of saving one state, in events.
    #[inline]
    pub fn note_saving(&mut self, work: usize) {
        self.saving_debt += REPAYMENT * work.saturating_sub(FREE_SAVING);
    }

    pub fn note_undone(&mut self, events: usize) {
        self.wasted += UNDOING * events as u64;
    }

    pub fn note_wait(&mut self, time: Duration) {
        self.waited += time;
    }

    pub fn note_too_narrow(&mut self) {
        self.was_too_narrow = true;
    }

    /// Adapts the width after a round in which GVT got `further`, given how many events are `speculative`.
    pub fn adapt(&mut self, run: &Report, further: Time, speculative: usize, short_of_memory: bool) {
        self.take_stock(run, further);
        let tolerable = 2 * self.leisure + self.done;
        if short_of_memory || self.wasted > 3 * tolerable || self.is_worse_than(STORMY) {
            self.width /= 2;
        } else if self.wasted > tolerable || self.is_worse_than(ROUGH) || self.is_ample(further, speculative)
        {
            self.width -= self.width.div_ceil(8);
        } else if self.was_too_narrow {
            // All workers widen by the same step and narrow by the same factor, so their windows converge.
            let is_calm = 4 * self.wasted <= tolerable && !self.is_worse_than(CHOPPY);
            let step = self.stride / if is_calm { 2 } else { 8 };
            self.width = self
                .width
                .saturating_add(step + 1)
                .min(self.stride.saturating_mul(WIDEST).saturating_add(CHINK));
        }
        // A great waste is paid off before the next.
        self.wasted -= self.wasted.div_ceil(2).min(tolerable + 1);
        (self.events, self.waited, self.was_too_narrow, self.done) =
            (0, Duration::ZERO, false, self.done / 2);
    }

    fn take_stock(&mut self, run: &Report, further: Time) {
        self.processed.note(run.processed);
        self.rolled_back.note(run.rolled_back);
        // A leap over idle virtual time says nothing about the rounds to come.
        let reach = self.width.saturating_add(self.lookahead.0).max(CHINK);
        blend(&mut self.stride, further.0.min(reach.saturating_mul(2)));
        blend(
            &mut self.leisure,
            self.tuning.most_leisure.min(self.waited.div_duration_f64(QUICK_EVENT) as u64),
        );
    }

    fn are_rounds_quick(&self) -> bool {
        self.leisure <= self.tuning.ample as u64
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
        speculative.max(8 * safe_alone) > self.tuning.ample.max(self.leisure as usize)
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
    fn width_after(undone: u64, round: impl Fn(&mut Window)) -> u64 {
        let mut window = Window::new(Optimism::Auto, Tuning::default(), LOOKAHEAD);
        for rounds in 1..=100 {
            round(&mut window);
            window.note_too_narrow();
            let run = Report { processed: 1000 * rounds, rolled_back: undone * rounds, ..Report::EMPTY };
            window.adapt(&run, LOOKAHEAD, 0, false);
        }
        window.width
    }

    #[test]
    fn it_opens_when_safe_work_is_scarce_but_only_by_a_few_strides() {
        let width = width_after(0, |window| window.note_safe(10));
        assert!((LOOKAHEAD.0..10 * LOOKAHEAD.0).contains(&width), "{width}");
        assert_eq!(width_after(0, |window| window.note_safe(1000)), 0);
    }

    #[test]
    fn it_stays_shut_while_other_workers_undo_much() {
        assert_eq!(width_after(200, |window| window.note_safe(10)), 0);
    }

    #[test]
    fn time_that_would_go_on_waiting_may_be_wasted() {
        let round = |wait| {
            move |window: &mut Window| {
                window.note_safe(1000);
                window.note_waste(1000);
                window.note_wait(wait);
            }
        };
        assert_eq!(width_after(200, round(Duration::from_micros(10))), 0);
        assert!(width_after(200, round(Duration::from_millis(1))) > LOOKAHEAD.0);
    }
}
