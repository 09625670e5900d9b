//! From when an epoch counts its wait for the [leases](crate::lease) of absent hosts. If each began that wait afresh,
//! failures that came more often would stop all commits.

use std::time::Duration;

use crate::followers::Followers;
use crate::{HostId, Plan};

/// A leader's epochs in a row that have had the same members, none of which has restarted or had another leader meanwhile.
/// No other host can have got a lease from those members since the first began, so the wait for that need not begin again.
#[derive(Default)]
pub(crate) struct Tenure {
    /// Each member's host, incarnation, and count of changes of leader.
    members: Vec<(HostId, u64, u32)>,
    since: Duration,
}

impl Tenure {
    /// Takes note of an epoch that begins now. Returns when the first of the row began.
    pub fn note_epoch(&mut self, now: Duration, plan: &Plan, followers: &Followers) -> Duration {
        let changes = |host| followers[&host].status.interruptions.changes_of_leader;
        let members =
            Vec::from_iter(plan.members.iter().map(|it| (it.host, it.incarnation, changes(it.host))));
        if members != self.members {
            *self = Self { members, since: now };
        }
        self.since
    }
}
