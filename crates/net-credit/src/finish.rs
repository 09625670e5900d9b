//! What the devices of a fabric with credits add to the tables and the totals when a run ends.

use std::collections::BTreeMap;

use warpsim_model::{Cell, Output, Time};
use warpsim_net_base::ids::PortId;
use warpsim_net_design::Network;
use warpsim_net_design::deadlock::buffer::Buffer;
use warpsim_net_device::host::HostState;
use warpsim_net_device::host::finish::count_waiting;
use warpsim_net_device::host::view::HostInterface;
use warpsim_net_device::link_layer::link_end::Far;
use warpsim_net_device::link_layer::meter::bytes_sent;
use warpsim_net_ethernet::nic::finish::finish_connections;
use warpsim_net_figures::bottleneck::{CreditUse, LinkName};
use warpsim_net_figures::means;
use warpsim_net_figures::occupancy::Side;
use warpsim_net_figures::records::{node, record_buffers, record_message};
use warpsim_net_figures::tables::{ENDPOINTS, LINKS};
use warpsim_net_figures::totals::Tally;
use warpsim_net_topology::layout::placement::Node;
use warpsim_net_topology::topology::far_end;

use crate::connected::ConnectedEndpoint;
use crate::device::Device;
use crate::endpoint::{AnyNic, Endpoint, NicCounts};
use crate::model::CreditModel;
use crate::port::{Port, PortCounters};
use crate::router::Router;

pub fn finish(device: &Device, network: &Network, output: &mut Output<Tally>) {
    match device {
        Device::Router(router) => finish_router(router, network, output),
        Device::Endpoint(endpoint) => finish_endpoint(endpoint, network, output),
        Device::Connected(endpoint) => finish_connected(endpoint, network, output),
        Device::MultiQueue(endpoint) => finish_endpoint(endpoint, network, output),
    }
}

/// Notes how busy a sender's port was, and returns the bytes that it sent in the measuring window.
fn measure(
    (from, number): (Node, PortId),
    (port, counters): (&Port, &PortCounters),
    network: &Network,
    output: &mut Output<Tally>,
) -> u64 {
    let window = network.recording.window.so_far(output.stopped_at());
    let bytes = counters.meter.measured_bytes(port, window.end(), network);
    let name = LinkName { from, port: number, to: network.placement.node(port.peer.lp()) };
    output.statistics.last_sending.record(port.free_at);
    let sent = CreditUse {
        link: port.link,
        bytes: [bytes, port.bytes_sent],
        free_at: port.free_at,
        stalls: counters.stalls,
        has_marked: counters.marked > 0,
        leads_to_router: port.far == Far::Router,
    };
    output.statistics.bottleneck.add(name, sent, window, network);
    bytes
}

/// While a run goes on, credits are on their way, so they can't be audited.
fn count_credits(port: &Port, output: &mut Output<Tally>) {
    let owed = port.credits.final_total(output);
    output.statistics.credits_owed += u64::from(owed);
    if output.stopped_at().is_none() {
        output.statistics.audit.add_owed((port.peer.lp(), port.peer_port), owed);
    }
}

fn finish_router(router: &Router, network: &Network, output: &mut Output<Tally>) {
    record_buffers(
        (|port| (router.id, port), Side::Input),
        router.ports.occupancy.as_deref(),
        network,
        output,
    );
    for (number, (port, counters)) in
        (0..).zip(router.ports()).filter(|(_, (port, _))| port.far != Far::Nothing)
    {
        let [_, to] = node(port.peer.lp(), network);
        count_credits(port, output);
        let measured =
            measure((Node::Router(router.id), PortId(number as u16)), (port, counters), network, output);
        let row = [
            network.placement.names.number(router.id).into(),
            Cell(number),
            Cell(port.tier(network) as u64),
            to,
            bytes_sent(port, output.stopped_at(), network).into(),
            means::utilisation(network.links[port.link].bandwidth, measured, network, output),
            counters.stalls.into(),
            port.true_peak_queue(counters).into(),
        ];
        output.record(LINKS, &row);
    }
    // While a run goes on, packets in buffers are on their way.
    if output.stopped_at().is_some() {
        return;
    }
    output.statistics.stuck += router.buffered().iter().filter(|stuck| !stuck.packet.is_ack()).count() as u64;
    note_waits(router, network, output);
    for stuck in router.held() {
        let input = (network.placement.router_lp(router.id), stuck.packet.input);
        output.statistics.audit.add_held(input, stuck.hop.bytes);
    }
}

/// Notes one buffer that each of a router's stuck buffers waits for.
fn note_waits(router: &Router, network: &Network, output: &mut Output<Tally>) {
    let mut awaited = BTreeMap::new();
    for blocked in router.blocked() {
        let holder =
            Buffer { router: router.id, input: blocked.packet.input, channel: blocked.packet.channel };
        if let Some(wire) = far_end(&*network.topology, router.id, blocked.hop.output) {
            let next = Buffer { router: wire.router, input: wire.port, channel: blocked.hop.channel };
            awaited.entry(holder).or_insert(next);
        }
    }
    awaited.into_iter().for_each(|(holder, next)| output.statistics.waits.add_pair(holder, next));
}

/// An endpoint with several planes has one row, with their sums and their mean utilisation.
fn record_endpoint<'a>(
    (nic, host): (&impl HostInterface<CreditModel>, &HostState),
    ports: impl Iterator<Item = (&'a Port, &'a PortCounters)>,
    counts: NicCounts,
    network: &Network,
    output: &mut Output<Tally>,
) {
    let id = nic.id();
    let [mean_latency, worst_latency] = host.latencies();
    let (mut wire_bytes, mut measured, mut stalls) = (0, 0, 0);
    for (number, (port, counters)) in (0..).map(PortId).zip(ports) {
        count_credits(port, output);
        wire_bytes += bytes_sent(port, output.stopped_at(), network);
        measured += measure((Node::Endpoint(id), number), (port, counters), network, output);
        stalls += u64::from(counters.stalls);
    }
    let bandwidth = nic.bandwidth(network);
    output.statistics.capacity += u128::from(bandwidth.0);
    let row = [
        id.0.into(),
        network.placement.names.number(network.placement.home(id).0).into(),
        host.messages_sent(counts.messages_sent).into(),
        host.messages_received.into(),
        host.bytes_received.into(),
        counts.retransmitted.into(),
        wire_bytes.into(),
        means::utilisation(bandwidth, measured, network, output),
        stalls.into(),
        mean_latency.into(),
        worst_latency.into(),
    ];
    output.record(ENDPOINTS, &row);
    if let Some(stalls) = counts.window_stalls {
        output.statistics.window_stalls.add_sender(stalls, network);
    }
}

fn finish_connected(it: &ConnectedEndpoint, network: &Network, output: &mut Output<Tally>) {
    let (sender, ports) = (&it.endpoint.sender, it.ports().all.iter().zip(&it.ports().counters));
    let counts = NicCounts {
        messages_sent: sender.messages_sent,
        retransmitted: sender.retransmitted.try_into().unwrap_or(u32::MAX),
        window_stalls: sender.window_stalls.as_deref(),
    };
    record_endpoint((sender, &it.endpoint.host), ports, counts, network, output);
    finish_connections(&it.endpoint, network, output);
}

fn finish_endpoint(endpoint: &Endpoint<impl AnyNic>, network: &Network, output: &mut Output<Tally>) {
    let nic = &endpoint.nic;
    record_endpoint((nic, &endpoint.host), nic.ports(), nic.counts(), network, output);
    // While a run goes on, nobody can tell which messages will fail.
    if output.stopped_at().is_some() {
        return;
    }
    count_waiting(nic.id(), &endpoint.host, network, output);
    endpoint.finish_traffic(network, &mut output.statistics.patterns);
    endpoint.failed(network).for_each(|message| record_message(&message, Time::MAX, network, output));
}
