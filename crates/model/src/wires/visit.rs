//! Running several events of one LP in a row.

use crate::{Batch, Context, Header, Impossible, Model};

/// The events of some LPs, for which an engine would like [a visitor](Model::visit).
pub trait Visits<M: Model> {
    /// Runs them, one LP after another.
    fn each(self, visitor: impl Visitor<M>);
}

/// The busiest parts of a handler. Each must do just what the handler would, which gets all other events. If one
/// fails, the run goes back to its last checkpoint, and the handler takes that stretch alone.
pub trait Visitor<M: Model>: Sized {
    /// What they work on.
    type State;

    /// The one [alarm](crate::Event::as_alarm) that it takes.
    const ALARM: M::Event;

    /// Whether it is to be offered [batches](Self::on_batch).
    const TAKES_BATCHES: bool = false;

    /// Prefetches what an LP points to, a few visits before it has so many `events`. If it returns false, the first few of
    /// those are [anticipated](Model::anticipate).
    #[inline]
    fn fetch_early(&self, _lp: &M::Lp, _events: usize) -> bool {
        false
    }

    /// Prefetches what that points to in its turn, one visit before it has these `packets`.
    #[inline]
    fn fetch_late<'h>(&self, _lp: &M::Lp, _packets: impl Iterator<Item = &'h Header>) {}

    /// Finds its state in an LP, unless the handler is to get all its events.
    fn select<'lp>(&self, lp: &'lp mut M::Lp) -> Option<&'lp mut Self::State>;

    /// Takes a [packet](crate::Wires::send_packet) that has come to a port.
    fn on_packet(
        &mut self,
        state: &mut Self::State,
        packet: (u16, &Header),
        cx: &mut Context<M>,
    ) -> Result<(), Impossible>;

    /// Takes its alarm.
    fn on_alarm(&mut self, state: &mut Self::State, cx: &mut Context<M>);

    /// Is offered all the packets of a visit that has nothing else but alarms, not even credits. It may take them in any order,
    /// and ahead of the alarms, if the LP's state after the visit and all that it sends stay the same. Otherwise it changes
    /// nothing and returns false. It must [set the time](crate::Lanes::set_time) before it sends.
    #[inline]
    fn on_batch(&mut self, _state: &mut Self::State, _batch: Batch, _cx: &mut Context<M>) -> bool {
        false
    }

    /// After the last visit: [observes](Context::observe) the sums of what it has put off observing.
    #[inline]
    fn finish(self, _cx: &mut Context<M>) {}
}
