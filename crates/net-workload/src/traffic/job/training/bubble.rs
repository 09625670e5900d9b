//! Tells a job's bubble from its exposed communication, and divides that by kind.
//!
//! The bubble is what an [ideal](super::ideal) network leaves. A kind is charged with what the [pacers](super::pacers) have
//! lost to it beyond what they lose there, as far as that delays the job. All charges are then scaled alike.

use warpsim_model::Time;

use super::executor::Progress;
use super::ideal::Delays;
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

    /// `lost` is what the pacers of all stages together have lost to each kind in an iteration. The mean message between
    /// stages has taken `transit`.
    pub(super) fn divide_idle_time(&self, split: &mut Split, lost: impl Fn(Kind) -> f64, transit: Time) {
        let evenly = |delays| self.run_ideally([&SlowStages::new()], delays);
        let even = evenly(Delays::default());
        let ideal = match &self.pacers.slow_replicas[..] {
            [] => even,
            slow => self.run_ideally(slow.iter().map(|(_, stages)| stages), Delays::default()),
        };
        split.set_ideal(ideal.time.round() as u64);
        let exposed = split.exposed() as f64;

        let for_network = |kind: Kind| (lost(kind) - ideal.lost[kind as usize]).max(0.0);
        let [tensor, context, expert] =
            [Tensor, Context, Expert].map(|kind| for_network(kind) / f64::from(self.pipeline.stages));
        let (data, is_full) = (for_network(Data), self.sharding == Sharding::Full);
        // A wait within a pass also holds up the other stages. Running the pipeline with such waits tells how much, and
        // running it with slow messages as well tells what those add.
        let (mut stretch, mut pipeline) = (1.0, 0.0);
        if self.pipeline.stages > 1 {
            let in_passes = tensor + context + expert + if is_full { data } else { 0.0 };
            let step = Time((in_passes / even.steps).ceil() as u64);
            let mut slowed = even.time;
            if step > Time::ZERO {
                slowed = evenly(Delays { step, send: Time::ZERO }).time;
                stretch = ((slowed - even.time) / (step.0 as f64 * even.steps)).max(1.0);
            }
            pipeline = (evenly(Delays { step, send: transit }).time - slowed).max(0.0);
        }
        let [tensor, context, expert] = [tensor, context, expert].map(|it| it * stretch);
        let data = if is_full { data * stretch } else { data };

        let scale = exposed / (tensor + context + expert + data + pipeline).max(1.0);
        let mut parts = [tensor, context, expert, data, pipeline].map(|part| (part * scale) as u64);
        let rounded_off = split.exposed() as i64 - parts.iter().sum::<u64>() as i64;
        let largest = parts.iter_mut().max().expect("there are five");
        *largest = largest.saturating_add_signed(rounded_off);
        split.by_kind = Some(KINDS.map(|kind| (kind.name(), parts[kind as usize])));
    }
}
