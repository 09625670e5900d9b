//! What a leader learns of the run's past, from the authority and from the hosts.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use warpsim_catalog::RunId;
use warpsim_model::Time;

use super::Memory;

/// What an authority holds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Latest {
    pub run: RunId,
    /// It may leave out what the epoch's plan knows already.
    pub time: Time,
    /// Its [generation](Memory::generation_of). The leader adds that, from what the disks remember.
    pub generation: u32,
}

/// Why there is no answer yet.
pub(super) enum Holdup {
    /// One is on its way.
    Pending,
    /// What must happen first, in words for the user.
    Until(String),
}

/// What a host tells its leader of the run's past.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Knowledge {
    /// What the folders on its disk remember.
    pub memory: Memory,
    /// Its [`Config::launchers`](crate::Config::launchers).
    pub launchers: BTreeSet<RunId>,
    /// The runs in which it has caught up since it started. It then knows every commit that it has ever recorded, whatever
    /// its disk has lost.
    pub caught_up: BTreeSet<RunId>,
    /// The run whose id it has synced since it started.
    pub synced: Option<RunId>,
    /// The last commit when a launcher had it catch up, if one did. It may have listed its disk before that.
    pub launchers_commit: Time,
    /// Whether it has been in an epoch that read the authority, or was started by a launcher that has shown a commit.
    pub has_listened: bool,
    /// Whether etcd has answered it, while it does not answer the leader.
    pub reaches_etcd: bool,
    /// Whether it is [to leave](crate::Input::Leave).
    pub is_leaving: bool,
}
