//! The end of a measuring window that has no `to`.

use warpsim_model::Time;
use warpsim_net_design::Network;

use crate::totals::Totals;

/// What follows the last delivery is passed over if it would fill no more than this share of the window on any link.
const NEGLIGIBLE: f64 = 0.05;

/// It is the last delivery, unless senders go on in vain for long after that. Links and buffers
/// count all that they carry, so it then lasts until the network is quiet.
pub(crate) fn find(totals: &Totals, network: &Network) -> Time {
    let (last, transport, packets) = (totals.last_delivery, &network.transport, &totals.series.sum);
    let late = totals.setbacks.most_above(last.saturating_sub(network.recording.start).0);
    let payload = packets.payload.checked_div(packets.delivered).map_or(transport.mtu, |mean| mean as u32);
    let size = f64::from(transport.wire_bytes(payload)) / f64::from(transport.largest_packet());
    let busy = late as f64 * size * network.links.longest_packet_time.0 as f64;
    let is_negligible = busy <= NEGLIGIBLE * network.recording.window.length(last).0 as f64;
    // Retries for a message that never arrives all head for one place. Mere duplicates go where the rest of the traffic went.
    let has_all = totals.entries.values().all(|messages| messages.delivered == messages.sent);
    if is_negligible || has_all && late as f64 <= NEGLIGIBLE * packets.sent as f64 {
        last
    } else {
        last.max(totals.last_sending)
    }
}
