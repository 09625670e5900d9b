//! What the ranks of one stage of the pipeline do, and what they hold in memory.

use super::recipe::{Attention, Recipe, Recompute, Sharding};
use super::schedule::{Order, Phase, Pipeline, Turn};
use super::streams::Sequence;
use crate::traffic::job::transformer::Transformer;
use crate::traffic::job::transformer::grid::Grid;
use crate::traffic::job::transformer::grid::Kind::{Context, Data, Expert};
use crate::traffic::job::transformer::memory::Memory;
use crate::traffic::job::transformer::shard::Shard;

/// Adam keeps a 32-bit copy of each weight, and two moments.
const OPTIMISER_BYTES: f64 = 12.0;
/// What is kept for each score of unfused attention, and for each result of the output layer, by Korthikanti and others,
/// *Reducing Activation Recomputation in Large Transformer Models*.
const SCORE_BYTES: f64 = 5.0;
const RESULT_BYTES: f64 = 4.0;

pub struct Stage {
    pub turns: Vec<Turn>,
    /// The weights that it needs in an iteration, and the gradients that it finds.
    pub weights: Sequence,
    pub gradients: Sequence,
    /// The weights that its optimiser updates.
    pub updated: f64,
    /// That of its rank with the busiest experts.
    pub memory: Memory,
}

/// What all stages are made of.
pub struct Holdings<'a> {
    pub model: &'a Transformer,
    pub shard: &'a Shard,
    pub recipe: &'a Recipe,
    pub grid: &'a Grid,
    /// The tokens that the busiest experts serve, over the mean.
    pub load: f64,
}

impl Holdings<'_> {
    pub fn stages(&self, pipeline: &Pipeline) -> Vec<Stage> {
        (0..pipeline.stages).map(|number| self.stage(number, pipeline)).collect()
    }

    fn stage(&self, number: u32, pipeline: &Pipeline) -> Stage {
        let (Self { model, recipe, grid, .. }, turns) = (self, pipeline.turns(number));
        let layers: f64 = pipeline.held_by(number).map(|it| f64::from(pipeline.layers_of(it))).sum();
        let tables =
            pipeline.held_by(number).flat_map(|it| pipeline.tables_of(it)).filter(|&has| has).count();
        let [shared, of_experts] = self.shard.weights();
        let held = [layers * shared + tables as f64 * recipe.table, layers * of_experts];
        let [c, e, d] = [Context, Expert, Data].map(|kind| f64::from(grid.degree(kind)));
        let replicas = c * d * if pipeline.order == Order::Dualpipe { 2.0 } else { 1.0 };
        let (whole, own) = (held[0] + held[1], (held[0] / e + held[1]) / replicas);
        let updated = if recipe.sharding == Sharding::None { whole } else { own };
        // Fully sharded, it has what is in use and the next whole.
        let layer = shared + of_experts;
        let present = match recipe.sharding {
            Sharding::Full => whole.min(own + layer + layer.max(if tables > 0 { recipe.table } else { 0.0 })),
            _ => whole,
        };
        let memory = Memory(vec![
            (present * model.element.0 as f64, "of weights"),
            (present * recipe.gradient_element.0 as f64, "of gradients"),
            (updated * OPTIMISER_BYTES, "for the optimiser"),
            (self.activations(&turns, pipeline), "of activations"),
        ]);
        let [weights, gradients] = Sequence::of(&turns, pipeline, recipe);
        Stage { turns, weights, gradients, updated, memory }
    }

    /// The most bytes that micro-batches have left for their way back.
    fn activations(&self, turns: &[Turn], pipeline: &Pipeline) -> f64 {
        let Self { model, shard, recipe, load, .. } = self;
        let copies = if model.experts > 1 { model.experts_per_token * load } else { 0.0 };
        // Between the products: the input and the output of two norms, two masks of half the size, and the experts' copies.
        let between = (5.0 + copies) * recipe.own_hidden;
        // Queries and their results, keys and values. And what goes into the activation and what comes out: a gated one has
        // two inputs, whose product is computed again.
        let within = 2.0 * shard.attention_width
            + shard.kv_width
            + 2.0 * (shard.dense_width + copies * shard.expert_width);
        let plain = (between + within) * model.input_element.0 as f64;
        let scores = if recipe.attention == Attention::Unfused {
            SCORE_BYTES * recipe.sequence * shard.heads
        } else {
            0.0
        };
        let kept = match recipe.recompute {
            Recompute::None => plain + scores,
            Recompute::Attention => plain,
            Recompute::Full => recipe.own_hidden * model.element.0 as f64,
        };
        let results = RESULT_BYTES * recipe.table / model.hidden;

        let (mut in_flight, mut most) = (0.0, 0.0_f64);
        for pass in turns.iter().flatten().flatten() {
            let [_, has_output] = pipeline.tables_of(pass.virtual_stage);
            let own =
                f64::from(pipeline.layers_of(pass.virtual_stage)) * kept + f64::from(has_output) * results;
            match pass.phase {
                Phase::Forward => in_flight += own,
                Phase::Backward | Phase::WeightGradient => in_flight -= own,
                Phase::InputGradient => {}
            }
            most = most.max(in_flight);
        }
        // The layer that it is going back through has all that it has computed again.
        recipe.tokens * (most + plain + scores - kept)
    }
}

/// That of the fullest rank.
pub fn memory(stages: &[Stage]) -> &Memory {
    stages.iter().map(|stage| &stage.memory).max_by_key(|it| it.total()).expect("there is a stage")
}
