//! Warnings about retransmissions: of packets that were only late, and of packets that never got through.

use warpsim_model::{Time, Warning};
use warpsim_net_base::rounding::roughly;
use warpsim_net_design::Network;

use crate::series::Sample;
use crate::totals::Totals;

/// Where packets are lost too, the warning is given if this share of the packets, or more, arrived again.
const LEAST_SHARE: f64 = 0.01;

/// A lost acknowledgement causes a duplicate too. So if anything is stuck or can have been lost by the run's `end`, the timer is blamed
/// only if packets were slow enough to set it off, and there are far more duplicates than losses.
pub fn warning(packets: &Sample, totals: &Totals, end: Time, network: &Network) -> Option<Warning> {
    let &Totals { duplicates, control_dropped, stuck, .. } = totals;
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

/// The warning for a run in which so many messages were given up because of `transport.max_trims`.
pub fn collapse(trimmed_out: u64, network: &Network) -> Option<Warning> {
    let max_trims = network.nic.as_ref().filter(|_| trimmed_out > 0)?.max_trims;
    Some(Warning {
        code: "congestion_collapse",
        text: format!(
            "{trimmed_out} messages were given up, each with a packet that was trimmed more than {max_trims} times \
             (`transport.max_trims`). Trimmed headers go ahead of data, so those of a large flood can crowd it out. \
             Set `router.control_weight` to 10 or so, or `transport.congestion_control` to \"rccc\"."
        ),
    })
}
