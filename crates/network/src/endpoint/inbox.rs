//! The messages that an endpoint has part of. Each packet counts exactly once: one that belongs to no
//! open message, or that its message already has, is a copy.

use std::collections::BTreeSet;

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
    /// The packets that a later one of their message has overtaken, by source and sequence number.
    gaps: BTreeSet<(EndpointId, u32)>,
}

#[derive(Debug, Serialize, Deserialize, Portable)]
struct Incoming {
    manifest: Manifest,
    packets: u32,
    /// One past the sequence number of the furthest packet that has come.
    reached: u32,
    missing: u32,
}

/// What a new packet did for its message.
pub struct Progress {
    pub created: Time,
    pub completed: Option<Manifest>,
}

impl Inbox {
    #[inline]
    pub fn expect(&mut self, source: EndpointId, manifest: Manifest, transport: &Transport) {
        let packets = transport.packets(manifest.size) as u32;
        let first = manifest.first;
        self.open.entry((source, first), || Incoming { manifest, packets, reached: first, missing: packets });
    }

    /// Takes a data packet in, unless it is a copy.
    #[inline]
    pub fn accept(&mut self, packet: &Packet) -> Option<Progress> {
        let covers = |(source, first): (EndpointId, u32), message: &Incoming| {
            source == { packet.source } && packet.sequence.wrapping_sub(first) < message.packets
        };
        let (key, message) = self.open.covering((packet.source, packet.sequence), covers)?;
        if packet.sequence >= message.reached {
            for gap in message.reached..packet.sequence {
                self.gaps.insert((packet.source, gap));
            }
            message.reached = packet.sequence + 1;
        } else if !self.gaps.remove(&(packet.source, packet.sequence)) {
            return None;
        }
        message.missing -= 1;
        let (manifest, complete) = (message.manifest, message.missing == 0);
        if complete {
            self.open.remove(key);
        }
        Some(Progress { created: manifest.created, completed: complete.then_some(manifest) })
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
