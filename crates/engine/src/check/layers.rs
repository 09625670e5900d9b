//! Holds events to what a model says of its [layers](Model::layers).

use warpsim_model::kernel::Envelope;
use warpsim_model::{Impossible, Layers, Model, Time, ensure};

use crate::Owners;

/// It tries two partitions: one that cuts every seam, and one that cuts only the longest.
pub(super) struct LayerCheck {
    segments: Owners,
    partitions: Vec<(Owners, Layers)>,
}

impl LayerCheck {
    pub fn new(model: &impl Model) -> Self {
        let layout = model.layout();
        let longest = layout.iter().map(|segment| segment.lookahead).max().unwrap_or_default();
        let partitions = [Time::ZERO, longest].into_iter().filter_map(|least| {
            let owners = Owners::cut_at(&layout, least);
            owners.layers(model).map(|layers| (owners, layers))
        });
        Self { partitions: partitions.collect(), segments: Owners::cut_at(&layout, Time::ZERO) }
    }

    pub fn check<E: std::fmt::Debug>(
        &self,
        cause: &Envelope<E>,
        sent: &Envelope<E>,
    ) -> Result<(), Impossible> {
        let (ends, delay) = ([cause.to, sent.to], sent.key.time() - cause.key.time());
        let parts = |owners: &Owners| owners.rank_of(cause.to.0) != owners.rank_of(sent.to.0);
        for (owners, layers) in &self.partitions {
            let between = &layers.of_lps[cause.to.min(sent.to).index()..=cause.to.max(sent.to).index()];
            ensure!(
                layers.allow(ends.map(|lp| layers.of_lps[lp.index()]), delay, parts(owners))
                    || !parts(&self.segments) && between.iter().all(|&layer| layer == between[0]),
                "{:?} takes {delay}, and `Model::layers` has no passage for it",
                sent.event
            );
        }
        Ok(())
    }
}
