//! The hosts that a leader hears from, itself among them, and which of them must sit out.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::message::{Report, Status, Work};
use crate::roll_call::RollCall;
use crate::{Config, HostId, Plan, Trouble};

/// Each offence doubles the time on the bench, up to so many times.
const MOST_DOUBLINGS: u32 = 8;

pub(crate) struct Followers {
    by_host: BTreeMap<HostId, Follower>,
    pub last_arrival: Duration,
    /// Whether a host has been to blame for a recovery, since the last commit.
    pub has_judged: bool,
}

pub(crate) struct Follower {
    pub incarnation: u64,
    pub status: Status,
    pub offences: u32,
    heard: Duration,
    /// It is left out of plans until then.
    benched_until: Duration,
    was_pardoned: bool,
}

impl Followers {
    pub fn new(now: Duration) -> Self {
        Self { by_host: BTreeMap::new(), last_arrival: now, has_judged: false }
    }

    pub fn hosts(&self) -> impl Iterator<Item = HostId> {
        self.by_host.keys().copied()
    }

    pub fn are_a_majority(&self, config: &Config) -> bool {
        self.by_host.len() >= config.majority()
    }

    pub fn get(&self, host: HostId) -> Option<&Follower> {
        self.by_host.get(&host)
    }

    /// Those who are not on the bench.
    pub fn eligible(&self, now: Duration) -> impl Iterator<Item = (HostId, &Follower)> {
        let all = self.by_host.iter().map(|(&host, follower)| (host, follower));
        all.filter(move |(_, follower)| follower.benched_until <= now)
    }

    /// Returns whether the follower is new.
    pub fn hear(&mut self, now: Duration, host: HostId, incarnation: u64, status: Status) -> bool {
        if let Some(known) = self.by_host.get_mut(&host).filter(|known| known.incarnation == incarnation) {
            (known.heard, known.status) = (now, status);
            return false;
        }
        let follower = Follower {
            incarnation,
            heard: now,
            status,
            offences: 0,
            benched_until: now,
            was_pardoned: false,
        };
        self.by_host.insert(host, follower);
        self.last_arrival = now;
        true
    }

    pub fn forget(&mut self, host: HostId) {
        self.by_host.remove(&host);
    }

    pub fn take_the_silent(&mut self, now: Duration, silence: Duration) -> Vec<(HostId, Follower)> {
        self.by_host.extract_if(.., |_, follower| now - follower.heard >= silence).collect()
    }

    /// The answers to a roll call so far, and the hosts whose answers may yet come.
    pub fn answers_to(
        &self,
        call: &RollCall,
        now: Duration,
        config: &Config,
    ) -> (BTreeMap<HostId, &Arc<Report>>, Vec<HostId>) {
        let is_overdue = now - call.began.max(self.last_arrival) > config.timing.patience;
        let (mut reports, mut awaited) = (BTreeMap::new(), Vec::new());
        for (host, follower) in self.eligible(now) {
            match &follower.status {
                Status::Present(round, report) if *round == call.round => _ = reports.insert(host, report),
                // It still sends heartbeats, but its disk may hang for ever.
                _ if host != config.me && is_overdue => {}
                _ => awaited.push(host),
            }
        }
        (reports, awaited)
    }

    /// The work of all who have any.
    pub fn works(&self) -> impl Iterator<Item = &Work> {
        self.by_host.values().filter_map(|follower| match &follower.status {
            Status::Working(_, work) => Some(work),
            _ => None,
        })
    }

    /// Every member's work by rank, once all have begun; or else the first member that is in trouble.
    pub fn works_in(&self, plan: &Plan) -> Result<Option<Vec<&Work>>, (HostId, Trouble)> {
        let mut works = Vec::with_capacity(plan.members.len());
        for host in plan.members.iter().map(|share| share.host) {
            match self.get(host).map(|follower| &follower.status) {
                Some(Status::Present(round, _)) if *round == plan.round => {}
                Some(Status::Working(round, work)) if *round == plan.round => match &work.trouble {
                    None => works.push(work),
                    Some(trouble) => return Err((host, trouble.clone())),
                },
                Some(_) => return Err((host, Trouble::Mishap("it restarted, or lost touch".into()))),
                None => return Err((host, Trouble::Mishap("it does not answer".into()))),
            }
        }
        Ok((works.len() == plan.members.len()).then_some(works))
    }

    /// Benches those who have missed a roll call, so that the next does not wait for them.
    pub fn bench_the_absent(&mut self, now: Duration, is_absent: impl Fn(HostId) -> bool, config: &Config) {
        for (&host, follower) in &mut self.by_host {
            if is_absent(host) && follower.benched_until <= now {
                follower.offences += 1;
                follower.bench(now, config);
            }
        }
    }

    /// Gives those on the bench one last chance each, and returns whether there were any.
    pub fn pardon(&mut self, now: Duration) -> bool {
        let mut any = false;
        for follower in self.by_host.values_mut() {
            if follower.benched_until > now && !follower.was_pardoned {
                (follower.benched_until, follower.was_pardoned, any) = (now, true, true);
            }
        }
        any
    }

    /// A host that answers the leader may still spoil every epoch: it can't reach some peer, say. From
    /// the second such failure on, the party that has been in more of them sits out.
    pub fn judge(&mut self, now: Duration, parties: &[HostId], config: &Config) {
        if parties.is_empty() || !parties.iter().all(|party| self.by_host.contains_key(party)) {
            return;
        }
        let is_first = !std::mem::replace(&mut self.has_judged, true);
        let others =
            self.by_host.iter_mut().filter(|(host, _)| parties.contains(host) && **host != config.me);
        let counted = others.map(|(_, follower)| {
            follower.offences += 1;
            follower
        });
        if let Some(culprit) = counted.max_by_key(|follower| follower.offences).filter(|_| !is_first) {
            culprit.bench(now, config);
        }
    }
}

impl std::ops::Index<HostId> for Followers {
    type Output = Follower;

    fn index(&self, host: HostId) -> &Follower {
        &self.by_host[&host]
    }
}

impl Follower {
    fn bench(&mut self, now: Duration, config: &Config) {
        self.benched_until = now + config.timing.patience * (1 << self.offences.min(MOST_DOUBLINGS));
    }
}
