//! The loop that merges a quantum's sorted events with its late ones.

use std::cmp::Reverse;

use warpsim_model::kernel::{Key, copy_fresh};
use warpsim_model::{FastPaths, Impossible, LpId, Model};

use super::hops::Streak;
use super::run::{Run, Running};
use crate::Totals;
use crate::block::calendar::sorting::Ticket;
use crate::current_event::CurrentEvent;
use crate::ledger::Counting;
use crate::panics::catch_in_loop;

impl<M: Model> Run<'_, M> {
    /// Runs the events that have the tickets, and the late ones that come among them and after them.
    #[inline]
    pub fn run(&mut self) {
        if !self.arrivals.is_empty() {
            self.totals.merge(Totals::of_narrow(self.arrivals, self.order.base));
        }
        loop {
            match (catch_in_loop(|| self.run_rest()), self.running) {
                (Some(Ok(())), _) => return,
                (None, _) | (_, Running::Hop) => return self.abandon(),
                (Some(Err(reason)), _) => self.fail(&reason),
            }
        }
    }

    /// The innermost loop, but for [hops](Streak). It ends early at a failure.
    #[inline(never)]
    fn run_rest(&mut self) -> Result<(), Impossible> {
        let note_event = CurrentEvent::installed().marker();
        if self.has_hops && !self.arrivals.is_empty() && self.run_switches(&note_event)? {
            return Ok(());
        }
        if self.leaders.iter().any(|places| !places.is_empty()) {
            self.run_leaders()?;
        }
        if self.is_cold {
            self.begin_fetching();
        }
        let (mut nth_packet, mut nth_envelope) = (0, self.packet_tickets);
        loop {
            if self.has_late() {
                self.run_late(&note_event)?;
            }
            let Some(&Ticket { place, .. }) = self.tickets.get(self.in_hand) else { return Ok(()) };
            (self.in_hand, self.running) = (self.in_hand + 1, Running::At(place));
            if let Some(arrival) = self.arrivals.get(place as usize) {
                if self.is_cold {
                    self.fetch_for_packets(nth_packet);
                    nth_packet += 1;
                }
                self.handle_packet(arrival, &note_event)?;
            } else {
                if self.is_cold {
                    self.fetch_for_envelopes(nth_envelope);
                    nth_envelope += 1;
                }
                self.handle_envelope(place, &note_event)?;
            }
            self.attend()?;
        }
    }

    #[inline(always)]
    pub fn has_late(&self) -> bool {
        !self.late.is_empty() || self.call.effects.quantum.alarm.is_some()
    }

    /// Runs the late events that come before the next ticket.
    #[inline(never)]
    fn run_late(&mut self, note_event: &impl Fn(Key, LpId)) -> Result<(), Impossible> {
        let next = self.tickets.get(self.in_hand);
        loop {
            if let Some(alarm) = self.call.effects.quantum.alarm.as_ref().map(copy_fresh)
                && let rank = self.order.rank(alarm.to, alarm.key.time())
                && self.late.peek().is_none_or(|Reverse(late)| (rank, alarm.key) < (late.0, late.1))
            {
                if next.is_some_and(|next| self.is_before(next, rank, alarm.key)) {
                    return Ok(());
                }
                self.call.effects.quantum.alarm = None;
                (self.alarms, self.running) = (self.alarms + 1, Running::Alarm(alarm));
                self.handle_alarm(alarm, note_event)?;
            } else if let Some(&Reverse((rank, key, place))) = self.late.peek()
                && !next.is_some_and(|next| self.is_before(next, rank, key))
            {
                self.late.pop();
                self.running = Running::At(place);
                self.handle(place, note_event)?;
            } else {
                return Ok(());
            }
            self.attend()?;
        }
    }

    #[inline(always)]
    fn is_before(&self, next: &Ticket, rank: u32, key: Key) -> bool {
        next.rank < rank
            || next.rank == rank && self.order.key_at(next.place, self.arrivals, self.events) < key
    }

    /// Runs all events in streaks of hops, each of which ends before a late event or after one that needs attention.
    /// Returns false at once if the model has no hops.
    #[inline(never)]
    fn run_switches(&mut self, note_event: &impl Fn(Key, LpId)) -> Result<bool, Impossible> {
        loop {
            if self.has_late() {
                self.run_late(note_event)?;
            }
            if self.in_hand == self.tickets.len() {
                return Ok(true);
            }
            let alarm =
                self.call.effects.quantum.alarm.map(|alarm| self.order.rank(alarm.to, alarm.key.time()));
            let end = self.late.peek().map_or(u32::MAX, |late| late.0.0).min(alarm.unwrap_or(u32::MAX));
            self.begin_hops();
            let (model, mut verdict) = (self.call.model, None);
            model.fast_paths().hop(Streak { run: self, end, verdict: &mut verdict });
            let Some(verdict) = verdict else { return Ok(false) };
            verdict?;
            self.attend()?;
            self.in_hand += 1;
        }
    }
}
