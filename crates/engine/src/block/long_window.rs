//! A block's part in a [long window](crate::worker::long_window).
//!
//! The block is saved when the window first touches it. It then runs its events as if they were safe, with no history,
//! but into a ledger of its own. In the round after the verdict, it either hands that ledger over or is loaded again.
//!
//! It stops between two quanta once it holds most of its quota. If it fails in any other way than by a handler's verdict, or spends its
//! [budget](super::budget) within a quantum, it *gives the window up* there and then, which undoes that everywhere.

use warpsim_model::kernel::{Effects, Envelope, Key};
use warpsim_model::{Cell, Model};

use super::calendar::Calendar;
use super::lp::Lp;
use super::speculation::debt_for_saving;
use super::tentative::{Saved, Tentative};
use super::{Block, FastPathFailure, Turn};
use crate::current_event::CurrentEvent;
use crate::execution::Process;
use crate::panics::attempt;
use crate::round::long_window::{OpenWindow, Verdict};
use crate::{Ledger, Malformed};

/// What saving costs, in the time of an event. Most of the LPs are idle, and so out of the cache.
const BYTES_PER_EVENT: usize = 192;
pub(crate) const EVENTS_PER_LP: usize = 2;
const EVENTS_PER_BLOCK: usize = 16;
/// A window's rows may take one part in so many of a block's quota. Their lists grow by doubling, and they are copied twice
/// on their way out.
const ROWS_SHARE: u64 = 32;
/// A block stops between two quanta once it holds this fraction of its quota. So one that grows steadily has its work kept.
const ENOUGH: [i64; 2] = [3, 4];

impl<M: Model> Block<M> {
    /// Whether a long window has touched it, and it has yet to hear the verdict.
    #[inline]
    pub fn is_tentative(&self) -> bool {
        self.tentative.is_some()
    }

    /// Returns the bytes that it copied, and the copy unless that takes over half of its quota.
    fn copy(&mut self) -> (usize, Option<Saved<M::Event>>) {
        let pending_bytes = self.calendar.len() * size_of::<Envelope<M::Event>>();
        let Some(room) = (self.quota.memory as usize / 2).checked_sub(pending_bytes) else {
            return (0, None);
        };
        let mut states = Vec::with_capacity(room.min(2 * size_of_val(&self.lps[..])));
        let mut starts = Vec::with_capacity(self.lps.len());
        for lp in &self.lps {
            let start = states.len();
            starts.push(start);
            lp.process.take_snapshot(&mut states);
            self.saving_debt =
                self.saving_debt.max(debt_for_saving((states.len() - start) / BYTES_PER_EVENT));
            if states.len() > room {
                return (states.len(), None);
            }
        }
        (states.len() + pending_bytes, Some(Saved::Copy { states, starts, pending: self.calendar.events() }))
    }
}

impl<M: Model> Turn<'_, M> {
    /// Saves the block, unless the open window has touched it already.
    #[inline(never)]
    pub fn save_for_window(&mut self) {
        if self.block.is_tentative() {
            return;
        }
        assert!(self.block.is_settled(), "a long window opened over speculation");
        self.disband_groups();
        if self.block.has_history() {
            self.drop_history();
        }
        let (bytes, copy) = self.block.copy();
        self.output.report.window.saving +=
            (EVENTS_PER_BLOCK + bytes / BYTES_PER_EVENT + EVENTS_PER_LP * self.block.lps.len()) as u64;
        let has_stopped = copy.is_none();
        let saved = copy.unwrap_or_else(|| self.set_calendar_aside());
        self.block.tentative = Some(Box::new(Tentative {
            saved,
            ledger: Ledger::default(),
            last_real: Key::ZERO,
            steps: 0,
            processed: 0,
            next_weighing: self.setup.tuning.speculation as u64,
            held: if has_stopped { 0 } else { bytes as i64 },
            reached: Key::ZERO,
            has_stopped,
        }));
    }

    #[cold]
    fn set_calendar_aside(&mut self) -> Saved<M::Event> {
        self.worker.activity.memory_stalls += 1;
        let calendar = Box::new(self.empty_calendar());
        Saved::SetAside { earliest: calendar.earliest(), calendar }
    }

    /// Gives the block an empty calendar in the middle of its turn, and returns the old one.
    fn empty_calendar(&mut self) -> Calendar<M::Event> {
        let empty = self.block.calendar.empty_like(self.plan.base);
        let old = std::mem::replace(&mut self.block.calendar, empty);
        self.fit_calendar();
        old
    }

    /// Runs a stretch of the block's events in the `window`. Returns true if there are no more.
    #[inline(never)]
    pub fn run_in_window(&mut self, window: &OpenWindow) -> Result<bool, Malformed> {
        if !self.block.is_tentative() && self.block.calendar.earliest() >= self.plan.horizon.min(window.end())
        {
            return Ok(true);
        }
        self.save_for_window();
        let mut own = self.block.tentative.take().expect("it has just been saved");
        own.last_real = own.last_real.max(window.last_real);
        self.swap_books(&mut own);
        self.worker.budget.begin(self.plan.event_time);
        let is_done = attempt(|| Some(self.run_stretch(window, &mut own)));
        self.worker.budget.set_window(None);
        let is_done = is_done.unwrap_or_else(|| {
            self.give_window_up(window, &mut own);
            Ok(true)
        });
        self.swap_books(&mut own);
        self.output.report.last_real = self.output.report.last_real.max(own.last_real);
        self.block.tentative = Some(own);
        is_done
    }

    /// Follows a stretch that was left in the middle. Nothing that it was working on can be trusted, and the room may be large.
    #[cold]
    fn give_window_up(&mut self, window: &OpenWindow, own: &mut Tentative<M>) {
        CurrentEvent::installed().clear();
        (self.worker.effects, self.worker.outgoing) = (Effects::new(self.setup.all_lps), Vec::new());
        (self.worker.quantum_room, self.block.groups) = Default::default();
        self.empty_calendar();
        self.worker.activity.windows_given_up += 1;
        self.block.bug = Some((own.reached, Err(FastPathFailure(window.end().time()))));
        window.end_by(own.reached.time());
        (own.has_stopped, self.output.has_mail) = (true, true);
        self.output.report.window.front = self.output.report.window.front.max(own.reached.next());
    }

    /// Has what is run next count for the window alone, or for the worker again.
    fn swap_books(&mut self, own: &mut Tentative<M>) {
        std::mem::swap(&mut own.ledger, &mut self.worker.ledger);
        std::mem::swap(&mut own.last_real, &mut self.worker.last_real);
    }

    fn run_stretch(&mut self, window: &OpenWindow, own: &mut Tentative<M>) -> Result<bool, Malformed> {
        own.has_stopped |= self.worker.budget.has_overrun();
        let (enough, mut is_done) = (self.worker.work + self.setup.tuning.safe_stretch, own.has_stopped);
        let (quota, zero) =
            (self.block.quota.memory.min(1 << 60) as i64, self.worker.budget.bytes() - own.held);
        self.worker.budget.set_window(Some(quota - own.held));
        own.reached = self.block.calendar.earliest();
        while !is_done && self.worker.work < enough {
            let (horizon, before) = (self.plan.horizon.min(window.end()), self.worker.activity.processed);
            let work_before = self.worker.work;
            let Some(reached) = self.run_next_before(horizon)? else {
                is_done = true;
                break;
            };
            let events = self.worker.activity.processed - before;
            own.held = self.worker.budget.bytes() - zero;
            self.worker.activity.speculated += events;
            self.worker.activity.in_long_windows += events;
            (own.processed, own.steps) = (own.processed + events, own.steps + 1);
            let report = &mut self.output.report.window;
            // Wake-ups are work, though they are not counted as events.
            report.front = report.front.max(if self.worker.work > work_before { reached } else { Key::ZERO });
            if !self.worker.outgoing.is_empty() {
                self.post_outgoing();
            }
            if window.is_between_blocks && self.output.first_mailed < Key::MAX {
                self.note_crossing(window, reached);
            }
            if self.block.bug.is_some() || !self.block.suspended.is_empty() {
                window.end_by(self.block.first_trigger().time());
                own.has_stopped = true;
            } else if own.held > quota / ENOUGH[1] * ENOUGH[0]
                || self.row_bytes() > self.block.quota.memory / ROWS_SHARE
            {
                self.worker.activity.memory_stalls += 1;
                window.end_by(reached.time());
                own.has_stopped = true;
            } else if own.processed >= own.next_weighing {
                own.next_weighing = own.processed + self.setup.tuning.speculation as u64;
                own.has_stopped = own.processed >= self.setup.tuning.round_work || self.is_over_quota(own);
            }
            own.reached = own.reached.max(reached);
            is_done = own.has_stopped || reached >= horizon;
        }
        self.output.report.window.rounds = self.output.report.window.rounds.max(own.steps);
        Ok(is_done)
    }

    /// Tells the other blocks to stop where the mail is due that this one sent before it had `reached` that key.
    fn note_crossing(&mut self, window: &OpenWindow, reached: Key) {
        let due = std::mem::replace(&mut self.output.first_mailed, Key::MAX);
        window.end_by(due.time());
        self.output.report.window.note_crossing(reached, due);
    }

    /// Those of the rows that the block has recorded in the window.
    fn row_bytes(&self) -> u64 {
        (self.worker.ledger.output.rows().cell_count() * size_of::<Cell>()) as u64
    }

    fn is_over_quota(&mut self, own: &Tentative<M>) -> bool {
        let Saved::Copy { states, pending, .. } = &own.saved else { return true };
        let mailed = self.output.mail.len();
        let events = (pending.len() + self.block.calendar.len() + mailed) * size_of::<Envelope<M::Event>>();
        self.worker.ledger.output.spill();
        let is_over = (states.len() + events) as u64 + self.row_bytes() > self.block.quota.memory;
        self.worker.activity.memory_stalls += u64::from(is_over);
        is_over
    }

    /// Commits or undoes all that the block did in the window that has just closed.
    #[inline(never)]
    pub(super) fn take_verdict(&mut self, verdict: Verdict) {
        let Some(own) = self.block.tentative.take() else { return };
        if verdict == Verdict::Keep && own.processed > 0 {
            warpsim_model::note_fast_path!("long windows");
        }
        match (own.saved, verdict) {
            (Saved::Copy { .. }, Verdict::Keep) => self.worker.ledger.merge(own.ledger),
            (Saved::Copy { states, starts, pending }, Verdict::Undo) => {
                self.worker.activity.rolled_back += own.processed;
                self.worker.activity.reloads += 1;
                for (lp, start) in self.block.lps.iter_mut().zip(starts) {
                    *lp = Lp::new(Process::restore(&states[start..]));
                }
                self.block.groups = Default::default();
                self.forget_failures();
                self.empty_calendar();
                self.block.calendar.file(&pending);
            }
            (Saved::SetAside { calendar, .. }, _) => {
                let mail = std::mem::replace(&mut self.block.calendar, *calendar);
                if verdict == Verdict::Keep {
                    self.block.calendar.file(&mail.events());
                }
            }
        }
    }
}
