//! `[[router.overrides]]`: which routers differ from the others, and in which keys.
//!
//! Routers that the same entries name are of one *variant*. Each kind of link joins two variants, so a port finds the delay, the
//! buffer and the thresholds of either end by its link's kind, as it would if all routers were alike.

use std::collections::{BTreeMap, VecDeque};

use warpsim_model::{Inputs, Invalid};
use warpsim_net_base::ids::{EndpointId, PortId, RouterId};
use warpsim_net_base::link::{LinkKind, Links, Tier, VariantId};
use warpsim_net_base::scenario::keys::Keys;
use warpsim_net_topology::names::Names;
use warpsim_net_topology::topology::relinked::{Relink, Relinked};
use warpsim_net_topology::topology::{Topology, Wire, wires};

use crate::scenario::{Ecn, EcnChoice, Override, Router, RouterKind};

pub struct Overrides {
    given: Router,
    /// For each variant, the numbers of its entries. The first has none.
    entries: Vec<Vec<usize>>,
    /// By router, if there are any entries.
    variants: Vec<VariantId>,
}

impl Overrides {
    /// All routers are of the first variant until it is [resolved](Self::resolve).
    pub fn new(given: &Router) -> Self {
        Self { given: given.clone(), entries: vec![Vec::new()], variants: Vec::new() }
    }

    /// How many entries the scenario has.
    pub fn count(&self) -> usize {
        self.given.overrides.len()
    }

    /// Finds each router's variant.
    pub fn resolve(
        &mut self,
        topology: &dyn Topology,
        names: &Names,
        inputs: &mut dyn Inputs,
    ) -> Result<(), Invalid> {
        let (tiers, mut chosen) = (tiers(topology), vec![Vec::new(); topology.shape().routers as usize]);
        for (number, entry) in self.given.overrides.iter().enumerate() {
            for router in routers_of(entry, Keys(&path(number)), &tiers, names)? {
                chosen[router.index()].push(number);
            }
        }
        let mut known = BTreeMap::from([(Vec::new(), 0)]);
        for entries in chosen {
            let number = *known.entry(entries).or_insert_with_key(|entries| {
                self.entries.push(entries.clone());
                self.entries.len() - 1
            });
            let too_many = |_| {
                Invalid::new(
                    "router.overrides",
                    "they make more than 255 kinds of router",
                    "name routers that are alike in one entry",
                )
            };
            self.variants.push(VariantId(number.try_into().map_err(too_many)?));
        }
        let (keys, reason): (&[_], _) = match self.given.kind {
            RouterKind::Credit => {
                (&["queue", "control_queue", "headroom", "reserved", "resume_offset"], "it is for `ethernet`")
            }
            RouterKind::Ethernet => (&["credit_delay", "buffer", "speedup"], "it is for `credit`"),
        };
        keys.iter().flat_map(|key| self.paths_of(key)).for_each(|path| inputs.ignore(&path, reason));
        Ok(())
    }

    pub fn are_none(&self) -> bool {
        self.given.overrides.is_empty()
    }

    pub fn variant_of(&self, router: RouterId) -> VariantId {
        self.variants.get(router.index()).copied().unwrap_or_default()
    }

    /// Makes something of each variant's keys. A problem is blamed on the entry that gave the key.
    pub fn each<T>(
        &self,
        mut make: impl FnMut(VariantId, &Router) -> Result<T, Invalid>,
    ) -> Result<Vec<T>, Invalid> {
        let make = |(variant, entries): (VariantId, &Vec<usize>)| {
            let keys = entries
                .iter()
                .fold(self.given.clone(), |keys, &entry| self.given.overrides[entry].over(keys));
            make(variant, &keys).map_err(|problem| self.blame(variant, problem))
        };
        (0..=u8::MAX).map(VariantId).zip(&self.entries).map(make).collect()
    }

    /// Moves a problem with a key of `[router]` to the entry from which a variant has that key, if any.
    pub fn blame(&self, variant: VariantId, problem: Invalid) -> Invalid {
        let name = problem.key.split('.').nth(1).unwrap_or_default();
        match self.entries[variant.index()].iter().rfind(|&&entry| self.given.overrides[entry].gives(name)) {
            Some(&entry) => Invalid { key: problem.key.replacen("router", &path(entry), 1), ..problem },
            None => problem,
        }
    }

    /// Where entries give a key, as `--set` spells it.
    pub fn paths_of(&self, key: &str) -> impl Iterator<Item = String> {
        let entries = self.given.overrides.iter().enumerate().filter(move |(_, entry)| entry.gives(key));
        entries.map(move |(number, _)| format!("{}.{key}", path(number)))
    }

    /// Gives each link a kind that joins the variants of its routers.
    pub fn relink(&self, whole: Box<dyn Topology>, links: &mut Links) -> Result<Box<dyn Topology>, Invalid> {
        let mut kinds = KindsBetween { variants: self.variants.clone(), kinds: BTreeMap::new() };
        // Rails decide later which endpoints a router has.
        let to_endpoints = Vec::from_iter(links.numbers().filter(|&link| links[link].tier == Tier::Endpoint));
        for (router, &near) in (0..).map(RouterId).zip(&self.variants) {
            let to_routers =
                wires(&*whole, router).map(|(_, wire)| (wire.link, self.variant_of(wire.router)));
            let to_endpoints = to_endpoints.iter().filter(|_| whole.endpoints_at(router) > 0);
            for (link, far) in to_routers.chain(to_endpoints.map(|&link| (link, near))) {
                kinds.kinds.insert((link.index(), [near, far]), links.between(link, [near, far])?);
            }
        }
        Ok(Box::new(Relinked { whole, kinds }))
    }
}

fn path(entry: usize) -> String {
    format!("router.overrides.{entry}")
}

/// By router: the links to the nearest one that has endpoints, if there is a path.
fn tiers(topology: &dyn Topology) -> Vec<Option<u64>> {
    let routers = (0..topology.shape().routers).map(RouterId);
    let mut tiers =
        Vec::from_iter(routers.clone().map(|router| (topology.endpoints_at(router) > 0).then_some(0)));
    let mut waiting = VecDeque::from_iter(routers.filter(|router| tiers[router.index()].is_some()));
    while let Some(router) = waiting.pop_front() {
        for (_, wire) in wires(topology, router) {
            if tiers[wire.router.index()].is_none() {
                tiers[wire.router.index()] = tiers[router.index()].map(|tier| tier + 1);
                waiting.push_back(wire.router);
            }
        }
    }
    tiers
}

fn routers_of(
    entry: &Override,
    keys: Keys,
    tiers: &[Option<u64>],
    names: &Names,
) -> Result<Vec<RouterId>, Invalid> {
    match (entry.tier, &entry.routers) {
        (Some(tier), None) => {
            let top = tiers.iter().flatten().max().copied().unwrap_or(0);
            keys.member("tier", tier, "tier", top as u32 + 1)?;
            Ok((0..)
                .zip(tiers)
                .filter(|(_, own)| **own == Some(tier))
                .map(|(router, _)| RouterId(router))
                .collect())
        }
        (None, Some(routers)) => routers
            .iter()
            .map(|router| names.find_router(keys, "routers", Some(router), tiers.len() as u32))
            .collect(),
        _ => Err(keys.invalid(
            "tier",
            "it is not clear which routers differ",
            "give one of `tier` and `routers`",
        )),
    }
}

impl Override {
    fn gives(&self, key: &str) -> bool {
        macro_rules! any_of {
            ($($name:ident),*) => { $(key == stringify!($name) && self.$name.is_some())||* };
        }
        any_of!(delay, credit_delay, buffer, speedup, queue, shared_buffer, dynamic_threshold)
            || any_of!(control_queue, ecn, headroom, reserved, resume_offset)
    }

    /// Its keys, and the others from `base`. That goes for those within a table too.
    fn over(&self, base: Router) -> Router {
        let ecn = match (self.ecn, base.ecn) {
            (Some(EcnChoice::Table(own)), Some(EcnChoice::Table(base))) => Some(EcnChoice::Table(Ecn {
                min: own.min.or(base.min),
                max: own.max.or(base.max),
                probability: own.probability.or(base.probability),
                last_hop: own.last_hop.or(base.last_hop),
                on_arrival: own.on_arrival.or(base.on_arrival),
            })),
            (Some(EcnChoice::Flag(true)), Some(EcnChoice::Table(_))) | (None, _) => base.ecn,
            (own, _) => own,
        };
        Router {
            delay: self.delay.unwrap_or(base.delay),
            credit_delay: self.credit_delay.unwrap_or(base.credit_delay),
            buffer: self.buffer.into_iter().chain(base.buffer).reduce(|own, base| own.or(base)),
            speedup: self.speedup.or(base.speedup),
            queue: self.queue.or(base.queue),
            shared_buffer: self.shared_buffer.or(base.shared_buffer),
            dynamic_threshold: self.dynamic_threshold.or(base.dynamic_threshold),
            control_queue: self.control_queue.or(base.control_queue),
            ecn,
            headroom: self.headroom.or(base.headroom),
            reserved: self.reserved.or(base.reserved),
            resume_offset: self.resume_offset.or(base.resume_offset),
            ..base
        }
    }
}

struct KindsBetween {
    /// By router.
    variants: Vec<VariantId>,
    /// By the number of the topology's own kind, and the variants at its ends.
    kinds: BTreeMap<(usize, [VariantId; 2]), LinkKind>,
}

impl Relink for KindsBetween {
    fn between_routers(&self, router: RouterId, _: PortId, wire: Wire) -> LinkKind {
        self.kinds[&(wire.link.index(), [router, wire.router].map(|end| self.variants[end.index()]))]
    }

    fn to_endpoint(&self, router: RouterId, _: EndpointId, link: LinkKind) -> LinkKind {
        self.kinds[&(link.index(), [self.variants[router.index()]; 2])]
    }
}
