//! Chakra execution traces: a graph of computations, collectives, sends and receives for each rank.
//!
//! ```text
//!  files ─▶ format ─▶ rank_trace ─▶ linking ─▶ graph ─▶ turns ─▶ replay
//!            pytorch, work ─┘   groups ─┘                 └─▶ cycles
//! ```

mod cycles;
mod files;
mod format;
mod graph;
mod groups;
mod keys;
mod linking;
mod pytorch;
mod rank_trace;
mod replay;
mod turns;
mod work;

pub use self::keys::ChakraKeys;
pub use self::replay::{Replay, job};
