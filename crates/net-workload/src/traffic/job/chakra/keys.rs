//! What a scenario can say of a trace, and how it is told what is wrong with one.

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::{Bandwidth, Bytes, Invalid};

use crate::scenario::keys::Keys;
use crate::traffic::job::choice::Named;

#[derive(Deserialize, JsonSchema)]
pub struct ChakraKeys {
    /// The unit of a Chakra trace's `comm_size` and `tensor_size`. Default: `"1B"`.
    pub element: Option<Bytes>,
    /// The algorithm of each collective that has it and whose group suits it, or a table of one for each operation.
    /// Default: the library's choice.
    #[serde(default)]
    #[schemars(with = "Option<Named>")]
    pub algorithm: Named,
    /// The grid of ranks that a Chakra trace's `involved_dim` refers to, like ASTRA-sim's `npus_count`. The first varies
    /// fastest. Default: none.
    pub dimensions: Option<Vec<u32>>,
    /// A Chakra computation with no duration takes at least the time for its `tensor_size` at this rate.
    /// Default: `host.memory_bandwidth`, or no limit.
    pub memory_bandwidth: Option<Bandwidth>,
    /// The rate of a Chakra trace's loads, stores and file operations. Those that have a size and no duration need it.
    /// Default: none.
    pub storage_bandwidth: Option<Bandwidth>,
}

impl ChakraKeys {
    /// Each key, and whether the scenario has it.
    pub fn given(&self) -> [(&'static str, bool); 5] {
        [
            ("element", self.element.is_some()),
            ("algorithm", self.algorithm.is_given()),
            ("dimensions", self.dimensions.is_some()),
            ("memory_bandwidth", self.memory_bandwidth.is_some()),
            ("storage_bandwidth", self.storage_bandwidth.is_some()),
        ]
    }
}

/// Why a trace can't be run.
pub struct Flaw {
    key: &'static str,
    problem: String,
    fix: String,
}

impl Flaw {
    pub fn new(problem: String, fix: impl Into<String>) -> Self {
        Self { key: "file", problem, fix: fix.into() }
    }

    /// It is mended by this key, and not in the files.
    pub fn of_key(self, key: &'static str) -> Self {
        Self { key, ..self }
    }

    pub fn at(self, place: &str) -> Self {
        Self { problem: format!("{place}: {}", self.problem), ..self }
    }

    pub fn refusal(self, keys: Keys) -> Invalid {
        keys.invalid(self.key, self.problem, self.fix)
    }
}

impl From<String> for Flaw {
    fn from(problem: String) -> Self {
        Self::new(problem, "export the whole trace again")
    }
}
