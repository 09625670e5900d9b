//! What a host tells whoever runs it.

use serde::{Deserialize, Serialize};
use warpsim_recovery::Announcement;
use warpsim_runtime::Progress;

use crate::Publication;

/// Something for the user to see.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bulletin {
    /// Whose word it is, so that whoever hears many hosts can pick one.
    pub voice: Voice,
    /// What it says.
    pub item: Item,
}

/// A host's standing in its epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Voice {
    /// It leads a quorum.
    Leader,
    /// It leads hosts that are no quorum.
    Minority,
    /// It repeats its leader.
    Follower,
}

/// The contents of a [`Bulletin`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Item {
    /// From the recovery protocol.
    Announcement(Announcement),
    /// From the workers.
    Progress(Progress),
    /// The files of a run that is over, for a launcher that can't see this host's disk.
    Files(Publication),
}
