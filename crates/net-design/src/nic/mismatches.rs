//! Warnings of a transport that does not suit its fabric.

use warpsim_model::{Bytes, Inputs, Invalid};
use warpsim_net_base::link::Tier;

use super::NicDesign;
use crate::parts::Parts;
use crate::path::bytes_in;
use crate::scenario::{RouterKind, Scenario};
use crate::switch::features::Features;

pub fn warn(given: &Scenario, nic: &NicDesign, parts: Parts, inputs: &mut dyn Inputs) {
    let (needs, name, features, keys) = (nic.needs, nic.control_name, Features::of(given), &given.transport);
    let (goes_back, is_lossless) = (!nic.is_selective, nic.is_lossless);
    let has_credits = given.router.kind == RouterKind::Credit;
    let ignores_balancing = has_credits && parts.planes == 1;
    for (applies, key, reason) in [
        (
            keys.control_weight.is_some() && is_lossless,
            "transport.control_weight",
            if has_credits {
                "with credits control always goes first"
            } else {
                "under PFC control always goes first"
            },
        ),
        (
            keys.max_trims.is_some() && !features.trims,
            "transport.max_trims",
            "these switches trim no packets",
        ),
        (
            keys.ack.is_some() && has_credits,
            "transport.ack",
            "with credits a control packet is a bare header",
        ),
        (
            keys.entropies.is_some() && has_credits,
            "transport.entropies",
            "routers with credits hash no entropy",
        ),
        (
            keys.load_balancing.is_some() && ignores_balancing,
            "transport.load_balancing",
            "with credits `routing.kind` alone picks the paths within a plane",
        ),
        (
            keys.telemetry.is_some() && !parts.transport.has_telemetry,
            "transport.telemetry",
            "the congestion control reads none",
        ),
        (
            features.ecn.is_some_and(|ecn| ecn.on_arrival.is_some()) && has_credits,
            "router.ecn.on_arrival",
            "a router marks a packet as that gets its credit",
        ),
    ] {
        if applies {
            inputs.ignore(key, reason);
        }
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
            needs.trimming && !features.trims && !is_lossless,
            "router.trimming",
            format!("\"{name}\" learns of losses from trimmed packets, and these switches drop them"),
            "set it to true",
        ),
        (
            goes_back && !is_lossless,
            "router.pfc",
            "RoCE needs a lossless fabric, since it sends everything again from a lost packet on".to_owned(),
            "set it to true, or `transport.recovery` to \"selective\"",
        ),
        (
            goes_back && nic.is_sprayed() && !ignores_balancing,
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
    if has_credits && let Some(warning) = queue_without_room(nic, parts) {
        inputs.warn(warning);
    }
}

/// Among routers with credits, a queue that is longer than a buffer backs up into the links of other flows.
fn queue_without_room(nic: &NicDesign, Parts { links, .. }: Parts) -> Option<Invalid> {
    links.numbers().filter(|&link| links[link].tier == Tier::Endpoint).find_map(|link| {
        let (delay, rate) = (nic.nearest_profile(link).control.needs().queue?, links.full_rate(link));
        let (queue, buffer) = (Bytes(bytes_in(delay, rate)), Bytes(links[link].most_held.into()));
        (queue > buffer).then(|| {
            let problem = format!(
                "\"{}\" aims for a queue of {queue}, and a buffer holds {buffer}, so a flood holds up the traffic around it",
                nic.control_name
            );
            let fix = format!("raise it, or lower `transport.congestion_control.target_delay` from {delay} to {}", rate.time_for(Bytes(buffer.0 / 2)));
            Invalid::new("router.buffer", problem, fix)
        })
    })
}
