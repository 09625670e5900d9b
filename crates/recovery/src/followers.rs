//! What the leader knows of the hosts that follow it.

use std::collections::BTreeMap;
use std::time::Duration;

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
