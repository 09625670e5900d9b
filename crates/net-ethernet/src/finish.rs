//! What the devices of an Ethernet fabric add to the tables and the totals when a run ends.

use warpsim_model::{Cell, LpId, Output, Time};
use warpsim_net_base::ids::{Channel, PortId};
use warpsim_net_design::Network;
use warpsim_net_design::deadlock::buffer::Buffer;
use warpsim_net_device::host::view::HostInterface;
use warpsim_net_device::link_layer::meter::bytes_sent;
use warpsim_net_figures::bottleneck::LinkName;
use warpsim_net_figures::means;
use warpsim_net_figures::occupancy::Side;
use warpsim_net_figures::records::{node, record_buffers};
use warpsim_net_figures::tables::{ENDPOINTS, LINKS};
use warpsim_net_figures::totals::Tally;
use warpsim_net_topology::layout::placement::Node;
use warpsim_net_topology::topology::far_end;

use crate::device::Device;
use crate::nic::endpoint::Endpoint;
use crate::nic::finish::finish_connections;
use crate::port::Port;
use crate::switch::Switch;

pub fn finish(lp: LpId, device: &Device, end: Time, network: &Network, output: &mut Output<Tally>) {
    let end = output.stopped_at().unwrap_or(end);
    match device {
        Device::Switch(switch) => finish_switch(lp, switch, end, network, output),
        Device::Endpoint(endpoint) => finish_endpoint(endpoint, end, network, output),
    }
}

/// Notes how busy a sender's port was, and returns the bytes that it sent in the measuring window.
fn measure(
    (from, number): (Node, PortId),
    port: &Port,
    network: &Network,
    output: &mut Output<Tally>,
) -> u64 {
    let window = network.recording.window.so_far(output.stopped_at());
    let bytes = port.measured_bytes(window.end(), network);
    let name = LinkName { from, port: number, to: network.placement.node(port.peer.lp()) };
    output.statistics.last_sending.record(port.free_at);
    output.statistics.bottleneck.add_busy(name, &network.links[port.link], [bytes, port.bytes_sent], window);
    bytes
}

fn finish_switch(lp: LpId, switch: &Switch, end: Time, network: &Network, output: &mut Output<Tally>) {
    let side = if network.ethernet().switch.is_lossless() { Side::Input } else { Side::Output };
    let Network { placement, topology, .. } = network;
    let origin = |port| {
        let in_slice = placement.slice(lp).map(|slice| slice.origin(port, &**topology));
        in_slice.map_or((switch.id, port), |origin| (origin.router, origin.port))
    };
    record_buffers((origin, side), switch.occupancy.as_deref(), network, output);
    for (place, port, counters) in switch.ports() {
        let (router, number) = origin(place);
        if placement.output(router, number, &**topology).0 != lp {
            continue;
        }
        let ([_, to], link) = (node(port.peer.lp(), network), &network.links[port.link]);
        if port.paused != 0 {
            output.statistics.hold_queue([counters.queue_since, end], port.waiting, network);
        }
        let measured = measure((Node::Router(router), number), port, network, output);
        let row = [
            network.placement.names.number(router).into(),
            Cell(number.0.into()),
            Cell(link.tier as u64),
            to,
            bytes_sent(port, output.stopped_at(), network).into(),
            means::utilisation(link.bandwidth, measured, network, output),
            counters.pauses.into(),
            port.peak_queue.into(),
            counters.marked.into(),
            counters.trimmed.into(),
            counters.dropped.into(),
            port.paused_for(&counters, end).0.into(),
        ];
        output.record(LINKS, &row);
    }
    // While a run goes on, packets in queues are on their way.
    if output.stopped_at().is_some() {
        return;
    }
    // Each packet that is left waits for a paused output, and keeps its own input paused.
    for (port, frame) in switch.queued() {
        output.statistics.stuck += 1;
        if let Some(wire) = far_end(&*network.topology, switch.id, port) {
            let channel = Channel(frame.class());
            let holder = Buffer { router: switch.id, input: frame.input, channel };
            output
                .statistics
                .waits
                .add_pair(holder, Buffer { router: wire.router, input: wire.port, channel });
        }
    }
}

fn finish_endpoint(endpoint: &Endpoint, end: Time, network: &Network, output: &mut Output<Tally>) {
    let (sender, id) = (&endpoint.sender, endpoint.sender.id);
    let [mean_latency, worst_latency] = endpoint.host.latencies();
    let ports = (0..).map(PortId).zip(&sender.ports);
    let measured =
        ports.map(|(number, port)| measure((Node::Endpoint(id), number), port, network, output)).sum();
    let paused =
        sender.ports.iter().zip(&sender.counters).map(|(port, counters)| port.paused_for(counters, end).0);
    if let Some(stalls) = &sender.window_stalls {
        output.statistics.window_stalls.add_sender(stalls, network);
    }
    output.statistics.trimmed_out += u64::from(sender.trimmed_out);
    output.statistics.capacity += u128::from(sender.bandwidth(network).0);
    let row = [
        id.0.into(),
        network.placement.names.number(network.placement.home(id).0).into(),
        endpoint.host.messages_sent(sender.messages_sent).into(),
        endpoint.host.messages_received.into(),
        endpoint.host.bytes_received.into(),
        sender.retransmitted.into(),
        sender.ports.iter().map(|port| bytes_sent(port, output.stopped_at(), network)).sum::<u64>().into(),
        means::utilisation(sender.bandwidth(network), measured, network, output),
        sender.counters.iter().map(|counters| counters.pauses).sum::<u64>().into(),
        mean_latency.into(),
        worst_latency.into(),
        paused.fold(0, u64::saturating_add).into(),
    ];
    output.record(ENDPOINTS, &row);
    finish_connections(endpoint, network, output);
}
