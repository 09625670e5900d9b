//! What a layer does with one micro-batch in each phase, and with its weights.

use warpsim_model::Bytes;

use super::computing::{Computing, Work};
use super::dispatch::Dispatch;
use super::recipe::{Overlap, Recipe, Recompute, Sharding};
use super::schedule::Phase;
use super::streams::Unit;
use crate::traffic::collectives::collective::Operation;
use crate::traffic::collectives::collective::Operation::{Allgather, Allreduce, Alltoall, ReduceScatter};
use crate::traffic::collectives::collective::{Algorithm, Collective};
use crate::traffic::job::transformer::experts::Way;
use crate::traffic::job::transformer::grid::Kind::{self, Context, Data, Expert, Tensor};
use crate::traffic::job::transformer::grid::{Axis, Grid};
use crate::traffic::job::transformer::shard::Shard;
use crate::traffic::job::transformer::{Transformer, bytes};

#[derive(Clone, Copy)]
pub struct Communication {
    pub collective: Collective,
    pub axis: Axis,
    pub kind: Kind,
    /// If it routes tokens unevenly.
    pub way: Option<Way>,
}

/// All of its parts start together, and it ends with the last.
#[derive(Clone, Copy, Default)]
pub struct Step {
    pub work: Option<Work>,
    pub communications: [Option<Communication>; 2],
}

pub struct Layer {
    /// By [`Phase`].
    steps: [Vec<Step>; 4],
    /// The output layer's, likewise.
    output: [Step; 4],
    /// By [`Unit`].
    pub gathers: [Vec<Communication>; 2],
    pub reductions: [Vec<Communication>; 2],
}

/// What a layer's steps are made of.
pub struct Parts<'a> {
    pub model: &'a Transformer,
    pub shard: &'a Shard,
    pub recipe: &'a Recipe,
    pub grid: &'a Grid,
    pub computing: &'a Computing,
    pub dispatch: &'a Dispatch,
    /// An expert group's rails, and its servers.
    pub dispatch_axes: [Axis; 2],
    /// The ranks that hold the same [weights](Shard::weights).
    pub replica_axes: [Axis; 2],
    /// The collective for the groups of an axis, by this algorithm if one is given.
    pub choose: &'a dyn Fn(Operation, Bytes, Axis, Option<Algorithm>) -> Collective,
    /// That of the experts' all-to-alls.
    pub dispatch_algorithm: Algorithm,
}

impl Layer {
    pub fn new(parts: &Parts) -> Self {
        let Parts { model, recipe, computing, .. } = parts;
        let forward = parts.forward();
        let again = if recipe.recompute == Recompute::Full { &forward[..] } else { &[] };
        let [backward, input_gradient] =
            [2.0, 1.0].map(|gradients| [again, &parts.backward(gradients)].concat());
        let weight_gradient = vec![alone(computing.projections + computing.feed_forward)];
        let is_sharded = recipe.sharding != Sharding::None;
        let output = |times| Step {
            work: (recipe.vocabulary > 0.0).then(|| computing.output * times),
            ..Step::default()
        };
        Self {
            steps: [forward, backward, input_gradient, weight_gradient],
            output: [1.0, 2.0, 1.0, 1.0].map(output),
            gathers: if is_sharded { parts.of_weights(Allgather, model.element) } else { Default::default() },
            reductions: parts
                .of_weights(if is_sharded { ReduceScatter } else { Allreduce }, recipe.gradient_element),
        }
    }

    pub fn steps(&self, phase: Phase) -> &[Step] {
        &self.steps[phase as usize]
    }

    pub fn output(&self, phase: Phase) -> &Step {
        &self.output[phase as usize]
    }

    /// Each of a stage's at least once, since the way back has all those of the way forward.
    pub fn communications(&self, has_table: bool) -> impl Iterator<Item = &Communication> {
        let units = ..=if has_table { Unit::Table } else { Unit::Layer } as usize;
        let of_passes =
            self.steps(Phase::Backward).iter().flat_map(|step| step.communications.iter().flatten());
        of_passes.chain(self.gathers[units].iter().chain(&self.reductions[units]).flatten())
    }
}

impl Parts<'_> {
    fn forward(&self) -> Vec<Step> {
        let Computing { projections, attention, feed_forward, .. } = *self.computing;
        [self.attention(projections, attention, None), self.feed_forward(feed_forward)].concat()
    }

    /// With so many gradients of each product: that of its input, and perhaps that of its weights.
    fn backward(&self, gradients: f64) -> Vec<Step> {
        let Computing { projections, attention, attention_back, feed_forward, .. } = *self.computing;
        let again = if self.recipe.recompute == Recompute::Attention { attention } else { Work::default() };
        let scatter = self.of_context(ReduceScatter);
        let attention = self.attention(projections * gradients, attention_back + again, scatter);
        [self.feed_forward(feed_forward * gradients), attention].concat()
    }

    fn attention(&self, projections: Work, attention: Work, scatter: Option<Communication>) -> Vec<Step> {
        let (tensor, context) = (self.of_tensor(), [self.of_context(Allgather), scatter]);
        let covers = |kind, collectives: [Option<Communication>; 2]| {
            self.recipe.overlaps(kind) && collectives.iter().any(Option::is_some)
        };
        match (covers(Overlap::Tensor, tensor), covers(Overlap::Context, context)) {
            (false, false) => between(tensor, &between(context, &[alone(projections + attention)])),
            (false, true) => {
                between(tensor, &[vec![alone(projections)], beside(context, attention)].concat())
            }
            (true, false) => [beside(tensor, projections), between(context, &[alone(attention)])].concat(),
            (true, true) => [beside(tensor, projections), beside(context, attention)].concat(),
        }
    }

    fn feed_forward(&self, work: Work) -> Vec<Step> {
        let [there, back] = [(Way::ToExperts, self.model.input_element), (Way::Back, self.model.element)]
            .map(|(way, element)| self.routing(way, element));
        let routed = |steps: &[Step]| [there.as_slice(), steps, back.as_slice()].concat();
        match self.of_tensor() {
            tensor @ [_, Some(_)] if self.recipe.overlaps(Overlap::Tensor) => routed(&beside(tensor, work)),
            tensor => between(tensor, &routed(&[alone(work)])),
        }
    }

    /// Before a block, and after it.
    fn of_tensor(&self) -> [Option<Communication>; 2] {
        let (vector, axis) =
            (self.model.bytes(self.recipe.tokens * self.model.hidden), self.grid.axis(&[Tensor]));
        let of = |operation| self.communication(operation, vector, axis, Tensor, None);
        if self.recipe.splits_sequence { [of(Allgather), of(ReduceScatter)] } else { [None, of(Allreduce)] }
    }

    fn of_context(&self, operation: Operation) -> Option<Communication> {
        let tokens = f64::from(self.grid.degree(Context)) * self.recipe.tokens;
        let vector = self.model.bytes(tokens * self.shard.kv_width);
        self.communication(operation, vector, self.grid.axis(&[Context]), Context, None)
    }

    fn routing(&self, way: Way, element: Bytes) -> Option<Step> {
        let elements = self.recipe.tokens * self.model.hidden / f64::from(self.grid.degree(Tensor));
        let communications = [0, 1].map(|level| {
            let axis = self.dispatch_axes[level];
            let messages = f64::from(self.grid.group_size(axis)) * self.dispatch.mean_shares[level];
            let vector = bytes((messages * elements).round().max(1.0), element);
            let even = self.communication(Alltoall, vector, axis, Expert, Some(self.dispatch_algorithm))?;
            Some(Communication {
                way: (self.model.skew > 0.0 || self.dispatch.has_unequal_parts()).then_some(way),
                ..even
            })
        });
        (self.grid.degree(Expert) > 1).then_some(Step { work: None, communications })
    }

    fn of_weights(&self, operation: Operation, element: Bytes) -> [Vec<Communication>; 2] {
        let of = |(weights, axis)| self.communication(operation, bytes(weights, element), axis, Data, None);
        [self.shard.weights(), [self.recipe.table, 0.0]]
            .map(|unit| unit.into_iter().zip(self.replica_axes).filter_map(of).collect())
    }

    fn communication(
        &self,
        operation: Operation,
        vector: Bytes,
        axis: Axis,
        kind: Kind,
        algorithm: Option<Algorithm>,
    ) -> Option<Communication> {
        let choose = || (self.choose)(operation, vector, axis, algorithm);
        (self.grid.group_size(axis) > 1 && vector > Bytes::ZERO).then(|| Communication {
            collective: choose(),
            axis,
            kind,
            way: None,
        })
    }
}

fn alone(work: Work) -> Step {
    Step { work: Some(work), ..Step::default() }
}

fn between(ends: [Option<Communication>; 2], steps: &[Step]) -> Vec<Step> {
    let [before, after] = ends.map(|end| end.map(|it| Step { work: None, communications: [Some(it), None] }));
    [before.as_slice(), steps, after.as_slice()].concat()
}

/// Each of the collectives runs beside an equal part of the work.
fn beside(collectives: [Option<Communication>; 2], work: Work) -> Vec<Step> {
    let work = Some(work * (1.0 / collectives.iter().flatten().count() as f64));
    collectives.into_iter().flatten().map(|it| Step { work, communications: [Some(it), None] }).collect()
}
