//! How large a topology is, and what else is the same all over it.

use warpsim_model::{Invalid, LpId, Time};

use crate::link::LinkKind;

/// What is the same all over a topology.
///
/// It has no default on purpose: a field that a topology forgot would give wrong answers without a word.
#[derive(Clone, Debug)]
pub struct Shape {
    /// Such as "8×8 torus".
    pub name: String,
    /// The key that most decides its size, such as `topology.groups`.
    pub key: &'static str,
    /// They are numbered from 0.
    pub routers: u32,
    /// At all routers together.
    pub endpoints: u32,
    /// Between routers, counting both directions as one.
    pub links: u64,
    /// The most that a router has for other routers.
    pub most_ports: u16,
    /// How many classes of virtual channel its shortest paths need: at least one.
    pub classes: u32,
    /// The link between an endpoint and its router.
    pub endpoint_link: LinkKind,
    /// The least latency of a link between two [clusters](super::Topology::arrange), if it has several.
    pub between_clusters: Option<Time>,
}

/// How large a scenario asks a topology to be, in real numbers, which can't overflow.
pub struct Size {
    /// In all.
    pub routers: f64,
    /// In all.
    pub endpoints: f64,
    /// At one router, for other routers.
    pub most_ports: f64,
    /// At one router.
    pub most_endpoints: u32,
}

impl Size {
    /// So many routers, with equally many ports and with `each` endpoints.
    pub fn regular(routers: f64, ports: f64, each: u32) -> Self {
        Self { routers, endpoints: routers * f64::from(each), most_ports: ports, most_endpoints: each }
    }

    /// The `routers`, `endpoints` and `most_ports` of a [`Shape`]. What is too large to number is blamed on `key`.
    pub fn check(self, key: &str) -> Result<(u32, u32, u16), Invalid> {
        let Self { routers, endpoints, most_ports, most_endpoints } = self;
        if routers + endpoints > LpId::LIMIT.into() {
            let problem = format!("{:.0} routers and endpoints cannot fit in memory", routers + endpoints);
            return Err(Invalid::new(key, problem, format!("a run holds {} at most", LpId::LIMIT)));
        }
        let radix = most_ports + f64::from(most_endpoints);
        if radix > u16::MAX.into() {
            let key = if most_ports < most_endpoints.into() { "topology.endpoints_per_router" } else { key };
            let fix = format!("a router has {} at most", u16::MAX);
            return Err(Invalid::new(key, format!("a router would have {radix:.0} ports"), fix));
        }
        Ok((routers as u32, endpoints as u32, most_ports as u16))
    }
}

/// The links that are cut when `count` fully connected parts are halved, as nearly as they can be.
pub fn links_between_halves(count: u32) -> u64 {
    u64::from(count / 2) * u64::from(count.div_ceil(2))
}

/// Of a topology's keys and their values, the key with the greatest.
pub fn largest<const N: usize>(keys: [(&'static str, u32); N]) -> &'static str {
    keys.into_iter().max_by_key(|&(_, value)| value).map_or("topology", |(key, _)| key)
}
