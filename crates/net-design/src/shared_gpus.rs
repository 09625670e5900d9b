//! Finds jobs that could be at work on the same GPUs at once. Each would be given all of their time and memory.

use std::collections::HashMap;

use warpsim_model::Warning;
use warpsim_net_base::ids::EntryId;

use crate::network::Network;

/// For the first two such jobs.
pub fn warning(network: &Network) -> Option<Warning> {
    if network.traffic.len() < 2 {
        return None;
    }
    let follows = |later: usize, earlier: usize| {
        std::iter::successors(Some(later), |&entry| network.traffic_scopes[entry].after)
            .any(|it| it == earlier)
    };
    // The latest entry to have each. Those before it there have all ended when it begins.
    let mut holders = HashMap::new();
    let (earlier, later, endpoint) = network.traffic.iter().enumerate().find_map(|(entry, pattern)| {
        pattern.gpus().into_iter().find_map(|endpoint| {
            let holder = holders.insert(endpoint, entry)?;
            (!follows(entry, holder)).then_some((holder, entry, endpoint))
        })
    })?;
    let [earlier, later] = [earlier, later].map(|entry| network.label(EntryId(entry as u16)));
    let text = format!(
        "Both {earlier} and {later} run on the GPU of {}, and each is given all of its time and memory. If they run at once, no \
         real machine would be as fast. Give each its own `endpoints`, or have one come `after` the other.",
        network.placement.names.endpoint(endpoint)
    );
    Some(Warning { code: "shared_gpus", text })
}
