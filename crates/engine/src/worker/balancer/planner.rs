//! Where to cut a host's blocks, given what each costs.
//!
//! A round covers the lookahead of the shortest seam at which any block is cut. So to split a dragonfly's group, or
//! a Clos's pod, is to make all rounds shorter. The planner therefore makes one plan for each of a few lookaheads,
//! estimates how long a round would take under each, and chooses the one that gets through virtual time fastest.

use std::ops::Range;

use warpsim_model::{Segment, Time};

use super::queues::deal;
use crate::partition::HostPlan;
use crate::round::options::Tuning;

/// This many blocks for each worker let stealing even out a round.
const BLOCKS_A_WORKER: f64 = 6.0;
/// The time of an empty turn, as a share of that of an empty round.
const TURN: f64 = 0.4;
/// A worker's share is split only into parts whose work takes at least as long as this many empty rounds.
const LEAST_PART: f64 = 4.0;
/// How much more a block's events cost for each factor of two between its weight and the ideal weight. A large block
/// outgrows the cache, and a small one sends more of its events by mail.
const MISFIT: f64 = 0.05;
/// About what an event takes.
pub(in crate::worker) const EVENT_TIME: u64 = 100;
/// An event that is advanced adds so much to its block's weight, since all of a quantum's lie in the cache at once, with their queues.
const ADVANCED_WEIGHT: f64 = 3.0;
/// A cut that is made again is kept for so many times as long as it has been known.
const PATIENCE: u64 = 8;
/// How much more all events cost in rounds that are shorter than they could be, since a block then has less to do each
/// time that it is brought into the cache.
const SHORT_ROUNDS: f64 = 1.1;
/// The same in a cluster, where the network has a use for the cores that long rounds leave idle.
const SHORT_ROUNDS_IN_A_CLUSTER: f64 = 2.0;
/// A block is split into no more parts than this at once, since nothing tells where in it the load lies, unless its
/// events alone would crowd more.
const MOST_PARTS: f64 = 8.0;
/// A plan that promises to save less than this share of the time may owe that to chance.
const LEAST_GAIN: f64 = 0.02;

/// A block, as it is or as it is planned.
#[derive(Clone, Debug)]
pub(in crate::worker) struct Part {
    pub lps: Range<u32>,
    /// The places of the seams at its two ends.
    ends: [usize; 2],
    /// Its task, unless it is only planned.
    pub task: Option<usize>,
    pub worker: usize,
    /// The time that it has lately taken in a round, and the most that this has lately been.
    pub cost: f64,
    pub peak: f64,
}

/// What the rounds have lately been like.
#[derive(Clone, Copy)]
pub(super) struct Rounds {
    /// Then there is no waiting that smaller blocks could save.
    pub are_even: bool,
    /// Whether they skip gaps or are long windows. The lookahead then has little to do with how many there are, and few
    /// blocks have a turn in each, so larger blocks would save nothing before the next burst had to split them again.
    pub skip: bool,
}

/// A place where blocks may be cut.
struct Seam {
    /// The LP after it, and the weight of all those before it.
    lp: u32,
    weight: u64,
    lookahead: Time,
    /// The round in which a block was first split here, and the one before which its sides are not merged for being cold.
    first_cut: Option<u64>,
    kept_until: u64,
}

pub(super) struct Planner {
    /// Ascending, with both ends of the model.
    seams: Vec<Seam>,
    /// The different lookaheads that they have, ascending.
    lookaheads: Vec<Time>,
    workers: usize,
    /// Blocks are merged only up to this weight, unless that makes rounds longer.
    heaviest: u64,
    block_weight: f64,
    round_time: f64,
    short_rounds: f64,
    pub is_advancing: bool,
    /// How many rounds there have been.
    pub clock: u64,
}

/// How many rounds of the `new` lookahead cover one of the `old`.
pub(super) fn rounds_in(old: Time, new: Time) -> f64 {
    old.0.max(1) as f64 / new.0.max(1) as f64
}

/// A plan that goes back to the blocks from `before`. Those that are among the `present` ones stay as they are.
pub(super) fn restore(before: &[Part], present: &[Part]) -> Vec<Part> {
    let task_of =
        |part: &Part| starting_at(present, part.lps.start).filter(|same| same.lps == part.lps)?.task;
    before.iter().map(|part| Part { task: task_of(part), ..part.clone() }).collect()
}

pub(in crate::worker) fn starting_at(parts: &[Part], lp: u32) -> Option<&Part> {
    parts.binary_search_by_key(&lp, |part| part.lps.start).ok().map(|place| &parts[place])
}

impl Planner {
    pub fn new(layout: &[Segment], plan: &HostPlan, tuning: &Tuning) -> Self {
        let (mut seams, mut lp, mut weight) = (
            vec![Seam { lp: 0, weight: 0, lookahead: plan.host_lookahead, first_cut: None, kept_until: 0 }],
            0,
            0,
        );
        for segment in layout {
            (lp, weight) = (lp + segment.lps, weight + u64::from(segment.weight.max(1)));
            let same_place = seams.pop_if(|last| last.lp == lp).map_or(Time::ZERO, |last| last.lookahead);
            seams.push(Seam {
                lp,
                weight,
                lookahead: segment.lookahead.max(same_place).min(plan.host_lookahead),
                first_cut: None,
                kept_until: 0,
            });
        }
        let mut lookaheads = Vec::from_iter(seams.iter().map(|seam| seam.lookahead));
        lookaheads.sort_unstable();
        lookaheads.dedup();
        let (workers, round_time) = (plan.workers(), tuning.round_time as f64);
        let mut planner = Self {
            seams,
            lookaheads,
            workers,
            heaviest: 0,
            block_weight: plan.block_weight.max(1) as f64,
            round_time,
            is_advancing: false,
            clock: 0,
            short_rounds: if plan.has_peers() { SHORT_ROUNDS_IN_A_CLUSTER } else { SHORT_ROUNDS },
        };
        let weight: u64 = plan.lps().into_iter().map(|lps| planner.weight(&planner.part(lps, 0, 0))).sum();
        planner.heaviest = plan.block_weight.min(weight / workers as u64) * 5 / 4;
        planner
    }

    /// A block that has yet to be measured.
    pub fn part(&self, lps: Range<u32>, task: usize, worker: usize) -> Part {
        let ends = [lps.start, lps.end].map(|lp| self.seams.partition_point(|seam| seam.lp < lp));
        Part { lps, ends, task: Some(task), worker, cost: 0.0, peak: 0.0 }
    }

    /// Takes note of the cuts that a `plan` adds to the `old` ones. A load that has come back once, as in a pipeline, will come again, and
    /// should find its blocks ready.
    pub fn note_cuts(&mut self, old: &[Part], plan: &[Part]) {
        for part in plan.iter().filter(|part| starting_at(old, part.lps.start).is_none()) {
            let seam = &mut self.seams[part.ends[0]];
            seam.kept_until =
                self.clock + PATIENCE * (self.clock - *seam.first_cut.get_or_insert(self.clock));
        }
    }

    /// The weight of the events of a block that has this `cost` in a round.
    fn weight_of_events(&self, cost: f64) -> f64 {
        if self.is_advancing { ADVANCED_WEIGHT * cost / EVENT_TIME as f64 } else { 0.0 }
    }

    /// A block's weight with that, as a multiple of the ideal.
    fn size(&self, part: &Part) -> f64 {
        (self.weight(part) as f64 + self.weight_of_events(part.cost)) / self.block_weight
    }

    /// A better plan than `parts`, whose rounds cover `present`, and the time that it would save in one of those.
    pub fn improve(&self, parts: &[Part], present: Time, rounds: Rounds) -> Option<(Vec<Part>, f64)> {
        let share = parts.iter().map(|part| part.cost).sum::<f64>() / self.workers as f64;
        let to_beat = self.estimate(parts, present, rounds) * (1.0 - LEAST_GAIN);
        let place = self.lookaheads.partition_point(|&lookahead| lookahead < present);
        let nearby = self.lookaheads[place.saturating_sub(1)..].iter().take(if place == 0 { 2 } else { 3 });
        let keeps_cold = rounds.skip && parts.len() as f64 <= BLOCKS_A_WORKER * self.workers as f64;
        let plans = nearby.filter(|&&lookahead| !rounds.skip || lookahead <= present).map(|&lookahead| {
            let round = self.round_time * rounds_in(present, lookahead);
            let least = share.min(LEAST_PART * round).max(TURN * round);
            // A lone worker has nobody to wait for.
            let grain = if self.workers > 1 { least.max(share / BLOCKS_A_WORKER) } else { f64::MAX };
            let mut plan = Vec::with_capacity(parts.len());
            for part in self.merge(parts, if keeps_cold { 0.0 } else { grain }, self.heaviest, lookahead) {
                let for_cache = self.size(&part).min(part.cost / least);
                let crowding = (self.weight_of_events(part.cost) / self.block_weight).min(for_cache);
                // A cost that was scaled up from rounds of no length can be vast.
                let most = MOST_PARTS.max(crowding.min((part.ends[1] - part.ends[0]) as f64));
                let count = for_cache.max(part.cost / grain).min(most).round() as u64;
                let count = if rounds.are_even && part.task.is_some() && crowding <= 1.0 { 1 } else { count };
                self.split(part, count, lookahead, &mut plan);
            }
            plan
        });
        let changed = plans.filter(|plan| plan.iter().any(|part| part.task.is_none()));
        let gains = changed.map(|plan| (to_beat - self.estimate(&plan, present, rounds), plan));
        gains
            .filter(|&(gain, _)| gain > 0.0)
            .max_by(|a, b| a.0.total_cmp(&b.0))
            .map(|(gain, plan)| (plan, gain))
    }

    /// The plan for one worker.
    pub fn merge_all(&self, parts: &[Part]) -> Vec<Part> {
        let longest = self.lookaheads[self.lookaheads.len() - 1];
        self.merge(parts, f64::INFINITY, self.block_weight as u64 * 5 / 4, longest)
    }

    /// Joins the neighbours that are closer than `lookahead`, and those that together cost no more than about `grain` and
    /// weigh no more than `heaviest`.
    fn merge(&self, parts: &[Part], grain: f64, heaviest: u64, lookahead: Time) -> Vec<Part> {
        let mut merged = parts.to_vec();
        merged.dedup_by(|next, last| {
            let is_cold = last.peak + next.peak < 1.2 * grain
                && self.weight(last) + self.weight(next) <= heaviest
                && self.weight_of_events(last.peak + next.peak) <= self.block_weight
                && (self.seams[next.ends[0]].kept_until <= self.clock || grain == f64::INFINITY);
            let joins =
                last.ends[1] == next.ends[0] && (is_cold || self.seams[next.ends[0]].lookahead < lookahead);
            if joins {
                (last.lps.end, last.ends[1], last.task) = (next.lps.end, next.ends[1], None);
                (last.cost, last.peak) = (last.cost + next.cost, last.peak + next.peak);
            }
            joins
        });
        merged
    }

    /// Adds a block to a plan, in about `count` parts of equal weight.
    fn split(&self, part: Part, count: u64, lookahead: Time, plan: &mut Vec<Part>) {
        let ([first, last], weight) = (part.ends, self.weight(&part));
        let nearest = |nth: u64| {
            let ideal = self.seams[first].weight + weight * nth / count;
            let after =
                (first + self.seams[first..last].partition_point(|seam| seam.weight < ideal)).max(first + 1);
            let is_eligible = |&seam: &usize| self.seams[seam].lookahead >= lookahead;
            let around = [(first + 1..after).rfind(is_eligible), (after..last).find(is_eligible)];
            around.into_iter().flatten().min_by_key(|&seam| self.seams[seam].weight.abs_diff(ideal))
        };
        let mut cuts = Vec::from_iter((1..count).map_while(nearest));
        if cuts.is_empty() {
            return plan.push(part);
        }
        cuts.dedup();
        for ends in [&[first], &cuts[..], &[last]].concat().windows(2) {
            let lps = self.seams[ends[0]].lp..self.seams[ends[1]].lp;
            let piece = Part { lps, ends: [ends[0], ends[1]], task: None, ..part };
            let share = self.weight(&piece) as f64 / weight as f64;
            plan.push(Part { cost: part.cost * share, peak: part.peak * share, ..piece });
        }
    }

    /// How long a plan would take to cover the `present` lookahead.
    fn estimate(&self, plan: &[Part], present: Time, rounds: Rounds) -> f64 {
        let misfit = |part: &Part| 1.0 + MISFIT * self.size(part).log2().abs();
        let mut blocks = Vec::from_iter(plan.iter().map(|part| (part.cost * misfit(part), part.worker)));
        let share = blocks.iter().map(|&(cost, _)| cost).sum::<f64>() / self.workers as f64;
        let (order, makespan) = deal(&mut blocks, self.workers);
        // Costs vary from round to round, so workers finish half a block apart however well they are dealt.
        let tail =
            order.first().filter(|_| self.workers > 1).map_or(0.0, |&costliest| blocks[costliest].0 / 2.0);
        let overhead = self.round_time * (1.0 + TURN * plan.len() as f64 / self.workers as f64);
        let lookahead = if rounds.skip { present } else { self.lookahead_of(plan) };
        let handicap = if self.lookaheads.last() == Some(&lookahead) { 1.0 } else { self.short_rounds };
        makespan.max(share + tail) * handicap + overhead * rounds_in(present, lookahead)
    }

    /// The least delay between two blocks.
    pub fn lookahead_of(&self, plan: &[Part]) -> Time {
        plan.iter().map(|part| self.seams[part.ends[0]].lookahead).min().unwrap_or(Time::ZERO)
    }

    pub fn weight(&self, part: &Part) -> u64 {
        self.seams[part.ends[1]].weight - self.seams[part.ends[0]].weight
    }
}
