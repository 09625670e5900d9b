//! Finding the members of the run's own etcd that run but do not answer, because they are paused or firewalled.
//!
//! The leader reads through every voter, round after round. A round counts against a member only if most voters have
//! answered in a small part of the time that it was given. So nobody is blamed while etcd as a whole is slow or down, or
//! while the trouble is the leader's own.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::context::Context;
use crate::{Action, CheckResult, EtcdCluster, EtcdMember, timeouts};

/// A member gets at least this many times as long to answer as most voters have taken.
const MARGIN: u32 = 4;
/// A member may seem hung in one round because a connection was cut just after it was made.
const HUNG_ROUNDS: u32 = 2;

#[derive(Default)]
pub(super) struct Health {
    round: Option<Round>,
    next_round: Duration,
    /// How long most voters took, when they last answered.
    usual: Duration,
    /// Whether the last round counted.
    has_counted: bool,
    /// The voters that have failed in a round that counted, and have not answered since.
    silences: BTreeMap<u64, Silence>,
    /// For how much counted time all have answered.
    pub calm: Duration,
    /// The learner, and how much counted time it has had.
    learner: Option<(EtcdMember, Duration)>,
}

#[derive(Default)]
struct Silence {
    /// How much counted time it has lasted.
    length: Duration,
    /// In how many of the last rounds that counted the member was found [hung](CheckResult::Hung).
    hung_rounds: u32,
}

struct Round {
    /// When it began, in running time and by the real clock.
    began: (Duration, Duration),
    timeout: Duration,
    /// The member that each open request has gone to.
    awaited: BTreeMap<u64, u64>,
    /// How many more answers make a majority.
    lacking: usize,
    failed: Vec<(u64, CheckResult)>,
}

impl Health {
    /// Begins a round, if one is due.
    pub fn check(&mut self, etcd: &EtcdCluster, running: &[EtcdMember], cx: &mut Context) {
        if self.learner.map(|(member, _)| member) != etcd.learner {
            self.learner = etcd.learner.map(|member| (member, Duration::ZERO));
        }
        if self.round.is_some() || cx.now < self.next_round {
            return;
        }
        self.silences.retain(|id, _| etcd.voters.iter().any(|voter| voter.id == *id));
        let [least, most] = timeouts::ETCD_CHECK;
        let (timeout, mut awaited) = ((self.usual * MARGIN * 2).clamp(least, most), BTreeMap::new());
        for &voter in running {
            let request = cx.out.unique();
            awaited.insert(request, voter.id);
            cx.out.act(Action::CheckEtcdMember(request, voter, timeout));
        }
        let (began, lacking) = ((cx.now, cx.out.lease.clock), etcd.voters.len() / 2 + 1);
        self.round = Some(Round { began, timeout, awaited, lacking, failed: Vec::new() });
    }

    pub fn hear(&mut self, request: u64, result: CheckResult, cx: &Context) {
        let Some(round) = &mut self.round else { return };
        let Some(member) = round.awaited.remove(&request) else { return };
        if result == CheckResult::Answered {
            self.silences.remove(&member);
            if round.lacking == 1 {
                self.usual = cx.out.lease.clock - round.began.1;
            }
            round.lacking = round.lacking.saturating_sub(1);
        } else {
            round.failed.push((member, result));
        }
        let Some(round) = self.round.take_if(|round| round.awaited.is_empty()) else { return };
        self.next_round = cx.now + timeouts::ETCD_CHECK_PAUSE;
        self.has_counted = round.lacking == 0 && self.usual * MARGIN <= round.timeout;
        if self.has_counted {
            // A long round counts for no more than a usual one, so it always takes several to blame a member.
            let span = (cx.now - round.began.0).min(timeouts::ETCD_CHECK[0]) + timeouts::ETCD_CHECK_PAUSE;
            self.calm = if round.failed.is_empty() { self.calm + span } else { Duration::ZERO };
            for (member, result) in round.failed {
                let silence = self.silences.entry(member).or_default();
                silence.length += span;
                silence.hung_rounds = if result == CheckResult::Hung { silence.hung_rounds + 1 } else { 0 };
            }
            self.learner.iter_mut().for_each(|(_, waited)| *waited += span);
        }
    }

    /// Whether this voter has failed to answer in a round that counted, and has not answered since.
    pub fn doubts(&self, voter: &EtcdMember) -> bool {
        self.silences.contains_key(&voter.id)
    }

    /// Whether the trouble is with the member's own process, so that it does not vote and a new one there may well work.
    pub fn is_hung(&self, voter: &EtcdMember) -> bool {
        self.silences.get(&voter.id).is_some_and(|silence| silence.hung_rounds >= HUNG_ROUNDS)
    }

    /// For how long a voter has been silent, or the learner has been one. It is zero unless most voters have just
    /// answered, since only then is it known that etcd can do without that member.
    pub fn lateness(&self, member: &EtcdMember) -> Duration {
        match self.learner {
            _ if self.round.is_some() || !self.has_counted => Duration::ZERO,
            Some((learner, waited)) if learner == *member => waited,
            _ => self.silences.get(&member.id).map_or(Duration::ZERO, |silence| silence.length),
        }
    }
}
