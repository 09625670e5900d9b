//! Which of the hosts that have listed their disks are there now.

use std::collections::{BTreeMap, BTreeSet};

use crate::attendance::Attendance;
use crate::followers::Followers;
use crate::parts::Receipt;
use crate::sickness::eviction::{Evictions, Penalty};
use crate::{Config, HostId, Member, Plan, RosterVersion};

/// Tells one of a host's listings from another.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Listing {
    pub incarnation: u64,
    pub receipt: Receipt,
    pub is_quarantined: bool,
}

#[derive(Default, PartialEq)]
pub(super) struct Presence {
    roster: RosterVersion,
    /// The hosts that answer, and whose disks are known.
    pub known: BTreeSet<HostId>,
    /// Those of them that may be given copies, where the roster now says that they are. The epoch notices if one is lost.
    pub members: Vec<Member>,
    /// Those that can be asked for files. They include hosts that are leaving, or left out.
    pub sources: BTreeSet<HostId>,
    /// The hosts that are to leave, or have just left.
    pub leavers: BTreeSet<HostId>,
}

impl Presence {
    pub fn of(
        listings: &BTreeMap<HostId, Listing>,
        (plan, attendance): (&Plan, &Attendance),
        followers: &Followers,
        evictions: &Evictions,
        config: &Config,
    ) -> Self {
        let leaving =
            followers.iter().filter(|(_, it)| it.status.knowledge.is_leaving).map(|(&host, _)| host);
        let leavers = BTreeSet::from_iter(leaving.chain(evictions.with(Penalty::Leaving)));
        let mut presence = Self { roster: config.roster.version, leavers, ..Self::default() };
        for (&host, &Listing { incarnation, is_quarantined, .. }) in listings {
            if followers.get(&host).is_none_or(|follower| follower.incarnation != incarnation) {
                continue;
            }
            presence.known.insert(host);
            // The members know the addresses only of the guests that the plan names.
            let has_address = !config.guests.contains_key(&host) || plan.guests.contains_key(&host);
            if has_address && (!is_quarantined || presence.leavers.contains(&host)) {
                presence.sources.insert(host);
            }
            let is_needed = plan.needs(host);
            if attendance.counts(host) && (is_needed || !presence.leavers.contains(&host)) {
                presence.members.push(Member {
                    host,
                    incarnation,
                    location: config.locations[&host],
                    is_listed: config.is_voter(host),
                    workers: plan.member(host).map_or(0, |member| member.workers),
                    stolen: 0,
                    replicas: Vec::new(),
                    is_needed,
                });
            }
        }
        presence
    }

    pub fn is_member(&self, host: HostId) -> bool {
        self.members.binary_search_by_key(&host, |member| member.host).is_ok()
    }
}
