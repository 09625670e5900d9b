//! Running several events of one LP in a row.

use crate::{Context, Header, Impossible, Model};

/// Some events of one LP, for which an engine would like [the handler in two parts](Model::visit).
pub trait Visit<M: Model> {
    /// Runs them in their order, with a `state` that is taken from the LP. The first function gets each
    /// [packet](crate::Wires::send_packet) with its port, and the second each [alarm](crate::Event::as_alarm).
    fn each<S>(
        self,
        state: &mut S,
        on_packet: impl FnMut(&mut S, u16, &Header, &mut Context<M>) -> Result<(), Impossible>,
        on_alarm: impl FnMut(&mut S, &M::Event, &mut Context<M>) -> Result<(), Impossible>,
    );
}
