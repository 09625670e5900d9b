//! The sending end of a link, at a router or an endpoint.
//!
//! A port books its link ahead. A packet that has its credit is given the next free stretch of the
//! wire, and its arrival is scheduled at once, so waiting for a busy link costs no event.

use std::fmt;
use std::hint::select_unpredictable;

use serde::{Deserialize, Serialize};
use warpsim_model::{Credit, Credits, Impossible, Link, Moment, PORTS, Portable, Time, impossible};
use warpsim_net_base::ids::{Channel, PortId};
use warpsim_net_base::link::{self, LinkKind, Rate, Tier};
use warpsim_net_design::Network;
use warpsim_net_design::router::timings::Timing;
use warpsim_net_design::wire::credit_signal::Signal;
use warpsim_net_design::wire::event::Event;
use warpsim_net_device::extends_link_end;
use warpsim_net_device::link_layer::errors;
use warpsim_net_device::link_layer::link_end::{Far, LinkEnd, Loan, Stretch};
use warpsim_net_device::link_layer::meter::Meter;
use warpsim_net_topology::packet::{Header, Packet};

use crate::loss::drop_packet;
use crate::model::{Context, Wires};

/// It is as large as a cache line, and has no padding, so that snapshots can copy it [in bulk](warpsim_model::in_bulk).
#[derive(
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
    /// The bytes of each far buffer that are spoken for.
    pub credits: Credits,
    /// The most bytes that were ever yet to be sent, booked or not, when a packet had to wait. See [`Self::true_peak_queue`].
    pub peak_queue: u32,
    end: LinkEnd,
}

extends_link_end!(Port);

/// How a packet is to leave a device.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
pub struct Hop {
    /// Its size on the wire.
    pub bytes: u32,
    pub output: PortId,
    /// What it will carry on that link.
    pub hops: u16,
    pub class: u8,
    pub channel: Channel,
}

impl Hop {
    /// Gives a header what it has on its way out.
    #[inline(always)]
    pub fn amend(self, words: &mut warpsim_model::Header) {
        Header::amend(words, self.hops, self.class, self.channel);
    }
}

/// A packet in an input's buffer, with the way out that it was given.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
pub struct Buffered {
    pub packet: Packet,
    pub hop: Hop,
}

/// A packet's time on a link.
#[derive(Clone, Copy)]
pub struct Slot {
    /// In picoseconds from now: when its first bit leaves, and when its last has.
    wait: u64,
    pub gone_after: u64,
    pub end: Time,
}

/// What a port keeps that few packets touch.
#[derive(
    Clone,
    Debug,
    Default,
    Serialize,
    Deserialize,
    zerocopy::IntoBytes,
    zerocopy::TryFromBytes,
    zerocopy::Immutable,
    Portable,
)]
#[repr(C)]
pub struct PortCounters {
    pub meter: Meter,
    /// [`Port::peak_queue`], once it is too large for that.
    large_peak: u64,
    /// How many packets found no credit.
    pub stalls: u32,
    /// How many were marked for its queue.
    pub marked: u32,
    /// [`Port::waiting`], however large.
    pub waiting: u64,
}

const _: () = assert!(size_of::<Port>() == 64);

impl Port {
    pub fn new(network: &Network, far: Far, peer: Link, peer_port: PortId, link: LinkKind) -> Self {
        Self { end: LinkEnd::new(network, far, peer, peer_port, link), ..Self::default() }
    }

    /// The next free stretch of the link, for a packet that takes so long. Its end may have wrapped round.
    #[inline(always)]
    pub fn next_slot(&self, length: Time, now: Time) -> Slot {
        let wait = select_unpredictable(self.free_at > now, self.free_at.0.wrapping_sub(now.0), 0);
        let gone_after = wait.wrapping_add(length.0);
        Slot { wait, gone_after, end: Time(now.0.wrapping_add(gone_after)) }
    }

    /// Whether there is nothing to a packet's slot but to [book](Self::book) it, [note its queue](Self::note_uneventful_queue)
    /// and send the packet.
    #[inline(always)]
    pub fn is_uneventful(&self, slot: Slot, network: &Network) -> bool {
        (slot.wait >> u32::BITS) as u32 | self.waiting | u32::from(self.fragile) == 0
            && slot.end <= network.recording.window.edge(self.edges_passed)
    }

    #[inline(always)]
    pub fn book(&mut self, slot: Slot, hop: Hop) {
        self.free_at = slot.end;
        self.bytes_sent += u64::from(hop.bytes);
    }

    /// Books the next free stretch of the link for so many bytes that need no credit.
    pub fn lend(
        &mut self,
        Stretch { bytes, completes }: Stretch,
        counters: &mut PortCounters,
        network: &Network,
        cx: &mut Context,
    ) -> Loan<'_> {
        let (was_free_at, start) = (self.free_at, self.free_at.max(cx.now()));
        self.free_at = start + network.links[self.link].time_for(bytes);
        self.bytes_sent += u64::from(bytes);
        self.update_counters(counters, [cx.now(), was_free_at], bytes, network);
        let at_risk = completes.filter(|_| self.fragile);
        let gets_across =
            at_risk.is_none_or(|whole| self.cross((start, whole), counters, network, cx).is_some());
        Loan { end: self, start, gets_across }
    }

    /// Claims a packet's room in the far buffer.
    #[inline(always)]
    pub fn spend_credit(&mut self, hop: Hop) {
        self.credits.spend(hop.channel.0, select_unpredictable(self.far == Far::Router, hop.bytes, 0));
    }

    /// How long from now a packet that has its slot takes to arrive, but for the link's latency. A router with this `delay` takes its head, and an endpoint its last bit.
    #[inline(always)]
    pub fn flight(&self, slot: Slot, delay: Time) -> Time {
        let head = slot.wait.wrapping_add(delay.0);
        Time(select_unpredictable(self.far == Far::Router, head, slot.gone_after))
    }

    /// When the credit is back for a packet that came in by this port's link, and will be gone at that time.
    #[inline(always)]
    pub fn credit_due(&self, gone_at: Time, network: &Network) -> Time {
        gone_at + network.router.credit_lag(&network.links[self.link])
    }

    /// Sends that credit for the channel that the packet came on. It must [fit](Credit::new), and so must the number of
    /// the packet's output, which tells it from the other credits of its instant.
    #[inline(always)]
    pub fn return_credit(&self, (channel, hop): (Channel, Hop), delay: Time, wires: &mut Wires) {
        let credit = Credit::truncated(self.peer_port.0, channel.0, hop.bytes);
        wires.return_credit(self.peer, delay, credit, hop.output.0 % PORTS);
    }

    /// Sends a packet whose credit is spent as soon as the link is free, and says when its last bit will have left.
    #[inline(always)]
    pub fn transmit(
        &mut self,
        packet: &Packet,
        hop: Hop,
        counters: &mut PortCounters,
        network: &Network,
        cx: &mut Context,
    ) -> Time {
        if let Some(slot) = self.launch(packet, hop, counters, network, cx) {
            let link = &network.links[self.link];
            let delay = self.flight(slot, link.delay) + link.latency;
            cx.send_packet(self.peer, self.peer_port.0, delay, &packet.words(), |words| hop.amend(words));
        }
        self.free_at
    }

    /// Books a packet, and returns the slot in which it gets across, unless it is lost.
    #[inline(always)]
    fn launch(
        &mut self,
        packet: &Packet,
        hop: Hop,
        counters: &mut PortCounters,
        network: &Network,
        cx: &mut Context,
    ) -> Option<Slot> {
        let (length, was_free_at) = (network.links[self.link].time_for(hop.bytes), self.free_at);
        let (slot, start) = (self.next_slot(length, cx.now()), was_free_at.max(cx.now()));
        // Unlike the slot's, these sums are checked.
        let _ = (start + length, start + network.links[self.link].delay);
        self.book(slot, hop);
        self.update_counters(counters, [cx.now(), was_free_at], hop.bytes, network);
        if !self.fragile {
            return Some(slot);
        }
        let Some(Time(late)) = self.cross((start, hop.bytes), counters, network, cx) else {
            self.lose(*packet, hop, start, network, cx);
            return None;
        };
        Some(Slot { wait: slot.wait + late, gone_after: slot.gone_after + late, end: self.free_at })
    }

    /// See [`errors::cross`].
    #[cold]
    #[inline(never)]
    pub fn cross(
        &mut self,
        booked: (Time, u32),
        counters: &mut PortCounters,
        network: &Network,
        cx: &mut Context,
    ) -> Option<Time> {
        let mut random = *cx.random();
        let late = errors::cross((&mut self.end, &mut counters.meter), booked, &mut random, network, cx);
        *cx.random() = random;
        late
    }

    /// Whether a slot that is not [uneventful](Self::is_uneventful) needs no more than [`Self::update_counters`].
    #[inline(always)]
    pub fn is_only_counted(&self, slot: Slot, now: Time) -> bool {
        !self.fragile && slot.wait < u32::MAX.into() && slot.end >= now
    }

    /// For a packet that has just been booked, and may set a record or pass an edge of the window.
    #[inline(always)]
    pub fn update_counters(
        &mut self,
        counters: &mut PortCounters,
        [now, was_free_at]: [Time; 2],
        bytes: u32,
        network: &Network,
    ) {
        self.note_any_queue(counters, was_free_at.saturating_sub(now), bytes, network);
        counters.meter.update(&mut self.end, was_free_at, bytes.into(), network);
    }

    /// Counts the packet that was just booked as lost. Its credit comes back as if it had been forwarded at once.
    #[cold]
    fn lose(&self, packet: Packet, hop: Hop, start: Time, network: &Network, cx: &mut Context) {
        drop_packet(packet, start, self.drop_site(), network, cx);
        if self.far == Far::Router {
            let credit =
                Event::Signal(Signal::Credit { port: hop.output, channel: hop.channel, bytes: hop.bytes });
            let link = &network.links[self.link];
            cx.schedule(
                self.free_at - cx.now() + link.latency * 2 + network.router[link.far].credit_delay,
                credit,
            );
        }
    }

    /// Keeps [`Self::peak_queue`] up to date, for a packet of so many `bytes` that has an [uneventful](Self::is_uneventful)
    /// slot, if the port [counts those](Self::counts_uneventful_queues). Few set a record, and the others are gone too soon to.
    #[inline(always)]
    pub fn note_uneventful_queue(&mut self, slot: Slot, bytes: u32, link: Timing) {
        if slot.wait > link.at_most_time_for(self.peak_queue).0.saturating_sub(slot.gone_after - slot.wait) {
            std::hint::cold_path();
            self.peak_queue = self.peak_queue.max(booked_queue(Time(slot.wait), bytes, link.rate()) as u32);
        }
    }

    /// The same for any queue. The `bytes` are zero if the packet is counted as [waiting](LinkEnd::waiting) already.
    #[inline(always)]
    pub fn note_any_queue(
        &mut self,
        counters: &mut PortCounters,
        ahead: Time,
        bytes: u32,
        network: &Network,
    ) {
        let queue = booked_queue(ahead, bytes, network.links[self.link].rate) + u64::from(self.waiting);
        self.peak_queue = self.peak_queue.max(queue.try_into().unwrap_or(u32::MAX));
        if queue >= u32::MAX.into() {
            std::hint::cold_path();
            counters.large_peak = counters.large_peak.max(queue - u64::from(self.waiting) + counters.waiting);
        }
    }

    /// Whether it can count the queue ahead of any [uneventful](Self::is_uneventful) slot, as it can below 8 Tb/s.
    pub fn counts_uneventful_queues(&self, network: &Network) -> bool {
        let ahead = network.links[self.link].bytes_in(Time(u32::MAX.into()));
        ahead + u64::from(network.transport.largest_packet()) < u32::MAX.into()
    }

    /// [`Self::peak_queue`], however large.
    pub fn true_peak_queue(&self, counters: &PortCounters) -> u64 {
        counters.large_peak.max(self.peak_queue.into())
    }

    /// Whether the far buffer of one of the channels that it counts itself has room for so many `bytes`.
    #[inline(always)]
    pub fn has_credit(&self, channel: Channel, bytes: u32, link: &link::Link, cx: &Context) -> bool {
        self.has_credit_at(channel, bytes, link, cx.moment())
    }

    /// The same for a hop, which has no context.
    #[inline(always)]
    pub fn has_credit_at(&self, channel: Channel, bytes: u32, link: &link::Link, now: Moment) -> bool {
        link.buffer
            .checked_sub(bytes)
            .is_some_and(|limit| self.credits.is_owed_at_most(channel.0, limit, now))
    }

    /// How congested it is: the bytes queued here or in the next router, leaving out those that
    /// would be on the way even if nothing held them up.
    #[inline(always)]
    pub fn load(&self, network: &Network, cx: &Context) -> u64 {
        self.load_at(network, cx.moment())
    }

    /// The same for a hop, which has no context.
    #[inline(always)]
    pub fn load_at(&self, network: &Network, now: Moment) -> u64 {
        self.load_until(network, &now).0
    }

    /// That load, and [how long](Credits::total_until) it will be no lower.
    #[inline(always)]
    pub fn load_until(&self, network: &Network, now: &Moment) -> (u64, Time) {
        let (queued, until) = self.credits.total_above(network.links[self.link].pipe, now);
        (u64::from(queued) + u64::from(self.waiting), until)
    }

    /// For diagnostics.
    pub fn is_idle(&self, f: &fmt::Formatter) -> bool {
        !self.dead && self.waiting == 0 && self.credits.is_settled(f)
    }

    pub fn tier(&self, network: &Network) -> Tier {
        network.links[self.link].tier
    }
}

/// The bytes that a link is booked `ahead` by, and a packet's own if it has to wait for those.
#[inline(always)]
fn booked_queue(ahead: Time, bytes: u32, rate: Rate) -> u64 {
    rate.bytes_in(ahead) + u64::from(select_unpredictable(ahead > Time::ZERO, bytes, 0))
}

/// The verdict on a credit of so many `bytes`, where only so many were `owed`.
#[cold]
#[inline(never)]
pub fn excess_credit(owed: u32, bytes: u32, port: PortId, channel: Channel) -> Impossible {
    impossible!(
        "a credit of {bytes}B for {channel:?} of {port:?} takes its credits above the buffer's size: \
         only {owed}B were owed"
    )
}

impl fmt::Debug for Port {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { end: LinkEnd { free_at, waiting, .. }, credits, .. } = self;
        let dead = if self.dead { "dead, " } else { "" };
        write!(f, "({dead}free at {free_at}, credits owed {credits:?}, {waiting}B waiting)")
    }
}
