//! A folded Clos network of two or three tiers.
//!
//! Routers are numbered leaves first, then middle switches, then top ones. A switch's ports that lead
//! up come before those that lead down. The `i`-th middle switch of each pod is wired to the `i`-th
//! run of `radix`/2 top switches.

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::{Invalid, Warning};

use super::blueprint::{Blueprint, KEYS};
use super::fork::Fork;
use super::shape::{Shape, Size};
use super::wiring::{Previous, Topology, Trip, Wire};
use crate::containers::port_set::PortSet;
use crate::divisor::Divisor;
use crate::ids::{PortId, RouterId};
use crate::link::{LinkKind, Tier};

pub const ABOUT: &str = "A folded Clos network. Its leaves are numbered first.";

#[derive(Deserialize, JsonSchema)]
pub struct FatTreeKeys {
    /// A switch's ports, an even number.
    radix: u64,
    /// 2, for `radix` leaves under `radix`/2 top switches; or 3, for `radix` pods of `radix`/2 leaves each.
    tiers: u64,
    /// A leaf's endpoints for each of its `radix`/2 uplinks. Default: `1`.
    oversubscription: Option<f64>,
}

pub struct FatTree {
    shape: Shape,
    /// Half the radix.
    half: Divisor,
    leaves: u32,
    /// None in a tree of two tiers, where each leaf is a pod by itself.
    middles: u32,
    local: LinkKind,
    global: LinkKind,
}

enum Switch {
    Leaf { pod: u32, place: u32 },
    Middle { pod: u32, place: u32 },
    Top(u32),
}

impl FatTree {
    pub fn new(given: FatTreeKeys, blueprint: &mut Blueprint) -> Result<Self, Invalid> {
        let radix = KEYS.count("radix", given.radix)?;
        if radix % 2 == 1 {
            return Err(KEYS.invalid("radix", format!("{radix} ports can't be halved"), "use an even radix"));
        }
        let deep = KEYS.within("tiers", given.tiers, 2..=3)? == 3;
        let half = radix / 2;
        let ratio = KEYS.within("oversubscription", given.oversubscription.unwrap_or(1.0), 0.001..=1000.0)?;
        let each = (ratio * f64::from(half)).round();
        if each < 1.0 || (each - ratio * f64::from(half)).abs() > 1e-6 {
            let problem = format!("a leaf can't have {ratio} × {half} endpoints");
            return Err(KEYS.invalid("oversubscription", problem, "make that a whole number"));
        }
        let per_pod = if deep { half } else { 1 };
        let leaves = f64::from(radix) * f64::from(per_pod);
        let size = Size {
            routers: leaves * if deep { 2.5 } else { 1.5 },
            endpoints: leaves * each,
            most_ports: radix.into(),
            most_endpoints: each as u32,
        };
        let key = "topology.radix";
        let (routers, endpoints, most_ports) = size.check(key)?;
        let leaves = radix * per_pod;
        let middles = if deep { leaves } else { 0 };
        let endpoint_link = blueprint.link(Tier::Endpoint)?;
        let (local, global) = (blueprint.link_if(deep, Tier::Local)?, blueprint.link(Tier::Global)?);
        let shape = Shape {
            name: format!("fat tree of {} tiers", 2 + u8::from(deep)),
            key,
            routers,
            endpoints,
            links: u64::from(leaves + middles) * u64::from(half),
            most_ports,
            classes: 1,
            endpoint_link,
            between_clusters: Some(blueprint.latency_of(global)),
        };
        Ok(Self { shape, half: Divisor::new(half), leaves, middles, local, global })
    }

    #[inline]
    fn switch(&self, RouterId(router): RouterId) -> Switch {
        if router < self.leaves {
            let (pod, place) = self.pod_of(router);
            Switch::Leaf { pod, place }
        } else if router < self.first_top() {
            let (pod, place) = self.half.split(router - self.leaves);
            Switch::Middle { pod, place }
        } else {
            Switch::Top(router - self.first_top())
        }
    }

    #[inline]
    fn pod_of(&self, leaf: u32) -> (u32, u32) {
        if self.middles == 0 { (leaf, 0) } else { self.half.split(leaf) }
    }

    /// The port that leads down towards a leaf, if that lies below the switch.
    #[inline]
    fn way_down(&self, at: RouterId, leaf: RouterId) -> Option<PortId> {
        let middle = at.0.checked_sub(self.leaves)?;
        let ((goal, place), half) = (self.pod_of(leaf.0), self.half.get());
        let is_top = middle >= self.middles;
        (is_top || middle.wrapping_sub(goal * half) < half).then_some(PortId(if is_top {
            goal
        } else {
            half + place
        } as u16))
    }

    fn first_top(&self) -> u32 {
        self.leaves + self.middles
    }
}

impl Topology for FatTree {
    fn shape(&self) -> &Shape {
        &self.shape
    }

    fn ports(&self, router: RouterId) -> u16 {
        if router.0 < self.leaves { self.shape.most_ports / 2 } else { self.shape.most_ports }
    }

    fn wire(&self, router: RouterId, port: PortId) -> Option<Wire> {
        let (half, port, tops) = (self.half.get(), u32::from(port.0), self.first_top());
        Some(match self.switch(router) {
            Switch::Leaf { pod, .. } if self.middles == 0 => Wire::to(tops + port, pod, self.global),
            Switch::Leaf { pod, place } => {
                Wire::to(self.leaves + pod * half + port, half + place, self.local)
            }
            Switch::Middle { pod, place } if port < half => {
                Wire::to(tops + place * half + port, pod, self.global)
            }
            Switch::Middle { pod, place } => Wire::to(pod * half + port - half, place, self.local),
            Switch::Top(top) if self.middles == 0 => Wire::to(port, top, self.global),
            Switch::Top(top) => Wire::to(self.leaves + port * half + top / half, top % half, self.global),
        })
    }

    fn endpoints_at(&self, router: RouterId) -> u32 {
        if router.0 < self.leaves { self.shape.endpoints / self.leaves } else { 0 }
    }

    /// Each pod is followed by its share of the top switches, so that equal cuts are equal work.
    fn arrange(&self, place: &mut dyn FnMut(RouterId, u32)) {
        let pods = 2 * self.half.get();
        let (per_pod, tops) = (self.leaves / pods, self.shape.routers - self.first_top());
        let tops_before =
            |pod: u32| self.first_top() + (u64::from(pod) * u64::from(tops) / u64::from(pods)) as u32;
        for pod in 0..pods {
            for leaf in pod * per_pod..(pod + 1) * per_pod {
                place(RouterId(leaf), pod);
                if self.middles > 0 {
                    place(RouterId(self.leaves + leaf), pod);
                }
            }
            (tops_before(pod)..tops_before(pod + 1)).for_each(|top| place(RouterId(top), top));
        }
    }

    fn next_hops(&self, trip: Trip) -> PortSet {
        self.way_down(trip.at, trip.to).map_or_else(|| PortSet::range(0..self.half.get()), PortSet::only)
    }

    fn sole_hop(&self, at: RouterId, to: RouterId, _: Previous) -> Option<(PortId, u8)> {
        Some((self.way_down(at, to)?, 0))
    }

    fn fork(&self, router: RouterId) -> Option<Fork> {
        let half = self.half.get();
        let leaf = Fork {
            first_leaf: 0,
            leaves: 0,
            leaves_of_child: Divisor::new(1),
            ports_up: half,
            ports_to_child: 1,
        };
        let leaves_of_pod = if self.middles > 0 { self.half } else { leaf.leaves_of_child };
        Some(match self.switch(router) {
            Switch::Leaf { .. } => leaf,
            Switch::Middle { pod, .. } => Fork { first_leaf: pod * half, leaves: half, ..leaf },
            Switch::Top(_) => {
                Fork { leaves: self.leaves, leaves_of_child: leaves_of_pod, ports_up: 0, ..leaf }
            }
        })
    }

    fn tier_spans(&self) -> Option<Vec<u32>> {
        Some(std::iter::once(1).chain((self.middles > 0).then(|| self.half.get())).collect())
    }

    fn waypoints(&self) -> u32 {
        self.leaves
    }

    fn distance(&self, from: RouterId, to: RouterId) -> Option<u32> {
        Some(self.distance_bound(from, to))
    }

    fn distance_bound(&self, from: RouterId, to: RouterId) -> u32 {
        match [from, to].map(|router| self.switch(router)) {
            [Switch::Leaf { pod, .. }, Switch::Leaf { pod: other, .. }] if from != to => {
                if self.middles > 0 && pod != other { 4 } else { 2 }
            }
            _ => 0,
        }
    }

    fn unused_ports(&self) -> Option<Warning> {
        let ports = self.half.get();
        let unused = ports.saturating_sub(self.endpoints_at(RouterId(0)));
        (unused >= ports.div_ceil(10)).then(|| Warning {
            code: "unused_ports",
            text: format!(
                "{unused} of each leaf's {ports} ports for endpoints are unwired. With `topology.oversubscription` = 1, \
                 all would be used."
            ),
        })
    }

    /// Half of the leaves' uplinks, or half of the links to the top tier, which are as many.
    fn bisections(&self) -> Vec<(u64, Tier)> {
        let links = u64::from(self.leaves / 2) * u64::from(self.half.get());
        vec![(links, Tier::Global), (if self.middles > 0 { links } else { 0 }, Tier::Local)]
    }
}
