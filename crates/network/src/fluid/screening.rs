//! What flows can't know of a design. `docs/estimates.md` has the errors that were measured for each.

use std::ops::Range;

use warpsim_model::{Bytes, Invalid, Screening, Time, Warning};
use warpsim_net_base::ids::PortId;
use warpsim_net_design::congestion::Protocol;
use warpsim_net_design::scenario::Queueing;
use warpsim_net_design::switch::Buffer;
use warpsim_net_figures::bottleneck::{ENOUGH_CREDIT, credit_rate};
use warpsim_net_topology::layout::placement::Node;

use super::{Spreading, View};

/// With fewer, a connection that sprays may miss some of its paths.
const ENOUGH_ENTROPIES: u32 = 256;

/// Flows have no queues, and lose nothing.
const IGNORED_OF_ROUTERS: &[&str] = &[
    "buffer",
    "control_queue",
    "control_weight",
    "credit_delay",
    "dynamic_threshold",
    "ecn",
    "flit",
    "headroom",
    "pause_frame",
    "pfc",
    "queue",
    "queueing",
    "reduction_buffer",
    "reserved",
    "resume_offset",
    "shared_buffer",
    "speedup",
    "trimming",
    "virtual_channels",
];
const IGNORED: &[&str] = &[
    "links.retry",
    "output.records",
    "output.sample_every",
    "transport.backoff",
    "transport.congestion_control",
    "transport.control_weight",
    "transport.entropies",
    "transport.freeze_for",
    "transport.max_retries",
    "transport.max_trims",
    "transport.recovery",
];

const DCQCN: &str = "Flows share links fairly, and under DCQCN they don't. Where they collide, an estimate can be short by \
                     80%, and puts designs in the wrong order. Run packets to choose one.";

impl View<'_> {
    /// Refuses a design whose result would turn on what flows leave out.
    pub fn screen(&self) -> Result<Screening, Invalid> {
        if let Some((key, what)) = self.blind_spot() {
            let fix = "run it packet by packet, without `--fidelity flow`";
            return Err(Invalid::new(key, format!("a flow estimate can't allow for {what}"), fix));
        }
        let network = self.network;
        let is_dcqcn = network.nic.as_ref().is_some_and(|nic| nic.control_name == "dcqcn");
        let has_few_entropies =
            network.nic.as_ref().is_some_and(|nic| nic.is_sprayed() && nic.entropies < ENOUGH_ENTROPIES);
        let doubts = [
            (is_dcqcn, "dcqcn", DCQCN),
            (
                network.nic.as_ref().is_some_and(|nic| nic.is_control_tuned),
                "tuned_control",
                "Flows fill their links, whatever the keys of `transport.congestion_control` say. With yours, packets may not.",
            ),
            (
                network.nic.as_ref().is_some_and(|nic| nic.control_name == "none" && !nic.is_lossless),
                "no_control",
                "With no congestion control, flows that meet lose many packets. The estimate may be far too short.",
            ),
            (
                network.nic.as_ref().is_some_and(|nic| nic.connections.is_none()) && network.planes() > 1,
                "per_message",
                "With a connection for each message, planes are loaded unevenly. The estimate may be out by two thirds.",
            ),
            (
                network.ethernet.is_none() && network.router.queueing == Queueing::Fifo,
                "head_of_line",
                "Packets that wait in FIFOs block those behind them, and flows don't. The estimate may be far too short.",
            ),
            (
                has_few_entropies,
                "few_entropies",
                "The estimate sprays each flow over all its paths. With so few `transport.entropies` it takes only some.",
            ),
            (
                !self.is_tree(),
                "not_a_tree",
                "Estimates are meant for fat trees and Clos networks. On longer paths congestion spreads further, and they can be short by half.",
            ),
        ];
        let warnings = doubts.into_iter().filter(|doubt| doubt.0);
        let tables = (0..network.router.overrides.count()).map(|nth| format!("router.overrides.{nth}"));
        let of_routers = tables
            .chain(["router".to_owned()])
            .flat_map(|table| IGNORED_OF_ROUTERS.iter().map(move |key| format!("{table}.{key}")));
        // A timeout is read only after an outage. Both it and a window may follow from the round trip.
        let has_outage = self.outages().next().is_some();
        let has_window = network.nic.as_ref().is_some_and(|nic| nic.protocol == Protocol::Uet);
        let times =
            [("transport.retransmit_after", has_outage), ("transport.base_rtt", has_outage || has_window)];
        let unread = times.into_iter().filter(|&(_, is_read)| !is_read).map(|(key, _)| key);
        Ok(Screening {
            warnings: warnings.map(|(_, code, text)| Warning { code, text: text.to_owned() }).collect(),
            no_winner: is_dcqcn.then(|| DCQCN.to_owned()),
            ignored: of_routers.chain(IGNORED.iter().copied().chain(unread).map(str::to_owned)).collect(),
        })
    }

    /// The first key that asks for such a thing, and what that is.
    fn blind_spot(&self) -> Option<(String, String)> {
        let (network, links) = (self.network, self.links);
        let has_errors = links.numbers().any(|link| links.condition(link).bit_error_rate > 0.0);
        let errors_key = if links.given.bit_error_rate > 0.0 { "links.bit_error_rate" } else { "links.slow" };
        let goes_back = network.nic.as_ref().is_some_and(|nic| !nic.is_selective)
            && self.spreading() != Spreading::Pinned;
        // A packet that is dropped at a slow link is sent again on another path, so that link does not set the pace.
        let shuns_slow_links = links.numbers().any(|link| links.condition(link).share < 1.0)
            && self.spreading() == Spreading::Even
            && !self.is_lossless();
        let has_scheduler = network.ethernet.as_ref().is_some_and(|it| it.switch.scheduler.is_some());
        let spots = [
            (links.given.loss > 0.0, "links.loss", "packets that links corrupt"),
            (has_errors, errors_key, "packets that links corrupt"),
            (shuns_slow_links, "links.slow", "packets that are sprayed onto slow links, and dropped there"),
            (self.has_unnoticed_outage(), "faults", "a link that loses packets and is never noticed"),
            (goes_back, "transport.recovery", "go-back-N where packets overtake each other"),
            (!network.circuits.are_none(), "circuits", "circuits that change"),
            (network.forest.count() > 0, "router.reduction", "switches that reduce"),
            (
                has_scheduler,
                "router.class_weights",
                "classes that share by weight, or by a `router.scheduler`",
            ),
            (!network.deadlock.is_rule_built_in, "routing.kind", "a routing rule of your own"),
            (network.routing.waypoints_from < u64::MAX, "routing.kind", "packets that go by waypoints"),
            (!network.probes.is_empty(), "output.probes", "probes, since it has no queues to sample"),
        ];
        let spot =
            spots.into_iter().find(|spot| spot.0).map(|(_, key, what)| (key.to_owned(), what.to_owned()));
        let bug = || {
            network.faults.bugs.first().map(|nth| (format!("faults.{nth}.kind"), "a design bug".to_owned()))
        };
        spot.or_else(bug).or_else(|| self.small_buffer())
    }

    fn has_unnoticed_outage(&self) -> bool {
        let is_unnoticed = |(node, port, outages): (Node, PortId, &[Range<Time>])| match node {
            Node::Router(router) if port.0 < self.topology.ports(router) => {
                outages.iter().any(|outage| self.detours.is_live(router, port, outage.start))
            }
            _ => false,
        };
        self.network.hello.is_none() && self.outages().any(is_unnoticed)
    }

    fn small_buffer(&self) -> Option<(String, String)> {
        let network = self.network;
        self.links.numbers().find_map(|kind| {
            let link = &self.links[kind];
            let (key, room, is_short) = match network.ethernet.as_ref().map(|fabric| &fabric.switch) {
                None => {
                    let room = link.buffer + network.router.unassured(link);
                    ("buffer", room, credit_rate(room, link.pipe, network) < ENOUGH_CREDIT)
                }
                Some(switch) => {
                    let room = switch.limits(kind).queue;
                    ("queue", room, matches!(switch.buffer, Buffer::Private) && room < link.pipe)
                }
            };
            let [room, pipe] = [room, link.pipe].map(|bytes| Bytes(bytes.into()));
            is_short.then(|| {
                (
                    format!("router.{key}"),
                    format!("a {key} of {room}, where a link's round trip holds {pipe}"),
                )
            })
        })
    }
}
