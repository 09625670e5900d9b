//! What a model can tell of good partitions before it has run, beyond its layout.

use std::collections::{BTreeMap, BTreeSet};

use warpsim_model::{LpId, Model, Time};

use crate::fronts::Fronts;
use warpsim_catalog::Owners;

/// By default nothing is known.
#[derive(Clone, Debug, Default)]
pub struct Outlook {
    /// See [`Model::expected_flows`].
    pub flows: Vec<[LpId; 2]>,
    /// The virtual time that an exchange covers, by the lookahead at which hosts are cut, where skewed fronts make that more.
    pub strides: BTreeMap<Time, Time>,
}

impl Outlook {
    /// It may take a fraction of a second.
    pub fn of(model: &impl Model) -> Self {
        let layout = model.layout();
        let stride = |lookahead| {
            let layers = Owners::cut_at(&layout, lookahead).layers(model)?;
            Some((lookahead, Fronts::new(&layers, lookahead).map_or(lookahead, |it| it.stride(lookahead))))
        };
        let lookaheads = BTreeSet::from_iter(layout.iter().map(|segment| segment.lookahead));
        Self { flows: model.expected_flows(), strides: lookaheads.into_iter().map_while(stride).collect() }
    }

    /// The virtual time that an exchange covers, between hosts that have this `lookahead`.
    pub fn stride(&self, lookahead: Time) -> Time {
        self.strides.get(&lookahead).copied().unwrap_or(lookahead)
    }
}
