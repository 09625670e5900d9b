//! A link that fails silently loses packets until its routers notice. No flow that crosses it meanwhile can end before its
//! sender has timed out.

use std::collections::BTreeMap;
use std::ops::Range;

use warpsim_model::Time;
use warpsim_net_topology::layout::placement::Node;
use warpsim_network::fluid::View;

use crate::demand::Demand;
use crate::fabric::Resources;

pub struct Losses {
    /// By resource: when it loses packets.
    times: BTreeMap<u32, Vec<Range<Time>>>,
    /// From the first of those to the last.
    span: Range<Time>,
    timeout: Time,
}

impl Losses {
    pub fn new(view: View, resources: &Resources) -> Self {
        let mut times = BTreeMap::<_, Vec<_>>::new();
        for (node, port, outages) in view.outages() {
            let (Node::Router(router), Some((resource, _))) = (node, resources.of_port(node, port, view))
            else {
                continue;
            };
            for outage in outages.iter().filter(|_| resources.is_between_routers(resource)) {
                let mut changes =
                    std::iter::successors(Some(outage.start), |&time| Some(view.detours.next_change(time)));
                let end =
                    changes.find(|&time| time >= outage.end || !view.detours.is_live(router, port, time));
                let unnoticed = outage.start..end.unwrap_or(outage.end).min(outage.end);
                if !unnoticed.is_empty() {
                    times.entry(resource).or_default().push(unnoticed);
                }
            }
        }
        let all = || times.values().flatten();
        let span = all().map(|it| it.start).min().unwrap_or_default()
            ..all().map(|it| it.end).max().unwrap_or_default();
        Self { times, span, timeout: view.timeout() }
    }

    /// When all is sent of a flow that has had this `life`.
    pub fn end_of(&self, demand: &Demand, life: Range<Time>) -> Time {
        let overlaps = |times: &Range<Time>| times.start < life.end && life.start < times.end;
        if !overlaps(&self.span) {
            return life.end;
        }
        let lossy = demand.loads.iter().filter_map(|(resource, _)| self.times.get(resource)).flatten();
        let retries =
            lossy.filter(|it| overlaps(it)).map(|it| it.end.min(life.end).saturating_add(self.timeout));
        retries.fold(life.end, Time::max)
    }
}
