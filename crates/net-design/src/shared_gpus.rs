//! Finds jobs that could be at work on the same GPUs at once. Each would be given all of their time and memory.

use std::collections::HashMap;

use warpsim_model::Warning;
use warpsim_net_base::ids::EntryId;
use warpsim_net_topology::layout::placement::Placement;
use warpsim_net_workload::traffic::{AnyPattern, Scope};

/// For the first two such jobs.
pub fn warning(
    traffic: &[Box<dyn AnyPattern>],
    scopes: &[Scope],
    placement: &Placement,
    label: impl Fn(EntryId) -> String,
) -> Option<Warning> {
    if traffic.len() < 2 {
        return None;
    }
    let follows = |later: usize, earlier: usize| {
        std::iter::successors(Some(later), |&entry| scopes[entry].after).any(|it| it == earlier)
    };
    // The latest entry to have each. Those before it there have all ended when it begins.
    let mut holders = HashMap::new();
    let (earlier, later, endpoint) = traffic.iter().enumerate().find_map(|(entry, pattern)| {
        pattern.gpus().into_iter().find_map(|endpoint| {
            let holder = holders.insert(endpoint, entry)?;
            (!follows(entry, holder)).then_some((holder, entry, endpoint))
        })
    })?;
    let [earlier, later] = [earlier, later].map(|entry| label(EntryId(entry as u16)));
    let text = format!(
        "Both {earlier} and {later} run on the GPU of {}, and each is given all of its time and memory. If they run at once, no \
         real machine would be as fast. Give each its own `endpoints`, or have one come `after` the other.",
        placement.names.endpoint(endpoint)
    );
    Some(Warning { code: "shared_gpus", text })
}
