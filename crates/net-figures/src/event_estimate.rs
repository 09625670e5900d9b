//! A low estimate of how many events a run has, for its progress bar and its forecast.
//!
//! Congestion can stretch a run's virtual time without limit, but it adds few events: each packet
//! still crosses the same routers.

use warpsim_model::Random;
use warpsim_net_base::link::BIT_PICOSECONDS_PER_BYTE;
use warpsim_net_design::scenario::Queueing;
use warpsim_net_design::{Network, round_trip};
use warpsim_net_workload::traffic::{Volume, Workload};

/// How many flows are followed through the network, for all traffic entries together.
const SAMPLES: usize = 32;
/// The wake-ups that a packet costs each router with FIFOs at its inputs, under a fair load.
const ALLOCATIONS: f64 = 1.4;
/// A sender that takes turns among so many messages gets no two packets acknowledged together.
const MANY_AT_ONCE: f64 = 16.0;

pub fn expected_events(network: &Network) -> u64 {
    let samples = SAMPLES.div_ceil(network.traffic.len().max(1));
    let events = network.traffic.iter().map(|pattern| {
        // A packet causes an arrival and a credit at each router, and one arrival at its destination.
        // On Ethernet it causes no credits. With credits, a transport header is an event too.
        let (routers, volume) = (mean_routers(&**pattern, samples, network), pattern.volume());
        let trips = 1.0 + acks_per_packet(volume, network);
        let per_packet = match network.ethernet {
            Some(_) => trips * (routers + 1.0),
            None if network.router.queueing == Queueing::Fifo => {
                trips * ((2.0 + ALLOCATIONS) * routers + 2.0)
            }
            None if network.nic.is_some() => trips * (2.0 * routers + 2.0),
            None => trips * (2.0 * routers + 1.0),
        };
        // Each flit behind a head causes an arrival and a credit at each router too.
        let bytes = volume.wire_time * network.injection_bandwidth.0 as f64 / BIT_PICOSECONDS_PER_BYTE as f64;
        let flits =
            if network.router.is_wormhole { bytes / f64::from(network.router.credit_unit) } else { 0.0 };
        volume.messages
            + pattern.events_in_servers()
            + volume.packets * per_packet
            + (flits - volume.packets).max(0.0) * 2.0 * routers
    });
    (events.sum::<f64>() + greetings(network)) as u64
}

fn acks_per_packet(volume: Volume, network: &Network) -> f64 {
    match &network.nic {
        Some(_) if volume.at_once >= MANY_AT_ONCE * f64::from(network.topology.shape().endpoints) => 1.0,
        // The last packet of each message has one too.
        Some(nic) => nic
            .acks_per_packet(network.transport.largest_packet())
            .max((volume.messages / volume.packets.max(1.0)).min(1.0)),
        None => f64::from(u8::from(network.transport.reliable)),
    }
}

/// If all are sent, each router has a timer, and hears from each neighbour, for as long as there is traffic.
fn greetings(network: &Network) -> f64 {
    let (shape, ends) =
        (network.topology.shape(), network.traffic.iter().map(|pattern| pattern.volume().end));
    let rounds = network
        .hello
        .filter(|hello| hello.sends_all)
        .zip(ends.max())
        .map_or(0, |(hello, end)| end.0 / hello.every.0);
    rounds as f64 * (f64::from(shape.routers) + 2.0 * shape.links as f64)
}

/// The routers on a packet's path. Where the flows are not known, it is the least possible.
fn mean_routers(pattern: &dyn Workload, samples: usize, network: &Network) -> f64 {
    let mut random = Random::new(0, 0);
    let legs = if network.routing.is_always_indirect() { 2.0 } else { 1.0 };
    let routers = (0..samples).map(|_| {
        let trip =
            pattern.sample_flow(&mut random).and_then(|(from, to)| round_trip::idle(from, to, network));
        trip.map_or(1.0, |trip| 1.0 + legs * f64::from(trip.hops - 1))
    });
    routers.sum::<f64>() / samples as f64
}
