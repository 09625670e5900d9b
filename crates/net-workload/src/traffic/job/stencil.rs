//! Ranks on a grid that exchange with their neighbours: `halo` and `sweep`.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Invalid, Portable, Random, Time};

use super::estimate::Estimate;
use super::pattern::Job;
use super::program::{Program, Task};
use crate::scenario::key_set::Both;
use crate::traffic::blueprint::Blueprint;
use crate::traffic::rank_grid::{self, Dimension};

pub const ABOUT_HALO: &str = "Each rank of a grid swaps a message with each neighbour, and then computes.";
pub const ABOUT_SWEEP: &str =
    "Wavefronts cross a grid: each rank waits for its neighbours behind, computes, and sends to those ahead.";

#[derive(Deserialize, JsonSchema)]
pub struct StencilKeys {
    /// The ranks along each dimension, as in `[8, 8, 4]`. The first varies fastest.
    dimensions: Vec<u64>,
    /// What a rank sends to one neighbour.
    size: Bytes,
    /// How often it is done. Default: `1`.
    iterations: Option<u64>,
    /// How long a rank computes once its neighbours' messages have come. Default: `"0ns"`.
    #[serde(default)]
    compute: Time,
}

#[derive(Deserialize, JsonSchema)]
pub struct HaloKeys {
    /// Whether the first and the last rank of each dimension are neighbours. Default: `false`.
    #[serde(default)]
    periodic: bool,
}

#[derive(Deserialize, JsonSchema)]
pub struct SweepKeys {
    /// An iteration sweeps from so many of the grid's corners in turn. Default: `1`.
    corners: Option<u64>,
}

pub struct Stencil {
    /// Those of more than one rank.
    dimensions: Vec<Dimension>,
    ranks: u32,
    /// What a rank does in an iteration, where it has the neighbour.
    steps: Vec<Step>,
    size: Bytes,
    iterations: u32,
    compute: Time,
    is_periodic: bool,
}

#[derive(Clone, Copy)]
enum Step {
    Send(Way),
    /// What the neighbour behind sends in the step with this number.
    Receive(Way, usize),
    Compute,
}

/// The way that a message goes.
#[derive(Clone, Copy)]
struct Way {
    dimension: usize,
    is_up: bool,
}

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Progress {
    /// Of all iterations, with those that the rank has passed over.
    finished_steps: u64,
    is_busy: bool,
}

pub fn halo(
    Both(given, own): Both<StencilKeys, HaloKeys>,
    entry: &mut Blueprint,
) -> Result<Job<Stencil>, Invalid> {
    let mut stencil = Stencil { is_periodic: own.periodic, ..Stencil::new(&given, entry)? };
    let both_ways = |dimension| [true, false].map(|is_up| Way { dimension, is_up });
    let ways = (0..stencil.dimensions.len()).flat_map(both_ways);
    stencil.steps.extend(ways.clone().map(Step::Send));
    stencil.steps.extend(ways.zip(0..).map(|(way, sent_in)| Step::Receive(way, sent_in)));
    stencil.steps.push(Step::Compute);
    stencil.job(entry)
}

pub fn sweep(
    Both(given, own): Both<StencilKeys, SweepKeys>,
    entry: &mut Blueprint,
) -> Result<Job<Stencil>, Invalid> {
    let mut stencil = Stencil::new(&given, entry)?;
    let count = stencil.dimensions.len();
    for nth in 0..entry.keys.within("corners", own.corners.unwrap_or(1), 1..=1 << count.min(6))? {
        // In Gray's code, each corner is next to the one before.
        let corner = nth ^ (nth >> 1);
        let ways = (0..count).map(|dimension| Way { dimension, is_up: corner >> dimension & 1 == 0 });
        let sends = stencil.steps.len() + count + 1..;
        stencil.steps.extend(ways.clone().zip(sends).map(|(way, sent_in)| Step::Receive(way, sent_in)));
        stencil.steps.push(Step::Compute);
        stencil.steps.extend(ways.map(Step::Send));
    }
    stencil.job(entry)
}

impl Stencil {
    /// It has no steps yet.
    fn new(given: &StencilKeys, entry: &Blueprint) -> Result<Self, Invalid> {
        let (keys, (dimensions, ranks)) = (entry.keys, rank_grid::new(&given.dimensions, entry)?);
        Ok(Self {
            dimensions,
            ranks,
            steps: Vec::new(),
            size: keys.within("size", given.size, Bytes(1)..=entry.largest_message())?,
            iterations: keys.repeats("iterations", given.iterations.unwrap_or(1))?,
            compute: keys.delay("compute", given.compute)?,
            is_periodic: false,
        })
    }

    fn job(self, entry: &Blueprint) -> Result<Job<Self>, Invalid> {
        let (Self { ranks, iterations, .. }, mut estimate) = (&self, Estimate::default());
        let (ranks, iterations, times) = (*ranks, *iterations, f64::from(*ranks) * f64::from(*iterations));
        for step in &self.steps {
            match step {
                Step::Send(way) => {
                    let at_edge =
                        f64::from(!self.is_periodic) / f64::from(self.dimensions[way.dimension].ranks);
                    estimate.messages(times * (1.0 - at_edge), self.size, false, entry);
                }
                Step::Compute => estimate.compute(times * self.compute.0 as f64),
                Step::Receive(..) => {}
            }
        }
        // Nothing holds back the first rank of a sweep, so all its messages may be under way at once.
        let most = entry.members.slots().tags() / self.steps.len() as u64;
        entry.keys.within("iterations", u64::from(iterations), 0..=most)?;
        let volume = estimate.volume(ranks, ["size", "iterations"], entry)?;
        entry.allow_shared_endpoints();
        Ok(Job::new(self, ranks, iterations, volume, entry))
    }

    fn neighbour(&self, rank: u32, Way { dimension, is_up }: Way) -> Option<u32> {
        let dimension = self.dimensions[dimension];
        let (edge, places) = if is_up { (dimension.ranks - 1, 1) } else { (0, dimension.ranks - 1) };
        (self.is_periodic || dimension.place(rank) != edge).then(|| dimension.ahead(rank, places))
    }

    /// A message's tag is the number of the step that sends it, counted over all iterations.
    fn task(&self, rank: u32, step: u64) -> Option<Task> {
        let nth = step % self.steps.len() as u64;
        Some(match self.steps[nth as usize] {
            Step::Send(way) => {
                Task::Send { to: self.neighbour(rank, way)?, size: self.size, tag: step as u32 }
            }
            Step::Receive(way, sent_in) => {
                self.neighbour(rank, Way { is_up: !way.is_up, ..way })?;
                Task::Receive { tag: (step - nth + sent_in as u64) as u32 }
            }
            Step::Compute => Task::Compute(self.compute),
        })
    }
}

impl Program for Stencil {
    type Progress = Progress;

    fn begin(&self, _: u32) -> Progress {
        Progress::default()
    }

    fn next(&self, rank: u32, progress: &mut Progress) -> Option<(u32, Task)> {
        let mut left = progress.finished_steps..u64::from(self.iterations) * self.steps.len() as u64;
        let (step, task) =
            (!progress.is_busy).then(|| left.find_map(|step| Some((step, self.task(rank, step)?))))??;
        *progress = Progress { finished_steps: step, is_busy: true };
        Some((0, task))
    }

    fn finish(&self, _: u32, progress: &mut Progress, _: u32) {
        *progress = Progress { finished_steps: progress.finished_steps + 1, is_busy: false };
    }

    fn iterations_done(&self, progress: &Progress) -> Option<u64> {
        Some(if progress.is_busy || progress.finished_steps == 0 {
            progress.finished_steps / self.steps.len() as u64
        } else {
            u64::MAX
        })
    }

    fn communications(&self) -> impl Iterator<Item = (u32, Task)> {
        let of = move |rank| {
            (0..self.steps.len() as u64).filter_map(move |step| Some((rank, self.task(rank, step)?)))
        };
        (0..self.ranks).flat_map(of)
    }

    fn sample_flow(&self, random: &mut Random) -> Option<(u32, u32)> {
        let (rank, last) = (random.below(self.ranks.into()) as u32, self.dimensions.len().checked_sub(1)?);
        let dimension = random.below(last as u64 + 1) as usize;
        Some((rank, self.neighbour(rank, Way { dimension, is_up: true })?))
    }
}
