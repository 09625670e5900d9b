//! What is measured of workers and their machine: time, memory, load and starvation.

pub(crate) mod load;
pub(crate) mod memory_gauge;
pub(crate) mod meter;
pub(crate) mod starvation;
pub(crate) mod time_breakdown;
pub(crate) mod timeline;
pub(crate) mod usage;
pub(crate) mod worker_stats;
