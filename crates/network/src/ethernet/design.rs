//! From a scenario to the design of its Ethernet switches and NICs, and whether those suit each other.

use warpsim_model::{Bytes, Inputs, Invalid, mix};

use super::frame::{Frame, Kind};
use super::nic::design::NicDesign;
use super::parts::Parts;
use super::path::LongestPath;
use super::switch::design::SwitchDesign;
use crate::congestion::Protocol;
use crate::keys::Keys;
use crate::scenario::{Forwarding, RouterKind, Scenario, TransportKind};

const LARGEST_FRAME: Bytes = Bytes(u16::MAX as u64);

pub struct Fabric {
    pub switch: SwitchDesign,
    pub nic: NicDesign,
    header: u32,
    pub ack_bytes: u32,
    /// Whether the routing is a plain hash among the shortest paths, and what goes into every hash.
    pub is_ecmp: bool,
    pub salt: u64,
    path: LongestPath,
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
        let mut path = LongestPath::find(ack_bytes, given.router.forwarding == Forwarding::CutThrough, parts);
        path.round_trip = keys.period("base_rtt", given.transport.base_rtt.unwrap_or(path.round_trip))?;
        let mut nic = NicDesign::new(&given.transport, &path, parts, inputs)?;
        let switch = SwitchDesign::new(&given.router, &path, nic.needs.grants.is_some(), parts, inputs)?;
        nic.set_timeout(given.transport.retransmit_after, switch.longest_queue(), &path)?;
        let is_ecmp = matches!(parts.routing.name, "minimal" | "ecmp");
        let fabric =
            Self { switch, nic, header: transport.header, ack_bytes, is_ecmp, salt: mix(given.seed), path };
        fabric.warn_of_mismatches(given, parts, inputs);
        Ok(fabric)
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
    pub fn describe(&self) -> String {
        format!(
            "Ethernet with {}; congestion control {}, a base round trip of {} and a timeout of {}",
            self.switch.describe(),
            self.nic.control_name,
            self.path.round_trip,
            self.nic.timeout
        )
    }

    fn warn_of_mismatches(&self, given: &Scenario, parts: Parts, inputs: &mut dyn Inputs) {
        let (needs, name) = (self.nic.needs, self.nic.control_name);
        let (is_roce, is_lossless) = (self.nic.protocol == Protocol::Roce, self.switch.is_lossless());
        if given.transport.control_weight.is_some() && is_lossless {
            inputs.ignore("transport.control_weight", "under PFC control always goes first");
        }
        if given.transport.max_trims.is_some() && !self.switch.trims {
            inputs.ignore("transport.max_trims", "these switches trim no packets");
        }
        let reorders = "go-back-N takes a packet that is out of order for a loss, and this reorders packets";
        for (applies, key, problem, fix) in [
            (
                needs.marks && given.router.ecn().is_none(),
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
                is_roce && !is_lossless,
                "router.pfc",
                "RoCE needs a lossless fabric, since it sends everything again from a lost packet on"
                    .to_owned(),
                "set it to true",
            ),
            (
                is_roce && self.nic.is_sprayed(),
                "transport.load_balancing",
                reorders.to_owned(),
                "use \"ecmp\"",
            ),
            (
                is_roce && !parts.routing.keeps_flows_together(),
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
