//! A queue of messages that stays small however long it grows.
//!
//! An overloaded open-loop source creates messages faster than it can send them, for as long as the run
//! lasts. Those messages follow from the endpoint's random numbers, so all but the first few are not stored:
//! a second [`Cursor`] into the same random sequence generates them again when their turn comes.
//!
//! A message is left out only if the cursor is seen to reproduce it exactly. Any other is logged in about a
//! dozen bytes, which also put the cursor back in step. That happens for messages of other kinds of traffic,
//! and after anything else has drawn a random number, as a lossy link does.

use std::fmt::{self, Debug};
use std::hint::{black_box, select_unpredictable};

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Portable, Random, Time, prefetch_at};
use warpsim_net_base::ids::{EndpointId, EntryId};
use warpsim_net_design::Network;
use warpsim_net_design::wire::event::Manifest;
use warpsim_net_device::outgoing::Outgoing;

/// How many messages are stored as they are. Few queues ever hold more.
const STORED: usize = 8;
/// How many messages for other destinations a cursor may pass over in search of the next for its own.
const LONGEST_SEARCH: usize = 256;

/// Which messages a queue is for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
pub struct Flow {
    pub source: EndpointId,
    /// `None` stands for all destinations.
    pub destination: Option<EndpointId>,
}

/// Messages in the order of their creation.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Backlog {
    /// The oldest message, which every packet looks at, and the next few.
    front: Option<Outgoing>,
    stored: Vec<Outgoing>,
    compressed: Option<Box<Compressed>>,
}

impl Backlog {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.front.is_none()
    }

    #[inline]
    pub fn front(&self) -> Option<&Outgoing> {
        self.front.as_ref()
    }

    /// Prefetches the second oldest message, or its place if one is `to_be_added`.
    #[inline(always)]
    pub fn prefetch(&self, to_be_added: bool) {
        let is_needed = if to_be_added {
            self.front.is_some() & (self.stored.capacity() > 0)
        } else {
            !self.stored.is_empty()
        };
        prefetch_at(select_unpredictable(is_needed, self.stored.as_ptr(), std::ptr::from_ref(self).cast()));
    }

    /// Adds a message. Only one that finds the queue empty may be partly sent already.
    #[inline(always)]
    pub fn push(&mut self, message: Outgoing, flow: Flow, network: &Network) {
        if self.front.is_none() {
            self.front = Some(message);
        } else if self.compressed.is_none() && 1 + self.stored.len() < STORED {
            self.stored.push(message);
        } else {
            // Without a copy of its own, every message would be put together on the stack, and reading it back stalls.
            let message = black_box(message);
            self.compressed.get_or_insert_with(|| Compressed::new(flow, &message)).push(message, network);
        }
    }

    /// Notes that the oldest message's next packet is sent, and returns its manifest if that is its first.
    #[inline(always)]
    pub fn advance(&mut self, payload: u32, network: &Network) -> Option<Manifest> {
        let message = self.front.as_mut()?;
        let manifest = (message.packets_sent == 0).then_some(message.manifest);
        if message.unsent(&network.transport) == u64::from(payload) {
            self.replace_front(network);
        } else {
            message.packets_sent += 1;
        }
        manifest
    }

    pub fn pop(&mut self, network: &Network) -> Option<Outgoing> {
        let message = self.front;
        self.replace_front(network);
        message
    }

    #[inline(never)]
    fn replace_front(&mut self, network: &Network) {
        if let Some(&next) = self.stored.first() {
            self.front = Some(next);
            self.stored.remove(0);
        } else if self.compressed.is_none() {
            self.front = None;
        } else {
            self.refill(network);
        }
    }

    #[cold]
    fn refill(&mut self, network: &Network) {
        self.front = self.compressed.as_mut().and_then(|compressed| compressed.pop(network));
        self.compressed.take_if(|compressed| compressed.messages == 0);
    }

    pub fn messages(&self, network: &Network) -> impl Iterator<Item = Outgoing> {
        let mut rest = self.compressed.clone();
        self.front
            .iter()
            .chain(&self.stored)
            .copied()
            .chain(std::iter::from_fn(move || rest.as_mut()?.pop(network)))
    }
}

/// The messages behind the stored ones. The reader goes through the same states as the writer did.
#[derive(Clone, Serialize, Deserialize, Portable)]
struct Compressed {
    flow: Flow,
    messages: u64,
    reader: Cursor,
    writer: Cursor,
    /// Encoded [`Correction`]s, of which the first `log_read` bytes have been used.
    #[serde(with = "serde_bytes")]
    log: Vec<u8>,
    log_read: usize,
}

impl Compressed {
    #[cold]
    fn new(flow: Flow, first: &Outgoing) -> Box<Self> {
        let cursor = Cursor::before(first);
        Box::new(Self {
            flow,
            messages: 0,
            reader: cursor.clone(),
            writer: cursor,
            log: Vec::new(),
            log_read: 0,
        })
    }

    #[inline(never)]
    fn push(&mut self, message: Outgoing, network: &Network) {
        self.messages += 1;
        let mut ahead = self.writer.clone();
        if ahead.predict(self.flow, message.manifest.created, network) == Some(message) {
            self.writer = ahead;
            return;
        }
        let correction = self.writer.correction_for(&message);
        postcard::to_io(&correction, &mut self.log).expect("a vector has room for anything");
        self.writer.apply(correction, self.flow.source, network);
    }

    fn pop(&mut self, network: &Network) -> Option<Outgoing> {
        self.messages = self.messages.checked_sub(1)?;
        match postcard::take_from_bytes::<Correction>(&self.log[self.log_read..]) {
            Ok((correction, unread)) if correction.predicted == self.reader.predicted => {
                self.log_read = self.log.len() - unread.len();
                if self.log_read > unread.len() {
                    (self.log, self.log_read) = (unread.to_vec(), 0);
                }
                Some(self.reader.apply(correction, self.flow.source, network))
            }
            _ => self.reader.predict(self.flow, Time::MAX, network),
        }
    }
}

impl Debug for Compressed {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} more messages", self.messages)
    }
}

/// A message that the cursor did not predict, by its differences from the cursor.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Correction {
    /// How many messages were predicted between the last correction and this one.
    predicted: u32,
    random_draws: i64,
    packets: u32,
    /// It wraps round, since a forwarded message may be older than the one before it.
    delay: u64,
    entry: EntryId,
    destination: EndpointId,
    size: Bytes,
    tag: u32,
    origin: i16,
}

/// What an endpoint's generators were about to do, just after one of its messages was created.
#[derive(Clone, Serialize, Deserialize, Portable)]
struct Cursor {
    now: Time,
    random: Random,
    next_sequence: u32,
    /// When each open-loop entry that it knows of creates its next message.
    timers: Vec<(Time, EntryId)>,
    /// How many messages it has predicted since it was last corrected.
    predicted: u32,
}

impl Cursor {
    fn before(&Outgoing { manifest, random, .. }: &Outgoing) -> Self {
        Self {
            now: manifest.created,
            random,
            next_sequence: manifest.first,
            timers: Vec::new(),
            predicted: 0,
        }
    }

    /// Moves on to the flow's next message, unless that would be created after `latest`.
    fn predict(&mut self, flow: Flow, latest: Time, network: &Network) -> Option<Outgoing> {
        self.predicted += 1;
        for _ in 0..LONGEST_SEARCH {
            let &(created, entry) = self.timers.iter().min().filter(|(created, _)| *created <= latest)?;
            self.now = created;
            let message = self.generate(entry, flow.source, network)?;
            self.advance_sequence(message.manifest.size, network);
            if flow.destination.is_none_or(|destination| destination == message.destination) {
                return Some(message);
            }
        }
        None
    }

    /// Draws the message that an open-loop entry creates now, and sets that entry's timer.
    fn generate(&mut self, entry: EntryId, source: EndpointId, network: &Network) -> Option<Outgoing> {
        let random = self.random;
        let link = network.placement.bandwidth_of(source, &*network.topology, &network.links);
        let drawn = network.traffic[entry.index()].regenerate(source, link, &mut self.random)?;
        self.timers.retain(|&(_, other)| other != entry);
        self.timers.push((self.now.saturating_add(drawn.gap), entry));
        let manifest = Manifest {
            first: self.next_sequence,
            size: drawn.size,
            created: self.now,
            entry,
            tag: 0,
            origin: 0,
        };
        Some(Outgoing { manifest, destination: drawn.destination, packets_sent: 0, random })
    }

    fn advance_sequence(&mut self, size: Bytes, network: &Network) {
        self.next_sequence = self.next_sequence.wrapping_add(network.transport.packets(size) as u32);
    }

    fn correction_for(&self, message: &Outgoing) -> Correction {
        let Manifest { first, size, created, entry, tag, origin } = message.manifest;
        Correction {
            predicted: self.predicted,
            random_draws: message.random.draws_since(self.random),
            packets: first - self.next_sequence,
            delay: created.0.wrapping_sub(self.now.0),
            entry,
            destination: message.destination,
            size,
            tag,
            origin,
        }
    }

    /// Moves on to the message that a correction describes.
    fn apply(&mut self, correction: Correction, source: EndpointId, network: &Network) -> Outgoing {
        let Correction { random_draws, packets, delay, entry, destination, size, tag, origin, .. } =
            correction;
        self.predicted = 0;
        self.random.skip(random_draws);
        self.next_sequence += packets;
        self.now = Time(self.now.0.wrapping_add(delay));
        let manifest = Manifest { first: self.next_sequence, size, created: self.now, entry, tag, origin };
        let message = Outgoing { manifest, destination, packets_sent: 0, random: self.random };
        // A timer in the past belongs to an entry that has ended, or that the cursor has lost track of.
        self.timers.retain(|&(due, _)| due >= self.now);
        self.generate(entry, source, network);
        self.advance_sequence(size, network);
        message
    }
}
