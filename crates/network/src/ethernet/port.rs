//! The sending end of an Ethernet link, at a switch or a NIC.
//!
//! Data is sent only when the link is free, since until then a pause or a more urgent packet may come. Nothing
//! overtakes a control packet, so it is given the next free stretch of the link at once, and waiting costs it no event.

use std::fmt;

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Link, Portable, Time, ensure};
use zerocopy::{Immutable, IntoBytes, TryFromBytes};

use super::frame::{Flag, Frame, Loss, Signal};
use super::{Context, Event};
use crate::ids::PortId;
use crate::link::LinkKind;
use crate::port::{Booking, Far};
use crate::report::{DropSite, Observation, Transmission};
use crate::router::hello::HelloPort;
use crate::{Network, loss};

/// It is as large as a cache line, and has no padding, so that snapshots can copy it [in bulk](warpsim_model::in_bulk).
#[derive(Default, Serialize, Deserialize, IntoBytes, TryFromBytes, Immutable, Portable)]
#[repr(C, align(64))]
pub struct Port {
    /// When all that has been booked will have left, and when the last data packet will.
    pub free_at: Time,
    pub data_gone_at: Time,
    pub bytes_sent: u64,
    /// Those of them that are in the measuring window.
    measured: u64,
    /// The bytes of data that wait for it, and the most that ever have.
    pub waiting: u32,
    pub peak_queue: u32,
    pub peer: Link,
    /// How many control packets it has sent since the last data packet.
    pub control_run: u32,
    /// The size of that data packet.
    pub data_bytes: u32,
    pub peer_port: PortId,
    pub link: LinkKind,
    /// The class of that data packet.
    data_class: u8,
    pub far: Far,
    /// Whether the link can lose a packet: by corrupting it, or through one of the scenario's faults.
    fragile: bool,
    /// Whether the hello protocol has given up on it.
    pub dead: bool,
    /// A bit for each class that has data waiting, and for each that the neighbour has paused.
    pub backlogged: u8,
    pub paused: u8,
    /// Whether a wake-up is on its way.
    pub is_waking: bool,
    /// What it adds to a frame's count of switches: one at a switch, and none at a NIC.
    hops: u8,
}

const _: () = assert!(size_of::<Port>() == 64);

/// What a port keeps that few packets touch.
#[derive(
    Clone, Copy, Debug, Default, Serialize, Deserialize, IntoBytes, TryFromBytes, Immutable, Portable,
)]
#[repr(C)]
pub struct PortCounters {
    pub marked: u64,
    pub trimmed: u64,
    /// Data packets for which it had no room.
    pub dropped: u64,
    pub pauses: u64,
    /// For how long any class has been paused, leaving out a pause that still lasts; and when that one began.
    paused_for: Time,
    paused_at: Time,
}

impl Port {
    pub fn new(network: &Network, far: Far, peer: Link, peer_port: PortId, link: LinkKind) -> Self {
        let mut port = Self { far, peer, peer_port, link, ..Self::default() };
        port.refit(network);
        port
    }

    /// Fits it to a network's faults, and returns how far it is booked. A port that is not wired has no need.
    pub fn refit(&mut self, network: &Network) -> Option<Booking> {
        let (lp, port) = (self.far != Far::Nothing).then(|| (self.peer.lp(), self.peer_port))?;
        self.fragile = network.links.given.loss > 0.0 || network.faults.ever_down(lp, port);
        Some(Booking { far_end: (lp, port), until: self.free_at })
    }

    pub fn at_switch(self) -> Self {
        Self { hops: 1, ..self }
    }

    #[inline(always)]
    pub fn is_paused(&self, class: u8) -> bool {
        self.paused >> class & 1 == 1
    }

    /// The highest class that has data waiting and is not paused.
    #[inline(always)]
    pub fn next_class(&self) -> Option<u8> {
        (self.backlogged & !self.paused).checked_ilog2().map(|class| class as u8)
    }

    /// The size of the data packet that is on the wire, or zero.
    #[inline(always)]
    pub fn leaving_bytes(&self, now: Time) -> u32 {
        if now < self.data_gone_at { self.data_bytes } else { 0 }
    }

    /// The same, if that packet is of this class.
    #[inline(always)]
    pub fn leaving_bytes_of(&self, class: u8, now: Time) -> u32 {
        if self.data_class == class { self.leaving_bytes(now) } else { 0 }
    }

    /// For how long the control packets that are booked will keep the link.
    #[inline(always)]
    pub fn control_backlog(&self, now: Time) -> Time {
        self.free_at.saturating_sub(self.data_gone_at.max(now))
    }

    #[inline(always)]
    pub fn send_data(&mut self, frame: &Frame, network: &Network, cx: &mut Context) {
        let bytes = frame.payload() + network.transport.header;
        self.send(frame, bytes, network, cx);
        (self.data_gone_at, self.data_bytes, self.data_class) = (self.free_at, bytes, frame.class());
        self.control_run = 0;
    }

    #[inline(always)]
    pub fn send_control(&mut self, frame: &Frame, network: &Network, cx: &mut Context) {
        self.send(frame, network.ethernet().wire_bytes(frame), network, cx);
        self.control_run = self.control_run.saturating_add(1);
    }

    #[inline(always)]
    fn send(&mut self, frame: &Frame, bytes: u32, network: &Network, cx: &mut Context) {
        let start = self.book(bytes, cx.now(), network);
        if self.fragile && self.loses(start, network, cx) {
            return drop_frame(frame, start, DropSite::Link(self.peer.lp(), self.peer_port), network, cx);
        }
        let mut due = self.free_at + network.links[self.link].latency;
        if self.far == Far::Router {
            due += network.router.delay;
            // Even the fastest link must not send a packet's last bit before it has come.
            if let Some(fastest) = &network.ethernet().switch.cuts_through_to {
                due -= fastest.time_for(bytes);
            }
        }
        let onward = frame.on_link(self.peer_port, frame.hops.saturating_add(self.hops.into()));
        cx.send_over(self.peer, cx.within_step_limit(due - cx.now()), || Event::Arrival(onward));
    }

    /// Takes the next free stretch of the link, and returns its start.
    #[inline(always)]
    fn book(&mut self, bytes: u32, now: Time, network: &Network) -> Time {
        let (link, window) = (&network.links[self.link], network.recording.window);
        let start = self.free_at.max(now);
        self.free_at = start + link.time_for(bytes);
        self.bytes_sent += u64::from(bytes);
        self.measured += if window.from() <= start && self.free_at <= window.end() {
            bytes.into()
        } else {
            link.bytes_in(self.free_at.min(window.end()).saturating_sub(start.max(window.from())))
        };
        start
    }

    /// Tells the neighbour to pause a class, or to resume it. The frame waits only for the data packet on the wire,
    /// and is never lost, which stands for the refreshing and the expiry of real pauses.
    pub fn send_pause(&mut self, class: u8, pauses: bool, network: &Network, cx: &mut Context) {
        let (link, bytes) = (&network.links[self.link], network.ethernet().switch.pause_frame);
        self.book(bytes, cx.now(), network);
        let delay = self.data_gone_at.saturating_sub(cx.now()) + link.time_for(bytes) + link.latency;
        let delay = if self.far == Far::Router { delay + network.router.delay } else { delay };
        let port = self.peer_port;
        let signal = if pauses { Signal::Pause { port, class } } else { Signal::Resume { port, class } };
        cx.send_over(self.peer, delay, || Event::Signal(signal));
    }

    pub fn pause(
        &mut self,
        class: u8,
        counters: &mut PortCounters,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        ensure!(!self.is_paused(class), "class {class} is paused twice, with no resume in between");
        if self.paused == 0 {
            counters.paused_at = cx.now();
        }
        self.paused |= 1 << class;
        counters.pauses += 1;
        cx.observe(Observation::Paused(cx.now()));
        Ok(())
    }

    pub fn resume(&mut self, class: u8, counters: &mut PortCounters, now: Time) -> Result<(), Impossible> {
        ensure!(self.is_paused(class), "class {class} is resumed, but was not paused");
        self.paused &= !(1 << class);
        if self.paused == 0 {
            counters.paused_for += now - counters.paused_at;
        }
        Ok(())
    }

    /// For how long any of its classes has been paused, up to the `end` of the run.
    pub fn paused_for(&self, counters: &PortCounters, end: Time) -> Time {
        counters.paused_for
            + if self.paused == 0 { Time::ZERO } else { end.saturating_sub(counters.paused_at) }
    }

    /// The bytes that it sent within the measuring window and before `until`.
    pub fn measured_bytes(&self, until: Time, network: &Network) -> u64 {
        let ahead = self.free_at.min(network.recording.window.end()).saturating_sub(until);
        self.measured.saturating_sub(network.links[self.link].bytes_in(ahead))
    }

    /// Drops a frame for which its queue has no room.
    #[cold]
    pub fn tail_drop(&self, frame: &Frame, network: &Network, cx: &mut Context) {
        if !frame.is_counted() {
            cx.observe(Observation::ControlDropped);
        }
        drop_frame(frame, cx.now(), DropSite::Queue(self.peer.lp(), self.peer_port), network, cx);
    }

    #[inline(never)]
    fn loses(&self, start: Time, network: &Network, cx: &mut Context) -> bool {
        let loss = network.links.given.loss;
        self.is_down(start, network) || (loss > 0.0 && cx.random().chance(loss))
    }
}

impl HelloPort for Port {
    fn neighbour(&self) -> Option<(Link, PortId, LinkKind)> {
        (self.far == Far::Router).then_some((self.peer, self.peer_port, self.link))
    }

    fn is_down(&self, time: Time, network: &Network) -> bool {
        self.fragile && network.faults.is_down(self.peer.lp(), self.peer_port, time)
    }

    fn dead(&mut self) -> &mut bool {
        &mut self.dead
    }
}

/// Records that a frame is lost at `time`.
#[cold]
pub fn drop_frame(frame: &Frame, time: Time, site: DropSite, network: &Network, cx: &mut Context) {
    let cause = if matches!(site, DropSite::Queue(..)) { Loss::Congestion } else { Loss::Failure };
    report_loss(frame, cause, network, cx);
    if frame.is_counted() {
        let packet = Transmission { source: frame.source(), sequence: frame.sequence, sent: frame.sent() };
        cx.observe(Observation::Dropped(time));
        cx.observe(Observation::Lost { packet, time, site });
    }
}

/// [Tells](crate::loss) a sender that a frame will not arrive, if that is the one that it watches or the answer to it.
pub fn report_loss(frame: &Frame, cause: Loss, network: &Network, cx: &mut Context) {
    if frame.has(Flag::Watched) {
        let ends = [frame.source(), frame.destination()];
        let [sender, destination] = if frame.is_answer() { [ends[1], ends[0]] } else { ends };
        loss::tell(
            sender,
            Event::Signal(Signal::Lost { destination, sequence: frame.sequence, cause }),
            Time::ZERO,
            network,
            cx,
        );
    }
}

impl fmt::Debug for Port {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { free_at, waiting, paused, .. } = self;
        let dead = if self.dead { "dead, " } else { "" };
        write!(f, "({dead}free at {free_at}, {waiting}B waiting, paused classes {paused:#b})")
    }
}
