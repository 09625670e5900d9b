//! One measurement of all working hosts, and how long they would have taken under another partition.
//!
//! Times are shares of the wall time that was measured.

use std::time::Duration;

use warpsim_catalog::Owners;
use warpsim_model::Time;
use warpsim_partition::ClusterShape;
use warpsim_partition::{Load, Profile};

use crate::graph::CROSSING;
use crate::{Placement, Sharing};

/// A move must take at least this share of the load off the busiest host, since the estimate is rough.
pub(crate) const MARGIN: f64 = 0.15;
/// A host's busy time is capped at this multiple of its average worker's. Beyond that the host is waiting for one hot
/// block of its own, and taking other blocks off it would not make it quicker.
const MOST_UNEVEN_WORKERS: u32 = 2;
/// About what a round of GVT within a host costs.
const ROUND: Duration = Duration::from_micros(20);
/// A cut is *quiet* if less than this share of the events cross it. Hosts then run ahead, and exchange about
/// `QUIET_GAIN` times less often.
const QUIET: f64 = 0.003;
const QUIET_GAIN: f64 = 15.0;

/// The facts about a partition that decide what it costs.
pub(crate) struct PartitionSummary {
    pub owners: Owners,
    /// How many rounds it needs for a picosecond: within a host, and between hosts.
    rounds: f64,
    exchanges: f64,
}

fn rounds_at(lookahead: Time) -> f64 {
    (lookahead.0.max(1) as f64).recip()
}

impl PartitionSummary {
    pub fn new(sharing: &Sharing, Placement { layout, working, .. }: &Placement) -> Self {
        let partition = sharing.partition(layout, working);
        Self {
            owners: partition.owners().clone(),
            rounds: rounds_at(partition.lookahead()),
            exchanges: rounds_at(partition.between_hosts().unwrap_or(Time::MAX)),
        }
    }
}

pub(crate) struct Measurement<'a> {
    /// By rank.
    pub loads: &'a [&'a Load],
    pub capacities: Vec<usize>,
    /// The partition under which it was made, and the load of the whole model.
    pub current: &'a PartitionSummary,
    pub profile: Profile,
    /// How long the busiest host held the others up, and how long one exchange between hosts takes.
    busy: f64,
    exchange: f64,
}

impl<'a> Measurement<'a> {
    pub fn new(
        loads: &'a [&'a Load],
        shape: &ClusterShape,
        current: &'a PartitionSummary,
        exchange: f64,
    ) -> Self {
        let holding_up = |(load, &workers): (&&Load, &usize)| {
            load.busy.min(load.work * MOST_UNEVEN_WORKERS / workers as u32)
        };
        Self {
            loads,
            capacities: shape.capacities(),
            current,
            profile: Profile::of_hosts(
                &current.owners,
                &Vec::from_iter(loads.iter().map(|load| &load.profile)),
            ),
            busy: loads.iter().zip(&shape.workers).map(holding_up).max().unwrap_or_default().as_secs_f64(),
            exchange,
        }
    }

    /// The share of the busiest host's load that would have been too much, under these `owners`.
    pub fn excess(&self, owners: &Owners) -> f64 {
        1.0 - self.unevenness(owners).recip()
    }

    /// The time that another partition would have saved, less the [`MARGIN`].
    pub fn gain(&self, other: &PartitionSummary) -> f64 {
        let cost = |owners| self.unevenness(owners) + CROSSING * self.crossing(owners);
        let added_rounds = (other.rounds - self.current.rounds).max(0.0) * self.loads[0].stride.0 as f64;
        self.busy * (1.0 - cost(&other.owners) / cost(&self.current.owners) - MARGIN)
            - added_rounds * ROUND.as_secs_f64()
            - self.added_exchanges(other) * self.exchange
    }

    fn added_exchanges(&self, other: &PartitionSummary) -> f64 {
        let (rounds, stride) = (f64::from(self.loads[0].rounds), self.loads[0].stride.0 as f64);
        let by_lookahead = rounds * other.exchanges / self.current.exchanges;
        let needed = match [self.current, other].map(|it| self.crossing(&it.owners) < QUIET) {
            [true, false] => (by_lookahead * QUIET_GAIN).min(stride * other.exchanges).max(by_lookahead),
            [false, true] => by_lookahead / QUIET_GAIN,
            _ => by_lookahead,
        };
        needed - rounds
    }

    /// How many times its fair share the busiest host would have had.
    fn unevenness(&self, owners: &Owners) -> f64 {
        let times = self
            .profile
            .by_host(owners)
            .into_iter()
            .zip(&self.capacities)
            .map(|(load, &own)| load / own as f64);
        times.fold(0.0, f64::max) * self.capacities.iter().sum::<usize>() as f64 / self.profile.total() as f64
    }

    /// The share of the events that would have crossed between hosts.
    fn crossing(&self, owners: &Owners) -> f64 {
        let flows = self.loads.iter().flat_map(|load| load.traffic.flows());
        let crossing = flows.filter(|([from, to], _)| owners.rank_of(from.0) != owners.rank_of(to.0));
        crossing.map(|(_, events)| events).sum::<f64>() / self.profile.total() as f64
    }
}
