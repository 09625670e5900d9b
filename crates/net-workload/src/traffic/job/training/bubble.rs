//! Tells a job's bubble from its exposed communication, and divides that by kind.
//!
//! The bubble is what an [ideal](super::ideal) network leaves. A kind is charged with what the [pacers](super::pacers) have
//! lost to it beyond what they lose there.

use warpsim_model::Time;

use super::executor::Progress;
use super::plan::{SlowStages, Training};
use super::recipe::Sharding;
use crate::traffic::job::split::Split;
use crate::traffic::job::transformer::grid::KINDS;
use crate::traffic::job::transformer::grid::Kind::{self, Context, Data, Expert, Pipeline, Tensor};

impl Training {
    /// What a rank has lost to each [`Kind`], as far as that delays the job.
    ///
    /// Only the first stage's waits for weights and gradients count: it begins and ends an iteration, and the others wait in
    /// its shadow. But if those move once, they slow the first and the last micro-batch at every stage in turn.
    pub(super) fn lost(&self, progress: &Progress) -> [Time; 5] {
        let mut lost = progress.clock.lost;
        if self.grid.place(Pipeline, progress.rank) > 0 {
            lost[Data as usize] =
                if self.sharding == Sharding::Full { Time::ZERO } else { progress.clock.slowed_by_data };
        }
        lost
    }

    /// `lost` is what the pacers of all stages together have lost to each kind in an iteration.
    pub(super) fn divide_idle_time(&self, split: &mut Split, lost: impl Fn(Kind) -> f64) {
        let even = self.run_ideally([&SlowStages::new()]);
        let ideal = match &self.pacers.slow_replicas[..] {
            [] => even,
            slow => self.run_ideally(slow.iter().map(|(_, stages)| stages)),
        };
        split.bubble = (ideal.time.round() as u64).clamp(split.computing, split.iteration) - split.computing;
        let exposed = split.exposed() as f64;

        let for_network = |kind: Kind| (lost(kind) - ideal.lost[kind as usize]).max(0.0);
        // A wait within a pass also holds up the other stages, while the pipeline fills and drains.
        let stretch = if even.busy > 0.0 { even.time / even.busy } else { 1.0 };
        let [tensor, context, expert] = [Tensor, Context, Expert]
            .map(|kind| for_network(kind) / f64::from(self.pipeline.stages) * stretch);
        let mut data = for_network(Data) * if self.sharding == Sharding::Full { stretch } else { 1.0 };
        let mut pipeline = 0.0;
        if self.pipeline.stages > 1 {
            let left = (exposed - tensor - context - expert).max(0.0);
            (data, pipeline) = (data.min(left), (left - data).max(0.0));
        }

        let scale = exposed / (tensor + context + expert + data + pipeline).max(1.0);
        let mut parts = [tensor, context, expert, data, pipeline].map(|part| (part * scale) as u64);
        let rounded_off = split.exposed() as i64 - parts.iter().sum::<u64>() as i64;
        let largest = parts.iter_mut().max().expect("there are five");
        *largest = largest.saturating_add_signed(rounded_off);
        split.by_kind = Some(KINDS.map(|kind| (kind.name(), parts[kind as usize])));
    }
}
