//! What a sender remembers of the lasting connections that have nothing to send.
//!
//! A connection's path follows from its ends, and its packet numbers begin again, so all that is left is its congestion
//! state. Where that is as good as new, nothing is kept.

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};
use warpsim_net_base::containers::portable_map::PortableMap;
use warpsim_net_base::ids::EndpointId;
use warpsim_net_design::part::Lane;

/// The state of a connection that has been idle for longer expires.
const LONGEST_IDLE: Time = Time::from_ns(10_000_000);
/// When there are twice as many, all but those that were busy last expire too.
const KEPT: usize = 128;

/// The state of each, with the time since which it has been idle.
#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct IdleConnections<S>(PortableMap<(EndpointId, Lane), (Time, S)>);

impl<S> Default for IdleConnections<S> {
    fn default() -> Self {
        Self(PortableMap::default())
    }
}

impl<S> IdleConnections<S> {
    pub fn keep(&mut self, key: (EndpointId, Lane), state: S, now: Time) {
        self.0.entry(key, || (now, state));
        if self.0.len() >= 2 * KEPT {
            let mut by_age = Vec::from_iter(self.0.iter().map(|(&key, &(since, _))| (since, key)));
            by_age.sort_unstable();
            by_age[..KEPT].iter().for_each(|&(_, key)| _ = self.0.remove(key));
        }
    }

    #[inline(always)]
    pub fn has(&self, key: (EndpointId, Lane)) -> bool {
        !self.0.is_empty() && self.0.get(key).is_some()
    }

    #[inline(always)]
    pub fn take(&mut self, key: (EndpointId, Lane), now: Time) -> Option<S> {
        if self.0.is_empty() {
            return None;
        }
        let (since, state) = self.0.remove(key)?;
        (now - since <= LONGEST_IDLE).then_some(state)
    }
}
