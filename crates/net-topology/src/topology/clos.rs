//! Any folded Clos network, given tier by tier: an extended generalised fat tree, with parallel cables.
//!
//! The switches of a tier that serve the same leaves make a *group*, and a group of the tier below the top is a
//! *pod*. Routers are numbered tier by tier from the leaves, and group by group. The `i`-th switch of a group is
//! wired to the `i`-th run of `parents` switches in the group above. A switch's ports that lead up come before
//! those that lead down, and parallel cables are side by side.
//!
//! A tier with no `parents` is left out, with those above it. The groups of the highest tier that remains are then *islands*.

use std::ops::Range;

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::{Invalid, Random};

use super::blueprint::{Blueprint, KEYS};
use super::fork::Fork;
use super::shape::{Shape, Size, largest};
use super::wiring::{Previous, Topology, Trip, Wire};
use crate::containers::port_set::PortSet;
use crate::divisor::Divisor;
use crate::ids::{PortId, RouterId};
use crate::link::{LinkKind, Tier};

pub const ABOUT: &str = "Any folded Clos network, tier by tier. Its leaves are numbered first.";

const MOST_TIERS: usize = 16;

#[derive(Deserialize, JsonSchema)]
pub struct ClosKeys {
    /// For each tier from the leaves up, what one of its switches has below it: `[16, 192, 8]` is eight pods, each of
    /// 192 leaves with 16 endpoints.
    children: Vec<u64>,
    /// How many switches are above an endpoint, which is 1, and then above a switch of each tier but the top, as in
    /// `[1, 16, 28]`. A 0 leaves that tier out, so `[1, 0]` is a rail-only fabric: leaves with no spine.
    parents: Vec<u64>,
    /// The parallel cables to each of those parents, as in `[1, 1, 2]`. Default: one each.
    links: Option<Vec<u64>>,
}

pub struct Clos {
    shape: Shape,
    /// From the leaves up.
    levels: Vec<Level>,
    /// The leaves of each island, if there are several.
    island: Option<Divisor>,
}

/// One tier of switches.
struct Level {
    routers: Range<u32>,
    /// The switches in a group.
    width: Divisor,
    /// The leaves below a group.
    span: Divisor,
    /// What a switch has below it: groups of the tier below, or endpoints.
    children: Divisor,
    /// How many of its switches are above one of the tier below, and the cables between two of them.
    parents: Divisor,
    cables: Divisor,
    link_down: LinkKind,
    ports_up: u32,
}

impl Level {
    /// For other routers. A leaf has none that lead down.
    fn ports(&self) -> u32 {
        let down = if self.routers.start == 0 { 0 } else { self.children.get() * self.cables.get() };
        self.ports_up + down
    }
}

impl Clos {
    pub fn new(given: ClosKeys, blueprint: &mut Blueprint) -> Result<Self, Invalid> {
        let tiers = given.children.len();
        if !(1..=MOST_TIERS).contains(&tiers) {
            let fix = format!("list from 1 to {MOST_TIERS}, as in [16, 32]");
            return Err(KEYS.invalid("children", format!("there are {tiers} tiers"), fix));
        }
        let wired =
            given.parents.iter().skip(1).position(|&count| count == 0).map_or(tiers, |above| above + 1);
        let children = by_tier("children", &given.children, tiers, tiers)?;
        let parents = starting_with_one("parents", &given.parents, tiers, wired)?;
        let cables = starting_with_one("links", &given.links.unwrap_or(vec![1; tiers]), tiers, wired)?;
        let product = |numbers: &[u32]| numbers.iter().map(|&number| f64::from(number)).product::<f64>();
        let switches = |tier: usize| product(&children[tier + 1..]) * product(&parents[..=tier]);
        let ports_up =
            |tier: usize| parents.get(tier + 1).map_or(0.0, |&above| product(&[above, cables[tier + 1]]));
        let ports_down = |tier: usize| if tier == 0 { 0.0 } else { product(&[children[tier], cables[tier]]) };
        let most = |numbers: &[u32]| numbers.iter().copied().max().unwrap_or(0);
        let key = largest([
            ("topology.links", most(&cables)),
            ("topology.parents", most(&parents)),
            ("topology.children", most(&children)),
        ]);
        let size = Size {
            routers: (0..wired).map(switches).sum(),
            endpoints: product(&children),
            most_ports: (0..wired).map(|tier| ports_up(tier) + ports_down(tier)).fold(0.0, f64::max),
            most_endpoints: children[0],
        };
        // A leaf's endpoints are among the `children`, and have no key of their own.
        let blame = |error| Invalid { key: key.to_owned(), ..error };
        let (routers, endpoints, most_ports) = size.check(key).map_err(blame)?;
        let mut levels: Vec<Level> = Vec::new();
        for tier in 0..wired {
            let first = levels.last().map_or(0, |below| below.routers.end);
            levels.push(Level {
                routers: first..first + switches(tier) as u32,
                width: Divisor::new(product(&parents[..=tier]) as u32),
                span: Divisor::new(product(&children[1..=tier]) as u32),
                children: Divisor::new(children[tier]),
                parents: Divisor::new(parents[tier]),
                cables: Divisor::new(cables[tier]),
                link_down: blueprint.link(match tier {
                    0 => Tier::Endpoint,
                    _ if tier + 1 == tiers => Tier::Global,
                    _ => Tier::Local,
                })?,
                ports_up: ports_up(tier) as u32,
            });
        }
        let islands = product(&children[wired..]) as u32;
        // Servers forward between parts that no link joins.
        if islands > 1 && blueprint.servers.scale_up.is_none() {
            let problem = format!(
                "nothing joins the network's {islands} parts, so packets between them will be dropped"
            );
            blueprint.inputs.warn(KEYS.invalid(
                "parents",
                problem,
                "give `servers.scale_up`, which forwards them",
            ));
        }
        let tiers = if wired == 1 { "1 tier".to_owned() } else { format!("{wired} tiers") };
        let shape = Shape {
            name: match islands {
                1 => format!("Clos of {tiers}"),
                _ => format!("Clos of {tiers} in {islands} parts"),
            },
            key,
            routers,
            endpoints,
            links: levels.iter().map(uplinks).sum(),
            most_ports,
            classes: 1,
            endpoint_link: levels[0].link_down,
            between_clusters: (wired > 1).then(|| blueprint.latency_of(levels[wired - 1].link_down)),
        };
        Ok(Self { shape, island: (islands > 1).then(|| levels[wired - 1].span), levels })
    }

    /// The ports from a router towards a leaf.
    #[inline(always)]
    fn ports_towards(&self, at: RouterId, to: RouterId) -> Range<u32> {
        if self.are_apart(at, to) { 0..0 } else { self.fork_at(at).ports_towards(to) }
    }

    /// Whether a router and a leaf are on different islands.
    #[inline(always)]
    fn are_apart(&self, at: RouterId, leaf: RouterId) -> bool {
        self.island
            .is_some_and(|island| island.split(self.fork_at(at).first_leaf).0 != island.split(leaf.0).0)
    }

    /// A router's tier, its group, and its place in that group.
    #[inline]
    fn locate(&self, RouterId(router): RouterId) -> (usize, u32, u32) {
        let tier = self.levels.iter().filter(|level| level.routers.end <= router).count();
        let (group, place) = self.levels[tier].width.split(router - self.levels[tier].routers.start);
        (tier, group, place)
    }

    #[inline(always)]
    fn fork_at(&self, router: RouterId) -> Fork {
        let (tier, group, _) = self.locate(router);
        let level = &self.levels[tier];
        Fork {
            first_leaf: group * level.span.get(),
            leaves: if tier == 0 { 0 } else { level.span.get() },
            leaves_of_child: self.levels[tier.saturating_sub(1)].span,
            ports_up: level.ports_up,
            ports_to_child: level.cables.get(),
        }
    }
}

/// The numbers for the `wired` tiers, of one for each of the `tiers`.
fn by_tier(key: &str, given: &[u64], tiers: usize, wired: usize) -> Result<Vec<u32>, Invalid> {
    if given.len() != tiers {
        let problem = format!("it has {} numbers, and `children` has {tiers}", given.len());
        return Err(KEYS.invalid(key, problem, "give one for each tier"));
    }
    given[..wired].iter().map(|&number| KEYS.count(key, number)).collect()
}

fn starting_with_one(key: &str, given: &[u64], tiers: usize, wired: usize) -> Result<Vec<u32>, Invalid> {
    let numbers = by_tier(key, given, tiers, wired)?;
    if numbers[0] != 1 {
        return Err(KEYS.invalid(key, "an endpoint has one link, to one leaf", "begin the list with 1"));
    }
    Ok(numbers)
}

fn uplinks(level: &Level) -> u64 {
    level.routers.len() as u64 * u64::from(level.ports_up)
}

impl Topology for Clos {
    fn shape(&self) -> &Shape {
        &self.shape
    }

    fn ports(&self, router: RouterId) -> u16 {
        self.levels[self.locate(router).0].ports() as u16
    }

    fn wire(&self, router: RouterId, port: PortId) -> Option<Wire> {
        let (tier, group, place) = self.locate(router);
        let number = |level: &Level, group, place| level.routers.start + group * level.width.get() + place;
        let level = &self.levels[tier];
        Some(match u32::from(port.0).checked_sub(level.ports_up) {
            None => {
                let above = &self.levels[tier + 1];
                let ((parent, cable), (group, child)) =
                    (above.cables.split(port.0.into()), above.children.split(group));
                let far_port = above.ports_up + child * above.cables.get() + cable;
                Wire::to(
                    number(above, group, place * above.parents.get() + parent),
                    far_port,
                    above.link_down,
                )
            }
            Some(down) => {
                let ((child, cable), (place, parent)) =
                    (level.cables.split(down), level.parents.split(place));
                let below = number(&self.levels[tier - 1], group * level.children.get() + child, place);
                Wire::to(below, parent * level.cables.get() + cable, level.link_down)
            }
        })
    }

    fn endpoints_at(&self, router: RouterId) -> u32 {
        let leaves = &self.levels[0];
        if leaves.routers.contains(&router.0) { leaves.children.get() } else { 0 }
    }

    fn waypoints(&self) -> u32 {
        self.levels[0].routers.end
    }

    fn distance(&self, from: RouterId, to: RouterId) -> Option<u32> {
        (!self.are_apart(from, to)).then(|| self.distance_bound(from, to))
    }

    fn draw_waypoint(&self, at: RouterId, random: &mut Random) -> RouterId {
        let leaves = self.island.map_or(self.waypoints(), Divisor::get);
        RouterId(self.fork_at(at).first_leaf / leaves * leaves + random.below(leaves.into()) as u32)
    }

    /// Between leaves: up to the lowest tier that has both below it, and down again.
    fn distance_bound(&self, from: RouterId, to: RouterId) -> u32 {
        let parts = |level: &&Level| level.span.split(from.0).0 != level.span.split(to.0).0;
        let are_leaves = from.0.max(to.0) < self.levels[0].routers.end;
        if are_leaves { 2 * self.levels.iter().take_while(parts).count() as u32 } else { 0 }
    }

    /// Each leaf is followed by its share of every tier, so that equal cuts are equal work. A pod is a cluster,
    /// and so is each top switch, which therefore waits for the end of a pod.
    fn arrange(&self, place: &mut dyn FnMut(RouterId, u32)) {
        let [lower @ .., top] = &self.levels[..] else { return };
        let (leaves, pod_size) = (self.levels[0].routers.end, lower.last().map_or(1, |pods| pods.span.get()));
        let share = |level: &Level, of: Range<u32>| {
            let before = |leaf| {
                level.routers.start
                    + (u64::from(leaf) * level.routers.len() as u64 / u64::from(leaves)) as u32
            };
            before(of.start)..before(of.end)
        };
        for pod in 0..leaves / pod_size {
            let its_leaves = pod * pod_size..(pod + 1) * pod_size;
            for leaf in its_leaves.clone() {
                let routers = lower.iter().flat_map(|level| share(level, leaf..leaf + 1));
                routers.for_each(|router| place(RouterId(router), pod));
            }
            share(top, its_leaves).for_each(|router| place(RouterId(router), router));
        }
    }

    fn next_hops(&self, trip: Trip) -> PortSet {
        PortSet::range(self.ports_towards(trip.at, trip.to))
    }

    fn sole_hop(&self, at: RouterId, to: RouterId, _: Previous) -> Option<(PortId, u8)> {
        let ports = self.ports_towards(at, to);
        (ports.len() == 1).then_some((PortId(ports.start as u16), 0))
    }

    /// A fork has a way to every leaf.
    fn fork(&self, router: RouterId) -> Option<Fork> {
        self.island.is_none().then(|| self.fork_at(router))
    }

    fn tier_spans(&self) -> Option<Vec<u32>> {
        Some(self.levels.iter().map(|level| level.span.get()).collect())
    }

    /// Half of the uplinks of each tier that has more than one group.
    fn bisections(&self) -> Vec<(u64, Tier)> {
        let halves = self.levels.iter().enumerate().map(|(number, level)| {
            let tier = if number + 2 == self.levels.len() { Tier::Global } else { Tier::Local };
            let groups = u64::from(level.width.split(level.routers.len() as u32).0);
            (uplinks(level) / groups * (groups / 2), tier)
        });
        halves.filter(|_| self.island.is_none()).collect()
    }
}
