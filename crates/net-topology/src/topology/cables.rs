//! The links that a scenario means by `routers = [a, b]`.

use warpsim_model::Invalid;

use super::wiring::{Topology, wires};
use crate::ids::{PortId, RouterId};
use crate::names::Names;
use crate::scenario::keys::Keys;
use crate::scenario::number_or_text::NumberOrText;

/// The first router, and its ports that lead to the second: all of them, or that of one `cable`.
pub fn between(
    (ends, cable): (&[NumberOrText], Option<u64>),
    keys: Keys,
    topology: &dyn Topology,
    names: &Names,
) -> Result<(RouterId, Vec<PortId>), Invalid> {
    let [a, b] = ends else {
        return Err(keys.invalid("routers", "a link has two ends", "give `routers = [a, b]`"));
    };
    let [a, b] = [a, b].map(|end| names.find_router(keys, "routers", Some(end), topology.shape().routers));
    let (a, b) = (a?, b?);
    let mut cables = Vec::from_iter(wires(topology, a).filter(|(_, wire)| wire.router == b));
    if cables.is_empty() {
        let some = Vec::from_iter(wires(topology, a).take(8).map(|(_, wire)| names.number(wire.router)));
        let [a, b] = [a, b].map(|end| names.router(end));
        let fix = format!("the neighbours of {a} include {some:?}");
        return Err(keys.invalid("routers", format!("no link joins {a} and {b}"), fix));
    }
    if cable.is_some() {
        // A cable has the same number from both of its ends.
        cables.sort_by_key(|(port, wire)| if a < b { *port } else { wire.port });
        cables = vec![cables[keys.within("cable", cable, 0..=cables.len() as u64 - 1)? as usize]];
    }
    Ok((a, cables.into_iter().map(|(port, _)| port).collect()))
}
