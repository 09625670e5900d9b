//! The default algorithm of a collective: the one that an estimate finds quickest, as in GPU libraries.
//!
//! `journal/choosing-algorithms.md` compares the estimate with simulated times. All times here are picoseconds.

use warpsim_model::Bytes;

use super::collective::{Algorithm, Among, Collective, Operation};
use super::layout::{Circle, Layout};
use super::phase::{Exchange, Phase};
use crate::traffic::blueprint::{Blueprint, Distance};

/// Any other algorithm must be this many times as quick as the usual one, since rings suffer least from other traffic.
const MARGIN: f64 = 1.15;

/// In a larger group only an all-to-all has every rank send to every other at once. Libraries keep fewer connections.
const MOST_DIRECT_RANKS: u32 = 128;

/// The chunks that a rank of a double tree waits for in a step: its own four, and others that they queue behind.
const DOUBLE_TREE_CHUNKS: f64 = 5.0;

pub fn quickest(operation: Operation, vector: Bytes, layout: &Layout, entry: &Blueprint) -> Collective {
    let (&Layout { ranks, spread, .. }, tuner) = (layout, Tuner { layout, entry });
    let by = |algorithm| Collective { operation, algorithm, vector, ranks, spread };
    let known = operation.algorithms();
    // Without scale-up switches every hop of a ring takes a NIC, so one ring already uses them all.
    let has_rings =
        spread.rings > 1 && entry.servers().scale_up.is_some() && known.contains(&Algorithm::MultiRing);
    let usual = by(if has_rings { Algorithm::MultiRing } else { known[0] });
    let others = known.iter().filter(|algorithm| match algorithm {
        Algorithm::Direct => ranks <= MOST_DIRECT_RANKS,
        Algorithm::Hierarchical => spread.per_server > 1,
        Algorithm::InNetwork => false,
        _ => algorithm.suits(ranks),
    });
    let others = others.map(|&algorithm| (MARGIN * tuner.time(&by(algorithm)), by(algorithm)));
    others.fold((tuner.time(&usual), usual), |best, other| if other.0 < best.0 { other } else { best }).1
}

struct Tuner<'a, 'b> {
    layout: &'a Layout,
    entry: &'a Blueprint<'b>,
}

/// What a message takes.
#[derive(Clone, Copy)]
struct Transfer {
    /// Until its receiver can go on.
    alone: f64,
    /// What it adds if it follows another.
    gap: f64,
}

impl Transfer {
    fn burst(self, messages: f64) -> f64 {
        if messages > 0.0 { self.alone + (messages - 1.0) * self.gap } else { 0.0 }
    }
}

impl Tuner<'_, '_> {
    fn time(&self, collective: &Collective) -> f64 {
        let rings = collective.rings();
        let phases = collective.shared_among(rings).phases().into_iter().filter(|(_, phase)| phase.ranks > 1);
        let steps: f64 = phases.map(|(among, phase)| self.phase(among, &phase, rings)).sum();
        collective.preparation(self.entry.host_costs()).0 as f64 + steps
    }

    fn phase(&self, among: Among, phase: &Phase, rings: u32) -> f64 {
        let Layout { spread, sharing, per_endpoint, doublings, all, rail, .. } = self.layout;
        let on_rail = matches!(among, Among::Rail | Among::Leaders);
        // Each run of so many of the phase's ranks is on one endpoint or scale-up switch.
        let run = match self.entry.servers().scale_up {
            _ if on_rail => 1,
            Some(_) => spread.per_server,
            None => *per_endpoint,
        };
        let &Circle { local_share, next, furthest } = if on_rail || rings > 1 { rail } else { all };
        let (ranks, steps) = (f64::from(phase.ranks), f64::from(phase.steps()));
        // A ring through all ranks leaves an endpoint once for each run of its ranks.
        let is_one_ring =
            among == Among::All && matches!(phase.exchange, Exchange::Ring | Exchange::Chain(_));
        let senders = match () {
            () if is_one_ring && rings > 1 => 1.0,
            () if is_one_ring || among == Among::Leaders => f64::from(sharing / per_endpoint),
            () => f64::from(*sharing),
        };
        // No link is shared by more ranks than are sending.
        let over_among = |sending: u32, distance: Distance, step| {
            let crowding = (senders * distance.crowding).min(sending.into());
            self.transfer(phase, step, (run < phase.ranks).then_some(Distance { crowding, ..distance }))
        };
        let over = |distance, step| over_among(u32::MAX, distance, step);
        let (local, far) = (self.transfer(phase, 0, None), over(furthest, 0));
        let doubling = |step| {
            let power = phase.power(step);
            let distance = match power * spread.per_server {
                apart if on_rail && apart.is_power_of_two() => doublings[apart.ilog2() as usize],
                _ if on_rail => Some(furthest),
                _ => doublings[power.ilog2() as usize].filter(|_| !run.is_multiple_of(2 * power)),
            };
            match (distance, phase.exchange) {
                (Some(distance), Exchange::Butterfly(..)) => over(distance, step),
                (Some(distance), _) => over_among(power.min(phase.ranks - power), distance, step),
                (None, _) => self.transfer(phase, step, None),
            }
        };
        let sum = |each: &dyn Fn(u32) -> f64| (0..phase.steps()).map(each).sum::<f64>();
        let [local_peers, far_peers] = [run - 1, phase.ranks - run].map(f64::from);
        match phase.exchange {
            Exchange::Ring | Exchange::Chain(_) => {
                let share = match rings > 1 && run > 1 && self.entry.servers().scale_up.is_some() {
                    true => 1.0 - f64::from(spread.servers) / ranks,
                    false => local_share,
                };
                let next = over(next, 0);
                let hop = share * local.alone + (1.0 - share) * next.alone;
                // All rings but one leave a rank for another of its server.
                let within = if share > 0.0 { local } else { next };
                let gap = next.gap.max(f64::from(rings) * within.gap);
                match phase.exchange {
                    Exchange::Ring => steps * hop.max(gap),
                    // The first chunk waits for half of the other rings at each rank.
                    _ => {
                        (ranks - 1.0) * (hop + f64::from(rings - 1) * within.gap / 2.0)
                            + (steps + 1.0 - ranks) * gap
                    }
                }
            }
            // In every step some rank's peer is far, and the others soon wait for it.
            Exchange::Pairwise => steps * far.alone,
            Exchange::Direct => local.burst(local_peers).max(far.burst(far_peers)),
            // All blocks cross the root's link, one after another, so they crowd no other.
            Exchange::Star(_) => local.burst(local_peers).max(over_among(1, furthest, 0).burst(far_peers)),
            Exchange::Binomial(_) | Exchange::Subtrees(_) | Exchange::Butterfly(..) => {
                sum(&|step| doubling(step).alone)
            }
            Exchange::Bruck(_) | Exchange::Prefix | Exchange::BruckAlltoall => {
                sum(&|step| over(furthest, step).alone)
            }
            Exchange::Binary(_) => steps * far.burst(2.0),
            Exchange::DoubleTree => steps * far.burst(DOUBLE_TREE_CHUNKS),
            Exchange::InNetwork(_) => unreachable!("it is never the default"),
        }
    }

    /// Of a step's message, over a distance in the fabric or else through a scale-up switch.
    fn transfer(&self, phase: &Phase, step: u32, distance: Option<Distance>) -> Transfer {
        let (size, costs) = (phase.size(step), self.entry.host_costs());
        let (latency, wire) = match (distance, self.entry.servers().scale_up) {
            (Some(it), _) => (it.latency, it.crowding * it.slowness * self.entry.cost(size).wire_time),
            (None, Some(switch)) => (switch.latency.0 as f64, switch.bandwidth.time_for(size).0 as f64),
            (None, None) => (0.0, 0.0),
        };
        let (sending, handshake) = costs.sending(size);
        let [sending, handshake, work] = [sending, handshake, phase.work(size, costs)].map(|it| it.0 as f64);
        Transfer { alone: sending + handshake + latency + wire + work, gap: wire.max(sending) + work }
    }
}
