//! Makes a host's blocks follow its load: where they are cut, and whose queue each is in.
//!
//! Every so often the worker that closes a round *reviews* what each block has lately cost. The [planner] says which
//! hot blocks to split and which cold ones to merge, and all are dealt to the workers' [queues], the costliest first.
//! Only a [crew] of them is on duty, if the work is too uneven for all.
//! Times are in nanoseconds.

mod crew;
mod planner;
mod queues;

pub(super) use planner::{EVENT_TIME, Part, starting_at};
use planner::{Planner, Rounds};
use warpsim_model::{Segment, Time};

use crate::partition::HostPlan;
use crate::round::options::Tuning;

/// Even in a balanced round, workers are assumed to wait for `1 / LEAST_WAIT` of it, so that reviews never stop.
const LEAST_WAIT: u64 = 16;
/// Rounds are even if the busiest worker exceeds its share by less than `1 / EVEN`.
const EVEN: u64 = 7;
/// Rounds skip if they cover more than so many lookaheads each.
const SKIPPING: f64 = 2.0;
/// Planning takes most of a review's time. While it leads to no cut, only one review in up to so many does it.
const MOST_BACKOFF: u64 = 16;
/// That ends when the busiest worker has so many times as much in a round as it had before the last review.
const SURGE: f64 = 1.75;
/// Creating a block takes as long as moving this much weight into it.
const EMPTY_BLOCK: u64 = 1024;
/// How much of a block's peak cost is remembered from one review to the next.
const PEAK_DECAY: f64 = 0.9;
/// A plan is tried in so many rounds at most.
const MOST_TRIES: u32 = 8;
/// About what an idle block's turn takes.
const IDLE_TURN: f64 = 100.0;

pub(super) struct Balancer {
    /// The host's blocks, ascending.
    pub parts: Vec<Part>,
    /// The least delay between two of them.
    pub lookahead: Time,
    /// A plan that waits for a round outside any long window, or for its blocks to settle.
    pub postponed: Option<Vec<Part>>,
    /// How often the last review's plan has found its blocks unsettled.
    tries: u32,
    /// While the blocks are merged as for one worker: those from before.
    unmerged: Option<Vec<Part>>,
    wants_merged: bool,
    has_peers: bool,
    planner: Planner,
    workers: usize,
    tuning: Tuning,
    /// Since the last review: the rounds, about how long workers waited in them, and where they began.
    rounds: u64,
    waited: u64,
    since: Time,
    /// The events of the busiest worker in each of those rounds, and of an average one, added up.
    most: u64,
    share: u64,
    /// What the busiest worker had in a round before the last review.
    usual_most: u64,
    /// The time that better plans would have saved since blocks were last cut.
    regret: f64,
    /// The reviews that are to pass between two plans, and those since the last.
    backoff: u64,
    unplanned: u64,
}

impl Balancer {
    /// The blocks of `plan` are to be the tasks from `first_task` on.
    pub fn new(layout: &[Segment], plan: &HostPlan, first_task: usize, tuning: Tuning, start: Time) -> Self {
        let planner = Planner::new(layout, plan, &tuning);
        let mut parts = Vec::new();
        for (worker, blocks) in plan.blocks.iter().enumerate() {
            for lps in blocks {
                parts.push(planner.part(lps.clone(), first_task + parts.len(), worker));
            }
        }
        let (lookahead, workers) = (plan.block_lookahead, plan.workers());
        Self {
            parts,
            lookahead,
            postponed: None,
            tries: 0,
            unmerged: None,
            wants_merged: false,
            has_peers: plan.has_peers(),
            planner,
            workers,
            tuning,
            rounds: 0,
            waited: 0,
            since: start,
            most: 0,
            share: 0,
            usual_most: 0,
            regret: 0.0,
            backoff: 1,
            unplanned: 0,
        }
    }

    /// Tells it whether the model's LPs are [advanced](warpsim_model::Advance).
    #[inline]
    pub fn set_advancing(&mut self, is_advancing: bool) {
        self.planner.is_advancing = is_advancing;
    }

    /// Whether the blocks are as they would be for one worker.
    #[inline]
    pub fn is_merged(&self) -> bool {
        self.unmerged.is_some()
    }

    /// Has that come about soon, or end.
    #[inline]
    pub fn want_merged(&mut self, is_wanted: bool) {
        if std::mem::replace(&mut self.wants_merged, is_wanted) != is_wanted {
            self.postponed = None;
        }
    }

    /// About how long it takes to merge the blocks and to cut them again.
    pub fn merging_time(&self) -> u64 {
        self.time_to_make(&self.parts)
    }

    fn time_to_make<'a>(&self, parts: impl IntoIterator<Item = &'a Part>) -> u64 {
        let moved: u64 = parts.into_iter().map(|part| EMPTY_BLOCK + self.planner.weight(part)).sum();
        moved * self.tuning.move_time
    }

    /// Takes note of how many events `all` workers had in a round, and the one with the `most`. Says whether a review is due.
    pub fn note_round(&mut self, all: u64, most: u64) -> bool {
        if self.is_merged() && self.wants_merged {
            return false;
        }
        let share = all / self.workers as u64;
        (self.rounds, self.most, self.share) = (self.rounds + 1, self.most + most, self.share + share);
        self.waited +=
            (most - share) * EVENT_TIME + (share * EVENT_TIME + self.tuning.round_time) / LEAST_WAIT;
        let is_due = self.waited >= self.tuning.review_time * self.parts.len() as u64;
        is_due && (self.workers > 1 || self.planner.is_advancing) && !self.parts.is_empty()
    }

    /// Begins a review at the time `now`. `work_of` gives the events of a block's task since the last,
    /// and the time that one of them takes, or zero if that is unknown.
    ///
    /// Returns a plan for the blocks if it is time to cut them afresh: that is, once such plans would have saved
    /// as much time as the cutting takes. So a hot spot that moves too fast to be followed is not followed.
    pub fn review(&mut self, now: Time, mut work_of: impl FnMut(usize) -> (u64, f64)) -> Option<Vec<Part>> {
        // A host that waits for others goes through rounds in which it gets no further.
        let advance = now.saturating_sub(std::mem::replace(&mut self.since, now));
        let needed = advance.0.checked_div(self.lookahead.0).unwrap_or(u64::MAX);
        let most = self.most / self.rounds.max(1) + self.tuning.round_time / EVENT_TIME;
        if most as f64 > SURGE * std::mem::replace(&mut self.usual_most, most) as f64 {
            self.backoff = 1;
        }
        self.planner.clock += self.rounds;
        let rounds = std::mem::take(&mut self.rounds).min(needed).max(1) as f64;
        let kind = Rounds {
            are_even: self.most - self.share < self.share / EVEN,
            skip: needed as f64 > SKIPPING * rounds && self.lookahead > Time::ZERO,
        };
        (self.waited, self.most, self.share, self.tries) = (0, 0, 0, 0);
        let works = Vec::from_iter(self.parts.iter().map(|part| part.task.map_or((0, 0.0), &mut work_of)));
        // Measured times only scale a block's events relative to those of other blocks. A block that was never timed
        // gets the mean.
        let timed = works.iter().filter(|&&(events, time)| events > 0 && time > 0.0);
        let usual = timed.clone().map(|&(events, time)| events as f64 * time).sum::<f64>()
            / timed.map(|&(events, _)| events as f64).sum::<f64>();
        for (part, (events, time)) in self.parts.iter_mut().zip(works) {
            let relative_cost = if events > 0 && time > 0.0 { time / usual } else { 1.0 };
            part.cost = part.cost.midpoint((events * EVENT_TIME) as f64 * relative_cost / rounds);
            part.peak = part.cost.max(part.peak * PEAK_DECAY);
        }
        match (&self.unmerged, self.wants_merged) {
            (None, false) => {}
            (None, true) => return Some(self.planner.merge_all(&self.parts)),
            (Some(before), false) => return Some(planner::restore(before, &self.parts)),
            (Some(_), true) => return None,
        }
        // A lone worker cuts only to fit a quantum's events in the cache. A round that skips has those of many, and new cuts
        // would end its long windows.
        if self.workers == 1 && kind.skip {
            return None;
        }
        self.unplanned += 1;
        if self.unplanned < self.backoff {
            return None;
        }
        let reviews = std::mem::take(&mut self.unplanned).min(self.backoff) as f64;
        self.backoff = MOST_BACKOFF.min(2 * self.backoff);
        let Some((plan, gain)) = self.planner.improve(&self.parts, self.lookahead, kind) else {
            self.regret /= 2.0;
            return None;
        };
        self.regret += gain * rounds * reviews;
        let cutting = self.time_to_make(plan.iter().filter(|part| part.task.is_none()));
        if self.regret < cutting as f64 {
            return None;
        }
        self.backoff = 1;
        Some(plan)
    }

    /// Takes back a plan whose blocks have yet to settle. A new one might replace others, which would have to settle in their turn.
    pub fn try_again(&mut self, plan: Vec<Part>) {
        self.tries += 1;
        self.postponed = (self.tries < MOST_TRIES).then_some(plan);
    }

    /// Takes a plan that has been carried out, so that each of its blocks has a task.
    pub fn adopt(&mut self, mut plan: Vec<Part>) {
        let lookahead = self.planner.lookahead_of(&plan);
        if self.unmerged.is_none() && !self.wants_merged {
            self.planner.note_cuts(&self.parts, &plan);
        }
        let rounds = planner::rounds_in(self.lookahead, lookahead);
        plan.iter_mut().for_each(|part| (part.cost, part.peak) = (part.cost / rounds, part.peak / rounds));
        self.unmerged = Some(std::mem::replace(&mut self.parts, plan)).filter(|_| self.wants_merged);
        (self.lookahead, self.regret) = (lookahead, 0.0);
    }

    /// Ends a review. Returns for each block, in order, the worker that is to queue it and its task.
    pub fn deal(&mut self) -> Vec<(usize, usize)> {
        let mut blocks = Vec::from_iter(self.parts.iter().map(|part| (part.cost, part.worker)));
        let (order, _) = queues::deal(&mut blocks, self.workers);
        self.parts.iter_mut().zip(blocks).for_each(|(part, (_, worker))| part.worker = worker);
        let parts = order.iter().map(|&place| &self.parts[place]);
        let mut queued = Vec::from_iter(parts.clone().map(|part| (part.peak + IDLE_TURN, part.worker)));
        // In a cluster, workers sleep between rounds anyway.
        if !self.has_peers {
            crew::gather(&mut queued, self.workers);
        }
        parts.zip(queued).filter_map(|(part, (_, worker))| Some((worker, part.task?))).collect()
    }
}

#[cfg(test)]
mod tests;
