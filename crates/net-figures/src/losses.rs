//! Naming what has cost a run its packets: the warning `gave_up`, and the cause that other warnings give.

use std::ops::Range;

use warpsim_model::{LpId, Time, Warning};
use warpsim_net_base::ids::PortId;
use warpsim_net_design::Network;
use warpsim_net_topology::layout::placement::Node;

use crate::loss_causes::{Cause, Losses};
use crate::totals::Totals;

/// The longest of the outages that meet a stretch of time, as part of a sentence.
pub fn longest_outage(times: [Time; 2], network: &Network) -> Option<String> {
    longest_outage_of(|_| Some(times), network)
}

/// The same, where each end of a link that counts has its own stretch.
fn longest_outage_of(
    times_of: impl Fn((LpId, PortId)) -> Option<[Time; 2]>,
    network: &Network,
) -> Option<String> {
    let faults = network.faults.outages().map(|it| (it, "down"));
    let links = faults.chain(network.circuits.darkness().map(|it| (it, "dark")));
    let links = links.filter_map(|(link @ (lp, port, _), how)| Some((link, times_of((lp, port))?, how)));
    let outages = links.flat_map(|((lp, port, outages), [from, end], how)| {
        let past = outages.iter().filter(move |it| it.start <= end && it.end >= from);
        past.map(move |it| (it.end.min(end) - it.start, network.placement.node(lp), (lp, port), it, how))
    });
    let longest = outages.max_by_key(|&(length, node, ..)| (length, matches!(node, Node::Endpoint(_))));
    longest.and_then(|(_, node, (lp, port), &Range { start, end }, how)| {
        let far = network.placement.node(network.placement.far_end(lp, port, &*network.topology)?);
        let [one, other] = [node.min(far), node.max(far)].map(|node| network.placement.name(node));
        let until = if end == Time::MAX { "on".to_owned() } else { format!("to {end}") };
        Some(format!("the link between {one} and {other} was {how} from {start} {until}"))
    })
}

/// All that has lost packets, as part of a sentence, if anything has. Of the links that were down or dark it names one.
pub fn cause(losses: &Losses, network: &Network) -> Option<String> {
    let of = |cause| losses.by_cause.get(&cause);
    let outage = longest_outage_of(|(lp, port)| Some(of(Cause::Outage(lp, port))?.times()), network);
    let no_path = of(Cause::NoPath).map(|lost| {
        let meanwhile = longest_outage(lost.times(), network).filter(|it| Some(it) != outage.as_ref());
        format!(
            "routers had no path for them{}",
            meanwhile.map_or(String::new(), |it| format!(" while {it}"))
        )
    });
    let others = [
        (of(Cause::Corruption).is_some(), "links lose packets, by `links.loss` or bit errors"),
        (of(Cause::FullQueue).is_some(), "queues were full (see `dropped` in the `links` table)"),
        (losses.control_dropped > 0, "queues of control packets were full"),
        (of(Cause::OutOfOrder).is_some(), "go-back-N discards those that come out of order"),
    ];
    let others = others.into_iter().filter(|it| it.0).map(|it| it.1.to_owned());
    let causes = Vec::from_iter(outage.into_iter().chain(no_path).chain(others));
    (!causes.is_empty()).then(|| causes.join(", and "))
}

/// Whether all that was lost had no path, in a wiring that no outage has cut.
fn is_disconnected(losses: &Losses, network: &Network) -> bool {
    let no_path = losses.by_cause.get(&Cause::NoPath).filter(|_| losses.by_cause.len() == 1);
    no_path.is_some_and(|lost| longest_outage([Time::ZERO, lost.times()[1]], network).is_none())
}

/// Messages fail when a sender runs out of retries. One that never retries is expected to lose some, unless a job `hangs` for it.
pub fn gave_up(totals: &Totals, hangs: bool, network: &Network) -> Option<Warning> {
    let failed: u64 = totals.entries.values().map(|messages| messages.sent - messages.delivered).sum();
    let failed = failed.saturating_sub(totals.trimmed_out);
    let retries = network.nic.as_ref().map_or(network.transport.max_retries, |nic| nic.max_retries.into());
    let advice = match network.transport.reliable || network.nic.is_some() {
        _ if failed == 0 => return None,
        _ if is_disconnected(&totals.losses, network) => {
            "No retry can help: join the parts of the topology, or keep traffic within each.".to_owned()
        }
        true => format!(
            "A sender gives up after {retries} retries. To outlast a longer loss, raise `transport.max_retries` or `transport.retransmit_after`."
        ),
        false if hangs => {
            "This transport never sends a packet again: choose another `transport.kind`.".to_owned()
        }
        false => return None,
    };
    let cause = match cause(&totals.losses, network) {
        Some(cause) => format!("Packets were lost, since {cause}"),
        None if totals.series.sum.trimmed > 0 => "Packets were trimmed, or came too late".to_owned(),
        None => "No packet was lost, so they or their acknowledgements came too late".to_owned(),
    };
    let effect = if hangs { ", so traffic that needs them waits for ever" } else { "" };
    Some(Warning {
        code: "gave_up",
        text: format!("{failed} of the messages failed{effect}. {cause}. {advice}"),
    })
}
