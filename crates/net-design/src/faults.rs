//! The scenario's faults, as a timetable. Ports book their links ahead, so they look up whether a
//! link will be down when a packet's turn comes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use warpsim_model::{Context, Inputs, Invalid, LpId, Model, Random, Time};
use warpsim_net_base::ids::{EndpointId, PortId, RouterId};
use warpsim_net_base::scenario::keys::Keys;
use warpsim_net_base::spans::{coalesce, is_within};
use warpsim_net_topology::layout::placement::{Node, Placement};
use warpsim_net_topology::topology::{Topology, cables, far_end, wires};

use crate::scenario::{self, FaultKind, RouterKind, Scenario, TransportKind};
use crate::wire::any_packet::AnyPacket;
use crate::wire::event::{Event, Fault};

/// The first of the seed's streams from which random links are drawn.
const STREAMS: u64 = 1 << 32;
/// Of one fault: over all its links, and on each.
const MOST_OUTAGES: u64 = 1 << 20;
const MOST_FLAPS: u64 = 1000;

/// Some times for each end of some links.
type Timetable = BTreeMap<(LpId, PortId), Vec<Range<Time>>>;

#[derive(Default)]
pub struct Faults {
    /// When each is down. Faults that overlap make one outage.
    outages: Timetable,
    /// When a link between routers has no signal either, which both see.
    without_signal: Timetable,
    events: BTreeSet<(LpId, Time, Fault)>,
    /// When each of the scenario's `[[faults]]` is due.
    pub due: Vec<Time>,
    /// The numbers of those that plant a design bug.
    pub bugs: Vec<usize>,
}

impl Faults {
    pub fn new(
        given: &Scenario,
        topology: &dyn Topology,
        placement: &Placement,
        inputs: &mut dyn Inputs,
    ) -> Result<Self, Invalid> {
        let mut planner = Planner { faults: Self::default(), topology, placement, is_silent: false };
        for (number, fault) in (0..).zip(&given.faults) {
            let path = format!("faults.{number}");
            planner.is_silent = fault.silent.unwrap_or(given.hello.is_some());
            planner.add(fault, Keys(&path), Random::new(given.seed, STREAMS + number))?;
            planner.faults.due.push(fault.at);
            if !matches!(fault.kind, FaultKind::LinkDown | FaultKind::RouterDown) {
                planner.faults.bugs.push(number as usize);
            }
            let lacks = match fault.kind {
                FaultKind::DuplicateAck if given.transport.kind != TransportKind::Reliable => {
                    "the transport \"reliable\", the only one in which a second acknowledgement is impossible"
                }
                FaultKind::DuplicateCredit if given.router.kind != RouterKind::Credit => "credit routers",
                FaultKind::StaleHello if given.hello.is_none() => "[hello]",
                _ => continue,
            };
            inputs.warn(Keys(&path).invalid(
                "kind",
                "this bug can have no effect",
                format!("it needs {lacks}"),
            ));
        }
        let Self { outages, without_signal, .. } = &mut planner.faults;
        outages.values_mut().chain(without_signal.values_mut()).for_each(coalesce);
        Ok(planner.faults)
    }

    /// Schedules the faults of the LP that is starting.
    pub fn plan<P: AnyPacket>(&self, cx: &mut Context<impl Model<Event = Event<P>>>) {
        for (at, fault) in self.at(cx.me()) {
            cx.plan(at, Event::Fault(fault));
        }
    }

    /// The faults of an LP, in order.
    pub fn at(&self, lp: LpId) -> impl Iterator<Item = (Time, Fault)> {
        let mine = (lp, Time::ZERO, Fault::Failure)..(lp, Time::MAX, Fault::Failure);
        self.events.range(mine).map(|&(_, at, fault)| (at, fault))
    }

    /// Whether a `stale-hello` is planted in a router at one of these times.
    pub fn has_stale_hello(&self, lp: LpId, times: Range<Time>) -> bool {
        let mut planted =
            self.events.range((lp, times.start, Fault::Failure)..(lp, times.end, Fault::Failure));
        planted.any(|&(.., fault)| fault == Fault::StaleHello)
    }

    pub fn ever_down(&self, lp: LpId, port: PortId) -> bool {
        self.outages.contains_key(&(lp, port))
    }

    /// When a link first goes down.
    pub fn first_outage(&self, end: (LpId, PortId)) -> Option<Time> {
        Some(self.outages.get(&end)?.first()?.start)
    }

    pub fn is_down(&self, lp: LpId, port: PortId, time: Time) -> bool {
        lists(&self.outages, (lp, port), time)
    }

    pub fn lacks_signal(&self, end: (LpId, PortId), time: Time) -> bool {
        lists(&self.without_signal, end, time)
    }

    /// Whether a link loses its signal at just this time, or gets it back.
    pub fn signal_changes(&self, end: (LpId, PortId), time: Time) -> bool {
        self.lacks_signal(end, time) != (time > Time::ZERO && self.lacks_signal(end, time - Time(1)))
    }

    /// Adds the times at which routers' ports have no signal to those at which they are `dead`.
    pub fn foresee(&self, dead: &mut BTreeMap<(RouterId, PortId), Vec<Range<Time>>>, placement: &Placement) {
        for (&(lp, port), spans) in &self.without_signal {
            if let Node::Router(router) = placement.node(lp) {
                dead.entry((router, port)).or_default().extend_from_slice(spans);
            }
        }
    }

    /// The first time at which a fault happens in one timetable and not in the other, or [`Time::MAX`].
    pub fn first_difference(&self, other: &Self) -> Time {
        let ports = self
            .outages
            .keys()
            .chain(other.outages.keys())
            .map(|&port| self.first_difference_at(other, port));
        let events = self.events.symmetric_difference(&other.events).map(|&(_, time, _)| time);
        ports.chain(events).min().unwrap_or(Time::MAX)
    }

    /// The LPs that have a fault, or are at either end of a link with one.
    pub fn lps(&self) -> impl Iterator<Item = LpId> {
        self.outages.keys().map(|&(lp, _)| lp).chain(self.events.iter().map(|&(lp, ..)| lp))
    }

    /// The first time at which a port is down, or has no signal, in only one of two timetables; or [`Time::MAX`].
    pub fn first_difference_at(&self, other: &Self, end: (LpId, PortId)) -> Time {
        let first = |pair @ [one, other]: [&Timetable; 2]| {
            let spans = pair.into_iter().filter_map(|timetable| timetable.get(&end)).flatten();
            let edges = spans.flat_map(|span| [span.start, span.end]);
            edges.filter(|&time| lists(one, end, time) != lists(other, end, time)).min().unwrap_or(Time::MAX)
        };
        first([&self.outages, &other.outages]).min(first([&self.without_signal, &other.without_signal]))
    }

    /// Each port that is ever down, and when.
    pub fn outages(&self) -> impl Iterator<Item = (LpId, PortId, &[Range<Time>])> {
        self.outages.iter().map(|(&(lp, port), outages)| (lp, port, &outages[..]))
    }
}

fn lists(timetable: &Timetable, end: (LpId, PortId), time: Time) -> bool {
    timetable.get(&end).is_some_and(|spans| is_within(spans, time))
}

struct Planner<'a> {
    faults: Faults,
    topology: &'a dyn Topology,
    placement: &'a Placement,
    /// Whether the fault that is being added is.
    is_silent: bool,
}

impl Planner<'_> {
    fn add(&mut self, fault: &scenario::Fault, keys: Keys, random: Random) -> Result<(), Invalid> {
        let shape = self.topology.shape();
        let router =
            || self.placement.names.find_router(keys, "router", fault.router.as_ref(), shape.routers);
        let (lp, bug) = match fault.kind {
            FaultKind::LinkDown => return self.cut_all(self.links(fault, keys, random)?, fault, keys),
            FaultKind::RouterDown => {
                let router = router()?;
                let plane = self.placement.plane_of(router);
                let links = wires(self.topology, router).map(|(port, _)| (router, port));
                let to_endpoints =
                    self.placement.endpoints_at(router).map(|endpoint| self.link_of(endpoint, plane));
                return self.cut_all(links.chain(to_endpoints).collect(), fault, keys);
            }
            FaultKind::DuplicateAck => {
                let endpoint = self.placement.find_endpoint(keys, "endpoint", fault.endpoint.as_ref())?;
                (self.placement.endpoint_lp(endpoint), Fault::DuplicateAck)
            }
            FaultKind::DuplicateCredit => (self.placement.router_lp(router()?), Fault::DuplicateCredit),
            FaultKind::StaleHello => (self.placement.router_lp(router()?), Fault::StaleHello),
        };
        self.faults.events.insert((lp, fault.at, bug));
        Ok(())
    }

    /// One end of each link that a `link-down` means.
    fn links(
        &self,
        fault: &scenario::Fault,
        keys: Keys,
        mut random: Random,
    ) -> Result<BTreeSet<(RouterId, PortId)>, Invalid> {
        let shape = self.topology.shape();
        let mut links = BTreeSet::new();
        keys.only_beside("cable", fault.cable, "routers", fault.routers.is_some())?;
        keys.only_beside("plane", fault.plane, "endpoint", fault.endpoint.is_some())?;
        match (fault.routers.as_deref(), fault.random, &fault.endpoint) {
            (None, None, Some(_)) => {
                let endpoint = self.placement.find_endpoint(keys, "endpoint", fault.endpoint.as_ref())?;
                let all = self.placement.planes;
                let only = fault.plane.map(|plane| keys.member("plane", plane, "plane", all)).transpose()?;
                let planes = only.map_or(0..all, |plane| plane..plane + 1);
                links.extend(planes.map(|plane| self.link_of(endpoint, plane as u8)));
            }
            (Some(ends), None, None) => {
                let (router, ports) =
                    cables::between((ends, fault.cable), keys, self.topology, &self.placement.names)?;
                links.extend(ports.into_iter().map(|port| (router, port)));
            }
            (None, Some(count), None) => {
                keys.within("random", Some(count), 0..=shape.links.min(MOST_OUTAGES))?;
                while (links.len() as u64) < count {
                    let router = RouterId(random.below(shape.routers.into()) as u32);
                    let port = PortId(random.below(shape.most_ports.into()) as u16);
                    let wire = far_end(self.topology, router, port);
                    links.extend(wire.map(|wire| (router, port).min((wire.router, wire.port))));
                }
            }
            _ => {
                return Err(keys.invalid(
                    "routers",
                    "it is not clear which link fails",
                    "give one of `routers = [a, b]`, `endpoint = N` and `random = N`",
                ));
            }
        }
        Ok(links)
    }

    fn link_of(&self, endpoint: EndpointId, plane: u8) -> (RouterId, PortId) {
        let (router, port, _) = self.placement.attachment(endpoint, plane, self.topology);
        (router, port)
    }

    /// Takes some links down, once or as often as they flap.
    fn cut_all(
        &mut self,
        links: BTreeSet<(RouterId, PortId)>,
        fault: &scenario::Fault,
        keys: Keys,
    ) -> Result<(), Invalid> {
        let mut outage = outage(fault, keys)?;
        keys.only_beside("times", fault.times, "every", fault.every.is_some())?;
        keys.only_beside("every", fault.every, "times", fault.times.is_some())?;
        keys.only_beside("every", fault.every, "repair_at", fault.repair_at.is_some())?;
        if let Some(every) = fault.every.filter(|&every| every <= outage.end - outage.start) {
            let fix = format!("make it longer than the outage, which lasts {}", outage.end - outage.start);
            return Err(keys.invalid("every", format!("after {every} the link has not been repaired"), fix));
        }
        let most = (MOST_OUTAGES / links.len().max(1) as u64).clamp(1, MOST_FLAPS);
        for _ in 0..keys.within("times", fault.times.unwrap_or(1), 1..=most)? {
            links.iter().for_each(|&(router, port)| self.cut(router, port, &outage));
            let [start, end] =
                [outage.start, outage.end].map(|time| time.saturating_add(fault.every.unwrap_or_default()));
            outage = start..end;
        }
        Ok(())
    }

    /// Takes down a router's port and its far end.
    fn cut(&mut self, router: RouterId, port: PortId, outage: &Range<Time>) {
        let far = far_end(self.topology, router, port);
        if far.is_none()
            && let Some(endpoint) =
                self.placement.far_end(self.placement.router_lp(router), port, self.topology)
        {
            self.take_down(endpoint, PortId(self.placement.plane_of(router).into()), outage);
        }
        for (router, port) in far.map(|wire| (wire.router, wire.port)).into_iter().chain([(router, port)]) {
            let lp = self.placement.router_lp(router);
            self.take_down(lp, port, outage);
            if far.is_some() && !self.is_silent {
                self.faults.without_signal.entry((lp, port)).or_default().push(outage.clone());
            }
            self.faults.events.extend([(lp, outage.start, Fault::Failure), (lp, outage.end, Fault::Repair)]);
        }
    }

    fn take_down(&mut self, lp: LpId, port: PortId, outage: &Range<Time>) {
        self.faults.outages.entry((lp, port)).or_default().push(outage.clone());
    }
}

fn outage(fault: &scenario::Fault, keys: Keys) -> Result<Range<Time>, Invalid> {
    match fault.repair_at {
        Some(repair) if repair <= fault.at => Err(keys.invalid(
            "repair_at",
            format!("{repair} is not after the failure"),
            format!("make it later than {}", fault.at),
        )),
        repair => Ok(fault.at..repair.unwrap_or(Time::MAX)),
    }
}
