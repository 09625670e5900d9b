//! Who leads once the leader is lost. Hosts take turns, and one whose turn has come *calls* the others, which then follow it.
//!
//! Where calls are slow, several hosts begin to lead before they hear of each other, and would each call all. So a new leader
//! first calls only its likely rivals, and goes on to more as fast as hosts come to follow it. See journal/busy-hosts.md.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::sickness::eviction::Evictions;
use crate::{Config, HostId};

/// A new leader calls so many of the hosts whose turns come first, and as many of those whose turns follow its own.
const RIVALS: usize = 8;
/// It calls so many more for each that follows it.
const CALLS_FOR_A_FOLLOWER: usize = 4;

/// The hosts by their turns: the first of each rack, then the second of each, and those that have offended last.
pub(crate) fn order(config: &Config, evictions: &Evictions) -> Vec<HostId> {
    let mut seen = BTreeMap::new();
    let mut order = Vec::from_iter(config.hosts().map(|host| {
        let before = seen.entry(config.locations[&host].rack).and_modify(|count| *count += 1).or_insert(0);
        (evictions.leadership_penalty(host), *before, host)
    }));
    order.sort();
    order.into_iter().map(|(.., host)| host).collect()
}

/// The hosts that a new leader has yet to call.
pub(crate) struct Calls {
    /// The next is last. Some may have been called out of turn.
    queue: Vec<HostId>,
    uncalled: BTreeSet<HostId>,
    made: usize,
    /// By then it calls all, whoever follows it. The hosts may need to learn that their own leader reaches too few.
    deadline: Duration,
}

impl Calls {
    pub fn new(mut queue: Vec<HostId>, me: HostId, deadline: Duration) -> Self {
        if let Some(turn) = queue.iter().position(|&host| host == me).filter(|&turn| turn > RIVALS) {
            queue[RIVALS..].rotate_left(turn - RIVALS);
        }
        queue.reverse();
        Self { uncalled: queue.iter().copied().collect(), queue, made: 0, deadline }
    }

    pub fn is_called(&self, host: HostId) -> bool {
        !self.uncalled.contains(&host)
    }

    /// Returns whether that is news.
    pub fn call(&mut self, host: HostId) -> bool {
        self.uncalled.remove(&host)
    }

    /// Those to call now, if so many other hosts have answered, and so many of those follow.
    pub fn next(&mut self, now: Duration, answering: usize, following: usize) -> Vec<HostId> {
        let earned = if following * 2 > answering { following * CALLS_FOR_A_FOLLOWER } else { 0 };
        let allowed = if now < self.deadline { 2 * RIVALS + earned } else { usize::MAX };
        let due = self.queue.split_off(self.queue.len().saturating_sub(allowed.saturating_sub(self.made)));
        self.made += due.len();
        due.into_iter().rev().filter(|&host| self.call(host)).collect()
    }
}
