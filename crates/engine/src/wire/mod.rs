//! Batches of events and anti-messages, as they travel between hosts.
//!
//! A batch is a run of entries, in words of eight bytes. Each entry stands alone and shows its receiver
//! and its length:
//!
//! ```text
//! receiver: 3 bytes | tag: 1 | the event's first 4 | time: 8 | order: 8 | the rest of the event
//! ```
//!
//! Widths are fixed, and the [`Codec`] then leaves out the bits that do not vary.
//!
//! An anti-message names its event by key alone. A key can recur after a rollback, with another payload,
//! but every route is first in, first out, so the anti-message always arrives after its own event and
//! before the next.

mod bits;
mod codec;

pub use codec::Codec;
use postcard::ser_flavors::Flavor;
use serde::Serialize;
use warpsim_model::{Envelope, Event, Key, LpId, Packed};

pub(crate) type Word = [u8; 8];

/// The bytes of an entry up to the end of its key, and of the longest that holds a [`Packed`] event.
const HEAD: usize = 24;
const LONGEST_PACKED: usize = HEAD + 4 * (Packed::FIELDS - 1);

/// An entry's form, and how many words follow its head. The forms that are not named here are the model's.
#[derive(Clone, Copy)]
struct Tag(u8);

impl Tag {
    /// The event is as serde has it, and lies wholly after the head.
    const SERDE: u8 = Packed::FORMS;
    /// Likewise, but too long for the tag. Its count of words stands in the first word.
    const LONG: u8 = Self::SERDE + 1;
    const ANTI: u8 = Self::LONG + 1;
    const MOST_WORDS: usize = 15;

    #[inline]
    fn new(form: u8, words: u8) -> Self {
        Self(form << 4 | words)
    }

    #[inline]
    fn of(first: &Word) -> Self {
        Self(first[3])
    }

    #[inline]
    fn form(self) -> u8 {
        self.0 >> 4
    }

    /// The words that every entry with this tag has.
    #[inline]
    fn words(self) -> usize {
        HEAD / 8 + usize::from(self.0 & 15)
    }

    /// The words that one entry has besides.
    #[inline]
    fn loose_words(self, first: &Word) -> usize {
        if self.form() == Self::LONG { (u64::from_le_bytes(*first) >> 32) as usize } else { 0 }
    }
}

/// One entry of a batch.
pub(crate) struct Entry<'a> {
    pub to: LpId,
    pub key: Key,
    tag: Tag,
    length: usize,
    /// The batch from this entry on.
    onward: &'a [u8],
}

impl Entry<'_> {
    /// The event, or `None` if this is an anti-message.
    #[inline]
    pub fn open<E: Event>(&self) -> Result<Option<Envelope<E>>, Malformed> {
        let event = match self.tag.form() {
            Tag::ANTI => return Ok(None),
            Tag::SERDE | Tag::LONG => postcard::from_bytes(&self.onward[HEAD..self.length]).ok(),
            form => {
                let (bytes, mut spare);
                if let Some(whole) = self.onward.first_chunk() {
                    bytes = whole;
                } else {
                    spare = [0; LONGEST_PACKED];
                    spare[..self.onward.len()].copy_from_slice(self.onward);
                    bytes = &spare;
                }
                let fields = std::array::from_fn(|i| u32::from_le_bytes(bytes.as_chunks().0[field_place(i)]));
                E::unpack(&Packed { form, length: 1 + 2 * (self.tag.0 & 15), fields })
            }
        };
        Ok(Some(Envelope { key: self.key, to: self.to, event: event.ok_or(Malformed::Event(self.key))? }))
    }
}

/// A packed event as its receiver may find it: filled up to a whole word, and followed by other entries.
pub(crate) fn as_received(Packed { form, length, mut fields }: Packed) -> Packed {
    fields.iter_mut().skip(length.into()).for_each(|unused| *unused = 0xdead_beef);
    Packed { form, length: length | 1, fields }
}

/// Where a packed event's field lies in its entry, in steps of four bytes.
#[inline]
fn field_place(field: usize) -> usize {
    if field == 0 { 1 } else { HEAD / 4 + field - 1 }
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
}

/// Takes the first entry off a batch that is not empty.
#[inline]
pub(crate) fn take_entry<'a>(batch: &mut &'a [u8]) -> Result<Entry<'a>, Malformed> {
    let onward = *batch;
    let [first, time, order] = onward.as_chunks().0.first_chunk().ok_or(Malformed::Framing)?;
    let tag = Tag::of(first);
    let length = 8 * (tag.words() + tag.loose_words(first));
    *batch = onward.get(length..).ok_or(Malformed::Framing)?;
    let key = Key::from_plain([u64::from_le_bytes(*time), u64::from_le_bytes(*order)]);
    Ok(Entry { to: LpId(u64::from_le_bytes(*first) as u32 % LpId::LIMIT), key, tag, length, onward })
}

/// Adds an event to a batch.
#[inline]
pub(crate) fn push_event<E: Event>(batch: &mut Vec<u8>, envelope: &Envelope<E>) {
    let Some(Packed { form, length, fields }) = envelope.event.pack() else {
        return push_serialised(batch, envelope);
    };
    assert!(form < Packed::FORMS && usize::from(length) <= Packed::FIELDS, "an event was packed wrongly");
    let (tag, mut bytes) = (Tag::new(form, length / 2), [0; LONGEST_PACKED]);
    bytes[..HEAD].copy_from_slice(head(envelope.to, tag, envelope.key).as_flattened());
    for (i, field) in fields.into_iter().enumerate() {
        bytes.as_chunks_mut().0[field_place(i)] = field.to_le_bytes();
    }
    // Writing all the bytes and taking some back is quicker than a copy of unknown length.
    let end = batch.len() + 8 * tag.words();
    batch.extend_from_slice(&bytes);
    batch.truncate(end);
}

/// Adds an anti-message to a batch.
pub(crate) fn push_anti_message(batch: &mut Vec<u8>, to: LpId, key: Key) {
    batch.extend_from_slice(head(to, Tag::new(Tag::ANTI, 0), key).as_flattened());
}

#[inline]
fn head(to: LpId, tag: Tag, key: Key) -> [Word; HEAD / 8] {
    let [time, order] = key.to_plain();
    [u64::from(to.0) | u64::from(tag.0) << 24, time, order].map(u64::to_le_bytes)
}

#[inline]
fn push_serialised<E: Event>(batch: &mut Vec<u8>, envelope: &Envelope<E>) {
    let start = batch.len();
    batch.extend_from_slice(head(envelope.to, Tag::new(Tag::LONG, 0), envelope.key).as_flattened());
    append(&envelope.event, batch);
    batch.resize(batch.len().next_multiple_of(8), 0);
    match (batch.len() - start - HEAD) / 8 {
        words @ ..=Tag::MOST_WORDS => batch[start + 3] = Tag::new(Tag::SERDE, words as u8).0,
        words => batch[start + 4..start + 8].copy_from_slice(&(words as u32).to_le_bytes()),
    }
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

#[cfg(test)]
mod tests {
    use serde::Deserialize;
    use warpsim_model::mix;

    use super::*;

    #[derive(Clone, Copy, Debug, PartialEq, Hash, Serialize, Deserialize)]
    #[expect(clippy::large_enum_variant, reason = "one must be too long for a tag")]
    pub enum Sample {
        Serialised([u64; 32]),
        Narrow([u32; 2]),
        Widest([u32; Packed::FIELDS]),
    }

    impl Event for Sample {
        fn pack(&self) -> Option<Packed> {
            match *self {
                Self::Serialised(_) => None,
                Self::Narrow(fields) => Some(Packed::new(0, fields)),
                Self::Widest(fields) => Some(Packed::new(Packed::FORMS - 1, fields)),
            }
        }

        fn unpack(&Packed { form, fields, .. }: &Packed) -> Option<Self> {
            Some(if form == 0 { Self::Narrow([fields[0], fields[1]]) } else { Self::Widest(fields) })
        }
    }

    type Sent = (Key, LpId, Option<Sample>);

    /// Short, long and packed events and anti-messages, and their batch.
    pub fn assorted_batch(entries: u64) -> (Vec<Sent>, Vec<u8>) {
        let sample = |i: u64| match mix(i + entries) % 5 {
            0 => None,
            1 => Some(Sample::Serialised([i; 32])),
            2 => Some(Sample::Serialised([!i; 32])),
            3 => Some(Sample::Narrow([mix(i) as u32, i as u32])),
            _ => Some(Sample::Widest(std::array::from_fn(|field| mix(i) as u32 >> field))),
        };
        let key = |i| Key::from_bits(u128::from(mix(i)) << (i % 65) | u128::from(mix(!i)));
        let sent: Vec<_> =
            (0..entries).map(|i| (key(i), LpId(LpId::LIMIT - 1 - i as u32), sample(i))).collect();
        let mut batch = Vec::new();
        for &(key, to, event) in &sent {
            match event {
                Some(event) => push_event(&mut batch, &Envelope { key, to, event }),
                None => push_anti_message(&mut batch, to, key),
            }
        }
        (sent, batch)
    }

    #[test]
    fn entries_of_all_kinds_come_back() {
        for (sent, batch) in (0..40).map(assorted_batch) {
            let (mut rest, mut received) = (&batch[..], Vec::new());
            while !rest.is_empty() {
                let entry = take_entry(&mut rest).unwrap();
                received.push((entry.key, entry.to, entry.open().unwrap().map(|envelope| envelope.event)));
            }
            assert_eq!(received, sent);
        }
    }
}
