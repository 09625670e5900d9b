//! What a worker is told, and what it counts.

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Time};

use super::Optimism;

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

macro_rules! counts {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// What workers have done. Unlike a result, it differs from run to run.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        pub struct Activity {
            /// Rounds of GVT, which all workers share.
            pub gvt_rounds: u64,
            $($(#[$doc])* pub $name: u64,)*
        }

        impl Activity {
            /// Adds what another worker did at the same time.
            pub fn merge(&mut self, other: Self) {
                self.gvt_rounds = self.gvt_rounds.max(other.gvt_rounds);
                $(self.$name += other.$name;)*
            }
        }
    };
}

counts! {
    /// Events run, whether or not they were undone later. Coasting forward is not counted.
    processed,
    /// Those of them that were run on speculation.
    speculated,
    /// Events undone.
    rolled_back,
    /// Sent events that were cancelled, within a worker or between two.
    anti_messages,
    /// Sends of undone events that were repeated, and so needed no anti-message.
    spared,
    /// Anti-messages that cancelled more events in turn.
    cascades,
    /// Impossible states met.
    suspensions,
    /// Events that came to a suspended LP, and so were not run.
    deferred,
    /// Suspensions ended by an anti-message.
    woken_by_anti_message,
    /// Suspensions ended by a straggler.
    woken_by_straggler,
    /// Maintenance events put back, because they sent real ones when the run might have ended.
    doubted,
    /// Rounds in which the memory limit stopped speculation.
    memory_stalls,
}
