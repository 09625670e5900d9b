//! What a connection takes from its path.

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};

use crate::path::Way;

#[derive(Clone, Copy, PartialEq, Portable)]
pub struct Terms {
    /// That of its longest way, which its timeout allows for.
    pub slowest_round_trip: Time,
    /// How much of a round trip goes on transmitting.
    pub on_wires: Time,
    pub timeout: Time,
    pub profile: ProfileId,
    /// Without the detours that have ended.
    pub way: Way,
}

/// Its place among the [profiles](super::Profile).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Portable)]
pub struct ProfileId(pub(super) u32);
