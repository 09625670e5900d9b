//! Warnings about retransmissions: of packets that were only late, and of packets that never got through.

use std::collections::BTreeSet;

use warpsim_model::{Time, Warning};
use warpsim_net_base::rounding::roughly;
use warpsim_net_design::Network;

use crate::loss_causes::Losses;
use crate::observation::Rival;
use crate::series::Sample;
use crate::totals::Totals;

/// Where packets are lost too, the warning is given if this share of the packets, or more, arrived again.
const LEAST_SHARE: f64 = 0.01;

/// A lost acknowledgement causes a duplicate too. So if anything is stuck or can have been lost by the run's `end`, the timer is blamed
/// only if packets were slow enough to set it off, and there are far more duplicates than losses.
pub fn warning(packets: &Sample, totals: &Totals, end: Time, network: &Network) -> Option<Warning> {
    let &Totals { duplicates, stuck, losses: Losses { control_dropped, .. }, .. } = totals;
    let (timer, slowest) = (network.transport.rto(0), Time(packets.latency_max));
    let is_lossless = packets.dropped + packets.trimmed + stuck == 0 && !network.may_have_lost_packets(end);
    let is_common = duplicates as f64 >= LEAST_SHARE * packets.delivered as f64;
    let is_to_blame = match is_lossless {
        true => duplicates > 0 && packets.retransmitted > 0,
        false => is_common && duplicates > 3 * packets.dropped && slowest.0 > timer.0 / 2,
    };
    if !is_to_blame {
        return None;
    }
    let raise = "Raise `transport.retransmit_after`.";
    let cause = if slowest.0 > timer.0 / 2 {
        format!(
            "Packets took up to {} one way, so a timer of {timer} retransmitted some that were only late. {raise}",
            roughly(slowest.0 as f64)
        )
    } else if control_dropped > 0 {
        format!(
            "No data was lost, but switches dropped {control_dropped} control packets. Raise `router.control_queue`."
        )
    } else {
        format!("No data was lost, but some acknowledgements did not come within {timer}. {raise}")
    };
    Some(Warning {
        code: "spurious_retransmissions",
        text: format!(
            "{duplicates} packets arrived again, beside {} that were new. {cause}",
            packets.delivered
        ),
    })
}

/// The warning for a run in which messages were given up because of `transport.max_trims`. It blames what had the link when most
/// packets were trimmed, in the classes whose messages failed.
pub fn collapse(totals: &Totals, network: &Network) -> Option<Warning> {
    let (trimmed_out, nic) = (totals.trimmed_out, network.nic.as_ref().filter(|_| totals.trimmed_out > 0)?);
    let failed = totals.entries.iter().filter(|(_, messages)| messages.lost > 0);
    let classes = BTreeSet::from_iter(failed.map(|(entry, _)| network.classes[entry.index()]));
    let trims =
        totals.losses.trims.iter().filter(|((class, _), _)| classes.is_empty() || classes.contains(class));
    let (&(class, behind), _) = trims.max_by_key(|&(_, count)| count)?;
    let or_grants =
        if nic.needs.grants.is_none() { ", or set `transport.congestion_control` to \"rccc\"" } else { "" };
    let cause = match behind {
        Rival::HigherClass(higher) => format!(
            "Packets of class {class} were trimmed while class {higher} had the link, since the higher class always goes first. \
             Give each a share with `router.class_weights`, or put them in one class."
        ),
        Rival::Control => format!(
            "Trimmed headers go ahead of data, and crowded it out. Set `router.control_weight` to 10 or less{or_grants}."
        ),
        Rival::Data => format!("Queues stayed full of other data. Raise `transport.max_trims`{or_grants}."),
    };
    Some(Warning {
        code: "congestion_collapse",
        text: format!(
            "{trimmed_out} messages were given up, each with a packet that was trimmed more than {} times \
             (`transport.max_trims`). {cause}",
            nic.max_trims
        ),
    })
}
