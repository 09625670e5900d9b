//! What the leader knows of the hosts that follow it.

use std::collections::BTreeMap;
use std::time::Duration;

use warpsim_model::Time;

use crate::HostId;
use crate::message::{Report, Status};
use crate::parts::Assembly;

/// The hosts that follow a leader and are not suspected, itself included.
pub(crate) type Followers = BTreeMap<HostId, Follower>;

pub(crate) struct Follower {
    pub incarnation: u64,
    pub status: Status,
    /// What it has listed, until it begins to work.
    pub report: Assembly<Report>,
    pub arrived: Duration,
    pub heard: Duration,
}

/// The time of the last commit that any of them knows of.
pub(crate) fn latest_floor(followers: &Followers) -> Time {
    followers.values().map(|it| it.status.floor.unwrap_or(it.status.etcd.floor)).max().unwrap_or_default()
}
