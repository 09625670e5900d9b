//! What follows for an Ethernet fabric from having its switches in [slices](warpsim_net_topology::topology::slicing).

pub mod flows;
pub mod foresight;
pub mod greetings;

use warpsim_net_base::link::Links;
use warpsim_net_design::scenario::{Forwarding, RouterKind, Scenario};
use warpsim_net_design::switch::features::Features;

/// Whether each output of a switch depends on nothing but the packets that are routed to it, under the `rule` of this name.
pub fn are_ports_independent(given: &Scenario, rule: &str, links: &Links) -> bool {
    given.router.kind == RouterKind::Ethernet
        && warpsim_net_design::ethernet::is_hashed(rule)
        && !Features::of(given).is_shared
        && !given.router.reduction
        && given.circuits.is_empty()
        // A slice does not know the rate at which a packet comes in.
        && !(given.router.forwarding == Forwarding::CutThrough && links.mixed)
}
