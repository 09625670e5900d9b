//! The messages that an endpoint has part of. Each packet counts exactly once: one that belongs to no
//! open message, or that its message already has, is a copy.

mod incoming;
mod overflow;

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};
use warpsim_net_base::containers::portable_map::PortableMap;
use warpsim_net_base::ids::{EndpointId, EntryId};
use warpsim_net_design::transport::Transport;
use warpsim_net_design::wire::event::Manifest;

pub use self::incoming::PacketId;
use self::incoming::{Incoming, position};
use self::overflow::Overflow;

/// So many open messages are kept in the endpoint's own cache lines. Few endpoints have more.
const SLOTS: usize = 3;

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct Inbox {
    overflow: Overflow,
    troubles: Troubles,
    slots: [Incoming; SLOTS],
}

/// By open message, for the few that have any.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
struct Troubles(Option<Box<PortableMap<PacketId, Trouble>>>);

/// What a message needs only after a loss, or if its packets are far out of order.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
struct Trouble {
    /// The packets that may yet come and that the message keeps no track of, and how often each has been dropped.
    gaps: PortableMap<u32, u32>,
    /// Whether any is lost for good.
    failed: bool,
}

impl Troubles {
    #[inline]
    fn get(&mut self, message: PacketId) -> Option<&mut Trouble> {
        self.0.as_mut()?.get_mut(message)
    }

    #[cold]
    fn of(&mut self, message: PacketId) -> &mut Trouble {
        self.0.get_or_insert_default().entry(message, Trouble::default)
    }

    /// Has a message [take](Incoming::take) a packet, and keeps the gaps that it spills.
    #[inline(always)]
    fn take(&mut self, message: &mut Incoming, sequence: u32) -> bool {
        let id = message.id();
        message.take(sequence, |gap| _ = self.of(id).gaps.entry(gap, || 0))
    }

    /// Takes a packet in, unless it is a copy, and says whether an earlier one is still on its way.
    #[inline(never)]
    fn take_out_of_order(&mut self, message: &mut Incoming, sequence: u32) -> Option<bool> {
        let is_new = self.take(message, sequence)
            || self.get(message.id()).is_some_and(|it| it.gaps.remove(sequence).is_some());
        is_new.then(|| message.has_gap_before(sequence))
    }

    /// For a message that [seems over](Incoming::seems_over). If it is, this forgets it, and says whether it failed.
    #[inline(never)]
    fn conclude(&mut self, message: PacketId) -> Option<bool> {
        let Some(trouble) = self.get(message) else { return Some(false) };
        let failed = trouble.gaps.is_empty().then_some(trouble.failed)?;
        self.0.take_if(|all| all.remove(message).is_some() && all.is_empty());
        Some(failed)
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
    pub entry: EntryId,
    /// Whether it is time to [try to close](Inbox::close_if_over) it.
    pub seems_over: bool,
    /// Whether an earlier packet of the message is still on its way.
    pub is_early: bool,
}

impl Inbox {
    #[inline(always)]
    pub fn expect(&mut self, source: EndpointId, manifest: Manifest, transport: &Transport) {
        let message = Incoming::new(source, manifest, transport.packets(manifest.size) as u32);
        match position(&self.slots, Incoming::is_vacant) {
            Some(free) => self.slots[free] = message,
            // Without a copy of its own, the other would pass through the stack, which stalls.
            None => self.overflow.insert(std::hint::black_box(message)),
        }
    }

    /// Takes a data packet in, unless it is a copy.
    #[inline(always)]
    pub fn accept(&mut self, packet: PacketId) -> Option<Progress> {
        let (message, troubles) = self.message_of(packet)?;
        let is_early = !message.take_in_order(packet.sequence)
            && troubles.take_out_of_order(message, packet.sequence)?;
        let Manifest { created, entry, .. } = message.manifest;
        Some(Progress { created, entry, seems_over: message.seems_over(), is_early })
    }

    /// Notes that one transmission of a packet has been dropped. Once all have been, its message has failed.
    #[cold]
    pub fn lose(&mut self, packet: PacketId, transport: &Transport) -> Option<Closed> {
        let (message, troubles) = self.message_of(packet)?;
        if troubles.take(message, packet.sequence) {
            troubles.of(message.id()).gaps.entry(packet.sequence, || 0);
        }
        let trouble = troubles.get(message.id())?;
        let drops = trouble.gaps.get_mut(packet.sequence)?;
        *drops += 1;
        if *drops <= transport.max_retries {
            return None;
        }
        trouble.gaps.remove(packet.sequence);
        trouble.failed = true;
        message.seems_over().then(|| message.id()).and_then(|id| self.close_if_over(id))
    }

    /// Notes that a message's packets from this one on will never be sent, so that it has failed. This is not its first.
    #[cold]
    pub fn cut_short(&mut self, packet: PacketId) -> Option<Closed> {
        let (message, troubles) = self.message_of(packet)?;
        message.packets = packet.sequence - message.manifest.first;
        troubles.of(message.id()).failed = true;
        message.seems_over().then(|| message.id()).and_then(|id| self.close_if_over(id))
    }

    /// The message that a packet belongs to.
    #[inline(always)]
    fn message_of(&mut self, packet: PacketId) -> Option<(&mut Incoming, &mut Troubles)> {
        let message = match position(&self.slots, |slot| slot.has(packet)) {
            Some(slot) => &mut self.slots[slot],
            None => self.overflow.find(packet)?,
        };
        Some((message, &mut self.troubles))
    }

    /// Takes out the message that a packet belongs to, which seems over, unless more of its packets may yet come.
    #[inline(always)]
    pub fn close_if_over(&mut self, packet: PacketId) -> Option<Closed> {
        let failed = self.troubles.0.is_some() && {
            let (message, troubles) = self.message_of(packet)?;
            troubles.conclude(message.id())?
        };
        let Incoming { manifest, .. } = match position(&self.slots, |slot| slot.has(packet)) {
            Some(slot) => std::mem::take(&mut self.slots[slot]),
            None => self.overflow.remove(packet)?,
        };
        Some(Closed { manifest, failed })
    }

    /// Prefetches where a source's messages are if they have no slot.
    #[inline(always)]
    pub fn prefetch(&self, source: EndpointId) {
        self.overflow.prefetch(source);
    }

    /// Each unfinished message's source and manifest.
    pub fn unfinished(&self) -> impl Iterator<Item = (EndpointId, Manifest)> {
        let in_slots = self.slots.iter().filter(|slot| !slot.is_vacant());
        in_slots.chain(self.overflow.iter()).map(|message| (message.source, message.manifest))
    }
}
