//! A rank's part in a *pass*, which takes a batch through the model and gives each of its requests one more token.

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Portable, Random, Time, Warning};

use super::instances::{Instances, Role};
use super::requests::Request;
use crate::traffic::collectives::collective::Collective;
use crate::traffic::job::program::{Group, Planned, Program, Task, take_tags};
use crate::traffic::job::transformer::experts::Way;
use crate::traffic::job::transformer::grid::Kind::{self, Expert, Pipeline, Tensor};
use crate::traffic::job::transformer::grid::layers_of_stage;
use crate::traffic::job::transformer::memory::Memory;
use crate::traffic::job::transformer::shard::Shard;
use crate::traffic::job::transformer::{Transformer, bytes};

/// A cache's message has this tag, plus the number of its request. The batches share the tags below it.
pub const CACHE_TAGS: u32 = 1 << 31;

/// What the last stage tells the first of each request.
const TOKEN: Bytes = Bytes(4);

#[derive(Clone, Copy)]
enum Work {
    Attention,
    FeedForward,
    Sum,
    Route(Way),
}

const LAYER: [Work; 6] = [
    Work::Attention,
    Work::Sum,
    Work::Route(Way::ToExperts),
    Work::FeedForward,
    Work::Route(Way::Back),
    Work::Sum,
];

pub struct Passes {
    pub model: Transformer,
    pub shard: Shard,
    pub instances: Instances,
    pub requests: Vec<Request>,
    /// Of each place in an expert group, over the mean.
    pub loads: Vec<f64>,
    /// A tensor group's allreduce for 1, 2, 4… tokens.
    pub sums: Vec<Collective>,
    /// An expert group's all-to-all for one token.
    pub route: Collective,
    /// The picoseconds for an operation, and for reading a byte from memory.
    pub operation_time: f64,
    pub byte_time: f64,
    /// The least that an instance needs.
    pub memory: Memory,
    /// The tokens of caches that a rank has room for, if that is limited.
    pub room: Option<u64>,
    pub warnings: Vec<Warning>,
}

/// Requests that go through the model together. Its place among a rank's batches is the number of its tasks.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Batch {
    pub members: Vec<Member>,
    pub state: State,
    /// The tokens of the pass, by their owner.
    tokens: Vec<u64>,
    /// For this rank's own requests: the tokens that they have so far, and the pairs that attention looks at.
    context: u64,
    pairs: u64,
    /// In the pass: 0 for the receive, then each layer's work, the send, each cache, and the wait for the last stage.
    position: u64,
    /// That of the latest collective.
    way: Option<Way>,
    /// For its tensor group, and its expert group.
    next_tag: [u32; 2],
    /// The requests whose caches this rank has made and that have no room yet where they go, or the other way round.
    unsent: Vec<u32>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, Portable)]
pub enum State {
    #[default]
    Idle,
    Ready,
    Busy,
    Ended,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
pub struct Member {
    pub request: u32,
    /// The tokens of output that it has.
    pub made: u32,
    /// When it had the latest, or else arrived.
    pub since: Time,
}

impl Passes {
    pub fn begin_pass(&self, rank: u32, batch: &mut Batch) {
        let (grid, role) = (&self.instances.grid, self.instances.role(rank));
        (batch.state, batch.position, batch.context, batch.pairs) = (State::Ready, 0, 0, 0);
        batch.tokens = vec![0; grid.degree(Expert) as usize];
        for &Member { request, made, .. } in &batch.members {
            let context = u64::from(self.requests[request as usize].prompt + made);
            let (tokens, pairs) =
                if made == 0 { (context, context * (context + 1) / 2) } else { (1, context) };
            let owner = self.instances.seat(request, role).owner;
            batch.tokens[owner as usize] += tokens;
            if owner == grid.place(Expert, rank) {
                (batch.context, batch.pairs) = (batch.context + context, batch.pairs + pairs);
            }
        }
    }

    /// A tensor group's share of so many elements.
    pub fn slice(&self, elements: f64) -> Bytes {
        self.model.bytes(elements / f64::from(self.instances.grid.degree(Tensor)))
    }

    /// What a rank has of the keys and values of so many tokens, counted in each of its layers.
    pub fn cache(&self, tokens: f64) -> Bytes {
        self.model.bytes(tokens * self.shard.kv_width)
    }

    /// A rank calls this when it has made its part of a cache, and when it hears that this has room. The later call gives its
    /// receiver and its size.
    pub fn cache_to_send(&self, rank: u32, request: u32, batch: &mut Batch) -> Option<(u32, Bytes)> {
        let (grid, to) = (&self.instances.grid, self.instances.cache_receiver(rank, request)?);
        if self.room.is_some() {
            let Some(at) = batch.unsent.iter().position(|&it| it == request) else {
                batch.unsent.push(request);
                return None;
            };
            batch.unsent.swap_remove(at);
        }
        let layers = layers_of_stage(self.model.layers, grid.place(Pipeline, rank), grid.degree(Pipeline));
        Some((to, self.cache(f64::from(self.requests[request as usize].prompt) * f64::from(layers))))
    }

    /// The task at a batch's position, if the rank has one there.
    fn task(&self, rank: u32, number: u32, batch: &mut Batch) -> Option<Task> {
        let grid = &self.instances.grid;
        let (stage, stages) = (grid.place(Pipeline, rank), grid.degree(Pipeline));
        let layers = layers_of_stage(self.model.layers, stage, stages);
        let tokens = batch.tokens[grid.place(Expert, rank) as usize];
        let (tag, _) = self.tags(number, 2);
        let Some(done) = batch.position.checked_sub(1) else {
            return (stage > 0).then_some(Task::Receive { tag });
        };
        let Some(beyond) = done.checked_sub(u64::from(layers) * LAYER.len() as u64) else {
            return self.work(LAYER[done as usize % LAYER.len()], rank, number, batch);
        };
        if beyond == 0 {
            let size = match stage + 1 < stages {
                true => self.slice(tokens as f64 * self.model.hidden),
                false => TOKEN * batch.members.len() as u64,
            };
            return (stages > 1).then(|| Task::Send { to: grid.ahead(Pipeline, rank, 1), size, tag });
        }
        let member =
            batch.members.get(beyond as usize - 1).filter(|_| self.instances.role(rank) == Role::Prefill);
        let Some(&Member { request, .. }) = member else {
            batch.position = u64::MAX;
            return (stage == 0 && stages > 1).then_some(Task::Receive { tag });
        };
        let (to, size) = self.cache_to_send(rank, request, batch)?;
        Some(Task::Send { to, size, tag: CACHE_TAGS + request })
    }

    fn work(&self, work: Work, rank: u32, number: u32, batch: &mut Batch) -> Option<Task> {
        let (model, shard, grid) = (&self.model, &self.shard, &self.instances.grid);
        let place = grid.place(Expert, rank) as usize;
        let own = batch.tokens[place] as f64;
        let (collective, kind, way) = match work {
            Work::Attention | Work::Sum if own == 0.0 => return None,
            Work::Attention => {
                let products = [2.0 * own * shard.attention_weights, shard.attention_weights];
                let cache = batch.context as f64 * shard.kv_width;
                return Some(self.compute(products, [shard.attending(batch.pairs as f64), cache]));
            }
            Work::FeedForward => {
                let ranks = f64::from(grid.degree(Expert));
                let served = batch.tokens.iter().sum::<u64>() as f64 * self.loads[place] / ranks;
                let experts = (served * model.experts_per_token).ceil().min(shard.experts);
                let read = own.min(1.0) * shard.dense_weights + experts * shard.expert_weights;
                return Some(self.compute([shard.feed_forward(own, served), read], [0.0; 2]));
            }
            Work::Sum => {
                let like = self.sums[batch.tokens[place].ilog2() as usize];
                (Collective { vector: model.bytes(own * model.hidden), ..like }, Tensor, None)
            }
            Work::Route(way) => (self.route, Expert, Some(way)),
        };
        (collective.ranks > 1).then(|| {
            let purpose = u32::from(kind == Expert);
            let (first, count) = self.tags(number, purpose);
            batch.way = way;
            let tag = first + take_tags(&mut batch.next_tag[purpose as usize], collective.steps(), count);
            self.collective(collective, kind, rank, tag)
        })
    }

    /// The first and the number of a batch's tags for its tensor group (0), its expert group (1) or its pipeline (2).
    fn tags(&self, batch: u32, purpose: u32) -> (u32, u32) {
        let count = CACHE_TAGS / 3 / self.instances.grid.degree(Pipeline);
        ((3 * batch + purpose) * count, count)
    }

    fn collective(&self, collective: Collective, kind: Kind, rank: u32, first_tag: u32) -> Task {
        let (group, place) = self.instances.grid.locate(self.instances.grid.axis(&[kind]), rank);
        Task::Collective { collective, group, place, first_tag }
    }

    /// A rank does its operations, or reads its elements, whichever takes longer. Each is given for the products with their
    /// weights, and for attention with its cache. Time always passes, so that no event has more than one pass.
    fn compute(&self, [products, weights]: [f64; 2], [attention, cache]: [f64; 2]) -> Task {
        let Transformer { precision, element, input_element, .. } = self.model;
        let read = weights * input_element.0 as f64 + cache * element.0 as f64;
        let time =
            ((products / precision.speed_up() + attention) * self.operation_time).max(read * self.byte_time);
        Task::Compute(Time(time.round() as u64).max(Time(1)))
    }
}

impl Program for Passes {
    type Progress = Vec<Batch>;

    fn begin(&self, _: u32) -> Vec<Batch> {
        (0..self.instances.grid.degree(Pipeline)).map(|_| Batch::default()).collect()
    }

    fn next(&self, rank: u32, batches: &mut Vec<Batch>) -> Option<(u32, Task)> {
        for (number, batch) in (0..).zip(batches) {
            while batch.state == State::Ready {
                if batch.position == u64::MAX {
                    batch.state = State::Ended;
                    break;
                }
                let task = self.task(rank, number, batch);
                batch.position = batch.position.saturating_add(1);
                if let Some(task) = task {
                    batch.state = State::Busy;
                    return Some((number, task));
                }
            }
        }
        None
    }

    fn finish(&self, _: u32, batches: &mut Vec<Batch>, number: u32) {
        batches[number as usize].state = State::Ready;
    }

    /// Only those that can have rings, since an inference job does not say who its partners are.
    fn communications(&self) -> impl Iterator<Item = (u32, Task)> {
        let sum = self.sums.iter().find(|sum| sum.rings() > 1 || sum.in_network().is_some());
        (0..self.instances.ranks())
            .filter_map(move |rank| Some((rank, self.collective(*sum?, Tensor, rank, 0))))
    }

    fn member(&self, group: Group, place: u32) -> u32 {
        self.instances.grid.member(group, place)
    }

    fn sizing(&self, task: u32, batches: &Vec<Batch>) -> Option<u8> {
        batches[task as usize].way.is_none().then_some(0)
    }

    fn message_size(&self, planned: Planned, batches: &Vec<Batch>, _: &mut Random) -> Bytes {
        let Batch { way: Some(way), tokens, .. } = &batches[planned.task as usize] else {
            return planned.size;
        };
        let [owner, server] = way.owner_and_server(planned.places);
        let routed =
            tokens[owner] as f64 * self.model.experts_per_token * self.loads[server] / tokens.len() as f64;
        let element =
            if matches!(way, Way::ToExperts) { self.model.input_element } else { self.model.element };
        bytes(routed * self.model.hidden / f64::from(self.instances.grid.degree(Tensor)), element)
    }

    /// It is that of a cache, if those move.
    fn sample_flow(&self, random: &mut Random) -> Option<(u32, u32)> {
        let (instances, request) = (&self.instances, random.below(self.requests.len().max(1) as u64) as u32);
        let rank =
            instances.seat(request, Role::Prefill).leader + random.below(instances.grid.ranks.into()) as u32;
        (instances.decodes > 0).then(|| Some((rank, instances.cache_receiver(rank, request)?)))?
    }

    fn has_gpus(&self) -> bool {
        true
    }

    fn describe(&self) -> Vec<String> {
        vec![self.memory.to_string()]
    }

    fn warnings(&self) -> Vec<Warning> {
        self.warnings.clone()
    }

    fn footprint(&self) -> Bytes {
        Bytes(size_of_val(&self.requests[..]) as u64)
    }
}
