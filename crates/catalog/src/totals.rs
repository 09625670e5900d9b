//! What any set of committed events adds up to.

use std::fmt;

use serde::{Deserialize, Serialize};
use warpsim_model::Time;

/// The count and the fingerprint of a set of events.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// How many were real.
    pub real: u64,
    /// How many were maintenance events.
    pub maintenance: u64,
    /// The time of the last real one.
    pub end: Time,
    /// Their fingerprint.
    pub digest: Digest,
}

impl Totals {
    /// How many events there were.
    #[inline]
    pub fn events(&self) -> u64 {
        self.real.wrapping_add(self.maintenance)
    }

    /// Adds the totals of other events.
    #[inline]
    pub fn merge(&mut self, other: Self) {
        self.real = self.real.wrapping_add(other.real);
        self.maintenance = self.maintenance.wrapping_add(other.maintenance);
        self.end = self.end.max(other.end);
        self.digest.0 = self.digest.0.wrapping_add(other.digest.0);
    }
}

/// The sum of a 128-bit hash of each event's key (time and sender), receiver and payload. Being a
/// sum, it does not depend on who committed what, or when. It detects accidents, not forgery.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(pub u128);

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:032x}", self.0)
    }
}
