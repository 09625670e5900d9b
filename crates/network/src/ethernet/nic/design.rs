//! What all Ethernet NICs have in common, from the keys of `[transport]`.

use warpsim_model::{Bandwidth, Bytes, Inputs, Invalid, Time};

use crate::congestion::{self, AnyControl, Grants, Needs, Protocol};
use crate::ethernet::frame::Frame;
use crate::ethernet::parts::Parts;
use crate::ethernet::path::LongestPath;
use crate::keys::{Keys, LONGEST_DELAY};
use crate::kinds::Kinds;
use crate::link::LinkKind;
use crate::registry::KindChoice;
use crate::scenario::{self, LoadBalancing, TransportKind};

const KEYS: Keys = Keys("transport");
/// Running totals wrap round, so no two that are compared may be much further apart than this.
const LARGEST_WINDOW: Bytes = Bytes(1 << 29);
const DEFAULT_ENTROPIES: u64 = 64;
const DEFAULT_MAX_TRIMS: u64 = 1000;
const DEFAULT_CONTROL_WEIGHT: u64 = 10;
const DEFAULT_ACK_EVERY: Bytes = Bytes(16_384);
const DEFAULT_FREEZE: Time = Time::from_ns(10_000_000);
const ROCE_TIMEOUT: Time = Time::from_ns(4_000_000);
/// Ultra Ethernet's timeout is this, and the time that so many full queues take to drain.
const UET_TIMEOUT: (Time, u64) = (Time::from_ns(15_000), 6);

pub struct NicDesign {
    pub protocol: Protocol,
    /// One for each bandwidth that endpoints' links have; and for each kind of link, the place of its own.
    profiles: Vec<Profile>,
    profile_of_link: Vec<usize>,
    /// The congestion control's `kind`.
    pub control_name: &'static str,
    /// What it needs, and the window, at the endpoints with the fastest links.
    pub needs: Needs,
    pub window: Bytes,
    pub load_balancing: LoadBalancing,
    pub entropies: u32,
    /// For how long REPS keeps to the entropies that it knows, after a timeout.
    pub freeze: Time,
    pub ack_every: u32,
    /// A receiver acknowledges what it has once a flow has been silent for so long, and holds nothing for longer than
    /// the second.
    pub ack_delay: Time,
    pub longest_ack_delay: Time,
    pub timeout: Time,
    pub max_retries: u16,
    pub max_trims: u32,
    /// While both wait, so many control packets go for each data packet.
    pub control_weight: u32,
    /// How far a flow may get past its first unacknowledged packet.
    pub span: u32,
}

/// What depends on the bandwidth of a NIC's own links.
pub struct Profile {
    pub control: Box<dyn AnyControl>,
    pub grants: Option<Grants>,
}

impl NicDesign {
    /// Its timeout is yet to be [set](Self::set_timeout).
    pub fn new(
        given: &scenario::Transport,
        path: &LongestPath,
        parts: Parts,
        inputs: &mut dyn Inputs,
    ) -> Result<Self, Invalid> {
        let is_uet = given.kind == TransportKind::Uet;
        let protocol = if is_uet { Protocol::Uet } else { Protocol::Roce };
        let default_balancing = if is_uet { LoadBalancing::Reps } else { LoadBalancing::Ecmp };
        let load_balancing = given.load_balancing.unwrap_or(default_balancing);
        let (packet, is_sprayed) = (parts.transport.largest_packet(), load_balancing != LoadBalancing::Ecmp);
        let links_of_flow = if is_sprayed { parts.planes.into() } else { 1 };
        let given_window = given
            .window
            .map(|window| KEYS.within("window", window, Bytes(1)..=LARGEST_WINDOW))
            .transpose()?;
        let blueprint = |link: Bandwidth| {
            let held = u128::from(path.bytes_on(link)) * u128::from(links_of_flow);
            let window = Bytes((held * 3 / 2).min(LARGEST_WINDOW.0.into()) as u64);
            congestion::Blueprint {
                protocol,
                bandwidth: link * links_of_flow,
                base_round_trip: path.round_trip,
                window: given_window.unwrap_or(window).max(Bytes(packet.into())),
                packet,
                mtu: parts.transport.mtu,
            }
        };
        let table = given
            .congestion_control
            .clone()
            .unwrap_or(KindChoice::named(if is_uet { "nscc" } else { "dcqcn" }))
            .table;
        let (kind, keys) = Kinds::installed().controls.select(&table, congestion::KEYS)?;
        let profile = |&link| {
            (kind.build)(&keys, &blueprint(link))
                .map(|control| Profile { grants: control.needs().grants, control })
        };
        let profiles = path.bandwidths.iter().map(profile).collect::<Result<Vec<_>, _>>()?;
        let (fastest, needs) = (blueprint(path.fastest_link()), profiles[profiles.len() - 1].control.needs());
        if needs.grants.is_some() {
            fastest.require(Protocol::Uet, kind.name)?;
        }
        let place = |link| path.bandwidths.partition_point(|&other| other < parts.links.full_rate(link));
        if given.freeze_for.is_some() && load_balancing != LoadBalancing::Reps {
            inputs.ignore("transport.freeze_for", "the load balancing is not \"reps\"");
        }
        let entropies =
            KEYS.within("entropies", given.entropies.unwrap_or(DEFAULT_ENTROPIES), 1..=1 << 16)?;
        if entropies > 1 && given.entropies.is_some() && !is_sprayed {
            inputs.ignore("transport.entropies", "under \"ecmp\" a flow has only one");
        }
        let max_retries = given.max_retries.unwrap_or(if is_uet { 100 } else { 8 });
        let max_trims = given.max_trims.unwrap_or(DEFAULT_MAX_TRIMS);
        let control_weight = given.control_weight.unwrap_or(DEFAULT_CONTROL_WEIGHT);
        let ack_every = given.ack_every.unwrap_or(DEFAULT_ACK_EVERY);
        Ok(Self {
            protocol,
            profiles,
            profile_of_link: parts.links.numbers().map(place).collect(),
            needs,
            window: fastest.window,
            control_name: kind.name,
            load_balancing,
            entropies: entropies as u32,
            freeze: KEYS.delay("freeze_for", given.freeze_for.unwrap_or(DEFAULT_FREEZE))?,
            ack_every: KEYS.within("ack_every", ack_every, Bytes(1)..=LARGEST_WINDOW)?.0 as u32,
            ack_delay: path.round_trip * 2,
            longest_ack_delay: Time::MAX,
            timeout: Time::MAX,
            max_retries: KEYS.within("max_retries", max_retries, 0..=u64::from(u16::MAX) - 1)? as u16,
            max_trims: KEYS.within("max_trims", max_trims, 0..=u64::from(u32::MAX) - 1)? as u32,
            control_weight: KEYS.within("control_weight", control_weight, 1..=u32::MAX.into())? as u32,
            span: Frame::SPAN.min(LARGEST_WINDOW.0 as u32 / packet),
        })
    }

    /// By default it allows for queues of so many bytes.
    pub fn set_timeout(
        &mut self,
        given: Option<Time>,
        queue: u64,
        path: &LongestPath,
    ) -> Result<(), Invalid> {
        let default = match self.protocol {
            Protocol::Uet => UET_TIMEOUT.0 + path.slowest_link().time_for(Bytes(UET_TIMEOUT.1 * queue)),
            Protocol::Roce => ROCE_TIMEOUT,
        };
        let default = default.max(path.round_trip * 2).min(LONGEST_DELAY);
        self.timeout = KEYS.period("retransmit_after", given.unwrap_or(default))?;
        // The other half of what the timeout leaves is for queues.
        self.longest_ack_delay = Time(self.timeout.saturating_sub(path.round_trip).0 / 2);
        Ok(())
    }

    /// For the NIC that has this `link` into the first plane.
    #[inline(always)]
    pub fn profile(&self, link: LinkKind) -> &Profile {
        &self.profiles[self.profile_of_link[link.index()]]
    }

    /// How many acknowledgements a `packet` of so many bytes draws, when there is no congestion.
    pub fn acks_per_packet(&self, packet: u32) -> f64 {
        if self.protocol == Protocol::Uet { 1.0 / f64::from(self.ack_every.div_ceil(packet)) } else { 1.0 }
    }

    /// Whether a flow's packets go into all planes.
    #[inline(always)]
    pub fn is_sprayed(&self) -> bool {
        self.load_balancing != LoadBalancing::Ecmp
    }
}
