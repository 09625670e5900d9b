//! Events and anti-messages as they travel between hosts, where a byte costs more than a dozen instructions.
//!
//! They go in *batches*. In a batch, each [`Entry`] is a [row] of numbers in the [table] for its form.
//! Both ends of a connection keep a [`Dictionary`] of the model's links, with the last row that crossed each. A
//! table is sorted by link, and only its differences from those rows are sent, [column by column](mod@column).
//! Where the network is fast that is not worth its time, and tables are sent [plain].
//!
//! A batch keeps no order, except that its anti-messages come first. An anti-message names its event by key
//! alone, and a key can recur after a rollback. So an anti-message must go in a later batch than its own event,
//! and in no later one than the next event with that key.

mod bits;
mod codec;
mod column;
mod links;
mod plain;
mod row;
mod table;

pub use codec::{Codec, Dictionary};
use postcard::ser_flavors::Flavor;
use serde::Serialize;
use warpsim_model::{Credit, Envelope, Key};

/// What one host sends another.
#[derive(Clone, Copy, Debug, Serialize, serde::Deserialize)]
pub enum Entry<E> {
    /// An ordinary event.
    Event(Envelope<E>),
    /// A credit that will never be cancelled.
    Credit(Envelope<Credit>),
    /// Cancels the event with this key and receiver.
    AntiMessage(Envelope<()>),
}

impl<E: Copy> Entry<E> {
    /// Its key and its receiver.
    #[inline(always)]
    pub fn address(&self) -> Envelope<()> {
        match *self {
            Self::Event(envelope) => envelope.map(drop),
            Self::Credit(envelope) => envelope.map(drop),
            Self::AntiMessage(envelope) => envelope,
        }
    }
}

/// A batch or a frame that no sound worker sends. Part of it may have been taken, so the epoch must end.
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
    #[error("a report would take GVT back to {0:?}")]
    Gvt(Key),
}

/// Serialises `value` onto the end of `bytes`.
#[inline]
pub(crate) fn append(value: &impl Serialize, bytes: &mut Vec<u8>) {
    struct Append<'a>(&'a mut Vec<u8>);

    impl Flavor for Append<'_> {
        type Output = ();

        #[inline]
        fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
            self.0.push(byte);
            Ok(())
        }

        // Slices here are a few bytes long, for which a loop beats a call to `memcpy`.
        #[inline]
        fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
            bytes.iter().try_for_each(|&byte| self.try_push(byte))
        }

        fn finalize(self) -> postcard::Result<()> {
            Ok(())
        }
    }

    postcard::serialize_with_flavor(value, Append(bytes)).expect("states and events must be serialisable");
}
