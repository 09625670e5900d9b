//! Sending a large value in parts, so that no message is large.
//!
//! A disk's inventory and an epoch's plan grow as a run goes on. Messages are repeated until they are answered, so whole
//! ones would fill the links, and hold up the heartbeats behind them. Instead the receiver says how much it has, and each
//! message carries the part that comes next.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const PART_BYTES: usize = 8 << 10;

/// A value at its sender.
#[derive(Default)]
pub(crate) struct Encoded {
    /// Tells it from the other values that the receiver may have parts of.
    id: u64,
    bytes: Vec<u8>,
}

/// How much of a value its receiver has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Receipt {
    id: u64,
    pub bytes: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Part {
    after: Receipt,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
    is_last: bool,
}

/// A value at its receiver.
pub(crate) struct Assembly<T> {
    receipt: Receipt,
    bytes: Vec<u8>,
    value: Option<T>,
}

impl Encoded {
    pub fn new(id: u64, value: &impl Serialize) -> Self {
        Self { id, bytes: postcard::to_stdvec(value).expect("it is plain data") }
    }

    fn received(&self, receipt: Receipt) -> usize {
        if receipt.id == self.id { receipt.bytes.min(self.bytes.len()) } else { 0 }
    }

    /// Whether a receiver lacks one part at most.
    pub fn is_nearly_received(&self, receipt: Receipt) -> bool {
        self.received(receipt) + PART_BYTES >= self.bytes.len()
    }

    pub fn parts(&self) -> impl Iterator<Item = Part> {
        (0..self.bytes.len()).step_by(PART_BYTES).map(|bytes| self.part_after(Receipt { id: self.id, bytes }))
    }

    /// The part that a receiver needs next. It is empty if that has them all.
    pub fn part_after(&self, receipt: Receipt) -> Part {
        let start = self.received(receipt);
        let end = self.bytes.len().min(start + PART_BYTES);
        let after = Receipt { id: self.id, bytes: start };
        Part { after, bytes: self.bytes[start..end].into(), is_last: end == self.bytes.len() }
    }
}

impl<T> Default for Assembly<T> {
    fn default() -> Self {
        Self { receipt: Receipt::default(), bytes: Vec::new(), value: None }
    }
}

impl<T: DeserializeOwned> Assembly<T> {
    /// Adds a part, if it is the next. One of another value displaces all that came before.
    pub fn add(&mut self, part: &Part) {
        if part.after.id != self.receipt.id {
            *self = Self { receipt: Receipt { id: part.after.id, bytes: 0 }, ..Self::default() };
        }
        if part.after == self.receipt && !part.bytes.is_empty() {
            self.bytes.extend(&part.bytes);
            self.receipt.bytes += part.bytes.len();
            if part.is_last {
                self.value = postcard::from_bytes(&std::mem::take(&mut self.bytes)).ok();
            }
        }
    }

    pub fn receipt(&self) -> Receipt {
        self.receipt
    }

    /// The value, once all its parts have come.
    pub fn value(&self) -> Option<&T> {
        self.value.as_ref()
    }
}
