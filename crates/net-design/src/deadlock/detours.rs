//! The dependencies of detours round the scenario's dead links.
//!
//! Each hop of a detour begins a shortest path over the links that are live just then. A packet may wait for any time, so it
//! may take its next hop in any later [period](super::outages).

use std::collections::BTreeSet;

use warpsim_net_base::ids::{PortId, RouterId};
use warpsim_net_topology::topology::class_after_valleys;

use super::dependencies::Holder;
use super::outages::Origin;
use super::search::{Search, Walker};

impl Search<'_> {
    /// It gives up after the `most` steps, since each period may take as many as all before it have added classes.
    pub fn follow_detours(
        &self,
        walker: &mut Walker,
        (goal, origins): (RouterId, &BTreeSet<Origin>),
        most: u64,
    ) {
        let Self { network, ports, outages, dependencies, .. } = self;
        let (mut under_way, last_step) = (Vec::new(), walker.steps + most);
        walker.ports.clear();
        for period in origins.iter().map(|origin| origin.period).min().unwrap_or(0)..outages.periods {
            if walker.steps > last_step {
                walker.has_given_up = true;
                return;
            }
            let mut distances = ports.unreached();
            outages.measure(goal, period, ports, &mut distances);
            walker.steps += ports.steps_to_measure();
            let mut hop = |holder: Holder, is_first: bool, under_way: &mut Vec<Holder>| {
                let is_nearer =
                    |(_, next): &(PortId, RouterId)| distances[next.index()] < distances[holder.at.index()];
                for (output, _) in outages.live(holder.at, period, ports).filter(is_nearer) {
                    let class = dependencies.fold(match holder.previous.filter(|_| !is_first) {
                        Some(previous) => {
                            class_after_valleys(&*network.topology, holder.at, previous, output)
                        }
                        None => network.routing.channels.classes,
                    });
                    dependencies.add(holder, output, class);
                    walker.steps += 1;
                    if walker.ports.insert(ports.number(holder.at, output), class) {
                        under_way
                            .extend(ports.far_end(holder.at, output).map(|far| Holder::arrived(far, class)));
                    }
                }
            };
            for origin in origins.iter().filter(|origin| origin.period <= period) {
                hop(origin.holder(), true, &mut under_way);
            }
            let mut next = 0;
            while let Some(&holder) = under_way.get(next) {
                hop(holder, false, &mut under_way);
                next += 1;
            }
        }
    }
}
