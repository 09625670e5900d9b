//! Running an LP through a stretch of time in one call.

use std::convert::Infallible;

use crate::{Context, Group, Impossible, LpId, Model, Packets, Time};

/// For speed only: takes an LP's [packets](crate::Wires::send_packet) many at a time, and does its own work in between,
/// for which a handler needs [wake-ups](Context::wake_at).
///
/// There is one rule: **splitting a call changes nothing.** Whether it is called once for a stretch of time, or for
/// each part of that, or the handler gets each packet and each wake-up, the LP is left in the same state and has sent the
/// same events. The work that is due at a time comes before the events of that time.
///
/// The handler still gets all other events, and the engine ends a call before each. If a call fails, the run goes back to
/// its last checkpoint, and the handler takes that stretch alone.
pub trait Advance<M: Model>: Sized {
    /// Takes the `packets`, and does all that is due up to the time `through`, which none of them is later than. It
    /// [sets the time](Context::set_time) as it goes.
    ///
    /// If it is [interrupted](Context::is_interrupted) by an event that it has scheduled for its own LP, it must return
    /// before it takes another packet, or goes on to a later time.
    fn advance(
        &mut self,
        lp: &mut M::Lp,
        packets: &mut Packets,
        through: Time,
        cx: &mut Context<M>,
    ) -> Result<(), Impossible>;

    /// A time before which an LP has no work of its own. It spares the calls that would find nothing to do.
    #[inline]
    fn due(&self, _lp: &M::Lp) -> Time {
        Time::ZERO
    }

    /// Before a switch takes these `packets`, in a stretch that begins `now` or later: a group of it and its endpoints, if that is
    /// likely to pay. When the engine `insists`, in order to check it, there is one wherever there can be.
    #[inline]
    fn gather(
        &mut self,
        _lp: (LpId, &mut M::Lp),
        _packets: &Packets,
        (_now, _insists): (Time, bool),
    ) -> Option<Box<dyn Group<M>>> {
        None
    }

    /// Prefetches what an LP points to, two turns before it has these `packets`, and these `events` among others.
    #[inline]
    fn fetch_early<'e>(&self, _lp: &M::Lp, _packets: &Packets, _events: impl Iterator<Item = &'e M::Event>) {}

    /// Prefetches what that points to in its turn, one turn before.
    #[inline]
    fn fetch_late<'e>(&self, _lp: &M::Lp, _packets: &Packets, _events: impl Iterator<Item = &'e M::Event>) {}

    /// After the last call: [observes](Context::observe) the sums of what it has put off observing.
    #[inline]
    fn finish(self, _cx: &mut Context<M>) {}
}

/// That of a model which has none.
impl<M: Model> Advance<M> for Infallible {
    fn advance(
        &mut self,
        _: &mut M::Lp,
        _: &mut Packets,
        _: Time,
        _: &mut Context<M>,
    ) -> Result<(), Impossible> {
        match *self {}
    }
}
