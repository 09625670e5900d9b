//! What hosts report, for tests.

use std::sync::Arc;

use warpsim_catalog::{CheckpointId, CommitDelta, EpochId, HostId};
use warpsim_cluster::Status;
use warpsim_model::Time;
use warpsim_recovery::Announcement;
use warpsim_runtime::Progress;

pub fn started(last_commit: u64) -> Status {
    let (leader, roster, last_commit) = (HostId(0), Arc::default(), Time(last_commit));
    Status::Announcement(Announcement::Started { leader, roster, last_commit })
}

pub fn progress(time: u64) -> Status {
    Status::Progress(Progress { time: Time(time), committed: 0, processed: 0, rolled_back: 0 })
}

pub fn commit(time: u64) -> Status {
    let checkpoint = CheckpointId { time: Time(time), epoch: EpochId::default() };
    let commit = CommitDelta { checkpoint, totals: Default::default(), pieces: Vec::new() };
    Status::Announcement(Announcement::Commit(commit))
}

pub fn resumed(time: u64) -> Status {
    Status::Announcement(Announcement::Resumed(Time(time)))
}
