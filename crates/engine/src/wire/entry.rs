//! What a batch holds, and what can be wrong with one.

use serde::Serialize;
use warpsim_model::kernel::{Envelope, Key};

/// What one host sends another.
#[derive(Clone, Copy, Debug, Serialize, serde::Deserialize)]
pub enum Entry<E> {
    /// An ordinary event.
    Event(Envelope<E>),
    /// Cancels an event with this key and receiver. The number tells it from others that have them too.
    AntiMessage(Envelope<u64>),
}

impl<E: Copy> Entry<E> {
    /// Its key and its receiver.
    #[inline(always)]
    pub fn address(&self) -> Envelope<()> {
        match *self {
            Self::Event(envelope) => envelope.map(drop),
            Self::AntiMessage(envelope) => envelope.map(drop),
        }
    }
}

/// A corrupt batch or frame. Part of it may have been delivered already, so the epoch must end.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum Malformed {
    #[error("a batch of events is cut short or garbled")]
    Framing,
    #[error("the event at {0:?} did not survive being packed or serialised")]
    Event(Key),
    #[error("the event at {0:?} came by a route that its sender and receiver rule out")]
    Route(Key),
    #[error("the event at {0:?} arrived below the horizon, or at the end of time")]
    Time(Key),
    #[error("the anti-message for {0:?} found no event")]
    Unmatched(Key),
    #[error("the event at {0:?} came twice")]
    Repeated(Key),
    #[error("a report would take GVT back to {0:?}")]
    Gvt(Key),
    #[error("a report by which a checkpoint at {0:?} would leave earlier events uncommitted")]
    Cut(Key),
}
