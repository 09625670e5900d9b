//! What a model can tell of good partitions before it has run, beyond its layout.

use warpsim_model::{FastPaths, LpId, Model};

/// By default nothing is known.
#[derive(Clone, Debug, Default)]
pub struct Outlook {
    /// See [`FastPaths::expected_flows`](warpsim_model::FastPaths::expected_flows).
    pub flows: Vec<[LpId; 2]>,
}

impl Outlook {
    /// It may take a fraction of a second.
    pub fn of(model: &impl Model) -> Self {
        Self { flows: model.fast_paths().expected_flows() }
    }
}
