//! From a scenario to the design of its Ethernet switches, and whether those suit its NICs.

use warpsim_model::{Inputs, Invalid, mix};

use super::frame::{Frame, Kind};
use super::nic::design::NicDesign;
use super::parts::Parts;
use super::switch::design::SwitchDesign;
use super::switch::features::Features;
use crate::scenario::{RouterKind, Scenario};
use crate::transports;

pub struct Fabric {
    pub switch: SwitchDesign,
    header: u32,
    ack_bytes: u32,
    /// Whether the routing is a plain hash among the shortest paths, of a flow or of a packet; and what goes into every hash.
    pub is_hashed: bool,
    pub salt: u64,
}

/// See [`Fabric::is_hashed`].
pub fn is_hashed(rule: &str) -> bool {
    matches!(rule, "minimal" | "ecmp" | "spray")
}

impl Fabric {
    /// Whether the scenario has Ethernet switches. It must then have an Ethernet transport, and otherwise not.
    pub fn is_wanted(given: &Scenario) -> Result<bool, Invalid> {
        let has_switches = given.router.kind == RouterKind::Ethernet;
        match (has_switches, transports::of(given.transport.kind).is_some()) {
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

    /// It also fits the `nic` to its switches.
    pub fn new(
        given: &Scenario,
        nic: &mut NicDesign,
        parts: Parts,
        inputs: &mut dyn Inputs,
    ) -> Result<Self, Invalid> {
        let features = Features::of(given);
        let switch = SwitchDesign::new(
            &given.router,
            features,
            &nic.paths,
            nic.needs.grants.is_some(),
            parts,
            inputs,
        )?;
        nic.fit_to_queues(
            switch.is_lossless(),
            parts.links.numbers().map(|link| switch.limits(link).queue_time),
        );
        let fabric = Self {
            switch,
            header: parts.transport.header,
            ack_bytes: nic.ack_bytes,
            is_hashed: is_hashed(parts.routing.name),
            salt: mix(given.seed),
        };
        fabric.warn_of_mismatches(given, nic, parts, inputs);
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

    fn warn_of_mismatches(&self, given: &Scenario, nic: &NicDesign, parts: Parts, inputs: &mut dyn Inputs) {
        let (needs, name) = (nic.needs, nic.control_name);
        let (goes_back, is_lossless) = (!nic.is_selective, self.switch.is_lossless());
        if given.transport.control_weight.is_some() && is_lossless {
            inputs.ignore("transport.control_weight", "under PFC control always goes first");
        }
        if given.transport.max_trims.is_some() && !self.switch.trims {
            inputs.ignore("transport.max_trims", "these switches trim no packets");
        }
        let reorders = "go-back-N takes a packet that is out of order for a loss, and this reorders packets";
        for (applies, key, problem, fix) in [
            (
                needs.marks && Features::of(given).ecn.is_none(),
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
            (goes_back && nic.is_sprayed(), "transport.load_balancing", reorders.to_owned(), "use \"ecmp\""),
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
