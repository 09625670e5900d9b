//! The network's live links at one time.

use std::collections::HashMap;
use std::ops::Range;

use foldhash::fast::FixedState;
use warpsim_model::Time;

use crate::ids::{PortId, RouterId};
use crate::spans::is_within;
use crate::topology::{Topology, Wire};

/// A map that is only looked up, so that its order has no effect.
pub type Table<K, V> = HashMap<K, V, FixedState>;

/// When each port is held to be dead. Both ends of a link always agree.
pub type DeadPorts = Table<(RouterId, PortId), Vec<Range<Time>>>;

pub struct Map<'a> {
    pub dead: &'a DeadPorts,
    pub topology: &'a dyn Topology,
    pub now: Time,
}

impl Map<'_> {
    pub fn is_live(&self, wire: Wire) -> bool {
        is_live(self.dead, wire.router, wire.port, self.now)
    }
}

pub fn is_live(dead: &DeadPorts, router: RouterId, port: PortId, time: Time) -> bool {
    dead.get(&(router, port)).is_none_or(|spans| !is_within(spans, time))
}
