//! Takes a rank through its stage's list of [turns](Turn).
//!
//! A turn's two passes each have a *lane*, and the lanes share the processor. Beside them, one stream gathers sharded weights
//! and another reduces each layer's gradients once they are whole. An iteration ends with the optimiser, when all have.

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};

use super::clock::Clock;
use super::computing::Work;
use super::layer::{Communication, Step};
use super::plan::Training;
use super::recipe::Sharding;
use super::schedule::{Order, Pass, Phase, Turn};
use super::stage::Stage;
use crate::traffic::host::Activity;
use crate::traffic::job::program::{Task, take_tags};
use crate::traffic::job::transformer::experts::Way;
use crate::traffic::job::transformer::grid::Kind::{self, Data, Pipeline};

/// The numbers of tasks. Each lane has one for each part of a step: its computing, and then its two communications.
const PARTS: u32 = 3;
const WEIGHTS: u32 = 2 * PARTS;
const GRADIENTS: u32 = WEIGHTS + 1;
const OPTIMISER: u32 = GRADIENTS + 1;

/// Each lane's and stream's collectives have so many tags, and so has each direction of the pipeline.
const TAGS: u32 = 1 << 29;
const FORWARD_TAGS: u32 = 4 * TAGS;
const BACKWARD_TAGS: u32 = 6 * TAGS;

/// How long a rank takes to compute.
#[derive(Clone, Copy, PartialEq)]
pub struct Pace {
    /// The tokens that its experts serve, over the mean.
    pub load: f64,
    pub slowdown: f64,
}

impl Pace {
    pub fn time(self, Work { own, routed }: Work) -> f64 {
        (own + routed * self.load) * self.slowdown
    }
}

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Progress {
    pub rank: u32,
    pub iteration: u32,
    pub clock: Clock,
    pub team: Option<Box<Team>>,
    /// For the two lanes, the weights and the gradients.
    next_tag: [u32; 4],
    current: Iteration,
}

/// What a leader keeps for its [team](super::team).
#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Team {
    /// Of its ranks, the straggler whose experts are busiest.
    pub straggler: Option<u32>,
    /// All that each rank has computed, as [`Work`].
    pub worked: [f64; 2],
}

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
struct Iteration {
    turn: u32,
    lanes: [Lane; 2],
    /// A bit for each task that is under way.
    open: u16,
    /// The task that has the processor. It keeps it until it has made up for what communication has cost it.
    computing: Option<u32>,
    /// How often a lane has asked for a layer's gathered weights, has finished with them, and has finished its gradients.
    claimed: u64,
    used: u64,
    derived: u64,
    /// How many collectives the two streams have finished.
    gathered: u64,
    reduced: u64,
    has_updated: bool,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, Portable)]
struct Lane {
    /// In its pass: see [`Training::place`].
    position: u64,
    /// How many parts of that step it has started.
    started: u32,
    /// Which of the gathered layers it needs for it, from 1.
    claim: Option<u64>,
    /// Those of its latest collective.
    kind: Option<Kind>,
    way: Option<Way>,
}

enum Place<'a> {
    Receive,
    Output(&'a Step),
    Layer { step: &'a Step, is_last: bool },
    Send,
}

impl Progress {
    pub fn of(rank: u32) -> Self {
        Self { rank, ..Self::default() }
    }

    /// The way that a task's tokens take, and its level in the [dispatch](super::dispatch), if it routes them unevenly.
    pub fn routing(&self, task: u32) -> Option<(Way, usize)> {
        Some((self.current.lanes.get((task / PARTS) as usize)?.way?, (task % PARTS - 1) as usize))
    }
}

impl Iteration {
    fn is_open(&self, task: u32) -> bool {
        self.open & 1 << task != 0
    }

    fn is_busy(&self, lane: u32) -> bool {
        (0..PARTS).any(|part| self.is_open(lane * PARTS + part))
    }

    /// The kind of a lane's collective that is under way.
    fn in_lanes(&self) -> Option<Kind> {
        let talks = |&lane: &u32| (1..PARTS).any(|part| self.is_open(lane * PARTS + part));
        (0..2).filter(talks).find_map(|lane| self.lanes[lane as usize].kind)
    }

    fn in_streams(&self) -> Option<Kind> {
        (self.is_open(WEIGHTS) || self.is_open(GRADIENTS)).then_some(Data)
    }
}

impl Training {
    pub(super) fn next_task(
        &self,
        progress: &mut Progress,
        pace: &dyn Fn(Work) -> Pace,
    ) -> Option<(u32, Task)> {
        let next = self.ready_task(progress, pace)?;
        progress.current.open |= 1 << next.0;
        Some(next)
    }

    pub(super) fn finish_task(&self, progress: &mut Progress, task: u32) {
        let Progress { clock, current, .. } = progress;
        match (current.computing, current.in_lanes()) {
            (Some(_), kind) => clock.compute(kind.or(current.in_streams()), self.overlap_cost),
            // A lane that is busy now waits for another stage.
            (None, None) if current.is_busy(0) || current.is_busy(1) => clock.wait(Pipeline),
            (None, kind) => clock.wait(kind.unwrap_or(Data)),
        }
        current.open &= !(1 << task);
        current.gathered += u64::from(task == WEIGHTS);
        current.reduced += u64::from(task == GRADIENTS);
    }

    /// What the timeline calls a computation or a collective.
    pub(super) fn name_task(&self, progress: &Progress, id: u32, task: &Task) -> Option<Activity> {
        let (lane, current) = ((id / PARTS) as usize, &progress.current);
        Some(match task {
            Task::ComputeAtOnce(_) => Activity::Slowed,
            Task::Compute(_) if id == OPTIMISER => Activity::Optimiser,
            Task::Compute(_) => match self.stage(progress).turns[current.turn as usize][lane]?.phase {
                Phase::Forward => Activity::Forward,
                Phase::Backward => Activity::Backward,
                Phase::InputGradient => Activity::InputGradient,
                Phase::WeightGradient => Activity::WeightGradient,
            },
            Task::Collective { .. } => match current.lanes.get(lane).and_then(|lane| lane.kind) {
                Some(Kind::Tensor) => Activity::Tensor,
                Some(Kind::Context) => Activity::Context,
                Some(Kind::Expert) => Activity::Expert,
                _ => Activity::Data,
            },
            _ => return None,
        })
    }

    fn stage(&self, progress: &Progress) -> &Stage {
        &self.stages[self.grid.place(Pipeline, progress.rank) as usize]
    }

    fn ready_task(&self, progress: &mut Progress, pace: &dyn Fn(Work) -> Pace) -> Option<(u32, Task)> {
        if let Some(task) = progress.current.computing.filter(|&task| !progress.current.is_open(task)) {
            match progress.clock.take_debt() {
                Some(time) => return Some((task, Task::ComputeAtOnce(time))),
                None => progress.current.computing = None,
            }
        }
        let stage = self.stage(progress);
        while progress.iteration < self.iterations {
            while let Some(&turn) = stage.turns.get(progress.current.turn as usize) {
                // The second lane may let the first go on.
                for lane in [0, 1, 0].into_iter().take(1 + turn.iter().flatten().count()) {
                    if let Some(task) = self.lane_task(lane, turn, progress, pace) {
                        return Some(task);
                    }
                }
                if !(0..2).all(|lane| self.has_ended(lane, turn, &progress.current)) {
                    return self.stream_task(progress, false);
                }
                (progress.current.turn, progress.current.lanes) =
                    (progress.current.turn + 1, Default::default());
            }
            let task = self.stream_task(progress, true);
            if task.is_some() || progress.current.open != 0 {
                return task;
            }
            if !std::mem::replace(&mut progress.current.has_updated, true) && stage.update > 0.0 {
                return Some(compute(OPTIMISER, Work { own: stage.update, routed: 0.0 }, pace, progress));
            }
            (progress.iteration, progress.current) = (progress.iteration + 1, Iteration::default());
        }
        None
    }

    /// A pass has a receive, the output layer, each of its layers' steps and a send. Most lack some of those.
    fn place(&self, pass: Pass, position: u64) -> Option<Place<'_>> {
        let steps = self.layer.steps(pass.phase);
        let (each, layers) = (steps.len() as u64, u64::from(self.pipeline.layers_of(pass.virtual_stage)));
        match position {
            0 => Some(Place::Receive),
            1 => Some(Place::Output(self.layer.output(pass.phase))),
            _ if position - 2 < layers * each => {
                let nth = (position - 2) % each;
                Some(Place::Layer { step: &steps[nth as usize], is_last: nth + 1 == each })
            }
            _ => (position - 2 == layers * each).then_some(Place::Send),
        }
    }

    fn has_ended(&self, lane: usize, turn: Turn, current: &Iteration) -> bool {
        turn[lane].is_none_or(|pass| self.place(pass, current.lanes[lane].position).is_none())
    }

    /// Whether a lane that has its input must wait for the other. DualPipe begins a turn only when both have theirs.
    fn is_held_back(&self, lane: u32, turn: Turn, current: &Iteration) -> bool {
        let other = 1 - lane as usize;
        let lacks_input = turn[other].is_some() && current.lanes[other].position == 0;
        let comes_second = lane == 1 && !self.pipeline.is_paired && !self.has_ended(0, turn, current);
        comes_second || lacks_input && self.pipeline.order == Order::Dualpipe
    }

    fn lane_task(
        &self,
        lane: u32,
        turn: Turn,
        progress: &mut Progress,
        pace: &dyn Fn(Work) -> Pace,
    ) -> Option<(u32, Task)> {
        let pass = turn[lane as usize]?;
        loop {
            let Lane { position, started, .. } = progress.current.lanes[lane as usize];
            let place = self.place(pass, position)?;
            if started == PARTS {
                if progress.current.is_busy(lane) {
                    return None;
                }
                self.advance(lane, pass, &place, &mut progress.current);
                continue;
            }
            let step = match place {
                Place::Layer { .. } if started == 0 && !self.may_begin(lane, pass, progress) => return None,
                Place::Output(_) if self.is_held_back(lane, turn, &progress.current) => return None,
                Place::Layer { step, .. } => Some(step),
                Place::Output(step) => {
                    Some(step).filter(|_| pass.virtual_stage + 1 == self.pipeline.virtual_stages())
                }
                Place::Receive | Place::Send => None,
            };
            let id = lane * PARTS + started;
            let task = match (step, started) {
                (Some(Step { work: Some(_), .. }), 0) if progress.current.computing.is_some() => return None,
                (Some(step), 0) => step.work.map(|work| compute(id, work, pace, progress)),
                (Some(step), part) => step.communications[part as usize - 1].map(|it| {
                    let own = &mut progress.current.lanes[lane as usize];
                    (own.kind, own.way) = (Some(it.kind), it.way);
                    (id, self.collective(&it, lane, progress))
                }),
                (None, 1) => self.transfer(pass, &place, progress).map(|task| (id, task)),
                (None, _) => None,
            };
            progress.current.lanes[lane as usize].started += 1;
            if task.is_some() {
                return task;
            }
        }
    }

    fn advance(&self, lane: u32, pass: Pass, place: &Place, current: &mut Iteration) {
        let Lane { position, mut claim, .. } = current.lanes[lane as usize];
        if let Place::Layer { is_last: true, .. } = place {
            current.used += u64::from(claim.take().is_some());
            let is_last_batch = (pass.micro_batch + 1).is_multiple_of(self.pipeline.per_direction());
            let has_gradients = matches!(pass.phase, Phase::Backward | Phase::WeightGradient);
            current.derived += u64::from(has_gradients && (is_last_batch || self.sharding == Sharding::Full));
        }
        current.lanes[lane as usize] = Lane { position: position + 1, claim, ..Lane::default() };
    }

    /// Whether a lane has the weights for a step of a layer. Without overlap, it also waits for the streams to fall silent.
    fn may_begin(&self, lane: u32, pass: Pass, progress: &mut Progress) -> bool {
        let current = &mut progress.current;
        let needs_weights = match self.sharding {
            Sharding::Full => pass.phase != Phase::WeightGradient,
            _ => {
                pass.phase == Phase::Forward && pass.micro_batch.is_multiple_of(self.pipeline.per_direction())
            }
        };
        let claim = &mut current.lanes[lane as usize].claim;
        if needs_weights && claim.is_none() {
            current.claimed += 1;
            *claim = Some(current.claimed);
        }
        let has_weights = current.gathered >= claim.unwrap_or(0) * self.layer.gathers.len() as u64;
        has_weights && (self.overlaps_data || self.owed(progress, false) == [false; 2])
    }

    /// Whether the stream of weights, and that of gradients, has a collective to start or to finish.
    fn owed(&self, progress: &Progress, has_had_all_turns: bool) -> [bool; 2] {
        let (current, stage) = (&progress.current, self.stage(progress));
        let (wanted, whole) = match (self.sharding, self.overlaps_data) {
            // There is room for only one layer more than those in use.
            (Sharding::Full, true) => {
                (stage.layer_passes.min(current.claimed.max(current.used + 1) + 1), current.derived)
            }
            (Sharding::Full, false) => (current.claimed, current.derived),
            (_, overlaps) => (stage.layers, if overlaps || has_had_all_turns { current.derived } else { 0 }),
        };
        [
            current.gathered < wanted * self.layer.gathers.len() as u64,
            current.reduced < whole * self.layer.reductions.len() as u64,
        ]
    }

    fn stream_task(&self, progress: &mut Progress, has_had_all_turns: bool) -> Option<(u32, Task)> {
        let ([weights, gradients], current) = (self.owed(progress, has_had_all_turns), &progress.current);
        let (id, all, done) = if weights && !current.is_open(WEIGHTS) {
            (WEIGHTS, &self.layer.gathers, current.gathered)
        } else if gradients && !current.is_open(GRADIENTS) {
            (GRADIENTS, &self.layer.reductions, current.reduced)
        } else {
            return None;
        };
        Some((id, self.collective(&all[(done % all.len() as u64) as usize], 2 + id - WEIGHTS, progress)))
    }

    fn collective(&self, communication: &Communication, tags: u32, progress: &mut Progress) -> Task {
        let Communication { collective, axis, .. } = *communication;
        let first = take_tags(&mut progress.next_tag[tags as usize], collective.steps(), TAGS);
        let (group, place) = self.grid.locate(axis, progress.rank);
        Task::Collective { collective, group, place, first_tag: tags * TAGS + first }
    }

    /// The receive that begins a pass or the send that ends it, unless the pipeline ends there.
    fn transfer(&self, pass: Pass, place: &Place, progress: &Progress) -> Option<Task> {
        let pipeline = &self.pipeline;
        let earlier = pass.virtual_stage.checked_sub(1);
        let later = Some(pass.virtual_stage + 1).filter(|&stage| stage < pipeline.virtual_stages());
        let (from, to, tags) = match pass.phase {
            Phase::Forward => (earlier, later, FORWARD_TAGS),
            Phase::Backward | Phase::InputGradient => (later, earlier, BACKWARD_TAGS),
            Phase::WeightGradient => return None,
        };
        let nth = progress.iteration.wrapping_mul(pipeline.micro_batches).wrapping_add(pass.micro_batch);
        let tag = |receiver: u32| {
            tags + nth.wrapping_mul(pipeline.interleave).wrapping_add(receiver / pipeline.stages) % TAGS
        };
        match place {
            Place::Receive => from.map(|_| Task::Receive { tag: tag(pass.virtual_stage) }),
            Place::Send => {
                to.map(|to| self.send(progress.rank, pipeline.stage_of(pass.micro_batch, to), tag(to)))
            }
            Place::Output(_) | Place::Layer { .. } => None,
        }
    }

    pub(super) fn send(&self, rank: u32, stage: u32, tag: u32) -> Task {
        Task::Send { to: self.grid.moved(Pipeline, rank, stage), size: self.activation_slice, tag }
    }
}

fn compute(id: u32, work: Work, pace: &dyn Fn(Work) -> Pace, progress: &mut Progress) -> (u32, Task) {
    let time = Time(pace(work).time(work).round() as u64);
    progress.current.computing = Some(id);
    progress.clock.begin_computing(time);
    (id, Task::Compute(time))
}
