//! A connection at its sender, from when it is given a message until all that it has is acknowledged or given up.

mod answers;
mod lane;
mod opening;
mod path;
mod planes;
mod seed;
mod sending;
mod steady;
mod timeouts;

use std::mem::offset_of;

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};
use warpsim_net_base::ids::EndpointId;
use warpsim_net_design::congestion::{self, AnyControl, ControlState, Window};
use warpsim_net_design::entropy::Entropies;
use warpsim_net_design::nic::{NicDesign, ProfileId};
use warpsim_net_design::part::Lane;
use warpsim_net_design::path::Way;
use warpsim_net_figures::readings::ConnectionReading;

pub use self::seed::Seed;
pub use self::steady::SteadyLink;
pub use self::timeouts::{Expiry, Insistence};
use super::feedback::Progress;
use super::go_back_n::GoBackN;
use super::plane_watch::PlaneWatch;
use super::scoreboard::Scoreboard;
use super::send_queue::SendQueue;
use super::table::{Key, Listed};
use crate::nic::held_telemetry::HeldTelemetry;

/// What [sending](Self::BYTES_FOR_SENDING) needs comes first.
#[derive(Debug, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct Connection {
    pub destination: EndpointId,
    pub class: u8,
    pub waits_for: WaitsFor,
    /// Whether it has had an answer or a timeout since it last found out what it waits for.
    pub has_news: bool,
    pub has_timer: bool,
    /// Under grants: whether it has a new message of which it has told its receiver nothing.
    pub has_yet_to_ask: bool,
    /// A random number that is added to each of its entropies, so that connections hash differently.
    first_entropy: u16,
    /// The requests that have gone unanswered in a row, and its requests for grants since its last data packet.
    probes: u16,
    requests: u8,
    /// Its [reminders](Self::remind) since its last answer.
    reminders: u8,
    /// Unless it ends with its one message.
    lane: Option<Lane>,
    /// The sequence number of the packet with which it got busy. Grants name it by that.
    first: u32,
    /// When it last sent or heard anything.
    last_active: Time,
    /// When its last data packet left, if that was new and filled its largest window, or else [`Time::MAX`].
    filled_window_at: Time,
    progress: Progress,
    /// What its congestion control last gave. While there is one, sending does not call that.
    window: Option<Window>,
    /// That of its profile.
    span: u32,
    /// The total of its receiver's grants, as far as it has heard.
    granted: u32,
    pub timeout: Time,
    recovery: Recovery,
    pub queue: SendQueue,
    congestion: Congestion,
    /// The latest that it has seen.
    round_trip: Time,
    pub telemetry: Option<Box<HeldTelemetry>>,
    /// From its [terms](warpsim_net_design::nic::Terms), and when it took those. It knows nothing of outages to come, which a what-if may change.
    on_wires: Time,
    terms_taken: Time,
    /// When they last changed its profile.
    profile_taken: Time,
    former_timeout: Option<Box<FormerTimeout>>,
}

/// The timeout of the packets that left before a connection's path got longer.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, Portable)]
struct FormerTimeout {
    until: Time,
    length: Time,
}

/// What a connection has learnt of the network, and keeps while it is idle.
#[derive(Debug, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct Congestion {
    /// After a timeout, REPS tries no new entropies until then.
    frozen_until: Time,
    /// Unless it sprays over several `planes`, which then have their own.
    entropies: Entropies,
    planes: Option<PlaneWatch>,
    control: ControlState,
    /// That of its control.
    profile: ProfileId,
    way: Way,
    /// While it is idle: whether it is kept only for what it knows of paths, so that its control is to start afresh.
    knows_only_of_paths: bool,
}

impl Congestion {
    #[inline(always)]
    fn entropies(&mut self, plane: usize) -> &mut Entropies {
        self.planes.as_mut().map_or(&mut self.entropies, |planes| planes.entropies(plane))
    }
}

/// What a connection's next packet waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Portable)]
pub enum WaitsFor {
    /// An acknowledgement or a grant. A connection that has sent everything waits for that too.
    Answer,
    /// The time that its congestion control has named.
    Pacing,
    /// Its turn on the link.
    Link,
}

#[derive(Debug, Serialize, Deserialize, Portable)]
enum Recovery {
    Selective(Scoreboard),
    GoBackN(GoBackN),
}

/// What a connection needs to know of its NIC.
#[derive(Clone, Copy)]
pub struct NicContext<'a> {
    pub design: &'a NicDesign,
    pub me: EndpointId,
    pub now: Time,
    pub waiting_flows: u32,
}

impl Listed for Connection {
    #[inline(always)]
    fn key(&self) -> Key {
        Key { peer: self.destination, lane: self.lane, first: self.first }
    }

    fn firsts(&self) -> impl Iterator<Item = u32> {
        self.queue.firsts()
    }
}

impl Connection {
    pub const BYTES_FOR_SENDING: usize =
        offset_of!(Self, congestion) + offset_of!(Congestion, planes) + size_of::<usize>();

    #[inline(always)]
    fn control<'a>(&self, nic: NicContext<'a>) -> &'a dyn AnyControl {
        &*nic.design.profile(self.congestion.profile).control
    }

    /// Whether its first part is acknowledged.
    #[inline(always)]
    pub fn has_completed_part(&self) -> bool {
        self.queue.has_part_before(self.progress.unacknowledged)
    }

    /// Whether it has a packet to send, for the first time or again.
    #[inline(always)]
    pub fn has_backlog(&self) -> bool {
        self.progress.next < self.queue.packets
    }

    /// Whether its next packet has been sent before.
    #[inline(always)]
    pub fn is_retransmitting(&self) -> bool {
        self.progress.next < self.progress.unsent
    }

    /// How often its first unacknowledged packet has been trimmed, since it became the first.
    pub fn trims_of_oldest(&self) -> u32 {
        match &self.recovery {
            Recovery::Selective(board) => board.trims_of_oldest(),
            Recovery::GoBackN(_) => 0,
        }
    }

    #[inline(always)]
    fn view(&self, NicContext { now, waiting_flows, .. }: NicContext) -> congestion::Flow {
        let (in_flight, backlog) = (self.progress.in_flight(), self.queue.bytes - self.progress.sent_bytes);
        let has_new_data = self.progress.unsent < self.queue.packets;
        congestion::Flow::new(now, [in_flight, backlog], has_new_data, waiting_flows, self.timeout)
    }

    /// Prefetches the records of the packets that it will next send and that are about to be `answered`, and its entropies in other planes.
    #[inline(always)]
    pub fn prefetch_records(&self, answered: impl Iterator<Item = u32>) {
        let answered = answered.map(|sequence| self.queue.likely_number_of(sequence));
        if let Recovery::Selective(board) = &self.recovery {
            board.prefetch(&self.progress, answered);
        }
        self.congestion.planes.as_ref().inspect(|planes| planes.prefetch());
    }

    /// For a probe.
    pub fn read(&self, nic: NicContext) -> ConnectionReading {
        let (control, state) = (self.control(nic), &self.congestion.control);
        let (window, rate) = (self.window.and_then(Window::limit), control.rate(state).map(|rate| rate.0));
        let round_trip = Some(self.round_trip).filter(|&time| time > Time::ZERO);
        ConnectionReading { class: self.class, in_flight: self.view(nic).in_flight, window, rate, round_trip }
    }

    /// Whether its receiver may have all that it has been given, and so have forgotten it.
    #[inline(always)]
    pub fn has_sent_all(&self) -> bool {
        self.progress.unsent == self.queue.packets
    }

    /// If its last packet filled its largest window: the round trip that has kept it waiting until `now`.
    #[inline]
    pub fn window_round_trip(&self, now: Time) -> Option<Time> {
        let since = self.filled_window_at;
        (since != Time::MAX).then(|| self.round_trip.max(now.saturating_sub(since)))
    }

    /// How many times their size its next packet and the unacknowledged ones take up of its window.
    pub fn window_overcharge(&self, design: &NicDesign) -> f32 {
        if !design.counts_packets {
            return 1.0;
        }
        let Progress { unacknowledged, unsent, .. } = self.progress;
        let end = self.queue.packets.min(unsent.saturating_add(1));
        let bytes = self.queue.bytes_before(end) - self.queue.bytes_before(unacknowledged);
        ((end - unacknowledged) as f32 * design.full_bytes as f32 / bytes.max(1) as f32).max(1.0)
    }
}
const _: () = assert!(size_of::<Connection>() <= 504, "with its serial, it fills eight cache lines");
