//! What a handler's sends go into while the engine runs a *quantum* of safe events.
//!
//! Nearly every send is *routine*: it keeps to the lookahead, and can't affect the LPs that are running. Its checks then
//! take a few comparisons, and it is written straight into its bucket of the block's calendar, or into a list of those that
//! go elsewhere. Any other send goes to [`Effects::sends`](super::Effects::sends), as all do outside a quantum.

use std::hint::select_unpredictable;

use super::lists::UNFILED;
use super::{Buckets, EarlyCredits, LpSpan, REACH, RING, STAGES, Spacing, list_of};
use crate::wires::outbox::Outgoing;
use crate::{Envelope, Link, LpId, Time};

/// There are delays that are too short for each of the three degrees of [closeness](super::Neighbours::closeness), and
/// for a link of this class, which leads from a [switch](crate::Model::is_switch) to another kind of LP in its segment.
pub const DOWNLINK: usize = 3;

/// Buckets hold narrow events only if they are no longer than this.
pub const LONGEST_NARROW: Time = Time(REACH.0 / 2);

/// The settings of the quantum in hand, and the buckets that the block has lent it.
pub struct Quantum<E: Copy> {
    /// By [kind](Link::kind) of link, the delays that are not routine.
    too_soon: [Threshold; 4 * STAGES],
    /// An LP's own events are not routine if they are due by this time.
    end: Threshold,
    /// A send goes into a bucket if it is for one of these LPs, and is due before this time.
    pub block: LpSpan,
    pub(crate) filed_before: Time,
    /// The same for a narrow send; and one that is due from then on must be in an envelope.
    pub(crate) narrow_filed_before: Time,
    pub(crate) narrow_before: Time,
    /// What moves the number of a time's bucket in the ring to the top of a word.
    pub(crate) bucket_scale: u64,
    /// Those of the block's calendar.
    pub buckets: Buckets<E>,
    /// The packets that [outboxes](crate::Outbox) have taken.
    pub outgoing: Outgoing,
    /// The quantum's own credits.
    pub early: EarlyCredits,
    /// One [alarm](crate::Event::as_alarm) that is due within the quantum, and so before `alarms_before`.
    pub alarm: Option<Envelope<u32>>,
    pub(crate) alarms_before: Time,
    /// Set when a handler has made a send that is not routine, or has recalled a credit.
    pub needs_attention: bool,
    /// How many events have gone to handlers in the midst of hops.
    pub handlers_run: u64,
}

/// The longest time that is too short. It is signed, so that the same comparison also refuses one that could overflow.
#[derive(Clone, Copy)]
struct Threshold(i64);

impl Threshold {
    const NEVER: Self = Self(i64::MAX);

    #[inline]
    fn below(least: Time) -> Self {
        Self(least.0.saturating_sub(1).try_into().unwrap_or(i64::MAX))
    }

    #[inline(always)]
    fn is_passed_by(self, time: Time) -> bool {
        time.0 as i64 > self.0
    }
}

impl<E: Copy> Default for Quantum<E> {
    fn default() -> Self {
        Self {
            too_soon: [Threshold::NEVER; _],
            end: Threshold::NEVER,
            narrow_filed_before: Time::ZERO,
            narrow_before: Time::ZERO,
            filed_before: Time::ZERO,
            bucket_scale: 0,
            block: LpSpan::default(),
            buckets: Buckets::default(),
            outgoing: Outgoing::default(),
            early: EarlyCredits::default(),
            alarm: None,
            alarms_before: Time::ZERO,
            needs_attention: false,
            handlers_run: 0,
        }
    }
}

impl<E: Copy> Quantum<E> {
    /// Begins a quantum whose events are due by `end`, in a bucket that begins at `base` and has this `spacing`.
    /// It is given the least routine delay for each class of link.
    #[inline]
    pub fn open(
        &mut self,
        (base, spacing): (Time, Spacing),
        end: Time,
        least_delays: [Time; 4],
        filed_before: Time,
    ) {
        self.needs_attention = false;
        if let Ok(end) = i64::try_from(end.0) {
            self.too_soon = std::array::from_fn(|kind| Threshold::below(least_delays[kind / STAGES]));
            (self.end, self.alarms_before) = (Threshold(end), Time(end as u64));
            self.narrow_before = if spacing.length() <= LONGEST_NARROW { base + REACH } else { Time::ZERO };
            (self.filed_before, self.narrow_filed_before) =
                (filed_before, filed_before.min(self.narrow_before));
            self.bucket_scale = spacing.scale();
        }
    }

    /// Ends it, so that no send is routine.
    #[inline]
    pub fn close(&mut self) {
        (self.too_soon, self.end) = ([Threshold::NEVER; _], Threshold::NEVER);
        self.refuse_alarms();
    }

    /// From now on an alarm is a send like any other. Returns the one that is set, if any.
    #[inline]
    pub fn refuse_alarms(&mut self) -> Option<Envelope<u32>> {
        self.alarms_before = Time::ZERO;
        self.alarm.take()
    }

    /// Whether a send over this link is routine.
    #[inline(always)]
    pub(crate) fn is_routine(&self, delay: Time, link: Link) -> bool {
        self.too_soon[link.kind()].is_passed_by(delay)
    }

    /// A bit for each class of link over which it is.
    #[inline(always)]
    pub(crate) fn routine_classes(&self, delay: Time) -> u8 {
        (0..=DOWNLINK).fold(0, |classes, class| {
            classes | u8::from(self.too_soon[class * STAGES].is_passed_by(delay)) << class
        })
    }

    /// The same for an event that an LP schedules for itself.
    #[inline(always)]
    pub(crate) fn is_routine_at(&self, time: Time) -> bool {
        self.end.is_passed_by(time)
    }

    /// The list that a routine send is written to, if it is due early enough to be filed.
    #[inline(always)]
    pub(crate) fn list_for(&self, (to, stage): (LpId, usize), time: Time) -> usize {
        let bucket = time.0.wrapping_mul(self.bucket_scale) >> (u64::BITS - RING.ilog2());
        select_unpredictable(self.block.holds(to), list_of(bucket, stage), UNFILED)
    }
}
