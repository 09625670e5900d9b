//! Sets, maps and queues for an LP's state.

pub(crate) mod capacity;
pub(crate) mod flat_map;
pub(crate) mod port_set;
pub(crate) mod portable_map;
