//! The tables' columns and rows.

use warpsim_model::{Cell, Column, Output, Table, TableId, Time};
use warpsim_net_base::link::Tier;
use warpsim_net_design::Network;
use warpsim_net_design::wire::event::Event;
use warpsim_net_topology::layout::placement::Node;
use warpsim_net_workload::traffic::Activity;

use crate::arrival;
use crate::occupancy::SIDES;
use crate::readings::Quantity;
use crate::records::{NODES, record_of};
use crate::series::{MOST_SAMPLES, Sample};
use crate::totals::Totals;

pub const LINKS: TableId = TableId(0);
pub const ENDPOINTS: TableId = TableId(1);
// The time series is next, as `series::TABLE`.
const LATENCY: TableId = TableId(3);
const OUTAGES: TableId = TableId(4);
const MEASURED: &[&str] = &["packet", "message"];

/// Even beyond [`MOST_SAMPLES`], so many intervals get a row that lie wholly within a packet's arrival.
const MOST_SAMPLES_WITHIN_PACKETS: u64 = 1_000_000;

pub fn tables(network: &Network) -> Vec<Table> {
    let integers =
        |names: &[&'static str]| names.iter().map(|&name| Column::integer(name)).collect::<Vec<_>>();
    let table = |name, columns: &[Vec<Column>]| Table { name, columns: columns.concat() };
    let ethernet = |names| if network.ethernet.is_some() { integers(names) } else { Vec::new() };
    let real = |name| vec![Column::real(name)];
    let label = |name, words| vec![Column::label(name, words)];
    let mut tables = vec![
        table(
            "links",
            &[
                integers(&["router", "port"]),
                label("kind", Tier::NAMES),
                integers(&["to", "wire_bytes"]),
                real("utilisation"),
                integers(&["stalls", "peak_queue_bytes"]),
                ethernet(&["marked", "trimmed", "dropped", "paused_ps"]),
            ],
        ),
        table(
            "endpoints",
            &[
                integers(&["endpoint", "router", "messages_sent", "messages_received", "bytes_received"]),
                integers(&["packets_retransmitted", "wire_bytes"]),
                real("utilisation"),
                integers(&["stalls", "mean_message_latency_ps", "max_message_latency_ps"]),
                ethernet(&["paused_ps"]),
            ],
        ),
        table(
            "time_series",
            &[
                integers(&["time_ps", "packets_sent", "packets_retransmitted", "packets_dropped"]),
                integers(&["packets_delivered", "bytes_delivered"]),
                real("accepted_load"),
                real("mean_packet_latency_ps"),
                integers(&["max_packet_latency_ps"]),
                integers(if network.nic.is_some() { &["packets_marked"] } else { &[] }),
                ethernet(&["packets_trimmed", "pauses", "max_queue_bytes"]),
            ],
        ),
        table("latency", &[label("of", MEASURED), integers(&["traffic", "latency_ps", "count"])]),
        table("outages", &[integers(&["router", "port", "down_ps", "up_ps"])]),
    ];
    if network.recording.messages {
        let columns =
            ["created_ps", "source", "destination", "traffic", "bytes", "delivered_ps", "latency_ps"];
        tables.push(table(
            "messages",
            &[integers(&columns), integers(&["id", "acknowledged_ps", "idle_latency_ps"])],
        ));
    }
    if network.recording.events {
        tables.push(table(
            "events",
            &[
                integers(&["time_ps"]),
                label("receiver_kind", NODES),
                integers(&["receiver"]),
                label("sender_kind", NODES),
                integers(&["sender"]),
                label("event", Event::KINDS),
                integers(&["bytes", "source", "destination"]),
            ],
        ));
    }
    if network.traffic.iter().any(|pattern| pattern.has_timeline()) {
        let columns = [
            integers(&["traffic", "rank", "from_ps", "to_ps"]),
            label("activity", Activity::NAMES),
            label("task", Activity::TASKS),
        ];
        tables.push(table("timeline", &columns));
    }
    if !network.probes.is_empty() {
        let place = [integers(&["probe", "time_ps"]), label("quantity", Quantity::NAMES)].concat();
        tables.push(table("probes", &[place, integers(&["channel"]), real("value")]));
    }
    if network.recording.buffers {
        tables.push(table(
            "buffers",
            &[
                integers(&["router", "port", "channel"]),
                label("side", SIDES),
                label("neighbour_kind", NODES),
                integers(&["neighbour", "peak_bytes"]),
                real("mean_bytes"),
            ],
        ));
    }
    if let words @ [_, ..] = network.placement.names.words() {
        tables.push(table("names", &[label("kind", NODES), integers(&["number"]), label("name", words)]));
    }
    if let Some(names) = network.recording.names {
        for table in tables.iter_mut().filter(|table| table.columns.iter().any(|it| it.name == "traffic")) {
            table.columns.push(Column::label("name", names));
        }
    }
    tables
}

pub(crate) fn record_series(network: &Network, output: &mut Output<Totals>) {
    let stop = output.stopped_at().unwrap_or(Time::MAX);
    let later_drops = output.statistics.take_drops_from(stop);
    let (series, every) = (output.statistics.series.clone(), network.recording.sample_every);
    let fills_gaps = series.last_start().min(stop).0 / every.0 <= MOST_SAMPLES;
    let (capacity, stopped_at) = (output.statistics.capacity, output.stopped_at());
    let layout = SampleRows {
        every,
        capacity,
        stopped_at,
        is_ethernet: network.ethernet.is_some(),
        has_marks: network.nic.is_some(),
    };
    // The rate is that of the packets that arrive throughout an interval.
    let (mut next, mut rate, mut filled) = (Time::ZERO, 0, 0);
    output.record_series(series, move |start: Time, mut sample: Sample, record: &mut dyn FnMut(&[Cell])| {
        if start >= stop && sample.sent + sample.retransmitted == 0 {
            return;
        }
        sample.dropped -= later_drops.range(start..start.saturating_add(every)).map(|it| it.1).sum::<u64>();
        while next < start && (fills_gaps || (rate > 0 && filled < MOST_SAMPLES_WITHIN_PACKETS)) {
            filled += 1;
            record(&sample_row(next, Sample::default(), rate, layout));
            next += every;
        }
        let (throughout, begun) = (rate - sample.rate_ended, sample.rate_begun);
        record(&sample_row(start, sample, throughout, layout));
        rate = throughout + begun;
        next = start.saturating_add(every);
    });
}

/// What the rows of the time series depend on, besides their samples.
#[derive(Clone, Copy)]
struct SampleRows {
    every: Time,
    capacity: u128,
    stopped_at: Option<Time>,
    is_ethernet: bool,
    has_marks: bool,
}

fn sample_row(start: Time, sample: Sample, rate: u128, layout: SampleRows) -> Vec<Cell> {
    let Sample { sent, retransmitted, dropped, delivered, payload, latency_sum, latency_max, .. } = sample;
    let passed = layout.stopped_at.filter(|&stop| stop > start).map_or(Time::MAX, |stop| stop - start);
    let length = layout.every.min(passed);
    let arrived = arrival::amount(sample.arrived_whole) + sample.arrived;
    let load = arrival::load(arrived + rate * u128::from(length.0), layout.capacity, length);
    let row = [
        start.0.into(),
        sent.into(),
        retransmitted.into(),
        dropped.into(),
        delivered.into(),
        payload.into(),
        load.into(),
        (delivered > 0).then(|| latency_sum as f64 / delivered as f64).into(),
        (delivered > 0).then_some(latency_max).into(),
    ];
    let ethernet =
        [sample.marked, sample.trimmed, sample.pauses, sample.longest_queue.into()].map(Cell::from);
    [&row[..], if layout.is_ethernet { &ethernet[..] } else { &ethernet[..layout.has_marks.into()] }].concat()
}

/// The bins of the histograms that `result.json` takes its percentiles from.
pub(crate) fn record_latency(network: &Network, output: &mut Output<Totals>) {
    let totals = &output.statistics;
    let messages = totals.entries.iter().map(|(entry, sent)| (Cell(1), Some(*entry), &sent.latency));
    let histograms = [(Cell(0), None, &totals.packet_latency)].into_iter().chain(messages);
    let rows = histograms.flat_map(|(of, entry, histogram)| {
        histogram.bins().map(move |(latency, count)| {
            (entry, [of, entry.map(|entry| u64::from(entry.0)).into(), latency.into(), count.into()])
        })
    });
    rows.collect::<Vec<_>>().iter().for_each(|(entry, row)| record_of(*entry, LATENCY, row, network, output));
}

/// The names that a topology's file gives. If there are any, theirs is the last table.
pub(crate) fn record_names(network: &Network, output: &mut Output<Totals>) {
    let table = TableId(tables(network).len() - 1);
    for (word, (is_endpoint, numbers)) in (0..).zip(network.placement.names.owners(network.placement.planes))
    {
        numbers
            .for_each(|number| output.record(table, &[Cell(is_endpoint.into()), number.into(), Cell(word)]));
    }
}

/// The routers' ports that went down before the run's `end`.
pub(crate) fn record_outages(end: Time, network: &Network, output: &mut Output<Totals>) {
    for (lp, port, outages) in network.outages() {
        let Node::Router(router) = network.placement.node(lp) else { continue };
        for outage in outages.iter().filter(|outage| outage.start <= end) {
            let up = (outage.end <= end).then_some(outage.end.0);
            let router = network.placement.names.number(router);
            output.record(OUTAGES, &[router.into(), Cell(port.0.into()), outage.start.0.into(), up.into()]);
        }
    }
}
