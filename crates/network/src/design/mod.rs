//! From a scenario to a [`Network`], and how large that is.

pub(crate) mod event_estimate;
pub(crate) mod footprint;
pub(crate) mod idle_latency;
pub(crate) mod inventory;
pub(crate) mod round_trip;
#[cfg(test)]
mod tests;
pub(crate) mod time_scales;

pub(crate) use warpsim_net_topology::shortest_path;

use std::cell::RefCell;

use schemars::Schema;
use serde_json::{Value, json};
use warpsim_model::{
    Bandwidth, Bytes, FromScenario, Inputs, Invalid, Malformed, Summary, Time, Warning, schema_of,
};

use crate::credits::priority::Priorities;
use crate::deadlock::Deadlock;
use crate::design::footprint::Footprint;
use crate::design::inventory::{Inventory, describe_cost};
use crate::endpoint::transport::Transport;
use crate::ethernet::frame::Frame;
use crate::ethernet::nic::design::NicDesign;
use crate::ethernet::path::Way;
use crate::ethernet::slices;
use crate::ethernet::transit::Transits;
use crate::ids::EntryId;
use crate::layout::names::Names;
use crate::layout::placement::Placement;
use crate::layout::servers::Servers;
use crate::link_layer::circuits::Circuits;
use crate::link_layer::faults::Faults;
use crate::link_layer::link::{BANDWIDTHS, Links, Tier};
use crate::probe::design::Probe;
use crate::reduction::{Forest, Group};
use crate::report::cost::PriceList;
use crate::report::{Recording, summary};
use crate::router::design::{Hello, RouterDesign};
use crate::router::marking::RouterMarking;
use crate::router::timings::Timings;
use crate::routing::{ChannelKeys, Detours, Routing};
use crate::scale_up::Contention;
use crate::scenario::keys::Keys;
use crate::scenario::kinds::Kinds;
use crate::scenario::{FaultKind, Queueing, RouterKind};
use crate::topology::lattice::LatticeKeys;
use crate::topology::slicing::Slicing;
use crate::topology::{PlaneKeys, Planes};
use crate::traffic::{EntryKeys, Fabric, Volume};
use crate::transports::TransportProtocol;
use crate::{Network, Scenario, congestion, ethernet, routing, topology, traffic, transports};

impl FromScenario for Network {
    const NAME: &'static str = "network";
    const VERSION: u32 = 34;
    type Scenario = Scenario;

    fn build(given: Scenario, inputs: &mut dyn Inputs) -> Result<Self, Invalid> {
        let is_ethernet = ethernet::design::Fabric::is_wanted(&given)?;
        let protocol = transports::of(given.transport.kind);
        let mut transport = Transport::new(&given.transport, has_telemetry(&given, protocol)?)?;
        transport.forgets_transmissions =
            given.faults.iter().all(|fault| fault.kind != FaultKind::DuplicateAck);
        let classes = priority_classes(&given)?;
        let priorities = Priorities::new(if is_ethernet { &[] } else { &classes });
        let mut router = RouterDesign::new(&given.router, transport.largest_packet(), &priorities)?;
        let mut links = Links::new(
            given.links.clone(),
            router.usual().receiver(),
            [transport.largest_packet(), router.credit_unit],
        )?;
        let kinds = Kinds::installed();
        let (routing, rule_keys) = kinds.rules.select(&given.routing, Keys("routing"))?;
        let largest_packet = Bytes(transport.largest_packet().into());
        let has_short_queues = protocol.is_some() && !is_ethernet;
        let rule = |router: &RouterDesign| {
            let buffer =
                Bytes(router.buffers().map(|buffers| buffers.smallest()).min().unwrap_or_default().into());
            (routing.build)(&rule_keys, &routing::Blueprint::new(largest_packet, buffer, has_short_queues))
        };
        let routing::Traits { paths, reconsiders, .. } = rule(&router)?.traits();
        let (kind, keys) = kinds.topologies.select(&given.topology, topology::KEYS)?;
        if reconsiders && kind.name != "dragonfly" {
            let problem = format!("\"{}\" is only for a dragonfly", routing.name);
            return Err(Invalid::new("routing.kind", problem, "use \"ugal\""));
        }
        let (planes, host) = (keys.parse::<PlaneKeys>()?.count()?, given.host.checked()?);
        let machine = given.servers.machine;
        let host = machine.map_or(host, |machine| machine.host(host));
        if let Some(Bandwidth(all)) = host.bandwidth {
            links.endpoint_limit = Bandwidth(all / u64::from(planes)).max(*BANDWIDTHS.start());
        }
        let (names, servers) =
            (Names::default(), machine.map_or(given.servers, |it| it.servers(given.servers)));
        let mut blueprint =
            topology::Blueprint { paths, reconsiders, links: &mut links, inputs, names, servers };
        let topology = Planes::of((kind.build)(&keys, &mut blueprint)?, planes)?;
        let topology::Blueprint { names, servers, .. } = blueprint;
        let injection_bandwidth =
            Keys("links").required("bandwidth", links.fastest(Tier::Endpoint))? * planes.into();
        let to_endpoints = links.kinds().iter().filter(|link| link.tier == Tier::Endpoint);
        let slowest = to_endpoints.map(|link| link.bandwidth * planes.into()).min();
        transport.window = transport.window_for(slowest.unwrap_or(injection_bandwidth));
        let topology = topology::slow::apply(topology, &names, &mut links)?;
        let topology = router.fit_to((topology, &names), &mut links, &priorities, inputs)?;
        transport.fit_to(&links);
        let mut servers = Servers::new(servers, kind.name, &*topology)?;
        links.report_unused_keys(given.router.buffer.filter(|_| !is_ethernet), inputs);
        if !is_ethernet && !router.has_pools {
            let usual = given.router.dynamic_threshold.map(|_| "router.dynamic_threshold".to_owned());
            for key in router.overrides.paths_of("dynamic_threshold").chain(usual) {
                inputs.ignore(&key, "no buffer is shared");
            }
        }
        if router.is_wormhole && given.router.queueing == Some(Queueing::Voq) {
            inputs.ignore("router.queueing", "under wormhole switching each channel is a FIFO");
        }
        if protocol.is_none() {
            for key in
                router.overrides.paths_of("ecn").chain(given.router.ecn.map(|_| "router.ecn".to_owned()))
            {
                inputs.ignore(&key, "only the transports \"uet\" and \"roce\" react to marks");
            }
        }
        // The topology needed the rule's paths, and the rule needs the buffers of the topology's links.
        let rule = rule(&router)?;
        let overhead = router.least_overhead(&links, transport.wire_bytes(0));
        let hello = given.hello.as_ref().map(|given| Hello::new(given, overhead)).transpose()?;
        let overhead = hello.map_or(overhead, |hello| hello.lead);
        let may_slice =
            slices::are_ports_independent(&given, routing.name, &links) && !given.keeps_switches_whole;
        let slicing = may_slice.then(|| Slicing::new(&*topology)).flatten();
        let hello = hello.map(|hello| match slicing {
            Some(_) => hello.with_lead(slices::greetings::lead_of_greetings(&*topology, &links, overhead)),
            None => hello,
        });
        let placement = Placement::new(&*topology, names, planes, &servers, &links, overhead, slicing);
        servers.bridge(&*topology, &placement.numbering, inputs)?;
        let least_delays = router.least_delays(&links, transport.wire_bytes(0), overhead);
        let [least_delay, least_delay_except_downlinks] =
            least_delays.map(|least| servers.scale_up.map_or(least, |switch| switch.latency.min(least)));
        let channels = ChannelKeys {
            virtual_channels: given.router.virtual_channels,
            has_detours: given.hello.is_some() || !given.circuits.is_empty(),
        };
        let mut network = Self {
            seed: given.seed,
            routing: Routing::new(
                given.seed,
                channels,
                routing.name,
                rule,
                &*topology,
                &priorities,
                &placement,
            )?,
            deadlock: Deadlock::new(kind.is_built_in, routing.is_built_in),
            hello,
            faults: Faults::new(&given, &*topology, &placement, inputs)?,
            circuits: Circuits::new(&given.circuits, &*topology, &placement)?,
            recording: Recording::new(&given.output)?,
            probes: Probe::all(&given.output.probes, protocol.is_some(), &*topology, &placement)?,
            expectations: Vec::new(),
            costs: given.cost.as_ref().map(|costs| PriceList::new(costs, &links)).transpose()?,
            least_delay,
            least_delay_except_downlinks,
            injection_bandwidth,
            servers,
            contention: Contention::default(),
            forest: Forest::default(),
            host,
            traffic: Vec::new(),
            traffic_names: Vec::new(),
            traffic_scopes: Vec::new(),
            traffic_awaits_acks: false,
            traffic_often_reacts: false,
            classes,
            priorities,
            ethernet: None,
            transits: Transits::default(),
            booking_horizon: Time::MAX,
            nic: None,
            marking: None,
            timings: Timings::default(),
            topology,
            topology_kind: kind.name,
            placement,
            links,
            router,
            transport,
        };
        network.timings = Timings::new(
            &network.links,
            &network.router,
            network.transport.largest_packet(),
            network.routing.waypoints_from,
        );
        let mut dead = network.hello.map(|hello| hello.foresee(&network)).unwrap_or_default();
        network.faults.foresee(&mut dead, &network.placement);
        network.circuits.foresee(&mut dead);
        network.routing.detours = Detours::new(dead);
        if let Some(slicing) = &mut network.placement.slicing {
            slicing.expect_dead_ports(
                network.routing.detours.dead_periods().map(|(router, port, _)| (router, port)),
            );
        }
        network.routing.detours.is_forgetful = inputs.is_for_witness();
        let reducing = network.add_traffic(&given, inputs)?;
        network.contention =
            Contention::new(&network.servers, &network.traffic, &network.traffic_scopes, &network.classes);
        if let Some(protocol) = protocol {
            network.add_nics(&given, protocol, inputs)?;
        }
        let (parts, nic) = (network.parts(), network.nic.as_ref());
        let max_retries = nic.map_or(parts.transport.max_retries, |nic| nic.max_retries.into());
        let timeout = |ends @ [first, _]: [_; 2]| {
            Some(nic?.terms(ends, first, Some(Time::ZERO), Way::default(), parts).timeout)
        };
        network.forest = Forest::new(reducing, &given, parts, max_retries, timeout, inputs)?;
        if network.priorities.are_several() {
            network.booking_horizon = Time::ZERO;
        } else if !is_ethernet && !network.router.is_wormhole {
            network.booking_horizon =
                network.forest.begins(|entry| network.traffic_scopes[entry.index()].start);
        }
        let changes = network.link_changes();
        network.recording.fit_to(&network.traffic, &network.traffic_scopes, &network.traffic_names, &changes);
        network.traffic_awaits_acks = network.traffic.iter().any(|pattern| pattern.awaits_acknowledgements());
        network.traffic_often_reacts = often_reacts(&network.traffic);
        if network.transport.reliable && !inputs.was_validated() {
            round_trip::check(&network, inputs);
        }
        network.judge_deadlock(inputs);
        network.expectations = summary::expectations(&given.expect, &network)?;
        Ok(network)
    }

    fn check_form(given: &Scenario) -> Result<(), Malformed> {
        Kinds::installed().check(given)
    }

    fn schema() -> Option<Schema> {
        let mut schema = schema_of::<Scenario>();
        Kinds::installed().describe(schema.get_mut("properties")?);
        Some(schema)
    }

    fn describe(&self) -> Vec<String> {
        let shape = self.topology.shape();
        let has_detours =
            self.hello.is_some() || !self.circuits.are_none() || !self.routing.detours.are_none();
        let detours = if has_detours { ", and more for detours" } else { "" };
        let classes = match self.priorities.count() {
            1 => String::new(),
            count => format!(", in each of {count} priority classes"),
        };
        let lines = [
            format!(
                "{}: {} routers, {} endpoints, {} links between routers",
                shape.name, shape.routers, shape.endpoints, shape.links
            ),
            match &self.ethernet {
                Some(fabric) => format!(
                    "{} routing; Ethernet with {}; {}",
                    self.routing.name,
                    fabric.switch.describe(self.parts()),
                    self.nic().describe(self.parts())
                ),
                None => format!(
                    "{} routing; virtual channels needed: {}{detours}{classes}",
                    self.routing.name, self.routing.channels.classes
                ),
            },
            format!(
                "{:.0} messages in {:.0} packets",
                self.total(|volume| volume.messages),
                self.total(|volume| volume.packets)
            ),
        ];
        let flit = Bytes(self.router.credit_unit.into());
        let wormhole = self.router.is_wormhole.then(|| format!("wormhole switching, with flits of {flit}"));
        let jobs = self.traffic.iter().flat_map(|pattern| pattern.describe());
        lines.into_iter().chain(wormhole).chain(jobs).chain(describe_cost(self)).collect()
    }

    fn inventory(&self) -> Option<Value> {
        Some(json!(Inventory::new(self, 0)))
    }

    fn blank_result(&self) -> Option<Value> {
        Some(json!({ "network": summary::blank(self) }))
    }

    fn verdicts(&self) -> Summary {
        self.deadlock_summary()
    }

    fn warnings(&self) -> Vec<Warning> {
        let of_traffic = self.traffic.iter().flat_map(|pattern| pattern.warnings());
        self.topology.unused_ports().into_iter().chain(of_traffic).collect()
    }

    fn footprint(&self) -> (Bytes, &'static str) {
        Footprint::new(self).estimate()
    }

    fn footprint_caveats(&self) -> Vec<String> {
        Footprint::new(self).caveats()
    }
}

fn has_telemetry(given: &Scenario, protocol: Option<&dyn TransportProtocol>) -> Result<bool, Invalid> {
    let (kinds, Some(protocol)) = (Kinds::installed(), protocol) else { return Ok(false) };
    let name = kinds.controls.select(&protocol.chosen_control(given), congestion::KEYS)?.0.name;
    let is_read = kinds.telemetry_readers.contains(&name);
    if is_read && given.router.kind != RouterKind::Ethernet {
        let problem = format!("\"{name}\" reads telemetry, which routers with credits don't add");
        return Err(Invalid::new(
            congestion::KEYS.0,
            problem,
            "use another, or set `router.kind` to \"ethernet\"",
        ));
    }
    Ok(is_read)
}

fn priority_classes(given: &Scenario) -> Result<Vec<u8>, Invalid> {
    let class = |(number, entry)| {
        let path = format!("traffic.{number}");
        let (_, given) = Kinds::installed().patterns.select(entry, Keys(&path))?;
        let class = given.parse::<EntryKeys>()?.class;
        Ok(Keys(&path).within("class", class, 0..=u64::from(Frame::CLASSES) - 1)? as u8)
    };
    given.traffic.iter().enumerate().map(class).collect()
}

impl Network {
    /// Adds the design of NICs that have connections, and what switches or routers do for those.
    fn add_nics(
        &mut self,
        given: &Scenario,
        protocol: &dyn TransportProtocol,
        inputs: &mut dyn Inputs,
    ) -> Result<(), Invalid> {
        if self.router.is_wormhole {
            let problem = "this transport can't run under wormhole switching";
            return Err(Invalid::new(
                "transport.kind",
                problem,
                "use \"reliable\", or buffers that hold a packet and no `router.flit`",
            ));
        }
        let mut nic = NicDesign::new(given, protocol, self.parts(), inputs)?;
        if given.router.kind == RouterKind::Ethernet {
            let fabric = ethernet::design::Fabric::new(given, &mut nic, self.parts(), inputs)?;
            self.transits = Transits::new(fabric.switch.cuts_through, nic.ack_bytes, self.parts());
            self.ethernet = Some(fabric);
        } else {
            self.marking = RouterMarking::new(self.parts())?.map(Box::new);
        }
        ethernet::nic::mismatches::warn(given, &nic, self.parts(), inputs);
        self.transport.retransmit_after = nic.longest_timeout(self.parts());
        self.transport.window = nic.window.0;
        self.nic = Some(nic);
        Ok(())
    }

    /// It returns the groups that reduce in the network.
    fn add_traffic(&mut self, given: &Scenario, inputs: &mut dyn Inputs) -> Result<Vec<Group>, Invalid> {
        let reducing = RefCell::default();
        let paths = Vec::from_iter((0..given.traffic.len()).map(|number| format!("traffic.{number}")));
        let kinds = given.traffic.iter().zip(&paths);
        let kinds = kinds.map(|(entry, path)| Kinds::installed().patterns.select(entry, Keys(path)));
        let kinds = kinds.collect::<Result<Vec<_>, _>>()?;
        let common = kinds.iter().map(|(_, keys)| keys.parse()).collect::<Result<Vec<_>, _>>()?;
        let numbering = &self.placement.numbering;
        let serving =
            kinds.iter().enumerate().filter(|(_, (kind, _))| ["rpc", "inference"].contains(&kind.name));
        let servers = serving.map(|(number, (_, keys))| Ok((number, keys.parse()?)));
        let servers = servers.collect::<Result<Vec<_>, Invalid>>()?;
        let (entries, mut pool) =
            traffic::settle(&common, &servers, self.seed, (numbering, self.servers.size), inputs)?;
        let (topology, shape) = Kinds::installed().topologies.select(&given.topology, topology::KEYS)?;
        let lattice = shape.parse::<LatticeKeys>().ok().map(|it| it.dimensions);
        let (mut has_job, mut needs_flops) = (false, false);
        for ((entry, (kind, keys)), path) in entries.into_iter().zip(kinds).zip(&paths) {
            let fabric = Fabric {
                topology: &*self.topology,
                placement: &self.placement,
                pool: &pool,
                reducing: (EntryId(self.traffic.len() as u16), &reducing),
                links: &self.links,
                bandwidth: self.injection_bandwidth,
                servers: &self.servers,
                host: &self.host,
                lattice: lattice.as_deref(),
                kind: topology.name,
                mtu: self.transport.mtu,
                header: self.transport.header,
                acknowledges: self.transport.reliable,
                has_connections: transports::of(given.transport.kind).is_some(),
            };
            self.traffic_names.push(entry.name.clone());
            let mut blueprint = traffic::Blueprint::new(Keys(path), entry, fabric, inputs);
            let pattern = (kind.build)(&keys, &mut blueprint)?;
            blueprint.check_shared_endpoints()?;
            blueprint.check_after(pattern.sequencing(), |earlier| self.traffic[earlier].sequencing())?;
            self.traffic.push(pattern);
            has_job |= blueprint.is_job.get();
            needs_flops |= blueprint.needs_flops;
            let scope = blueprint.scope;
            scope.selections.iter().for_each(|members| pool.take(members));
            self.traffic_scopes.push(scope);
        }
        given.host.ignore_unused(has_job, needs_flops, inputs);
        Ok(reducing.into_inner())
    }

    fn total(&self, part: impl Fn(Volume) -> f64) -> f64 {
        self.traffic.iter().fold(0.0, |sum, pattern| sum + part(pattern.volume()))
    }
}

/// Whether at least one packet in 32 ends a message that a pattern reacts to.
fn often_reacts(traffic: &[Box<dyn crate::traffic::AnyPattern>]) -> bool {
    let reactions =
        traffic.iter().filter(|pattern| pattern.reacts()).map(|pattern| pattern.volume().messages);
    32.0 * reactions.sum::<f64>() >= traffic.iter().map(|pattern| pattern.volume().packets).sum()
}
