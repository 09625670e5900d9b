//! From a scenario to the design of its Ethernet switches.

use warpsim_model::{Inputs, Invalid, mix};

use crate::nic::NicDesign;
use crate::parts::Parts;
use crate::scenario::{RouterKind, Scenario};
use crate::switch::SwitchDesign;
use crate::switch::features::Features;
use crate::transports;
use crate::weights::Weights;
use crate::wire::frame::{Frame, Kind};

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
    /// Whether the scenario has Ethernet switches. It must then have a transport with connections.
    pub fn is_wanted(given: &Scenario) -> Result<bool, Invalid> {
        let has_switches = given.router.kind == RouterKind::Ethernet;
        if has_switches && transports::of(given.transport.kind).is_none() {
            let problem = "this transport needs the credits that an Ethernet switch lacks";
            return Err(Invalid::new("transport.kind", problem, "use \"uet\" or \"roce\""));
        }
        Ok(has_switches)
    }

    /// It also fits the `nic` to its switches.
    pub fn new(
        given: &Scenario,
        nic: &mut NicDesign,
        parts: Parts,
        inputs: &mut dyn Inputs,
    ) -> Result<Self, Invalid> {
        let features = Features { marks_on_arrival: nic.expects_marks_on_arrival(), ..Features::of(given) };
        let switch = SwitchDesign::new(
            &given.router,
            features,
            &nic.paths,
            nic.needs.grants.is_some(),
            parts,
            inputs,
        )?;
        let has_several_classes = parts.classes.iter().any(|&class| class != parts.classes[0]);
        let weights = given.router.class_weights.as_ref().filter(|_| has_several_classes);
        if given.router.class_weights.is_some() && !has_several_classes {
            inputs.ignore("router.class_weights", "all the traffic has one `class`");
        }
        nic.class_weights = weights.map(|it| Weights::new(it, parts.classes)).transpose()?;
        if weights.is_some() && parts.transport.has_telemetry {
            let problem = format!(
                "\"{}\" can't follow these: its telemetry tells of a whole link, and of no class's share",
                nic.control_name
            );
            let fix = "leave them out, or choose another `transport.congestion_control`";
            return Err(Invalid::new("router.class_weights", problem, fix));
        }
        nic.fit_to_queues(
            switch.is_lossless(),
            parts.links.numbers().map(|link| switch.limits(link).queue_time),
        );
        Ok(Self {
            switch,
            header: parts.transport.header,
            ack_bytes: nic.ack_bytes,
            is_hashed: is_hashed(parts.routing.name),
            salt: mix(given.seed),
        })
    }

    /// The size of a trimmed header or of an acknowledgement, whichever is larger.
    #[inline(always)]
    pub fn largest_control(&self) -> u32 {
        self.header.max(self.ack_bytes)
    }

    #[inline(always)]
    pub fn wire_bytes(&self, frame: &Frame) -> u32 {
        match frame.kind() {
            Kind::Data => frame.payload() + self.header,
            Kind::Trimmed => self.header.max(1),
            _ => self.ack_bytes,
        }
    }
}
