//! The rows of the tables that `output.records` asks for, which are written as things happen.

use warpsim_model::{Cell, LpId, Output, Statistics, TableId, Time};
use warpsim_net_base::ids::{EntryId, PortId, RouterId};
use warpsim_net_design::wire::event::Manifest;
use warpsim_net_design::{Network, idle_latency};
use warpsim_net_topology::layout::placement::Node;

use crate::observation::{Message, Observation};
use crate::occupancy::{Occupancy, Side};
use crate::readings::Sample;

/// It follows the tables that every run has.
const MESSAGES: TableId = TableId(5);
pub const NODES: &[&str] = &["router", "endpoint"];

/// An LP as a place in [`NODES`] and a designer's number.
pub fn node(lp: LpId, network: &Network) -> [Cell; 2] {
    match network.placement.node(lp) {
        Node::Router(router) => [Cell(0), network.placement.names.number(router).into()],
        Node::Endpoint(endpoint) => [Cell(1), endpoint.0.into()],
    }
}

/// It was `acknowledged` at [`Time::MAX`] if that is not known.
#[inline]
pub fn record_message(
    message: &Message,
    acknowledged: Time,
    network: &Network,
    output: &mut Output<impl Statistics>,
) {
    if network.recording.messages {
        let &Message { source, destination, entry, tag, first, size, created, delivered } = message;
        let delivered = (delivered != Time::MAX).then_some(delivered.0);
        let is_reduction = source == destination && network.forest.of_entry(entry.index()).next().is_some();
        let manifest = Manifest { first, size, created, entry, tag, origin: 0 };
        let idle = (!is_reduction).then(|| idle_latency::of([source, destination], manifest, network));
        record_of(
            Some(entry),
            MESSAGES,
            &[
                created.0.into(),
                source.0.into(),
                destination.0.into(),
                Cell(entry.0.into()),
                size.0.into(),
                delivered.into(),
                delivered.map(|delivered| delivered - created.0).into(),
                network.traffic[entry.index()].message_id(tag).into(),
                (acknowledged != Time::MAX).then_some(acknowledged.0).into(),
                idle.flatten().map(|time| time.0).into(),
            ],
            network,
            output,
        );
    }
}

#[cold]
pub fn record_event(observation: Observation, network: &Network, output: &mut Output<impl Statistics>) {
    let Observation::Event { time, sender, receiver, kind, bytes, ends } = observation else { return };
    let ([receiver_kind, receiver], [sender_kind, sender]) = (node(receiver, network), node(sender, network));
    let [source, destination] = [0, 1].map(|end| ends.map(|ends| ends[end].0).into());
    let row = [
        time.0.into(),
        receiver_kind,
        receiver,
        sender_kind,
        sender,
        Cell(kind.into()),
        bytes.into(),
        source,
        destination,
    ];
    output.record(TableId(MESSAGES.0 + usize::from(network.recording.messages)), &row);
}

/// Records a row that is about a traffic entry. If any entry has a name, that is the last column of all such rows.
#[inline]
pub fn record_of<S>(
    entry: Option<EntryId>,
    table: TableId,
    row: &[Cell],
    network: &Network,
    output: &mut Output<S>,
) {
    match network.recording.names {
        None => output.record(table, row),
        Some(_) => output.record(table, &[row, &[entry.map(|entry| u64::from(entry.0)).into()]].concat()),
    }
}

#[cold]
pub fn record_activity<S>(observation: Observation, network: &Network, output: &mut Output<S>) {
    let Observation::Activity { entry, rank, activity, since, until } = observation else { return };
    let [broad, task] = [activity.broadly(), activity].map(|it| Cell(it as u64));
    let row = [Cell(entry.0.into()), rank.into(), since.0.into(), until.0.into(), broad, task];
    let table = MESSAGES.0 + usize::from(network.recording.messages) + usize::from(network.recording.events);
    record_of(Some(entry), TableId(table), &row, network, output);
}

/// The table `probes` follows any of messages, events and timelines, and `buffers` follows that.
fn table_of_probes(Network { recording, traffic, .. }: &Network) -> TableId {
    let earlier =
        [recording.messages, recording.events, traffic.iter().any(|pattern| pattern.has_timeline())];
    TableId(MESSAGES.0 + earlier.into_iter().filter(|&exists| exists).count())
}

#[cold]
pub fn record_sample<S>(sample: Sample, network: &Network, output: &mut Output<S>) {
    let Sample { probe, time, quantity, channel, value } = sample;
    let row =
        [probe.into(), time.0.into(), Cell(quantity as u64), channel.map(u32::from).into(), value.into()];
    output.record(table_of_probes(network), &row);
}

/// `origin` gives the router that each of the LP's ports belongs to, and its number there.
pub fn record_buffers<S>(
    (origin, side): (impl Fn(PortId) -> (RouterId, PortId), Side),
    occupancy: Option<&Occupancy>,
    network: &Network,
    output: &mut Output<S>,
) {
    let Some(occupancy) = occupancy.filter(|_| network.recording.buffers) else { return };
    let table = TableId(table_of_probes(network).0 + usize::from(!network.probes.is_empty()));
    for ((port, channel), peak, area) in occupancy.totals(output.stopped_at(), network) {
        let mean = area.and_then(|area| crate::means::of_area(area, network, output));
        let (router, port) = origin(port);
        let lp = network.placement.router_lp(router);
        let Some(far) = network.placement.far_end(lp, port, &*network.topology) else { continue };
        let ([_, router], [kind, neighbour]) = (node(lp, network), node(far, network));
        let place = [router, Cell(port.0.into()), Cell(channel.0.into()), Cell(side as u64)];
        output.record(table, &[place, [kind, neighbour, peak.into(), mean.into()]].concat());
    }
}
