//! Sets, maps and queues for an LP's state.

pub mod capacity;
pub mod flat_map;
pub mod port_set;
pub mod portable_map;
