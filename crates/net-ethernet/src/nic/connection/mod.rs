//! A connection at its sender, from when it is given a message until all that it has is acknowledged or given up.

mod lane;
mod path;
mod planes;
mod timeouts;

use std::mem::offset_of;

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Random, Time};
use warpsim_net_base::ids::EndpointId;
use warpsim_net_design::Network;
use warpsim_net_design::balancing::Echo;
use warpsim_net_design::congestion::{self, Ack, AnyControl, ControlState, Window};
use warpsim_net_design::entropy::{Entropies, plane_of};
use warpsim_net_design::nic::{NicDesign, ProfileId, Terms};
use warpsim_net_design::part::{Lane, Part};
use warpsim_net_design::path::{Detour, Way};
use warpsim_net_design::wire::frame::{Flag, Frame, Kind, serial_difference};
use warpsim_net_figures::readings::ConnectionReading;

pub use self::lane::Sending;
pub use self::timeouts::{Expiry, Insistence};
use super::feedback::{Feedback, Progress};
use super::go_back_n::GoBackN;
use super::idle::IdleConnections;
use super::plane_watch::PlaneWatch;
use super::scoreboard::Scoreboard;
use super::send_queue::{Packet, SendQueue};
use super::table::Listed;
use super::terms_cache::TermsCache;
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
    fn new(&Terms { profile, way, .. }: &Terms, nic: NicContext, planes: usize) -> Self {
        let entropies = || Entropies::new(&nic.design.load_balancing, nic.now);
        let planes = (planes > 1 && nic.design.is_sprayed()).then(|| PlaneWatch::new(planes, entropies));
        Self {
            control: nic.design.profile(profile).control.start(nic.now),
            entropies: if planes.is_some() { Entropies::Ecmp } else { entropies() },
            planes,
            frozen_until: Time::ZERO,
            profile,
            way,
            knows_only_of_paths: false,
        }
    }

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
    fn peer(&self) -> EndpointId {
        self.destination
    }

    #[inline(always)]
    fn lane(&self) -> Option<Lane> {
        self.lane
    }

    #[inline(always)]
    fn first(&self) -> u32 {
        self.first
    }

    fn firsts(&self) -> impl Iterator<Item = u32> {
        self.queue.firsts()
    }
}

impl Connection {
    pub const BYTES_FOR_SENDING: usize =
        offset_of!(Self, congestion) + offset_of!(Congestion, planes) + size_of::<usize>();

    /// For the first `part` that it is to carry, in a `class`.
    #[inline(always)]
    pub fn new(
        (destination, class): (EndpointId, u8),
        part: Part,
        (idle, known, random): (&mut IdleConnections<Congestion>, &mut TermsCache, &mut Random),
        nic: NicContext,
        network: &Network,
    ) -> Self {
        let design = nic.design;
        let kept = part.lane.and_then(|lane| idle.take((destination, lane), nic.now));
        let entropy_of = |lane: Lane| lane.first_entropy([nic.me, destination], network);
        let first_entropy = part.lane.map_or_else(|| random.bits() as u16, entropy_of);
        let planes = usize::from(network.planes());
        let plane = if design.is_sprayed() { 0 } else { plane_of(first_entropy, planes) as u8 };
        let way = kept.as_ref().map_or(Way { plane, ..Way::default() }, |kept| kept.way);
        let terms = known.get(([nic.me, destination], nic.me), Some(nic.now), way, network);
        let control = &*design.profile(terms.profile).control;
        let mut congestion = kept.unwrap_or_else(|| Congestion::new(&terms, nic, planes));
        congestion.adopt(&terms, nic);
        if congestion.knows_only_of_paths {
            congestion.control = control.start(nic.now);
        }
        Self {
            destination,
            first: part.first,
            lane: part.lane,
            class,
            waits_for: WaitsFor::Answer,
            has_news: false,
            has_timer: false,
            has_yet_to_ask: false,
            first_entropy,
            probes: 0,
            last_active: nic.now,
            requests: 0,
            reminders: 0,
            filled_window_at: Time::MAX,
            round_trip: Time::ZERO,
            telemetry: None,
            granted: 0,
            timeout: terms.timeout,
            former_timeout: None,
            on_wires: terms.on_wires,
            terms_taken: nic.now,
            profile_taken: nic.now,
            queue: SendQueue::new(part),
            progress: Progress::default(),
            span: design.profile(terms.profile).span,
            window: control.window(&congestion.control),
            recovery: match design.is_selective {
                true => Recovery::Selective(Scoreboard::default()),
                false => Recovery::GoBackN(GoBackN::default()),
            },
            congestion,
        }
    }

    /// Now that all is acknowledged: whether it knows anything that a new connection would not. A receiver forgets its grants by
    /// then, so credit does not count.
    #[inline]
    pub fn is_worth_keeping(&mut self, nic: NicContext) -> bool {
        let Congestion { control: state, frozen_until, way, .. } = &self.congestion;
        let is_frozen = nic.now < *frozen_until && nic.design.is_sprayed();
        let knows_of_load =
            nic.design.needs.grants.is_none() && (is_frozen || !self.control(nic).is_as_new(state));
        let knows_of_paths =
            way.has_waypoints || matches!(way.detour, Detour::Found(_)) || self.has_silent_planes();
        self.congestion.knows_only_of_paths = !knows_of_load;
        self.lane.is_some() && (knows_of_load || knows_of_paths)
    }

    /// Leaves that with the `idle` ones.
    pub fn rest(self, idle: &mut IdleConnections<Congestion>, now: Time) {
        if let Some(lane) = self.lane {
            idle.keep((self.destination, lane), self.congestion, now);
        }
    }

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

    /// The time from which its next packet may go, unless it has none or must wait for an answer.
    #[inline(always)]
    pub fn may_send(&mut self, nic: NicContext) -> Option<Time> {
        let Progress { unacknowledged, next, .. } = self.progress;
        if !self.has_backlog() || next - unacknowledged >= self.span {
            return None;
        }
        let bytes = self.queue.packet(next).bytes;
        match self.window {
            Some(window) => window.may_send(bytes, &self.view(nic)),
            None => self.control(nic).may_send(&self.congestion.control, bytes, &self.view(nic)),
        }
    }

    /// How many of its next packets are *routine*, as nearly all are. Such a packet is new and full, asks for nothing, needs no
    /// more memory and no timer, and leaves room for another. So sending it takes no decisions.
    #[inline(always)]
    pub fn routine_packets(&self) -> u32 {
        let Progress { unacknowledged, next, .. } = self.progress;
        let Some(window) = self.window.filter(|_| self.has_timer && !self.is_retransmitting()) else {
            return 0;
        };
        let most_outstanding = match &self.recovery {
            Recovery::Selective(board) => board.capacity().min(self.span - 1),
            Recovery::GoBackN(_) => self.span - 1,
        };
        let most =
            self.queue.inner_packets_from(next).min(most_outstanding.saturating_sub(next - unacknowledged));
        if most == 0 {
            0
        } else {
            most.min(window.spare_packets(self.progress.in_flight(), self.queue.full_bytes()))
        }
    }

    /// Takes its next packet, which is [routine](Self::routine_packets) and leaves into a `plane` now.
    #[inline(always)]
    pub fn send_routine(&mut self, plane: usize, header: u32, random: &mut Random, nic: NicContext) -> Frame {
        let Packet { sequence, bytes, .. } = self.queue.inner_packet(self.progress.next);
        match &mut self.recovery {
            Recovery::Selective(board) => board.send_new(&mut self.progress, nic.now),
            Recovery::GoBackN(state) => _ = state.send(&mut self.progress, nic.now, nic.design.watch_after),
        }
        self.note_routine(bytes.into(), nic.now);
        let mut frame = self.frame(Kind::Data, sequence, plane, random, nic);
        frame.set_data(self.class, bytes - header, nic.now);
        frame
    }

    /// Routine packets of so many `bytes` in all have left, the last one `now`.
    #[inline(always)]
    fn note_routine(&mut self, bytes: u64, now: Time) {
        self.progress.sent_bytes += bytes;
        (self.last_active, self.requests, self.filled_window_at) = (now, 0, Time::MAX);
    }

    /// Takes its next packet, which leaves into a `plane` at `start`.
    #[inline(always)]
    pub fn send(
        &mut self,
        (plane, start): (usize, Time),
        header: u32,
        random: &mut Random,
        nic: NicContext,
    ) -> Frame {
        let Progress { next: number, unacknowledged, .. } = self.progress;
        let packet = self.queue.packet(number);
        let is_new = !self.is_retransmitting();
        let is_at_limit = packet.is_last || number + 1 - unacknowledged >= self.span;
        let is_watched = match &mut self.recovery {
            Recovery::Selective(board) => {
                board.send(&mut self.progress, start);
                false
            }
            Recovery::GoBackN(state) => state.send(&mut self.progress, start, nic.design.watch_after),
        };
        self.progress.sent_bytes += u64::from(packet.bytes);
        let (asks, is_at_largest_window, target) = match self.window {
            Some(window) => {
                let view = self.view(nic);
                (window.is_full(packet.bytes, &view), window.is_at_largest(&view), 0)
            }
            None => self.tell_control_of_send(packet.bytes, nic),
        };
        (self.last_active, self.requests) = (nic.now, 0);
        self.filled_window_at = if is_new && is_at_largest_window { start } else { Time::MAX };
        let mut frame = self.frame(Kind::Data, packet.sequence, plane, random, nic);
        frame.set_data(self.class, packet.bytes - header, start);
        frame.set(Flag::Watched, is_watched);
        frame.set(Flag::Retransmitted, !is_new);
        frame.set(Flag::AsksForAck, asks | !is_new | is_at_limit);
        frame.set_running_total(target);
        frame
    }

    /// Returns whether the packet asks for an acknowledgement, whether it fills the largest window, and its target.
    #[inline(always)]
    fn tell_control_of_send(&mut self, bytes: u32, nic: NicContext) -> (bool, bool, u32) {
        let view = self.view(nic);
        self.has_yet_to_ask = false;
        let (asks, is_at_largest) = self.control(nic).on_send(&mut self.congestion.control, bytes, &view);
        (asks, is_at_largest, self.target(&view, nic))
    }

    #[inline(always)]
    fn frame(
        &mut self,
        kind: Kind,
        sequence: u32,
        plane: usize,
        random: &mut Random,
        nic: NicContext,
    ) -> Frame {
        let times = [nic.now, self.congestion.frozen_until];
        let entropy = self.congestion.entropies(plane).next(
            (&nic.design.load_balancing, nic.design.entropies),
            times,
            random,
        );
        Frame::new(kind, [nic.me, self.destination], sequence, self.first_entropy.wrapping_add(entropy))
    }

    /// The total that it wants its receiver to grant.
    #[inline(always)]
    fn target(&self, view: &congestion::Flow, nic: NicContext) -> u32 {
        let demand =
            nic.design.needs.grants.map_or(0, |_| self.control(nic).demand(&self.congestion.control, view));
        self.granted.wrapping_add(demand as u32)
    }

    /// Takes the `answer` to a `packet`. Its kind is given apart, so that the code for each common one is compiled by itself.
    #[inline(always)]
    pub fn on_answer(
        &mut self,
        (answer, kind): (&Frame, Kind),
        packet: u32,
        nic: NicContext,
        network: &Network,
    ) -> Result<(), Impossible> {
        self.follow_path(nic, network);
        self.follow_answer(answer, nic, network);
        match kind {
            Kind::Ack if answer.is_for_whole_part() => self.on_ack_of_part(*answer, packet, nic)?,
            Kind::Ack => self.on_ack(answer, packet, nic)?,
            Kind::Nack => self.on_nack(answer, packet, nic),
            _ => self.on_grant(answer, nic),
        }
        Ok(())
    }

    /// Takes the acknowledgement of a `packet` that is [for its whole part](Frame::is_for_whole_part).
    #[cold]
    #[inline(never)]
    fn on_ack_of_part(&mut self, mut ack: Frame, packet: u32, nic: NicContext) -> Result<(), Impossible> {
        let end = self.queue.end_of_part(packet);
        // Any acknowledgement counts the bytes of all that it leaves acknowledged, or those would stay in flight for ever.
        let bytes = match &self.recovery {
            Recovery::Selective(board) => board.bytes_with_all_before(end, &self.queue),
            Recovery::GoBackN(_) => self.queue.bytes_before(end),
        };
        ack.set_acknowledged(packet, end, bytes as u32);
        self.on_ack(&ack, packet, nic)
    }

    /// Whether its receiver may have all that it has been given, and so have forgotten it.
    #[inline(always)]
    pub fn has_sent_all(&self) -> bool {
        self.progress.unsent == self.queue.packets
    }

    /// Takes the acknowledgement of a `packet`.
    #[inline(always)]
    fn on_ack(&mut self, ack: &Frame, packet: u32, nic: NicContext) -> Result<(), Impossible> {
        let now = self.note_answer(ack, nic);
        // It is so old that its count of bytes may have wrapped round, and later ones cover it.
        if self.progress.unacknowledged.saturating_sub(packet) > nic.design.span {
            return Ok(());
        }
        let Self { progress, queue, .. } = self;
        let feedback = match &mut self.recovery {
            Recovery::Selective(board) => board.on_ack((ack, packet), progress, queue, now)?,
            Recovery::GoBackN(state) => state.on_ack((ack, packet), progress, queue, now)?,
        };
        self.echo(ack, ack.has(Flag::Marked), feedback.round_trip, nic);
        if let (Some(watch), Some(round_trip)) = (&mut self.congestion.planes, feedback.round_trip) {
            watch.note_carried(ack.input.index(), now - round_trip);
        }
        self.round_trip = feedback.round_trip.unwrap_or(self.round_trip);
        if packet > self.progress.unacknowledged && nic.design.takes_gaps_for_losses && !ack.has(Flag::Probe)
        {
            self.on_gap(packet, nic);
        }
        let (is_marked, view) = (ack.has(Flag::Marked), self.view(nic));
        let mut round_trip = self.on_present_path(feedback, now);
        if let Some(time) = &mut round_trip {
            *time += self.head_start_of(packet, nic);
        }
        let news = Ack::new(feedback.bytes, is_marked, round_trip);
        self.window = self.control(nic).on_ack(&mut self.congestion.control, news, &view);
        if self.telemetry.is_some() {
            self.read_telemetry(*ack, packet, nic);
        }
        Ok(())
    }

    /// Gives the control what the acknowledgement of a `packet` has brought.
    #[cold]
    fn read_telemetry(&mut self, ack: Frame, packet: u32, nic: NicContext) {
        let path = self.telemetry.as_mut().and_then(|held| held.take(packet, self.progress.unacknowledged));
        if let Some(path) = path.filter(|_| !ack.has(Flag::Retransmitted) && !ack.has(Flag::Probe)) {
            let view = self.view(nic);
            self.window = self.control(nic).on_telemetry(&mut self.congestion.control, &path, &view);
        }
    }

    /// A `packet` has overtaken others on a path that keeps their order.
    #[cold]
    fn on_gap(&mut self, packet: u32, nic: NicContext) {
        while let Recovery::Selective(board) = &mut self.recovery
            && let Some(feedback) = board.lose_one_before(packet, &mut self.progress, &mut self.queue)
        {
            self.tell_control_of_loss(feedback, nic);
        }
    }

    fn tell_control_of_loss(&mut self, Feedback { bytes, round_trip }: Feedback, nic: NicContext) {
        let view = self.view(nic);
        self.window =
            self.control(nic).on_nack(&mut self.congestion.control, bytes as u32, round_trip, &view);
    }

    /// Takes the negative acknowledgement of a `packet`.
    fn on_nack(&mut self, nack: &Frame, packet: u32, nic: NicContext) {
        let now = self.note_answer(nack, nic);
        // Trimmed headers come back quickly, but a larger window would only make more of them.
        self.filled_window_at = Time::MAX;
        let Self { progress, queue, .. } = self;
        let feedback = match &mut self.recovery {
            Recovery::Selective(board) => board.on_nack((nack, packet), progress, queue, now),
            Recovery::GoBackN(_) => GoBackN::on_nack(nack.cumulative(packet), progress, queue),
        };
        let Some(mut feedback) = feedback else { return };
        // Going back can make up for all that a dead plane loses, and then no timeout comes.
        if !nic.design.is_selective
            && (now - self.profile_taken).0 > self.timeout.0 / 2
            && let Some(watch) = &mut self.congestion.planes
        {
            watch.on_loss(now, now, self.timeout);
        }
        feedback.round_trip = self.on_present_path(feedback, now).map(|time| time + self.head_start(0, nic));
        self.tell_control_of_loss(feedback, nic);
        // A trim at the last hop would have happened on any path.
        self.echo(nack, nack.has(Flag::Marked) || !nack.has(Flag::TrimmedAtLastHop), None, nic);
    }

    fn on_grant(&mut self, grant: &Frame, nic: NicContext) {
        self.note_answer(grant, nic);
        let (bytes, view) =
            (serial_difference(grant.running_total(), self.granted).max(0) as u32, self.view(nic));
        self.granted = self.granted.wrapping_add(bytes);
        self.control(nic).on_grant(&mut self.congestion.control, bytes, &view);
    }

    #[inline(always)]
    fn note_answer(&mut self, answer: &Frame, nic: NicContext) -> Time {
        if let Some(watch) = &mut self.congestion.planes {
            watch.hear(answer.input.index(), nic.now);
        }
        (self.probes, self.reminders, self.last_active, self.has_news) = (0, 0, nic.now, true);
        nic.now
    }

    /// Tells its load balancer of an `answer`, unless that says nothing of a data packet's path.
    #[inline(always)]
    fn echo(&mut self, answer: &Frame, is_congested: bool, round_trip: Option<Time>, nic: NicContext) {
        if !answer.has(Flag::Probe) {
            let entropy = answer.entropy.wrapping_sub(self.first_entropy);
            let echo = Echo::new(nic.now, entropy, is_congested, round_trip);
            self.congestion.entropies(answer.input.index()).on_echo(&nic.design.load_balancing, echo);
        }
    }

    /// If its last packet filled its largest window: the round trip that has kept it waiting until `now`.
    #[inline]
    pub fn window_round_trip(&self, now: Time) -> Option<Time> {
        let since = self.filled_window_at;
        (since != Time::MAX).then(|| self.round_trip.max(now.saturating_sub(since)))
    }
}
const _: () = assert!(size_of::<Connection>() <= 504, "with its serial, it fills eight cache lines");
