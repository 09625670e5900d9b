//! Whether long windows pay: an account of the rounds that they have saved, less their snapshots and what they undid.
//!
//! It goes by counts and not by the clock, so neither a gap in the traffic nor a busy machine misleads it. Amounts are
//! in the time of an event.

use crate::gvt::Report;
use crate::round::long_window::Verdict;
use crate::round::options::Tuning;
use crate::worker::balancer::EVENT_TIME;

/// Plain rounds pay off a debt with one part in so many of their time. Windows that never pay cost no more than that.
const BACKOFF: f64 = 64.0;
/// The account holds the cost of so many rounds at most, so that windows soon end when they no longer pay.
const MOST_SAVED: f64 = 32.0;
/// The lead covers a quarter of a second of plain rounds at most.
const MOST_LEAD: f64 = 0.25e9 / EVENT_TIME as f64;
/// What a round costs if one worker does all of it, and if it is between hosts, beside one that a host's workers share.
const SOLO: f64 = 1.0 / 16.0;
const BETWEEN_HOSTS: f64 = 32.0;
/// Loading a block takes so many times as long as saving it.
const LOADING: f64 = 2.0;

pub(super) struct Payoff {
    balance: f64,
    /// What windows have saved, less the time of the plain rounds since.
    lead: f64,
    /// The cost of a round that is shared.
    round: f64,
    /// A round with no more events than this is not.
    solo_round: Option<u64>,
}

impl Payoff {
    pub fn new(tuning: &Tuning, has_peers: bool) -> Self {
        let round =
            tuning.round_time as f64 / EVENT_TIME as f64 * if has_peers { BETWEEN_HOSTS } else { 1.0 };
        Self { balance: 0.0, lead: 0.0, round, solo_round: (!has_peers).then_some(tuning.solo_round) }
    }

    pub fn is_solvent(&self) -> bool {
        self.balance >= 0.0
    }

    /// Whether windows have lately saved more time than all other rounds have taken.
    pub fn is_ample(&self) -> bool {
        self.lead > MOST_SAVED * self.round
    }

    /// Takes the report of a round of so many `events` that was no window. One that `is_quiet` could have been.
    pub fn note_plain_round(&mut self, run: &Report, events: u64, is_quiet: bool) {
        let time = self.cost_of_round(run, events) + run.window.work as f64;
        self.lead = (self.lead - time).max(0.0);
        if self.balance < 0.0 {
            let needless_exchange = if is_quiet && self.solo_round.is_none() { self.round } else { 0.0 };
            self.balance += time / BACKOFF + needless_exchange;
        }
    }

    /// The same for a window that stood for so many `rounds`. Returns its overhead, as a share of its work.
    pub fn note_window(&mut self, run: &Report, events: u64, rounds: u64, verdict: Verdict) -> f64 {
        let (round, work) = (self.cost_of_round(run, events / rounds.max(1)), run.window.work as f64);
        let overhead = round + run.window.saving as f64;
        let replay =
            if verdict == Verdict::Undo { round + LOADING * run.window.saving as f64 + work } else { 0.0 };
        let gain = rounds as f64 * round - overhead - replay;
        self.balance = (self.balance + gain).min(MOST_SAVED * self.round);
        self.lead = (self.lead + gain).clamp(0.0, MOST_LEAD);
        overhead / work.max(1.0)
    }

    fn cost_of_round(&self, run: &Report, events: u64) -> f64 {
        let is_solo = self.solo_round.is_some_and(|most| events <= most || run.pace.workers == 1);
        self.round * if is_solo { SOLO } else { 1.0 }
    }
}
