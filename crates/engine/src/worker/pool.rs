//! All that a host's workers share: its blocks of LPs, its links to other hosts, and the state of the rounds.

use std::collections::BTreeMap;

use warpsim_model::{LpId, Model, Segment, Time};

use super::balancer::Balancer;
use super::coordinator::Coordinator;
use super::link::Link;
use crate::block::{Block, Quota};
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
    pub(super) options: Options,
    pub(super) workers: usize,
    /// Each link's worker and task.
    pub(super) links: Vec<(usize, usize)>,
    /// The first LP of this host.
    pub(super) first_lp: u32,
    /// By the first LP of each block that the epoch began with: its worker and its task.
    homes: BTreeMap<u32, (usize, usize)>,
}

/// What one worker at a time does in a round. A task's number is its place among them: links first, then blocks.
#[expect(clippy::large_enum_variant, reason = "most tasks are blocks")]
pub(super) enum Task<M: Model> {
    Link(usize, Link),
    Block(Block<M>),
    /// The place of a block that was cut afresh. It is in no queue.
    Vacant,
}

impl<M: Model> Pool<M> {
    /// The pool of an epoch that begins at `start`. Its workers build or load the LPs in their first round.
    pub fn new(layout: &[Segment], plan: &HostPlan, grid: Grid, options: &Options, start: Time) -> Self {
        // Links go to the workers with the fewest blocks first.
        let mut workers = Vec::from_iter(0..plan.workers());
        workers.sort_by_key(|&worker| plan.blocks[worker].len());
        let (mut tasks, mut links) = (Vec::new(), Vec::new());
        for (&channel, &worker) in grid.channels(plan.rank).iter().zip(workers.iter().cycle()) {
            links.push((worker, tasks.len()));
            tasks.push((worker, Task::Link(tasks.len(), Link::new(&grid, plan.rank, channel))));
        }
        let balancer = Balancer::new(layout, plan, tasks.len(), options.tuning, start);
        let mut routes = Routes::new(plan, &grid);
        routes.set_blocks(balancer.parts.iter().map(|part| part.lps.end).zip(tasks.len()..));
        let mut homes = BTreeMap::new();
        for (worker, blocks) in plan.blocks.iter().enumerate() {
            let quota = Quota::new(options, blocks.len());
            for ids in blocks {
                homes.insert(ids.start, (worker, tasks.len()));
                let mut block = Block::new(tasks.len(), ids.clone(), start, quota);
                block.owner = worker;
                tasks.push((worker, Task::Block(block)));
            }
        }
        let lps = plan.lps();
        let span = lps.first().zip(lps.last()).map_or(0..0, |(first, last)| first.start..last.end);
        let lp_count: usize = lps.iter().map(|ids| ids.len()).sum();
        if tasks.is_empty() {
            tasks.push((0, Task::Block(Block::new(0, 0..0, start, Quota::new(options, 1)))));
        }
        let coordinator =
            Coordinator::new(layout, plan, &grid, options, start, balancer, (routes, tasks.len()));
        Self {
            scheduler: Scheduler::new(coordinator, plan.workers(), tasks),
            setup: Setup {
                all_lps: plan.owners.all_lps(),
                all_workers: plan.all_workers,
                lookaheads: Lookaheads::new(layout, span.clone()),
                tuning: options.tuning,
                is_cautious: options.is_cautious,
                outgrows_cache: lp_count * (size_of::<M::Lp>() + 64) / plan.workers() > options.tuning.cache,
            },
            options: options.clone(),
            workers: plan.workers(),
            links,
            first_lp: span.start,
            homes,
        }
    }

    /// The arena and the zone in which one of the host's LPs was built.
    pub(super) fn home_of(&self, lp: LpId) -> (usize, usize) {
        *self.homes.range(..=lp.0).next_back().expect("a block has had it").1
    }
}

impl<M: Model> Task<M> {
    /// The block that it is known to be.
    pub fn block(&mut self) -> &mut Block<M> {
        let Self::Block(block) = self else { unreachable!("the task is no block") };
        block
    }
}
