//! All that a host's workers share: its blocks of LPs, its links to other hosts, and the state of the rounds.

use warpsim_model::{LpId, Model, Segment, Time};

use super::coordinator::Coordinator;
use super::link::Link;
use super::round::RoundOutput;
use super::scheduler::Scheduler;
use super::{Options, Tuning};
use crate::block::{Block, Quota};
use crate::directory::Directory;
use crate::gvt::Grid;
use crate::lookahead::Lookaheads;
use crate::partition::HostPlan;

/// One host's share of a run.
///
/// Workers that are separate processes must all see it, and everything that they allocate, at the same address.
pub struct Pool<M: Model> {
    pub(super) scheduler: Scheduler<Coordinator, Task<M>, RoundOutput<M>>,
    pub(crate) routes: Routes,
    pub(crate) lookaheads: Lookaheads,
    pub(crate) tuning: Tuning,
    /// Whether a block's LPs are likely to have left the cache when its turn comes.
    pub(crate) outgrows_cache: bool,
    pub(super) tasks: usize,
}

/// What one worker at a time does in a round. A task's number is its place among them: blocks first, then links.
#[expect(clippy::large_enum_variant, reason = "most tasks are blocks")]
pub(super) enum Task<M: Model> {
    Block(Block<M>),
    Link(usize, Link),
}

/// Which task takes the mail for each LP of the model.
pub(crate) struct Routes {
    directory: Directory,
    /// The tasks from this one on are links.
    first_link: usize,
    /// The first LP of this host, and how many the model has.
    pub first_lp: u32,
    pub all_lps: u32,
}

impl Routes {
    #[inline(always)]
    pub fn task_of(&self, lp: LpId) -> usize {
        self.directory.find(lp) as usize
    }

    /// Whether the mail for this task leaves the host.
    #[inline(always)]
    pub fn is_link(&self, task: usize) -> bool {
        task >= self.first_link
    }

    /// Whether this host has the LP.
    #[inline(always)]
    pub fn is_here(&self, lp: LpId) -> bool {
        lp.0 < self.all_lps && !self.is_link(self.task_of(lp))
    }
}

impl<M: Model> Pool<M> {
    /// The pool of an epoch that begins at `start`. Its workers build or load the LPs in their first round.
    pub fn new(layout: &[Segment], plan: &HostPlan, grid: Grid, options: &Options, start: Time) -> Self {
        let (mut tasks, mut ranges, lps) = (Vec::new(), Vec::new(), plan.lps());
        for (worker, blocks) in plan.blocks.iter().enumerate() {
            let quota = Quota::new(options, blocks.len());
            for ids in blocks {
                ranges.push((ids.end, tasks.len() as u32));
                tasks.push((worker, Task::Block(Block::new(tasks.len(), ids.clone(), start, quota))));
            }
        }
        if tasks.is_empty() {
            tasks.push((0, Task::Block(Block::new(0, 0..0, start, Quota::new(options, 1)))));
        }
        let first_link = tasks.len();
        let remote = grid.remote_ranges(plan.rank, &plan.owners);
        ranges.extend(remote.into_iter().map(|(end, link)| (end, first_link as u32 + link)));
        ranges.sort_unstable();
        let span = lps.first().zip(lps.last()).map_or(0..0, |(first, last)| first.start..last.end);
        let lp_count: usize = lps.iter().map(|ids| ids.len()).sum();
        // Links go to the workers with the fewest blocks first.
        let mut workers = Vec::from_iter(0..plan.workers());
        workers.sort_by_key(|&worker| plan.blocks[worker].len());
        for (&channel, &worker) in grid.channels(plan.rank).iter().zip(workers.iter().cycle()) {
            tasks.push((worker, Task::Link(tasks.len(), Link::new(&grid, plan.rank, channel))));
        }
        Self {
            tasks: tasks.len(),
            scheduler: Scheduler::new(Coordinator::new(plan, &grid, options, start), plan.workers(), tasks),
            routes: Routes {
                directory: Directory::new(ranges),
                first_link,
                first_lp: span.start,
                all_lps: plan.owners.all_lps(),
            },
            lookaheads: Lookaheads::new(layout, span),
            tuning: options.tuning,
            outgrows_cache: lp_count * (size_of::<M::Lp>() + 64) / plan.workers() > options.tuning.cache,
        }
    }
}

impl<M: Model> Task<M> {
    /// What it is likely to cost in the next round. Links go first, so that the network works while the workers do.
    pub fn cost(&self) -> u64 {
        match self {
            Self::Block(block) => block.last_cost(),
            Self::Link(..) => u64::MAX,
        }
    }
}
