//! Corrupted packets, and their replay on the link. `journal/link-retry.md` has the reasons.
//!
//! A receiver finds an error when a packet's last bit has come, and discards all that follows until the sender has heard of it
//! and gone back to that packet. So nothing gets through for the packet's time and a round trip, and the order is kept. The
//! sender draws the errors itself when it books the packet, and books that time too. A replay therefore costs no event.

use warpsim_model::{Bytes, Context, Random, Time};
use warpsim_net_design::Network;
use warpsim_net_design::network::MOST_REPLAYS;
use warpsim_net_figures::observation::Observation;

use crate::any_network::AnyNetwork;
use crate::link_layer::link_end::LinkEnd;
use crate::link_layer::meter::Meter;

/// Settles what becomes of the packet of so many `bytes` that a [fragile](LinkEnd::fragile) link has just booked from `start` on.
/// Returns how much later it leaves for the last time, or `None` if it is lost.
#[inline(never)]
pub fn cross(
    (end, meter): (&mut LinkEnd, &mut Meter),
    (start, bytes): (Time, u32),
    random: &mut Random,
    network: &Network,
    cx: &mut Context<impl AnyNetwork>,
) -> Option<Time> {
    let (link, chance) = (&network.links[end.link], network.links.corruption(end.link, bytes));
    let (each, mut replays) = (link.time_for(bytes) + link.latency * 2, 0);
    while !network.is_out(end.far_end(), start + each * replays.into()) {
        if chance == 0.0 || !random.chance(chance) {
            return Some(each * replays.into());
        } else if !network.links.given.retry || replays == MOST_REPLAYS {
            break;
        }
        // The link counts as busy meanwhile, with as many whole bytes as it could have carried.
        let (was_free_at, nearest) = (end.free_at, link.bytes_in(each));
        let wasted = nearest - u64::from(link.bandwidth.time_for(Bytes(nearest)) > each);
        end.free_at += each;
        end.bytes_sent += wasted;
        meter.update(end, was_free_at, wasted, network);
        cx.observe(Observation::Replayed { far_end: end.far_end(), took: each });
        replays += 1;
    }
    None
}
