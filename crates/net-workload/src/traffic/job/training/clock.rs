//! Where a rank's time goes when it is not computing at its full rate.

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};

use crate::traffic::job::transformer::grid::Kind;

/// A computation leaves a debt of less than one part in so many of its own time to the next.
const CARRIED: u64 = 128;

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Clock {
    pub now: Time,
    /// All before this is accounted for.
    since: Time,
    /// By [`Kind`]: the time that it has waited, or lost while it computed.
    pub lost: [Time; 5],
    /// The part of that which weights and gradients have cost it while it computed.
    pub slowed_by_data: Time,
    /// The times at which messages from other stages have come, less those at which its own have left. It wraps round, but the
    /// sum over all ranks is the time that they took.
    pub in_transit: u64,
    /// What it has lost while it computed, and has yet to make up for.
    debt: Time,
    tolerance: Time,
}

impl Clock {
    pub fn start(&mut self) {
        self.since = self.now;
    }

    pub fn send(&mut self) {
        self.in_transit = self.in_transit.wrapping_sub(self.now.0);
    }

    pub fn receive(&mut self) {
        self.in_transit = self.in_transit.wrapping_add(self.now.0);
    }

    pub fn begin_computing(&mut self, time: Time) {
        self.tolerance = Time(time.0 / CARRIED);
    }

    /// Until now the rank has computed, and has lost the share `cost` of its rate if a collective ran `beside` that.
    pub fn compute(&mut self, beside: Option<Kind>, cost: f64) {
        let elapsed = self.elapsed();
        if let Some(kind) = beside {
            let lost = Time((elapsed.0 as f64 * cost) as u64);
            self.lost[kind as usize] += lost;
            self.slowed_by_data += if kind == Kind::Data { lost } else { Time::ZERO };
            self.debt += lost;
        }
    }

    /// Until now it has waited.
    pub fn wait(&mut self, kind: Kind) {
        let elapsed = self.elapsed();
        self.lost[kind as usize] += elapsed;
    }

    /// How much longer a computation that has had its time must go on.
    pub fn take_debt(&mut self) -> Option<Time> {
        (self.debt > self.tolerance).then(|| std::mem::take(&mut self.debt))
    }

    fn elapsed(&mut self) -> Time {
        self.now - std::mem::replace(&mut self.since, self.now)
    }
}
