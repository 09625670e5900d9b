//! The messages that an endpoint has part of. Each packet counts exactly once: one that belongs to no
//! open message, or that its message already has, is a copy.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};

use super::Transport;
use crate::event::Manifest;
use crate::ids::EndpointId;
use crate::packet::Packet;
use crate::small_map::SmallMap;

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Inbox {
    /// By source, and the sequence number of the first packet.
    open: SmallMap<(EndpointId, u32), Incoming>,
    /// The packets that a later one of their message has overtaken or that have been dropped, by source and
    /// sequence number, and how often each has been dropped.
    gaps: BTreeMap<(EndpointId, u32), u32>,
}

#[derive(Debug, Serialize, Deserialize, Portable)]
struct Incoming {
    manifest: Manifest,
    packets: u32,
    /// One past the sequence number of the furthest packet that has come or been dropped.
    reached: u32,
    /// How many of its packets may yet come.
    missing: u32,
    /// Whether any is lost for good.
    failed: bool,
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
    #[inline]
    pub fn expect(&mut self, source: EndpointId, manifest: Manifest, transport: &Transport) {
        let packets = transport.packets(manifest.size) as u32;
        let first = manifest.first;
        self.open.entry((source, first), || Incoming {
            manifest,
            packets,
            reached: first,
            missing: packets,
            failed: false,
        });
    }

    /// Takes a data packet in, unless it is a copy.
    #[inline]
    pub fn accept(&mut self, packet: &Packet) -> Option<Progress> {
        let (source, sequence) = (packet.source, packet.sequence);
        let (key, message) = message_of(&mut self.open, source, sequence)?;
        if sequence >= message.reached {
            for gap in message.reached..sequence {
                self.gaps.insert((source, gap), 0);
            }
            message.reached = sequence + 1;
        } else {
            self.gaps.remove(&(source, sequence))?;
        }
        message.missing -= 1;
        let created = message.manifest.created;
        Some(Progress { created, closed: if message.missing == 0 { self.close(key) } else { None } })
    }

    /// Notes that one transmission of a packet has been dropped. Once all have been, its message has failed.
    pub fn lose(&mut self, source: EndpointId, sequence: u32, transport: &Transport) -> Option<Closed> {
        let (key, message) = message_of(&mut self.open, source, sequence)?;
        self.gaps.extend((message.reached..=sequence).map(|gap| ((source, gap), 0)));
        message.reached = message.reached.max(sequence + 1);
        let drops = self.gaps.get_mut(&(source, sequence))?;
        *drops += 1;
        if *drops > transport.max_retries {
            self.gaps.remove(&(source, sequence));
            (message.missing, message.failed) = (message.missing - 1, true);
        }
        if message.missing == 0 { self.close(key) } else { None }
    }

    #[inline]
    fn close(&mut self, key: (EndpointId, u32)) -> Option<Closed> {
        self.open.remove(key).map(|Incoming { manifest, failed, .. }| Closed { manifest, failed })
    }

    #[inline]
    pub fn prefetch(&self) {
        self.open.prefetch();
    }

    /// Each unfinished message's source and manifest.
    pub fn unfinished(&self) -> impl Iterator<Item = (EndpointId, Manifest)> {
        self.open.iter().map(|(&(source, _), message)| (source, message.manifest))
    }
}

/// The open message that a packet belongs to, and its key.
#[inline]
fn message_of(
    open: &mut SmallMap<(EndpointId, u32), Incoming>,
    source: EndpointId,
    sequence: u32,
) -> Option<((EndpointId, u32), &mut Incoming)> {
    open.covering((source, sequence), |(from, first), message| {
        from == source && sequence.wrapping_sub(first) < message.packets
    })
}
