//! Taking a probe's samples. Its timer is a maintenance event that only reads its device, so it changes no figure.

use std::collections::BTreeSet;

use warpsim_model::{Context, Packed};
use warpsim_net_design::Network;
use warpsim_net_design::probe::Target;
use warpsim_net_design::wire::event::Event;
use warpsim_net_figures::observation::Observation;
use warpsim_net_figures::readings::{ConnectionReading, OutputReading, Quantity, Sample};

use crate::any_device::AnyDevice;
use crate::any_network::AnyNetwork;

/// Sets the timers of the LP that is starting.
pub fn start(network: &Network, cx: &mut Context<impl AnyNetwork>) {
    let me = cx.me();
    for (probe, design) in (0..).zip(&network.probes).filter(|(_, probe)| probe.lp == me) {
        cx.schedule(design.every, Event::Probe { probe, sent: [0; 2] });
    }
}

/// Its links had `sent` so many bytes at its last sample.
#[cold]
#[inline(never)]
pub fn on_timer<D: AnyDevice>(
    probe: u32,
    sent: [u32; 2],
    device: &D,
    network: &Network,
    cx: &mut Context<impl AnyNetwork>,
) {
    let (design, time, mut sent) =
        (&network.probes[probe as usize], cx.now(), Packed::join(sent[0], sent[1]));
    let mut note = |quantity, channel, value| {
        cx.observe(Observation::Probed(Sample { probe, time, quantity, channel, value }));
    };
    match &design.target {
        Target::Outputs(ports) => {
            let outputs =
                Vec::from_iter(ports.iter().filter_map(|&port| device.read_output(port, time, network)));
            let sum = |of: &dyn Fn(&OutputReading) -> u64| outputs.iter().map(of).sum::<u64>();
            let unsent = |output: &OutputReading| {
                network.links[output.link].bytes_in(output.free_at.saturating_sub(time))
            };
            let before =
                std::mem::replace(&mut sent, sum(&|output| output.bytes_sent.saturating_sub(unsent(output))));
            let capacity =
                sum(&|output| network.links[output.link].bandwidth.0) as f64 * design.every.0 as f64 / 8e12;
            note(Quantity::Utilisation, None, (sent.saturating_sub(before) as f64 / capacity).min(1.0));
            for &channel in BTreeSet::from_iter(outputs.iter().flat_map(|output| output.queues.keys())) {
                let queued = sum(&|output| output.queues.get(&channel).copied().unwrap_or(0));
                note(Quantity::Queue, Some(channel), queued as f64);
                if let Some(paused) =
                    outputs.iter().filter_map(|output| Some(output.paused? >> channel & 1)).max()
                {
                    note(Quantity::Paused, Some(channel), paused.into());
                }
            }
        }
        Target::ConnectionsTo(peer) => {
            let mut connections = device.read_connections(*peer, time, network);
            connections.sort_by_key(|connection| connection.class);
            for class in connections.chunk_by(|one, other| one.class == other.class) {
                for (quantity, value) in pool(class) {
                    value.inspect(|&value| note(quantity, Some(class[0].class), value as f64));
                }
            }
        }
    }
    cx.schedule(design.every, Event::Probe { probe, sent: Packed::split(sent) });
}

/// The sums over a pair's connections in one class, and their longest round trip.
fn pool(connections: &[ConnectionReading]) -> [(Quantity, Option<u64>); 4] {
    let sum = |of: fn(&ConnectionReading) -> Option<u64>| {
        connections.iter().filter_map(of).reduce(u64::saturating_add)
    };
    [
        (Quantity::Window, sum(|it| it.window)),
        (Quantity::InFlight, sum(|it| Some(it.in_flight))),
        (
            Quantity::Rate,
            sum(|it| it.rate.or_else(|| Some((it.window? as f64 * 8e12 / it.round_trip?.0 as f64) as u64))),
        ),
        (Quantity::RoundTrip, connections.iter().filter_map(|it| Some(it.round_trip?.0)).max()),
    ]
}
