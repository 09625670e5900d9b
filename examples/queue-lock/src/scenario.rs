//! The keys of a scenario, and the checks on them.

use schemars::{JsonSchema, Schema};
use serde::Deserialize;
use warpsim_model::{Bytes, FromScenario, Inputs, Invalid, Time, schema_of};

/// Nodes that take turns with one lock.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct QueueLock {
    /// The seed of all random numbers.
    #[serde(default)]
    pub seed: u64,
    /// How many nodes there are.
    pub nodes: u16,
    /// How often each wants the lock.
    pub turns: u32,
    /// How long any message takes.
    pub latency: Time,
    /// How long a node works with the lock.
    pub work: Time,
    /// The mean time between one turn of a node and its next request.
    pub think: Time,
    /// Whether nodes follow the first draft of the protocol.
    #[serde(default)]
    pub planted_bug: bool,
}

impl FromScenario for QueueLock {
    const NAME: &'static str = "queue-lock";
    const VERSION: u32 = 1;
    type Scenario = Self;

    fn build(given: Self, _: &mut dyn Inputs) -> Result<Self, Invalid> {
        if given.nodes == 0 {
            return Err(Invalid::new("nodes", "nobody would hold the lock", "use 1 or more"));
        }
        Ok(given)
    }

    fn schema() -> Option<Schema> {
        Some(schema_of::<Self>())
    }

    fn describe(&self) -> Vec<String> {
        vec![format!("{} nodes want the lock {} times each", self.nodes, self.turns)]
    }

    fn footprint(&self) -> (Bytes, &'static str) {
        (Bytes(200) * self.nodes.into(), "nodes")
    }
}
