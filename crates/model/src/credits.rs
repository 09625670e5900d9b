//! Credit-based flow control, which the engine knows about because credits are nearly half of a network's events.
//!
//! A credit that nobody waits for only lowers a count, and sums do not depend on order. So the engine neither sorts
//! such credits nor calls the handler for them: it counts all those of a few nanoseconds at once, ahead of time. A
//! handler can't tell, since every way to read [`Credits`] adds back those that are not due yet.

use std::fmt;
use std::hint::select_unpredictable;

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::kernel::{Counter, EarlyCredits, Envelope, LazyKey, Quantum, try_hop};
use crate::{Context, Event, Impossible, Key, Model, Output, Portable, Time, Wires};

/// Gives back part of what one channel of one of the receiver's ports has [spent](Credits::spend).
#[derive(
    Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, IntoBytes, FromBytes, Immutable, Portable,
)]
#[repr(transparent)]
pub struct Credit(u32);

impl Credit {
    pub(crate) const PORT_BITS: u32 = 10;
    const AMOUNT_SHIFT: u32 = Self::PORT_BITS + Credits::CHANNELS.ilog2();

    /// There is none for a port from 1,024 on, a channel from [`Credits::CHANNELS`] on, or an amount from 2²⁰ on.
    /// Send an ordinary event for those.
    #[inline(always)]
    pub fn new(port: u16, channel: u8, amount: u32) -> Option<Self> {
        let credit = Self::truncated(port, channel, amount);
        ((credit.port(), credit.channel(), credit.amount()) == (port, channel, amount)).then_some(credit)
    }

    /// The same for numbers that are known to fit. It drops the high bits of any that does not.
    #[inline(always)]
    pub fn truncated(port: u16, channel: u8, amount: u32) -> Self {
        let channel = u32::from(channel) % Credits::CHANNELS as u32;
        Self(
            amount << Self::AMOUNT_SHIFT
                | channel << Self::PORT_BITS
                | u32::from(port % (1 << Self::PORT_BITS)),
        )
    }

    /// The receiver's port.
    #[inline(always)]
    pub fn port(self) -> u16 {
        (self.0 % (1 << Self::PORT_BITS)) as u16
    }

    /// The same credit for another port, which is below 1,024.
    #[inline(always)]
    pub(crate) fn for_port(self, port: u16) -> Self {
        Self(self.0 >> Self::PORT_BITS << Self::PORT_BITS | u32::from(port))
    }

    /// The port's channel.
    #[inline(always)]
    pub fn channel(self) -> u8 {
        ((self.0 >> Self::PORT_BITS) % Credits::CHANNELS as u32) as u8
    }

    /// How much it gives back.
    #[inline(always)]
    pub fn amount(self) -> u32 {
        self.0 >> Self::AMOUNT_SHIFT
    }
}

impl fmt::Debug for Credit {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "a credit of {} for channel {} of port {}", self.amount(), self.channel(), self.port())
    }
}

/// The point in the order of all events at which a handler or a [hop](crate::FastPaths::hop) reads [`Credits`].
#[derive(Clone, Copy)]
pub struct Moment<'a> {
    pub(crate) now: LazyKey<'a>,
    pub(crate) early: &'a EarlyCredits,
}

impl Moment<'_> {
    /// Its time.
    #[inline(always)]
    pub fn time(self) -> Time {
        self.now.time
    }
}

/// What one port has spent and is still owed, for each of its channels. It belongs in an LP's state, where
/// [`Model::credits`] finds it, and must stay in its place: a handler may not replace, move, hide or print it.
/// `--check-handlers` names one that does.
///
/// A [`Credit`] is taken off it with no call of the handler, unless it is [awaited](Self::await_credit) or is more
/// than is owed. Then the handler gets the event, and should [`refund`](Self::refund) it.
#[derive(Default, Serialize, Deserialize, IntoBytes, FromBytes, Immutable, Portable)]
#[repr(C)]
pub struct Credits {
    owed: [u32; Self::CHANNELS],
    total: u32,
    mark: Mark,
}

/// [`Mark::AWAITED`], or else the mark of the last credit that was [counted early](crate::kernel::EarlyCredits). Below
/// that is the sum of its quantum's early credits, in whole units and a little too high, so that a bound takes no other read.
#[derive(
    Clone, Copy, Default, PartialEq, Serialize, Deserialize, IntoBytes, FromBytes, Immutable, Portable,
)]
#[serde(from = "bool", into = "bool")]
#[repr(C, packed(4))]
pub(crate) struct Mark(u64);

impl Mark {
    pub const NONE: Self = Self(0);
    pub const AWAITED: Self = Self(u64::MAX);
    const UNIT: u32 = 64;

    /// The highest that has this number.
    #[inline(always)]
    pub fn highest(number: u64) -> Self {
        Self(number << u16::BITS | u64::from(u16::MAX))
    }

    /// Its units, unless it is no higher than a `stale` one. [`Self::AWAITED`] has the most.
    #[inline(always)]
    fn units_after(self, stale: Self) -> u32 {
        select_unpredictable(self.0 > stale.0, self.units().into(), 0)
    }

    #[inline(always)]
    pub fn number(self) -> u64 {
        self.0 >> u16::BITS
    }

    #[inline(always)]
    fn units(self) -> u16 {
        self.0 as u16
    }

    /// No less than the sum of the credits that were counted early for its port.
    #[inline(always)]
    fn bound(self, early: &EarlyCredits) -> u32 {
        select_unpredictable(early.has(self.number()), u32::from(self.units()) * Self::UNIT, 0)
    }
}

impl From<bool> for Mark {
    fn from(is_awaited: bool) -> Self {
        if is_awaited { Self::AWAITED } else { Self::NONE }
    }
}

impl From<Mark> for bool {
    fn from(mark: Mark) -> Self {
        mark == Mark::AWAITED
    }
}

impl Credits {
    /// This many channels are counted one by one. What a higher one spends counts only towards the total.
    pub const CHANNELS: usize = 4;

    /// What a channel is owed now.
    #[inline(always)]
    pub fn owed<M: Model>(&self, channel: u8, cx: &Context<M>) -> u32 {
        self.owed[usize::from(channel)] + self.not_yet_due(channel, cx.moment())
    }

    /// Whether a channel is owed no more than the `limit`. It is quicker than asking how much it [is](Self::owed).
    #[inline(always)]
    pub fn is_owed_at_most(&self, channel: u8, limit: u32, now: Moment) -> bool {
        limit
            .checked_sub(self.owed[usize::from(channel)])
            .is_some_and(|room| self.mark.bound(now.early) <= room || self.not_yet_due(channel, now) <= room)
    }

    /// What all channels are owed now. It wraps round.
    #[inline(always)]
    pub fn total<M: Model>(&self, cx: &Context<M>) -> u32 {
        self.total_at(cx.moment())
    }

    /// The same for a hop, which has no context.
    #[inline(always)]
    pub fn total_at(&self, now: Moment) -> u32 {
        self.total_above(0, &now).0
    }

    /// For speed only: by how much that total exceeds a `floor`, and a time before which that falls only if a
    /// [handler runs](Wires::handlers_run) or the offer of [`Hops`](crate::Hops) ends. The time differs between engines.
    #[inline(always)]
    pub fn total_above(&self, floor: u32, Moment { now, early }: &Moment) -> (u32, Time) {
        let bound = self.mark.bound(early);
        if bound <= floor.saturating_sub(self.total) {
            return (self.total.saturating_sub(floor), Time::MAX);
        }
        let pending = early.pending(self.mark.number(), now);
        (self.total.wrapping_add(pending.sum).saturating_sub(floor), pending.until)
    }

    /// For speed only: no less than a channel [is owed](Self::owed), and no less than [all are](Self::total) unless
    /// that has wrapped round. Both differ between engines, so they may only choose between two ways to one result.
    #[inline(always)]
    pub fn bounds<M: Model>(&self, channel: u8, wires: &Wires<M>) -> [u64; 2] {
        let early = u64::from(self.mark.units_after(wires.effects.quantum.early.stale) * Mark::UNIT);
        [self.owed[usize::from(channel)], self.total].map(|owed| u64::from(owed) + early)
    }

    /// What all channels are owed in [`Model::finish`], which has no context.
    pub fn final_total<S>(&self, _: &Output<S>) -> u32 {
        self.total
    }

    /// Whether nothing is owed, for the `Debug` form of an LP.
    pub fn is_settled(&self, _: &fmt::Formatter) -> bool {
        self.total == 0 && self.owed == [0; Self::CHANNELS]
    }

    /// Adds to what a channel is owed.
    #[inline(always)]
    pub fn spend(&mut self, channel: u8, amount: u32) {
        if let Some(owed) = self.owed.get_mut(usize::from(channel)) {
            *owed += amount;
        }
        self.total = self.total.wrapping_add(amount);
    }

    /// Takes a credit off what a channel is owed. If that is too little, it changes nothing and returns what is.
    #[inline]
    pub fn refund<M: Model>(&mut self, channel: u8, amount: u32, cx: &mut Context<M>) -> Result<(), u32> {
        recall(self, cx.key, &mut cx.effects.quantum);
        self.subtract(channel, amount)
    }

    /// From now on, every credit goes to the handler. Call it when something waits for a credit.
    #[inline]
    pub fn await_credit<M: Model>(&mut self, cx: &mut Context<M>) {
        self.await_credit_at(&mut cx.wires());
    }

    /// The same for a hop, which has no context.
    #[inline]
    pub fn await_credit_at<M: Model>(&mut self, wires: &mut Wires<M>) {
        recall(self, wires.now.key(), &mut wires.effects.quantum);
        self.mark = Mark::AWAITED;
    }

    /// Undoes [`Self::await_credit`].
    #[inline]
    pub fn stop_awaiting(&mut self) {
        if self.mark == Mark::AWAITED {
            self.mark = Mark::NONE;
        }
    }

    #[inline(always)]
    fn subtract(&mut self, channel: u8, amount: u32) -> Result<(), u32> {
        if let Some(owed) = self.owed.get_mut(usize::from(channel)) {
            *owed = owed.checked_sub(amount).ok_or(*owed)?;
        }
        self.total = self.total.wrapping_sub(amount);
        Ok(())
    }

    /// Counts a credit, unless it is for the handler.
    #[inline(always)]
    fn count(&mut self, credit: Credit) -> bool {
        self.mark != Mark::AWAITED && self.subtract(credit.channel(), credit.amount()).is_ok()
    }

    /// The sum of the credits that were counted early for a channel, and come after the event in hand.
    #[inline(always)]
    fn not_yet_due(&self, channel: u8, Moment { now, early }: Moment) -> u32 {
        #[inline(never)]
        fn sum(early: &EarlyCredits, mark: u64, channel: u8, now: Key) -> u32 {
            let credits = early.after(mark, now).map(|refund| refund.credit());
            credits
                .filter(|credit| credit.channel() == channel)
                .map(Credit::amount)
                .fold(0, u32::wrapping_add)
        }

        if early.has(self.mark.number()) { sum(early, self.mark.number(), channel, now.key()) } else { 0 }
    }
}

/// What this shows is exact in a diagnostic, and after the run. In a handler it may include credits that are not due
/// yet.
impl fmt::Debug for Credits {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.owed.fmt(f)
    }
}

/// Makes an event happen in a [hop](crate::FastPaths::hop) if it can, and else by [`deliver`].
#[inline(always)]
pub fn hop_or_deliver<M: Model>(
    lp: &mut M::Lp,
    envelope: &Envelope<M::Event>,
    cx: &mut Context<M>,
) -> Result<(), Impossible> {
    if try_hop(cx.model, lp, envelope, cx.effects) { Ok(()) } else { deliver(lp, &envelope.event, cx) }
}

/// Makes an event happen that is no hop: a credit is counted if it can be, and all else goes to the handler.
#[inline(always)]
pub fn deliver<M: Model>(lp: &mut M::Lp, event: &M::Event, cx: &mut Context<M>) -> Result<(), Impossible> {
    let model = cx.model;
    if let Some(credit) = event.as_credit()
        && let Some(credits) = model.credits(lp, credit.port())
    {
        recall(credits, cx.key, &mut cx.effects.quantum);
        if credits.count(credit) {
            return Ok(());
        }
    }
    model.handle(lp, event, cx)
}

/// Counts the `nth` credit of a quantum before it is due. Returns false if it must happen in its turn.
#[inline(always)]
pub fn count_early(credits: &mut Credits, credit: Credit, nth: usize, counter: &mut Counter) -> bool {
    let previous = credits.mark;
    let units = previous.units_after(counter.stale) + credit.amount() / Mark::UNIT + 1;
    let is_counted = units <= u16::MAX.into() && credits.subtract(credit.channel(), credit.amount()).is_ok();
    if is_counted {
        counter.previous[nth] = previous;
        credits.mark = Mark(counter.stale.0 + 1 + ((nth as u64) << u16::BITS) + u64::from(units));
    }
    is_counted
}

/// Takes back the credits that were counted early and come after `now`, so that they happen in their turn.
#[inline(always)]
pub fn recall<E: Copy>(credits: &mut Credits, now: Key, quantum: &mut Quantum<E>) {
    #[inline(never)]
    fn take_back<E: Copy>(credits: &mut Credits, now: Key, quantum: &mut Quantum<E>) {
        let mut recalled = std::mem::take(&mut quantum.early.recalled);
        for refund in quantum.early.after(std::mem::take(&mut credits.mark).number(), now) {
            credits.spend(refund.credit().channel(), refund.credit().amount());
            recalled.push(*refund);
            quantum.needs_attention = true;
        }
        quantum.early.recalled = recalled;
    }

    if quantum.early.has(credits.mark.number()) {
        take_back(credits, now, quantum);
    }
}
