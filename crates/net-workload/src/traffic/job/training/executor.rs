//! Takes a rank through its stage's list of [turns](Turn).
//!
//! A turn's two passes each have a *lane*, and the lanes share the processor. Beside them, one stream gathers sharded weights
//! and another reduces gradients once they are whole. An iteration ends with the optimiser, when all have.

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};

use super::clock::Clock;
use super::computing::Work;
use super::layer::{Communication, Step};
use super::plan::Training;
use super::recipe::Sharding;
use super::schedule::{Order, Pass, Phase, Turn};
use super::stage::Stage;
use super::streams::{self, Sequence, Stream, Unit};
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
pub const FORWARD_TAGS: u32 = 4 * TAGS;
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
    /// The first lane has begun a collective, and the second has yet to do what it can meanwhile. It gets to do so even if
    /// that ends at once, or else the order of their work would turn on a picosecond.
    gives_way: bool,
    /// Those of weights and of gradients.
    streams: [Stream; 2],
    /// How often a lane has finished with a unit's gathered weights.
    used: u64,
    has_updated: bool,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, Portable)]
struct Lane {
    /// In its pass: see [`Training::place`].
    position: u64,
    /// How many parts of that step it has started.
    started: u32,
    /// Which of the gathered units of its kind it needs for it, from 1.
    claim: Option<u64>,
    /// Those of its latest collective.
    kind: Option<Kind>,
    way: Option<Way>,
}

enum Place<'a> {
    Receive,
    /// Before the layers or after them, where the embeddings or the output layer may be. Only the latter has a step.
    End {
        is_first: bool,
        has_table: bool,
        step: Option<&'a Step>,
    },
    Layer {
        step: &'a Step,
        is_last: bool,
    },
    Send,
}

impl Place<'_> {
    /// The weights that it uses, and whether it is the last to.
    fn unit(&self) -> Option<(Unit, bool)> {
        match *self {
            Self::Layer { is_last, .. } => Some((Unit::Layer, is_last)),
            Self::End { has_table, .. } => has_table.then_some((Unit::Table, true)),
            Self::Receive | Self::Send => None,
        }
    }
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
        if let WEIGHTS | GRADIENTS = task {
            let (sequence, collectives) = self.stream(task, progress);
            let stream = &mut progress.current.streams[(task - WEIGHTS) as usize];
            let unit = sequence.next(stream.moved).expect("it has been moving one");
            stream.finish(unit, collectives[unit as usize].len());
        }
        let Progress { clock, current, .. } = progress;
        match (current.computing, current.in_lanes()) {
            (Some(_), kind) => clock.compute(kind.or(current.in_streams()), self.overlap_cost),
            // A lane that is busy now waits for another stage.
            (None, None) if current.is_busy(0) || current.is_busy(1) => clock.wait(Pipeline),
            (None, kind) => clock.wait(kind.unwrap_or(Data)),
        }
        current.open &= !(1 << task);
    }

    /// Whether a computation is a layer's, in a phase that can have collectives.
    pub(super) fn is_in_layer(&self, progress: &Progress, id: u32) -> bool {
        let (lane, current) = ((id / PARTS) as usize, &progress.current);
        let pass = self.stage(progress).turns.get(current.turn as usize).and_then(|turn| *turn.get(lane)?);
        pass.filter(|pass| pass.phase != Phase::WeightGradient).is_some_and(|pass| {
            matches!(self.place(pass, current.lanes[lane].position), Some(Place::Layer { .. }))
        })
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
                // Either lane may let the other go on.
                for lane in [0, 1, 0, 1].into_iter().take(2 * turn.iter().flatten().count()) {
                    if let Some(task) = self.lane_task(lane, turn, progress, pace) {
                        return Some(task);
                    }
                    progress.current.gives_way &= lane == 0;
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
            let update = self.update_of(stage);
            if !std::mem::replace(&mut progress.current.has_updated, true) && update.own > 0.0 {
                return Some(compute(OPTIMISER, update, pace, progress));
            }
            (progress.iteration, progress.current) = (progress.iteration + 1, Iteration::default());
        }
        None
    }

    pub(super) fn update_of(&self, stage: &Stage) -> Work {
        Work { own: stage.updated * self.update, routed: 0.0 }
    }

    /// A pass has a receive, a table, each of its layers' steps, a table and a send. Most lack some of those.
    fn place(&self, pass: Pass, position: u64) -> Option<Place<'_>> {
        let steps = self.layer.steps(pass.phase);
        let (each, layers) = (steps.len() as u64, u64::from(self.pipeline.layers_of(pass.virtual_stage)));
        let end = |is_first: bool| {
            let output = self.layer.output(pass.phase);
            let has_table = output.work.is_some() && self.pipeline.tables_on(pass)[usize::from(!is_first)];
            let is_output = has_table && is_first != (pass.phase == Phase::Forward);
            Some(Place::End { is_first, has_table, step: is_output.then_some(output) })
        };
        match position {
            0 => Some(Place::Receive),
            1 => end(true),
            _ if position - 2 < layers * each => {
                let nth = (position - 2) % each;
                Some(Place::Layer { step: &steps[nth as usize], is_last: nth + 1 == each })
            }
            _ if position - 2 == layers * each => end(false),
            _ => (position - 3 == layers * each).then_some(Place::Send),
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
                if progress.current.is_busy(lane) || lane == 0 && progress.current.gives_way {
                    return None;
                }
                self.advance(lane, pass, &place, &mut progress.current);
                continue;
            }
            let step = match place {
                Place::End { is_first: true, .. } if self.is_held_back(lane, turn, &progress.current) => {
                    return None;
                }
                Place::End { step, .. } => step,
                Place::Layer { step, .. } => Some(step),
                Place::Receive | Place::Send => None,
            };
            if started == 0
                && place.unit().is_some_and(|(unit, _)| !self.may_begin(lane, pass, unit, progress))
            {
                return None;
            }
            let id = lane * PARTS + started;
            let task = match (step, started) {
                (Some(Step { work: Some(_), .. }), 0) if progress.current.computing.is_some() => return None,
                (Some(step), 0) => step.work.map(|work| compute(id, work, pace, progress)),
                (Some(step), part) => step.communications[part as usize - 1].map(|it| {
                    let own = &mut progress.current.lanes[lane as usize];
                    (own.kind, own.way) = (Some(it.kind), it.way);
                    progress.current.gives_way |= lane == 0 && turn[1].is_some() && self.pipeline.is_paired;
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
        if let Some((unit, true)) = place.unit() {
            current.used += u64::from(claim.take().is_some());
            current.streams[1].due[unit as usize] +=
                u64::from(streams::ends_gradients(pass, &self.pipeline, self.sharding));
        }
        current.lanes[lane as usize] = Lane { position: position + 1, claim, ..Lane::default() };
    }

    /// Whether a lane has the weights for a step. Without overlap, it also waits for the streams to fall silent.
    fn may_begin(&self, lane: u32, pass: Pass, unit: Unit, progress: &mut Progress) -> bool {
        let Iteration { lanes, streams: [weights, _], .. } = &mut progress.current;
        let claim = &mut lanes[lane as usize].claim;
        let is_gathered = !self.layer.gathers[unit as usize].is_empty();
        if claim.is_none() && is_gathered && streams::needs_weights(pass, &self.pipeline, self.sharding) {
            weights.due[unit as usize] += 1;
            *claim = Some(weights.due[unit as usize]);
        }
        weights.moved[unit as usize] >= claim.unwrap_or(0)
            && (self.overlaps_data
                || [WEIGHTS, GRADIENTS].iter().all(|&id| self.owed(id, progress, false).is_none()))
    }

    /// What a stream moves, and the collectives of each unit.
    fn stream(&self, id: u32, progress: &Progress) -> (&Sequence, &[Vec<Communication>; 2]) {
        let stage = self.stage(progress);
        if id == WEIGHTS {
            (&stage.weights, &self.layer.gathers)
        } else {
            (&stage.gradients, &self.layer.reductions)
        }
    }

    /// The collective that a stream has to start or to finish.
    fn owed(&self, id: u32, progress: &Progress, has_had_all_turns: bool) -> Option<&Communication> {
        let (sequence, collectives) = self.stream(id, progress);
        let (stream, used) = (&progress.current.streams[(id - WEIGHTS) as usize], progress.current.used);
        let (unit, is_full) = (sequence.next(stream.moved)?, self.sharding == Sharding::Full);
        let is_due = match id {
            GRADIENTS => stream.owes(unit) && (is_full || self.overlaps_data || has_had_all_turns),
            _ if !is_full || stream.owes(Unit::Layer) || stream.owes(Unit::Table) => true,
            // There is room for only one unit more than those in use.
            _ => {
                self.overlaps_data
                    && stream.moved.iter().sum::<u64>() <= (used + 1).max(stream.due.iter().sum())
            }
        };
        collectives[unit as usize].get(usize::from(stream.part)).filter(|_| is_due)
    }

    fn stream_task(&self, progress: &mut Progress, has_had_all_turns: bool) -> Option<(u32, Task)> {
        let mut idle = [WEIGHTS, GRADIENTS].into_iter().filter(|&id| !progress.current.is_open(id));
        let (id, owed) = idle.find_map(|id| Some((id, self.owed(id, progress, has_had_all_turns)?)))?;
        Some((id, self.collective(owed, 2 + id - WEIGHTS, progress)))
    }

    fn collective(&self, communication: &Communication, tags: u32, progress: &mut Progress) -> Task {
        let Communication { collective, axis, .. } = *communication;
        let first = take_tags(&mut progress.next_tag[tags as usize], collective.steps(), TAGS);
        let (group, place) = self.grid.locate(axis, progress.rank);
        Task::Collective { collective, group, place, first_tag: tags * TAGS + first }
    }

    /// The receive that begins a pass or the send that ends it, unless the pipeline ends there.
    fn transfer(&self, pass: Pass, place: &Place, progress: &mut Progress) -> Option<Task> {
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
                let to = to?;
                progress.clock.send();
                Some(self.send(progress.rank, pipeline.stage_of(pass.micro_batch, to), tag(to)))
            }
            Place::End { .. } | Place::Layer { .. } => None,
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
