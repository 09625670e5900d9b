//! What the user is told while a run goes on, and when it ends.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use warpsim_catalog::CommitDelta;
use warpsim_model::Time;

use crate::HostId;

/// The process ids of one host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pids {
    /// Its own.
    pub host: u32,
    /// Its workers'.
    pub workers: Vec<u32>,
}

/// What the user is told.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Announcement {
    /// An epoch's processes are running.
    Started {
        /// Who leads it.
        leader: HostId,
        /// Each member's processes.
        roster: Arc<Vec<(HostId, Pids)>>,
        /// The last commit that its hosts know of. `Resumed` must wait for the authority to confirm that, and so may come late.
        last_commit: Time,
    },
    /// Work goes on from the checkpoint of this time.
    Resumed(Time),
    /// The last commit's checkpoint is lost, and is being computed again.
    Recomputing {
        /// From the checkpoint of this time.
        from: Time,
        /// The time of the lost one.
        to: Time,
    },
    /// A checkpoint is durable, and the authority has it.
    Commit(CommitDelta),
    /// Work is about to be divided afresh, though nothing has failed.
    Moving(Move),
    /// Something went wrong, and the run copes.
    Notice(String),
}

/// Why work is moved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Move {
    /// This host holds the others up, for this reason, and is left out.
    Evict(HostId, String),
    /// A host that was left out is tried again.
    Retry,
    /// Some hosts have far more work than others.
    Uneven,
    /// This many hosts would be quicker, for this reason.
    Resize(usize, String),
    /// These hosts are to leave the run.
    Leave(Vec<HostId>),
}

/// How a run ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// With a result or a diagnostic: the bytes of [`Input::Published`](crate::Input::Published).
    Published(Vec<u8>),
    /// With this commit, at or past the time to stop at.
    Reached(CommitDelta),
    /// It can't go on, for this reason.
    Failed(String),
    /// It can't do what was asked, for this reason, and trying again won't help.
    Refused(String),
    /// It goes on, but this host has left it. The flag says whether it has handed over.
    Left(bool),
    /// All its hosts were to leave, so it has stopped: at a commit of this time, if they could make one.
    Preempted(Option<Time>),
}
