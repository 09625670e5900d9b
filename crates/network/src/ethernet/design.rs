//! From a scenario to the design of its Ethernet switches and NICs, and whether those suit each other.

use warpsim_model::{Bytes, Inputs, Invalid, Time, mix};

use super::frame::{Frame, Kind};
use super::nic::design::{NicDesign, ProfileId};
use super::parts::Parts;
use super::path::Paths;
use super::switch::design::SwitchDesign;
use super::switch::features::Features;
use crate::congestion::Protocol;
use crate::endpoint::transport::LOSSLESS_TIMEOUT;
use crate::ids::EndpointId;
use crate::keys::{Keys, LONGEST_DELAY};
use crate::scenario::{RouterKind, Scenario, TransportKind};

const LARGEST_FRAME: Bytes = Bytes(u16::MAX as u64);
/// The timeout of a transport that expects losses is this or two round trips, and the time that a full queue for each link of the path takes to drain.
const SELECTIVE_TIMEOUT: Time = Time::from_ns(15_000);

pub struct Fabric {
    pub switch: SwitchDesign,
    pub nic: NicDesign,
    header: u32,
    pub ack_bytes: u32,
    /// Whether the routing is a plain hash among the shortest paths, of a flow or of a packet; and what goes into every hash.
    pub is_hashed: bool,
    pub salt: u64,
    paths: Paths,
    /// `transport.retransmit_after`.
    timeout: Option<Time>,
}

/// What a connection takes from its path.
pub struct Terms {
    pub round_trip: Time,
    pub timeout: Time,
    pub profile: ProfileId,
}

/// See [`Fabric::is_hashed`].
pub fn is_hashed(rule: &str) -> bool {
    matches!(rule, "minimal" | "ecmp" | "spray")
}

impl Fabric {
    /// Whether the scenario has Ethernet switches. It must then have an Ethernet transport, and otherwise not.
    pub fn is_wanted(given: &Scenario) -> Result<bool, Invalid> {
        let has_switches = given.router.kind == RouterKind::Ethernet;
        match (has_switches, matches!(given.transport.kind, TransportKind::Uet | TransportKind::Roce)) {
            (true, false) => Err(Invalid::new(
                "transport.kind",
                "this transport needs the credits that an Ethernet switch lacks",
                "use \"uet\" or \"roce\"",
            )),
            (false, true) => Err(Invalid::new(
                "transport.kind",
                "this transport needs Ethernet switches",
                "set `router.kind` to \"ethernet\"",
            )),
            _ => Ok(has_switches),
        }
    }

    pub fn new(given: &Scenario, parts: Parts, inputs: &mut dyn Inputs) -> Result<Self, Invalid> {
        let (keys, transport) = (Keys("transport"), parts.transport);
        if Bytes(transport.largest_packet().into()) > LARGEST_FRAME {
            let fix = format!("keep `mtu` + `header` to {LARGEST_FRAME}");
            return Err(keys.invalid("mtu", "an Ethernet frame can't be so large", fix));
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
        let ack = given.transport.ack.unwrap_or(Bytes(transport.wire_bytes(0).into()));
        let ack_bytes = keys.within("ack", ack, Bytes(1)..=LARGEST_FRAME)?.0 as u32;
        let (paths, features) = (Paths::new(given, ack_bytes, parts)?, Features::of(given));
        let nic = NicDesign::new(&given.transport, &paths, features.trims, parts, inputs)?;
        let switch =
            SwitchDesign::new(&given.router, features, &paths, nic.needs.grants.is_some(), parts, inputs)?;
        let timeout = given.transport.retransmit_after.map(|time| keys.period("retransmit_after", time));
        let fabric = Self {
            switch,
            nic,
            header: transport.header,
            ack_bytes,
            is_hashed: is_hashed(parts.routing.name),
            salt: mix(given.seed),
            paths,
            timeout: timeout.transpose()?,
        };
        fabric.warn_of_mismatches(given, features, parts, inputs);
        Ok(fabric)
    }

    /// For a connection between these `ends`, with the profile that it has `at` one of them.
    pub fn terms(&self, ends: [EndpointId; 2], at: EndpointId, parts: Parts) -> Terms {
        let (round_trip, queues) =
            self.paths.between(ends, |link| self.switch.limits(link).queue_time, parts);
        let usual =
            match self.nic.protocol == Protocol::Uet || self.nic.is_selective && !self.switch.is_lossless() {
                true => SELECTIVE_TIMEOUT.max(round_trip * 2).saturating_add(queues),
                false => LOSSLESS_TIMEOUT.max(round_trip * 2),
            };
        Terms {
            round_trip,
            timeout: self.timeout.unwrap_or(usual.min(LONGEST_DELAY)),
            profile: self.nic.profile_for(parts.placement.attachment(at, 0, parts.topology).2, round_trip),
        }
    }

    /// The timeout on the longest path.
    pub fn longest_timeout(&self, parts: Parts) -> Time {
        self.terms(self.paths.furthest, self.paths.furthest[0], parts).timeout
    }

    #[inline(always)]
    pub fn wire_bytes(&self, frame: &Frame) -> u32 {
        match frame.kind() {
            Kind::Data => frame.payload() + self.header,
            Kind::Trimmed => self.header.max(1),
            _ => self.ack_bytes,
        }
    }

    /// What `warpsim check` says of it, with the defaults that follow from the topology.
    pub fn describe(&self, parts: Parts) -> String {
        format!(
            "Ethernet with {}; congestion control {}, a base round trip of {} and a timeout of {} on the longest path",
            self.switch.describe(parts),
            self.nic.control_name,
            self.paths.round_trips()[1],
            self.longest_timeout(parts)
        )
    }

    fn warn_of_mismatches(
        &self,
        given: &Scenario,
        features: Features,
        parts: Parts,
        inputs: &mut dyn Inputs,
    ) {
        let (needs, name) = (self.nic.needs, self.nic.control_name);
        let (goes_back, is_lossless) = (!self.nic.is_selective, self.switch.is_lossless());
        if given.transport.control_weight.is_some() && is_lossless {
            inputs.ignore("transport.control_weight", "under PFC control always goes first");
        }
        if given.transport.max_trims.is_some() && !self.switch.trims {
            inputs.ignore("transport.max_trims", "these switches trim no packets");
        }
        let reorders = "go-back-N takes a packet that is out of order for a loss, and this reorders packets";
        for (applies, key, problem, fix) in [
            (
                needs.marks && features.ecn.is_none(),
                "router.ecn",
                format!("\"{name}\" reacts to marks, and these switches make none"),
                "set it to true, or give its `min`, `max` and `probability`",
            ),
            (
                needs.trimming && !self.switch.trims && !is_lossless,
                "router.trimming",
                format!("\"{name}\" learns of losses from trimmed packets, and these switches drop them"),
                "set it to true",
            ),
            (
                goes_back && !is_lossless,
                "router.pfc",
                "RoCE needs a lossless fabric, since it sends everything again from a lost packet on"
                    .to_owned(),
                "set it to true, or `transport.recovery` to \"selective\"",
            ),
            (
                goes_back && self.nic.is_sprayed(),
                "transport.load_balancing",
                reorders.to_owned(),
                "use \"ecmp\"",
            ),
            (
                goes_back && !parts.routing.keeps_flows_together(),
                "routing.kind",
                reorders.to_owned(),
                "use \"ecmp\"",
            ),
        ] {
            if applies {
                inputs.warn(Invalid::new(key, problem, fix));
            }
        }
    }
}
