//! The sending end of a link, at a router or an endpoint.
//!
//! A port books its link ahead. A packet that has its credit is given the next free stretch of the
//! wire, and its arrival is scheduled at once, so waiting for a busy link costs no event.

use std::fmt;

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, LpId, Portable, Time, impossible};

use crate::event::Event;
use crate::ids::{Channel, PortId};
use crate::link::{LinkKind, Tier};
use crate::loss::drop_packet;
use crate::packet::Packet;
use crate::{Context, Network};

/// How many channels have their credits counted in the port itself.
const INLINE_CHANNELS: usize = 4;

/// What is at the other end of a port's link.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    zerocopy::IntoBytes,
    zerocopy::TryFromBytes,
    zerocopy::Immutable,
    Portable,
)]
#[repr(u8)]
pub enum Far {
    #[default]
    Nothing,
    Router,
    /// An endpoint takes whatever comes at full speed, so it needs no credits.
    Endpoint,
}

/// It is as large as a cache line, and has no padding, so that snapshots can copy it [in bulk](warpsim_model::in_bulk).
#[derive(
    Clone,
    Default,
    Serialize,
    Deserialize,
    zerocopy::IntoBytes,
    zerocopy::TryFromBytes,
    zerocopy::Immutable,
    Portable,
)]
#[repr(C)]
pub struct Port {
    pub peer: LpId,
    pub peer_port: PortId,
    pub link: LinkKind,
    pub far: Far,
    /// Whether the link can lose a packet: by corrupting it, or through one of the scenario's faults.
    pub fragile: bool,
    /// Whether the hello protocol has given up on it.
    pub dead: bool,
    /// At an endpoint: whether anything may be waiting for a credit.
    pub awaits_credit: bool,
    /// The bytes of each far buffer that are spoken for.
    pub used: [u32; INLINE_CHANNELS],
    /// Their sum, over all channels.
    pub reserved: u32,
    /// When the last packet that was booked will have left.
    pub free_at: Time,
    /// The bytes that want this link and are not yet booked.
    pub waiting: u64,
    pub bytes_sent: u64,
    /// How many packets found no credit.
    pub stalls: u32,
    /// The most bytes that ever waited for the link, booked or not.
    pub peak_queue: u32,
}

const _: () = assert!(size_of::<Port>() == 64);

impl Port {
    pub fn new(network: &Network, far: Far, peer: LpId, peer_port: PortId, link: LinkKind) -> Self {
        let fragile = network.links.given.loss > 0.0 || network.faults.ever_down(peer, peer_port);
        Self { far, peer, peer_port, link, fragile, ..Self::default() }
    }

    /// Sends a packet as soon as the link is free, and says when its last bit will have left.
    #[inline(always)]
    pub fn transmit(
        &mut self,
        id: PortId,
        channel: Channel,
        mut packet: Packet,
        network: &Network,
        cx: &mut Context,
    ) -> Time {
        let link = &network.links[self.link];
        let bytes = network.transport.wire_bytes(packet.payload());
        let now = cx.now();
        let start = self.free_at.max(now);
        self.note_queue(now, network);
        self.free_at = start + link.time_for(bytes);
        self.bytes_sent += u64::from(bytes);
        if self.fragile && self.loses(start, network, cx) {
            drop_packet(packet, start, network, cx);
            if self.far == Far::Router {
                cx.schedule(
                    self.free_at - now + link.latency * 2 + network.router.credit_delay,
                    Event::Credit { port: id, channel, bytes },
                );
            }
        } else {
            let due = if self.far == Far::Router { start + network.router.delay } else { self.free_at };
            packet.input = self.peer_port;
            cx.send(self.peer, due + link.latency - now, Event::Arrival(packet));
        }
        self.free_at
    }

    #[inline(never)]
    fn loses(&self, start: Time, network: &Network, cx: &mut Context) -> bool {
        let loss = network.links.given.loss;
        self.is_down(start, network) || (loss > 0.0 && cx.random().chance(loss))
    }

    /// Whether the link loses what is sent on it at `time`.
    #[inline]
    pub fn is_down(&self, time: Time, network: &Network) -> bool {
        self.fragile && network.faults.is_down(self.peer, self.peer_port, time)
    }

    /// Whether a credit would only be counted, since nothing waits for it.
    #[inline(always)]
    pub fn can_defer_credit(&self) -> bool {
        (self.waiting == 0) & !self.awaits_credit
    }

    /// Counts such a credit.
    #[inline(always)]
    pub fn absorb(&mut self, credit: PassiveCredit) {
        self.used[credit.channel().index()] -= credit.bytes();
        self.reserved = self.reserved.wrapping_sub(credit.bytes());
    }

    /// Keeps [`Self::peak_queue`] up to date.
    #[inline(always)]
    pub fn note_queue(&mut self, now: Time, network: &Network) {
        let queue = network.links[self.link].bytes_in(self.free_at.saturating_sub(now)) + self.waiting;
        self.peak_queue = self.peak_queue.max(queue.min(u32::MAX.into()) as u32);
    }

    /// How congested it is: the bytes queued here or in the next router, leaving out those that
    /// would be on the way even if nothing held them up.
    #[inline]
    pub fn load(&self, network: &Network) -> u64 {
        u64::from(self.reserved.saturating_sub(network.links[self.link].pipe)) + self.waiting
    }

    pub fn tier(&self, network: &Network) -> Tier {
        network.links[self.link].tier
    }
}

/// A credit in one word, which the engine may [defer](warpsim_model::Model::can_defer). Until it is absorbed, its
/// port seems to have less credit and more load than it has.
#[derive(Clone, Copy)]
pub struct PassiveCredit(pub u32);

impl PassiveCredit {
    const PORT_BITS: u32 = 10;
    const BYTES_SHIFT: u32 = Self::PORT_BITS + INLINE_CHANNELS.ilog2();

    /// There is none if a number is unusually large.
    #[inline(always)]
    pub fn new(PortId(port): PortId, Channel(channel): Channel, bytes: u32) -> Option<Self> {
        let (port, channel) = (u32::from(port), u32::from(channel));
        let excess = (port >> Self::PORT_BITS)
            | (channel / INLINE_CHANNELS as u32)
            | (bytes >> (32 - Self::BYTES_SHIFT));
        (excess == 0).then_some(Self(bytes << Self::BYTES_SHIFT | channel << Self::PORT_BITS | port))
    }

    #[inline(always)]
    pub fn port(self) -> PortId {
        PortId((self.0 % (1 << Self::PORT_BITS)) as u16)
    }

    #[inline(always)]
    pub fn channel(self) -> Channel {
        Channel(((self.0 >> Self::PORT_BITS) % INLINE_CHANNELS as u32) as u8)
    }

    #[inline(always)]
    pub fn bytes(self) -> u32 {
        self.0 >> Self::BYTES_SHIFT
    }
}

/// Counts the credits for `ports` that the engine has deferred, so that their credit and load are exact.
#[inline(never)]
pub fn catch_up(ports: &mut [Port], cx: &mut Context) {
    cx.catch_up(|word| ports[PassiveCredit(word).port().index()].absorb(PassiveCredit(word)));
}

/// Takes a credit of `bytes` off what is `used` of a far buffer.
#[inline(always)]
pub fn refund(used: &mut u32, bytes: u32, port: PortId, channel: Channel) -> Result<(), Impossible> {
    *used = used.checked_sub(bytes).ok_or_else(|| excess(*used, bytes, port, channel))?;
    Ok(())
}

#[cold]
#[inline(never)]
fn excess(used: u32, bytes: u32, port: PortId, channel: Channel) -> Impossible {
    impossible!(
        "a credit of {bytes}B for {channel:?} of {port:?} takes its credits above the buffer's size: \
         only {used}B were owed"
    )
}

impl fmt::Debug for Port {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { free_at, used, waiting, .. } = self;
        let dead = if self.dead { "dead, " } else { "" };
        write!(f, "({dead}free at {free_at}, credits owed {used:?}, {waiting}B waiting)")
    }
}
