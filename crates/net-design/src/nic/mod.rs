//! What all NICs with connections have in common, from the keys of `[transport]`.

pub mod mismatches;
mod terms;
pub mod tiers;

use warpsim_model::{Bandwidth, Bytes, Inputs, Invalid, Time};
use warpsim_net_base::ids::EndpointId;
use warpsim_net_base::link::{LinkKind, Tier};
use warpsim_net_base::scenario::keys::{Keys, LONGEST_DELAY};
use warpsim_net_base::scenario::registry::KindChoice;

pub use self::terms::{ProfileId, Terms};
use self::tiers::Tiers;
use crate::balancing::{self, LoadBalancing};
use crate::congestion::{self, AnyControl, Grants, Needs, Protocol};
use crate::parts::Parts;
use crate::path::{Path, Paths, Way, bytes_in};
use crate::scenario::kinds::Kinds;
use crate::scenario::{Connections, RouterKind, Scenario};
use crate::switch::features::Features;
use crate::transport::{DEFAULT_RETRIES, LOSSLESS_TIMEOUT};
use crate::transports::{Retransmission, TransportProtocol};
use crate::weights::Weights;
use crate::wire::frame::Frame;

const KEYS: Keys = Keys("transport");
/// Running totals wrap round, so no two that are compared may be much further apart than this.
const LARGEST_WINDOW: Bytes = Bytes(1 << 29);
/// A default window has room for so many packets besides a round trip's, since they are acknowledged in batches.
const SPARE_PACKETS: u64 = 5;
/// Under `uet` it has room for one more than these bytes too, which a default acknowledgement or grant covers whatever the `mtu`.
const BATCH: Bytes = Bytes(16 << 10);
/// All that a frame can have.
const ENTROPIES: u64 = 1 << 16;
const MOST_CONNECTIONS: u64 = 256;
const DEFAULT_MAX_TRIMS: u64 = 1000;
const DEFAULT_CONTROL_WEIGHT: u64 = 10;
const DEFAULT_FREEZE: Time = Time::from_ns(10_000_000);
/// Profiles are for round trips that have so many bits after their first, which are a sixteenth apart at most.
const STEP_BITS: u32 = 4;
const LARGEST_FRAME: Bytes = Bytes(u16::MAX as u64);
/// The timeout of a transport that expects losses is this or two round trips, and the time that a full queue for each link of the path takes to drain.
const SELECTIVE_TIMEOUT: Time = Time::from_ns(15_000);

pub struct NicDesign {
    pub protocol: Protocol,
    /// Whether only lost packets are sent again; and if so, whether one counts as lost once a later one has arrived.
    pub is_selective: bool,
    pub takes_gaps_for_losses: bool,
    /// Whether NICs can have steady stretches.
    pub has_steady_stretches: bool,
    pub shape: Shape,
    profiles: Vec<Profile>,
    ladder: Ladder,
    /// For each pair and class, unless each message has its own.
    pub connections: Option<u16>,
    /// The congestion control's `kind`, and whether the scenario gives any of its keys.
    pub control_name: &'static str,
    pub is_control_tuned: bool,
    /// What it needs, and the window, on the longest path from the fastest link.
    pub needs: Needs,
    pub window: Bytes,
    pub load_balancing: LoadBalancing,
    pub entropies: u32,
    /// For how long REPS keeps to the entropies that it knows, after a timeout.
    pub freeze: Time,
    pub ack_every: u32,
    /// The size of a full packet.
    pub full_bytes: u32,
    pub max_retries: u16,
    /// After so many timeouts, go-back-N watches a packet's last try. With few retries it does not, as with credits.
    pub watch_after: Option<u16>,
    pub max_trims: u32,
    /// While both wait, so many control packets go for each data packet.
    pub control_weight: u32,
    /// How far any connection may get past its first unacknowledged packet, so that no count of bytes wraps round.
    pub span: u32,
    pub ack_bytes: u32,
    /// Whether a connection's window is a number of packets, however short they are, as under IRN.
    pub counts_packets: bool,
    /// `router.class_weights`, if several classes have traffic. A receiver's grants follow them.
    pub class_weights: Option<Weights>,
    /// Whether the fabric holds packets back, and drops none for want of room.
    pub is_lossless: bool,
    expects_lossless_fabric: bool,
    pub paths: Paths,
    pub tiers: Option<Tiers>,
    /// Whether a new connection's first packet waits for nothing but its link.
    pub starts_at_once: bool,
    /// Whether a message of one packet can do without a connection of its own, unless it meets with some incident.
    pub has_lone_packets: bool,
    /// `transport.retransmit_after`.
    timeout: Option<Time>,
    /// By kind of link, if losses are expected: how long a full queue takes to drain.
    queue_times: Option<Vec<Time>>,
}

/// What depends on a NIC's own links and on a connection's round trip.
pub struct Profile {
    pub control: Box<dyn AnyControl>,
    pub grants: Option<Grants>,
    /// A receiver acknowledges what it has once a connection has been silent for so long.
    pub ack_delay: Time,
    /// How many packets a connection may get past its first unacknowledged one.
    pub span: u32,
}

/// What a profile depends on besides the round trip.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Sort {
    /// Those of the NIC's link.
    rate: Bandwidth,
    standard: Time,
    buffer: Option<Bytes>,
}

/// Profiles for consecutive [steps](step_of) of the round trip. Each step has one for each sort of NIC, so that the steps
/// which a what-if's detours add move none of the others.
struct Ladder {
    steps: [u32; 2],
    sorts: u32,
    /// By kind of link: the sort of a NIC that has it.
    sort_of: Vec<u32>,
}

/// The place of a time on a scale that is the same in every network, rounded up.
fn step_of(Time(time): Time) -> u32 {
    let shift = time.max(1).ilog2().saturating_sub(STEP_BITS);
    (shift << STEP_BITS) + time.div_ceil(1 << shift) as u32
}

fn time_of(step: u32) -> Time {
    let shift = (step >> STEP_BITS).saturating_sub(1);
    Time(u64::from(step - (shift << STEP_BITS)) << shift)
}

impl NicDesign {
    /// For a fabric that drops nothing, until it is [fitted](Self::fit_to_queues) to another.
    pub fn new(
        scenario: &Scenario,
        transport: &dyn TransportProtocol,
        parts: Parts,
        inputs: &mut dyn Inputs,
    ) -> Result<Self, Invalid> {
        let (given, trims) = (&scenario.transport, Features::of(scenario).trims);
        let has_credits = scenario.router.kind == RouterKind::Credit;
        let ack_bytes = checked_ack_bytes(given.ack.filter(|_| !has_credits), parts)?;
        let paths = Paths::new(scenario, ack_bytes, parts)?;
        let (protocol, retransmission) = (transport.family(), transport.retransmission(given));
        let is_selective = retransmission != Retransmission::GoBackN;
        let keeps_within_window = retransmission == Retransmission::SelectiveWithinWindow;
        let chosen = given.load_balancing.clone().unwrap_or(KindChoice::named(transport.load_balancing()));
        let (balancer, keys) = Kinds::installed().balancers.select(&chosen.table, balancing::KEYS)?;
        let load_balancing = (balancer.build)(&keys)?;
        let (packet, is_sprayed) =
            (parts.transport.largest_packet(), !matches!(load_balancing, LoadBalancing::Ecmp));
        let links_of_flow = if is_sprayed { parts.planes.into() } else { 1 };
        let given_window = given
            .window
            .map(|window| KEYS.within("window", window, Bytes(1)..=LARGEST_WINDOW))
            .transpose()?;
        let batch = if protocol == Protocol::Uet { BATCH.0.div_ceil(packet.into()) } else { 1 };
        let spare = SPARE_PACKETS.max(batch + 1) * u64::from(packet);
        let blueprint = |Sort { rate: link, standard, buffer }: Sort, round_trip: Time| {
            let queue_delay = standard.max(round_trip);
            let held = bytes_in(round_trip, link * links_of_flow).min(LARGEST_WINDOW.0);
            let window = (held * 3 / 2).max(held + spare);
            congestion::Blueprint {
                protocol,
                bandwidth: link * links_of_flow,
                base_round_trip: round_trip,
                queue_delay,
                buffer_time: buffer.map(|bytes| link.time_for(bytes)),
                trims,
                window: given_window.unwrap_or(Bytes(window).min(LARGEST_WINDOW)).max(Bytes(packet.into())),
                packet,
                mtu: parts.transport.mtu,
            }
        };
        let table = transport.chosen_control(scenario);
        let (kind, keys) = Kinds::installed().controls.select(&table, congestion::KEYS)?;
        let (mut sorts, mut sort_of) = (Vec::new(), vec![0; parts.links.kinds().len()]);
        for link in parts.links.numbers().filter(|&link| parts.links[link].tier == Tier::Endpoint) {
            let standard = time_of(step_of(paths.standard_round_trip(link, parts)));
            let buffer = has_credits.then(|| Bytes(parts.links[link].most_held.into()));
            let (rate, standard) = (parts.links.full_rate(link), given.base_rtt.unwrap_or(standard));
            let sort = Sort { rate, standard, buffer };
            let known = sorts.iter().position(|&other| other == sort);
            sort_of[link.index()] = known.unwrap_or(sorts.len()) as u32;
            if known.is_none() {
                sorts.push(sort);
            }
        }
        let (steps @ [least, most], mut profiles) = (paths.round_trips(parts).map(step_of), Vec::new());
        for step in least..=most {
            let common = paths.given.filter(|&time| step_of(time) == step);
            for &sort in &sorts {
                let blueprint = blueprint(sort, common.unwrap_or(time_of(step)));
                let (control, ack_delay) = ((kind.build)(&keys, &blueprint)?, blueprint.queue_delay * 2);
                let span =
                    if keeps_within_window { blueprint.window } else { LARGEST_WINDOW }.0 as u32 / packet;
                profiles.push(Profile { grants: control.needs().grants, control, ack_delay, span });
            }
        }
        let longest = paths.longest;
        let least = Sort { rate: Bandwidth(1), standard: longest, buffer: None };
        let fastest = blueprint(sorts.iter().copied().fold(least, Ord::max), longest);
        let needs = profiles[0].control.needs();
        let starts_at_once = profiles.iter().all(|Profile { control, span, .. }| {
            let window = control.window(&control.start(Time::ZERO));
            *span > 0 && window.is_some_and(|window| window.limit().is_none_or(|size| size >= packet.into()))
        });
        if needs.grants.is_some() {
            fastest.require(Protocol::Uet, kind.name)?;
        }
        if given.freeze_for.is_some() && !matches!(load_balancing, LoadBalancing::Reps) {
            inputs.ignore("transport.freeze_for", "the load balancing is not \"reps\"");
        }
        let entropies = KEYS.within("entropies", given.entropies.unwrap_or(ENTROPIES), 1..=ENTROPIES)?;
        if entropies > 1 && given.entropies.is_some() && !is_sprayed {
            inputs.ignore("transport.entropies", "under \"ecmp\" a connection has only one");
        }
        let max_retries = given.max_retries.unwrap_or(if is_selective { 100 } else { DEFAULT_RETRIES });
        let max_retries = KEYS.within("max_retries", max_retries, 0..=u64::from(u16::MAX) - 1)? as u16;
        let connections = match given.connections.unwrap_or(Connections::Count(if is_sprayed {
            1
        } else {
            parts.planes.into()
        })) {
            Connections::Count(count) => {
                Some(KEYS.within("connections", count, 1..=MOST_CONNECTIONS)? as u16)
            }
            Connections::Named(_) => None,
        };
        let has_lone_packets =
            starts_at_once && matches!(load_balancing, LoadBalancing::Ecmp | LoadBalancing::Reps);
        let max_trims = given.max_trims.unwrap_or(DEFAULT_MAX_TRIMS);
        let control_weight = given.control_weight.unwrap_or(DEFAULT_CONTROL_WEIGHT);
        let ack_every =
            KEYS.within("ack_every", transport.ack_every(given), Bytes(1)..=LARGEST_WINDOW)?.0 as u32;
        Ok(Self {
            protocol,
            is_selective,
            takes_gaps_for_losses: keeps_within_window && !is_sprayed && parts.routing.keeps_flows_together(),
            has_steady_stretches: is_selective && needs.grants.is_none(),
            shape: Shape {
                planes: parts.planes,
                classes: parts.classes.iter().max().map_or(1, |most| most + 1),
                has_queues_by_plane: !is_sprayed && parts.planes > 1,
            },
            profiles,
            ladder: Ladder { steps, sorts: sorts.len() as u32, sort_of },
            connections,
            needs,
            window: fastest.window,
            control_name: kind.name,
            is_control_tuned: table.has_keys(),
            load_balancing,
            entropies: entropies as u32,
            freeze: KEYS.delay("freeze_for", given.freeze_for.unwrap_or(DEFAULT_FREEZE))?,
            ack_every,
            full_bytes: packet,
            max_retries,
            watch_after: (u64::from(max_retries) >= DEFAULT_RETRIES).then_some(max_retries),
            max_trims: KEYS.within("max_trims", max_trims, 0..=u64::from(u32::MAX) - 1)? as u32,
            control_weight: KEYS.within("control_weight", control_weight, 1..=u32::MAX.into())? as u32,
            span: LARGEST_WINDOW.0 as u32 / packet,
            ack_bytes,
            counts_packets: keeps_within_window,
            class_weights: None,
            is_lossless: true,
            expects_lossless_fabric: transport.expects_lossless_fabric(),
            paths,
            tiers: None,
            starts_at_once,
            has_lone_packets,
            timeout: given.retransmit_after.map(|time| KEYS.period("retransmit_after", time)).transpose()?,
            queue_times: None,
        })
    }

    /// For switches whose full queues take these times to drain, by kind of link.
    pub fn fit_to_queues(&mut self, is_lossless: bool, queue_times: impl Iterator<Item = Time>) {
        let expects_losses = self.is_selective && !(is_lossless && self.expects_lossless_fabric);
        (self.is_lossless, self.queue_times) = (is_lossless, expects_losses.then(|| queue_times.collect()));
    }

    /// For a connection between these `ends`, with the profile that it has `at` one of them. Outages count if `now` is given.
    pub fn terms(
        &self,
        ends: [EndpointId; 2],
        at: EndpointId,
        now: Option<Time>,
        way: Way,
        parts: Parts,
    ) -> Terms {
        let queue_time =
            |link: LinkKind| self.queue_times.as_ref().map_or(Time::ZERO, |all| all[link.index()]);
        let Path { round_trip, by_waypoint, on_wires, queues, detour } =
            self.paths.between(ends, now, way, queue_time, parts);
        let usual = self.shortest_default_timeout().max(by_waypoint * 2).saturating_add(queues);
        let round_trip = if way.has_waypoints { by_waypoint } else { round_trip };
        Terms {
            slowest_round_trip: by_waypoint,
            way: Way { detour, ..way },
            on_wires,
            timeout: self.timeout.unwrap_or(usual.min(LONGEST_DELAY)),
            profile: self.profile_for(parts.placement.attachment(at, 0, parts.topology).2, round_trip),
        }
    }

    fn shortest_default_timeout(&self) -> Time {
        if self.queue_times.is_some() { SELECTIVE_TIMEOUT } else { LOSSLESS_TIMEOUT }
    }

    /// No connection has a shorter one.
    #[inline]
    pub fn least_timeout(&self) -> Time {
        let listed = self.tiers.as_ref().map(Tiers::least_timeout);
        listed.or(self.timeout).unwrap_or_else(|| self.shortest_default_timeout())
    }

    /// Whether a receiver that has had so many `unacknowledged` bytes acknowledges them, though nothing else calls for that.
    #[inline(always)]
    pub fn draws_ack(&self, unacknowledged: u32) -> bool {
        unacknowledged >= self.ack_every
    }

    /// How many more full packets it takes until it [does](Self::draws_ack).
    #[inline(always)]
    pub fn packets_until_ack(&self, unacknowledged: u32) -> u32 {
        self.ack_every.saturating_sub(unacknowledged).div_ceil(self.full_bytes).max(1)
    }

    /// After so many control packets in a row it is the turn of data, if any `flows` wait for the link.
    #[inline(always)]
    pub fn longest_control_run(&self, flows: u32) -> u32 {
        if flows > 0 { self.control_weight } else { u32::MAX }
    }

    /// Whether senders ask for a missing acknowledgement before their timeout. `uet` sends few, and among credit routers that is long.
    pub fn reminds(&self) -> bool {
        self.protocol == Protocol::Uet && self.is_selective && self.queue_times.is_none()
    }

    /// The timeout on the longest path.
    pub fn longest_timeout(&self, parts: Parts) -> Time {
        self.terms(self.paths.furthest, self.paths.furthest[0], Some(Time::ZERO), Way::default(), parts)
            .timeout
    }

    /// What `warpsim check` says of it, with the defaults that follow from the topology.
    pub fn describe(&self, parts: Parts) -> String {
        format!(
            "congestion control {}, a base round trip of {} and a timeout of {:.4} on the longest path",
            self.control_name,
            self.paths.longest,
            self.longest_timeout(parts)
        )
    }

    /// For a connection with this round trip, at the NIC that has this `link` into the first plane.
    fn profile_for(&self, link: LinkKind, round_trip: Time) -> ProfileId {
        let Ladder { steps: [least, most], sorts, ref sort_of } = self.ladder;
        ProfileId((step_of(round_trip).clamp(least, most) - least) * sorts + sort_of[link.index()])
    }

    #[inline(always)]
    pub fn profile(&self, ProfileId(place): ProfileId) -> &Profile {
        &self.profiles[place as usize]
    }

    /// How the NIC that has this `link` grants, to all its connections alike.
    pub fn grants(&self, link: LinkKind) -> Option<&Grants> {
        self.nearest_profile(link).grants.as_ref()
    }

    /// That of the shortest round trip, at the NIC that has this `link`.
    pub fn nearest_profile(&self, link: LinkKind) -> &Profile {
        self.profile(ProfileId(self.ladder.sort_of[link.index()]))
    }

    pub fn expects_marks_on_arrival(&self) -> bool {
        self.profiles[0].control.expects_marks_on_arrival()
    }

    /// How many acknowledgements a `packet` of so many bytes draws, when there is no congestion.
    pub fn acks_per_packet(&self, packet: u32) -> f64 {
        if self.protocol == Protocol::Uet { 1.0 / f64::from(self.ack_every.div_ceil(packet)) } else { 1.0 }
    }

    /// Whether a flow's packets go into all planes.
    #[inline(always)]
    pub fn is_sprayed(&self) -> bool {
        !matches!(self.load_balancing, LoadBalancing::Ecmp)
    }
}

/// The size of an acknowledgement, if a frame has room for all that the scenario has.
fn checked_ack_bytes(given: Option<Bytes>, parts: Parts) -> Result<u32, Invalid> {
    let transport = parts.transport;
    if Bytes(transport.largest_packet().into()) > LARGEST_FRAME {
        let fix = format!("keep `mtu` + `header` to {LARGEST_FRAME}");
        return Err(KEYS.invalid("mtu", "an Ethernet frame can't be so large", fix));
    }
    let last = parts.placement.numbering.last();
    if last.0 >= Frame::ENDPOINTS {
        let fix = format!("number them below {}", Frame::ENDPOINTS);
        return Err(Invalid::new(
            "topology.file",
            format!("an Ethernet frame has no room to name {last:?}"),
            fix,
        ));
    }
    let ack = given.unwrap_or(Bytes(transport.wire_bytes(0).into()));
    Ok(KEYS.within("ack", ack, Bytes(1)..=LARGEST_FRAME)?.0 as u32)
}

/// What a NIC has queues for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Shape {
    pub planes: u16,
    pub classes: u8,
    /// Whether connections keep to one of several planes. Otherwise all planes serve the same queues.
    pub has_queues_by_plane: bool,
}

impl Shape {
    /// That of most NICs.
    pub const SINGLE: Self = Self { planes: 1, classes: 1, has_queues_by_plane: false };

    /// The number of the queue that a `plane` serves in a `class`.
    #[inline(always)]
    pub fn queue(self, plane: usize, class: u8) -> usize {
        usize::from(self.has_queues_by_plane) * plane * usize::from(self.classes) + usize::from(class)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_trip_is_rounded_up_to_the_next_step_and_by_a_sixteenth_at_most() {
        for time in (1..3000).chain((10..52).flat_map(|bits| (1 << bits) - 2..(1 << bits) + 2)) {
            let step = step_of(Time(time));
            assert!(
                (time..=time + time / 16).contains(&time_of(step).0) && time_of(step - 1).0 < time,
                "{time}"
            );
        }
    }
}
