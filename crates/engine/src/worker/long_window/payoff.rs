//! Whether long windows pay: an account of the rounds that they have saved, less their snapshots and what they undid.
//!
//! It goes by counts and not by the clock, so neither a gap in the traffic nor a busy machine misleads it. Amounts are
//! in the time of an event.

use crate::gvt::Report;
use crate::round::long_window::Verdict;
use crate::round::options::Tuning;
use crate::worker::balancer::EVENT_TIME;
use crate::worker::choice::{Backoff, SOLO_ROUNDS};

/// The account holds the cost of so many rounds at most, so that windows soon end when they no longer pay.
const MOST_SAVED: f64 = 32.0;
/// The lead covers a quarter of a second of plain rounds at most.
const MOST_LEAD: f64 = 0.25e9 / EVENT_TIME as f64;
/// What a round costs if it is between hosts, beside one that a host's workers share.
const BETWEEN_HOSTS: f64 = 32.0;
/// Loading a block takes so many times as long as saving it.
const LOADING: f64 = 2.0;

pub(super) struct Payoff {
    backoff: Backoff,
    /// What windows have saved, less the time of the plain rounds since.
    lead: f64,
    /// What a worker spent on saving in the last window.
    saving: f64,
    /// The cost of a round that is shared.
    round: f64,
    /// A round with no more events than this is not.
    solo_round: Option<u64>,
}

impl Payoff {
    /// A worker is expected to spend this much on `saving` in the first window.
    pub fn new(tuning: &Tuning, has_peers: bool, saving: u64) -> Self {
        let round =
            tuning.round_time as f64 / EVENT_TIME as f64 * if has_peers { BETWEEN_HOSTS } else { 1.0 };
        Self {
            backoff: Backoff::default(),
            saving: saving as f64,
            lead: 0.0,
            round,
            solo_round: (!has_peers).then_some(tuning.solo_round),
        }
    }

    /// Whether a window is worth trying after so many `quiet` rounds. They must have cost as much as its snapshots will.
    pub fn is_worth_trying(&self, quiet: u64) -> bool {
        self.backoff.is_over() && quiet as f64 * self.round >= self.saving
    }

    /// Whether windows have lately saved more time than all other rounds have taken.
    pub fn is_ample(&self) -> bool {
        self.lead > MOST_SAVED * self.round
    }

    /// Takes the report of a round of so many `events` that was no window. One that `is_quiet` could have been.
    pub fn note_plain_round(&mut self, run: &Report, events: u64, is_quiet: bool) {
        let time = self.cost_of_round(run, events) + run.window.work as f64;
        self.lead = (self.lead - time).max(0.0);
        self.backoff.wait(time);
        if is_quiet && self.solo_round.is_none() && !self.backoff.is_over() {
            // The exchange was needless.
            self.backoff.add(self.round, 0.0);
        }
    }

    /// The same for a window that stood for so many `rounds`. Returns its overhead, as a share of its work.
    pub fn note_window(&mut self, run: &Report, events: u64, rounds: u64, verdict: Verdict) -> f64 {
        let (round, work) = (self.cost_of_round(run, events / rounds.max(1)), run.window.work as f64);
        self.saving = run.window.saving as f64;
        let overhead = round + self.saving;
        let replay = if verdict == Verdict::Undo { round + LOADING * self.saving + work } else { 0.0 };
        let gain = rounds as f64 * round - overhead - replay;
        self.backoff.add(gain, MOST_SAVED * self.round);
        self.lead = (self.lead + gain).clamp(0.0, MOST_LEAD);
        overhead / work.max(1.0)
    }

    fn cost_of_round(&self, run: &Report, events: u64) -> f64 {
        let is_solo = self.solo_round.is_some_and(|most| events <= most || run.pace.workers == 1);
        self.round / if is_solo { SOLO_ROUNDS as f64 } else { 1.0 }
    }
}
