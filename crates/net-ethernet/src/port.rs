//! The sending end of an Ethernet link, at a switch or a NIC.
//!
//! Data is sent only when the link is free, since until then a pause or a more urgent packet may come. Nothing
//! overtakes a control packet, so it is given the next free stretch of the link at once, and waiting costs it no event.

use std::fmt;

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Link, PORTS, Portable, Random, Time, ensure, mix};
use warpsim_net_base::ids::PortId;
use warpsim_net_base::link::LinkKind;
use warpsim_net_design::Network;
use warpsim_net_design::congestion::Telemetry;
use warpsim_net_design::transit::{Transit, UsualTransits};
use warpsim_net_design::wire::any_packet::AnyPacket;
use warpsim_net_design::wire::frame::{Flag, Frame, Kind};
use warpsim_net_design::wire::signal::{Loss, Signal};
use warpsim_net_design::wire::telemetry::Record;
use warpsim_net_device::any_network::AnyNetwork;
use warpsim_net_device::extends_link_end;
use warpsim_net_device::link_layer::link_end::{Far, LinkEnd, Loan};
use warpsim_net_device::link_layer::meter::Meter;
use warpsim_net_device::link_layer::{errors, loss};
use warpsim_net_figures::observation::{DropSite, Observation};
use warpsim_net_figures::traced::Transmission;
use warpsim_net_topology::topology::slicing::Parent;
use zerocopy::{Immutable, IntoBytes, TryFromBytes};

use crate::model::{Context, Event};
use crate::slices::foresight::{self, Way};

/// It is as large as a cache line, and has no padding, so that snapshots can copy it [in bulk](warpsim_model::in_bulk).
#[derive(Default, Serialize, Deserialize, IntoBytes, TryFromBytes, Immutable, Portable)]
#[repr(C, align(64))]
pub struct Port {
    end: LinkEnd,
    /// When the last data packet will have left.
    pub data_gone_at: Time,
    meter: Meter,
    /// The most bytes of data that have ever waited for it.
    pub peak_queue: u32,
    /// How many control packets it has sent since the last data packet.
    pub control_run: u32,
    /// The size and the class of that data packet.
    pub data_bytes: u16,
    pub data_class: u8,
    /// A bit for each class that has data waiting, and for each that the neighbour has paused.
    pub backlogged: u8,
    pub paused: u8,
    unused: [u8; 2],
    site: Site,
}

/// Where a port is. The lowest bit is what it adds to a frame's count of switches.
#[derive(
    Clone, Copy, Default, PartialEq, Serialize, Deserialize, IntoBytes, TryFromBytes, Immutable, Portable,
)]
#[repr(u8)]
enum Site {
    #[default]
    Nic = 0,
    Switch = 1,
    /// At a switch, and leading to a [parent](warpsim_net_topology::topology::slicing::Parent).
    BeforeSlices = 3,
}

impl Site {
    #[inline(always)]
    fn hops(self) -> u8 {
        self as u8 & 1
    }
}

extends_link_end!(Port);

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
    /// While it is paused at a switch: up to when the time series has its queue.
    pub queue_since: Time,
}

/// What is left to chance at a port.
#[derive(Clone, Copy)]
pub enum Draw {
    Loss,
    Mark,
    Victim,
}

impl Port {
    pub fn new(network: &Network, far: Far, peer: Link, peer_port: PortId, link: LinkKind) -> Self {
        Self { end: LinkEnd::new(network, far, peer, peer_port, link), ..Self::default() }
    }

    pub fn at_switch(self, network: &Network) -> Self {
        let parent = network.placement.slicing.as_ref().and_then(|slicing| slicing.parent(self.peer.lp()));
        Self { site: if parent.is_some() { Site::BeforeSlices } else { Site::Switch }, ..self }
    }

    /// Whether all that it sends arrives, and can take the engine's narrow lane.
    #[inline(always)]
    pub fn is_plain(&self) -> bool {
        !self.fragile && self.peer_port.0 < PORTS
    }

    /// Whether a frame with no extension can take that lane, if it arrives at all.
    pub fn has_narrow_lane(&self, network: &Network) -> bool {
        self.peer_port.0 < PORTS && self.usual(network).ack.flight > Time::ZERO
    }

    /// When the next data packet that waits begins to leave, unless something else is booked or paused before then.
    #[inline(always)]
    pub fn departure(&self) -> Option<Time> {
        (self.backlogged & !self.paused != 0).then_some(self.free_at)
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
        std::hint::select_unpredictable(now < self.data_gone_at, self.data_bytes.into(), 0)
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

    /// Gives a data packet the next free stretch of the link.
    #[inline(always)]
    pub fn send_data(&mut self, frame: &Frame, network: &Network, cx: &mut Context) {
        self.send_data_from::<false>(self.free_at.max(cx.now()), frame, self.usual(network), network, cx);
    }

    /// Gives it a free stretch from `start` on. If it
    /// `IS_PLAIN`, so are the [port](Self::is_plain) and the [frame](Frame::is_plain).
    #[inline(always)]
    pub fn send_data_from<const IS_PLAIN: bool>(
        &mut self,
        start: Time,
        frame: &Frame,
        usual: &UsualTransits,
        network: &Network,
        cx: &mut Context,
    ) {
        let bytes = usual.data_bytes::<IS_PLAIN>(frame, network.transport.header);
        let transit = self.transit(bytes, &usual.full, network);
        self.note_data(bytes, frame.class());
        self.control_run = 0;
        self.send::<IS_PLAIN>(start, frame, transit, network, cx);
        self.data_gone_at = self.free_at;
    }

    /// Notes the size and the class of the data packet that is booked last.
    #[inline(always)]
    pub fn note_data(&mut self, bytes: u32, class: u8) {
        (self.data_bytes, self.data_class) = (bytes as u16, class);
    }

    /// Books a frame at a NIC's [plain](Self::is_plain) port. Nothing here needs the frame in memory, so
    /// it is put together in its place.
    #[inline(always)]
    pub fn send_at_nic(&mut self, frame: Frame, network: &Network, cx: &mut Context) {
        let (start, usual, is_data) =
            (self.free_at.max(cx.now()), self.usual(network), frame.kind() == Kind::Data);
        let transit = match is_data {
            true => self.transit(frame.payload() + network.transport.header, &usual.full, network),
            false => usual.ack,
        };
        self.book(start, transit, network);
        if is_data {
            (self.data_bytes, self.data_class, self.control_run) = (transit.bytes as u16, frame.class(), 0);
            self.data_gone_at = self.free_at;
        } else {
            self.control_run = self.control_run.saturating_add(1);
        }
        cx.send_packet(
            self.peer,
            self.peer_port.0,
            start + transit.flight - cx.now(),
            &frame.narrow(),
            |_| {},
        );
    }

    #[inline(always)]
    pub fn send_control<const IS_PLAIN: bool>(
        &mut self,
        frame: &Frame,
        usual: &UsualTransits,
        network: &Network,
        cx: &mut Context,
    ) {
        let transit = self.transit(network.ethernet().wire_bytes(frame), &usual.ack, network);
        self.send::<IS_PLAIN>(self.free_at.max(cx.now()), frame, transit, network, cx);
        self.control_run = self.control_run.saturating_add(1);
    }

    #[inline(always)]
    fn send<const IS_PLAIN: bool>(
        &mut self,
        start: Time,
        frame: &Frame,
        transit: Transit,
        network: &Network,
        cx: &mut Context,
    ) {
        let delay = start + transit.flight - cx.now();
        self.book(start, transit, network);
        match frame.header_on_link::<IS_PLAIN>(self.site.hops()) {
            Some((header, amend))
                if (IS_PLAIN || !self.fragile)
                    && let Some((to, port)) =
                        foresight::address(self.way(network), || *frame, network, cx) =>
            {
                cx.send_packet(to, port.0, delay, header, amend)
            }
            _ => self.send_with_care([start, delay], *frame, network, cx),
        }
    }

    /// Books the next free stretch of the link for so many bytes that are no frame.
    pub fn lend(&mut self, bytes: u32, network: &Network, cx: &mut Context) -> Loan<'_> {
        let start = self.free_at.max(cx.now());
        self.book(start, self.any_transit(bytes, network), network);
        let gets_across = !self.fragile || self.cross((start, bytes), false, network, cx).is_some();
        Loan { end: self, start, gets_across }
    }

    /// The switch that it leads to, if it is at a switch and that one has slices.
    #[inline(always)]
    pub fn parent<'a>(&self, network: &'a Network) -> Option<&'a Parent> {
        (self.site == Site::BeforeSlices)
            .then(|| network.placement.slicing.as_ref()?.parent(self.peer.lp()))?
    }

    #[inline(always)]
    pub fn way<'a>(&self, network: &'a Network) -> Way<'a> {
        (self.peer, self.peer_port, self.parent(network))
    }

    /// For a frame that may be lost or rerouted, or has an extension.
    #[cold]
    #[inline(never)]
    fn send_with_care(
        &mut self,
        [start, delay]: [Time; 2],
        frame: Frame,
        network: &Network,
        cx: &mut Context,
    ) {
        let (booked, is_data) = ((start, network.ethernet().wire_bytes(&frame)), frame.kind() == Kind::Data);
        let late = if self.fragile { self.cross(booked, is_data, network, cx) } else { Some(Time::ZERO) };
        let Some(delay) = late.map(|late| delay + late) else {
            return drop_frame(&frame, start, self.drop_site(), network, cx);
        };
        let mut onward = frame.on_link(self.peer_port, self.site.hops());
        let to;
        (to, onward.input) =
            foresight::address_with_care(self.way(network), &mut onward, cx.now() + delay, network, cx);
        if let Some((port, header)) = onward.to_header() {
            cx.send_packet(to, port, delay, &header, |_| {});
        } else {
            cx.send_over(to, cx.within_step_limit(delay), || Event::Arrival(onward));
        }
    }

    /// Adds a switch's record to a data packet that is about to be booked from `start` on. It leaves out
    /// the bytes that lower classes have sent and have waiting.
    pub fn add_telemetry(
        &self,
        (start, frame): (Time, &Frame),
        [lower_sent, lower_waiting]: [u32; 2],
        network: &Network,
        cx: &mut Context,
    ) {
        let reading = Telemetry::new(
            mix(self.identity(network)) as u16,
            network.links[self.link].bandwidth,
            start,
            (self.bytes_sent as u32).wrapping_sub(lower_sent),
            self.waiting - lower_waiting,
        );
        let record = Record::new((frame.destination(), frame.sequence), self.link, reading);
        loss::tell(frame.source(), Event::Signal(Signal::Telemetry(record)), Time::ZERO, network, cx);
    }

    /// No other port has the same.
    #[inline]
    fn identity(&self, network: &Network) -> u64 {
        network.placement.ordinal(self.peer.lp()) << 32 | u64::from(self.peer_port.0) << 16
    }

    /// See [`errors::cross`].
    fn cross(
        &mut self,
        booked @ (start, _): (Time, u32),
        is_data: bool,
        network: &Network,
        cx: &mut Context,
    ) -> Option<Time> {
        let (mut random, was_free_at) = (self.random(Draw::Loss, start.0, network), self.free_at);
        let late = errors::cross((&mut self.end, &mut self.meter), booked, &mut random, network, cx);
        // A replay takes no room in the control queue, so its time counts as that of data.
        if !is_data && self.free_at > was_free_at {
            self.data_bytes = self.leaving_bytes(cx.now()) as u16;
            self.data_gone_at = self.data_gone_at.max(cx.now()) + (self.free_at - was_free_at);
        }
        late
    }

    #[inline(always)]
    pub fn usual<'a>(&self, network: &'a Network) -> &'a UsualTransits {
        network.transits.usual(self.link, self.far == Far::Router)
    }

    #[inline(always)]
    fn any_transit(&self, bytes: u32, network: &Network) -> Transit {
        network.transits.of(bytes, &network.links[self.link], self.far == Far::Router)
    }

    /// That of a frame of so many `bytes`, which is `likely` to be the one that is given.
    #[inline(always)]
    pub fn transit(&self, bytes: u32, likely: &Transit, network: &Network) -> Transit {
        if bytes == likely.bytes {
            return *likely;
        }
        std::hint::cold_path();
        self.any_transit(bytes, network)
    }

    #[inline(always)]
    fn book(&mut self, start: Time, Transit { bytes, length, .. }: Transit, network: &Network) {
        let was_free_at = self.free_at;
        self.free_at = start + length;
        self.bytes_sent += u64::from(bytes);
        self.meter.update(&mut self.end, was_free_at, bytes.into(), network);
    }

    /// Random numbers that depend only on the port, the kind of draw and the `occasion`. So one packet more or less changes
    /// no other's luck.
    #[inline]
    pub fn random(&self, draw: Draw, occasion: u64, network: &Network) -> Random {
        Random::new(network.ethernet().salt ^ self.identity(network) ^ draw as u64, occasion)
    }

    /// Tells the neighbour to pause a class, or to resume it. The frame waits only for the data packet on the wire,
    /// and is never lost, which stands for the refreshing and the expiry of real pauses.
    pub fn send_pause(&mut self, class: u8, pauses: bool, network: &Network, cx: &mut Context) {
        let (link, bytes) = (&network.links[self.link], network.ethernet().switch.pause_frame);
        self.book(self.free_at.max(cx.now()), self.any_transit(bytes, network), network);
        // It does not wait for a replay.
        let wait =
            self.data_gone_at.saturating_sub(cx.now()).min(link.time_for(network.transport.largest_packet()));
        let delay = wait + link.time_for(bytes) + link.latency;
        let delay = if self.far == Far::Router { delay + link.delay } else { delay };
        let port = self.peer_port;
        let signal = if pauses { Signal::Pause { port, class } } else { Signal::Resume { port, class } };
        cx.send_over(self.peer, delay, || Event::Signal(signal));
    }

    pub fn pause(
        &mut self,
        class: u8,
        counters: &mut PortCounters,
        cx: &mut warpsim_model::Context<impl AnyNetwork>,
    ) -> Result<(), Impossible> {
        ensure!(!self.is_paused(class), "class {class} is paused twice, with no resume in between");
        if self.paused == 0 {
            (counters.paused_at, counters.queue_since) = (cx.now(), cx.now());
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
        self.meter.measured_bytes(self, until, network)
    }

    /// Drops a frame for which its queue has no room.
    #[cold]
    pub fn tail_drop(&self, frame: &Frame, network: &Network, cx: &mut Context) {
        drop_frame(frame, cx.now(), DropSite::Queue(self.peer.lp(), self.peer_port), network, cx);
    }
}

/// Records that a frame is lost at `time`.
#[cold]
pub fn drop_frame(frame: &Frame, time: Time, site: DropSite, network: &Network, cx: &mut Context) {
    let cause = if matches!(site, DropSite::Queue(..)) { Loss::Congestion } else { Loss::Failure };
    report_loss(frame, cause, network, cx);
    if frame.is_counted() {
        let packet = Transmission { source: frame.source(), sequence: frame.sequence, sent: frame.sent() };
        loss::count_drop(packet, time, site, cx);
    } else {
        cx.observe(Observation::OtherLost { time, site });
    }
}

/// [Tells](warpsim_net_device::link_layer::loss) a sender that a frame will not arrive, if that is the one that it watches or the answer to it.
pub fn report_loss(frame: &Frame, cause: Loss, network: &Network, cx: &mut Context) {
    if frame.has(Flag::Watched) {
        let ends = [frame.source(), frame.destination()];
        let [sender, destination] = if frame.is_answer() { [ends[1], ends[0]] } else { ends };
        loss::tell_sender(
            sender,
            Event::Signal(Signal::Lost { destination, sequence: frame.sequence, cause }),
            network,
            cx,
        );
    }
}

impl fmt::Debug for Port {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { end: LinkEnd { free_at, waiting, .. }, paused, .. } = self;
        let dead = if self.dead { "dead, " } else { "" };
        write!(f, "({dead}free at {free_at}, {waiting}B waiting, paused classes {paused:#b})")
    }
}
