//! What each probe watches, and how often.

use warpsim_model::{Invalid, LpId, Time};
use warpsim_net_base::ids::{EndpointId, PortId};
use warpsim_net_base::scenario::keys::{Keys, LONGEST_DELAY};
use warpsim_net_topology::layout::placement::Placement;
use warpsim_net_topology::topology::{Topology, cables};

use crate::scenario::probes::ProbeKeys;

const DEFAULT_EVERY: Time = Time::from_ns(1000);

pub struct Probe {
    /// The router or the endpoint that takes its samples.
    pub lp: LpId,
    pub target: Target,
    pub every: Time,
}

pub enum Target {
    Outputs(Vec<PortId>),
    ConnectionsTo(EndpointId),
}

impl Probe {
    pub fn all(
        given: &[ProbeKeys],
        has_connections: bool,
        topology: &dyn Topology,
        placement: &Placement,
    ) -> Result<Vec<Self>, Invalid> {
        let probe = |(number, given): (usize, &ProbeKeys)| {
            let path = format!("output.probes.{number}");
            let keys = Keys(&path);
            let endpoint = |key, given: &Option<_>| placement.find_endpoint(keys, key, given.as_ref());
            let (lp, target) =
                match (&given.routers, &given.endpoint, given.from.as_ref().or(given.to.as_ref())) {
                    (Some(ends), None, None) => {
                        let (router, ports) =
                            cables::between((ends, None), keys, topology, &placement.names)?;
                        let (lps, outputs): (Vec<_>, _) =
                            ports.iter().map(|&port| placement.output(router, port, topology)).unzip();
                        (lps[0], Target::Outputs(outputs))
                    }
                    (None, Some(_), None) => {
                        let (router, port, _) =
                            placement.attachment(endpoint("endpoint", &given.endpoint)?, 0, topology);
                        (placement.router_lp(router), Target::Outputs(vec![port]))
                    }
                    (None, None, Some(_)) if has_connections => (
                        placement.endpoint_lp(endpoint("from", &given.from)?),
                        Target::ConnectionsTo(endpoint("to", &given.to)?),
                    ),
                    (None, None, Some(_)) => {
                        let problem = "only the transports `uet` and `roce` have connections";
                        return Err(Invalid::new(
                            path,
                            problem,
                            "watch a link, with `routers` or `endpoint`",
                        ));
                    }
                    _ => {
                        let fix = "give either `routers = [a, b]`, or `endpoint`, or `from` and `to`";
                        return Err(Invalid::new(path, "it is not clear what to watch", fix));
                    }
                };
            let every =
                keys.within("every", given.every.unwrap_or(DEFAULT_EVERY), Time::from_ns(1)..=LONGEST_DELAY)?;
            Ok(Self { lp, target, every })
        };
        given.iter().enumerate().map(probe).collect()
    }
}
