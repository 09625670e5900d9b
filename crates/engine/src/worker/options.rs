//! What a worker is told.

use std::str::FromStr;

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Time};

/// How to run. None of it can change a result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Options {
    /// How far past GVT to run.
    pub optimism: Optimism,
    /// The most that a worker may hold for speculation.
    pub memory: Bytes,
    /// Stop with a cut at this time.
    pub until: Option<Time>,
    /// Cut at these times too, besides when asked.
    pub cut_at: Vec<Time>,
    /// The grain of the work.
    pub tuning: Tuning,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            optimism: Optimism::Auto,
            memory: Bytes(64 << 20),
            until: None,
            cut_at: Vec::new(),
            tuning: Tuning::default(),
        }
    }
}

/// How far past GVT a worker may run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Optimism {
    /// As far as pays.
    Auto,
    /// As far as memory allows.
    Unbounded,
    /// This far, safe or not.
    Within(Time),
    /// Only as far as lookahead proves safe, so that no handler ever sees a speculative state.
    None,
}

impl FromStr for Optimism {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "auto" => Ok(Self::Auto),
            "unbounded" => Ok(Self::Unbounded),
            "none" => Ok(Self::None),
            time => time
                .parse()
                .map(Self::Within)
                .map_err(|error| format!("{error}; or use auto, unbounded or none")),
        }
    }
}

/// The grain of a worker's work. Amounts of work are in events.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tuning {
    /// The weight of a block of LPs.
    pub block_weight: u64,
    /// How much safe work to do before looking at the input again.
    pub safe_stretch: usize,
    /// How much speculative work to do before looking at the input again.
    pub speculative_stretch: usize,
    /// How much work to do in a round before reporting, if there is that much to do.
    pub round: usize,
    /// The most work that a round's waiting can make up for, if speculation wastes it.
    pub most_leisure: u64,
    /// With so many speculative events in hand, or an eighth as many safe ones, a quick round is long enough.
    pub ample: usize,
}

impl Tuning {
    /// The grain for workers that share cores, whose every wasted event takes time from another.
    #[must_use]
    pub fn for_shared_cores(self) -> Self {
        Self { most_leisure: 0, ..self }
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            block_weight: 8192,
            safe_stretch: 16_384,
            speculative_stretch: 256,
            round: 256,
            most_leisure: 16_384,
            ample: 4096,
        }
    }
}
