//! How far each operation got. Ranks remember only where they are stuck, and the rest follows: from the
//! roots, everything happened that does not lie behind one of those places.

use std::collections::BTreeSet;

use super::operation::{Action, Dependency, Milestone, OpId};
use super::remains::Remains;
use super::schedule::Schedule;

pub struct Outcome<'a> {
    pub schedule: &'a Schedule,
    pub remains: &'a Remains,
    /// By operation.
    pub inputs: Vec<u32>,
    started: Vec<bool>,
}

impl<'a> Outcome<'a> {
    pub fn new(schedule: &'a Schedule, remains: &'a Remains) -> Self {
        let count = schedule.operations().len();
        let mut this = Self { schedule, remains, inputs: vec![0; count], started: vec![false; count] };
        let (mut ready, mut given) = (Vec::from_iter(schedule.roots()), Vec::new());
        while let Some(op) = ready.pop() {
            this.started[op.index()] = true;
            let milestones = [Milestone::Started, Milestone::Finished, Milestone::Arrived].into_iter();
            let reached = milestones.filter(|&milestone| this.reached(op, milestone));
            given.extend(reached.flat_map(|milestone| schedule.waiters(op, milestone)));
            while let Some(op) = given.pop() {
                this.inputs[op.index()] += 1;
                if let Some(released) = schedule.released_by(op, this.inputs[op.index()]) {
                    if released == op { &mut ready } else { &mut given }.push(released);
                }
            }
        }
        this
    }

    pub fn reached(&self, op: OpId, milestone: Milestone) -> bool {
        let Remains { waiting, lost, .. } = self.remains;
        self.started[op.index()]
            && match (milestone, self.schedule.action(op)) {
                (Milestone::Started, _) | (Milestone::Finished, Action::Send { eager: true, .. }) => true,
                (Milestone::Arrived, _) => !lost.contains(&op),
                (Milestone::Finished, Action::Send { .. }) => !self.remains.holds(op),
                (Milestone::Finished, _) => !waiting.contains(&op) && !lost.contains(&op),
            }
    }

    /// Those that never finished. A trigger is only a means, and does not count.
    pub fn unfinished(&self) -> impl Iterator<Item = OpId> {
        let real = self.schedule.operations().filter(|&op| !self.schedule.action(op).is_trigger());
        real.filter(|&op| !self.reached(op, Milestone::Finished))
    }

    /// The dependencies that keep operations from starting.
    pub fn unmet(&self) -> impl Iterator<Item = Dependency> {
        let dependencies = self.schedule.dependencies();
        dependencies
            .filter(|each| !self.started[each.waiter.index()] && !self.reached(each.on, each.milestone))
    }

    /// All that are stuck, with the causes ahead of what merely follows from them.
    pub fn stuck(&self) -> Vec<(StallReason, OpId)> {
        let mut blocker = vec![None; self.started.len()];
        let mut stuck = BTreeSet::from_iter(self.unfinished());
        for dependency in self.unmet() {
            let first = blocker[dependency.waiter.index()].get_or_insert(dependency.on);
            *first = std::cmp::min_by_key(*first, dependency.on, |&op| self.schedule.line(op));
            stuck.insert(dependency.on);
        }
        let mut reasons: Vec<_> = blocker
            .iter()
            .map(|blocker| if blocker.is_some() { StallReason::Behind } else { StallReason::Cause })
            .collect();
        let mut first_met_from = vec![None; blocker.len()];
        for &from in &stuck {
            let mut next = Some(from);
            while let Some(op) = next.filter(|op| first_met_from[op.index()].is_none()) {
                first_met_from[op.index()] = Some(from);
                next = blocker[op.index()];
            }
            while let Some(op) = next.filter(|op| {
                first_met_from[op.index()] == Some(from) && reasons[op.index()] == StallReason::Behind
            }) {
                reasons[op.index()] = StallReason::Cycle;
                next = blocker[op.index()];
            }
        }
        let mut stuck: Vec<_> = stuck.into_iter().map(|op| (reasons[op.index()], op)).collect();
        stuck.sort_unstable_by_key(|&(reason, op)| (reason, self.schedule.line(op), op));
        stuck
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum StallReason {
    /// It waits, by way of others, for itself.
    Cycle,
    /// It waits for the network, for another rank, or for signals that nothing gives.
    Cause,
    /// It waits for another of those that are stuck.
    Behind,
}
