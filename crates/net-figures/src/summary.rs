//! The `network` part of `result.json`, and the same in a few lines for the terminal.

use serde_json::{Value, json};
use warpsim_model::expectation::describe_verdict;
use warpsim_model::{Bytes, Invalid, Output, Statistics, Summary, Time};
use warpsim_net_base::ids::EntryId;
use warpsim_net_base::latency_figures::{distribution, spread};
use warpsim_net_base::rounding::roughly;
use warpsim_net_base::scenario::keys::Keys;
use warpsim_net_design::Network;
use warpsim_net_design::expectations::{ExpectKeys, Expectation, Missing, judge_all};
use warpsim_net_design::recording::window::{Choice, Window};
use warpsim_net_workload::traffic::{Conclusion, open_lists};

use crate::inventory::{Inventory, describe_cost};
use crate::series::Sample;
use crate::totals::{Messages, Tally, Totals};
use crate::warnings::{self, Ending};
use crate::{arrival, means, open_end, tables};

pub fn conclude(end: Time, network: &Network, output: &mut Output<Totals>) -> Summary {
    output.statistics.audit.check(network);
    output.statistics.awaited.check();
    let open_end = open_end::find(&output.statistics, network);
    means::publish(&tables::tables(network), open_end, network, output);
    tables::record_series(network, output);
    tables::record_latency(network, output);
    tables::record_outages(end, network, output);
    tables::record_names(network, output);
    let stopped_at = output.stopped_at();
    let findings = Findings::new(&mut output.statistics, open_end, stopped_at, network);
    let (mut json, mut lines) = (findings.json(network), findings.lines(network));
    lines.extend(describe_cost(network).map(|cost| format!("cost             {cost}")));
    let verdicts =
        findings.missing().map_or(Vec::new(), |missing| judge_all(&network.expectations, &json, missing));
    for verdict in &verdicts {
        let word = if verdict["met"] == true { "met" } else { "NOT MET" };
        lines.push(format!("{word:17}{}", describe_verdict(verdict)));
    }
    if !verdicts.is_empty() {
        json["expectations"] = verdicts.into();
    }
    Summary { json: [("network".to_owned(), json)].into_iter().collect(), text: lines.join("\n") }
}

/// The result of a run in which nothing happens, which has all the figures.
pub fn blank(network: &Network) -> Value {
    let mut blank = Findings::new(&mut Tally::default().total(), Time::ZERO, None, network).json(network);
    // Any other figure that may be null is a number.
    blank["deadlock_free"] = true.into();
    open_lists(&mut blank);
    blank
}

/// Checks `[[expect]]` against a blank result.
pub fn expectations(given: &[ExpectKeys], network: &Network) -> Result<Vec<Expectation>, Invalid> {
    if given.is_empty() {
        return Ok(Vec::new());
    }
    let blank = blank(network);
    let build = |(number, given)| Expectation::new(given, Keys(&format!("expect.{number}")), &blank);
    given.iter().enumerate().map(build).collect()
}

/// The whole run's totals, and what follows from them.
struct Findings<'a> {
    totals: &'a Totals,
    ending: Ending,
    window: Window,
    /// Its edges as the result shows them. A run that stops before the window has an empty one, where it stopped.
    edges: [Time; 2],
    packets: Sample,
    messages: Messages,
    accepted_load: f64,
    mean_hops: Option<f64>,
    /// The buffers of a deadlock, if there is one.
    cycle: Vec<String>,
    /// What each entry's pattern has to add.
    patterns: Vec<Option<Conclusion>>,
}

impl<'a> Findings<'a> {
    fn new(totals: &'a mut Totals, open_end: Time, stopped_at: Option<Time>, network: &Network) -> Self {
        for entry in (0..).map(EntryId).take(network.traffic.len()) {
            totals.entries.entry(entry).or_default();
        }
        let (packets, mut messages) = (totals.series.sum.clone(), Messages::default());
        totals.entries.values().for_each(|entry| messages.add(entry));
        let window = network.recording.window.so_far(stopped_at);
        let cycle = Vec::from_iter(totals.waits.cycle().into_iter().map(|buffer| buffer.name(network)));
        let patterns =
            Vec::from_iter((0..).map(EntryId).zip(&network.traffic).map(
                |(entry, pattern)| match stopped_at {
                    Some(_) => None,
                    None => pattern.conclude(totals.patterns.get(&entry).unwrap_or(&Default::default())),
                },
            ));
        let hangs = totals.waiting_endpoints > 0 || patterns.iter().flatten().any(|pattern| pattern.is_stuck);
        let ending = match stopped_at {
            Some(_) => Ending::Partial,
            None if cycle.is_empty() => Ending::Drained { hangs },
            None => Ending::Deadlocked,
        };
        Self {
            accepted_load: arrival::load(totals.accepted(), totals.capacity, window.length(open_end)),
            mean_hops: (totals.measured_packets > 0)
                .then(|| totals.hops as f64 / totals.measured_packets as f64),
            patterns,
            edges: [window.from(), window.to().unwrap_or(open_end)]
                .map(|edge| edge.min(stopped_at.unwrap_or(Time::MAX))),
            cycle,
            totals,
            ending,
            window,
            packets,
            messages,
        }
    }

    /// How the run ended. Of several failures it names the one that causes the others.
    fn outcome(&self) -> &'static str {
        match self.ending {
            Ending::Partial => "partial",
            Ending::Deadlocked => "deadlocked",
            Ending::Drained { hangs: true } => "unfinished",
            Ending::Drained { .. } if self.messages.delivered < self.messages.sent => "lossy",
            Ending::Drained { .. } => "completed",
        }
    }

    /// What the figures leave out, if the run has ended.
    fn missing(&self) -> Option<Missing> {
        match self.outcome() {
            "partial" => None,
            "completed" => Some(Missing::Nothing),
            "lossy" => Some(Missing::Messages { is_load_exact: self.window.to().is_some() }),
            _ => Some(Missing::TheRest),
        }
    }

    fn counts(&self, &Messages { sent, delivered, lost, .. }: &Messages) -> Value {
        match self.ending {
            Ending::Partial => {
                json!({ "sent": sent, "delivered": delivered, "failed": lost, "pending": sent - delivered - lost })
            }
            _ => json!({ "sent": sent, "delivered": delivered, "failed": sent - delivered }),
        }
    }

    fn json(&self, network: &Network) -> Value {
        let Self {
            totals,
            ending,
            window,
            edges,
            packets,
            messages,
            accepted_load,
            mean_hops,
            cycle,
            patterns,
        } = self;
        let entry = |((id, entry), pattern): ((&EntryId, &Messages), &Option<Conclusion>)| {
            let mut json = json!({
                "messages": self.counts(entry),
                "completion_time_ps": entry.last_delivery.0,
                "message_latency_ps": distribution(&entry.latency),
            });
            if let Some(name) = &network.traffic_names[id.index()] {
                json["name"] = json!(name);
            }
            if network.traffic[id.index()].has_responses() {
                json["response_time_ps"] = distribution(&entry.response_time);
            }
            for (key, value) in pattern.iter().flat_map(|pattern| &pattern.summary.json) {
                json[key] = value.clone();
            }
            json
        };
        let shape = network.topology.shape();
        let mut json = json!({
            "outcome": self.outcome(),
            "warnings": warnings::all(totals, packets, window.length(totals.last_delivery), *ending, network),
            "inventory": Inventory::new(network, totals.channels_needed),
            "endpoints": shape.endpoints,
            "routers": shape.routers,
            "completion_time_ps": messages.last_delivery.0,
            "messages": self.counts(messages),
            "packets": {
                "sent": packets.sent,
                "delivered": packets.delivered,
                "dropped": packets.dropped,
                "retransmitted": packets.retransmitted,
                "duplicates": totals.duplicates,
                "reordered": totals.reordered,
                "marked": packets.marked,
                "trimmed": packets.trimmed,
                "stuck": totals.stuck,
                "indirect": totals.indirect,
                "detoured": totals.detoured,
            },
            "pauses": packets.pauses,
            "bytes_delivered": packets.payload + totals.scale_up_bytes,
            "deadlock_free": network.is_deadlock_free(totals.channels_needed),
            "deadlocked": !cycle.is_empty(),
            "deadlock_cycle": cycle,
            "credits_owed_bytes": totals.credits_owed,
            "mean_hops": mean_hops,
            "measuring_window_ps": { "from": edges[0].0, "to": edges[1].0 },
            "accepted_load": accepted_load,
            "packet_latency_ps": distribution(&totals.packet_latency),
            "message_latency_ps": distribution(&messages.latency),
            "traffic": totals.entries.iter().zip(patterns).map(entry).collect::<Vec<_>>(),
        });
        if network.links.given.retry {
            json["link_replays"] = totals.link_replays.into();
        }
        if network.servers.scale_up.is_some() {
            json["scale_up"] = json!({ "messages": totals.scale_up_messages, "bytes": totals.scale_up_bytes, "forwarded": totals.forwarded_messages });
        }
        if network.forest.is_enabled {
            let (forest, [resent, lost]) = (&network.forest, totals.reduction_losses);
            json["reduction"] =
                json!({ "trees": forest.count(), "levels": forest.levels(), "resent": resent, "lost": lost });
        }
        json
    }

    fn lines(&self, network: &Network) -> Vec<String> {
        let Self { totals, window, packets, messages, accepted_load, mean_hops, cycle, patterns, .. } = self;
        let Sample { sent, delivered, dropped, retransmitted, .. } = packets;
        let last = roughly(messages.last_delivery.0 as f64);
        let mut lines = vec![
            format!(
                "messages         {} of {} delivered, the last at {last}",
                messages.delivered, messages.sent
            ),
            format!(
                "packets          {delivered} of {sent} delivered, {dropped} dropped, {retransmitted} retransmitted"
            ),
            format!("accepted load    {accepted_load:.3}"),
            format!(
                "mean path        {}",
                mean_hops.map_or("none".into(), |hops| format!("{hops:.2} routers"))
            ),
            format!("packet latency   {}", spread(&totals.packet_latency)),
        ];
        if network.ethernet.is_some() {
            let Sample { marked, trimmed, pauses, longest_queue, .. } = packets;
            let longest = Bytes((*longest_queue).into());
            lines.push(format!("congestion       {marked} marked, {trimmed} trimmed, {pauses} pauses, queues of up to {longest}"));
        } else if network.nic.is_some() {
            lines.push(format!("congestion       {} marked", packets.marked));
        }
        if let [resent, lost] = totals.reduction_losses
            && resent + lost > 0
        {
            lines.push(format!("reductions       {resent} packets sent again, {lost} lost for good"));
        }
        if network.links.given.retry {
            lines.push(format!("link replays     {}", totals.link_replays));
        }
        // What a client waits for is its response, so where all traffic is RPCs the latency of a message would mislead.
        let rpcs = Vec::from_iter(
            totals.entries.iter().filter(|(id, _)| network.traffic[id.index()].has_responses()),
        );
        if rpcs.is_empty() || rpcs.len() < totals.entries.len() {
            lines.push(format!("message latency  {}", spread(&messages.latency)));
        }
        for (id, entry) in rpcs {
            let whose =
                if totals.entries.len() > 1 { format!(" ({})", network.label(*id)) } else { String::new() };
            lines.push(format!("response time    {}{whose}", spread(&entry.response_time)));
        }
        let [from, to] = self.edges;
        lines.extend(match network.recording.choice {
            _ if window.to().is_none() && to > totals.last_delivery => Some(format!(
                "measured         from {from} to {to}, since senders went on after the last delivery"
            )),
            Choice::Steady if window.to().is_none() => {
                Some("measured         the whole run, since it has no stream with a steady load".to_owned())
            }
            Choice::Steady => Some(format!("measured         from {from} to {to}")),
            Choice::Widened => {
                Some(format!("measured         from {from} to {to}, to take in every change to a link"))
            }
            Choice::Given | Choice::Whole => None,
        });
        lines.extend(patterns.iter().flatten().map(|pattern| pattern.summary.text.clone()));
        if !cycle.is_empty() {
            lines.push(
                "DEADLOCKED: each of these buffers waits for room in the next, and the last for the first"
                    .into(),
            );
            lines.extend(cycle.iter().map(|buffer| format!("  {buffer}")));
        }
        lines
    }
}
