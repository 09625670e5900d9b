//! Which format a trace is in.

use std::path::Path;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::text_file;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    /// A table with the columns `time_ps,source,destination,bytes`.
    Csv,
    /// A GOAL schedule, as text (`.goal`).
    Goal,
    /// An htsim connection matrix (`.cm` or `.tm`).
    Htsim,
    /// A Chakra trace, by rank 0's file (`.0.et`).
    Chakra,
    /// A list of flows for HPCC's or SimAI's ns-3.
    Ns3,
    /// A SimAI workload, as AICB writes it.
    Simai,
}

impl Format {
    /// The one that a file's name suggests.
    pub fn of_name(path: &str) -> Option<Self> {
        let path = path.to_ascii_lowercase();
        match Path::new(path.trim_end_matches(".gz")).extension()?.to_str()? {
            "goal" => Some(Self::Goal),
            "cm" | "tm" => Some(Self::Htsim),
            "et" => Some(Self::Chakra),
            _ => None,
        }
    }

    /// The one that a file's first word suggests.
    pub fn of_text(text: &str) -> Self {
        let mut lines =
            text_file::lines(text).map(|(_, line)| Vec::from_iter(line.split_whitespace().take(2)));
        let [first, second] = [(); 2].map(|()| lines.next().unwrap_or_default());
        let is_count = |word: &str| word.parse::<u64>().is_ok();
        match first[..] {
            ["num_ranks", _] => Self::Goal,
            ["Nodes", count] if is_count(count) => Self::Htsim,
            [count] if is_count(count) && second.iter().all(|word| is_count(word)) => Self::Ns3,
            [policy, ..] if policy.starts_with("HYBRID_") || policy == "MICRO" => Self::Simai,
            _ => Self::Csv,
        }
    }
}
