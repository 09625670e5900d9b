//! What watches one part of a replay.

use warpsim_model::kernel::Envelope;
use warpsim_model::{LpId, Model};

/// It sees the events of some consecutive LPs in order, and hears of the rest only by notes.
pub trait Watcher<M: Model>: Send {
    /// What it tells the watchers of other parts. A note arrives before any event that was sent at its time or later.
    type Note: Send;

    /// Takes an event, or none for the start of an LP, with what was sent and observed.
    fn watch(
        &mut self,
        event: Option<&Envelope<M::Event>>,
        sends: &[Envelope<M::Event>],
        seen: &[M::Observation],
    );

    /// Takes all the notes that other parts have sent it.
    fn read(&mut self, notes: &mut Vec<Self::Note>);

    /// For speed only: brings what it uses often into the cache, since many events are about to happen.
    fn warm_up(&self) {}

    /// The notes that are yet to be sent, each to whoever watches an LP.
    fn outbox(&mut self) -> &mut Vec<(LpId, Self::Note)>;
}
