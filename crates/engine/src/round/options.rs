//! The settings of a parallel run.

use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Time};

/// How to run. None of it can change a result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Options {
    /// How far past GVT to run.
    pub optimism: Optimism,
    /// Whether the model is called only as the reference calls it: by its handler alone, with no quanta, and by `start`
    /// and `finish` in the order of the LPs. That is slow, and is for passing a failure. It needs [`Optimism::None`].
    pub is_cautious: bool,
    /// The most that a worker may hold for speculation.
    pub memory: Bytes,
    /// Stop with a cut at this time.
    pub until: Option<Time>,
    /// Cut at these times too, besides when asked.
    pub cut_at: Vec<Time>,
    /// Sizes and thresholds that affect only speed.
    pub tuning: Tuning,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            optimism: Optimism::Auto,
            is_cautious: false,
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

/// Sizes and thresholds that affect only speed. Amounts of work are in events.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tuning {
    /// The weight of a block of LPs.
    pub block_weight: u64,
    /// A worker's LPs stay in its cache, with what they point to, if they take no more bytes than this.
    pub cache: usize,
    /// How much safe work to do in one step of a worker at most.
    pub safe_stretch: usize,
    /// How much work of any kind to do in one step at least, if there is that much.
    pub least_step: usize,
    /// Whether each call that [advances](warpsim_model::Advance) an LP is split at random, to check that this changes nothing.
    pub splits_calls: bool,
    /// Whether quanta use the model's hops and `advance`. Without them, a check can tell what else is to blame.
    pub skips_handlers: bool,
    /// A quantum may have so many late events, however few it began with.
    pub most_late: usize,
    /// A stage of a quantum has leaders only if it has so many events. Fewer are quicker to sort.
    pub least_lined_up: usize,
    /// The most speculative work that a worker's own blocks do in one round.
    pub speculation: usize,
    /// A round with no more events and blocks than this is quicker if one worker does all of it.
    pub solo_round: u64,
    /// A lone host may merge its blocks as for one worker, while its rounds are solo or a lookahead has fewer events than
    /// this. With zero it never does.
    pub thin_round: u64,
    /// Whether events for other hosts are sorted to compress them, which pays only on a slow network.
    pub compresses: bool,
    /// A worker sends packets and credits before the round ends, once it has so many bytes of them for one link.
    pub full_lanes: usize,
    /// Once it has no task left, it does so from this many on. Fewer wait for the link, which joins all workers' in one frame.
    pub least_lanes: usize,
    /// A worker sorts its mail for blocks before the round ends, once it has so many events for each task.
    pub full_mailbox: usize,
    /// About how many nanoseconds a round takes, however few events it has.
    pub round_time: u64,
    /// About how many it takes to move a unit of weight to another block, with its pending events.
    pub move_time: u64,
    /// The blocks are reviewed when workers have waited this many nanoseconds for each of them.
    pub review_time: u64,
    /// The least wall time for which the window measures a width, unless the outcome is clear sooner.
    pub shortest_period: Duration,
    /// A long window may open after so many rounds of GVT in which nothing crossed at short notice. With zero, one opens
    /// whenever it can, whether or not that pays.
    pub quiet_rounds: u64,
    /// A round of GVT covers less than the lookahead if its busiest worker would otherwise commit more than this.
    /// A turn that has done so much leaves the rest of its safe events to the next round.
    pub round_work: u64,
    /// The most virtual time that an epoch's first round covers, while its work is not yet known.
    pub first_stride: Time,
    /// A calendar counts at least so many delays before it reconsiders the length of its buckets.
    pub census: usize,
    /// Until then they are as long as the model's least delay, if it has one, but no longer than this.
    pub first_bucket: Time,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            block_weight: 8192,
            cache: 256 << 10,
            safe_stretch: 16_384,
            least_step: 64,
            splits_calls: false,
            skips_handlers: true,
            most_late: 1 << 21,
            least_lined_up: 16,
            speculation: 4096,
            solo_round: 48,
            thin_round: 80,
            compresses: true,
            full_lanes: 256 << 10,
            least_lanes: 256 << 10,
            full_mailbox: 96,
            round_time: 10_000,
            move_time: 100,
            review_time: 10_000,
            shortest_period: Duration::from_millis(1),
            quiet_rounds: 2,
            round_work: 1 << 21,
            first_stride: Time::from_ns(1000),
            census: 1024,
            first_bucket: Time(1 << 21),
        }
    }
}
