//! Finding a silent host within a second, among so many that the leader's heartbeats are seconds apart.
//!
//! Each host that an epoch needs exchanges quick heartbeats with two *neighbours*. If one falls silent, it tells whoever
//! depends on that one: the leader, or all hosts if it is the leader. They *probe* it, and give it up unless it answers. So a
//! neighbour's word alone never counts against a host, and no host's work grows with their number while all is well.

use std::collections::BTreeMap;
use std::time::Duration;

use warpsim_catalog::EpochId;

use crate::context::Context;
use crate::message::{Body, Signal};
use crate::{HostId, Plan, timeouts};

#[derive(Default)]
pub(crate) struct SilenceDetector {
    /// The epoch whose neighbours these are.
    epoch: Option<EpochId>,
    /// When each was last heard, and when it was last reported since.
    neighbours: BTreeMap<HostId, (Duration, Option<Duration>)>,
    /// The hosts that are being probed, and since when.
    probed: BTreeMap<HostId, Duration>,
    next_beat: Duration,
}

impl SilenceDetector {
    pub fn note_message(&mut self, now: Duration, from: HostId) {
        self.probed.remove(&from);
        self.neighbours.entry(from).and_modify(|its| *its = (now, None));
    }

    pub fn probe(&mut self, now: Duration, host: HostId) {
        self.probed.entry(host).or_insert(now);
    }

    pub fn next_due(&self) -> Option<Duration> {
        (!self.neighbours.is_empty() || !self.probed.is_empty()).then_some(self.next_beat)
    }

    /// Sends what is due. Returns the hosts that have not answered their probes.
    pub fn advance(&mut self, Context { now, me, config, out }: &mut Context) -> Vec<HostId> {
        let (now, patience) = (*now, timeouts::ANSWER * me.stretch() + out.lease.round_trip);
        if !timeouts::are_many(config.size) {
            *self = Self::default();
            return Vec::new();
        }
        let plan = me.running_plan();
        if std::mem::replace(&mut self.epoch, plan.map(|plan| plan.epoch)) != self.epoch {
            let neighbours = plan.into_iter().flat_map(|plan| plan.neighbours(config.me));
            self.neighbours = neighbours.map(|host| (host, (now, None))).collect();
        }
        if now < self.next_beat {
            return Vec::new();
        }
        self.next_beat = now + me.crowding.heartbeat();
        for (&host, (heard, reported)) in &mut self.neighbours {
            if reported.is_some_and(|at| now - at < timeouts::heartbeat(config.size)) {
                continue;
            }
            out.send(host, Body::Signal(Signal::Alive));
            let Some(plan) = plan.filter(|_| me.is_silent(host, now, *heard, patience)) else { continue };
            *reported = Some(now);
            for dependant in plan
                .members
                .iter()
                .map(|member| member.host)
                .filter(|&other| other != host && [other, host].contains(&plan.leader))
            {
                match dependant == config.me {
                    true => _ = self.probed.entry(host).or_insert(now),
                    false => out.send(dependant, Body::Signal(Signal::Silent(host))),
                }
            }
        }
        let silent = self.probed.extract_if(.., |&host, since| me.is_silent(host, now, *since, patience));
        let silent = silent.map(|(host, _)| host).collect();
        self.probed.keys().for_each(|&host| out.send(host, Body::Signal(Signal::Probe)));
        silent
    }
}

impl Plan {
    /// They are a third of the way round, since neighbours in a hosts file often fail together. Spares fill up a ring of fewer than three.
    fn neighbours(&self, me: HostId) -> Vec<HostId> {
        let (mut ring, spares): (Vec<_>, Vec<_>) = self.members.iter().partition(|member| member.is_needed);
        ring.extend(spares.into_iter().take(3_usize.saturating_sub(ring.len())));
        let Some(place) = ring.iter().position(|member| member.host == me) else { return Vec::new() };
        let stride = ring.len().div_ceil(3);
        let both = [place + stride, place + ring.len() - stride].map(|place| ring[place % ring.len()].host);
        both.into_iter().filter(|&host| host != me).collect()
    }
}
