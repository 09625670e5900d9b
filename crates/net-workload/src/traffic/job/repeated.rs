//! Consecutive groups that each do one collective, over and over: `collective`, `allreduce` and `alltoall`.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Invalid, Portable, Random, Time, Warning};

use super::choice::{self, Named};
use super::estimate::Estimate;
use super::layout::Layout;
use super::pattern::Job;
use super::program::{Group, Planned, Program, Task};
use crate::scenario::key_set::Both;
use crate::traffic::blueprint::Blueprint;
use crate::traffic::collectives::collective::{Algorithm, Collective, Operation};
use crate::traffic::sizes::{Size, Sizes};

pub const ABOUT: &str = "Groups do a collective `operation`, in steps that each wait for the one before.";
pub const ABOUT_ALLREDUCE: &str = "A `collective` whose operation is an allreduce.";
pub const ABOUT_ALLTOALL: &str = "In each group, everyone sends a message to everyone else.";

#[derive(Deserialize, JsonSchema)]
pub struct OperationKeys {
    /// What each group does.
    operation: Operation,
}

#[derive(Deserialize, JsonSchema)]
pub struct VectorKeys {
    /// The whole vector, which must be fixed: all that is reduced or gathered, or that a rank sends in an all-to-all.
    /// Only a barrier needs none. Default: none.
    size: Option<Size>,
    /// The order of the exchanges. Default: the choice of `host.library`.
    #[serde(default)]
    #[schemars(with = "Option<Named>")]
    algorithm: Named,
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
    /// How long a rank computes in each iteration, after its collective. Default: `"0ns"`.
    #[serde(default)]
    compute: Time,
}

pub struct Repeated {
    collective: Collective,
    steps: u32,
    /// If each message's size is drawn at random.
    drawn_sizes: Option<Sizes>,
    ranks: u32,
    iterations: u32,
    compute: Time,
}

#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Progress {
    /// Collectives, and the computing after each.
    finished_tasks: u64,
    is_busy: bool,
}

pub fn collective(
    Both(own, given): Both<OperationKeys, Both<VectorKeys, GroupKeys>>,
    entry: &mut Blueprint,
) -> Result<Job<Repeated>, Invalid> {
    let Both(VectorKeys { size, algorithm }, groups) = given;
    let is_barrier = own.operation == Operation::Barrier;
    if is_barrier && size.is_some() {
        entry.ignore("size", "a barrier's messages have one byte");
    }
    let size = if is_barrier { Size::Fixed(Bytes(1)) } else { entry.keys.required("size", size)? };
    let Sizes::Fixed(vector) = Sizes::new("size", &size, entry)? else {
        let problem = "all ranks of a collective have the same vector";
        return Err(entry.keys.invalid("size", problem, "give one size, such as \"1MiB\""));
    };
    let layout = groups.layout(entry)?;
    let named = algorithm.of(own.operation);
    named.map_or(Ok(()), |named| choice::check(named, own.operation, &layout, entry))?;
    algorithm.check(entry)?;
    let collective = choice::preferring(named, own.operation, vector, &layout, entry);
    algorithm.ignore_unless_taken([(own.operation, collective.algorithm)].into_iter(), entry);
    groups.repeat(collective, None, entry)
}

pub fn allreduce(
    given: Both<VectorKeys, GroupKeys>,
    entry: &mut Blueprint,
) -> Result<Job<Repeated>, Invalid> {
    collective(Both(OperationKeys { operation: Operation::Allreduce }, given), entry)
}

pub fn alltoall(
    Both(own, groups): Both<AlltoallKeys, GroupKeys>,
    entry: &mut Blueprint,
) -> Result<Job<Repeated>, Invalid> {
    let sizes = Sizes::new("size", &own.size, entry)?;
    let (block, drawn_sizes) = match sizes {
        Sizes::Fixed(size) => (size, None),
        Sizes::Measured(_) => (Bytes(sizes.mean().round() as u64), Some(sizes)),
    };
    let layout = groups.layout(entry)?;
    let vector = Bytes(block.0.saturating_mul(layout.ranks.into()));
    let direct = choice::preferring(Some(Algorithm::Direct), Operation::Alltoall, vector, &layout, entry);
    groups.repeat(direct, drawn_sizes, entry)
}

impl GroupKeys {
    fn layout(&self, entry: &Blueprint) -> Result<Layout, Invalid> {
        let (keys, all) = (entry.keys, entry.members.count);
        let size =
            keys.within("group_size", self.group_size.unwrap_or(all.into()), 2..=all.max(2).into())? as u32;
        if !all.is_multiple_of(size) {
            let problem = format!("{all} endpoints do not divide into groups of {size}");
            let fix = match (size..=all).find(|&larger| all.is_multiple_of(larger)) {
                Some(divisor) => format!(
                    "use a divisor of {all}, such as {divisor}, or change the `endpoints` that take part"
                ),
                None => "let 2 or more `endpoints` take part".into(),
            };
            return Err(keys.invalid("group_size", problem, fix));
        }
        Ok(Layout::new((0..all / size).map(|group| group * size..(group + 1) * size), entry))
    }

    fn repeat(
        &self,
        collective: Collective,
        drawn_sizes: Option<Sizes>,
        entry: &Blueprint,
    ) -> Result<Job<Repeated>, Invalid> {
        let iterations = entry.keys.repeats("iterations", self.iterations.unwrap_or(1))?;
        let (compute, ranks) = (entry.keys.delay("compute", self.compute)?, entry.members.count);
        let mut estimate = Estimate::default();
        estimate.collective(f64::from(iterations) * f64::from(ranks / collective.ranks), &collective, entry);
        estimate.compute(f64::from(iterations) * f64::from(ranks) * compute.0 as f64);
        let volume = estimate.volume(ranks, ["size", "iterations"], entry)?;
        entry.allow_shared_endpoints();
        let program =
            Repeated { collective, steps: collective.steps(), drawn_sizes, ranks, iterations, compute };
        Ok(Job::new(program, ranks, iterations, volume, entry))
    }
}

impl Repeated {
    fn group_of(&self, rank: u32) -> (Group, u32) {
        let place = rank % self.collective.ranks;
        (Group { first: rank - place, stride: 1 }, place)
    }
}

impl Program for Repeated {
    type Progress = Progress;

    fn begin(&self, _: u32) -> Progress {
        Progress { finished_tasks: 0, is_busy: false }
    }

    fn next(&self, rank: u32, progress: &mut Progress) -> Option<(u32, Task)> {
        let done = progress.finished_tasks;
        if progress.is_busy || done >= 2 * u64::from(self.iterations) {
            return None;
        }
        progress.is_busy = true;
        if done % 2 == 1 {
            return Some((0, Task::Compute(self.compute)));
        }
        let ((group, place), first_tag) = (self.group_of(rank), ((done / 2) as u32).wrapping_mul(self.steps));
        Some((0, Task::Collective { collective: self.collective, group, place, first_tag }))
    }

    fn finish(&self, _: u32, progress: &mut Progress, _: u32) {
        *progress = Progress { finished_tasks: progress.finished_tasks + 1, is_busy: false };
    }

    fn iterations_done(&self, progress: &Progress) -> Option<u64> {
        Some(progress.finished_tasks / 2)
    }

    fn communications(&self) -> impl Iterator<Item = (u32, Task)> {
        (0..self.ranks).filter_map(|rank| Some((rank, self.next(rank, &mut self.begin(rank))?.1)))
    }

    fn sizing(&self, _: u32, _: &Progress) -> Option<u8> {
        self.drawn_sizes.is_none().then_some(0)
    }

    fn message_size(&self, planned: Planned, _: &Progress, random: &mut Random) -> Bytes {
        self.drawn_sizes.as_ref().map_or(planned.size, |sizes| sizes.draw(random))
    }

    /// It is drawn from the first step. Where steps differ, that is usually one of those with the most packets.
    fn sample_flow(&self, random: &mut Random) -> Option<(u32, u32)> {
        let rank = random.below(self.ranks.into()) as u32;
        let (group, place) = self.group_of(rank);
        let peers = Vec::from_iter(self.collective.step(place, 0)?.peers());
        let peer = peers.get(random.below(peers.len().max(1) as u64) as usize)?;
        Some((rank, self.member(group, *peer)))
    }

    fn warnings(&self) -> Vec<Warning> {
        Vec::from_iter(self.drawn_sizes.as_ref().and_then(Sizes::warning))
    }
}
