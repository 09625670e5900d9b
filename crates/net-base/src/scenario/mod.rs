//! How a scenario's keys are read and checked, and the keys that more than one crate reads.

pub mod by_tier;
pub mod key_set;
pub mod keys;
mod link_keys;
pub mod number_or_text;
pub mod registry;
pub mod server_keys;
pub mod shared_key;
pub mod text_or_table;

pub use self::link_keys::{Latency, Links, Slow};
