//! A transformer and the way that it is split over ranks: the keys of a training job, and the sizes that follow.

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::{Bytes, Invalid};

use super::collective::Algorithm;
use super::program::Group;
use crate::keys::Keys;

#[derive(Deserialize, JsonSchema)]
pub struct TrainingKeys {
    /// The transformer's layers, each with attention and a feed-forward block. The stages share them equally.
    layers: u64,
    /// The elements in a token's activation.
    hidden: u64,
    /// The tokens in a sequence.
    sequence: u64,
    /// The sequences in an iteration, over all replicas.
    batch: u64,
    /// The sequences that go through the pipeline together. Default: `1`.
    micro_batch: Option<u64>,
    /// The feed-forward blocks in each layer of a mixture of experts. Default: `1`.
    experts: Option<u64>,
    /// How many of the experts each token goes to. Default: 2, or 1 in a dense model.
    experts_per_token: Option<u64>,
    /// The size of an element of an activation or a gradient. Default: `"2B"`.
    element: Option<Bytes>,
    /// How it is split. The job has the product of these as its ranks, which are the first of `endpoints`.
    #[serde(default)]
    parallel: Parallel,
    /// How often it is done. Default: `1`.
    pub iterations: Option<u64>,
    /// The algorithm of each collective that has it and whose group suits it. Default: each operation's own.
    pub algorithm: Option<Algorithm>,
    /// Ranks that compute more slowly than the rest.
    pub stragglers: Option<Stragglers>,
}

#[derive(Clone, Copy, Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
struct Parallel {
    /// The ranks that share each layer's matrices. Default: `1`.
    tensor: Option<u64>,
    /// The stages that share the layers. Default: `1`.
    pipeline: Option<u64>,
    /// The copies of all that, which share the batch. Default: `1`.
    data: Option<u64>,
    /// The ranks that share each layer's experts. They also share the batch. Default: `1`.
    expert: Option<u64>,
}

#[derive(Clone, Copy, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Stragglers {
    /// How many ranks, drawn at random.
    pub count: u64,
    /// How many times as long they take to compute, as in `1.3`.
    pub slowdown: f64,
}

/// One way in which ranks are grouped: so many, so far apart.
#[derive(Clone, Copy)]
pub struct Axis {
    pub ranks: u32,
    pub stride: u32,
}

impl Axis {
    /// The group of a rank, and its place there.
    pub fn locate(self, rank: u32) -> (Group, u32) {
        let place = rank / self.stride % self.ranks;
        (Group { first: rank - place * self.stride, stride: self.stride }, place)
    }

    /// The ranks of each group in a job of so many.
    pub fn groups(self, ranks: u32) -> impl Iterator<Item = impl Iterator<Item = u32>> {
        let firsts = (0..ranks).filter(move |&rank| self.locate(rank).1 == 0);
        firsts.map(move |first| (0..self.ranks).map(move |place| first + place * self.stride))
    }
}

/// All that one rank has of the model. Operations and activations are those of one layer and one micro-batch.
pub struct Transformer {
    pub ranks: u32,
    /// The tensor's place varies fastest among the ranks, then the expert's, the copy's and the stage's.
    pub tensor: Axis,
    pub expert: Axis,
    pub data: Axis,
    pub pipeline: Axis,
    /// Both `expert` and `data`: all that hold the same attention weights.
    pub replicas: Axis,
    pub layers_per_stage: u32,
    pub micro_batches: u32,
    /// The operations of a forward pass.
    pub attention: f64,
    pub feed_forward: f64,
    pub activation: Bytes,
    /// What it sends to the next stage.
    pub activation_slice: Bytes,
    /// What it sends to the experts, counting its own.
    pub routed: Bytes,
    pub shared_gradient: Bytes,
    /// A dense model has none.
    pub expert_gradient: Option<Bytes>,
}

impl Transformer {
    pub fn new(given: &TrainingKeys, keys: Keys, endpoints: u32) -> Result<Self, Invalid> {
        let degree = |key, value: Option<u64>| keys.count(key, value.unwrap_or(1));
        let Parallel { tensor, pipeline, data, expert } = given.parallel;
        let (t, p) = (degree("parallel.tensor", tensor)?, degree("parallel.pipeline", pipeline)?);
        let (d, e) = (degree("parallel.data", data)?, degree("parallel.expert", expert)?);
        let ranks: u128 = [t, p, d, e].map(u128::from).iter().product();
        if ranks > endpoints.into() {
            let problem =
                format!("{t} × {p} × {d} × {e} is {ranks} ranks, and {endpoints} endpoints take part");
            return Err(keys.invalid("parallel", problem, "split it less, or give it more `endpoints`"));
        }
        let share = |key: &str, whole: u32, parts: u64, among: &str| {
            u64::from(whole).is_multiple_of(parts).then(|| whole / parts as u32).ok_or_else(|| {
                let problem = format!("{whole} does not divide by {among}, which is {parts}");
                keys.invalid(key, problem, format!("use a multiple of {parts}"))
            })
        };
        let (experts, micro_batch) =
            (degree("experts", given.experts)?, degree("micro_batch", given.micro_batch)?);
        let layers_per_stage =
            share("layers", keys.count("layers", given.layers)?, p.into(), "`parallel.pipeline`")?;
        let own_experts = share("experts", experts, e.into(), "`parallel.expert`")?;
        let micro_batches = share(
            "batch",
            keys.count("batch", given.batch)?,
            u64::from(micro_batch) * u64::from(d * e),
            "`micro_batch` × `parallel.data` × `parallel.expert`",
        )?;
        let per_token = given.experts_per_token.unwrap_or(experts.min(2).into());
        let k = keys.within("experts_per_token", per_token, 1..=experts.into())? as f64;
        let element = keys.within("element", given.element.unwrap_or(Bytes(2)), Bytes(1)..=Bytes(1024))?;
        let (h, s) = (
            f64::from(keys.count("hidden", given.hidden)?),
            f64::from(keys.count("sequence", given.sequence)?),
        );
        let (tokens, split) = (f64::from(micro_batch) * s, f64::from(t));
        let bytes = |elements: f64| Bytes((elements * element.0 as f64).ceil().min(2e18) as u64);
        Ok(Self {
            ranks: ranks as u32,
            tensor: Axis { ranks: t, stride: 1 },
            expert: Axis { ranks: e, stride: t },
            data: Axis { ranks: d, stride: t * e },
            pipeline: Axis { ranks: p, stride: t * e * d },
            replicas: Axis { ranks: e * d, stride: t },
            layers_per_stage,
            micro_batches,
            attention: tokens * (8.0 * h * h + 4.0 * s * h) / split,
            feed_forward: tokens * k * 16.0 * h * h / split,
            activation: bytes(tokens * h),
            activation_slice: bytes(tokens * h / split),
            routed: bytes(tokens * k * h / split),
            shared_gradient: bytes(if experts > 1 { 4.0 } else { 12.0 } * h * h / split),
            expert_gradient: (experts > 1).then(|| bytes(f64::from(own_experts) * 8.0 * h * h / split)),
        })
    }
}
