//! Allreduce and all-to-all: groups of endpoints that go through *steps*. In each, an endpoint sends
//! its messages, and waits for those that are sent to it in that step.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Impossible, Invalid, Portable, Random, Time, Warning, ensure};

use super::blueprint::Blueprint;
use super::host::Host;
use super::members::Members;
use super::pattern::Pattern;
use super::sizes::{Size, Sizes};
use super::volume::Volume;
use super::workload::Workload;
use crate::ids::EndpointId;
use crate::key_set::Both;
use crate::small_map::SmallMap;

pub const ABOUT_ALLREDUCE: &str = "Groups reduce a vector, in steps that each wait for the one before.";
pub const ABOUT_ALLTOALL: &str = "In each group, everyone sends a message to everyone else.";

#[derive(Deserialize, JsonSchema)]
pub struct AllreduceKeys {
    /// The whole vector, which must be fixed.
    size: Size,
    /// The order of its exchanges. Default: `"ring"`.
    #[serde(default)]
    algorithm: Algorithm,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
enum Algorithm {
    /// A group of n takes 2(n − 1) steps, each with 1/n of the vector.
    #[default]
    Ring,
    /// A group of n, a power of two, takes 2 log₂ n steps, with partners ever nearer and then ever further.
    HalvingDoubling,
}

#[derive(Deserialize, JsonSchema)]
pub struct AlltoallKeys {
    /// What one endpoint sends to one other.
    size: Size,
}

#[derive(Deserialize, JsonSchema)]
pub struct GroupKeys {
    /// Those who take part form consecutive groups of so many, with none left over. Default: one group of all.
    group_size: Option<u64>,
    /// How often it is done. Default: `1`.
    iterations: Option<u64>,
    /// The pause between iterations. Default: `"0ns"`.
    #[serde(default)]
    compute: Time,
}

pub struct Collective {
    members: Members,
    start: Time,
    schedule: Schedule,
    sizes: Sizes,
    group_size: u32,
    steps_per_iteration: u32,
    steps: u32,
    compute: Time,
    volume: Volume,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Schedule {
    Ring,
    HalvingDoubling,
    AllToAll,
}

/// One endpoint's progress.
#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Rank {
    rank: u32,
    /// Counted over all iterations. It is also the tag of the step's messages.
    step: u32,
    /// Whether it has yet to send this step's messages.
    computing: bool,
    /// How many messages have come for this step, and for later ones from ranks that are ahead.
    received: SmallMap<u32, u32>,
}

impl Collective {
    pub fn allreduce(
        Both(own, given): Both<AllreduceKeys, GroupKeys>,
        entry: &mut Blueprint,
    ) -> Result<Self, Invalid> {
        let sizes = Sizes::new("size", &own.size, entry)?;
        if matches!(sizes, Sizes::Measured(_)) {
            let problem = "all ranks of an allreduce have the same vector";
            return Err(entry.keys.invalid("size", problem, "give one size, such as \"1MiB\""));
        }
        let schedule =
            if own.algorithm == Algorithm::Ring { Schedule::Ring } else { Schedule::HalvingDoubling };
        Self::new(schedule, sizes, given, entry)
    }

    pub fn alltoall(
        Both(own, given): Both<AlltoallKeys, GroupKeys>,
        entry: &mut Blueprint,
    ) -> Result<Self, Invalid> {
        Self::new(Schedule::AllToAll, Sizes::new("size", &own.size, entry)?, given, entry)
    }

    fn new(schedule: Schedule, sizes: Sizes, given: GroupKeys, entry: &Blueprint) -> Result<Self, Invalid> {
        let (keys, start, members) = (entry.keys, entry.start, entry.members.clone());
        let whole = u64::from(members.count);
        let group_size =
            keys.within("group_size", given.group_size.unwrap_or(whole), 2..=whole.max(2))? as u32;
        if !members.count.is_multiple_of(group_size) {
            let problem = format!("{whole} endpoints do not divide into groups of {group_size}");
            return Err(keys.invalid("group_size", problem, "change it, or the `endpoints` that take part"));
        }
        let steps_per_iteration = match schedule {
            Schedule::AllToAll => 1,
            Schedule::Ring => 2 * (group_size - 1),
            Schedule::HalvingDoubling if group_size.is_power_of_two() => 2 * group_size.ilog2(),
            Schedule::HalvingDoubling => {
                let problem = format!("a group of {group_size} can't be halved down to one");
                return Err(keys.invalid(
                    "group_size",
                    problem,
                    "use a power of two, or the \"ring\" algorithm",
                ));
            }
        };
        let iterations = keys.repeats("iterations", given.iterations.unwrap_or(1))?;
        let compute = keys.delay("compute", given.compute)?;
        let (steps, volume) = (iterations.saturating_mul(steps_per_iteration), Volume::default());
        let mut this =
            Self { members, start, schedule, sizes, group_size, steps_per_iteration, steps, compute, volume };
        this.volume = this.estimate(iterations, entry)?;
        Ok(this)
    }

    fn estimate(&self, iterations: u32, entry: &Blueprint) -> Result<Volume, Invalid> {
        let &Self { schedule, steps_per_iteration, compute, .. } = self;
        let whole = f64::from(self.members.count);
        // Only halving and doubling has steps of different sizes, and it has few.
        let distinct = if schedule == Schedule::Ring { 1 } else { steps_per_iteration };
        let repeats =
            f64::from(iterations) * f64::from(self.fan_out()) * f64::from(steps_per_iteration / distinct);
        let costs = || {
            (0..distinct).map(|step| match self.sizes {
                Sizes::Fixed(size) => entry.cost(self.part_in(step, size)),
                Sizes::Measured(_) => self.sizes.cost(entry),
            })
        };
        let packets = repeats * costs().map(|cost| cost.packets).sum::<f64>();
        let sending = repeats * costs().map(|cost| cost.wire_time).sum::<f64>();
        Ok(Volume {
            messages: whole * repeats * f64::from(distinct),
            packets: whole * packets,
            at_once: whole * f64::from(self.fan_out()),
            wire_time: whole * sending,
            start: entry.start,
            end: entry.end("iterations", packets, sending + f64::from(iterations) * compute.0 as f64)?,
        })
    }

    /// How many messages an endpoint sends in a step, and receives.
    fn fan_out(&self) -> u32 {
        if self.schedule == Schedule::AllToAll { self.group_size - 1 } else { 1 }
    }

    /// How often the vector has been halved in a step: 1, 2, … and then back down to 1.
    fn halvings(&self, step: u32) -> u32 {
        let step = step % self.steps_per_iteration;
        (step + 1).min(self.steps_per_iteration - step)
    }

    fn part_in(&self, step: u32, size: Bytes) -> Bytes {
        Bytes(size.0.div_ceil(match self.schedule {
            Schedule::Ring => self.group_size.into(),
            Schedule::HalvingDoubling => 1 << self.halvings(step),
            Schedule::AllToAll => 1,
        }))
    }

    /// To whom a rank sends the `nth` message of a step, counting from 1.
    fn partner(&self, rank: u32, step: u32, nth: u32) -> EndpointId {
        let place = rank % self.group_size;
        let partner = match self.schedule {
            Schedule::HalvingDoubling => place ^ self.group_size >> self.halvings(step),
            Schedule::Ring | Schedule::AllToAll => (place + nth) % self.group_size,
        };
        self.members.at(rank - place + partner)
    }

    fn send_step(
        &self,
        &mut Rank { rank, step, .. }: &mut Rank,
        host: &mut dyn Host,
    ) -> Result<(), Impossible> {
        (1..=self.fan_out()).try_for_each(|nth| {
            let size = self.part_in(step, self.sizes.draw(host.random()));
            host.send(self.partner(rank, step, nth), size, step).map(drop)
        })
    }

    /// Goes through all the steps whose messages have come.
    fn advance(&self, rank: &mut Rank, host: &mut dyn Host) -> Result<(), Impossible> {
        while !rank.computing && *rank.received.entry(rank.step, || 0) == self.fan_out() {
            rank.received.remove(rank.step);
            rank.step += 1;
            rank.computing = rank.step.is_multiple_of(self.steps_per_iteration);
            if !rank.computing {
                self.send_step(rank, host)?;
            } else if rank.step < self.steps {
                host.set_timer(self.compute, 0);
            }
        }
        Ok(())
    }
}

impl Pattern for Collective {
    type State = Rank;

    fn start(&self, host: &mut dyn Host) -> Option<Rank> {
        let rank = self.members.rank_of(host.me()).filter(|_| self.steps > 0)?;
        host.set_timer(self.start, 0);
        Some(Rank { rank, step: 0, computing: true, received: SmallMap::default() })
    }

    fn on_timer(&self, rank: &mut Rank, _: u32, host: &mut dyn Host) -> Result<(), Impossible> {
        rank.computing = false;
        self.send_step(rank, host)?;
        self.advance(rank, host)
    }

    fn on_message(
        &self,
        rank: &mut Rank,
        source: EndpointId,
        step: u32,
        host: &mut dyn Host,
    ) -> Result<(), Impossible> {
        let received = rank.received.entry(step, || 0);
        ensure!(
            step >= rank.step && *received < self.fan_out(),
            "{source:?} sent one message too many in step {step}"
        );
        *received += 1;
        self.advance(rank, host)
    }

    fn is_waiting(&self, rank: &Rank) -> bool {
        rank.step < self.steps
    }
}

impl Workload for Collective {
    fn volume(&self) -> Volume {
        self.volume
    }

    /// It is drawn from the first step. Where steps differ, that is one of the two with the most packets.
    fn sample_flow(&self, random: &mut Random) -> Option<(EndpointId, EndpointId)> {
        let [rank, other] =
            [self.members.count, self.fan_out()].map(|count| random.below(count.into()) as u32);
        Some((self.members.at(rank), self.partner(rank, 0, 1 + other)))
    }

    fn warnings(&self) -> Vec<Warning> {
        Vec::from_iter(self.sizes.warning())
    }
}
