//! Running several events of one LP in a row.

use crate::{Context, Header, Impossible, Model};

/// The events of some LPs, for which an engine would like [the busiest parts of the handler](Model::visit).
pub trait Visits<M: Model> {
    /// Runs them, one LP after another. Where `select` finds a state in the LP, `on_packet` gets each
    /// [packet](crate::Wires::send_packet) with its port, and `on_alarm` is called for each event that is this
    /// [`alarm`](crate::Event::as_alarm). Both must do just what the handler would, which gets all other events.
    ///
    /// Their context does not know the event's [sender](Context::sender) or its [moment](Context::moment).
    fn each<S>(
        self,
        select: impl Fn(&mut M::Lp) -> Option<&mut S>,
        on_packet: impl FnMut(&mut S, u16, &Header, &mut Context<M>) -> Result<(), Impossible>,
        alarm: M::Event,
        on_alarm: impl FnMut(&mut S, &mut Context<M>),
    );
}
