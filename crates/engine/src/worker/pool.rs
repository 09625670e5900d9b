//! All that a host's workers share: its blocks of LPs, its links to other hosts, and the state of the rounds.

use warpsim_model::{Model, Segment, Time};

use super::coordinator::Coordinator;
use super::link::Link;
use crate::block::{Block, Quota};
use crate::directory::Directory;
use crate::gvt::Grid;
use crate::lookahead::Lookaheads;
use crate::partition::HostPlan;
use crate::round::options::Options;
use crate::round::plan::RoundOutput;
use crate::round::routes::Routes;
use crate::round::scheduler::Scheduler;
use crate::round::setup::Setup;

/// One host's share of a run.
///
/// Workers that are separate processes must all see it, and everything that they allocate, at the same address.
pub struct Pool<M: Model> {
    pub(super) scheduler: Scheduler<Coordinator, Task<M>, RoundOutput<M>>,
    pub(super) setup: Setup,
    pub(super) tasks: usize,
}

/// What one worker at a time does in a round. A task's number is its place among them: blocks first, then links.
#[expect(clippy::large_enum_variant, reason = "most tasks are blocks")]
pub(super) enum Task<M: Model> {
    Block(Block<M>),
    Link(usize, Link),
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
            setup: Setup {
                routes: Routes {
                    directory: Directory::new(ranges),
                    first_link,
                    first_lp: span.start,
                    all_lps: plan.owners.all_lps(),
                },
                lookaheads: Lookaheads::new(layout, span),
                tuning: options.tuning,
                outgrows_cache: lp_count * (size_of::<M::Lp>() + 64) / plan.workers() > options.tuning.cache,
            },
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
