//! What a host tells its leader of the run's past.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use warpsim_catalog::RunId;
use warpsim_model::Time;

use super::Memory;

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
