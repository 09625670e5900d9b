//! Busy is not dead. A host can tell from the kernel that it has had to wait for a core, which a host that is paused or cut off can't.
//!
//! It then slows down by some *factor*: it waits that much longer for others, and sends fewer heartbeats, which would only take the
//! time that it lacks. Every message tells the factor, and the receiver is as patient with the sender. Between two hosts that are
//! not crowded, nothing changes.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{HostId, timeouts};

/// A factor is two to the power of a *level*.
const HIGHEST_LEVEL: u8 = timeouts::MOST_CROWDING.ilog2() as u8;

#[derive(Default)]
pub(crate) struct Crowding {
    /// The level by this host's own waits, and when that falls by one. Times are by the real clock.
    measured: u8,
    falls_at: Duration,
    /// The levels of the hosts that were crowded when they were last heard.
    others: BTreeMap<HostId, u8>,
    /// The host that this one follows.
    pub leader: Option<HostId>,
    /// Each false alarm adds a level to every host that is crowded, until none is. With the time before which there is no other.
    false_alarms: (u8, Duration),
}

impl Crowding {
    fn with_false_alarms(&self, level: u8) -> u8 {
        if level == 0 { 0 } else { level.saturating_add(self.false_alarms.0).min(HIGHEST_LEVEL) }
    }

    /// What this host's messages say.
    pub fn level(&self) -> u8 {
        self.with_false_alarms(self.measured)
    }

    pub fn own(&self) -> u32 {
        1 << self.level()
    }

    pub fn of(&self, host: HostId) -> u32 {
        self.others.get(&host).map_or(1, |&level| 1 << self.with_false_alarms(level))
    }

    /// The greater of this host's factor and its leader's.
    pub fn with_leader(&self) -> u32 {
        self.leader.map_or(1, |leader| self.of(leader)).max(self.own())
    }

    /// The least time between this host's heartbeats.
    pub fn heartbeat(&self) -> Duration {
        timeouts::QUICK_HEARTBEAT * self.own().min(timeouts::MOST_CROWDING / 2)
    }

    /// The time between a leader's heartbeats, or its follower's. Among many hosts, they alone could take all that a crowded leader has.
    pub fn heartbeat_among(&self, hosts: usize) -> Duration {
        let spared = timeouts::for_crowding(self.with_leader()) / 3 * u32::from(timeouts::are_many(hosts));
        self.heartbeat().max(timeouts::heartbeat(hosts) + spared)
    }

    pub fn advance(&mut self, clock: Duration) {
        if clock >= self.falls_at {
            (self.measured, self.falls_at) = (self.measured.saturating_sub(1), clock + timeouts::CROWDING);
        }
        if self.measured == 0 && self.others.is_empty() {
            self.false_alarms.0 = 0;
        }
    }

    pub fn note_wait(&mut self, clock: Duration, for_a_core: Duration) {
        let factor = for_a_core.div_duration_f64(timeouts::USUAL_WAIT) as u32;
        let level = factor.clamp(1, timeouts::MOST_CROWDING).ilog2() as u8;
        if level >= self.measured {
            (self.measured, self.falls_at) = (level, clock + timeouts::CROWDING);
        }
    }

    pub fn note_message(&mut self, from: HostId, level: u8) {
        _ = if level == 0 { self.others.remove(&from) } else { self.others.insert(from, level) };
    }

    /// A host and this leader have lost touch, though both kept running. One alarm may involve many hosts, and counts once.
    pub fn note_false_alarm(&mut self, clock: Duration, host: HostId) {
        let ((count, next), factor) = (self.false_alarms, self.own().max(self.of(host)));
        if factor > 1 && clock >= next {
            self.false_alarms = (count.saturating_add(1), clock + timeouts::suspicion(0) * factor);
        }
    }
}
