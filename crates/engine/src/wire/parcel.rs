//! Packets and credits as they travel between hosts: in their narrow forms, many to a *parcel*.
//!
//! A parcel has the events of one lane for one host. It refers to nothing outside itself, so any worker can write one at
//! any time, and a relay passes it on unread. Its contents are [sorted](super::lane) on a slow network and [plain] on a fast one,
//! unless the lane's own bytes are fewer.
//!
//! ```text
//! the tag of a parcel | its label | its contents
//! ```

use serde::{Deserialize, Serialize};
use warpsim_model::kernel::Narrow;
use warpsim_model::{LpId, Time};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::append::append;
use super::entry::Malformed;
use super::lane::LaneCoder;
use super::plain;

/// The first byte of a parcel.
const TAG: u8 = 1;
/// The most events in a parcel, so that the work on it stays in the cache.
const MOST_EVENTS: usize = 2048;

/// The kinds of narrow event.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Lane {
    Packets,
    Credits,
}

/// A narrow event, which is a few words of which any values are valid.
pub(crate) trait Parcelled: Narrow + FromBytes + IntoBytes + Immutable {
    const LANE: Lane;
    const WORDS: usize = size_of::<Self>() / size_of::<u32>();
}

impl Parcelled for warpsim_model::kernel::Arrival {
    const LANE: Lane = Lane::Packets;
}

impl Parcelled for warpsim_model::kernel::Refund {
    const LANE: Lane = Lane::Credits;
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Coding {
    Raw,
    Plain,
    Sorted,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Label {
    /// The receiver of one of the events. All take the same route.
    pub to: LpId,
    /// The base of their times.
    pub base: Time,
    pub lane: Lane,
    coding: Coding,
    events: usize,
    bytes: usize,
}

/// A parcel in a frame.
pub(crate) struct Parcel<'frame> {
    pub label: Label,
    contents: &'frame [u8],
    /// All of it, as it is to be relayed.
    pub whole: &'frame [u8],
}

impl<'frame> Parcel<'frame> {
    /// Takes a parcel off the front of `frame`, if that begins with one.
    pub fn take(frame: &mut &'frame [u8]) -> Result<Option<Self>, Malformed> {
        let [TAG, rest @ ..] = *frame else { return Ok(None) };
        let (label, rest): (Label, _) = postcard::take_from_bytes(rest).map_err(|_| Malformed::Framing)?;
        let parts = rest.split_at_checked(label.bytes).filter(|_| (1..=MOST_EVENTS).contains(&label.events));
        let (contents, rest) = parts.ok_or(Malformed::Framing)?;
        let whole = &frame[..frame.len() - rest.len()];
        *frame = rest;
        Ok(Some(Self { label, contents, whole }))
    }
}

/// Writes and opens parcels. It keeps nothing between them but its memory.
#[derive(Default)]
pub(crate) struct Packer {
    /// Whether it sorts what it writes. It reads every kind.
    sorts: bool,
    coder: LaneCoder,
    compressed: Vec<u8>,
    /// The events of the last parcel that was opened, in words that are aligned for any.
    opened: Vec<u64>,
}

impl Packer {
    pub fn new(sorts: bool) -> Self {
        Self { sorts, ..Self::default() }
    }

    /// Appends events that all take one route to `frame`. They keep no order.
    pub fn write<T: Parcelled>(&mut self, events: &[T], base: Time, frame: &mut Vec<u8>) {
        for events in events.chunks(MOST_EVENTS) {
            self.compressed.clear();
            let coding = if self.sorts { self.sort(events) } else { self.trim(events) };
            let (coding, contents) = match self.compressed.len() < size_of_val(events) {
                true => (coding, &self.compressed[..]),
                false => (Coding::Raw, events.as_bytes()),
            };
            let (to, bytes) = (events[0].address().to(), contents.len());
            let label = Label { to, base, lane: T::LANE, coding, events: events.len(), bytes };
            append(&(TAG, label), frame);
            frame.extend_from_slice(contents);
        }
    }

    fn sort<T: Parcelled>(&mut self, events: &[T]) -> Coding {
        let words = <[u32]>::ref_from_bytes(events.as_bytes()).expect("a narrow event is whole words");
        let addresses = events.iter().map(Narrow::address);
        let links = addresses.map(|it| u64::from(it.to().0) << u16::BITS | u64::from(it.port()));
        self.coder.write(words, T::WORDS, links, &mut self.compressed);
        Coding::Sorted
    }

    fn trim<T: Parcelled>(&mut self, events: &[T]) -> Coding {
        plain::write(events, &mut self.compressed);
        Coding::Plain
    }

    /// The events of a parcel of their lane. If that was garbled, so may they be.
    pub fn open<T: Parcelled>(&mut self, Parcel { label, contents, .. }: &Parcel) -> Result<&[T], Malformed> {
        let length = label.events * size_of::<T>();
        self.opened.resize(self.opened.len().max(length.div_ceil(size_of::<u64>())), 0);
        let bytes = &mut self.opened.as_mut_bytes()[..length];
        match label.coding {
            Coding::Raw if contents.len() == length => bytes.copy_from_slice(contents),
            Coding::Plain => {
                let mut rest = *contents;
                let table = plain::Table::<T>::take(&mut rest)?;
                if table.len() != label.events || !rest.is_empty() {
                    return Err(Malformed::Framing);
                }
                table.read(<[T]>::mut_from_bytes(bytes).expect("they are aligned, and of the right length"));
            }
            // No two events are the same, so each takes a bit at least. A short frame can't hold a vast number.
            Coding::Sorted if label.events <= 8 * contents.len() => {
                let words = <[u32]>::mut_from_bytes(bytes).expect("a narrow event is whole words");
                self.coder.read(contents, words, T::WORDS)?;
            }
            _ => return Err(Malformed::Framing),
        }
        Ok(<[T]>::ref_from_bytes(bytes).expect("they are aligned, and of the right length"))
    }
}

#[cfg(test)]
mod tests {
    use warpsim_model::kernel::Arrival;
    use warpsim_model::mix;

    use super::*;

    /// Packets on eight links, whose words have this many random bits, each in other places.
    fn packets(count: u64, bits: u32) -> Vec<Arrival> {
        let packet = |number: u64| {
            let word =
                |word| (mix(number << 8 | word) as u32).unbounded_shr(32 - bits).rotate_left(5 * word as u32);
            let mut bytes = Vec::from_iter((2..Arrival::WORDS as u64).map(word).flat_map(u32::to_le_bytes));
            bytes.extend(((mix(number) % 8) << 40 | number).to_le_bytes());
            Arrival::read_from_bytes(&bytes).unwrap()
        };
        (0..count).map(packet).collect()
    }

    fn write(packets: &[Arrival], sorts: bool) -> Vec<u8> {
        let mut frame = Vec::new();
        Packer::new(sorts).write(packets, Time::ZERO, &mut frame);
        frame
    }

    fn read(mut frame: &[u8]) -> Result<Vec<Arrival>, Malformed> {
        let (mut packer, mut packets) = (Packer::default(), Vec::new());
        while let Some(parcel) = Parcel::take(&mut frame)? {
            packets.extend(packer.open::<Arrival>(&parcel)?);
        }
        Ok(packets)
    }

    #[test]
    fn packets_come_back_whatever_their_number_and_their_bits() {
        let as_set = |packets: &[Arrival]| {
            let mut all = Vec::from_iter(packets.iter().map(|packet| packet.as_bytes().to_vec()));
            all.sort_unstable();
            all
        };
        for count in (1..40).chain([5000]) {
            for bits in [0, 1, 9, 13, 31, 32] {
                let packets = packets(count, bits);
                assert!(
                    [false, true]
                        .map(|sorts| as_set(&read(&write(&packets, sorts)).unwrap()))
                        .iter()
                        .all(|it| *it == as_set(&packets))
                );
            }
        }
    }

    #[test]
    fn a_compressed_packet_takes_a_byte_more_than_the_bits_that_vary_in_its_header_at_most() {
        assert!(write(&packets(1000, 8), true).len() < 1000 * (Arrival::WORDS - 2 + 1));
    }

    #[test]
    fn a_compressed_parcel_that_is_cut_short_is_refused_and_a_garbled_one_causes_no_panic() {
        let frames = [false, true].map(|sorts| write(&packets(40, 5), sorts));
        for (frame, at) in frames.iter().flat_map(|frame| (1..frame.len()).map(move |at| (frame, at))) {
            assert_eq!(read(&frame[..at]).err(), Some(Malformed::Framing));
            for flipped in [1, 0x80, 0xff, mix(at as u64) as u8] {
                let mut garbled = frame.clone();
                garbled[at] ^= flipped;
                _ = read(&garbled);
            }
        }
    }
}
