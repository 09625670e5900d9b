//! `links.slow`: some links run at a share of their rate, or have more bit errors than the others.

use std::collections::{BTreeMap, BTreeSet};

use warpsim_model::Invalid;

use super::cables;
use super::relinked::{Relink, Relinked};
use super::wiring::{Topology, Wire, wires};
use crate::ids::{EndpointId, PortId, RouterId};
use crate::link::{Condition, LinkKind, Links};
use crate::names::Names;
use crate::scenario::Slow;
use crate::scenario::keys::Keys;

/// What one or more entries do to a link.
#[derive(Clone, Copy, Default)]
struct Flaw {
    factor: Option<f64>,
    bit_error_rate: Option<f64>,
}

impl Flaw {
    /// A link that several entries name has the lowest of their factors, and the highest of their rates of errors.
    fn add(&mut self, other: Self) {
        self.factor = self.factor.into_iter().chain(other.factor).reduce(f64::min);
        self.bit_error_rate = self.bit_error_rate.into_iter().chain(other.bit_error_rate).reduce(f64::max);
    }

    fn bits(self) -> [Option<u64>; 2] {
        [self.factor, self.bit_error_rate].map(|value| value.map(f64::to_bits))
    }

    fn apply(self, kind: LinkKind, links: &mut Links) -> Result<LinkKind, Invalid> {
        let bit_error_rate = self.bit_error_rate.unwrap_or(links.given.bit_error_rate);
        links.flawed(
            kind,
            Condition { share: self.factor.unwrap_or(1.0), bit_error_rate, ..links.condition(kind) },
        )
    }
}

#[derive(Default)]
struct Flaws {
    /// By the port that sends on the link.
    ports: BTreeMap<(RouterId, PortId), Flaw>,
    /// Rails decide later which endpoints a router has, so those links go by either end.
    routers: BTreeMap<RouterId, Flaw>,
    endpoints: BTreeMap<EndpointId, Flaw>,
    /// By the number of the topology's own kind, and the [bits](Flaw::bits) of the flaw.
    kinds: BTreeMap<(usize, [Option<u64>; 2]), LinkKind>,
}

pub fn apply(
    whole: Box<dyn Topology>,
    names: &Names,
    links: &mut Links,
) -> Result<Box<dyn Topology>, Invalid> {
    if links.given.slow.is_empty() {
        return Ok(whole);
    }
    let mut flaws = Flaws::default();
    for (number, given) in links.given.slow.iter().enumerate() {
        flaws.add(given, Keys(&format!("links.slow.{number}")), &*whole, names)?;
    }
    flaws.make_kinds(&*whole, links)?;
    Ok(Box::new(Relinked { whole, kinds: flaws }))
}

impl Flaws {
    fn add(&mut self, given: &Slow, keys: Keys, whole: &dyn Topology, names: &Names) -> Result<(), Invalid> {
        keys.only_beside("cable", given.cable, "routers", given.routers.is_some())?;
        if given.factor.or(given.bit_error_rate).is_none() {
            let fix = "give `factor`, `bit_error_rate` or both";
            return Err(keys.invalid("factor", "nothing is wrong with these links", fix));
        }
        let within = |key, value: Option<f64>, least| value.map(|it| keys.within(key, it, least..=1.0));
        let flaw = Flaw {
            factor: within("factor", given.factor, 0.001).transpose()?,
            bit_error_rate: within("bit_error_rate", given.bit_error_rate, 0.0).transpose()?,
        };
        let (router, ports) = match (&given.router, &given.routers, &given.endpoint) {
            (Some(router), None, None) => {
                let router = names.find_router(keys, "router", Some(router), whole.shape().routers)?;
                self.routers.entry(router).or_default().add(flaw);
                (router, wires(whole, router).map(|(port, _)| port).collect())
            }
            (None, Some(ends), None) => cables::between((ends, given.cable), keys, whole, names)?,
            (None, None, Some(endpoint)) => {
                let number = names.endpoint_number(keys, "endpoint", Some(endpoint))?;
                let mut all = (0..whole.shape().endpoints).map(|position| endpoint_at(position, whole));
                let endpoint = all.find(|it| u64::from(it.0) == number).ok_or_else(|| {
                    keys.invalid("endpoint", format!("there is no endpoint {number}"), "name one that exists")
                })?;
                self.endpoints.entry(endpoint).or_default().add(flaw);
                return Ok(());
            }
            _ => {
                let fix = "give one of `router`, `routers` and `endpoint`";
                return Err(keys.invalid("router", "it is not clear which links are slow", fix));
            }
        };
        for port in ports {
            let back = whole.wire(router, port).map(|wire| (wire.router, wire.port));
            back.into_iter()
                .chain([(router, port)])
                .for_each(|end| self.ports.entry(end).or_default().add(flaw));
        }
        Ok(())
    }

    fn make_kinds(&mut self, whole: &dyn Topology, links: &mut Links) -> Result<(), Invalid> {
        let mut make = |link: LinkKind, flaw: Flaw| {
            flaw.apply(link, links).map(|kind| _ = self.kinds.insert((link.index(), flaw.bits()), kind))
        };
        for (&(router, port), &flaw) in &self.ports {
            whole.wire(router, port).map(|wire| make(wire.link, flaw)).transpose()?;
        }
        for (&endpoint, &flaw) in &self.endpoints {
            make(whole.endpoint_link(endpoint), flaw)?;
        }
        let mut combined = BTreeSet::new();
        for (&router, &flaw) in self.routers.iter().filter(|(router, _)| whole.endpoints_at(**router) > 0) {
            let before = (whole.first_of_plane(router).0..router.0).map(RouterId);
            let first: u32 = before.map(|other| whole.endpoints_at(other)).sum();
            for position in first..first + whole.endpoints_at(router) {
                make(whole.endpoint_link(endpoint_at(position, whole)), flaw)?;
            }
            if combined.insert(flaw.bits()) {
                for (&endpoint, &(mut both)) in &self.endpoints {
                    both.add(flaw);
                    make(whole.endpoint_link(endpoint), both)?;
                }
            }
        }
        Ok(())
    }

    fn kind(&self, link: LinkKind, flaw: Flaw) -> LinkKind {
        self.kinds.get(&(link.index(), flaw.bits())).copied().unwrap_or(link)
    }
}

impl Relink for Flaws {
    fn between_routers(&self, router: RouterId, port: PortId, wire: Wire) -> LinkKind {
        self.ports.get(&(router, port)).map_or(wire.link, |&flaw| self.kind(wire.link, flaw))
    }

    fn to_endpoint(&self, router: RouterId, endpoint: EndpointId, link: LinkKind) -> LinkKind {
        let mut flaw = self.routers.get(&router).copied().unwrap_or_default();
        flaw.add(self.endpoints.get(&endpoint).copied().unwrap_or_default());
        self.kind(link, flaw)
    }
}

fn endpoint_at(position: u32, whole: &dyn Topology) -> EndpointId {
    whole.endpoint_numbers().map_or(EndpointId(position), |all| all[position as usize])
}
