//! Carries out what the [balancer](super::balancer) plans, between two rounds.

use warpsim_model::Model;
use warpsim_model::kernel::Key;

use super::balancer::{Part, starting_at};
use super::coordinator::Coordinator;
use super::pool::{Pool, Task};
use crate::Malformed;
use crate::block::{Block, Quota, Turn, Workspace};
use crate::round::options::{Optimism, Options};
use crate::round::plan::RoundOutput;
use crate::round::scheduler::Closing;

/// A round that has ended, in the hands of the worker that closes it.
pub(super) struct Review<'a, M: Model> {
    pub model: &'a M,
    pub pool: &'a Pool<M>,
    pub worker: &'a mut Workspace<M>,
    pub round: Closing<'a, Coordinator, Task<M>, RoundOutput<M>>,
}

impl<M: Model> Review<'_, M> {
    /// Measures the blocks, cuts them afresh if that is worth it, and deals them out. `gvt` is the host's own.
    pub fn run(mut self, gvt: Key) -> Result<(), Malformed> {
        let Closing { control, tasks, .. } = &mut self.round;
        let is_in_window = control.plan.mode.long_window().is_some();
        let postponed = control.balancer.postponed.take().filter(|_| !is_in_window);
        let mut planned = postponed.or_else(|| {
            control.balancer.review(gvt.time(), |task| {
                let block = tasks.get(task).block();
                block.is_settling = false;
                (std::mem::take(&mut block.work), block.event_time)
            })
        });
        control.balancer.postponed = planned.take_if(|_| is_in_window);
        // New cuts may shorten the lookahead, so no block may be left behind the horizon that the old one gave.
        if let Some(planned) = planned.filter(|planned| self.has_room_for(planned)) {
            if self.settle(&planned) && gvt >= self.round.control.plan.horizon {
                self.recut(planned)?;
            } else if self.pool.links.is_empty() {
                self.round.control.balancer.try_again(planned);
            }
        }
        self.deal();
        Ok(())
    }

    /// Whether the blocks that a plan replaces are small beside the memory limit, since they are held twice for a while.
    fn has_room_for(&mut self, planned: &[Part]) -> bool {
        let Closing { control, tasks, .. } = &mut self.round;
        let Options { optimism, memory, .. } = self.pool.options;
        optimism == Optimism::None
            || replaced(&control.balancer.parts, planned)
                .all(|task| tasks.get(task).block().bytes() as u64 <= memory.0 / 2)
    }

    /// Has the blocks that a plan replaces undo their speculation, and do none until the next review. Says whether none has any left.
    fn settle(&mut self, planned: &[Part]) -> bool {
        let Closing { control, tasks, .. } = &mut self.round;
        let mut is_settled = true;
        for task in replaced(&control.balancer.parts, planned) {
            let block = tasks.get(task).block();
            // In a cluster, GVT may stand still for long, and speculation is all that a host can do meanwhile.
            block.is_settling = self.pool.links.is_empty();
            is_settled &= block.is_settled();
        }
        is_settled
    }

    /// Makes the `planned` blocks that have no task, from those that have their LPs now.
    fn recut(&mut self, mut planned: Vec<Part>) -> Result<(), Malformed> {
        let (old, tasks) = (self.round.control.balancer.parts.clone(), &mut self.round.tasks);
        // The tasks that are given up now can't be used yet, since their mail will still be there in the next round.
        let mut vacant =
            Vec::from_iter((0..tasks.len()).filter(|&task| matches!(tasks.get(task), Task::Vacant)));
        // Each run of planned blocks begins and ends where old ones did.
        let runs = planned.chunk_by_mut(|_, next| starting_at(&old, next.lps.start).is_none());
        for run in runs.filter(|run| run[0].task.is_none()) {
            let lps = run[0].lps.start..run[run.len() - 1].lps.end;
            let sources =
                old.iter().filter(|part| lps.contains(&part.lps.start)).filter_map(|part| part.task);
            let sources = sources.map(|task| self.take_block(task)).collect::<Result<_, _>>()?;
            let parts = Vec::from_iter(run.iter_mut().map(|part| {
                let task = vacant.pop().unwrap_or_else(|| self.round.tasks.push(Task::Vacant));
                (*part.task.insert(task), part.lps.clone())
            }));
            for (block, (task, _)) in Block::recut(sources, &parts).into_iter().zip(&parts) {
                *self.round.tasks.get(*task) = Task::Block(block);
            }
            self.worker.activity.recuts += 1;
        }
        let Closing { control: Coordinator { balancer, plan, .. }, tasks, .. } = &mut self.round;
        plan.routes.set_blocks(planned.iter().filter_map(|part| Some((part.lps.end, part.task?))));
        plan.tasks = tasks.len();
        self.worker.activity.unmerged += u64::from(balancer.is_merged());
        balancer.adopt(planned);
        Ok(())
    }

    /// Takes a block out of its task, with the mail that it would have read in the next round.
    fn take_block(&mut self, task: usize) -> Result<Block<M>, Malformed> {
        let Closing { control: Coordinator { plan, .. }, tasks, outputs } = &mut self.round;
        // With nothing to undo, the block sends nothing.
        let (block, output) = (tasks.get(task).block(), &mut RoundOutput::default());
        let mut turn = Turn {
            model: self.model,
            setup: &self.pool.setup,
            plan,
            block,
            worker: self.worker,
            output,
            enter_home: &|_| {},
        };
        turn.read_mail(plan.mail_for(task, outputs))?;
        turn.disband_groups();
        turn.drop_history();
        match std::mem::replace(tasks.get(task), Task::Vacant) {
            Task::Block(block) => Ok(block),
            _ => unreachable!("it was a block just now"),
        }
    }

    /// Refills the queues, and shares each worker's quota for speculation among the blocks that it now has.
    fn deal(self) {
        let Closing { control, mut tasks, .. } = self.round;
        let (dealt, mut counts) = (control.balancer.deal(), vec![0; self.pool.workers]);
        let owners = control.balancer.parts.iter().filter_map(|part| Some((part.worker, part.task?)));
        owners.clone().for_each(|(worker, _)| counts[worker] += 1);
        for (worker, task) in owners {
            let (block, share) =
                (tasks.get(task).block(), (worker, Quota::new(&self.pool.options, counts[worker])));
            // Most blocks are in other cores' caches, where they should stay.
            if (block.owner, block.quota) != share {
                (block.owner, block.quota) = share;
            }
        }
        // Links go first, so that the network works while the workers do.
        tasks.set_queues(self.pool.links.iter().copied().chain(dealt));
    }
}

/// The tasks of the `old` blocks that a plan does not keep.
fn replaced(old: &[Part], planned: &[Part]) -> impl Iterator<Item = usize> {
    let is_kept = |part: &Part| starting_at(planned, part.lps.start).is_some_and(|new| new.task == part.task);
    old.iter().filter(move |part| !is_kept(part)).filter_map(|part| part.task)
}
