//! The messages that an endpoint has part of. Each packet counts exactly once: one that belongs to no
//! open message, or that its message already has, is a copy.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};

use super::transport::Transport;
use crate::event::Manifest;
use crate::ids::EndpointId;
use crate::packet::Packet;

/// So many open messages are kept in the endpoint's own cache lines. Few endpoints have more.
const SLOTS: usize = 3;

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Inbox {
    slots: [Option<Incoming>; SLOTS],
    more: Option<Box<More>>,
}

/// What an endpoint needs only under incast, reordering or loss.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
struct More {
    /// The open messages that found no slot, by source and the sequence number of the first packet.
    open: BTreeMap<(EndpointId, u32), Incoming>,
    /// The packets that a later one of their message has overtaken or that have been dropped, by source and
    /// sequence number, and how often each has been dropped.
    gaps: BTreeMap<(EndpointId, u32), u32>,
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
    pub closed: Option<Closed>,
}

impl Inbox {
    #[inline(always)]
    pub fn expect(&mut self, source: EndpointId, manifest: Manifest, transport: &Transport) {
        let (packets, first) = (transport.packets(manifest.size) as u32, manifest.first);
        let message = Incoming { source, manifest, packets, reached: first, missing: packets, failed: false };
        match self.slots.iter_mut().find(|slot| slot.is_none()) {
            Some(free) => *free = Some(message),
            None => _ = self.more.get_or_insert_default().open.insert((source, first), message),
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
        let (created, is_over) = (message.manifest.created, message.missing == 0);
        Some(Progress { created, closed: if is_over { self.close(source, sequence) } else { None } })
    }

    #[inline(never)]
    fn accept_out_of_order(&mut self, source: EndpointId, sequence: u32) -> Option<Progress> {
        let message = self.message_of(source, sequence)?;
        let (created, reached) = (message.manifest.created, message.reached);
        let gaps = &mut self.more.get_or_insert_default().gaps;
        if sequence < reached {
            gaps.remove(&(source, sequence))?;
        }
        gaps.extend((reached..sequence).map(|gap| ((source, gap), 0)));
        Some(Progress { created, closed: self.settle(source, sequence, false) })
    }

    /// Notes that one transmission of a packet has been dropped. Once all have been, its message has failed.
    pub fn lose(&mut self, source: EndpointId, sequence: u32, transport: &Transport) -> Option<Closed> {
        let message = self.message_of(source, sequence)?;
        let reached = message.reached;
        message.reached = reached.max(sequence + 1);
        let gaps = &mut self.more.get_or_insert_default().gaps;
        gaps.extend((reached..=sequence).map(|gap| ((source, gap), 0)));
        let drops = gaps.get_mut(&(source, sequence))?;
        *drops += 1;
        if *drops <= transport.max_retries {
            return None;
        }
        gaps.remove(&(source, sequence));
        self.settle(source, sequence, true)
    }

    /// Notes that a packet has come, or is lost for good.
    fn settle(&mut self, source: EndpointId, sequence: u32, is_lost: bool) -> Option<Closed> {
        let message = self.message_of(source, sequence)?;
        message.reached = message.reached.max(sequence + 1);
        (message.missing, message.failed) = (message.missing - 1, message.failed | is_lost);
        if message.missing == 0 { self.close(source, sequence) } else { None }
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
            _ => {
                let (_, before) = self.more.as_mut()?.open.range_mut(..=(source, sequence)).next_back()?;
                Some(before).filter(|message| message.has(source, sequence))
            }
        }
    }

    #[inline]
    fn close(&mut self, source: EndpointId, sequence: u32) -> Option<Closed> {
        let message = match self.slot_of(source, sequence) {
            slot @ ..SLOTS => self.slots[slot].take(),
            _ => {
                let first = self.message_of(source, sequence)?.manifest.first;
                self.more.as_mut()?.open.remove(&(source, first))
            }
        };
        message.map(|Incoming { manifest, failed, .. }| Closed { manifest, failed })
    }

    /// Each unfinished message's source and manifest.
    pub fn unfinished(&self) -> impl Iterator<Item = (EndpointId, Manifest)> {
        let more = self.more.iter().flat_map(|more| more.open.values());
        self.slots.iter().flatten().chain(more).map(|message| (message.source, message.manifest))
    }
}
