//! What the simulated hosts measure: their starvation, and their workers' loads.

use std::time::Duration;

use warpsim_engine::{Load, Profile};
use warpsim_model::Time;
use warpsim_recovery::{HostId, Input, Plan};

use crate::world::{STEP, World};

const LOADS_EVERY: Duration = Duration::from_millis(200);

impl World {
    /// Turns a machine slow or quick, or moves the hot spot.
    pub fn change_conditions(&mut self) {
        if self.random.chance(0.7) {
            let host = self.random.below(self.machines.len() as u64) as usize;
            self.machines[host].is_slow = self.random.chance(0.4);
        } else {
            let first = self.random.below(900) as u32;
            self.hot_spot = self.random.chance(0.5).then_some(first..first + 100);
        }
    }

    pub fn measure(&mut self, host: HostId, plan: &Plan) {
        let machine = &mut self.machines[host.index()];
        let (is_slow, shift) = (machine.is_slow, machine.shift_in(plan.round).unwrap());
        let lost = if is_slow { shift.lost + STEP * 3 / 4 } else { Duration::ZERO };
        shift.age += STEP;
        let is_due = shift.age.as_millis().is_multiple_of(LOADS_EVERY.as_millis());
        if std::mem::replace(&mut shift.lost, lost) != lost {
            self.tell(host, Input::Starved(plan.round, is_slow.then_some(lost)));
        }
        if let Some(hot) = self.hot_spot.as_ref().filter(|_| is_due) {
            let partition = plan.partition(&self.layout);
            let lps = partition.host_lps(plan.crews().position(|share| share.host == host).unwrap());
            let jitter = self.now.subsec_millis();
            let loads = Vec::from_iter(lps.map(|lp| if hot.contains(&lp) { 100_000 + jitter } else { 1 }));
            let load = Load {
                busy: Duration::from_secs(1),
                stride: Time(1_000_000_000),
                profile: Profile::of_lps(&loads, 32),
            };
            self.tell(host, Input::Loads(plan.round, [load].into()));
        }
    }
}
