//! How much memory a scenario's run is expected to take.

use std::collections::BTreeMap;

use warpsim_model::{Bytes, FromScenario};

/// What a process takes before it has a model.
pub const PROCESS: Bytes = Bytes(10 << 20);
/// What the smallest runs take beyond that by the time their files are written.
const LEAST_RUN: Bytes = Bytes(10 << 20);

#[derive(Default)]
pub struct MemoryEstimate {
    /// For the model and the files that it names.
    pub model: Bytes,
    /// The key that most decides it.
    pub key: &'static str,
    /// Why the run may take over twice as much.
    pub caveats: Vec<String>,
}

impl MemoryEstimate {
    pub fn of(model: &impl FromScenario, files: &BTreeMap<String, String>) -> Self {
        let (Bytes(footprint), key) = model.footprint();
        let text: usize = files.values().map(String::len).sum();
        Self { model: Bytes(footprint.saturating_add(text as u64)), key, caveats: model.footprint_caveats() }
    }

    /// The peak of a run in one process.
    pub fn total(&self) -> Bytes {
        Bytes(self.model.0.saturating_add(PROCESS.0 + LEAST_RUN.0))
    }
}
