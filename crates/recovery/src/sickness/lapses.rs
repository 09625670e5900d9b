//! Finding out that the leader's own network is at fault.
//!
//! A host that loses touch with its leader although it kept running has had a *lapse*. Either end of their link may be
//! to blame. If most hosts have lapses, and not just once, it is the end that they have in common.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Config, HostId, timeouts};

/// What has interrupted a host since it started.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Interruptions {
    /// The time for which it was not running.
    pub paused: Duration,
    /// See [`crate::pauses`].
    pub keeps_pausing: bool,
    pub changes_of_leader: u32,
}

#[derive(Default)]
pub(crate) struct Lapses {
    /// Each host's incarnation and interruptions, when it was last heard.
    last_heard: BTreeMap<HostId, (u64, Interruptions)>,
    /// When each host's last lapse was, and whether it had had another shortly before.
    recent: BTreeMap<HostId, (Duration, bool)>,
}

impl Lapses {
    /// Takes note of a status from a host, which the leader may have suspected until now.
    pub fn note(
        &mut self,
        now: Duration,
        (host, incarnation): (HostId, u64),
        its: Interruptions,
        was_suspected: bool,
        config: &Config,
    ) {
        let had_lost_touch = self.had_lost_touch((host, incarnation), its, was_suspected);
        if let Some((_, before)) = self.last_heard.insert(host, (incarnation, its))
            && had_lost_touch
            && its.paused.saturating_sub(before.paused) < timeouts::heartbeat(config.size)
        {
            self.recent.insert(host, (now, self.recent.contains_key(&host)));
        }
    }

    /// Whether such a status is from a host that has not restarted, though it or the leader has given the other up.
    pub fn had_lost_touch(
        &self,
        (host, incarnation): (HostId, u64),
        its: Interruptions,
        was_suspected: bool,
    ) -> bool {
        self.last_heard.get(&host).is_some_and(|&(known, before)| {
            known == incarnation && (was_suspected || its.changes_of_leader != before.changes_of_leader)
        })
    }

    /// Whether a host kept being paused when it was last heard.
    pub fn keeps_pausing(&self, host: HostId) -> bool {
        self.last_heard.get(&host).is_some_and(|(_, its)| its.keeps_pausing)
    }

    /// The hosts that have lately had lapses, if those are the leader's fault.
    pub fn due_to_leader(&mut self, now: Duration, config: &Config) -> Option<Vec<HostId>> {
        self.recent.retain(|_, (at, _)| now - *at < timeouts::LAPSE);
        let are_most = config.is_majority(self.recent.len());
        let has_recurred = self.recent.values().any(|&(_, is_repeated)| is_repeated);
        (are_most && has_recurred).then(|| self.recent.keys().copied().collect())
    }
}
