//! From when on a port may have to be shared, as far as the scenario tells.
//!
//! Until then its one flow has both of its ports to itself, as in a tensor group's ring. Each message's end is then known
//! at its start, so it takes one event, which is sent that long ahead. No time changes by that.

use foldhash::HashMap;
use warpsim_model::Time;
use warpsim_net_base::ids::EndpointId;
use warpsim_net_topology::layout::servers::Servers;
use warpsim_net_workload::traffic::{AnyPattern, Partners, Scope};

use crate::wire::transfer::Flow;

#[derive(Default)]
pub struct Contention {
    /// By sender, so that a server's share a cache line. One that is past the end may be contended from the start.
    begins: Vec<Time>,
}

/// One direction of a port.
struct Port {
    /// The flow that starts first, and when another does.
    flow: Flow,
    shared_from: Time,
}

impl Contention {
    /// The lists are by traffic entry.
    pub fn new(servers: &Servers, traffic: &[Box<dyn AnyPattern>], scopes: &[Scope], classes: &[u8]) -> Self {
        let mut entries = Vec::from_iter((0..traffic.len()).filter(|_| servers.scale_up.is_some()));
        entries.sort_by_key(|&entry| scopes[entry].start);
        let (mut sending, mut receiving) = (HashMap::<EndpointId, Port>::default(), HashMap::default());
        // From when anything may be sent in a server, and in all of them.
        let (mut in_server, mut anywhere) = (HashMap::default(), Time::MAX);
        for entry in entries {
            let (start, class) = (scopes[entry].start, classes[entry]);
            let Some(all) = traffic[entry].partners() else {
                anywhere = start;
                break;
            };
            for partners in all {
                match partners {
                    Partners::Pair(from, to) => {
                        let Some(to) = servers.through_switch(from, to) else { continue };
                        for (ports, own, peer) in [(&mut sending, from, to), (&mut receiving, to, from)] {
                            let flow = Flow { class, peer };
                            let port = ports.entry(own).or_insert(Port { flow, shared_from: Time::MAX });
                            if port.flow != flow {
                                port.shared_from = port.shared_from.min(start);
                            }
                        }
                    }
                    Partners::Among(group) if servers.may_use_switches(&group) => {
                        group
                            .iter()
                            .for_each(|&it| _ = in_server.entry(servers.server_of(it)).or_insert(start));
                    }
                    Partners::Among(_) => {}
                }
            }
        }
        let mut begins = vec![Time::ZERO; sending.keys().max().map_or(0, |last| last.index() + 1)];
        for (&sender, port) in &sending {
            let in_server = in_server.get(&servers.server_of(sender)).map_or(anywhere, |&start| start);
            begins[sender.index()] =
                in_server.min(port.shared_from).min(receiving[&port.flow.peer].shared_from);
        }
        Self { begins }
    }

    /// No other flow uses a sender's port, or that of the one peer that it has until then, before this time.
    #[inline]
    pub fn begins_at(&self, sender: EndpointId) -> Time {
        self.begins.get(sender.index()).copied().unwrap_or(Time::ZERO)
    }
}
