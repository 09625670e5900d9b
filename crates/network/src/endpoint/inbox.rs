//! The messages that an endpoint has part of. Each packet counts exactly once: one that belongs to no
//! open message, or that its message already has, is a copy.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};

use super::transport::Transport;
use crate::capacity::ReleaseSpare;
use crate::event::Manifest;
use crate::ids::EndpointId;
use crate::packet::Packet;
use crate::portable_map::PortableMap;

/// So many open messages are kept in the endpoint's own cache lines. Few endpoints have more.
const SLOTS: usize = 4;

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Inbox {
    slots: [Option<Incoming>; SLOTS],
    more: Option<Box<More>>,
}

/// What an endpoint needs only under incast, reordering or loss.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
struct More {
    /// The open messages that found no slot, by source, and then in the order of their sequence numbers. No list is empty.
    open: PortableMap<EndpointId, VecDeque<Incoming>>,
    /// The packets that a later one of their message has overtaken or that have been dropped, by source and
    /// sequence number, and how often each has been dropped.
    gaps: PortableMap<(EndpointId, u32), u32>,
}

impl More {
    #[inline(never)]
    fn open(&mut self, message: Incoming) {
        let messages = self.open.entry(message.source, || VecDeque::with_capacity(1));
        let is_earlier = |other: &Incoming| other.manifest.first < message.manifest.first;
        if messages.back().is_none_or(is_earlier) {
            messages.push_back(message);
        } else {
            messages.insert(messages.partition_point(is_earlier), message);
        }
    }

    /// The source's open messages, and the place among them of the one that a packet belongs to.
    #[inline(never)]
    fn find(&mut self, source: EndpointId, sequence: u32) -> Option<(&mut VecDeque<Incoming>, usize)> {
        let messages = self.open.get_mut(source)?;
        let place = match messages.front()?.has(source, sequence) {
            true => 0,
            false => messages.partition_point(|message| message.manifest.first <= sequence).checked_sub(1)?,
        };
        messages[place].has(source, sequence).then_some((messages, place))
    }

    #[inline(never)]
    fn close(&mut self, source: EndpointId, sequence: u32) -> Option<Incoming> {
        let (messages, place) = self.find(source, sequence)?;
        let message = messages.remove(place);
        messages.release_spare();
        if messages.is_empty() {
            self.open.remove(source);
        }
        message
    }

    fn note_gaps(&mut self, source: EndpointId, sequences: impl Iterator<Item = u32>) {
        sequences.for_each(|gap| _ = self.gaps.entry((source, gap), || 0));
    }
}

#[derive(Debug, Serialize, Deserialize, Portable)]
struct Incoming {
    source: EndpointId,
    manifest: Manifest,
    packets: u32,
    /// One past the sequence number of the furthest packet that has come or been dropped.
    reached: u32,
    /// How many of its packets may yet come.
    missing: u32,
    /// Whether any is lost for good.
    failed: bool,
}

impl Incoming {
    #[inline(always)]
    fn has(&self, source: EndpointId, sequence: u32) -> bool {
        (self.source == source) & (sequence.wrapping_sub(self.manifest.first) < self.packets)
    }
}

/// A message of which no more packets will come.
pub struct Closed {
    pub manifest: Manifest,
    pub failed: bool,
}

/// What a new packet did for its message.
pub struct Progress {
    pub created: Time,
    /// Whether no more packets will come, so that it is to be [closed](Inbox::close).
    pub is_over: bool,
}

impl Inbox {
    #[inline(always)]
    pub fn expect(&mut self, source: EndpointId, manifest: Manifest, transport: &Transport) {
        let (packets, first) = (transport.packets(manifest.size) as u32, manifest.first);
        let message = Incoming { source, manifest, packets, reached: first, missing: packets, failed: false };
        match self.slots.iter_mut().find(|slot| slot.is_none()) {
            Some(free) => *free = Some(message),
            None => self.more.get_or_insert_default().open(message),
        }
    }

    /// Takes a data packet in, unless it is a copy.
    #[inline(always)]
    pub fn accept(&mut self, packet: &Packet) -> Option<Progress> {
        let (source, sequence) = (packet.source, packet.sequence);
        let message = self.message_of(source, sequence)?;
        if sequence != message.reached {
            return self.accept_out_of_order(source, sequence);
        }
        (message.reached, message.missing) = (sequence + 1, message.missing - 1);
        Some(Progress { created: message.manifest.created, is_over: message.missing == 0 })
    }

    #[inline(never)]
    fn accept_out_of_order(&mut self, source: EndpointId, sequence: u32) -> Option<Progress> {
        let message = self.message_of(source, sequence)?;
        let (created, reached) = (message.manifest.created, message.reached);
        let more = self.more.get_or_insert_default();
        if sequence < reached {
            more.gaps.remove((source, sequence))?;
        }
        more.note_gaps(source, reached..sequence);
        Some(Progress { created, is_over: self.settle(source, sequence, false)? })
    }

    /// Notes that one transmission of a packet has been dropped. Once all have been, its message has failed.
    pub fn lose(&mut self, source: EndpointId, sequence: u32, transport: &Transport) -> Option<Closed> {
        let message = self.message_of(source, sequence)?;
        let reached = message.reached;
        message.reached = reached.max(sequence + 1);
        let more = self.more.get_or_insert_default();
        more.note_gaps(source, reached..=sequence);
        let drops = more.gaps.get_mut((source, sequence))?;
        *drops += 1;
        if *drops <= transport.max_retries {
            return None;
        }
        more.gaps.remove((source, sequence));
        self.settle(source, sequence, true)?.then(|| self.close(source, sequence))?
    }

    /// Notes that a message's packets from this one on will never be sent, so that it has failed.
    pub fn cut_short(&mut self, source: EndpointId, sequence: u32) -> Option<Closed> {
        let message = self.message_of(source, sequence)?;
        message.missing -= message.packets - (sequence - message.manifest.first);
        message.failed = true;
        (message.missing == 0).then(|| self.close(source, sequence))?
    }

    /// Notes that a packet has come, or is lost for good. Returns whether it was its message's last.
    fn settle(&mut self, source: EndpointId, sequence: u32, is_lost: bool) -> Option<bool> {
        let message = self.message_of(source, sequence)?;
        message.reached = message.reached.max(sequence + 1);
        (message.missing, message.failed) = (message.missing - 1, message.failed | is_lost);
        Some(message.missing == 0)
    }

    /// The slot of the message that a packet belongs to, or else a number beyond them.
    #[inline(always)]
    fn slot_of(&self, source: EndpointId, sequence: u32) -> usize {
        let has =
            |slot: &Option<Incoming>| slot.as_ref().is_some_and(|message| message.has(source, sequence));
        self.slots.iter().rev().fold(1_u32, |found, slot| found << 1 | u32::from(has(slot))).trailing_zeros()
            as usize
    }

    #[inline(always)]
    fn message_of(&mut self, source: EndpointId, sequence: u32) -> Option<&mut Incoming> {
        match self.slot_of(source, sequence) {
            slot @ ..SLOTS => self.slots[slot].as_mut(),
            _ => self.more.as_mut()?.find(source, sequence).map(|(messages, place)| &mut messages[place]),
        }
    }

    /// Takes out the message that a packet belongs to.
    #[inline]
    pub fn close(&mut self, source: EndpointId, sequence: u32) -> Option<Closed> {
        let message = match self.slot_of(source, sequence) {
            slot @ ..SLOTS => self.slots[slot].take(),
            _ => self.more.as_mut()?.close(source, sequence),
        };
        message.map(|Incoming { manifest, failed, .. }| Closed { manifest, failed })
    }

    /// Each unfinished message's source and manifest.
    pub fn unfinished(&self) -> impl Iterator<Item = (EndpointId, Manifest)> {
        let more = self.more.iter().flat_map(|more| more.open.iter()).flat_map(|(_, messages)| messages);
        self.slots.iter().flatten().chain(more).map(|message| (message.source, message.manifest))
    }
}
