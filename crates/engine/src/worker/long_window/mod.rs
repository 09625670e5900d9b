//! Long windows: a bet that nothing will cross between the blocks of a lone host, or between hosts, for many lookaheads.
//!
//! A long window is one round of GVT whose horizon is far past what lookahead proves. Blocks
//! [save themselves](crate::block) and run at the speed of safe events. The GVT at its end is the earliest event that
//! crossed, failed or was left waiting, so all that happened before that GVT was right.
//!
//! - If nobody ran past it, the window is *kept*.
//! - Otherwise it is *undone* everywhere: blocks are loaded again, and all mail is dropped. That GVT is then a *proven*
//!   horizon, up to which the next round runs as safe events.
//!
//! Within a window between hosts, a host's blocks keep in step by plain rounds. But where they would not have had to in the last
//! window, a host on a fast network bets on that too, and has them all run the next in one round.
//!
//! So no window needs an anti-message. One opens only when the whole run is *at rest*: nobody has speculation left, or
//! will send anything more before the next GVT. All hosts see the same reports, and so agree on every window.

mod length;
mod payoff;

use length::Length;
use payoff::Payoff;
use warpsim_model::Time;
use warpsim_model::kernel::Key;

use crate::block::EVENTS_PER_LP;
use crate::gvt::{Report, WindowReport};
use crate::partition::HostPlan;
use crate::round::long_window::{OpenWindow, Verdict};
use crate::round::mode::Mode;
use crate::round::options::{Optimism, Options};
use crate::round::plan::RoundPlan;

/// An event that crosses with less notice than so many lookaheads ends a quiet spell.
const LONG_NOTICE: u64 = 4;
/// A spell of so many rounds shows that a window would have been kept.
const LONG_SPELL: u64 = 32;

pub(super) struct LongWindows {
    is_allowed: bool,
    has_peers: bool,
    /// Whether the host may bet that its own blocks don't affect each other, though it has peers, and whether it now does.
    may_bet_on_blocks: bool,
    bets_on_blocks: bool,
    /// The earliest event that those have mailed since the last GVT.
    mailed: Key,
    length: Length,
    payoff: Payoff,
    /// For how many plain rounds of GVT nothing has crossed at short notice, and how many it takes for a window to open.
    quiet: u64,
    least_quiet: u64,
    /// What this host has done since the last GVT.
    own: WindowReport,
    /// The run's count of events at the last GVT.
    processed: u64,
    /// Windows that were undone have shown that nothing crosses before this.
    pub proven: Key,
}

impl LongWindows {
    pub fn new(options: &Options, host: &HostPlan) -> Self {
        let (has_peers, lps_each) = (host.has_peers(), host.owners.all_lps() as usize / host.all_workers);
        Self {
            is_allowed: options.optimism == Optimism::Auto,
            has_peers,
            // On a slow network, a bet that is lost costs more in exchanges than many that are won save.
            may_bet_on_blocks: !options.tuning.compresses,
            bets_on_blocks: !has_peers,
            mailed: Key::MAX,
            length: Length::default(),
            payoff: Payoff::new(&options.tuning, has_peers, (EVENTS_PER_LP * lps_each) as u64),
            quiet: 0,
            least_quiet: options.tuning.quiet_rounds,
            own: WindowReport::EMPTY,
            processed: 0,
            proven: Key::ZERO,
        }
    }

    /// Whether a window is to open, if the run is at rest.
    pub fn is_due(&self) -> bool {
        self.is_allowed
            && self.quiet >= self.least_quiet
            && (self.payoff.is_worth_trying(self.quiet) || self.least_quiet == 0)
    }

    /// Whether windows have lately saved so much that nothing else need be tried.
    pub fn are_thriving(&self) -> bool {
        self.payoff.is_ample()
    }

    /// How far past `gvt` events may be committed because they are proven.
    pub fn proven_span(&self, gvt: Key) -> Time {
        if self.proven > gvt { self.proven.time() - gvt.time() + Time(1) } else { Time::ZERO }
    }

    /// Takes the report of one of the host's own rounds, which had this `plan`, and the earliest events that it `imported`
    /// from other hosts and `mailed`. Returns the host's part in the round of GVT so far.
    pub fn note_round(
        &mut self,
        round: &Report,
        (imported, mailed): (Key, Key),
        plan: &mut RoundPlan,
    ) -> WindowReport {
        let before = self.own;
        self.own = WindowReport { is_restless: round.window.is_restless, ..before.merge(round.window) };
        self.mailed = self.mailed.min(mailed);
        if self.has_peers && !plan.mode.long_window().is_some_and(|window| window.is_between_blocks) {
            self.own.note_crossing(plan.horizon, round.exported);
            self.own.rounds = before.rounds + u64::from(round.processed > 0);
            self.own.work = before.work + round.window.work;
            self.own.saving = before.saving + round.window.saving;
        }
        if let Mode::LongWindow(window) = &mut plan.mode {
            window.end_by(round.exported.min(imported).min(round.trigger).time());
            window.last_real = window.last_real.max(round.last_real);
            window.is_first_round = false;
        }
        self.own
    }

    /// Takes the report of a round of GVT that began at `start`, and in which lookahead proved `span`. If that was a
    /// window, this gives the verdict on it.
    pub fn close(&mut self, run: &Report, start: Key, span: Time, plan: &mut RoundPlan) -> Option<Verdict> {
        let events = run.processed.wrapping_sub(std::mem::replace(&mut self.processed, run.processed));
        let is_quiet = run.window.notice.0 >= span.0.saturating_mul(LONG_NOTICE);
        let were_apart = std::mem::replace(&mut self.mailed, Key::MAX) >= self.own.front;
        (self.own, self.quiet) = (WindowReport::EMPTY, if is_quiet { self.quiet + 1 } else { 0 });
        let Mode::LongWindow(window) = &plan.mode else {
            self.payoff.note_plain_round(run, events, self.quiet >= LONG_SPELL);
            return None;
        };
        plan.horizon = window.safe_horizon;
        let verdict = if run.window.front <= run.gvt() { Verdict::Keep } else { Verdict::Undo };
        if verdict == Verdict::Undo {
            self.proven = run.gvt();
            plan.senders.clear();
        }
        self.bets_on_blocks =
            !self.has_peers || self.may_bet_on_blocks && were_apart && verdict == Verdict::Keep;
        let covered = run.gvt().min(run.window.front).time().saturating_sub(start.time());
        let rounds = run.window.rounds.min(covered.0.div_ceil(span.0.max(1)));
        self.quiet += if is_quiet { rounds } else { 0 };
        let overhead = self.payoff.note_window(run, events, rounds, verdict);
        self.length.adapt(verdict, overhead, is_quiet.then(|| run.window.notice.0 as f64 / span.0 as f64));
        Some(verdict)
    }

    /// Opens a window from `gvt`, unless a cut is so near that a plain round will do.
    pub fn open(&self, gvt: Key, span: Time, plan: &mut RoundPlan) {
        let end = gvt.time().saturating_add(self.length.of(span)).min(plan.barrier.time());
        if end > gvt.time().saturating_add(span) && gvt >= self.proven {
            plan.mode =
                Mode::LongWindow(OpenWindow::new(plan.horizon, end, plan.last_real, self.bets_on_blocks));
        }
    }
}
