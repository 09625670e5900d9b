//! Finding out whether senders waited for the transport's window while the network had room.
//!
//! A sender's link stands idle whenever its window is full. That alone proves nothing: in an incast every window
//! is full, because packets queue, and a larger one would only lengthen the queue. So idle time is blamed on the
//! window only if the round trip that ended it was about as quick as it would be in an empty network.
//! Acknowledgements can also wait behind bursts while every link has time to spare. A window that would not even cover the
//! empty network's round trip is blamed then too.
//!
//! It is blamed if all senders together lost a little time, or any one lost much: in a collective, the few senders
//! with long paths set the pace for the rest. But it is not blamed if a larger one would only move the wait to a link.
//!
//! One run can't tell what a larger window would meet, such as trims. So the warning says what was measured, and promises nothing.

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Keyed, Max, Sum, Time, Warning, statistics};
use warpsim_net_base::ids::EndpointId;
use warpsim_net_base::rounding::roughly;
use warpsim_net_design::{Network, round_trip};
use warpsim_net_topology::shortest_path;

use crate::bottleneck::Bottleneck;
use crate::stall::{SenderStalls, WindowStall};

/// A round trip counts as free of congestion up to this multiple of the same in an empty network.
const UNCONGESTED: f64 = 1.2;
/// A window of so many times what a link carries in a round trip keeps it busy, unless acknowledgements are held back for longer.
const AMPLE: f64 = 1.5;
/// The warning is given if senders lost this share of their time to the window.
const LEAST_SHARE_LOST: f64 = 0.03;
/// Or if one sender lost this share of the measuring window.
const LEAST_SHARE_LOST_BY_ONE: f64 = 0.1;
/// A lone job gets the warning only if its busiest link would let it end sooner by this share of its time.
const LEAST_GAIN: f64 = 0.05;
/// Links have time to spare if none sent for this share of a run.
const BUSY: f64 = 0.8;
/// Round trips are rounded to so many leading bits, which is within 2%.
const ROUND_TRIP_BITS: u32 = 6;

impl WindowStall {
    fn class(&self) -> StallClass {
        let dropped_bits = (self.round_trip.0.max(1).ilog2() + 1).saturating_sub(ROUND_TRIP_BITS);
        let middle = (self.round_trip.0 >> dropped_bits << dropped_bits) + (1 << dropped_bits) / 2;
        StallClass { hops: self.hops, round_trip: Time(middle), overcharge: self.overcharge }
    }
}

/// Stalls are added up by the length of the path and the time that it took, which keeps the totals small.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StallClass {
    hops: u16,
    round_trip: Time,
    overcharge: u16,
}

impl StallClass {
    /// The bytes that a flow can have in flight.
    fn window(self, [source, _]: [EndpointId; 2], network: &Network) -> u64 {
        network.window_of(source) / u64::from(self.overcharge)
    }

    /// Whether a larger window would have let a flow that waited like this go faster.
    fn is_due_to_window(self, flow: [EndpointId; 2], network: &Network) -> bool {
        self.is_uncongested(flow, network) && !self.fills_a_slower_link(flow, network)
    }

    /// Whether the window is less than the flow's slowest link carries in a round trip of the empty network.
    fn is_short_of_the_path(self, flow: [EndpointId; 2], network: &Network) -> bool {
        let Network { topology, placement, links, .. } = network;
        let window = self.window(flow, network);
        let path = shortest_path::links(flow, &**topology, placement).unwrap_or_default();
        round_trip::idle(flow[0], flow[1], network)
            .is_some_and(|idle| path.iter().all(|&link| window < links[link].bytes_in(idle.time)))
    }

    /// A sender's own link stands idle with any window, if its flow can't avoid a slower one.
    fn fills_a_slower_link(self, flow: [EndpointId; 2], network: &Network) -> bool {
        let Network { topology, placement, routing, faults, links, .. } = network;
        let has_other_ways =
            routing.waypoints_from < u64::MAX || placement.planes > 1 || !faults.due.is_empty();
        let room = self.window(flow, network).saturating_sub(network.transport.largest_packet().into());
        !has_other_ways
            && shortest_path::links_without_choice(flow, &**topology, placement)
                .map(|link| links[link].bytes_in(self.round_trip))
                .any(|under_way| {
                    room as f64 >= AMPLE * under_way as f64
                        && room >= under_way.saturating_add(unanswered(network))
                })
    }

    /// Whether a flow's round trip of this class was about as quick as in an empty network.
    fn is_uncongested(self, [from, to]: [EndpointId; 2], network: &Network) -> bool {
        round_trip::idle(from, to, network).is_some_and(|idle| {
            // Routing by way of an intermediate router makes even an uncongested path longer than the shortest.
            let stretch = (f64::from(self.hops) / f64::from(idle.hops)).max(1.0);
            // Even with no queue, each link may be in the middle of another packet.
            let most = (UNCONGESTED * idle.time.0 as f64).max((idle.time + idle.on_wires).0 as f64);
            self.round_trip.0 as f64 <= stretch * most
        })
    }
}

statistics! {
    /// The stalls of one class.
    struct ClassTally => ClassTotals {
        picoseconds: Sum<u128>,
        /// The source and destination of one of them, whose path stands for all.
        flow: Max<[EndpointId; 2]>,
    }
}

statistics! {
    /// All the stalls that ended in the measuring window.
    pub struct StallTally => Stalls {
        classes: Keyed<StallClass, ClassTally>,
        /// Of the senders whose paths were uncongested, the one that waited longest, and how long.
        worst_sender: Max<(Time, EndpointId)>,
        /// The picoseconds for which Ethernet senders waited for a grant or a shrunken window, which are sending time too.
        pub held_back: Sum<u128>,
    }
}

impl StallTally {
    pub fn add(&mut self, stall: WindowStall) {
        let class = self.classes.at(stall.class());
        class.picoseconds += u128::from(stall.duration.0);
        class.flow.record(stall.flow);
    }

    /// Once the run has ended: adds what one sender has seen.
    pub fn add_sender(&mut self, stalls: &SenderStalls, network: &Network) {
        let &SenderStalls { duration, weighted_round_trips, overcharge, longest: (hops, flow) } = stalls;
        let round_trip = Time((weighted_round_trips / u128::from(duration.0)) as u64);
        if (StallClass { hops, round_trip, overcharge }).is_due_to_window(flow, network) {
            self.worst_sender.record((duration, flow[0]));
        }
    }
}

impl Stalls {
    /// For a measuring `window` of this length, in which this [amount](crate::arrival::Arrival) was `accepted` by endpoints whose links
    /// carry `capacity` bits a second.
    pub fn warning(
        &self,
        accepted: u128,
        capacity: u128,
        window: Time,
        (bottleneck, last_delivery): (&Bottleneck, Time),
        network: &Network,
    ) -> Option<Warning> {
        let (mut lost, mut longest, mut needed, mut full) = (0.0, Time::ZERO, 0, 0);
        let mut counting = "";
        let has_room = has_time_to_spare(bottleneck, last_delivery, network);
        for (class, &ClassTotals { picoseconds, flow }) in &self.classes {
            if class.is_due_to_window(flow, network) || has_room && class.is_short_of_the_path(flow, network)
            {
                let link = &network.links[network.placement.attachment(flow[0], 0, &*network.topology).2];
                lost += picoseconds as f64;
                full = full.max(network.window_of(flow[0]));
                longest = longest.max(class.round_trip);
                let under_way = link.bytes_in(class.round_trip) * u64::from(network.placement.planes);
                needed = needed.max(under_way * u64::from(class.overcharge));
                if class.overcharge > 1 {
                    counting = " in which a short packet counts as a full one,";
                }
            }
        }
        if is_at_link_speed(longest, bottleneck, last_delivery, network) {
            return None;
        }
        let stalled = self.held_back + self.classes.values().map(|class| class.picoseconds).sum::<u128>();
        let mean_bandwidth = capacity as f64 / f64::from(network.topology.shape().endpoints);
        let sending = accepted as f64 / mean_bandwidth;
        let share = lost / (stalled as f64 + sending).max(1.0);
        let (waited, sender) = self.worst_sender;
        let share_of_one = ((waited.0 as f64).min(lost) / window.0.max(1) as f64).min(1.0);
        let who = if share >= LEAST_SHARE_LOST {
            format!("Senders spent {:.0}% of their sending time", 100.0 * share)
        } else if share_of_one >= LEAST_SHARE_LOST_BY_ONE {
            format!("A few senders waited long: {sender:?} spent {:.0}% of the time", 100.0 * share_of_one)
        } else {
            return None;
        };
        Some(Warning {
            code: "window_limited",
            text: format!(
                "{who} with a full window of {},{counting} waiting for acknowledgements while the network had room. To cover a \
                 round trip of {}, set `transport.window` to {} or more. Only that run can tell whether it is faster or slower.",
                Bytes(full),
                roughly(longest.0 as f64),
                Bytes((needed + unanswered(network)).max(full + 1).next_power_of_two()),
            ),
        })
    }
}

/// The bytes that have arrived and still take up the window, as the packet comes that a receiver acknowledges them with.
fn unanswered(network: &Network) -> u64 {
    let packet = network.transport.largest_packet();
    network.nic.as_ref().map_or(0, |nic| u64::from(nic.ack_every.div_ceil(packet) - 1) * u64::from(packet))
}

/// With any window, a lone job lasts for as long as its busiest link sends, and for one way of a `round_trip` besides.
/// Whether it took little longer than that.
fn is_at_link_speed(
    round_trip: Time,
    bottleneck: &Bottleneck,
    last_delivery: Time,
    network: &Network,
) -> bool {
    let least = bottleneck.most_sending.0 as f64 + round_trip.0 as f64 / 2.0;
    time_of_lone_job(last_delivery, network).is_some_and(|taken| least > (1.0 - LEAST_GAIN) * taken)
}

/// Whether every link stood idle for much of a lone job, and not for want of credits.
fn has_time_to_spare(bottleneck: &Bottleneck, last_delivery: Time, network: &Network) -> bool {
    let Some(taken) = time_of_lone_job(last_delivery, network) else { return false };
    bottleneck.warning(network).is_none() && (bottleneck.most_sending.0 as f64) < BUSY * taken
}

/// The picoseconds that a job took, if it is all of the traffic.
fn time_of_lone_job(last_delivery: Time, network: &Network) -> Option<f64> {
    let [job] = &network.traffic[..] else { return None };
    job.offered_load().is_none().then(|| last_delivery.saturating_sub(job.volume().start).0 as f64)
}
