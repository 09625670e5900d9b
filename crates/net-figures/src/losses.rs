//! Naming what has cost a run its packets: the warning `gave_up`, and the cause that other warnings give.

use std::ops::Range;

use warpsim_model::{Time, Warning};
use warpsim_net_design::Network;
use warpsim_net_topology::layout::placement::Node;

use crate::totals::Totals;

/// The longest of the outages that meet a stretch of time, as part of a sentence.
pub fn longest_outage([from, end]: [Time; 2], network: &Network) -> Option<String> {
    let faults = network.faults.outages().map(|it| (it, "down"));
    let outages = faults.chain(network.circuits.darkness().map(|it| (it, "dark"))).flat_map(
        |((lp, port, outages), how)| {
            let past = outages.iter().filter(move |it| it.start <= end && it.end >= from);
            past.map(move |it| (it.end.min(end) - it.start, network.placement.node(lp), (lp, port), it, how))
        },
    );
    let longest = outages.max_by_key(|&(length, node, ..)| (length, matches!(node, Node::Endpoint(_))));
    longest.and_then(|(_, node, (lp, port), &Range { start, end }, how)| {
        let far = network.placement.node(network.placement.far_end(lp, port, &*network.topology)?);
        let [one, other] = [node.min(far), node.max(far)].map(|node| network.placement.name(node));
        let until = if end == Time::MAX { "on".to_owned() } else { format!("to {end}") };
        Some(format!("the link between {one} and {other} was {how} from {start} {until}"))
    })
}

/// What lost the packets that were dropped by the run's `end`, as part of a sentence.
pub fn cause(end: Time, network: &Network) -> String {
    let outage = longest_outage([Time::ZERO, end], network);
    let lossy =
        (network.loss() > 0.0).then(|| "links lose packets, by `links.loss` or bit errors".to_owned());
    match Vec::from_iter(outage.into_iter().chain(lossy)) {
        causes if causes.is_empty() => "queues were full (see `dropped` in the `links` table)".to_owned(),
        causes => causes.join(", and "),
    }
}

/// Messages fail when a sender runs out of retries. One that never retries is expected to lose some, unless a job `hangs` for it.
pub fn gave_up(totals: &Totals, hangs: bool, end: Time, network: &Network) -> Option<Warning> {
    let failed: u64 = totals.entries.values().map(|messages| messages.sent - messages.delivered).sum();
    let failed = failed.saturating_sub(totals.trimmed_out);
    let retries = network.nic.as_ref().map_or(network.transport.max_retries, |nic| nic.max_retries.into());
    let advice = match network.transport.reliable || network.nic.is_some() {
        _ if failed == 0 => return None,
        true => format!(
            "A sender gives up after {retries} retries. To outlast a longer loss, raise `transport.max_retries` or `transport.retransmit_after`."
        ),
        false if hangs => {
            "This transport never sends a packet again: choose another `transport.kind`.".to_owned()
        }
        false => return None,
    };
    let cause = match totals.series.sum.dropped {
        0 => "No data packet was dropped, so their acknowledgements were lost or came too late".to_owned(),
        _ => format!("Packets were lost, since {}", cause(end, network)),
    };
    let effect = if hangs { ", so traffic that needs them waits for ever" } else { "" };
    Some(Warning {
        code: "gave_up",
        text: format!("{failed} of the messages failed{effect}. {cause}. {advice}"),
    })
}
