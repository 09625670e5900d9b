//! From a scenario to a [`Network`], and how large that is.

mod entries;
mod footprint;
mod nics;
#[cfg(test)]
mod tests;

use schemars::Schema;
use serde_json::{Value, json};
use warpsim_model::{
    Bandwidth, Bytes, FromScenario, Inputs, Invalid, Malformed, Summary, Time, Warning, schema_of,
};
use warpsim_net_base::link::{BANDWIDTHS, Links, Tier};
use warpsim_net_base::priority::Priorities;
use warpsim_net_base::scenario::keys::Keys;
use warpsim_net_design::circuits::Circuits;
use warpsim_net_design::congestion;
use warpsim_net_design::contention::Contention;
use warpsim_net_design::cost::PriceList;
use warpsim_net_design::deadlock_verdict::Deadlock;
use warpsim_net_design::faults::Faults;
use warpsim_net_design::forest::Forest;
use warpsim_net_design::path::Way;
use warpsim_net_design::probe::Probe;
use warpsim_net_design::recording::Recording;
use warpsim_net_design::round_trip;
use warpsim_net_design::router::timings::Timings;
use warpsim_net_design::router::{Hello, RouterDesign};
use warpsim_net_design::scenario::kinds::Kinds;
use warpsim_net_design::scenario::{FaultKind, Queueing, RouterKind, Scenario};
use warpsim_net_design::transit::Transits;
use warpsim_net_design::transport::Transport;
use warpsim_net_design::transports::{self, TransportProtocol};
use warpsim_net_design::wire::frame::Frame;
use warpsim_net_ethernet::slices;
use warpsim_net_figures::inventory::{Inventory, describe_cost};
use warpsim_net_figures::summary;
use warpsim_net_topology::layout::placement::Placement;
use warpsim_net_topology::layout::servers::Servers;
use warpsim_net_topology::names::Names;
use warpsim_net_topology::routing::{self, ChannelKeys, Detours, Routing};
use warpsim_net_topology::topology::slicing::Slicing;
use warpsim_net_topology::topology::{self, PlaneKeys, Planes};
use warpsim_net_workload::traffic::{EntryKeys, Volume};

use self::footprint::Footprint;
use crate::Network;

impl FromScenario for Network {
    const NAME: &'static str = "network";
    const VERSION: u32 = 36;
    type Scenario = Scenario;

    fn build(given: Scenario, inputs: &mut dyn Inputs) -> Result<Self, Invalid> {
        let is_ethernet = warpsim_net_design::ethernet::Fabric::is_wanted(&given)?;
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
        let mut network = warpsim_net_design::Network {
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
        let reducing = entries::add_traffic(&mut network, &given, inputs)?;
        network.contention =
            Contention::new(&network.servers, &network.traffic, &network.traffic_scopes, &network.classes);
        if let Some(protocol) = protocol {
            nics::add_nics(&mut network, &given, protocol, inputs)?;
        }
        let (parts, nic) = (network.parts(), network.nic.as_ref());
        let max_retries = nic.map_or(parts.transport.max_retries, |nic| nic.max_retries.into());
        let timeout = |ends @ [first, _]: [_; 2]| {
            Some(nic?.terms(ends, first, Some(Time::ZERO), Way::default(), parts).timeout)
        };
        let (starts, horizon) = if network.circuits.are_none() {
            Default::default()
        } else {
            entries::starts_and_horizon(&network)
        };
        network.forest = Forest::new(
            reducing,
            &given,
            parts,
            (&network.circuits, &starts, horizon),
            max_retries,
            timeout,
            inputs,
        )?;
        if network.priorities.are_several() {
            network.booking_horizon = Time::ZERO;
        } else if !is_ethernet && !network.router.is_wormhole {
            network.booking_horizon =
                network.forest.begins(|entry| network.traffic_scopes[entry.index()].start);
        }
        let changes = network.link_changes();
        let round_trip = if changes.is_empty() { Time::ZERO } else { network.round_trip() };
        network.recording.fit_to(
            &network.traffic,
            &network.traffic_scopes,
            &network.traffic_names,
            &changes,
            round_trip,
        );
        network.traffic_awaits_acks = network.traffic.iter().any(|pattern| pattern.awaits_acknowledgements());
        network.traffic_often_reacts = entries::often_reacts(&network.traffic);
        if network.transport.reliable && !inputs.was_validated() {
            round_trip::check(&network, inputs);
        }
        network.judge_deadlock(inputs);
        network.expectations = summary::expectations(&given.expect, &network)?;
        Ok(Self(network))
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
        self.0.warnings()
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
    fn total(&self, part: impl Fn(Volume) -> f64) -> f64 {
        self.traffic.iter().fold(0.0, |sum, pattern| sum + part(pattern.volume()))
    }
}
