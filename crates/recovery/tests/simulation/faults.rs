//! What can go wrong.

use std::time::Duration;

use warpsim_recovery::{HostId, Input, Trouble};

use crate::world::World;

impl World {
    /// Injects faults at random for a while.
    pub fn suffer(&mut self, span: Duration) {
        let hosts = self.machines.len() as u64;
        // A commit is recorded on a majority of disks, so it is lost if that many are.
        let mut disks_to_lose = hosts / 2;
        let pace = 200 << self.random.below(5);
        self.loss = [0.0, 0.01, 0.2][self.random.below(3) as usize];
        while self.now < span {
            let wait = Duration::from_millis(self.random.below(pace));
            self.run_for(wait);
            let [host, other] = [(); 2].map(|()| HostId(self.random.below(hosts) as u32));
            let fault = self.random.below(16);
            self.log(format_args!("fault {fault} at {host} and {other}"));
            let machine = &mut self.machines[host.index()];
            match fault {
                0 | 1 => self.crash(host),
                2 => self.hosts().for_each(|host| self.crash(host)),
                3 => machine.paused_until = self.now + Duration::from_millis(self.random.below(6000)),
                4 => _ = self.cuts.insert((host, other)),
                5 => {
                    let side: Vec<_> = self.hosts().filter(|_| self.random.chance(0.4)).collect();
                    self.isolate(&side);
                }
                6 | 7 => self.cuts.clear(),
                8 => machine.backup = machine.disk.clone(),
                9 if disks_to_lose > 0 => {
                    machine.crash();
                    machine.disk = std::mem::take(&mut machine.backup);
                    disks_to_lose -= 1;
                    self.disks_lost += 1;
                }
                10 => machine.disk.parcels.values_mut().for_each(|intact| *intact &= self.random.chance(0.5)),
                11 => machine.process.iter_mut().for_each(|process| process.seat = None),
                12 => self.kill_worker(host),
                13 => self.boot(host),
                _ => self.hosts().for_each(|host| self.boot(host)),
            }
        }
    }

    /// Ends all faults, and checks that the run ends in time. Like a launcher, it starts all hosts
    /// again if some have missed the ending.
    pub fn finish(&mut self, limit: Duration) {
        self.heal_until(limit, |world| {
            world
                .machines
                .iter()
                .all(|machine| machine.disk.published.is_some() || machine.disk.has_named_runaway)
        });
    }

    pub fn heal_until(&mut self, limit: Duration, is_over: fn(&Self) -> bool) {
        self.cuts.clear();
        self.loss = 0.0;
        let deadline = self.now + limit;
        while !is_over(self) {
            assert!(self.now < deadline, "seed {}: the run did not end", self.promises.seed);
            self.hosts().for_each(|host| self.boot(host));
            self.run_for(Duration::from_secs(5));
        }
    }

    pub fn crash(&mut self, host: HostId) {
        self.machines[host.index()].crash();
    }

    pub fn kill_worker(&mut self, host: HostId) {
        if let Some(process) = &mut self.machines[host.index()].process
            && let Some(shift) = &process.shift
        {
            let killed = Trouble::Killed("a worker was killed".into());
            process.inbox.push_back(Input::Trouble(shift.plan.round, killed));
        }
    }

    /// On every disk, since one intact copy would make up for the rest.
    pub fn damage_last_records(&mut self, count: usize) {
        for machine in &mut self.machines {
            machine.disk.commits.values_mut().rev().take(count).for_each(|record| *record = None);
        }
    }

    /// Replaces all partitions with one between these hosts and the rest.
    pub fn isolate(&mut self, side: &[HostId]) {
        let rest = self.hosts().filter(|host| !side.contains(host));
        self.cuts = rest.flat_map(|a| side.iter().flat_map(move |&b| [(a, b), (b, a)])).collect();
    }
}
